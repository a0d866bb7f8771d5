//! The two vector operations that the compiler doesn't find by itself.

#[cfg(target_arch = "x86_64")]
use {
    pulp::{bytemuck::cast, x86::V4},
    std::arch::x86_64::_CMP_LE_OQ,
};

pub const LANES: usize = 16;

/// Uses AVX-512 if the processor has it, and otherwise plain loops.
#[derive(Clone, Copy)]
pub struct Simd {
    #[cfg(target_arch = "x86_64")]
    avx512: Option<V4>,
}

impl Simd {
    /// Runs `work`, compiled for the best instructions at hand as far as it is inlined.
    #[inline(always)]
    pub fn run(work: impl FnOnce(Self)) {
        let simd = Self {
            #[cfg(target_arch = "x86_64")]
            avx512: V4::try_new(),
        };
        pulp::Arch::new().dispatch(
            #[inline(always)]
            || work(simd),
        );
    }

    /// One bit for each lane in which `left <= right`.
    #[inline(always)]
    pub fn at_most(self, left: [f32; LANES], right: [f32; LANES]) -> u16 {
        #[cfg(target_arch = "x86_64")]
        if let Some(simd) = self.avx512 {
            return simd.avx512f._mm512_cmp_ps_mask::<_CMP_LE_OQ>(cast(left), cast(right));
        }
        (0..LANES).fold(0, |bits, lane| bits | u16::from(left[lane] <= right[lane]) << lane)
    }

    /// Moves the lanes in `mask` to the front.
    #[inline(always)]
    pub fn compress(self, mask: u16, mut row: [u32; LANES]) -> [u32; LANES] {
        #[cfg(target_arch = "x86_64")]
        if let Some(simd) = self.avx512 {
            return cast(simd.avx512f._mm512_maskz_compress_epi32(mask, cast(row)));
        }
        let mut kept = 0;
        for lane in 0..LANES {
            row[kept] = row[lane];
            kept += usize::from(mask >> lane & 1);
        }
        row
    }
}
