//! Any store, made so that it can be down, emptied, or put back to an earlier state.

use std::{collections::BTreeMap, ops::Range, path::Path};

use parking_lot::Mutex;

use super::{etcd, memory::Memory};
use crate::{
    Error,
    directory::{LEDGER, REPORTS},
    store::{Commit, Embedded, Entry, Revision, Store},
};

const FIRST_EMBEDDED_SEED: u64 = 1_000_000_000;
const FIRST_ETCD_SEED: u64 = 2_000_000_000;

/// So many seeds on a store in memory, and a few more on each real one, which is slower.
pub fn seeds(count: u64) -> impl Iterator<Item = u64> {
    seeds_in(0..count)
}

fn seeds_in(range: Range<u64>) -> impl Iterator<Item = u64> {
    let real = move |first| first + range.start / 25..first + range.end.div_ceil(25);
    range.chain(real(FIRST_EMBEDDED_SEED)).chain(real(FIRST_ETCD_SEED))
}

pub fn seeds_of_play() -> impl Iterator<Item = u64> {
    seeds_or(100)
}

/// The seeds of a random play. `SEEDS=10000` gives more of them, and `SEEDS=10000..20000` others.
pub fn seeds_or(count: u64) -> impl Iterator<Item = u64> {
    let wanted = std::env::var("SEEDS").unwrap_or(count.to_string());
    let (first, end) = wanted.split_once("..").unwrap_or(("0", &wanted));
    seeds_in(first.parse().unwrap()..end.parse().unwrap())
}

pub struct Faulty {
    pub faults: Mutex<Faults>,
    memory: Memory,
    /// It takes the place of the one in memory.
    real: Option<Box<dyn Store>>,
}

#[derive(Default)]
pub struct Faults {
    pub is_down: bool,
    /// The writes that were tried while it was down. A paused etcd makes them when it wakes.
    pub held_up: Vec<Commit>,
    /// Whether the next write of the ledger is made, and its answer lost.
    pub loses_an_answer: bool,
}

impl Faulty {
    pub fn for_seed(seed: u64, folder: &Path) -> Self {
        let real: Option<Box<dyn Store>> = match seed - seed % FIRST_EMBEDDED_SEED {
            FIRST_EMBEDDED_SEED => Some(Box::new(Embedded::open(folder).unwrap())),
            FIRST_ETCD_SEED => Some(Box::new(etcd::empty_store())),
            _ => None,
        };
        Self { faults: Mutex::default(), memory: Memory::default(), real }
    }

    pub fn back_up(&self) -> BTreeMap<String, Entry> {
        self.inner().read("").unwrap().into_iter().map(|it| (it.key.clone(), it)).collect()
    }

    /// Only the store in memory goes back in its revisions too. A real one gets no reports back, since
    /// under new revisions they would be signs of life.
    pub fn put_back(&self, mut backup: BTreeMap<String, Entry>) {
        let Some(real) = &self.real else { return self.memory.put_back(backup) };
        backup.retain(|key, _| !key.starts_with(REPORTS));
        let mut all = self.back_up();
        all.extend(backup.clone());
        for key in all.into_keys() {
            let value = backup.remove(&key).map(|entry| entry.value);
            real.commit(Commit { guards: Vec::new(), key, value, is_durable: false }).unwrap();
        }
    }

    fn inner(&self) -> &dyn Store {
        self.real.as_deref().unwrap_or(&self.memory)
    }
}

fn unreachable() -> Error {
    Error::Unreachable { address: "memory".into(), problem: "it is down".into(), advice: "" }
}

impl Store for Faulty {
    fn read(&self, prefix: &str) -> Result<Vec<Entry>, Error> {
        if self.faults.lock().is_down { Err(unreachable()) } else { self.inner().read(prefix) }
    }

    fn commit(&self, commit: Commit) -> Result<Option<Revision>, Error> {
        let mut faults = self.faults.lock();
        if faults.is_down {
            faults.held_up.push(commit);
            return Err(unreachable());
        }
        let is_ledger = commit.key == LEDGER;
        match self.inner().commit(commit)? {
            Some(_) if is_ledger && std::mem::take(&mut faults.loses_an_answer) => {
                Err(unreachable())
            }
            written => Ok(written),
        }
    }

    fn wait(&self, key: &str, seen: Revision) -> Result<bool, Error> {
        let entry = self.read(key)?.into_iter().find(|entry| entry.key == key);
        Ok(entry.map_or(Revision::ABSENT, |entry| entry.revision) != seen)
    }
}
