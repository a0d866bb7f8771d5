//! A store in memory, which can be down, emptied, or put back to an earlier state.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::{
    Error,
    directory::LEDGER,
    store::{Commit, Entry, Revision, Store},
};

#[derive(Default)]
pub struct Memory(pub Mutex<Table>);

#[derive(Default)]
pub struct Table {
    pub entries: BTreeMap<String, Entry>,
    pub is_down: bool,
    /// The writes that were tried while it was down. A paused etcd makes them when it wakes.
    pub held_up: Vec<Commit>,
    /// Whether the next write of the ledger is made, and its answer lost.
    pub loses_an_answer: bool,
    pub last: u64,
}

impl Table {
    fn reach(&self) -> Result<(), Error> {
        if self.is_down { Err(unreachable()) } else { Ok(()) }
    }
}

fn unreachable() -> Error {
    Error::Unreachable { address: "memory".into(), problem: "it is down".into(), advice: "" }
}

impl Store for Memory {
    fn read(&self, prefix: &str) -> Result<Vec<Entry>, Error> {
        let table = self.0.lock();
        table.reach()?;
        Ok(table.entries.values().filter(|it| it.key.starts_with(prefix)).cloned().collect())
    }

    fn commit(&self, commit: Commit) -> Result<Option<Revision>, Error> {
        let mut table = self.0.lock();
        table.reach().inspect_err(|_| table.held_up.push(commit.clone()))?;
        let Commit { guards, key, value, .. } = commit;
        let revision_of = |key| table.entries.get(key).map_or(Revision::ABSENT, |it| it.revision);
        if guards.iter().any(|(key, revision)| revision_of(key) != *revision) {
            return Ok(None);
        }
        table.last += 1;
        let revision = Revision(table.last);
        let is_answer_lost = key == LEDGER && std::mem::take(&mut table.loses_an_answer);
        match value {
            Some(value) => table.entries.insert(key.clone(), Entry { key, value, revision }),
            None => table.entries.remove(&key),
        };
        if is_answer_lost { Err(unreachable()) } else { Ok(Some(revision)) }
    }

    fn wait(&self, key: &str, seen: Revision) -> Result<bool, Error> {
        let entry = self.read(key)?.into_iter().find(|entry| entry.key == key);
        Ok(entry.map_or(Revision::ABSENT, |entry| entry.revision) != seen)
    }
}
