//! Makes an embedded store that can't save refuse every write, as a full etcd does.
//!
//! Reports need no disk. If they went on, all would look well though the ledger could never change.

use std::{
    fs,
    path::{Path, PathBuf},
};

use parking_lot::Mutex;
use serde::Serialize;

use crate::{
    Error,
    document::{self, STORE_FORMAT},
    folder,
};

pub(super) struct Alarm {
    trial_file: PathBuf,
    /// The size of the save that failed, until there is room for it.
    unsaved_bytes: Mutex<Option<usize>>,
}

impl Alarm {
    pub fn new(folder: &Path) -> Self {
        Self { trial_file: folder.join("trial"), unsaved_bytes: Mutex::default() }
    }

    /// Saves one of the store's files, and goes off if that fails.
    pub fn save(&self, path: &Path, body: &impl Serialize) -> Result<(), Error> {
        folder::save_in(STORE_FORMAT, path, body).inspect_err(|error| {
            tracing::error!("the directory takes no writes until it can save again: {error}");
            *self.unsaved_bytes.lock() = Some(document::encode(body).len());
        })
    }

    /// Fails if a save has failed, and another of that size still would.
    pub fn check(&self) -> Result<(), Error> {
        let mut unsaved_bytes = self.unsaved_bytes.lock();
        let Some(bytes) = *unsaved_bytes else { return Ok(()) };
        // Each file has a spare copy.
        let filler = vec![b' '; 2 * bytes];
        meridian_files::replace(&self.trial_file, |file| file.write_all(&filler))
            .and_then(|()| fs::remove_file(&self.trial_file))
            .map_err(Error::file(&self.trial_file))?;
        *unsaved_bytes = None;
        Ok(())
    }
}
