//! Which records are known to be in no group, and to have little data.
//!
//! Their plain moves need no [appraisal](crate::appraisal). To find that out from a record would cost a third as
//! much as making the move, since the record is cold both times. So a bit for each remembers it.

use std::cell::Cell;

/// A set of positions in a region's table. It is no part of the region's state.
#[derive(Clone, Debug, Default)]
pub(crate) struct LightRecords(Vec<Cell<u64>>);

impl LightRecords {
    #[inline]
    pub fn has(&self, at: usize) -> bool {
        self.0.get(at / 64).is_some_and(|word| word.get() >> (at % 64) & 1 == 1)
    }

    /// It has no effect beyond the highest position that was ever removed.
    #[inline]
    pub fn insert(&self, at: usize) {
        if let Some(word) = self.0.get(at / 64) {
            word.set(word.get() | 1 << (at % 64));
        }
    }

    #[inline]
    pub fn remove(&mut self, at: usize) {
        match self.0.get_mut(at / 64) {
            Some(word) => *word.get_mut() &= !(1 << (at % 64)),
            None => self.0.resize_with(at / 64 + 1, Cell::default),
        }
    }
}
