//! A journal's entries, encoded. Its size in memory is then the size that was asked for, and a snapshot shares all pages but the last.

use std::{collections::VecDeque, sync::Arc};

use meridian_world::{JournalEdit, Stamp};
use serde::{Deserialize, Serialize};

use crate::append;

/// A read decodes up to a page that it has no use for.
const PAGE_BYTES: u64 = 16 << 10;
/// A small journal drops no more than this share of itself at a time.
const FEWEST_PAGES: u64 = 8;

/// An entry's stamp and number.
type Position = (Stamp, u64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pages {
    pub last: Position,
    pub bytes: u64,
    /// The oldest first. None is empty.
    pub all: VecDeque<Arc<Page>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// That of the entry before its first.
    pub follows: Position,
    /// For each entry, its stamp and its edit.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

impl Pages {
    /// Adds an entry, drops the oldest pages that no longer fit, and returns the entry's size.
    pub(crate) fn push(&mut self, now: Stamp, edit: Option<JournalEdit>, max_bytes: u64) -> usize {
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

    /// The last page stays, since one entry may be larger than the whole journal.
    pub(crate) fn trim(&mut self, max_bytes: u64) {
        while self.bytes > max_bytes && self.all.len() > 1 {
            self.bytes -= self.all.pop_front().map_or(0, |it| it.bytes.len() as u64);
        }
    }

    /// Drops all, and skips a number for the edits that will go unlisted. So every cursor finds a gap.
    pub(crate) fn abandon(&mut self, now: Stamp) {
        *self = Self { last: (now, self.last.1 + 1), ..Self::default() };
    }
}
