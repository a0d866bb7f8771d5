//! Putting a new log, with the copies that have lost nothing, in the place of a damaged one.
//!
//! The new log is whole before the damaged one is moved, so a power cut at any step loses nothing more.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use super::{Contents, Disk, DiskError, MAX_WRITE_BYTES, failed, lock};
use crate::{Stored, writes::Writes};

const UNFINISHED: &str = "partial";
const FINISHED: &str = "rebuilt";

/// Returns where the damaged log now is.
pub(super) fn replace(log: &Path, stored: &Stored) -> Result<PathBuf, DiskError> {
    let io_failed = |error: io::Error| failed(log, error);
    let [draft, finished] = [UNFINISHED, FINISHED].map(|end| log.with_added_extension(end));
    let mut disk = Disk::start(&draft, lock(&draft).map_err(io_failed)?, &mut Contents::default())?;
    let mut writes = Writes::new(MAX_WRITE_BYTES);
    stored.regions.iter().for_each(|(&key, (header, log))| writes.push_copy(key, *header, log));
    while let Some(write) = writes.poll() {
        disk.write(&[write])?;
    }
    drop(disk);
    meridian_files::rename(&draft, &finished).map_err(io_failed)?;
    let aside = meridian_files::set_aside(log, "damaged").map_err(io_failed)?;
    resume(log).map_err(io_failed)?;
    Ok(aside)
}

/// Takes the last step, if a power cut came just before it.
pub(super) fn resume(log: &Path) -> io::Result<()> {
    let finished = log.with_added_extension(FINISHED);
    if finished.exists() && !log.exists() { meridian_files::rename(&finished, log) } else { Ok(()) }
}

/// Deletes what a power cut has left of the earlier steps.
pub(super) fn discard_drafts(log: &Path) -> io::Result<()> {
    let drafts = [UNFINISHED, FINISHED].map(|end| log.with_added_extension(end));
    drafts.into_iter().filter(|draft| draft.exists()).try_for_each(fs::remove_dir_all)
}
