//! A journal's entries, encoded. Its size in memory is then the size that was asked for, and a snapshot shares all pages but the last.

use std::{collections::VecDeque, sync::Arc};

use meridian_world::{JournalCursor, JournalEdit, JournalEntry, RegionId, Stamp, limits};
use serde::{Deserialize, Serialize};

use crate::{append, snapshot::Tail};

/// A read decodes up to a page that it has no use for.
const PAGE_BYTES: u64 = 16 << 10;
/// A small journal drops no more than this share of itself at a time.
const FEWEST_PAGES: u64 = 8;

/// An entry's stamp and number.
type Position = (Stamp, u64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct Pages {
    last: Position,
    bytes: u64,
    /// The oldest first. None is empty.
    all: VecDeque<Arc<Page>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Page {
    /// That of the entry before its first.
    follows: Position,
    /// For each entry, its stamp and its edit.
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl Page {
    pub fn max_encoded_bytes(&self) -> usize {
        self.bytes.len() + 2 * size_of::<Position>()
    }

    /// Each with its size.
    fn entries(&self) -> impl Iterator<Item = (Position, Option<JournalEdit>, usize)> {
        let (mut rest, mut number) = (&self.bytes[..], self.follows.1);
        std::iter::from_fn(move || {
            let left = Some(rest.len()).filter(|&it| it > 0)?;
            let (stamp, edit);
            ((stamp, edit), rest) = postcard::take_from_bytes(rest).expect("a page holds entries");
            number += 1;
            Some(((stamp, number), edit, left - rest.len()))
        })
    }
}

impl Pages {
    /// Adds an entry, drops the oldest pages that no longer fit, and returns the entry's size.
    pub fn push(&mut self, now: Stamp, edit: Option<JournalEdit>, max_bytes: u64) -> usize {
        let full = PAGE_BYTES.min(max_bytes / FEWEST_PAGES) as usize;
        if self.all.back().is_none_or(|it| it.bytes.len() >= full) {
            self.all.push_back(Arc::new(Page { follows: self.last, bytes: Vec::new() }));
        }
        let bytes = &mut Arc::make_mut(self.all.back_mut().expect("one has been added")).bytes;
        let start = bytes.len();
        append(&(now, edit), bytes);
        if bytes.len() >= full {
            bytes.shrink_to_fit();
        }
        let size = bytes.len() - start;
        (self.last, self.bytes) = ((now, self.last.1 + 1), self.bytes + size as u64);
        self.trim(max_bytes);
        size
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes as usize
    }

    /// The last page stays, since one entry may be larger than the whole journal.
    pub fn trim(&mut self, max_bytes: u64) {
        while self.bytes > max_bytes && self.all.len() > 1 {
            self.bytes -= self.all.pop_front().map_or(0, |it| it.bytes.len() as u64);
        }
    }

    /// Drops all, and skips a number for the edits that will go unlisted. So every cursor finds a gap.
    pub fn abandon(&mut self, now: Stamp) {
        *self = Self { last: (now, self.last.1 + 1), ..Self::default() };
    }

    /// The next entries `after` a cursor, and their size. A gap comes first unless they directly follow that very entry.
    pub fn read(
        &self,
        region: RegionId,
        after: Option<JournalCursor>,
    ) -> (Vec<JournalEntry>, usize) {
        let after = after.map_or(Position::default(), |it| (it.stamp, it.number));
        if after == self.last {
            return Default::default();
        }
        let entry = |(stamp, number), edit| JournalEntry {
            cursor: JournalCursor { region, stamp, number },
            edit,
        };
        let first = self.all.partition_point(|it| it.follows <= after).saturating_sub(1);
        let mut rest = self.all.range(first..).flat_map(|it| it.entries()).peekable();
        let mut follows = self.all.get(first).map_or(self.last, |it| it.follows);
        while let Some((position, ..)) = rest.next_if(|it| it.0 <= after) {
            follows = position;
        }
        let mut entries = Vec::from_iter((follows != after).then(|| entry(follows, None)));
        let mut bytes = 0;
        for (position, edit, size) in rest.take(limits::JOURNAL_READ_ENTRIES) {
            // One gap says as much as several in a row.
            entries.pop_if(|last| last.edit.is_none() && edit.is_none());
            entries.push(entry(position, edit));
            bytes += size;
            if bytes >= limits::JOURNAL_READ_BYTES {
                break;
            }
        }
        (entries, bytes)
    }

    pub fn add_to(&self, tail: &mut Tail) {
        append(&(self.last, self.bytes, self.all.len()), &mut tail.after_parcels);
        tail.journal.clone_from(&self.all);
    }
}
