//! Strings of bits, lowest first, and the codes that packed frames are made of.

use super::bytes::Problem;

/// A part of a symbol: up to 56 bits, and their count in the low byte.
///
/// A symbol is encoded once for a group of viewers, and its pieces are then only joined to frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(transparent)]
pub struct Piece(u64);

impl Piece {
    /// No bits at all.
    pub const NONE: Self = Self(0);
    /// The most pieces that one change or one insertion takes.
    pub const MOST: usize = 16;
    pub(super) const MOST_BITS: u32 = 56;

    #[inline(always)]
    pub(super) const fn new(bits: u64, count: u32) -> Self {
        Self(bits << 8 | count as u64)
    }

    /// How many bits it adds to a frame.
    #[inline(always)]
    pub fn bit_count(self) -> u32 {
        u32::from(self.0 as u8)
    }

    /// Itself if bit `lane` of `mask` is set, and otherwise [`Self::NONE`].
    #[inline(always)]
    pub(super) fn if_in(self, mask: u64, lane: u32) -> Self {
        Self(self.0 & (mask >> (lane % 64) & 1).wrapping_neg())
    }
}

/// One end of the wire. Logic that is written against it both encodes and decodes.
///
/// Each method returns the number that crossed. A sender sends `value`, and a receiver ignores it.
pub(super) trait Channel {
    /// The low `count` bits of a number, which are at most 56.
    fn bits(&mut self, value: u64, count: u32) -> u64;

    /// So many zeros and a one, or `most` zeros alone.
    fn unary(&mut self, value: u32, most: u32) -> u32;

    #[inline(always)]
    fn flag(&mut self, value: bool) -> bool {
        self.bits(value.into(), 1) == 1
    }

    /// Any number, in an exponential Golomb code that is shortest below `2^order`.
    #[inline]
    fn golomb(&mut self, value: u64, order: u32) -> u64 {
        let excess = self.unary(width(value >> order), Piece::MOST_BITS - order);
        if excess == 0 {
            return self.bits(value, order);
        }
        let below_top = excess + order - 1;
        1 << below_top | self.bits(value, below_top)
    }
}

/// How many bits a number has, without its leading zeros.
#[inline(always)]
pub(super) fn width(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

#[inline(always)]
pub(super) fn low_bits(value: u64, count: u32) -> u64 {
    value & ((1 << count) - 1)
}

/// Moves the sign to the lowest bit: 0, −1, 1, −2 become 0, 1, 2, 3.
#[inline(always)]
pub(super) fn zigzag(value: i32) -> u32 {
    (value << 1 ^ value >> 31).cast_unsigned()
}

/// Undoes [`zigzag`].
#[inline(always)]
pub(super) fn unzigzag(value: u32) -> i32 {
    (value >> 1 ^ (value & 1).wrapping_neg()).cast_signed()
}

/// Cuts what is sent into pieces.
pub(super) struct Sender<'a> {
    pieces: &'a mut Vec<Piece>,
    bits: u64,
    count: u32,
}

impl<'a> Sender<'a> {
    /// Appends whatever `send` sends to `pieces`.
    #[inline(always)]
    pub fn append(pieces: &'a mut Vec<Piece>, send: impl FnOnce(&mut Self)) {
        let mut sender = Self { pieces, bits: 0, count: 0 };
        send(&mut sender);
        sender.pieces.push(Piece::new(sender.bits, sender.count));
    }
}

impl Channel for Sender<'_> {
    #[inline(always)]
    fn bits(&mut self, value: u64, count: u32) -> u64 {
        let value = low_bits(value, count);
        if self.count + count > Piece::MOST_BITS {
            self.pieces.push(Piece::new(self.bits, self.count));
            (self.bits, self.count) = (0, 0);
        }
        self.bits |= value << self.count;
        self.count += count;
        value
    }

    #[inline(always)]
    fn unary(&mut self, value: u32, most: u32) -> u32 {
        let value = value.min(most);
        self.bits(1 << value, (value + 1).min(most));
        value
    }
}

/// Joins pieces at the end of a frame.
pub(super) struct Joiner<'a> {
    frame: &'a mut Vec<u8>,
    /// Those that don't yet fill a byte.
    bits: u64,
    count: u32,
}

impl<'a> Joiner<'a> {
    pub fn new(frame: &'a mut Vec<u8>) -> Self {
        Self { frame, bits: 0, count: 0 }
    }

    #[inline(always)]
    pub fn extend(&mut self, mut pieces: impl ExactSizeIterator<Item = Piece>) {
        // A batch is joined on the stack, where no bound need be checked and nothing is cleared twice.
        const BATCH: usize = 64;
        const SPAN: usize = 8 * BATCH;
        let mut batch = [0; SPAN + 8];
        let (mut bits, mut count) = (self.bits, self.count);
        while pieces.len() > 0 {
            let mut end = 0;
            for piece in pieces.by_ref().take(BATCH) {
                bits |= piece.0 >> 8 << count;
                count += piece.bit_count();
                batch[end % SPAN..][..8].copy_from_slice(&bits.to_le_bytes());
                end += count as usize / 8;
                bits >>= count & 56;
                count %= 8;
            }
            self.frame.extend_from_slice(&batch[..end]);
        }
        (self.bits, self.count) = (bits, count);
    }

    #[inline]
    pub fn push(&mut self, piece: Piece) {
        self.bits |= piece.0 >> 8 << self.count;
        self.count += piece.bit_count();
        let end = self.frame.len() + self.count as usize / 8;
        self.frame.extend_from_slice(&self.bits.to_le_bytes());
        self.frame.truncate(end);
        self.bits >>= self.count & 56;
        self.count %= 8;
    }

    /// Fills the last byte with zeros.
    #[inline]
    pub fn finish(self) -> &'a mut Vec<u8> {
        if self.count > 0 {
            self.frame.push(self.bits as u8);
        }
        self.frame
    }
}

/// Reads bits. Past the end it reads zeros, which [`Self::check`] then refuses.
pub(super) struct Receiver<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> Receiver<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    /// At least the next 57 bits.
    #[inline(always)]
    fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.position / 8..).unwrap_or_default();
        let word = match rest.first_chunk() {
            Some(word) => u64::from_le_bytes(*word),
            None => rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        word >> (self.position % 8)
    }

    /// Whether a whole byte's worth of bits is left.
    pub fn has_byte(&self) -> bool {
        self.position + 8 <= 8 * self.bytes.len()
    }

    /// Fails if more has been read than there is.
    #[inline]
    pub fn check(&self) -> Result<(), Problem> {
        (self.position <= 8 * self.bytes.len()).then_some(()).ok_or("a frame ends in mid-symbol")
    }
}

impl Channel for Receiver<'_> {
    #[inline(always)]
    fn bits(&mut self, _: u64, count: u32) -> u64 {
        let value = low_bits(self.peek(), count);
        self.position += count as usize;
        value
    }

    #[inline(always)]
    fn unary(&mut self, _: u32, most: u32) -> u32 {
        let value = self.peek().trailing_zeros().min(most);
        self.position += (value + 1).min(most) as usize;
        value
    }
}
