//! The marks 4 and 5 were each raised before all the rules of their formats were written.
//!
//! So the programs that raised them stored something else under them than later ones did. Their snapshots and
//! entries are given other marks as they are read from a log, before any region or other server sees them.

use std::borrow::Cow;

use meridian_world::Stamp;
use serde::de::DeserializeOwned;

use crate::{
    Command, Region,
    format::{EARLY_4, ESCAPE, Rules, Stored},
};

/// What the marks in one log mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Marks {
    /// Each means its own format.
    Usual,
    /// The mark 4 means an early form of format 4.
    Early4,
    /// The mark 5 still means format 4.
    Early5,
}

impl Marks {
    /// These, unless the `copies` in a log can be decoded only under others. Each is a snapshot and its entries.
    pub fn or_as_found<'a, B, E, C>(self, copies: impl Fn() -> C) -> Self
    where
        B: AsRef<[u8]> + 'a,
        E: Iterator<Item = &'a B>,
        C: Iterator<Item = (&'a B, E)>,
    {
        let fits = |marks: &Self| {
            copies().all(|(snapshot, mut entries)| {
                marks.decode::<Region>(0, snapshot.as_ref())
                    && entries
                        .all(|entry| marks.decode::<Command>(size_of::<Stamp>(), entry.as_ref()))
            })
        };
        [self, Self::Early4, Self::Early5].into_iter().find(fits).unwrap_or(self)
    }

    /// Whether only whole values follow the mark that is `at` this position. Any but 4 and 5 is believed.
    fn decode<T: DeserializeOwned>(self, at: usize, stored: &[u8]) -> bool {
        let corrected = self.correct_at(at, stored);
        let Some(Stored::Live(rules, mut rest)) = corrected.get(at..).and_then(Stored::of) else {
            return true;
        };
        while !rest.is_empty() && (Rules::EarlyFormat4..=Rules::Format5).contains(&rules) {
            match rules.read(|| postcard::take_from_bytes::<T>(rest)) {
                Ok((_, after)) => rest = after,
                Err(_) => return false,
            }
        }
        true
    }

    /// The same snapshot, under the usual mark for its rules. Doing this twice changes nothing more.
    pub fn correct_snapshot(self, snapshot: &[u8]) -> Cow<'_, [u8]> {
        self.correct_at(0, snapshot)
    }

    /// The same for an entry.
    pub fn correct_entry(self, entry: &[u8]) -> Cow<'_, [u8]> {
        self.correct_at(size_of::<Stamp>(), entry)
    }

    fn correct_at(self, at: usize, stored: &[u8]) -> Cow<'_, [u8]> {
        let mut corrected = Cow::from(stored);
        match (self, stored.get(at..).and_then(|marked| marked.strip_prefix(&ESCAPE))) {
            (Self::Early4, Some([4, ..])) => corrected.to_mut()[at + ESCAPE.len()] = EARLY_4,
            (Self::Early5, Some([5, ..])) => corrected.to_mut()[at + ESCAPE.len()] = 4,
            _ => {}
        }
        corrected
    }
}
