//! What an [appraisal](crate::appraisal) has found each record to weigh.
//!
//! Most plain moves need no appraisal. To find that out from a record would cost a third as much as making the move,
//! since the record is cold both times. So two bits for each remember it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// What it would take to tell a mirror of an object that has no parent, and of all that hangs from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Weight {
    Unknown,
    /// It is in no group, and has little data.
    Light,
    /// It is no more than a dressed avatar.
    Modest,
    Heavy,
}

/// By position in a region's table. It is no part of the region's state.
#[derive(Debug, Default)]
pub(crate) struct Weights(Vec<AtomicU64>);

impl Clone for Weights {
    fn clone(&self) -> Self {
        Self(self.0.iter().map(|word| word.load(Relaxed).into()).collect())
    }
}

/// The word that has a position's bits, and their shift.
#[inline]
fn locate(at: usize) -> (usize, usize) {
    (at / 32, at % 32 * 2)
}

impl Weights {
    #[inline]
    pub fn get(&self, at: usize) -> Weight {
        let (word, shift) = locate(at);
        let bits = self.0.get(word).map_or(0, |word| word.load(Relaxed) >> shift & 3);
        [Weight::Unknown, Weight::Light, Weight::Modest, Weight::Heavy][bits as usize]
    }

    /// An appraisal only borrows its region. There is room for each position that has been [forgotten](Self::forget) before.
    #[inline]
    pub fn set(&self, at: usize, weight: Weight) {
        let (word, shift) = locate(at);
        if let Some(word) = self.0.get(word) {
            word.store(word.load(Relaxed) & !(3 << shift) | (weight as u64) << shift, Relaxed);
        }
    }

    #[inline]
    pub fn forget(&mut self, at: usize) {
        let (word, shift) = locate(at);
        match self.0.get_mut(word) {
            Some(word) => *word.get_mut() &= !(3 << shift),
            None => self.0.resize_with(word + 1, AtomicU64::default),
        }
    }
}
