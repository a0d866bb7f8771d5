//! Joins eight pieces at a time, with AVX-512.
//!
//! The frame is made of 64-bit words. Each piece is rotated to where it comes in its word, and all are added up by
//! exclusive or. That sum is noted wherever a word ends, so each word is the difference between two notes.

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
    let is_able = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("popcnt");
    #[expect(unsafe_code, reason = "a plain loop is slower: see journal/the-engines-cost.md")]
    // SAFETY: the processor has the features that it needs.
    is_able.then(|| unsafe { join_eights(frame, (bits, count), pieces) })
}

#[target_feature(enable = "avx512f,popcnt")]
fn join_eights(
    frame: &mut Vec<u8>,
    (bits, count): (u64, u32),
    pieces: &[[Piece; 8]],
) -> (u64, u32) {
    let start = frame.len();
    frame.resize(start + 56 * pieces.len() + 64, 0);
    let (words, _) = frame[start..].as_chunks_mut::<8>();
    let [zero, within_word, word_bit] = [0_u64, 63, 64].map(|it| cast([it; 8]));
    let mut ends = RunningSums::after(count.into());
    let (mut sums, mut word_count) = (RunningSums::after(bits), 0);
    for &eight in pieces {
        // Only the low seven bits of a position are read, so a piece's own bits need not be masked off its count.
        let ends = ends.add(cast(eight), |one, other| _mm512_add_epi64(one, other));
        let starts = _mm512_sub_epi64(ends, cast(eight));
        let own = _mm512_srli_epi64::<8>(cast(eight));
        let rotated = _mm512_rolv_epi64(own, starts);
        let sums = sums.add(rotated, |one, other| _mm512_xor_si512(one, other));
        let fitting = _mm512_sllv_epi64(own, _mm512_and_si512(starts, within_word));
        let notes = _mm512_xor_si512(sums, _mm512_xor_si512(rotated, fitting));
        let ending = _mm512_test_epi64_mask(_mm512_xor_si512(starts, ends), word_bit);
        let notes: [[u8; 8]; 8] = cast(_mm512_mask_compress_epi64(notes, ending, notes));
        words[word_count..word_count + 8].copy_from_slice(&notes);
        word_count += ending.count_ones() as usize;
    }
    words[word_count] = sums.last().to_le_bytes();
    let mut earlier = zero;
    for eight in words[..(word_count + 1).next_multiple_of(8)].as_chunks_mut::<8>().0 {
        let notes = cast(*eight);
        *eight = cast(_mm512_xor_si512(notes, _mm512_alignr_epi64::<7>(notes, earlier)));
        earlier = notes;
    }
    let count = ends.last() as u32 % 64;
    let end = start + 8 * word_count + count as usize / 8;
    let bits = frame[end].into();
    frame.truncate(end);
    (bits, count % 8)
}

/// Adds up a stream of numbers, eight at a time.
struct RunningSums {
    /// For each of the last eight numbers, the sums of the last one, two and four up to it.
    windows: [__m512i; 3],
    /// And the sum of all up to it.
    totals: __m512i,
}

impl RunningSums {
    fn after(first: u64) -> Self {
        Self { windows: cast([[0_u64; 8]; 3]), totals: cast([first; 8]) }
    }

    /// Returns the sum up to each of these numbers, and with it.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn add(&mut self, ones: __m512i, plus: impl Fn(__m512i, __m512i) -> __m512i) -> __m512i {
        let twos = plus(ones, _mm512_alignr_epi64::<7>(ones, self.windows[0]));
        let fours = plus(twos, _mm512_alignr_epi64::<6>(twos, self.windows[1]));
        let eights = plus(fours, _mm512_alignr_epi64::<4>(fours, self.windows[2]));
        *self = Self { windows: [ones, twos, fours], totals: plus(self.totals, eights) };
        self.totals
    }

    fn last(&self) -> u64 {
        cast::<_, [u64; 8]>(self.totals)[7]
    }
}
