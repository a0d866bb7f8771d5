//! Freeing a log's garbage on a volume that has no room left, before its server starts.
//!
//! The engine must write before it can delete. So first the batches that hold nothing but garbage
//! are punched out of the files, which takes no room. Then the records that are needed go to a new
//! log, file by file, and each file is deleted once they have. They keep their numbers.
//!
//! The new log lies inside the old one until it is whole, and is read together with it. So after a
//! power cut the old log looks damaged, but has provably lost nothing, and the packing goes on.

use std::{
    collections::{BTreeMap, VecDeque},
    fs::{self, File},
    io,
    ops::Range,
    path::Path,
};

use raft_engine::{
    Engine, LogBatch,
    internals::{FileId, FileNameExt, LogQueue},
};

use super::{
    Contents, DiskError, FORMAT, add_record, engine_config, failed, lock,
    only_copy::Mark,
    put_totals, rebuild,
    scan::{Scan, Scope, Stretch},
    span::SoundRecord,
    tally::Tally,
};
use crate::{reserve, upkeep::file_sizes};

/// The new log's folder, inside the old one's.
pub(super) const PACKED: &str = "packed";
/// What the old one is called, once nothing is needed of it but that folder.
const EMPTIED: &str = "emptied";
/// A running log leaves far more of its room free than this share.
const FULL_FROM_FREE_SHARE: u64 = 4;
/// What a start writes, and then some.
const MIN_FREE_BYTES: u64 = 8 << 20;
/// For the new log's folder, and what frames its records.
const SLACK_BYTES: u64 = 256 << 10;
const BATCH_BYTES: usize = 1 << 20;

/// Gives up the reserve and packs the log if its volume is all but full, or if a power cut has interrupted that.
pub(crate) fn make_room(
    log: &Path,
    measure_free: impl Fn() -> io::Result<u64>,
) -> Result<(), DiskError> {
    let io_failed = |error: io::Error| failed(log, error);
    resume(log).map_err(io_failed)?;
    if !log.is_dir() {
        return Ok(());
    }
    let used_bytes: u64 = file_sizes(log).map_err(io_failed)?.values().sum();
    let free_bytes = measure_free().map_err(io_failed)?;
    let wanted_bytes = MIN_FREE_BYTES.max(used_bytes / FULL_FROM_FREE_SHARE);
    if free_bytes >= wanted_bytes && !log.join(PACKED).exists() {
        return Ok(());
    }
    reserve::release(log).map_err(io_failed)?;
    let packed = pack(log, measure_free, || Ok(()));
    if log.is_dir() && reserve::is_volume_full(log).map_err(io_failed)? {
        return Err(DiskError::Full { path: log.into(), wanted_bytes });
    }
    if packed? {
        tracing::warn!(
            used_bytes,
            free_bytes,
            "the volume was full, so the log's garbage was freed"
        );
    }
    Ok(())
}

/// Says whether it could. A log that may have lost anything is left as it was found.
pub(crate) fn pack(
    log: &Path,
    measure_free: impl Fn() -> io::Result<u64>,
    mut after_each_step: impl FnMut() -> io::Result<()>,
) -> Result<bool, DiskError> {
    let io_failed = |error: io::Error| failed(log, error);
    let _lock = lock(log).map_err(io_failed)?;
    rebuild::discard_drafts(log).map_err(io_failed)?;
    let Contents { damage, records, .. } = Contents::read(log)?;
    let scope = match damage {
        None => Scope::InUse,
        Some(damage) if damage.is_harmless() => Scope::Everything,
        Some(_) => return Ok(false),
    };
    let scan = Scan::of(log, scope, Tally::read(log).0).map_err(io_failed)?;
    // The release that wrote an older format may have to open it again.
    if scan.format != Some(FORMAT) || !scan.groups.values().all(|it| it.is_complete()) {
        return Ok(false);
    }
    if scope == Scope::InUse {
        // What a failed fsync left only in the cache is about to be counted on.
        scan.tails.iter().try_for_each(|tail| tail.cut()).map_err(io_failed)?;
        discard(log).map_err(io_failed)?;
    }
    let mut packing = Packing::plan(log, scan, records, &mut after_each_step);
    if scope == Scope::InUse && !packing.fits(measure_free().map_err(io_failed)?) {
        return Ok(false);
    }
    // With the full count, no hole can pass for a torn end.
    Tally::start(log, records).and_then(|it| it.sync_count()).map_err(io_failed)?;
    // It tells the next start to go on, if there is room even for that.
    _ = meridian_files::create_folder(&log.join(PACKED));
    packing.punch_out_garbage().map_err(io_failed)?;
    packing.move_records().map_err(|error| failed(log, error))?;
    Mark::of(&log.join(PACKED)).set(Mark::of(log).is_set()).map_err(io_failed)?;
    meridian_files::rename(log, &log.with_added_extension(EMPTIED)).map_err(io_failed)?;
    after_each_step().and_then(|()| resume(log)).map_err(io_failed)?;
    Ok(true)
}

/// Takes the last steps, if a power cut came before them.
pub(super) fn resume(log: &Path) -> io::Result<()> {
    let emptied = log.with_added_extension(EMPTIED);
    if emptied.join(PACKED).exists() {
        meridian_files::rename(&emptied.join(PACKED), log)?;
    }
    if emptied.exists() { fs::remove_dir_all(emptied) } else { Ok(()) }
}

/// Deletes what was packed of a log that is still whole.
pub(super) fn discard(log: &Path) -> io::Result<()> {
    if !log.join(PACKED).exists() {
        return Ok(());
    }
    fs::remove_dir_all(log.join(PACKED))?;
    meridian_files::sync_folder(log)
}

struct Packing<'a> {
    log: &'a Path,
    scan: Scan,
    /// How many records the log has ever been given.
    records: u64,
    /// For each file that is needed, the size of the records that are, by where their batches begin.
    needed: BTreeMap<FileId, BTreeMap<usize, u64>>,
    after_each_step: &'a mut dyn FnMut() -> io::Result<()>,
}

impl<'a> Packing<'a> {
    fn plan(
        log: &'a Path,
        scan: Scan,
        records: u64,
        after_each_step: &'a mut dyn FnMut() -> io::Result<()>,
    ) -> Self {
        let mut needed = BTreeMap::<FileId, BTreeMap<usize, u64>>::new();
        let sound = scan.groups.values().flat_map(|it| it.sound());
        let places = sound.filter_map(|(_, it)| Some((it.place?, it.size_bytes as u64)));
        let end = scan.batches.last().map(|it| ((it.file, it.bytes.start), 0));
        for ((file, at), size_bytes) in places.chain(end) {
            *needed.entry(file).or_default().entry(at).or_default() += size_bytes;
        }
        Self { log, scan, records, needed, after_each_step }
    }

    fn is_garbage(&self, batch: &Stretch) -> bool {
        self.needed.get(&batch.file).is_none_or(|it| !it.contains_key(&batch.bytes.start))
    }

    /// Whether there will be room for each file's records by the time that they are moved.
    fn fits(&self, free_bytes: u64) -> bool {
        let (mut room_bytes, mut held_bytes) = (free_bytes, BTreeMap::<FileId, u64>::new());
        for batch in &self.scan.batches {
            let held_bytes = held_bytes.entry(batch.file).or_default();
            *if self.is_garbage(batch) { &mut room_bytes } else { held_bytes } +=
                batch.bytes.len() as u64;
        }
        self.scan.files.iter().all(|file| {
            let moved_bytes = self.needed.get(file).map_or(0, |it| it.values().sum());
            let fits = room_bytes > moved_bytes + SLACK_BYTES;
            room_bytes =
                (room_bytes + held_bytes.get(file).unwrap_or(&0)).saturating_sub(moved_bytes);
            fits
        })
    }

    /// The last batch that was appended says where the log ends, so it stays until the last step.
    fn is_end(&self, file: FileId) -> bool {
        let last = self.scan.batches.iter().rfind(|it| it.file.queue == LogQueue::Append);
        file.queue == LogQueue::Append && last.is_none_or(|last| file.seq >= last.file.seq)
    }

    fn punch_out_garbage(&mut self) -> io::Result<()> {
        for file in self.scan.files.clone() {
            let path = file.build_file_path(self.log);
            if self.needed.contains_key(&file) {
                let garbage =
                    self.scan.batches.iter().filter(|it| it.file == file && self.is_garbage(it));
                punch(&path, garbage.map(|it| it.bytes.clone()))?;
            } else if !self.is_end(file) {
                fs::remove_file(path)?;
            }
            (self.after_each_step)()?;
        }
        Ok(())
    }

    fn move_records(&mut self) -> raft_engine::Result<()> {
        let packed = self.log.join(PACKED);
        meridian_files::create_folder(&packed)?;
        Scan::of_packed(self.log)?.tails.iter().try_for_each(|tail| tail.cut())?;
        let engine = Engine::open(engine_config(&packed))?;
        meridian_files::sync_folder(&packed)?;
        let mut unmoved = BTreeMap::new();
        for (&group, records) in &self.scan.groups {
            let moved = engine.last_index(group).unwrap_or(0);
            unmoved.insert(group, VecDeque::from_iter(records.sound().filter(|it| it.0 > moved)));
        }
        let mut batch = LogBatch::default();
        let flush = |batch: &mut LogBatch| {
            put_totals(batch, self.records)?;
            engine.write(batch, true).map(drop)
        };
        for &file in &self.scan.files {
            let is_here = |it: &(u64, &SoundRecord)| it.1.place.is_some_and(|it| it.0 == file);
            for (&group, records) in &mut unmoved {
                // The engine takes a group's records only in order, wherever they were.
                let count = records.iter().rposition(is_here).map_or(0, |last| last + 1);
                for (number, sound) in records.drain(..count) {
                    add_record(&mut batch, group, number, &sound.record)?;
                    if batch.approximate_size() > BATCH_BYTES {
                        flush(&mut batch)?;
                    }
                }
            }
            flush(&mut batch)?;
            let path = file.build_file_path(self.log);
            if !self.is_end(file) && path.exists() {
                fs::remove_file(path)?;
            }
            (self.after_each_step)()?;
        }
        Ok(Tally::start(&packed, self.records)?.sync_count()?)
    }
}

/// Gives the room of these stretches back, which then read as zeros. Only whole blocks are freed, so neighbours are joined.
fn punch(path: &Path, stretches: impl Iterator<Item = Range<usize>>) -> io::Result<()> {
    let (file, mut stretches) = (File::options().write(true).open(path)?, stretches.peekable());
    while let Some(mut hole) = stretches.next() {
        while let Some(next) = stretches.next_if(|next| next.start == hole.end) {
            hole.end = next.end;
        }
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{FallocateFlags as Flags, fallocate};
            let flags = Flags::PUNCH_HOLE | Flags::KEEP_SIZE;
            // Some file systems can't. The files that were deleted whole may have made room enough.
            _ = fallocate(&file, flags, hole.start as u64, hole.len() as u64);
        }
    }
    file.sync_all()
}
