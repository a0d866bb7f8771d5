//! Joins eight pieces at a time, on processors that can close the gaps between bytes.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::bits::Piece;

/// Appends `pieces` to a `frame` that is followed by so many `bits`, which don't fill a byte. Returns the bits
/// and the count that then follow it, unless this processor lacks the instructions.
#[inline]
pub(super) fn join(
    frame: &mut Vec<u8>,
    (bits, count): (u64, u32),
    pieces: &[[Piece; 8]],
) -> Option<(u64, u32)> {
    let is_able = is_x86_feature_detected!("avx512vbmi2") && is_x86_feature_detected!("avx512bw");
    #[expect(unsafe_code, reason = "a plain loop is slower: see journal/districts.md")]
    // SAFETY: the processor has the features that it needs, and each of those implies the others.
    is_able.then(|| unsafe { join_eights(frame, (bits, count), pieces) })
}

#[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,popcnt")]
fn join_eights(
    frame: &mut Vec<u8>,
    (bits, count): (u64, u32),
    pieces: &[[Piece; 8]],
) -> (u64, u32) {
    let mut end = frame.len();
    frame.resize(end + 56 * pieces.len() + 8, 0);
    let room = frame.as_mut_slice();
    let [zero, seven, low_byte, nowhere] = [0, 7, 0xFF, u64::MAX].map(|it| cast([it; 8]));
    // For each byte: its first bit in its lane, and where that lane's low byte is among sixteen.
    let (byte_starts, low_bytes) =
        (cast([[0_u8, 8, 16, 24, 32, 40, 48, 56]; 8]), cast([[[0_u8; 8], [8; 8]]; 4]));
    let (mut bits, mut count): (__m512i, __m512i) = (cast([bits; 8]), cast([u64::from(count); 8]));
    for &eight in pieces {
        let lengths = _mm512_and_si512(cast(eight), low_byte);
        let mut ends = _mm512_add_epi64(lengths, _mm512_alignr_epi64::<7>(lengths, zero));
        ends = _mm512_add_epi64(ends, _mm512_alignr_epi64::<6>(ends, zero));
        ends = _mm512_add_epi64(ends, _mm512_alignr_epi64::<4>(ends, zero));
        ends = _mm512_add_epi64(ends, count);
        // Each piece is put where it comes in its first byte. It then has some whole bytes, and a tail.
        let skews = _mm512_and_si512(_mm512_sub_epi64(ends, lengths), seven);
        let placed = _mm512_sllv_epi64(_mm512_srli_epi64::<8>(cast(eight)), skews);
        let whole_bits = _mm512_andnot_si512(seven, _mm512_add_epi64(skews, lengths));
        let mut tails = _mm512_srlv_epi64(placed, whole_bits);
        // A tail takes in all earlier ones that are in the same byte.
        let last_bytes = _mm512_srli_epi64::<3>(ends);
        macro_rules! take_in {
            ($($lanes_kept:literal),*) => {$(
                let earlier = _mm512_alignr_epi64::<$lanes_kept>(last_bytes, nowhere);
                let shared = _mm512_cmpeq_epi64_mask(earlier, last_bytes);
                tails = _mm512_or_si512(tails, _mm512_maskz_alignr_epi64::<$lanes_kept>(shared, tails, zero));
            )*};
        }
        take_in!(7, 6, 4);
        tails = _mm512_mask_or_epi64(tails, _mm512_cmpeq_epi64_mask(last_bytes, zero), tails, bits);
        let joined = _mm512_or_si512(placed, _mm512_alignr_epi64::<7>(tails, bits));
        let whole = _mm512_cmplt_epu8_mask(byte_starts, _mm512_shuffle_epi8(whole_bits, low_bytes));
        let bytes: [u8; 64] = cast(_mm512_mask_compress_epi8(joined, whole, joined));
        room[end..end + 64].copy_from_slice(&bytes);
        end += whole.count_ones() as usize;
        bits = _mm512_permutexvar_epi64(seven, tails);
        count = _mm512_and_si512(_mm512_permutexvar_epi64(seven, ends), seven);
    }
    frame.truncate(end);
    (cast::<_, [u64; 8]>(bits)[0], cast::<_, [u32; 16]>(count)[0])
}
