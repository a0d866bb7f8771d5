//! The small files of a data folder. Each is written twice, so that damage to one copy costs nothing.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::Path,
};

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Error,
    document::{self, Format},
};

const SPARE: &str = "spare";

/// Makes `folder` if need be, and keeps other processes out of it while the result lives.
pub fn lock_folder(folder: &Path) -> Result<File, Error> {
    meridian_files::create_folder(folder).map_err(Error::file(folder))?;
    let lock = File::open(folder).map_err(Error::file(folder))?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => Err(Error::FolderInUse(folder.to_owned())),
        Err(TryLockError::Error(problem)) => Err(Error::file(folder)(problem)),
    }
}

/// A file that is missing was removed on purpose, so its spare copy doesn't count.
pub(crate) fn load<T: DeserializeOwned>(path: &Path) -> Result<Option<(T, Format)>, Error> {
    load_copy(path).or_else(|error| match load_copy(&path.with_added_extension(SPARE)) {
        Ok(Some(spare)) => {
            tracing::warn!("{} is damaged; going by its spare copy", path.display());
            Ok(Some(spare))
        }
        _ => Err(error),
    })
}

fn load_copy<T: DeserializeOwned>(path: &Path) -> Result<Option<(T, Format)>, Error> {
    match fs::read(path) {
        Ok(bytes) => {
            let what = path.display().to_string();
            document::decode_with_format(&what, &String::from_utf8_lossy(&bytes)).map(Some)
        }
        Err(problem) if problem.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(problem) => Err(Error::file(path)(problem)),
    }
}

/// Replaces the file at `path` durably, and all at once.
pub(crate) fn save(path: &Path, body: &impl Serialize) -> Result<(), Error> {
    save_in(document::FORMAT, path, body)
}

pub(crate) fn save_in(format: Format, path: &Path, body: &impl Serialize) -> Result<(), Error> {
    let text = document::encode_in(format, body);
    // The spare copy comes first, so that it is never the older one.
    [&path.with_added_extension(SPARE), path]
        .into_iter()
        .try_for_each(|copy| meridian_files::replace(copy, |file| file.write_all(text.as_bytes())))
        .map_err(Error::file(path))
}
