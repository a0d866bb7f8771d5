//! Encodes the commonest change with AVX2: x, y, z and yaw carry on along their lines, each in a lane of one register.
//!
//! It is only a short cut. It gives the very symbol and predictor that [the rules](super::motion) do, or declines.

use std::arch::x86_64::*;

use bytemuck::cast;
use meridian_world::{Pose, Version};

use super::{
    Predictor,
    judge::Misses,
    motion::{ALL_PARTS, LEVEL_GAINS, LINE_GAINS, MOST_ORDER, PARTS, PITCH, ROLL, X},
    remark::Remark,
};
use crate::frame::{
    bits::{Channel, Piece, RICE_STEPS, Sender},
    symbol::Kind,
};

const TILTS: u8 = PARTS[PITCH] | PARTS[ROLL];

/// By a line's age from 1: each field's share of noise, and its gain.
const GAINS: [[[i32; 4]; 2]; LINE_GAINS.len()] = {
    let (mut all, mut age) = ([[[0; 4]; 2]; LINE_GAINS.len()], 0);
    while age < LINE_GAINS.len() {
        let (line, level) = (LINE_GAINS[age], LEVEL_GAINS);
        all[age] = [[line.0, line.0, level.0, level.0], [line.1, line.1, level.1, level.1]];
        age += 1;
    }
    all
};

impl Predictor {
    /// Returns whether the change was steady, and the processor able. If not, nothing has been done.
    #[inline(always)]
    pub(super) fn encode_steady(
        &mut self,
        version: Version,
        pose: &Pose,
        pieces: &mut Vec<Piece>,
    ) -> bool {
        let (motion, rotation) = (&self.motion, pose.rotation);
        let Ok(stride) = u8::try_from(version.0.wrapping_sub(self.version.0)) else { return false };
        let may_be_steady = (1..=GAINS.len()).contains(&motion.age.into())
            && motion.resting == motion.quiet
            && motion.quiet & TILTS == TILTS
            && !self.judge.has_verdict()
            && pose.size_mm == self.pose().size_mm
            && [rotation.pitch, rotation.roll] == self.angles[1..]
            && is_x86_feature_detected!("avx2");
        #[expect(unsafe_code, reason = "a plain loop is slower: see journal/fewer-instructions.md")]
        // SAFETY: the processor has the feature that it needs.
        let is_steady = may_be_steady && unsafe { self.follow_lines(pose, stride, pieces) };
        if is_steady {
            let place = [pose.place.x, pose.place.y, pose.place.z];
            (self.version, self.place, self.angles[0]) = (version, place, rotation.yaw);
        }
        is_steady
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn follow_lines(&mut self, pose: &Pose, stride: u8, pieces: &mut Vec<Piece>) -> bool {
        let (Self { place: [x, y, z], angles, motion, .. }, Pose { place, rotation, .. }) =
            (&*self, pose);
        let (from, to) =
            ([*x, *y, *z, angles[0].into()], [place.x, place.y, place.z, rotation.yaw.into()]);
        let deltas = wrap(_mm_sub_epi32(cast(to), cast(from)));
        let parts = _mm_cvtepu8_epi32(all(cast([PARTS[0], PARTS[1], PARTS[2], PARTS[3]])));
        let coded = _mm_cmpeq_epi32(_mm_and_si128(all(motion.quiet.into()), parts), all(0));
        let (speeds, lags) = (widen(motion.speeds), widen(motion.lags));
        let scales =
            _mm_cvtepu8_epi32(all(cast(*motion.scales.first_chunk::<4>().expect("it has six"))));
        let expected = _mm_add_epi32(_mm_madd_epi16(speeds, all(stride.into())), lags);
        let guesses = _mm_srai_epi32::<2>(_mm_add_epi32(expected, all(2)));
        let offs = _mm_and_si128(wrap(_mm_sub_epi32(deltas, guesses)), coded);
        let misses = _mm_xor_si128(_mm_add_epi32(offs, offs), _mm_srai_epi32::<31>(offs));
        let orders = _mm_and_si128(_mm_srli_epi32::<3>(scales), all(MOST_ORDER as i32));
        let quotients = _mm_srlv_epi32(misses, orders);
        let (long, woken) =
            (_mm_andnot_si128(all(RICE_STEPS as i32), quotients), _mm_andnot_si128(coded, deltas));
        if _mm_testz_si128(_mm_or_si128(long, woken), all(-1)) == 0 {
            return false;
        }

        let mut sender = Sender::new(pieces);
        if stride == motion.stride {
            Kind::Change.cross(&mut sender);
        } else {
            let longer_by = i32::from(stride) - i32::from(motion.stride);
            Kind::RemarkedChange.cross(&mut sender);
            Remark { longer_by, ..Remark::default() }.cross(&mut sender, motion);
        }
        let marked = _mm_or_si128(_mm_add_epi32(misses, misses), all(1));
        let counts = _mm_and_si128(_mm_add_epi32(_mm_add_epi32(quotients, orders), all(1)), coded);
        let codes =
            _mm_andnot_si128(_mm_sllv_epi32(all(-1), counts), _mm_sllv_epi32(marked, quotients));
        let (codes, counts) = (split(codes), split(counts));
        let pairs: [u64; 2] = cast(_mm_or_si128(codes[0], _mm_sllv_epi64(codes[1], counts[0])));
        let counts: [u64; 2] = cast(_mm_add_epi64(counts[0], counts[1]));
        for half in [0, 1] {
            sender.bits(pairs[half], counts[half] as u32);
        }
        sender.finish();

        let motion = &mut self.motion;
        let [noises, gains]: [__m128i; 2] = cast(GAINS[usize::from(motion.age) - 1]);
        let share = if stride <= 1 { 4096 } else { 4096 / i32::from(stride) };
        let gains = _mm_srai_epi32::<6>(_mm_madd_epi16(gains, all(share)));
        let errors = _mm_sub_epi32(_mm_slli_epi32::<2>(_mm_add_epi32(guesses, offs)), expected);
        let errors = _mm_and_si128(errors, coded);
        let gained = _mm_srai_epi32::<12>(_mm_add_epi32(_mm_mullo_epi32(gains, errors), all(2048)));
        narrow(_mm_add_epi32(speeds, gained), &mut motion.speeds);
        let new_lags = _mm_srai_epi32::<4>(_mm_sub_epi32(all(8), _mm_mullo_epi32(noises, errors)));
        narrow(_mm_blendv_epi8(lags, new_lags, coded), &mut motion.lags);
        // A miss's width is the exponent of a float.
        let widths = _mm_sub_epi32(_mm_srli_epi32::<23>(cast(_mm_cvtepi32_ps(marked))), all(127));
        let aims = _mm_slli_epi32::<3>(_mm_min_epi32(widths, all(MOST_ORDER as i32)));
        let steps = _mm_srai_epi32::<3>(_mm_add_epi32(_mm_sub_epi32(aims, scales), all(4)));
        let scales = _mm_add_epi32(scales, _mm_and_si128(steps, coded));
        let bytes = _mm_cvtsi128_si32(_mm_shuffle_epi8(scales, all(0x0C08_0400)));
        motion.scales[..4].copy_from_slice(&bytes.to_le_bytes());

        let signs = |numbers| _mm_movemask_ps(cast(numbers)) as u8;
        let moving = !signs(_mm_cmpeq_epi32(deltas, all(0))) % 16;
        motion.resting = ALL_PARTS & !(moving >> 1 | moving & 1);
        motion.age +=
            u8::from(motion.quiet & PARTS[X] == 0 && usize::from(motion.age) < GAINS.len());
        motion.stride = stride;
        self.judge.weigh(Misses::of(signs(offs), signs(_mm_cmpgt_epi32(misses, all(2)))), false);
        true
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn all(number: i32) -> __m128i {
    _mm_set1_epi32(number)
}

/// Brings the yaw within half a turn.
#[inline]
#[target_feature(enable = "avx2")]
fn wrap(fields: __m128i) -> __m128i {
    let spare_bits = cast([0, 0, 0, 16]);
    _mm_srav_epi32(_mm_sllv_epi32(fields, spare_bits), spare_bits)
}

/// The first number of each pair, and the second, in 64 bits each.
#[inline]
#[target_feature(enable = "avx2")]
fn split(pairs: __m128i) -> [__m128i; 2] {
    [_mm_blend_epi32::<0b1010>(pairs, all(0)), _mm_srli_epi64::<32>(pairs)]
}

#[inline]
#[target_feature(enable = "avx2")]
fn widen([x, y, z, yaw, ..]: [i16; 6]) -> __m128i {
    _mm_cvtepi16_epi32(_mm_cvtsi64_si128(cast([x, y, z, yaw])))
}

#[inline]
#[target_feature(enable = "avx2")]
fn narrow(numbers: __m128i, fields: &mut [i16; 6]) {
    let low_halves = _mm_shuffle_epi8(numbers, _mm_set1_epi64x(0x0D0C_0908_0504_0100));
    fields[..4].copy_from_slice(&cast::<_, [i16; 4]>(_mm_cvtsi128_si64(low_halves)));
}

#[cfg(test)]
mod tests {
    use std::array::from_fn;

    use meridian_world::{Place, Rotation};
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn bits(pieces: &[Piece]) -> Vec<u64> {
        pieces.iter().flat_map(|it| (0..it.bit_count()).map(|at| it.bits() >> at & 1)).collect()
    }

    /// Moves at these speeds, with noise. Returns how many of the changes were steady.
    fn check(speeds: [i32; 5], noises: [i32; 5], steps: &[(u8, [i16; 5])]) -> usize {
        let (mut line, mut version, mut steady) = ([1 << 20; 5], Version(1), 0);
        let mut predictor = Predictor::default();
        for &(stride, chances) in steps {
            version.0 += u64::from(stride);
            line = from_fn(|it| line[it] + speeds[it] * i32::from(stride));
            let [x, y, z, yaw, pitch] =
                from_fn(|it| (line[it] + i32::from(chances[it]) % (noises[it] + 1)) as u32);
            let rotation = Rotation { yaw: yaw as u16, pitch: pitch as u16, roll: 0 };
            let pose = Pose { place: Place::new(x, y, z), size_mm: 900, rotation };
            let (mut twin, mut pieces, mut its) = (predictor, Vec::new(), Vec::new());
            if twin.encode_steady(version, &pose, &mut its) {
                predictor.encode_change(version, &pose, &mut pieces);
                assert_eq!((twin, bits(&its)), (predictor, bits(&pieces)));
                steady += 1;
            } else {
                assert_eq!((twin, its.len()), (predictor, 0));
                predictor.encode_change(version, &pose, &mut pieces);
            }
        }
        steady
    }

    #[test]
    fn most_of_a_walkers_changes_are_steady() {
        let mut luck = 1_u32;
        let mut chance = |_| {
            luck = luck.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
            (luck >> 16) as i16
        };
        let steps = Vec::from_iter((0..100).map(|_| (1, from_fn(&mut chance))));
        let steady = check([140, -20, 0, 0, 0], [20, 20, 20, 20, 0], &steps);
        assert!(steady > 70 || !is_x86_feature_detected!("avx2"), "{steady}");
    }

    proptest! {
        #[test]
        fn the_short_cut_gives_what_the_rules_do(
            speeds in [(); 5].map(|()| prop_oneof![3 => Just(0), 2 => -200..200, 1 => -9_000..9_000]),
            noises in [(); 5].map(|()| prop_oneof![3 => Just(0), 2 => 0..40, 1 => 0..32_000]),
            steps in vec((prop_oneof![9 => Just(1), 3 => 15..18_u8, 1 => 1..=255_u8], any::<[i16; 5]>()), 80),
        ) {
            check(speeds, noises, &steps);
        }
    }
}
