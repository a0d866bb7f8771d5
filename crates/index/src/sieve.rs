//! Which items of a list that a whole party shares are for each seat.

use crate::{
    SEATS, Seat, Seats, each_seat,
    lanes::{Lanes, with_lanes},
    mask::WORD,
};

/// Each seat's items, one bit each.
#[derive(Debug, Default)]
pub struct Sieve {
    /// By seat, and then by chunk.
    words: Vec<u64>,
    chunks: usize,
}

impl Sieve {
    /// A list's length must be a multiple of this.
    pub const CHUNK: usize = WORD;

    /// Takes each item's `seats`, as far as they are among the `audience`.
    pub fn fill(&mut self, seats: &[Seats], audience: Seats) {
        let (chunks, rest) = seats.as_chunks::<WORD>();
        assert!(rest.is_empty(), "a list has whole chunks");
        self.chunks = chunks.len();
        self.words.resize(self.words.len().max(SEATS * chunks.len()), 0);
        with_lanes!(lanes => for (number, audience) in audience.to_le_bytes().into_iter().enumerate() {
            for (chunk, seats) in chunks.iter().enumerate().filter(|_| audience != 0) {
                let mut bytes = [0; WORD];
                for at in 0..WORD {
                    bytes[at] = (seats[at] >> (8 * number)) as u8;
                }
                for bit in each_seat(audience.into()) {
                    self.words[(8 * number + bit) * chunks.len() + chunk] =
                        lanes.bytes_having(1 << bit, bytes);
                }
            }
        });
    }

    /// The items for one seat of that audience, as a word for each chunk.
    #[inline(always)]
    pub fn of(&self, seat: Seat) -> &[u64] {
        &self.words[seat * self.chunks..][..self.chunks]
    }
}
