//! Picks the objects that matter most to a viewer, without sorting.
//!
//! A viewer's neighbourhood changes slowly, so last time's cut-off is nearly always right again,
//! and checking it takes one SIMD pass.

use std::{array::from_fn, ops::RangeInclusive};

use crate::{
    Mask,
    columns::{Block, Offset},
    lanes::{LANES, Lanes, Row},
    mask::WORD,
};

/// What makes one object matter more than another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// The least distance.
    Nearest,
    /// The greatest size over distance.
    Largest,
}

/// One number for each candidate of a block. Lower is better, and none in view is negative.
pub(crate) type Scores = [Row; WORD / LANES];

#[inline(always)]
pub(crate) fn score(order: Order, blocks: &[Block], from: Offset, scores: &mut Vec<Scores>) {
    scores.resize(blocks.len(), Scores::default());
    for (block, scores) in blocks.iter().zip(scores) {
        for (row, scores) in block.0.iter().zip(scores) {
            let distances = row.distances_squared(from);
            *scores = match order {
                Order::Nearest => distances,
                Order::Largest => from_fn(|i| distances[i] / (row.sight[i] + 1.0)),
            };
        }
    }
}

/// Finds a `cutoff` that lets a number in `wanted` of the slots `among` through, and picks them.
///
/// If too many are tied for that, it picks only those ahead of the tie.
#[inline(always)]
pub(crate) fn pick(
    lanes: impl Lanes,
    (scores, among): (&[Scores], &Mask),
    wanted: RangeInclusive<usize>,
    cutoff: &mut f32,
    picked: &mut Mask,
) {
    // Positive floats are ordered as their bits are. A cut-off below `low` lets too few through,
    // and one from `high` up too many.
    let (mut low, mut high) = (0, f32::MAX.to_bits());
    let ideal = (wanted.start() + wanted.end()) as f32 / 2.0;
    let all = among.len();
    for attempt in 0.. {
        let count = pass(lanes, scores, among, *cutoff, picked);
        if wanted.contains(&count) || (count == all && all < *wanted.start()) {
            return;
        } else if count < *wanted.start() {
            low = cutoff.to_bits() + 1;
        } else {
            high = cutoff.to_bits();
        }
        if low >= high {
            break;
        }
        // On a plane the count grows as the score does. Halving is for when it doesn't.
        let guess = (*cutoff * ideal / (count as f32 + 1.0)).to_bits();
        let is_promising = attempt < 6 && (low..high).contains(&guess);
        *cutoff = f32::from_bits(if is_promising { guess } else { low.midpoint(high) });
    }
    pass(lanes, scores, among, f32::from_bits(high).next_down(), picked);
}

#[inline(always)]
fn pass(
    lanes: impl Lanes,
    scores: &[Scores],
    among: &Mask,
    cutoff: f32,
    picked: &mut Mask,
) -> usize {
    picked.copy(among);
    let mut count = 0;
    for (scores, word) in scores.iter().zip(&mut picked.words) {
        let mut within = 0;
        for (at, &row) in scores.iter().enumerate() {
            within |= lanes.at_most(row, [cutoff; LANES]) << (at * LANES);
        }
        *word &= within;
        count += word.count_ones() as usize;
    }
    count
}
