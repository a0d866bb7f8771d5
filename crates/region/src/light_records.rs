//! What an [appraisal](crate::appraisal) of a plain move needs to know of its object, without its record.
//!
//! To read the record would cost a third as much as making the move, since it is cold both times. Most objects are *light*:
//! in no group, and with little data. Their moves are free, and a bit remembers that. The move of any other that has no
//! parent is free unless it reaches a new mirror, so the bounds that its last move left it with are remembered.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use meridian_world::Bounds;

/// What is known of a record that has not been changed since.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Weight {
    Light,
    Heavy(Bounds),
}

/// By position in a region's table. It is no part of the region's state.
#[derive(Debug, Default)]
pub(crate) struct LightRecords {
    /// Two bits for each.
    marks: Vec<AtomicU64>,
    /// As far as the last that has been heavy.
    bounds: Vec<Bounds>,
}

const LIGHT: u64 = 1;
const HEAVY: u64 = 2;

/// The word that has a position's marks, and their shift.
#[inline]
fn locate(at: usize) -> (usize, usize) {
    (at / 32, at % 32 * 2)
}

impl Clone for LightRecords {
    fn clone(&self) -> Self {
        let marks = self.marks.iter().map(|word| word.load(Relaxed).into()).collect();
        Self { marks, bounds: self.bounds.clone() }
    }
}

impl LightRecords {
    #[inline]
    pub fn get(&self, at: usize) -> Option<Weight> {
        let (word, shift) = locate(at);
        let marks = self.marks.get(word)?.load(Relaxed) >> shift;
        if marks & LIGHT != 0 {
            return Some(Weight::Light);
        }
        (marks & HEAVY != 0).then(|| Weight::Heavy(self.bounds[at]))
    }

    /// An appraisal only borrows its region. There is room for each position that has been [removed](Self::remove) before.
    #[inline]
    pub fn insert(&self, at: usize) {
        self.mark(at, LIGHT);
    }

    #[inline]
    pub fn insert_heavy(&mut self, at: usize, bounds: Bounds) {
        self.bounds.resize(self.bounds.len().max(at + 1), bounds);
        self.bounds[at] = bounds;
        self.mark(at, HEAVY);
    }

    #[inline]
    fn mark(&self, at: usize, mark: u64) {
        let (word, shift) = locate(at);
        if let Some(word) = self.marks.get(word) {
            word.store(word.load(Relaxed) | mark << shift, Relaxed);
        }
    }

    #[inline]
    pub fn remove(&mut self, at: usize) {
        let (word, shift) = locate(at);
        match self.marks.get_mut(word) {
            Some(word) => *word.get_mut() &= !((LIGHT | HEAVY) << shift),
            None => self.marks.resize_with(word + 1, AtomicU64::default),
        }
    }

    /// Gives back the memory for positions from `count` on.
    pub fn shrink(&mut self, count: usize) {
        self.bounds.truncate(count);
        self.bounds.shrink_to_fit();
    }
}
