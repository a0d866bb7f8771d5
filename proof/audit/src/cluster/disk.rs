//! What can befall a server's data folder.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::{RngExt, rngs::StdRng};

/// Copies a folder that may be in use, as a careless backup would.
pub(super) fn copy(from: &Path, to: &Path) -> Result<()> {
    for file in files_under(from) {
        let target = to.join(file.strip_prefix(from)?);
        fs::create_dir_all(target.parent().unwrap_or(to))?;
        // The server may have deleted it meanwhile.
        fs::copy(&file, target).ok();
    }
    Ok(())
}

/// Overwrites a few bytes of the largest file, which is the log.
pub(super) fn scribble(folder: &Path, rng: &mut StdRng) -> Result<()> {
    let (log, offset) = somewhere_in_log(folder, rng)?;
    Ok(log.write_all_at(&rng.random::<[u8; 16]>(), offset)?)
}

/// Cuts the log short, by writes that had been synced.
pub(super) fn truncate(folder: &Path, rng: &mut StdRng) -> Result<()> {
    let (log, offset) = somewhere_in_log(folder, rng)?;
    Ok(log.set_len(offset)?)
}

fn somewhere_in_log(folder: &Path, rng: &mut StdRng) -> Result<(File, u64)> {
    let size = |file: &PathBuf| file.metadata().map_or(0, |it| it.len());
    let path = files_under(folder).into_iter().max_by_key(size).context("the folder is empty")?;
    // Zeros at the end are space set aside, where damage would do no harm.
    let used = fs::read(&path)?.iter().rposition(|&byte| byte != 0).unwrap_or(0);
    Ok((File::options().write(true).open(path)?, rng.random_range(0..=used as u64)))
}

fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_under(&entry.path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}
