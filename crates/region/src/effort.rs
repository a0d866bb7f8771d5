//! A count of the work that a region does, by which its host can keep its turns short without a clock.
//!
//! An entry's size won't do. An attachment is as small as two moves, and walks its whole group several times.

use std::cell::Cell;

/// A plain move takes about 20 ns for each of its bytes, and a walk about 80 ns for each record.
const BYTES_A_RECORD: usize = 4;

#[derive(Clone, Debug, Default)]
pub(crate) struct Effort(Cell<usize>);

impl Effort {
    pub fn add_bytes(&self, count: usize) {
        self.0.set(self.0.get().saturating_add(count));
    }

    #[inline]
    pub fn add_records(&self, count: usize) {
        self.add_bytes(count * BYTES_A_RECORD);
    }

    pub fn take(&self) -> usize {
        self.0.take()
    }
}
