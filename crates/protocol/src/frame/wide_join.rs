//! Picks and joins eight pieces at a time, with AVX-512.
//!
//! The frame is made of 64-bit words. Each piece is rotated to where it comes in its word, and all are added up by
//! exclusive or. That sum is noted wherever a word ends, so each word is the difference between two notes.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{bits::Piece, joiner::Tray};

/// Proof that this processor has the instructions.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wide(());

impl Wide {
    pub fn detect() -> Option<Self> {
        let is_able = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("popcnt");
        is_able.then_some(Self(()))
    }

    /// Writes the `chosen` pieces into a `frame` from bit `start` on, and returns the bit after them. The bits before
    /// that in its byte are `carried`. The `room` is working memory.
    #[inline(always)]
    pub fn join(
        self,
        frame: &mut Vec<u8>,
        (start, carried): (usize, u64),
        (chosen, trays): (&[u64], &[Tray]),
        room: &mut Vec<Piece>,
    ) -> usize {
        #[expect(unsafe_code, reason = "a plain loop is slower: see journal/fewer-instructions.md")]
        // SAFETY: there is no `Wide` unless the processor has the features that these need.
        unsafe {
            join_eights(frame, (start, carried), pick(chosen, trays, room))
        }
    }
}

/// The last eight are filled up with pieces that have no bits.
#[target_feature(enable = "avx512f,popcnt")]
fn pick<'a>(chosen: &[u64], trays: &[Tray], room: &'a mut Vec<Piece>) -> &'a [[Piece; 8]] {
    room.resize(room.len().max(Tray::PIECES * (chosen.len() + 2)), Piece::NONE);
    let mut count = 0;
    for (&chosen, tray) in chosen.iter().zip(trays) {
        let to: &mut [Piece; Tray::PIECES + 8] = room[count..].first_chunk_mut().expect("it has");
        let mut at = 0;
        for (keep, &eight) in chosen.to_le_bytes().into_iter().zip(tray.words.as_chunks::<8>().0) {
            // The form that zeroes the rest waits for the register's old value on some processors.
            let kept: [Piece; 8] = cast(_mm512_mask_compress_epi64(cast(eight), keep, cast(eight)));
            to[at..at + 8].copy_from_slice(&kept);
            at += keep.count_ones() as usize;
        }
        count += at;
    }
    room[count..count + 8].fill(Piece::NONE);
    room[..count.next_multiple_of(8)].as_chunks().0
}

#[target_feature(enable = "avx512f,popcnt")]
fn join_eights(frame: &mut Vec<u8>, (start, bits): (usize, u64), pieces: &[[Piece; 8]]) -> usize {
    let (start, count) = (start / 8, start as u32 % 8);
    frame.resize(frame.len().max(start + 56 * pieces.len() + 64), 0);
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
    8 * start + 64 * word_count + ends.last() as usize % 64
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
