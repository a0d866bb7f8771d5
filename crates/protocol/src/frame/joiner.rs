//! Joins pieces at the end of a frame.
//!
//! The last 64 bits so far are kept in a register. A piece is shifted in from the top, and the register is stored over
//! the frame's last eight bytes. So there is no branch, and each piece waits for the one before for only two instructions.

use super::bits::Piece;
#[cfg(target_arch = "x86_64")]
use super::wide_join::Wide;

/// Pieces that are laid out for many frames, each of which [picks](super::Turns::pick) its own.
#[derive(Debug)]
pub struct Trays {
    /// Some may be left over from earlier pieces.
    trays: Vec<Tray>,
    #[cfg(target_arch = "x86_64")]
    wide: Option<Wide>,
}

#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
pub(super) struct Tray {
    /// For a wide join, the pieces as they are. Otherwise each one's bits, at the top of a word.
    pub words: [u64; Self::PIECES],
    /// Their counts, [doubled](doubled). A wide join needs none.
    counts: [u32; Self::PIECES],
}

impl Tray {
    pub const PIECES: usize = u64::BITS as usize;
}

/// So many trays are joined between two checks of the frame's length. All their pieces take fewer bytes than the reach.
const STACK: usize = 4;
const REACH: usize = STACK * Tray::PIECES * 8;
/// The high copy of a count of bits, shifted down by so much, is a count of bytes that is under [`REACH`].
const TO_BYTES: u32 = u32::BITS - REACH.ilog2();

/// A count of bits, twice in one number. Shifts read the low copy of a sum of those. The high copy gives an index
/// that needs no check of its bounds.
#[inline(always)]
fn doubled(count: u32) -> u32 {
    count | count << (TO_BYTES - 3)
}

impl Trays {
    /// How many pieces one word chooses among.
    pub const CHUNK: usize = Tray::PIECES;

    /// With no pieces yet. They are joined with AVX-512 if that `is_allowed`, and the processor has it.
    #[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables, reason = "it has none"))]
    pub fn new(is_allowed: bool) -> Self {
        Self {
            trays: Vec::new(),
            #[cfg(target_arch = "x86_64")]
            wide: Wide::detect().filter(|_| is_allowed),
        }
    }

    /// Takes these in place of those that it has.
    #[inline(always)]
    pub fn fill(&mut self, chunks: &[[Piece; Self::CHUNK]]) {
        let empty = Tray { words: [0; _], counts: [0; _] };
        self.trays.resize(self.trays.len().max(chunks.len()), empty);
        for (tray, pieces) in self.trays.iter_mut().zip(chunks) {
            #[cfg(target_arch = "x86_64")]
            if self.wide.is_some() {
                tray.words = bytemuck::cast(*pieces);
                continue;
            }
            for (at, piece) in pieces.iter().enumerate() {
                (tray.words[at], tray.counts[at]) = (top(*piece), doubled(piece.bit_count()));
            }
        }
    }
}

#[inline(always)]
fn top(piece: Piece) -> u64 {
    piece.bits().wrapping_shl(piece.bit_count().wrapping_neg())
}

/// Where the next piece goes.
struct Cursor<'a> {
    room: &'a mut [u8; REACH + 8],
    last: u64,
    /// Seven more than the bits that follow the room's first eight bytes, [doubled](doubled).
    position: u32,
}

impl Cursor<'_> {
    #[inline(always)]
    fn put(&mut self, top: u64, count: u32) {
        self.last = self.last.wrapping_shr(count) | top;
        self.position += count;
        let bytes = (self.last >> (!self.position % 8)).to_le_bytes();
        self.room[(self.position >> TO_BYTES) as usize..][..8].copy_from_slice(&bytes);
    }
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
        self.join(|cursor| cursor.put(top(piece), doubled(piece.bit_count())));
    }

    #[inline(always)]
    #[cfg_attr(
        not(target_arch = "x86_64"),
        expect(unused_variables, clippy::ptr_arg, reason = "it needs no room")
    )]
    pub fn pick(&mut self, chosen: &[u64], trays: &Trays, room: &mut Vec<Piece>) {
        #[cfg(target_arch = "x86_64")]
        if let Some(wide) = trays.wide {
            let carried = self.last.unbounded_shr(u64::BITS - self.end as u32 % 8);
            self.end = wide.join(self.frame, (self.end, carried), (chosen, &trays.trays), room);
            let last = self.frame[..self.end.div_ceil(8)].last_chunk().expect("it has grown");
            self.last = u64::from_le_bytes(*last) << (self.end.wrapping_neg() % 8);
            return;
        }
        for (chosen, stack) in chosen.chunks(STACK).zip(trays.trays.chunks(STACK)) {
            self.join(
                #[inline(always)]
                |cursor| {
                    for (&(mut chosen), tray) in chosen.iter().zip(stack) {
                        while chosen != 0 {
                            let at = chosen.trailing_zeros() as usize;
                            cursor.put(tray.words[at], tray.counts[at]);
                            chosen &= chosen - 1;
                        }
                    }
                },
            );
        }
    }

    /// Has `write` put in up to a stack's worth of pieces.
    #[inline(always)]
    fn join(&mut self, write: impl FnOnce(&mut Cursor)) {
        let (start, skew) = (self.end.div_ceil(8) - 8, (self.end as u32).wrapping_add(7) % 8);
        if self.frame.len() < start + REACH + 8 {
            self.frame.resize(start + REACH + REACH / 4, 0);
        }
        let room = self.frame[start..].first_chunk_mut().expect("it is long enough");
        let mut cursor = Cursor { room, last: self.last, position: doubled(skew) };
        write(&mut cursor);
        self.last = cursor.last;
        self.end += ((cursor.position >> (TO_BYTES - 3)) - skew) as usize;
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
        fn pieces_are_joined_as_if_bit_by_bit_on_any_processor(
            pieces in vec((any::<u64>(), prop_oneof![0..4_u32, 0..=56_u32, Just(56)]), Tray::PIECES),
            choices in vec(prop_oneof![any::<u64>(), Just(0), Just(u64::MAX)], 0..6),
            is_longest: bool,
            is_wide: bool,
        ) {
            let pieces: [Piece; Tray::PIECES] = std::array::from_fn(|at| {
                let count = if is_longest { Piece::MOST_BITS } else { pieces[at].1 };
                Piece::new(low_bits(pieces[at].0, count), count)
            });
            let (mut frame, mut trays, mut joined) = (vec![0xA5; 8], Trays::new(is_wide), Vec::new());
            trays.fill(&[pieces; STACK + 1]);
            let mut joiner = Joiner::new(&mut frame);
            for (&chosen, &single) in choices.iter().zip(&pieces) {
                joiner.push(single);
                joiner.pick(&[chosen; STACK + 1], &trays, &mut Vec::new());
                joined.push(single);
                let picked = (0..Tray::PIECES).filter(|at| chosen >> at & 1 == 1).map(|at| pieces[at]);
                joined.extend(std::iter::repeat_n(picked, STACK + 1).flatten());
            }
            joiner.finish();
            let bits = joined.iter().flat_map(|it| (0..it.bit_count()).map(|at| it.bits() >> at & 1));
            let bits = Vec::from_iter(bits);
            let bytes = bits.chunks(8).map(|it| it.iter().rfold(0, |byte, &bit| byte << 1 | bit as u8));
            assert_eq!(frame, Vec::from_iter([0xA5; 8].into_iter().chain(bytes)));
        }
    }
}
