//! The embedded store's file of the servers' last reports.
//!
//! Reports come too often to be saved one by one. But only a server's last report can show that a
//! folder at a new address is an old copy of its own, and that must hold after a power cut too.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::alarm::Alarm;
use crate::folder;

const SAVE_EVERY: Duration = Duration::from_secs(5);

pub(super) struct LastReports {
    path: PathBuf,
    /// Held during a save.
    saved_at: Mutex<Instant>,
}

impl LastReports {
    /// Also returns what was last saved, by key.
    pub fn open(folder: &Path) -> (Self, BTreeMap<String, String>) {
        let path = folder.join("reports.json");
        let loaded = folder::load(&path).inspect_err(|error| tracing::warn!("{error}"));
        let reports = loaded.ok().flatten().map(|(reports, _)| reports).unwrap_or_default();
        (Self { path, saved_at: Mutex::new(Instant::now()) }, reports)
    }

    /// Only one caller waits for the disk.
    pub fn save_if_due(&self, alarm: &Alarm, reports: impl FnOnce() -> BTreeMap<String, String>) {
        if let Some(mut saved_at) = self.saved_at.try_lock()
            && saved_at.elapsed() >= SAVE_EVERY
        {
            _ = alarm.save(&self.path, &reports());
            *saved_at = Instant::now();
        }
    }
}
