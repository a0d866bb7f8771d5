//! What has been found out about each record since it last changed, so that it needn't be read again.
//!
//! Records are cold, and a dressed crowd's region has half a million. To read one for an [appraisal](crate::appraisal)
//! would cost a third as much as making its move. To read them all for a roll call would stop the region for a tick.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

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

/// A kind of records that a region often goes through. Its value is the bit that says that a record is not one.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Sweep {
    Avatars = 4,
    /// Those that have a holder, an absent child, or a part in a deal.
    LooseEnds = 8,
    /// All but the children that have none of their own.
    Stems = 16,
}

impl Sweep {
    pub fn includes(self, record: &Record) -> bool {
        match self {
            Self::Avatars => record.is_avatar(),
            Self::Stems => !record.children().is_empty() || record.parent().is_none(),
            Self::LooseEnds => {
                let dealings = record.saved.dealings();
                record.tenure().is_some()
                    || record.absences().next().is_some()
                    || dealings.pledge.is_some()
                    || dealings.has_verdicts()
                    || dealings.awaits_former
            }
        }
    }
}

const WEIGHT: u8 = 3;

/// By position in a region's table. It is no part of the region's state.
///
/// Those who note anything only borrow the region. There is room for each position that has been [forgotten](Self::forget) before.
#[derive(Debug, Default)]
pub(crate) struct RecordNotes(Vec<AtomicU8>);

impl Clone for RecordNotes {
    fn clone(&self) -> Self {
        Self(self.0.iter().map(|note| note.load(Relaxed).into()).collect())
    }
}

impl RecordNotes {
    #[inline]
    pub fn prefetch(&self, at: usize) {
        self.0.get(at).into_iter().for_each(meridian_index::prefetch);
    }

    #[inline]
    pub fn weight(&self, at: usize) -> Weight {
        let all = [Weight::Unknown, Weight::Light, Weight::Modest, Weight::Heavy];
        all[usize::from(self.get(at) & WEIGHT)]
    }

    #[inline]
    pub fn note_weight(&self, at: usize, weight: Weight) {
        self.set(at, self.get(at) & !WEIGHT | weight as u8);
    }

    #[inline]
    pub fn is_outside(&self, at: usize, sweep: Sweep) -> bool {
        self.get(at) & sweep as u8 != 0
    }

    /// Notes each sweep that the `record` is outside of.
    pub fn note_sweeps(&self, at: usize, record: &Record) {
        let all = [Sweep::Avatars, Sweep::LooseEnds, Sweep::Stems];
        let outside = all.into_iter().filter(|it| !it.includes(record));
        self.set(at, outside.fold(self.get(at), |bits, it| bits | it as u8));
    }

    #[inline]
    pub fn forget(&mut self, at: usize) {
        match self.0.get_mut(at) {
            Some(note) => *note.get_mut() = 0,
            None => self.0.resize_with(at + 1, AtomicU8::default),
        }
    }

    #[inline]
    fn get(&self, at: usize) -> u8 {
        self.0.get(at).map_or(0, |note| note.load(Relaxed))
    }

    #[inline]
    fn set(&self, at: usize, bits: u8) {
        self.0.get(at).into_iter().for_each(|note| note.store(bits, Relaxed));
    }
}
