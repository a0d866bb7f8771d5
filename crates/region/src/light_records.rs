//! Which records are known to be in no group, and to have little data.
//!
//! Their plain moves need no [appraisal](crate::appraisal). To find that out from a record would cost a third as
//! much as making the move, since the record is cold both times. So a bit for each remembers it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A set of positions in a region's table. It is no part of the region's state.
#[derive(Debug, Default)]
pub(crate) struct LightRecords(Vec<AtomicU64>);

impl Clone for LightRecords {
    fn clone(&self) -> Self {
        Self(self.0.iter().map(|word| word.load(Relaxed).into()).collect())
    }
}

impl LightRecords {
    #[inline]
    pub fn has(&self, at: usize) -> bool {
        self.0.get(at / 64).is_some_and(|word| word.load(Relaxed) >> (at % 64) & 1 == 1)
    }

    /// An appraisal only borrows its region. There is room for each position that has been [removed](Self::remove) before.
    #[inline]
    pub fn insert(&self, at: usize) {
        if let Some(word) = self.0.get(at / 64) {
            word.store(word.load(Relaxed) | 1 << (at % 64), Relaxed);
        }
    }

    #[inline]
    pub fn remove(&mut self, at: usize) {
        match self.0.get_mut(at / 64) {
            Some(word) => *word.get_mut() &= !(1 << (at % 64)),
            None => self.0.resize_with(at / 64 + 1, AtomicU64::default),
        }
    }
}
