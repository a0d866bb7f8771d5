//! How much some handoffs carry.

use std::{
    iter::Sum,
    ops::{AddAssign, SubAssign},
};

/// Records cost their targets work, and bytes cost the links time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Volume {
    /// A note counts as one.
    pub records: usize,
    /// The size of the records' data, properties and events.
    pub bytes: usize,
}

impl Volume {
    /// Room for anything.
    pub const UNLIMITED: Self = Self { records: usize::MAX, bytes: usize::MAX };
}

impl AddAssign for Volume {
    fn add_assign(&mut self, other: Self) {
        self.records += other.records;
        self.bytes += other.bytes;
    }
}

impl SubAssign for Volume {
    fn sub_assign(&mut self, other: Self) {
        self.records -= other.records;
        self.bytes -= other.bytes;
    }
}

impl Sum for Volume {
    fn sum<I: Iterator<Item = Self>>(volumes: I) -> Self {
        let mut sum = Self::default();
        volumes.for_each(|it| sum += it);
        sum
    }
}
