//! Seeded chance.

use std::{
    ops::{Range, RangeInclusive},
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

/// A generator whose sequence is the same on every machine.
pub(crate) struct Dice(Xoshiro256PlusPlus);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn any(&mut self) -> u64 {
        self.0.random()
    }

    pub fn roll(&mut self, range: RangeInclusive<u32>) -> u32 {
        self.0.random_range(range)
    }

    pub fn index(&mut self, len: usize) -> usize {
        self.roll(0..=len as u32 - 1) as usize
    }

    pub fn chance(&mut self, percent: u32) -> bool {
        self.roll(0..=99) < percent
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.index(options.len())].clone()
    }

    /// A number whose every order of magnitude is about as likely.
    pub fn scale(&mut self, range: RangeInclusive<u32>) -> u32 {
        let (low, high) = range.into_inner();
        let least = low << self.roll(0..=(high / low).ilog2());
        self.roll(least..=least.saturating_mul(2).min(high))
    }

    pub fn millis(&mut self, range: Range<u32>) -> Duration {
        Duration::from_micros(self.roll(range.start * 1000..=range.end * 1000).into())
    }

    /// Some of the numbers below `len`: at least one, and perhaps all.
    pub fn some_of(&mut self, len: usize) -> Vec<usize> {
        let surely = self.index(len);
        (0..len).filter(|&index| index == surely || self.chance(40)).collect()
    }
}
