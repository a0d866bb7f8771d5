//! Which object is in each slot of a cell.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use crate::{Key, Slot, lanes::prefetch, mask::WORD};

/// A list that a cell shares with the eyes that have looked from there. A slot that no set has is filled in
/// place, since a crowd's list would otherwise be copied in every round.
#[derive(Clone, Debug, Default)]
pub(crate) struct SlotKeys(Arc<[AtomicU32]>);

impl SlotKeys {
    #[inline(always)]
    pub fn get(&self, slot: Slot) -> Key {
        self.0[slot].load(Relaxed)
    }

    /// A hint that that is about to be asked for.
    #[inline(always)]
    pub fn expect(&self, slot: Slot) {
        prefetch(&self.0[slot]);
    }

    /// The keys behind the first so many `words` of a mask.
    #[inline(always)]
    pub fn blocks(&self, words: usize) -> &[[AtomicU32; WORD]] {
        &self.0.as_chunks().0[..words]
    }

    pub fn is_same_as(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Fills a slot that has been free ever since the list was last [copied](Self::unshare).
    pub fn fill(&mut self, slot: Slot, key: Key) {
        if slot >= self.0.len() {
            self.copy((slot + 1 + slot / 4).next_multiple_of(WORD));
        }
        self.0[slot].store(key, Relaxed);
    }

    /// Leaves the eyes with the list as it is.
    pub fn unshare(&mut self) {
        self.copy(self.0.len());
    }

    fn copy(&mut self, length: usize) {
        let old = |slot| self.0.get(slot).map_or(0, |key: &AtomicU32| key.load(Relaxed));
        self.0 = (0..length).map(old).map(AtomicU32::new).collect();
    }
}
