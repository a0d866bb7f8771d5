//! A server's choice between the two styles of prediction. It is no part of the format.
//!
//! Noise around a line makes a miss undo the one before. Steering makes it repeat that one.

/// The signs of the last misses of x, y, z and yaw, and above them the evidence against the style in use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Judge(u8);

const ENOUGH: i32 = 9;

impl Judge {
    /// Takes one change's misses, in which 0 says nothing.
    #[inline(always)]
    pub fn weigh(&mut self, misses: &[i32; 6], is_steered: bool) {
        let (mut evidence, mut signs) = (i32::from(self.0 >> 4), 0);
        let [if_undone, if_repeated] = if is_steered { [1, -4] } else { [-3, 1] };
        for (field, &miss) in misses[..4].iter().enumerate() {
            let sign = u8::from(miss < 0);
            let vote = if sign == self.0 >> field & 1 { if_repeated } else { if_undone };
            evidence += vote * i32::from(miss.unsigned_abs() > 1);
            signs |= sign << field;
        }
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
