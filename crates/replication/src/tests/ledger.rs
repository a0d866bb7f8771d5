//! The simplest state machine that notices any lost, added or reordered entry.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
};

use bytes::Bytes;

/// Marks the entries that an old disk takes while it is alone, which must never reach another.
pub const ASTRAY: u64 = u64::MAX;

/// How many entries a replica has applied, and a hash of them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Chain {
    /// The highest lineage that any of them was marked with. A mark follows eight bytes of number.
    pub lineage: u64,
    pub length: usize,
    hash: u64,
}

impl Chain {
    pub fn then(self, entry: &[u8]) -> Self {
        let mut hasher = DefaultHasher::new();
        (self.hash, entry).hash(&mut hasher);
        let mark = entry.get(8..).and_then(|mark| mark.try_into().ok());
        let lineage = self.lineage.max(mark.map_or(0, u64::from_le_bytes));
        Self { lineage, length: self.length + 1, hash: hasher.finish() }
    }

    pub fn encode(self) -> Bytes {
        postcard::to_stdvec(&(self.lineage, self.length, self.hash)).unwrap().into()
    }

    pub fn decode(state: &[u8]) -> Self {
        let (lineage, length, hash) = postcard::from_bytes(state).unwrap();
        Self { lineage, length, hash }
    }
}

/// Every state that any replica of one region has ever reached. Each lineage has one history.
#[derive(Default)]
pub struct Ledger {
    states: BTreeMap<(u64, usize), Chain>,
    /// States that a forced recovery may have committed, whatever their own lineage made of them.
    revived: BTreeSet<Chain>,
}

impl Ledger {
    pub fn head(&self) -> Chain {
        let reached = self.states.values().next_back().copied();
        reached.unwrap_or_default()
    }

    /// Whether some replica has reached `chain`, or may have.
    pub fn has(&self, chain: Chain) -> bool {
        chain.length == 0
            || self.states.get(&(chain.lineage, chain.length)) == Some(&chain)
            || self.revived.contains(&chain)
    }

    /// Takes the step from `before` to `chain`, and returns whether it is the first to get so far.
    /// Panics if history has forked.
    pub fn witness(&mut self, before: Chain, chain: Chain) -> bool {
        if self.has(chain) {
            return false;
        }
        let lineage = (chain.lineage, 0)..=(chain.lineage, usize::MAX);
        let last = self.states.range(lineage).next_back().map(|(_, last)| *last);
        let follows_last = |last: Chain| {
            last == before
                || (self.revived.contains(&before)
                    && before.lineage == last.lineage
                    && before.length > last.length)
        };
        let is_next = self.has(before) && last.is_none_or(follows_last);
        assert!(is_next, "a committed entry was lost or forked: {chain:?} after {last:?}");
        self.states.insert((chain.lineage, chain.length), chain);
        true
    }

    /// Accepts the loss of all after `length`, as an operator who forces recovery does.
    pub fn forget_after(&mut self, length: usize) {
        self.states.retain(|(_, reached), _| *reached <= length);
    }

    /// Accepts that a forced recovery commits all of its copy's log.
    pub fn revive(&mut self, log: impl IntoIterator<Item = Chain>) {
        self.revived.extend(log);
    }
}
