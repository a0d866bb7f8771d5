//! What has been found out about each record since it last changed, so that it needn't be read again.
//!
//! Records are cold, and a dressed crowd's region has half a million. To read one for an [appraisal](crate::appraisal)
//! would cost a third as much as making its move. To read them all for a roll call would stop the region for a tick.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::record::Record;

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

/// A kind of records that a region goes through every few seconds. Its value is the bit that says that a record is not one.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Sweep {
    Avatars = 4,
    /// Those that have a holder, an absent child, or a part in a deal.
    LooseEnds = 8,
}

impl Sweep {
    pub fn includes(self, record: &Record) -> bool {
        match self {
            Self::Avatars => record.is_avatar(),
            Self::LooseEnds => {
                let dealings = record.saved.dealings();
                record.tenure().is_some()
                    || record.absences().next().is_some()
                    || dealings.pledge.is_some()
                    || dealings.has_verdicts()
            }
        }
    }
}

const BITS: usize = 4;
const IN_A_WORD: usize = u64::BITS as usize / BITS;
const WEIGHT: u64 = 3;

/// By position in a region's table. It is no part of the region's state.
///
/// Those who note anything only borrow the region. There is room for each position that has been [forgotten](Self::forget) before.
#[derive(Debug, Default)]
pub(crate) struct RecordNotes(Vec<AtomicU64>);

impl Clone for RecordNotes {
    fn clone(&self) -> Self {
        Self(self.0.iter().map(|word| word.load(Relaxed).into()).collect())
    }
}

impl RecordNotes {
    #[inline]
    pub fn weight(&self, at: usize) -> Weight {
        [Weight::Unknown, Weight::Light, Weight::Modest, Weight::Heavy]
            [(self.get(at) & WEIGHT) as usize]
    }

    #[inline]
    pub fn note_weight(&self, at: usize, weight: Weight) {
        self.set(at, WEIGHT, weight as u64);
    }

    #[inline]
    pub fn is_outside(&self, at: usize, sweep: Sweep) -> bool {
        self.get(at) & sweep as u64 != 0
    }

    pub fn note_outside(&self, at: usize, sweep: Sweep) {
        self.set(at, sweep as u64, sweep as u64);
    }

    #[inline]
    pub fn forget(&mut self, at: usize) {
        if at / IN_A_WORD >= self.0.len() {
            self.0.resize_with(at / IN_A_WORD + 1, AtomicU64::default);
        }
        self.set(at, (1 << BITS) - 1, 0);
    }

    #[inline]
    fn get(&self, at: usize) -> u64 {
        self.0.get(at / IN_A_WORD).map_or(0, |word| word.load(Relaxed) >> (at % IN_A_WORD * BITS))
    }

    #[inline]
    fn set(&self, at: usize, mask: u64, bits: u64) {
        let shift = at % IN_A_WORD * BITS;
        if let Some(word) = self.0.get(at / IN_A_WORD) {
            word.store(word.load(Relaxed) & !(mask << shift) | bits << shift, Relaxed);
        }
    }
}
