//! A server's choice between the two styles of prediction. It is no part of the format.
//!
//! Noise around a line makes a miss undo the one before. Steering makes it repeat that one.

/// The signs of the last misses of x, y, z and yaw, and above them the evidence against the style in use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Judge(u8);

const ENOUGH: i32 = 9;
/// How many bits are set in each number. Not every processor has an instruction for that.
const ONES: [u8; 16] = [0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4];

impl Judge {
    /// Takes one change's misses, in which 0 says nothing.
    #[inline(always)]
    pub fn weigh(&mut self, misses: &[i32; 6], is_steered: bool) {
        let mask = |test: fn(i32) -> bool| {
            (0..4).fold(0, |all, at| all | u8::from(test(misses[at])) << at)
        };
        let (signs, votes) = (mask(|miss| miss < 0), mask(|miss| !(-1..=1).contains(&miss)));
        let undone = votes & (signs ^ self.0);
        let [undone, repeated] =
            [undone, votes ^ undone].map(|it| i32::from(ONES[usize::from(it % 16)]));
        let against = if is_steered { undone - 4 * repeated } else { repeated - 3 * undone };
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
