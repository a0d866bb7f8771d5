//! Sets of a party's eyes, one bit each.

use crate::{
    lanes::{Lanes, with_lanes},
    mask::{WORD, slots},
};

/// An eye's number in its party.
pub type Seat = usize;
/// A set of seats, one bit each.
pub type Seats = u64;
/// How many seats a party has.
pub const SEATS: usize = Seats::BITS as usize;

/// The seats in a set, in rising order.
#[inline(always)]
pub fn each_seat(seats: Seats) -> impl Iterator<Item = Seat> {
    slots(0, seats)
}

/// Equally many seats of two parties, which swap places in rising order.
#[derive(Clone, Copy, Debug)]
pub struct Exchange([Seats; 2]);

impl Exchange {
    /// Of these seats of the first party, and those of the second.
    pub fn new(seats: [Seats; 2]) -> Self {
        assert_eq!(seats[0].count_ones(), seats[1].count_ones(), "each seat has a partner");
        Self(seats)
    }

    /// A word of each party, with those bits swapped.
    pub fn swapped(self, words: [Seats; 2]) -> [Seats; 2] {
        with_lanes!(lanes => self.of(lanes, words))
    }

    /// Does the same to many pairs.
    pub fn swap_all<'a>(self, pairs: impl Iterator<Item = &'a mut [Seats; 2]>) {
        with_lanes!(lanes => for pair in pairs {
            *pair = self.of(lanes, *pair);
        });
    }

    #[inline(always)]
    pub(crate) fn of(self, lanes: impl Lanes, words: [Seats; 2]) -> [Seats; 2] {
        let Self([first, second]) = self;
        [
            words[0] & !first | lanes.deposit(lanes.extract(words[1], second), first),
            words[1] & !second | lanes.deposit(lanes.extract(words[0], first), second),
        ]
    }
}

/// Counts, for each seat, the sets that have it.
#[derive(Debug)]
pub struct Counter {
    /// Byte `b` of number `n` counts for seat `8b + n`, until it could overflow.
    recent: [u64; 8],
    added: usize,
    counts: [u32; SEATS],
}

impl Default for Counter {
    fn default() -> Self {
        Self { recent: [0; _], added: 0, counts: [0; _] }
    }
}

impl Counter {
    /// Counts one for each seat of each set.
    pub fn add(&mut self, sets: &[Seats]) {
        with_lanes!(lanes => for sets in sets.chunks(WORD) {
            self.add_few(lanes, sets);
        });
    }

    /// The same for a word's worth of sets at most.
    #[inline(always)]
    pub(crate) fn add_few(&mut self, lanes: impl Lanes, sets: &[Seats]) {
        if self.added + sets.len() > u8::MAX.into() {
            self.carry_over();
        }
        self.added += sets.len();
        self.recent = lanes.add_bits(self.recent, sets);
    }

    /// By seat.
    pub fn counts(mut self) -> [u32; SEATS] {
        self.carry_over();
        self.counts
    }

    #[inline(never)]
    fn carry_over(&mut self) {
        let recent: [[u8; 8]; 8] = bytemuck::cast(std::mem::take(&mut self.recent).map(u64::to_le));
        for (seat, count) in self.counts.iter_mut().enumerate() {
            *count += u32::from(recent[seat % 8][seat / 8]);
        }
        self.added = 0;
    }
}
