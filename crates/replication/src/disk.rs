//! The real disk: every region's records in one `raft-engine` log.
//!
//! The engine is used as plainly as it can be. Each region is one of its groups, whose entries are
//! our records, numbered in the order written and never overwritten.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    panic::PanicHookInfo,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

use raft::eraftpb;
use raft_engine::{Command, Engine, LogBatch, MessageExt, ReadableSize, RecoveryMode};

use crate::{
    Saved, Stored, Write,
    record::{Base, Record},
    upkeep::{Upkeep, Usage},
};

const FORMAT: u64 = 3;
/// The oldest format whose records can still be read.
const OLDEST_FORMAT: u64 = 2;
/// The engine's group for facts about the whole disk. No region's number is this large.
const DISK_GROUP: u64 = 1 << 32;
const FORMAT_KEY: &[u8] = b"format";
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

/// The disk can't be relied on. The process must stop: a failed fsync can't be retried.
#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    /// Something that was fsynced can't be read back.
    #[error("the log in {path} is damaged ({cause}); restore the folder from a backup")]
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
    /// The engine returns no error when an fsync fails, but panics. This tells that panic from others.
    pub fn behind(panic: &PanicHookInfo, folder: &Path) -> Option<Self> {
        let is_fsync = panic.payload_as_str()?.contains("fdatasync");
        is_fsync.then(|| failed(&folder.join("log"), "an fsync failed"))
    }
}

/// One server's log on disk. A thread of its own deletes what snapshots have made garbage.
pub struct Disk {
    path: PathBuf,
    engine: Arc<Engine>,
    /// How many records it has ever been given.
    records: u64,
    tally: Arc<Tally>,
    upkeep: Option<Upkeep>,
}

impl Disk {
    /// Opens or creates the log in `folder`, and reads it all. A write that a crash left
    /// unfinished is dropped: nothing was promised on its strength.
    pub fn open(folder: &Path, on_damage: OnDamage) -> Result<(Self, Stored), DiskError> {
        let path = folder.join("log");
        match Self::open_log(&path, on_damage) {
            Err(DiskError::Damaged { cause, .. }) if on_damage == OnDamage::SetAside => {
                let aside = folder.join("log.damaged");
                tracing::error!(?path, ?aside, cause, "setting a damaged log aside");
                let make_room = if aside.exists() { fs::remove_dir_all(&aside) } else { Ok(()) };
                make_room.and_then(|()| fs::rename(&path, &aside)).map_err(|e| failed(&path, e))?;
                Self::open_log(&path, on_damage)
            }
            opened => opened,
        }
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
            batch.add_entries::<Numbered>(
                group,
                &[eraftpb::Entry { index, data: data.into(), ..Default::default() }],
            )?;
            if !matches!(record.base, Base::Earlier) {
                batch.add_command(group, Command::Compact { index });
            }
        }
        batch.put(DISK_GROUP, FORMAT_KEY.into(), FORMAT.to_le_bytes().into())?;
        // This is the engine's only durable call: its `sync` does nothing.
        self.engine.write(&mut batch, true)?;
        Ok(self.tally.set(self.records)?)
    }

    fn open_log(path: &Path, on_damage: OnDamage) -> Result<(Self, Stored), DiskError> {
        let tally = Arc::new(Tally::open(path).map_err(|error| failed(path, error))?);
        let engine = Arc::new(open_engine(path, on_damage).map_err(|e| unreadable(path, e))?);
        let format = engine.get(DISK_GROUP, FORMAT_KEY).and_then(|bytes| bytes.try_into().ok());
        if let Some(found) =
            format.map(u64::from_le_bytes).filter(|found| !(OLDEST_FORMAT..=FORMAT).contains(found))
        {
            return Err(DiskError::Format { path: path.into(), found });
        }
        let last_numbers =
            engine.raft_groups().into_iter().filter_map(|group| engine.last_index(group));
        let (records, tallied) = (last_numbers.sum(), tally.get());
        if records < tallied {
            let cause = format!("{} records that were fsynced are missing", tallied - records);
            return Err(DiskError::Damaged { path: path.into(), cause });
        }
        // The engine caches reads by thread, and would mix up two engines read from the same one.
        let read = thread::scope(|scope| scope.spawn(|| read_all(&engine)).join());
        let (stored, usage) =
            read.expect("reading doesn't panic").map_err(|e| unreadable(path, e))?;
        let synced = tally.clone();
        let upkeep =
            Upkeep::start((engine.clone(), path.into()), usage, move || synced.0.sync_data());
        let upkeep = upkeep.map_err(|e| failed(path, e))?;
        let mut disk = Self { path: path.into(), engine, records, tally, upkeep: Some(upkeep) };
        // A process that was killed may have left a write in the page cache, and we rely on it now.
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

/// Counts the records that were fsynced, in a file beside the log.
///
/// The engine silently drops all that follows damage in its last file, and all that precedes a
/// missing file. The tally never runs ahead of the log, so one that falls short is damaged.
struct Tally(File);

impl Tally {
    fn open(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).open(path.join("tally"))?;
        // The engine syncs its own folder, but not the entry that names that folder.
        path.parent().map(|folder| File::open(folder)?.sync_all()).transpose()?;
        Ok(Self(file))
    }

    /// Zero if the file is itself new or damaged.
    fn get(&self) -> u64 {
        let mut words = [[0; 8]; 2];
        let is_read = self.0.read_exact_at(words.as_flattened_mut(), 0).is_ok();
        let [count, check] = words.map(u64::from_le_bytes);
        if is_read && check == !count { count } else { 0 }
    }

    fn set(&self, count: u64) -> io::Result<()> {
        self.0.write_all_at([count, !count].map(u64::to_le_bytes).as_flattened(), 0)
    }
}

struct Numbered;

impl MessageExt for Numbered {
    type Entry = eraftpb::Entry;

    fn index(entry: &Self::Entry) -> u64 {
        entry.index
    }
}

fn open_engine(path: &Path, on_damage: OnDamage) -> raft_engine::Result<Engine> {
    let open = |recovery_mode| {
        Engine::open(raft_engine::Config {
            dir: path.to_string_lossy().into_owned(),
            recovery_mode,
            target_file_size: FILE_SIZE,
            purge_threshold: PURGE_THRESHOLD,
            batch_compression_threshold: ReadableSize(0),
            enable_log_recycle: false,
            ..raft_engine::Config::default()
        })
    };
    if on_damage == OnDamage::Refuse {
        match open(RecoveryMode::AbsoluteConsistency) {
            Err(raft_engine::Error::Corruption(_) | raft_engine::Error::Codec(_)) => {
                keep_last_file(path)?
            }
            opened => return opened,
        }
    }
    open(RecoveryMode::TolerateTailCorruption)
}

/// The engine is about to cut its last file short, and what it cuts may be the only copy.
fn keep_last_file(path: &Path) -> io::Result<()> {
    let files = fs::read_dir(path)?.filter_map(|file| Some(file.ok()?.path()));
    match files.filter(|file| file.extension().is_some_and(|end| end == "raftlog")).max() {
        Some(last) => fs::copy(last, path.join("last-file-before-repair")).map(drop),
        None => Ok(()),
    }
}

fn read_all(engine: &Engine) -> raft_engine::Result<(Stored, Usage)> {
    let corrupt = |cause: String| raft_engine::Error::Corruption(cause);
    let (mut stored, mut usage) = (Stored::default(), Usage::default());
    for group in engine.raft_groups() {
        // A crash in mid-purge can leave garbage with gaps, before the last record that has a base.
        let mut outcome = Ok(());
        let numbers = engine.first_index(group).zip(engine.last_index(group));
        for number in numbers.into_iter().flat_map(|(first, last)| first..=last) {
            let entry = engine.get_entry::<Numbered>(group, number)?.unwrap_or_default();
            let record = Record::decode(&entry.data).map_err(|e| corrupt(e.to_string()))?;
            usage.add(&record, entry.data.len());
            outcome = stored.replay(record);
        }
        outcome.map_err(|gap| corrupt(gap.to_string()))?;
    }
    Ok((stored, usage))
}

fn failed(path: &Path, cause: impl ToString) -> DiskError {
    DiskError::Failed { path: path.into(), cause: cause.to_string() }
}

/// Tells a log that is wrong from one that the system won't let us have.
fn unreadable(path: &Path, error: raft_engine::Error) -> DiskError {
    match error {
        raft_engine::Error::Io(_) | raft_engine::Error::Other(_) => failed(path, error),
        _ => DiskError::Damaged { path: path.into(), cause: error.to_string() },
    }
}
