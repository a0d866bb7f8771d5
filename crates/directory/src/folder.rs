//! The small files of a data folder.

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

pub(crate) fn load<T: DeserializeOwned>(path: &Path) -> Result<Option<(T, Format)>, Error> {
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
    meridian_files::replace(path, |file| file.write_all(document::encode(body).as_bytes()))
        .map_err(Error::file(path))
}
