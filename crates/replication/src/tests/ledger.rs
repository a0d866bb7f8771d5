//! The simplest state machine that notices any lost, added or reordered entry.

use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::Bytes;

/// How many entries a replica has applied, and a hash of them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Chain {
    pub length: usize,
    hash: u64,
}

impl Chain {
    pub fn then(self, entry: &[u8]) -> Self {
        let mut hasher = DefaultHasher::new();
        (self.hash, entry).hash(&mut hasher);
        Self { length: self.length + 1, hash: hasher.finish() }
    }

    pub fn encode(self) -> Bytes {
        postcard::to_stdvec(&(self.length, self.hash)).unwrap().into()
    }

    pub fn decode(state: &[u8]) -> Self {
        let (length, hash) = postcard::from_bytes(state).unwrap();
        Self { length, hash }
    }
}

/// Every state that any replica of one region has ever reached.
#[derive(Default)]
pub struct Ledger(Vec<Chain>);

impl Ledger {
    pub fn head(&self) -> Chain {
        self.0.last().copied().unwrap_or_default()
    }

    /// Returns whether `chain` is the first to get so far. Panics if history has forked.
    pub fn witness(&mut self, chain: Chain) -> bool {
        let Some(at) = chain.length.checked_sub(1) else { return false };
        let is_new = at == self.0.len();
        if is_new {
            self.0.push(chain);
        }
        assert_eq!(self.0.get(at), Some(&chain), "a committed entry was lost or forked");
        is_new
    }

    /// Accepts the loss of all after `length`, as an operator who forces recovery does.
    pub fn forget_after(&mut self, length: usize) {
        self.0.truncate(length);
    }
}
