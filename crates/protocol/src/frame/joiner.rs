//! Joins pieces at the end of a frame.
//!
//! The last 64 bits so far are kept in a register. A piece is shifted in from the top, and the register is stored over
//! the frame's last eight bytes. So there is no branch, and each piece waits for the one before for only two instructions.

use super::bits::Piece;

/// Pieces that are laid out for many frames, each of which [picks](super::Turns::pick) its own.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
pub struct Tray {
    /// Each one's bits, at the top of a word.
    tops: [u64; Self::PIECES],
    /// Their counts, [doubled](doubled).
    counts: [u32; Self::PIECES],
}

/// All the pieces of a tray take fewer bytes.
const REACH: usize = 512;
/// The high copy of a count of bits, shifted down by so much, is a count of bytes that is under [`REACH`].
const TO_BYTES: u32 = u32::BITS - REACH.ilog2();

/// A count of bits, twice in one number. Shifts read the low copy of a sum of those. The high copy gives an index
/// that needs no check of its bounds.
#[inline(always)]
fn doubled(count: u32) -> u32 {
    count | count << (TO_BYTES - 3)
}

impl Tray {
    /// How many it has.
    pub const PIECES: usize = u64::BITS as usize;
    /// One with no bits at all.
    pub const EMPTY: Self = Self { tops: [0; _], counts: [0; _] };

    /// Takes these in place of those that it has.
    #[inline(always)]
    pub fn fill(&mut self, pieces: &[Piece; Self::PIECES]) {
        for (at, piece) in pieces.iter().enumerate() {
            (self.tops[at], self.counts[at]) = (top(*piece), doubled(piece.bit_count()));
        }
    }
}

#[inline(always)]
fn top(piece: Piece) -> u64 {
    piece.bits().wrapping_shl(piece.bit_count().wrapping_neg())
}

pub(super) struct Joiner<'a> {
    /// It may go on past the `end`, until it is finished.
    frame: &'a mut Vec<u8>,
    last: u64,
    /// In bits.
    end: usize,
}

impl<'a> Joiner<'a> {
    /// The frame must have eight bytes already.
    pub fn new(frame: &'a mut Vec<u8>) -> Self {
        let last = u64::from_le_bytes(*frame.last_chunk().expect("a frame's head is longer"));
        Self { last, end: 8 * frame.len(), frame }
    }

    #[inline(always)]
    pub fn push(&mut self, piece: Piece) {
        self.join(1, |_| (top(piece), doubled(piece.bit_count())));
    }

    #[inline(always)]
    pub fn pick(&mut self, chosen: u64, tray: &Tray) {
        self.join(chosen, |at| (tray.tops[at], tray.counts[at]));
    }

    #[inline(always)]
    fn join(&mut self, mut chosen: u64, piece: impl Fn(usize) -> (u64, u32)) {
        // Positions are rounded up to the end of a byte, and taken from the start of the last eight.
        let (start, skew) = (self.end.div_ceil(8) - 8, (self.end as u32).wrapping_add(7) % 8);
        if self.frame.len() < start + REACH + 8 {
            self.frame.resize(start + 2 * REACH, 0);
        }
        let room: &mut [u8; REACH + 8] = self.frame[start..].first_chunk_mut().expect("it has");
        let (mut last, mut position) = (self.last, doubled(skew));
        while chosen != 0 {
            let (top, count) = piece(chosen.trailing_zeros() as usize);
            chosen &= chosen - 1;
            last = last.wrapping_shr(count) | top;
            position += count;
            let bytes = (last >> (!position % 8)).to_le_bytes();
            room[(position >> TO_BYTES) as usize..][..8].copy_from_slice(&bytes);
        }
        self.last = last;
        self.end += ((position >> (TO_BYTES - 3)) - skew) as usize;
    }

    /// Fills the last byte with zeros.
    #[inline]
    pub fn finish(self) -> &'a mut Vec<u8> {
        self.frame.truncate(self.end.div_ceil(8));
        self.frame
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::frame::bits::low_bits;

    proptest! {
        #[test]
        fn pieces_are_joined_as_if_bit_by_bit(
            pieces in vec((any::<u64>(), prop_oneof![0..4_u32, 0..=56_u32, Just(56)]), Tray::PIECES),
            choices in vec(prop_oneof![any::<u64>(), Just(0), Just(u64::MAX)], 0..6),
            is_longest: bool,
        ) {
            let pieces: [Piece; Tray::PIECES] = std::array::from_fn(|at| {
                let count = if is_longest { Piece::MOST_BITS } else { pieces[at].1 };
                Piece::new(low_bits(pieces[at].0, count), count)
            });
            let (mut frame, mut tray, mut joined) = (vec![0xA5; 8], Tray::EMPTY, Vec::new());
            tray.fill(&pieces);
            let mut joiner = Joiner::new(&mut frame);
            for (&chosen, &single) in choices.iter().zip(&pieces) {
                joiner.push(single);
                joiner.pick(chosen, &tray);
                joined.push(single);
                joined.extend((0..Tray::PIECES).filter(|at| chosen >> at & 1 == 1).map(|at| pieces[at]));
            }
            joiner.finish();
            let bits = joined.iter().flat_map(|it| (0..it.bit_count()).map(|at| it.bits() >> at & 1));
            let bits = Vec::from_iter(bits);
            let bytes = bits.chunks(8).map(|it| it.iter().rfold(0, |byte, &bit| byte << 1 | bit as u8));
            assert_eq!(frame, Vec::from_iter([0xA5; 8].into_iter().chain(bytes)));
        }
    }
}
