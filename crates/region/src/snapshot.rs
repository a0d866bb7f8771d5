//! A snapshot that is taken a part at a time, while entries go on being applied.
//!
//! A crowd's records take tens of milliseconds to encode, and its commits can't wait so long. So a
//! record is encoded either when its turn comes or just before it first changes, whichever is sooner.
//! The snapshot then has every record as it was at the start, and their order doesn't matter.

use std::{collections::VecDeque, hint::black_box, ops::Range, sync::Arc};

use crate::{append, journal::Page, record_table::Records, rulebook::ListedParcel};

/// A millisecond or two of work. An ordinary region is one part.
pub(crate) const PART_RECORDS: usize = 8192;
/// A part of large objects or parcels ends sooner, once it has this much.
pub(crate) const PART_BYTES: usize = 4 << 20;
/// Its size is looked at after each so many records.
const RECORDS_A_LOOK: usize = 64;
const USUAL_RECORD_BYTES: usize = 128;

/// What is to follow the records. Parcels may take hundreds of megabytes too, but share their memory with a copy.
/// So do a journal's pages.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tail {
    pub before_parcels: Vec<u8>,
    pub parcels: VecDeque<ListedParcel>,
    pub after_parcels: Vec<u8>,
    pub journal: VecDeque<Arc<Page>>,
}

impl Tail {
    /// Appends the next of it, until there are `end` bytes, and returns whether that was all.
    pub fn write(&mut self, bytes: &mut Vec<u8>, end: usize) -> bool {
        bytes.append(&mut self.before_parcels);
        while let Some(parcel) = self.parcels.pop_front_if(|_| bytes.len() < end) {
            append(&parcel, bytes);
        }
        if !self.parcels.is_empty() {
            return false;
        }
        bytes.append(&mut self.after_parcels);
        bytes.reserve_exact(self.journal.iter().map(|page| page.max_encoded_bytes()).sum());
        while let Some(page) = self.journal.pop_front_if(|_| bytes.len() < end) {
            append(&page, bytes);
        }
        self.journal.is_empty()
    }
}

#[derive(Clone, Debug)]
pub(crate) struct PartialSnapshot {
    bytes: Vec<u8>,
    tail: Tail,
    /// For each position that held a record at the start, whether that has yet to be encoded.
    is_owed: Vec<bool>,
    /// Where the next part begins.
    next: usize,
}

impl PartialSnapshot {
    /// Begins a list of so many records between `head` and `tail`. A list is its length and its items.
    pub fn new(head: Vec<u8>, records: usize, tail: Tail) -> Self {
        let mut bytes = head;
        bytes.reserve(
            records * USUAL_RECORD_BYTES + tail.before_parcels.len() + tail.after_parcels.len(),
        );
        append(&records, &mut bytes);
        Self { bytes, tail, is_owed: vec![true; records], next: 0 }
    }

    /// The records at these positions are about to be changed, moved or removed.
    #[inline(never)]
    pub fn keep(&mut self, records: &Records, positions: Range<usize>) {
        let owed = self.is_owed.get_mut(positions.start..).unwrap_or_default();
        for (is_owed, record) in owed.iter_mut().zip(records.within(positions)) {
            if std::mem::take(is_owed) {
                append(record, &mut self.bytes);
            }
        }
    }

    /// Encodes the next part, and returns whether it was the last.
    pub fn advance(&mut self, records: &Records) -> bool {
        let part = self.next..self.is_owed.len().min(self.next + PART_RECORDS);
        // Each object's data is cold. Sending for it all at once lets the cache misses overlap.
        let owed = part.clone().filter(|&at| self.is_owed[at]);
        black_box(owed.filter_map(|at| records[at].1.body.as_ref()?.data.first()).max());
        let end = self.bytes.len() + PART_BYTES;
        while self.next < part.end && self.bytes.len() < end {
            let few = self.next..part.end.min(self.next + RECORDS_A_LOOK);
            self.next = few.end;
            self.keep(records, few);
        }
        self.next == self.is_owed.len() && self.tail.write(&mut self.bytes, end)
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }
}
