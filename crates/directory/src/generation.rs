//! A number in each data folder that tells the folder from an older copy of it.
//!
//! A running server raises it every second, or less often on a slow disk, and reports only what its disk has. So the folder itself
//! is never behind its last report, even after a power cut, while a snapshot of it soon is.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use serde::{Deserialize, Serialize};

const FILE: &str = "generation";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Generation(u64);

impl Generation {
    /// That of the folder `data`. If it can't be read, the folder counts as the oldest of its copies.
    pub fn load(data: &Path) -> Self {
        let text = fs::read_to_string(data.join(FILE)).unwrap_or_default();
        Self(text.trim().parse().unwrap_or(0))
    }

    /// Returns the next one, once the folder `data` durably has it.
    pub fn save_next(self, data: &Path) -> io::Result<Self> {
        let next = self.0.saturating_add(1);
        let (path, text) = (data.join(FILE), format!("{next:20}\n"));
        if self == Self::default() {
            meridian_files::replace(&path, |file| file.write_all(text.as_bytes()))?;
        } else {
            // In place and at a fixed length, so that this costs the disk one sector.
            let mut file = File::options().write(true).open(path)?;
            file.write_all(text.as_bytes())?;
            file.sync_data()?;
        }
        Ok(Self(next))
    }
}
