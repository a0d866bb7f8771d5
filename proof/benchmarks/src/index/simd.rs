//! Sixteen shells at a time: with AVX-512 where there is any, and otherwise with plain loops.
//!
//! Left to itself, the compiler made a poor job of these two operations.

use super::shells::{Probe, Shell};

pub const LANES: usize = 16;

/// Sixteen keys, or the bits of sixteen floats.
pub type Row = [u32; LANES];

pub trait Simd: Copy {
    /// Two masks over rows of x, y, z, inner and outer radius: the shells whose outer sphere `probe`
    /// reaches, and those whose inner sphere it is not wholly inside.
    fn test(self, probe: &Probe, rows: [&Row; 5]) -> (u16, u16);
    /// Moves the lanes in `mask` to the front.
    fn compress(self, mask: u16, row: &Row) -> Row;
}

/// Runs `body` with the best [`Simd`] at hand. Only what is inlined into it gains from that.
macro_rules! with_simd {
    ($simd:ident => $body:expr) => {
        'done: {
            #[cfg(target_arch = "x86_64")]
            if let Some($simd) = pulp::x86::V4::try_new() {
                break 'done $simd.vectorize(
                    #[inline(always)]
                    || $body,
                );
            }
            let $simd = $crate::index::simd::Plain;
            $body
        }
    };
}
pub(super) use with_simd;

#[derive(Clone, Copy)]
pub struct Plain;

impl Simd for Plain {
    #[inline(always)]
    fn test(self, probe: &Probe, rows: [&Row; 5]) -> (u16, u16) {
        (0..LANES).fold((0, 0), |masks, lane| {
            let [x, y, z, inner_mm, outer_mm] = rows.map(|row| f32::from_bits(row[lane]));
            let (reached, touched) = probe.test(&Shell { centre: [x, y, z], inner_mm, outer_mm });
            (masks.0 | u16::from(reached) << lane, masks.1 | u16::from(touched) << lane)
        })
    }

    #[inline(always)]
    fn compress(self, mask: u16, row: &Row) -> Row {
        let (mut kept, mut count) = ([0; LANES], 0);
        for (lane, &value) in row.iter().enumerate() {
            kept[count] = value;
            count += usize::from(mask >> lane & 1);
        }
        kept
    }
}

#[cfg(target_arch = "x86_64")]
impl Simd for pulp::x86::V4 {
    #[inline(always)]
    fn test(self, probe: &Probe, [x, y, z, inner, outer]: [&Row; 5]) -> (u16, u16) {
        use std::arch::x86_64::_CMP_LE_OQ;

        use pulp::bytemuck::cast;

        let f = self.avx512f;
        let x = f._mm512_sub_ps(cast(*x), f._mm512_set1_ps(probe.centre[0]));
        let y = f._mm512_sub_ps(cast(*y), f._mm512_set1_ps(probe.centre[1]));
        let z = f._mm512_sub_ps(cast(*z), f._mm512_set1_ps(probe.centre[2]));
        let distance = f._mm512_fmadd_ps(x, x, f._mm512_fmadd_ps(y, y, f._mm512_mul_ps(z, z)));
        let near = f._mm512_sub_ps(cast(*inner), f._mm512_set1_ps(probe.radius_mm));
        let far = f._mm512_add_ps(cast(*outer), f._mm512_set1_ps(probe.radius_mm));
        let (near, far) = (f._mm512_mul_ps(near, f._mm512_abs_ps(near)), f._mm512_mul_ps(far, far));
        let reached = f._mm512_cmp_ps_mask::<_CMP_LE_OQ>(distance, far);
        (reached, f._mm512_cmp_ps_mask::<_CMP_LE_OQ>(near, distance))
    }

    #[inline(always)]
    fn compress(self, mask: u16, row: &Row) -> Row {
        use pulp::bytemuck::cast;

        cast(self.avx512f._mm512_maskz_compress_epi32(mask, cast(*row)))
    }
}

#[cfg(test)]
mod tests {
    use std::array::from_fn;

    use super::*;

    fn check(simd: impl Simd) {
        // Shells from 3 to 6 mm, whose centres are 0 to 15 mm from a probe of 1 mm.
        let probe = Probe { centre: [0.0; 3], radius_mm: 1.0, finds_all: false };
        let [zero, inner, outer] = [0.0f32, 3.0, 6.0].map(|mm| [mm.to_bits(); LANES]);
        let y = from_fn(|lane| (lane as f32).to_bits());
        assert_eq!(simd.test(&probe, [&zero, &y, &zero, &inner, &outer]), (0x00ff, 0xfffc));
        assert_eq!(simd.compress(0x8012, &from_fn(|lane| lane as u32))[..3], [1, 4, 15]);
    }

    #[test]
    fn plain_loops_and_the_best_instructions_agree() {
        check(Plain);
        with_simd!(simd => check(simd));
    }
}
