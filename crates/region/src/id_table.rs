//! A hash table by object id, whose entries can be fetched before they are needed.
//!
//! Regions and mirrors look up an id for every change, and hardly ever find it in the cache. The standard
//! table must wait for one miss to learn where the second will be. Here the id alone says where to look:
//! its entry is in that slot, or in one of the next few (linear probing).

use std::{hash::BuildHasher, ops::Index};

use meridian_index::prefetch;
use meridian_world::{Hashing, ObjectId};

const FEWEST_SLOTS: usize = 16;

/// Values by id, in a table whose entries can be [prefetched](Self::prefetch).
#[derive(Clone, Debug)]
pub struct IdTable<V> {
    /// At most two thirds are in use, so every search ends.
    slots: Vec<Option<(ObjectId, V)>>,
    len: usize,
    hashing: Hashing,
}

impl<V> Default for IdTable<V> {
    fn default() -> Self {
        Self::with_room_for(0)
    }
}

impl<V> IdTable<V> {
    fn with_room_for(len: usize) -> Self {
        let count = (len * 5 / 2).max(FEWEST_SLOTS);
        let slots = std::iter::repeat_with(|| None).take(count).collect();
        Self { slots, len: 0, hashing: Hashing::default() }
    }

    /// How many ids it has.
    pub fn count(&self) -> usize {
        self.len
    }

    /// All its entries, in no useful order.
    pub fn iter(&self) -> impl Iterator<Item = &(ObjectId, V)> {
        self.slots.iter().flatten()
    }

    /// A hint that `id` is about to be looked up.
    #[inline]
    pub fn prefetch(&self, id: ObjectId) {
        let home = self.home(id);
        prefetch(&self.slots[home]);
        prefetch(&self.slots[self.after(home)]);
    }

    /// The value of `id`.
    #[inline]
    pub fn get(&self, id: ObjectId) -> Option<&V> {
        self.slots[self.slot_of(id)].as_ref().map(|(_, value)| value)
    }

    /// The same, to alter.
    #[inline]
    pub fn get_mut(&mut self, id: ObjectId) -> Option<&mut V> {
        let at = self.slot_of(id);
        self.slots[at].as_mut().map(|(_, value)| value)
    }

    /// Gives `id` a value, in place of any that it had.
    pub fn insert(&mut self, id: ObjectId, value: V) {
        if 3 * (self.len + 1) > 2 * self.slots.len() {
            self.resize();
        }
        let at = self.slot_of(id);
        self.len += usize::from(self.slots[at].replace((id, value)).is_none());
    }

    /// Takes `id` out.
    pub fn remove(&mut self, id: ObjectId) -> Option<V> {
        let mut at = self.slot_of(id);
        let (_, value) = self.slots[at].take()?;
        self.len -= 1;
        // A search ends at an empty slot. So the entries that follow are put in again.
        loop {
            at = self.after(at);
            let Some(entry) = self.slots[at].take() else { return Some(value) };
            let to = self.slot_of(entry.0);
            self.slots[to] = Some(entry);
        }
    }

    /// Gives memory back, if most of it is unused.
    pub fn shrink(&mut self) {
        if 5 * self.len < self.slots.len() {
            self.resize();
        }
    }

    fn resize(&mut self) {
        let old = std::mem::replace(self, Self::with_room_for(self.len));
        old.slots.into_iter().flatten().for_each(|(id, value)| self.insert(id, value));
    }

    /// The slot that has `id`, or else the empty one in which it belongs.
    #[inline]
    fn slot_of(&self, id: ObjectId) -> usize {
        let mut at = self.home(id);
        while self.slots[at].as_ref().is_some_and(|(other, _)| *other != id) {
            at = self.after(at);
        }
        at
    }

    /// Where the search for `id` begins: its hash, scaled to the number of slots.
    #[inline]
    fn home(&self, id: ObjectId) -> usize {
        let hash = self.hashing.hash_one(id);
        ((u128::from(hash) * self.slots.len() as u128) >> u64::BITS) as usize
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }
}

impl<V> Index<ObjectId> for IdTable<V> {
    type Output = V;

    fn index(&self, id: ObjectId) -> &V {
        self.get(id).expect("the id is in the table")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn it_agrees_with_a_tree_while_it_grows_and_shrinks() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut table, mut tree) = (IdTable::default(), BTreeMap::new());
        for (ids, share_inserted) in [(12, 0.7), (3000, 0.9), (3000, 0.02)] {
            for value in 0..20_000 {
                let id = ObjectId(random.random_range(0..ids));
                assert_eq!(table.get(id), tree.get(&id));
                if random.random_bool(share_inserted) {
                    table.insert(id, value);
                    tree.insert(id, value);
                } else {
                    assert_eq!(table.remove(id), tree.remove(&id));
                    table.shrink();
                }
                assert_eq!(table.count(), tree.len());
            }
        }
        assert!(table.slots.len() <= 5 * tree.len());
    }

    #[test]
    fn ids_in_regular_steps_lie_near_their_homes() {
        for step in [1, 3, 1000, 1 << 10, 1 << 20, 1_000_000, 1 << 32] {
            let (mut table, ids) = (IdTable::default(), (1..=50_000).map(|n| ObjectId(n * step)));
            ids.clone().for_each(|id| table.insert(id, ()));
            let count = table.slots.len();
            let probes = ids.map(|id| (table.slot_of(id) + count - table.home(id)) % count);
            let probes = probes.sum::<usize>();
            assert!(probes < 3 * table.count(), "{probes} probes for steps of {step}");
        }
    }
}
