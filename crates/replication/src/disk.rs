//! The real disk: every region's records in one `raft-engine` log.
//!
//! The engine is used as plainly as it can be. Each region is one of its groups, whose entries are
//! our records, numbered in the order written and never overwritten.
//!
//! A log is checked (`check.rs`) and read (`reading.rs`) before any file of it is changed. So a
//! damaged log is left just as it was found, whether it is refused or set aside.

mod batch;
pub(crate) mod check;
mod only_copy;
mod read_only;
mod reading;
mod tally;

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use raft::eraftpb;
use raft_engine::{Command, Engine, LogBatch, MessageExt, ReadableSize};

use self::{
    check::Tail,
    only_copy::{LoneRegions, Mark},
    reading::Contents,
    tally::Tally,
};
use crate::{Saved, Stored, Write, upkeep::Upkeep};

const FORMAT: u64 = 4;
/// The oldest format whose records can still be read.
const OLDEST_FORMAT: u64 = 2;
/// The engine's group for facts about the whole disk. No region's number is this large.
const DISK_GROUP: u64 = 1 << 32;
const FORMAT_KEY: &[u8] = b"format";
/// Each write says how many records there have been, so a log can vouch for all but its own end.
const COUNT_KEY: &[u8] = b"records";
const FILE_SIZE: ReadableSize = ReadableSize::mb(16);
/// Beyond this, old files are deleted, once what still lives in them has been copied out.
const PURGE_THRESHOLD: ReadableSize = ReadableSize::mb(128);

/// What to do about a log that has lost something it had fsynced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnDamage {
    /// Rename it to `log.damaged` and start empty. Right if other servers hold copies.
    SetAside,
    /// Fail, and leave it to the operator. Right if this is the only copy.
    Refuse,
}

impl OnDamage {
    /// For the log in `folder`, in a world whose map wants so many `copies` of each region.
    pub fn choose(folder: &Path, copies: usize) -> Self {
        let is_only_copy = copies <= 1 || Mark::of(&folder.join("log")).is_set();
        if is_only_copy { Self::Refuse } else { Self::SetAside }
    }
}

/// The disk can't be relied on. The process must stop: a failed fsync can't be retried.
#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    /// Something that was fsynced can't be read back.
    #[error(
        "the log in {path} is damaged ({cause}), and was left as it is because it may hold the \
         only copy of a region; restore the folder from a backup, or move the log away to start \
         without it"
    )]
    Damaged {
        /// The log's folder.
        path: PathBuf,
        /// What was found.
        cause: String,
    },
    /// It was written by another version.
    #[error("the log in {path} has format {found}, not {FORMAT}; run the version that wrote it")]
    Format {
        /// The log's folder.
        path: PathBuf,
        /// Its format.
        found: u64,
    },
    /// The system refused.
    #[error("can't use {path} ({cause}); check the disk, and that no other server is using it")]
    Failed {
        /// The log's folder.
        path: PathBuf,
        /// What the system said.
        cause: String,
    },
}

impl DiskError {
    /// The engine returns no error when an fsync or a rewrite fails, but panics. This tells the
    /// `message` of such a panic from others.
    pub fn behind(message: &str, folder: &Path) -> Option<Self> {
        let cause = if message.contains("fdatasync") {
            "an fsync failed".to_owned()
        } else {
            let error = message.strip_prefix("called `Result::unwrap()` on an `Err` value: ")?;
            let is_the_disks = error.starts_with("Io(") || error.starts_with("TryAgain(");
            is_the_disks.then(|| format!("a rewrite of the log failed: {error}"))?
        };
        Some(failed(&folder.join("log"), cause))
    }
}

/// One server's log on disk. A thread of its own deletes what snapshots have made garbage.
pub struct Disk {
    path: PathBuf,
    engine: Arc<Engine>,
    /// How many records it has ever been given.
    records: u64,
    tally: Arc<Tally>,
    lone_regions: LoneRegions,
    only_copy: Mark,
    upkeep: Option<Upkeep>,
    _lock: File,
}

impl Disk {
    /// Opens or creates the log in `folder`, and reads it all. A write that a crash left
    /// unfinished is dropped: nothing was promised on its strength.
    pub fn open(folder: &Path, on_damage: OnDamage) -> Result<(Self, Stored), DiskError> {
        let path = folder.join("log");
        match Self::open_log(&path) {
            Err(DiskError::Damaged { cause, .. }) if on_damage == OnDamage::SetAside => {
                let aside = meridian_files::set_aside(&path, "damaged");
                let aside = aside.map_err(|error| failed(&path, error))?;
                tracing::error!(
                    ?path,
                    ?aside,
                    cause,
                    "setting a damaged log aside; delete it once every region has all its copies"
                );
                Self::open_log(&path)
            }
            opened => opened,
        }
    }

    /// Reads the log in `folder` as it was after its last whole write, and changes nothing. The
    /// folder may be a copy that was made while its server ran. It also says whether the log's
    /// end is there, which such a copy may lack.
    pub fn read(folder: &Path) -> Result<(Stored, bool), DiskError> {
        let path = folder.join("log");
        let contents = Contents::read(&path)?;
        let has_its_end = contents.check_end(&path).is_ok();
        Ok((contents.stored, has_its_end))
    }

    /// Saves `writes`, all or none, with one fsync.
    pub fn write(&mut self, writes: &[Write]) -> Result<Saved, DiskError> {
        if self.upkeep.as_ref().is_none_or(Upkeep::has_stopped) {
            let cause = self.stop_upkeep();
            return Err(failed(&self.path, cause));
        }
        self.write_batch(writes).map_err(|error| match error {
            // The engine would show it as a Rust struct.
            raft_engine::Error::Io(cause) => {
                failed(&self.path, format!("{}: {cause}", cause.kind()))
            }
            other => failed(&self.path, other),
        })?;
        Ok(Saved::after(writes))
    }

    fn write_batch(&mut self, writes: &[Write]) -> raft_engine::Result<()> {
        let mut usage = self.upkeep.as_ref().expect("it was just found running").lock();
        let mut batch = LogBatch::default();
        let mut last_numbers = meridian_world::HashMap::default();
        for record in writes.iter().flat_map(|write| &write.records) {
            self.records += 1;
            let group = u64::from(record.region.0);
            let on_disk = || self.engine.last_index(group).unwrap_or(0);
            let index =
                *last_numbers.entry(group).and_modify(|n| *n += 1).or_insert_with(|| on_disk() + 1);
            let data = record.encode().map_err(io::Error::other)?;
            usage.add(record, data.len());
            self.lone_regions.follow(record);
            batch.add_entries::<Numbered>(
                group,
                &[eraftpb::Entry { index, data: data.into(), ..Default::default() }],
            )?;
            if let Some(needed) = record.base.records_needed() {
                batch.add_command(group, Command::Compact { index: index - u64::from(needed) });
            }
        }
        batch.put(DISK_GROUP, FORMAT_KEY.into(), FORMAT.to_le_bytes().into())?;
        batch.put(DISK_GROUP, COUNT_KEY.into(), self.records.to_le_bytes().into())?;
        // The mark is set before the write that calls for it, and cleared after the one that ends it.
        let is_only_copy = !self.lone_regions.is_empty();
        self.only_copy.set(is_only_copy || self.only_copy.is_set())?;
        // This is the engine's only durable call: its `sync` does nothing.
        self.engine.write(&mut batch, true)?;
        self.only_copy.set(is_only_copy)?;
        Ok(self.tally.set(self.records)?)
    }

    fn open_log(path: &Path) -> Result<(Self, Stored), DiskError> {
        let io_failed = |error: io::Error| failed(path, error);
        let _lock = lock(path).map_err(io_failed)?;
        let contents = Contents::read(path)?;
        contents.check_end(path)?;
        let Contents { stored, usage, lone_regions, records, tails } = contents;

        tails.iter().try_for_each(Tail::cut).map_err(io_failed)?;
        let tally = Arc::new(Tally::start(path, records).map_err(io_failed)?);
        let engine = Arc::new(Engine::open(engine_config(path)).map_err(|e| failed(path, e))?);
        // The engine syncs the names of its later files, but not of its first.
        meridian_files::sync_folder(path).map_err(io_failed)?;
        let synced = tally.clone();
        let upkeep = Upkeep::start((engine.clone(), path.into()), usage, move || synced.sync());
        let (upkeep, only_copy) = (Some(upkeep.map_err(io_failed)?), Mark::of(path));
        let path = path.into();
        let mut disk =
            Self { path, engine, records, tally, lone_regions, only_copy, upkeep, _lock };
        // This sets the format and the mark, in a log that is new or an older release's.
        disk.write(&[])?;
        Ok((disk, stored))
    }

    /// Returns why it had ended.
    fn stop_upkeep(&mut self) -> String {
        let error = self.upkeep.take().and_then(Upkeep::stop);
        error.map_or_else(|| "purging has stopped".to_owned(), |error| error.to_string())
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.stop_upkeep();
    }
}

struct Numbered;

impl MessageExt for Numbered {
    type Entry = eraftpb::Entry;

    fn index(entry: &Self::Entry) -> u64 {
        entry.index
    }
}

/// Makes the log's folder if need be. The engine's own lock comes too late for our reading.
fn lock(path: &Path) -> io::Result<File> {
    meridian_files::create_folder(path)?;
    let folder = File::open(path)?;
    folder.try_lock()?;
    Ok(folder)
}

pub(crate) fn engine_config(path: &Path) -> raft_engine::Config {
    raft_engine::Config {
        dir: path.to_string_lossy().into_owned(),
        target_file_size: FILE_SIZE,
        purge_threshold: PURGE_THRESHOLD,
        batch_compression_threshold: ReadableSize(0),
        enable_log_recycle: false,
        ..raft_engine::Config::default()
    }
}

fn failed(path: &Path, cause: impl ToString) -> DiskError {
    DiskError::Failed { path: path.into(), cause: cause.to_string() }
}
