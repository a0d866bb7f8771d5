//! A server's choice between the two styles of prediction. It is no part of the format.
//!
//! Noise around a line makes a miss undo the one before. Steering makes it repeat that one.

/// The signs of the last misses of x, y, z and yaw, and above them the evidence against the style in use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Judge(u8);

/// The signs of one change's misses, and which of those are large enough to count.
#[derive(Clone, Copy, Default)]
pub(super) struct Misses(u8);

impl Misses {
    /// Takes a field's miss as it was coded, with its sign in the lowest bit.
    #[inline(always)]
    pub fn note(&mut self, field: usize, miss: u32) {
        if field < 4 {
            self.0 |= (miss as u8 & 1 | u8::from(miss > 2) << 4) << field;
        }
    }
}

const ENOUGH: i32 = 9;
/// How many bits are set in each number. Not every processor has an instruction for that.
const ONES: [u8; 16] = [0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4];

impl Judge {
    #[inline(always)]
    pub fn weigh(&mut self, Misses(misses): Misses, is_steered: bool) {
        let (signs, votes) = (misses & 0xF, misses >> 4);
        let undone = votes & (signs ^ self.0);
        let [undone, repeated] =
            [undone, votes ^ undone].map(|it| i32::from(ONES[usize::from(it % 16)]));
        let against = if is_steered { undone - 4 * repeated } else { repeated - 2 * undone };
        let evidence = i32::from(self.0 >> 4) + against;
        self.0 = (evidence.clamp(0, ENOUGH) as u8) << 4 | signs;
    }

    /// Whether to switch styles now.
    #[inline(always)]
    pub fn take_verdict(&mut self) -> bool {
        let is_enough = i32::from(self.0 >> 4) == ENOUGH;
        if is_enough {
            self.0 &= 0xF;
        }
        is_enough
    }
}
