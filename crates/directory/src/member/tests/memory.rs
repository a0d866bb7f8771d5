//! A store in memory.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::{
    Error,
    store::{Commit, Entry, Revision, Store},
};

#[derive(Default)]
pub struct Memory(Mutex<Table>);

#[derive(Default)]
struct Table {
    entries: BTreeMap<String, Entry>,
    last: u64,
}

impl Table {
    fn revision(&self, key: &str) -> Revision {
        self.entries.get(key).map_or(Revision::ABSENT, |entry| entry.revision)
    }
}

impl Memory {
    pub fn put_back(&self, backup: BTreeMap<String, Entry>) {
        let mut table = self.0.lock();
        // No real store gives a revision that one of its keys has already.
        table.last = backup.values().map(|entry| entry.revision.0).fold(table.last, u64::max);
        table.entries = backup;
    }
}

impl Store for Memory {
    fn read(&self, prefix: &str) -> Result<Vec<Entry>, Error> {
        Ok(self
            .0
            .lock()
            .entries
            .values()
            .filter(|it| it.key.starts_with(prefix))
            .cloned()
            .collect())
    }

    fn commit(&self, commit: Commit) -> Result<Option<Revision>, Error> {
        let (mut table, Commit { guards, key, value, .. }) = (self.0.lock(), commit);
        if guards.iter().any(|(key, revision)| table.revision(key) != *revision) {
            return Ok(None);
        }
        table.last += 1;
        let revision = Revision(table.last);
        match value {
            Some(value) => table.entries.insert(key.clone(), Entry { key, value, revision }),
            None => table.entries.remove(&key),
        };
        Ok(Some(revision))
    }

    fn wait(&self, key: &str, seen: Revision) -> Result<bool, Error> {
        Ok(self.0.lock().revision(key) != seen)
    }
}
