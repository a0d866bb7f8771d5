//! The parts in which a large region's records are collected.
//!
//! Copies of a region hold their records in different orders, and must all drop the same ones. So a part goes by id.

use meridian_world::ObjectId;
use serde::{Deserialize, Serialize};

/// So many records take about two milliseconds to collect.
const RECORDS_A_SHARE: usize = 1 << 15;

/// One of several about equal sets, which together have every id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Share {
    number: u16,
    last: u16,
}

impl Share {
    pub(crate) const WHOLE: Self = Self { number: 0, last: 0 };

    /// The first of those into which so many `records` are divided.
    pub(crate) fn first_of(records: usize) -> Self {
        Self { number: 0, last: (records / RECORDS_A_SHARE).try_into().unwrap_or(u16::MAX) }
    }

    /// The one after it, unless it is the last.
    pub fn next(self) -> Option<Self> {
        (self.number < self.last).then(|| Self { number: self.number + 1, ..self })
    }

    pub(crate) fn has(self, id: ObjectId) -> bool {
        // Not the number that chooses an id's home, which would put all of a home's ids in one share.
        let stirred = id.0.wrapping_mul(0xD6E8_FEB8_6659_FD93) >> 32;
        (stirred * (1 + u64::from(self.last))) >> 32 == u64::from(self.number)
    }
}
