//! Picks one seat's items out of a list that a whole party shares.

use bytemuck::{Pod, cast_slice, cast_slice_mut};

use crate::{
    SEATS, Seat, Seats,
    lanes::{Lanes, with_lanes},
    mask::WORD,
};

/// Which seats each item of a list is for. A seat reads one byte for each item, and not a word.
#[derive(Debug, Default)]
pub struct Sieve([Vec<[u8; WORD]>; SEATS / 8]);

impl Sieve {
    /// A list's length must be a multiple of this.
    pub const CHUNK: usize = WORD;

    /// Takes each item's `seats`, as far as they are among the `audience`.
    pub fn fill(&mut self, seats: &[Seats], audience: Seats) {
        let (chunks, rest) = seats.as_chunks::<WORD>();
        assert!(rest.is_empty(), "a list has whole chunks");
        with_lanes!(_lanes => for (number, plane) in self.0.iter_mut().enumerate() {
            if audience.to_le_bytes()[number] == 0 {
                continue;
            }
            plane.resize(plane.len().max(chunks.len()), [0; WORD]);
            for (bytes, seats) in plane.iter_mut().zip(chunks) {
                let mut own = [0; WORD];
                for at in 0..WORD {
                    own[at] = (seats[at] >> (8 * number)) as u8;
                }
                *bytes = own;
            }
        });
    }

    /// The `items` for one `seat` of that audience. They are copied into `room`. An item has eight bytes.
    pub fn select<'a, T: Pod>(&self, seat: Seat, items: &[T], room: &'a mut Vec<T>) -> &'a [T] {
        room.resize(room.len().max(items.len()), T::zeroed());
        let count = self.select_words(seat, cast_slice(items), cast_slice_mut(room));
        &room[..count]
    }

    fn select_words(&self, seat: Seat, items: &[[u64; WORD]], to: &mut [u64]) -> usize {
        let (plane, bit) = (&self.0[seat / 8][..items.len()], 1 << (seat % 8));
        with_lanes!(lanes => {
            let mut count = 0;
            for (&bytes, items) in plane.iter().zip(items) {
                let bits = lanes.bytes_having(bit, bytes);
                lanes.pick_words(bits, items, to[count..].first_chunk_mut().expect("there is room"));
                count += bits.count_ones() as usize;
            }
            count
        })
    }
}
