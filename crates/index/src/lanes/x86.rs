//! The operations of [`Lanes`] in AVX2 and AVX-512.

use std::arch::x86_64::{__m256i, _CMP_LE_OQ, _MM_HINT_T1, _pdep_u64};

use bytemuck::cast;
use pulp::{
    core_arch::x86::Sse,
    x86::{V3, V4},
};

use super::Lanes;

#[inline(always)]
pub(super) fn prefetch(line: *const i8) {
    if let Some(sse) = Sse::try_new() {
        sse._mm_prefetch::<_MM_HINT_T1>(line);
    }
}

impl Lanes for V4 {
    #[inline(always)]
    fn at_most(self, left: Self::f32s, right: Self::f32s) -> u64 {
        self.avx512f._mm512_cmp_ps_mask::<_CMP_LE_OQ>(cast(left), cast(right)).into()
    }

    #[inline(always)]
    fn compress(self, floats: Self::f32s, keep: u64) -> Self::f32s {
        // The form that zeroes the rest waits for the register's old value on some processors.
        cast(self.avx512f._mm512_mask_compress_ps(cast(floats), keep as u16, cast(floats)))
    }

    #[inline(always)]
    fn deposit(self, bits: u64, places: u64) -> u64 {
        V3::deposit(*self, bits, places)
    }

    #[inline(always)]
    fn top_bits(self, bytes: [u8; 64]) -> u64 {
        self.avx512bw._mm512_movepi8_mask(cast(bytes))
    }

    #[inline(always)]
    fn nonzero(self, numbers: Self::u32s) -> u64 {
        self.avx512f._mm512_test_epi32_mask(cast(numbers), cast(numbers)).into()
    }
}

impl Lanes for V3 {
    #[inline(always)]
    fn at_most(self, left: Self::f32s, right: Self::f32s) -> u64 {
        let lanes = self.avx._mm256_cmp_ps::<_CMP_LE_OQ>(cast(left), cast(right));
        self.avx._mm256_movemask_ps(lanes) as u64
    }

    #[inline(always)]
    fn compress(self, floats: Self::f32s, keep: u64) -> Self::f32s {
        let order = cast(KEPT_LANES[usize::from(keep as u8)]);
        cast(self.avx2._mm256_permutevar8x32_ps(cast(floats), order))
    }

    #[inline(always)]
    #[allow(unsafe_code, reason = "pulp lacks it, and a loop is slow: see journal/edge-index.md")]
    fn deposit(self, bits: u64, places: u64) -> u64 {
        // SAFETY: it needs only BMI2, and a `V3` can't be made on a processor without that.
        unsafe { _pdep_u64(bits, places) }
    }

    #[inline(always)]
    fn top_bits(self, bytes: [u8; 64]) -> u64 {
        let [low, high]: [__m256i; 2] = cast(bytes);
        cast([self.avx2._mm256_movemask_epi8(low), self.avx2._mm256_movemask_epi8(high)])
    }

    #[inline(always)]
    fn nonzero(self, numbers: Self::u32s) -> u64 {
        let zeros = self.avx2._mm256_cmpeq_epi32(cast(numbers), cast([0_u32; 8]));
        u64::from(!self.avx._mm256_movemask_ps(cast(zeros)) as u8)
    }
}

/// For each byte, the positions of its set bits.
static KEPT_LANES: [[u32; 8]; 256] = {
    let mut table = [[0; 8]; 256];
    let mut byte = 0;
    while byte < table.len() {
        let (mut rest, mut to) = (byte, 0);
        while rest != 0 {
            table[byte][to] = rest.trailing_zeros();
            (rest, to) = (rest & (rest - 1), to + 1);
        }
        byte += 1;
    }
    table
};

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use pulp::Scalar;

    use super::*;

    fn check<L: Lanes>(lanes: Option<L>, [left, right]: [[f32; 16]; 2], [bits, places]: [u64; 2]) {
        let Some(lanes) = lanes else { return };
        let kept: Vec<usize> = (0..L::F32_LANES).filter(|&i| left[i] <= right[i]).collect();
        let keep = lanes.load(&left, 0).at_most(lanes.load(&right, 0));
        assert_eq!(keep, kept.iter().map(|lane| 1 << lane).sum());
        let mut compressed = [0.0; 16];
        lanes.load(&left, 0).compress(keep).store(&mut compressed, 0);
        assert!(kept.iter().zip(compressed).all(|(&lane, number)| left[lane] == number));
        let bits_of_left = lanes.transmute_u32s_f32s(lanes.load(&left, 0).1);
        let nonzero = (0..L::F32_LANES).map(|lane| u64::from(left[lane] != 0.0) << lane);
        assert_eq!(lanes.nonzero(bits_of_left), nonzero.sum());
        assert_eq!(lanes.deposit(bits, places), Scalar.deposit(bits, places));
        assert_eq!(lanes.top_bits(cast(left)), Scalar.top_bits(cast(left)));
    }

    proptest! {
        #[test]
        fn every_instruction_set_gives_the_same_answers(rows: [[i8; 16]; 2], words: [u64; 2]) {
            let rows = rows.map(|row| row.map(|n| f32::from(n / 16)));
            check(Some(Scalar), rows, words);
            check(V3::try_new(), rows, words);
            check(V4::try_new(), rows, words);
        }
    }
}
