//! The outcomes of the finished deals that one record keeps, packed into one run of bytes.
//!
//! An hour of a busy market has millions. As values of their own, each snapshot, sweep and collection would visit them
//! all. Here a snapshot copies them, a sweep passes them by, and a collection reads only the oldest.

use bytes::Bytes;
use meridian_world::{DealId, DealRefusal, Verdict};
use serde::{Deserialize, Serialize};

use crate::append;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outcomes {
    /// Encoded entries, the oldest first.
    pub packed: Bytes,
    /// Counts the collections since there were last none. It wraps, since no outcome lasts for nearly so many.
    pub collections: u8,
}

#[derive(Serialize, Deserialize)]
pub struct Entry<'a> {
    /// What the count of collections was when it came.
    pub added_at: u8,
    pub deal: &'a [u8],
    pub outcome: Result<u32, DealRefusal>,
}

impl Entry<'_> {
    fn verdict(&self) -> Verdict {
        Verdict {
            deal: String::from_utf8_lossy(self.deal)[..].into(),
            outcome: self.outcome,
            owed: Vec::new(),
        }
    }
}

impl Outcomes {
    pub const NONE: Self = Self { packed: Bytes::new(), collections: 0 };

    pub(crate) fn is_empty(&self) -> bool {
        self.packed.is_empty()
    }

    /// Each, with how many bytes follow it.
    fn entries(&self) -> impl Iterator<Item = (Entry<'_>, usize)> {
        let mut rest = &self.packed[..];
        std::iter::from_fn(move || {
            let entry;
            (entry, rest) = postcard::take_from_bytes(rest).ok()?;
            Some((entry, rest.len()))
        })
    }

    pub(crate) fn get(&self, deal: &DealId) -> Option<Verdict> {
        self.entries()
            .find(|(it, _)| it.deal == deal.as_str().as_bytes())
            .map(|(it, _)| it.verdict())
    }

    /// Keeps a verdict, without what it owed.
    pub(crate) fn push(&mut self, Verdict { deal, outcome, .. }: &Verdict) {
        let mut entry = Vec::new();
        append(
            &Entry {
                added_at: self.collections,
                deal: deal.as_str().as_bytes(),
                outcome: *outcome,
            },
            &mut entry,
        );
        self.packed = [&self.packed[..], &entry].concat().into();
    }

    /// Counts a collection, and drops those that have now had so many.
    pub(crate) fn age(&mut self, most: u8) {
        self.collections = self.collections.wrapping_add(1);
        let expired =
            self.entries().take_while(|(it, _)| self.collections.wrapping_sub(it.added_at) >= most);
        match expired.last() {
            Some((_, kept @ 1..)) => self.packed = self.packed.slice(self.packed.len() - kept..),
            None if !self.is_empty() => {}
            _ => *self = Self::NONE,
        }
    }
}
