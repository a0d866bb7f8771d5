//! A count of the work that a region does, by which its host can keep its turns short without a clock.
//!
//! An entry's size won't do. An attachment is as small as two moves, and walks its whole group several times.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A plain move takes about 20 ns for each of its bytes. A record takes about 320 ns to visit, with what is then done to it, and 600 to encode.
const BYTES_A_VISIT: usize = 16;
const BYTES_AN_ENCODING: usize = 32;
/// A byte takes about a nanosecond to copy into fresh memory.
const COPIES_A_BYTE: usize = 16;

/// Walks only borrow the records, so this can be added to through a shared reference.
#[derive(Debug, Default)]
pub(crate) struct Effort(AtomicUsize);

impl Clone for Effort {
    fn clone(&self) -> Self {
        Self(self.0.load(Relaxed).into())
    }
}

impl Effort {
    pub fn add_bytes(&self, count: usize) {
        self.0.store(self.0.load(Relaxed).saturating_add(count), Relaxed);
    }

    #[inline]
    pub fn add_visits(&self, records: usize) {
        self.add_bytes(records * BYTES_A_VISIT);
    }

    pub fn add_encodings(&self, records: usize, bytes: usize) {
        self.add_bytes((records * BYTES_AN_ENCODING).max(bytes / COPIES_A_BYTE));
    }

    pub fn take(&self) -> usize {
        self.0.swap(0, Relaxed)
    }
}
