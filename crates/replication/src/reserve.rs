//! Room that a log holds back on a tight volume, for a start after another program has filled that.
//!
//! Under an even load every batch holds a record that is needed. Packing or new snapshots free
//! those batches, but both need room first. (`journal/room-for-the-log.md`)

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::Path,
};

const NAME: &str = "reserve";
/// For what a start writes besides snapshots.
const BASE_BYTES: u64 = 8 << 20;
/// It takes at most this share of the log's room.
const ROOM_SHARE: u64 = 8;
/// It grows only while so many times its size is free, so a start keeps what it was given.
const FREE_TO_GROW: u64 = 3;
const STEP_BYTES: u64 = 1 << 20;
const PROBE_BYTES: usize = 256 << 10;

pub(crate) fn size_bytes(log: &Path) -> u64 {
    fs::metadata(log.join(NAME)).map_or(0, |it| it.len())
}

/// Holds back enough to save all snapshots afresh. The log can do without, so a failure is ignored.
pub(crate) fn keep(log: &Path, snapshot_bytes: u64, used_bytes: u64, free_bytes: u64) {
    let held_bytes = size_bytes(log);
    let most_bytes = (used_bytes + free_bytes + held_bytes) / ROOM_SHARE;
    let wanted_bytes = (BASE_BYTES + snapshot_bytes * 3 / 2).min(most_bytes);
    if wanted_bytes > held_bytes + STEP_BYTES && free_bytes > FREE_TO_GROW * wanted_bytes {
        #[cfg(target_os = "linux")]
        if let Ok(file) = File::options().append(true).create(true).open(log.join(NAME)) {
            _ = rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, wanted_bytes);
        }
    }
}

pub(crate) fn release(log: &Path) -> io::Result<()> {
    match fs::remove_file(log.join(NAME)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        // Some file systems reuse blocks only once their deletion is durable.
        removed => removed.and_then(|()| meridian_files::sync_folder(log)),
    }
}

/// Whether even a small write finds no room. The free count can't say, since root may write beyond it.
pub(crate) fn is_volume_full(log: &Path) -> io::Result<bool> {
    let written = File::create(log.join(NAME))
        .and_then(|mut file| file.write_all(&vec![1; PROBE_BYTES]).and_then(|()| file.sync_all()));
    release(log)?;
    Ok(written
        .is_err_and(|it| matches!(it.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)))
}
