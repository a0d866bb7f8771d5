//! The changes that have no answers yet, by their sequence numbers.

use meridian_world::Change;
use smallvec::SmallVec;

/// A client that has had room for more is a busy one, and will need that again.
const FEW: usize = 64;

/// A list in rising order. An answer leaves a gap, and gaps are closed once they are half of it.
///
/// Answers come nearly in order, so this does without a tree's searching and shifting.
#[derive(Debug, Default)]
pub(crate) struct Unanswered {
    /// A player seldom has more than these, which need no memory of their own.
    slots: SmallVec<[(u64, Option<Change>); 2]>,
    /// All slots before this one are gaps.
    oldest: usize,
    len: usize,
    last_sequence: u64,
}

impl Unanswered {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn oldest_sequence(&self) -> Option<u64> {
        self.slots.get(self.oldest).map(|(sequence, _)| *sequence)
    }

    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }

    /// Adds a change, and returns its sequence number. They count from 1.
    pub fn push(&mut self, change: Change) -> u64 {
        self.last_sequence += 1;
        self.len += 1;
        self.slots.push((self.last_sequence, Some(change)));
        self.last_sequence
    }

    pub fn remove(&mut self, sequence: u64) -> Option<Change> {
        let position = self.position(sequence);
        let change = self.slots.get_mut(position).filter(|slot| slot.0 == sequence)?.1.take()?;
        self.len -= 1;
        if self.slots.len() >= 2 * self.len {
            self.slots.retain(|(_, change)| change.is_some());
            self.oldest = 0;
            // One slow answer must not leave a player's changes in memory of their own for good.
            if self.slots.len() <= 1 && self.slots.capacity() <= FEW {
                self.slots.shrink_to_fit();
            }
        }
        self.oldest += self.slots[self.oldest..].iter().take_while(|slot| slot.1.is_none()).count();
        Some(change)
    }

    /// Those from the sequence number `first` on, in order.
    pub fn from(&self, first: u64) -> impl Iterator<Item = (u64, &Change)> {
        let slots = self.slots[self.position(first)..].iter();
        slots.filter_map(|(sequence, change)| Some((*sequence, change.as_ref()?)))
    }

    /// How many slots have lower numbers. Unless a later gap has been closed, it counts from the end.
    fn position(&self, sequence: u64) -> usize {
        let from_end = (self.last_sequence + 1).saturating_sub(sequence) as usize;
        let guess = self.slots.len().saturating_sub(from_end);
        match self.slots.get(guess) {
            Some(slot) if slot.0 == sequence => guess,
            _ => self.slots.partition_point(|slot| slot.0 < sequence),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use meridian_world::{Edit, ObjectId};
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn a_player_that_was_once_kept_waiting_has_its_changes_in_place_again() {
        let mut list = Unanswered::default();
        let change = Change { id: ObjectId(1), edit: Edit::Delete, expected: None };
        let sequences = [(); 5].map(|()| list.push(change.clone()));
        assert!(list.slots.spilled());
        assert!(sequences.iter().all(|&it| list.remove(it).is_some()) && !list.slots.spilled());
    }

    #[test]
    fn it_agrees_with_a_map_and_a_change_that_is_never_answered_keeps_no_gaps_open() {
        let mut rng = StdRng::seed_from_u64(1);
        let (mut list, mut map, mut last) = (Unanswered::default(), BTreeMap::new(), 0);
        for id in (0..20_000).map(ObjectId) {
            let sequence = (last + 2u64).saturating_sub(rng.random_range(0..12)).max(2);
            if rng.random_bool(0.15) {
                let change = Change { id, edit: Edit::Delete, expected: None };
                last = list.push(change.clone());
                map.insert(last, change);
            } else {
                assert_eq!(list.remove(sequence), map.remove(&sequence));
            }
            assert!(list.from(sequence).eq(map.range(sequence..).map(|(key, it)| (*key, it))));
            assert_eq!(
                (list.len(), list.oldest_sequence()),
                (map.len(), map.keys().next().copied())
            );
            assert!(list.slots.len() <= 2 * map.len());
        }
    }
}
