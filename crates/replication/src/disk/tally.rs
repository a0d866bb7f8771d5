//! A count of the records that were fsynced, in a file beside the log.
//!
//! Damage in the last file looks like a write that a power cut tore. The tally never runs ahead
//! of the log, so a log that falls short of it is damaged.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path};

const NAME: &str = "tally";

pub(super) struct Tally(File);

impl Tally {
    /// None if the file is itself missing or damaged.
    pub fn read(log: &Path) -> Option<u64> {
        let mut words = [[0; 8]; 2];
        File::open(log.join(NAME)).ok()?.read_exact_at(words.as_flattened_mut(), 0).ok()?;
        let [count, check] = words.map(u64::from_le_bytes);
        (check == !count).then_some(count)
    }

    /// Starts at `count`, which must be on the disk already.
    pub fn start(log: &Path, count: u64) -> io::Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(log.join(NAME))?;
        let tally = Self(file);
        tally.set(count)?;
        tally.sync()?;
        Ok(tally)
    }

    pub fn set(&self, count: u64) -> io::Result<()> {
        self.0.write_all_at([count, !count].map(u64::to_le_bytes).as_flattened(), 0)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}
