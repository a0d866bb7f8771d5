//! The objects on one side of an edge.
//!
//! Objects come and go far more often than a viewer crosses the edge, and a hash set would miss the
//! cache for each. So each coming or going is only appended to a list. A key is in the set if the list
//! has it an odd number of times, and the pairs are struck out now and then.

use crate::Key;

/// A list may be this much longer than twice its set.
const SLACK: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct KeySet {
    list: Vec<Key>,
    len: usize,
}

impl KeySet {
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Adds a key that is not in the set.
    #[inline]
    pub fn insert(&mut self, key: Key) {
        self.list.push(key);
        self.len += 1;
    }

    /// Takes out a key that is in the set.
    #[inline]
    pub fn remove(&mut self, key: Key) {
        self.list.push(key);
        self.len -= 1;
        if self.list.len() > 2 * self.len + SLACK {
            self.strike_out_pairs();
        }
    }

    /// This searches the whole list.
    pub fn contains(&self, key: Key) -> bool {
        self.list.iter().filter(|&&it| it == key).count() % 2 == 1
    }

    /// Each key in the set, once.
    pub fn keys(&mut self) -> &[Key] {
        if self.list.len() > self.len {
            self.strike_out_pairs();
        }
        &self.list
    }

    fn strike_out_pairs(&mut self) {
        // This sort makes use of the part that is still in order from the last time.
        self.list.sort();
        let mut kept = 0;
        for at in 0..self.list.len() {
            let key = self.list[at];
            let is_pair = kept > 0 && self.list[kept - 1] == key;
            self.list[kept] = key;
            kept = if is_pair { kept - 1 } else { kept + 1 };
        }
        self.list.truncate(kept);
        self.list.shrink_to(4 * (kept + SLACK));
        debug_assert_eq!(kept, self.len, "each key comes and goes by turns");
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_has_the_keys_that_came_last(keys in prop::collection::vec(0..20_u32, 0..300)) {
            let (mut set, mut truth) = (KeySet::default(), BTreeSet::new());
            for key in keys {
                prop_assert_eq!(set.contains(key), truth.contains(&key));
                if truth.remove(&key) {
                    set.remove(key);
                } else {
                    truth.insert(key);
                    set.insert(key);
                }
                prop_assert!(set.list.len() <= 2 * truth.len() + SLACK);
            }
            let mut keys = set.keys().to_vec();
            keys.sort_unstable();
            prop_assert_eq!(keys, Vec::from_iter(truth));
        }
    }
}
