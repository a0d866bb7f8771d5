//! Reading a whole log, and judging whether it has lost anything. This changes no file of it.

use std::{path::Path, sync::Arc, thread};

use raft_engine::{Engine, Error};

use super::{
    COUNT_KEY, DISK_GROUP, DiskError, FORMAT, FORMAT_KEY, Numbered, OLDEST_FORMAT,
    check::{Tail, find_tails},
    engine_config, failed,
    only_copy::LoneRegions,
    read_only::ReadOnly,
    tally::Tally,
};
use crate::{Stored, record::Record, upkeep::Usage};

/// All that a log holds, up to its last whole write.
#[derive(Default)]
pub(super) struct Contents {
    pub stored: Stored,
    pub usage: Usage,
    pub lone_regions: LoneRegions,
    /// How many records it has ever been given.
    pub records: u64,
    pub tails: Vec<Tail>,
}

impl Contents {
    /// Fails unless the log has every record that came before its last whole write.
    pub fn read(path: &Path) -> Result<Self, DiskError> {
        let unreadable = |error| unreadable(path, error);
        let tails = find_tails(path).map_err(unreadable)?;
        let files = Arc::new(ReadOnly::without(&tails));
        let engine =
            Engine::open_with_file_system(engine_config(path), files).map_err(unreadable)?;
        let number = |key| Some(u64::from_le_bytes(engine.get(DISK_GROUP, key)?.try_into().ok()?));
        if let Some(found) =
            number(FORMAT_KEY).filter(|found| !(OLDEST_FORMAT..=FORMAT).contains(found))
        {
            return Err(DiskError::Format { path: path.into(), found });
        }
        let last_numbers = engine.raft_groups().into_iter().filter_map(|it| engine.last_index(it));
        let mut contents = Self { records: last_numbers.sum(), tails, ..Self::default() };
        contents.expect_records(path, number(COUNT_KEY).unwrap_or(0))?;
        // The engine caches reads by thread, and would mix up two engines read from the same one.
        let replayed = thread::scope(|scope| scope.spawn(|| contents.replay(&engine)).join());
        replayed.expect("reading doesn't panic").map_err(unreadable)?;
        Ok(contents)
    }

    /// Fails unless all that follows the last whole write was never fsynced.
    pub fn check_end(&self, path: &Path) -> Result<(), DiskError> {
        match Tally::read(path) {
            Some(tallied) => self.expect_records(path, tallied),
            None if self.records > 0 && self.tails.iter().any(Tail::is_torn) => {
                let cause = "its end is broken, and so is the tally of what was fsynced".into();
                Err(DiskError::Damaged { path: path.into(), cause })
            }
            None => Ok(()),
        }
    }

    fn expect_records(&self, path: &Path, count: u64) -> Result<(), DiskError> {
        if self.records < count {
            let cause = format!("{} records that were fsynced are missing", count - self.records);
            return Err(DiskError::Damaged { path: path.into(), cause });
        }
        Ok(())
    }

    fn replay(&mut self, engine: &Engine<ReadOnly>) -> raft_engine::Result<()> {
        let corrupt = |cause: String| Error::Corruption(cause);
        for group in engine.raft_groups() {
            // A crash in mid-purge can leave garbage with gaps, before the last record that has a base.
            let mut outcome = Ok(());
            let numbers = engine.first_index(group).zip(engine.last_index(group));
            for number in numbers.into_iter().flat_map(|(first, last)| first..=last) {
                let entry = engine.get_entry::<Numbered>(group, number)?.unwrap_or_default();
                let record: Record =
                    Record::decode(&entry.data).map_err(|e| corrupt(e.to_string()))?;
                self.usage.add(&record, entry.data.len());
                self.lone_regions.follow(&record);
                outcome = self.stored.replay(record);
            }
            outcome.map_err(|gap| corrupt(gap.to_string()))?;
        }
        Ok(())
    }
}

/// Tells a log that is wrong from one that the system won't let us have.
fn unreadable(path: &Path, error: Error) -> DiskError {
    match error {
        Error::Io(_) | Error::Other(_) => failed(path, error),
        Error::Corruption(cause) => DiskError::Damaged { path: path.into(), cause },
        _ => DiskError::Damaged { path: path.into(), cause: error.to_string() },
    }
}
