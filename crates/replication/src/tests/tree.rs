//! The states of regions whose logs may fork, since any number of disks may lie.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::ledger::Chain;

/// Every state that any replica has reached, and how.
#[derive(Default)]
pub struct Tree {
    parents: BTreeMap<Chain, Chain>,
    /// The state that each entry was committed after.
    places: BTreeMap<Bytes, Chain>,
}

impl Tree {
    /// Panics if `entry` has been committed after some other state.
    pub fn witness(&mut self, before: Chain, entry: &Bytes) {
        let place = *self.places.entry(entry.clone()).or_insert(before);
        assert_eq!(place, before, "a forked log was taken for a match");
        self.parents.insert(before.then(entry), before);
    }

    /// Whether `later` has all the entries of `earlier`.
    pub fn extends(&self, mut later: Chain, earlier: Chain) -> bool {
        while later.length > earlier.length {
            later = self.parents[&later];
        }
        later == earlier
    }

    pub fn have_forked(&self, one: Chain, other: Chain) -> bool {
        !self.extends(one, other) && !self.extends(other, one)
    }
}
