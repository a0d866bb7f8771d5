//! SIMD, chosen when the program runs.
//!
//! Arithmetic is plain Rust on short arrays, which the compiler vectorises for each instruction
//! set. Only what it can't be trusted to find is spelled out here.

/// As many numbers as the widest register holds.
pub(crate) const LANES: usize = 16;

pub(crate) type Row = [f32; LANES];

/// Proof that an instruction set is there, and the operations that differ between sets.
pub(crate) trait Lanes: Copy {
    /// One bit for each lane in which `left <= right`.
    fn at_most(self, left: Row, right: Row) -> u64;

    /// One bit for each byte that has its top bit set.
    fn top_bits(self, bytes: [u8; 64]) -> u64;
}

/// Compiles `body` once for each instruction set, and runs the best that this processor has.
///
/// Whatever `body` calls must be `#[inline(always)]` to gain from it.
macro_rules! with_lanes {
    ($lanes:ident => $body:expr) => {
        'done: {
            #[cfg(target_arch = "x86_64")]
            if let Some($lanes) = pulp::x86::V4::try_new() {
                break 'done $lanes.vectorize(
                    #[inline(always)]
                    || $body,
                );
            } else if let Some($lanes) = pulp::x86::V3::try_new() {
                break 'done $lanes.vectorize(
                    #[inline(always)]
                    || $body,
                );
            }
            let $lanes = $crate::lanes::Portable;
            $body
        }
    };
}
pub(crate) use with_lanes;

/// Any processor.
#[derive(Clone, Copy)]
pub(crate) struct Portable;

impl Lanes for Portable {
    #[inline(always)]
    fn at_most(self, left: Row, right: Row) -> u64 {
        (0..LANES).fold(0, |bits, lane| bits | u64::from(left[lane] <= right[lane]) << lane)
    }

    #[inline(always)]
    fn top_bits(self, bytes: [u8; 64]) -> u64 {
        bytes.iter().rfold(0, |bits, byte| bits << 1 | u64::from(byte >> 7))
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::{__m256, __m256i, _CMP_LE_OQ};

    use pulp::{
        bytemuck::cast,
        x86::{V3, V4},
    };

    use super::{Lanes, Row};

    impl Lanes for V4 {
        #[inline(always)]
        fn at_most(self, left: Row, right: Row) -> u64 {
            self.avx512f._mm512_cmp_ps_mask::<_CMP_LE_OQ>(cast(left), cast(right)).into()
        }

        #[inline(always)]
        fn top_bits(self, bytes: [u8; 64]) -> u64 {
            self.avx512bw._mm512_movepi8_mask(cast(bytes))
        }
    }

    impl Lanes for V3 {
        #[inline(always)]
        fn at_most(self, left: Row, right: Row) -> u64 {
            let (left, right): ([__m256; 2], [__m256; 2]) = (cast(left), cast(right));
            let low = self.avx._mm256_cmp_ps::<_CMP_LE_OQ>(left[0], right[0]);
            let high = self.avx._mm256_cmp_ps::<_CMP_LE_OQ>(left[1], right[1]);
            (self.avx._mm256_movemask_ps(low) | self.avx._mm256_movemask_ps(high) << 8) as u64
        }

        #[inline(always)]
        fn top_bits(self, bytes: [u8; 64]) -> u64 {
            let [low, high]: [__m256i; 2] = cast(bytes);
            cast([self.avx2._mm256_movemask_epi8(low), self.avx2._mm256_movemask_epi8(high)])
        }
    }

    #[cfg(test)]
    mod tests {
        use proptest::prelude::*;

        use super::{super::Portable, *};

        fn check(lanes: Option<impl Lanes>, left: Row, right: Row) {
            let Some(lanes) = lanes else { return };
            assert_eq!(lanes.at_most(left, right), Portable.at_most(left, right));
            assert_eq!(lanes.top_bits(cast(left)), Portable.top_bits(cast(left)));
        }

        proptest! {
            #[test]
            fn every_instruction_set_gives_the_same_answers(rows: [[i8; 16]; 2]) {
                let [left, right] = rows.map(|row| row.map(|n| f32::from(n / 32)));
                check(V3::try_new(), left, right);
                check(V4::try_new(), left, right);
            }
        }
    }
}
