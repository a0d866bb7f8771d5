//! Picks the objects that matter most to a viewer, without sorting.
//!
//! A viewer's neighbourhood changes slowly, so last time's cut-off is nearly always right again,
//! and checking it takes one SIMD pass.

use std::ops::RangeInclusive;

use bytemuck::Zeroable;

use crate::{
    Mask,
    columns::{Columns, Offset, Strip},
    lanes::Lanes,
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

/// Gives each candidate a score. Lower is better, and none in view is negative.
#[inline(always)]
pub(crate) fn score<L: Lanes>(
    lanes: L,
    order: Order,
    columns: &Columns,
    from: Offset,
    scores: &mut Vec<Strip>,
) {
    scores.resize(columns.words().max(scores.len()), Strip::zeroed());
    for (block, scores) in columns.blocks().zip(scores) {
        for lane in (0..WORD).step_by(L::F32_LANES) {
            let row = block.row(lanes, lane);
            let distances = row.distances_squared(lanes, from);
            let row_scores = match order {
                Order::Nearest => distances,
                Order::Largest => distances / (row.sight + lanes.splat(1.0)),
            };
            row_scores.store(&mut scores.0, lane);
        }
    }
}

/// Finds a `cutoff` that lets a number in `wanted` of the slots `among` through, and picks them.
///
/// If too many are tied for that, it picks only those ahead of the tie.
#[inline(always)]
pub(crate) fn pick(
    lanes: impl Lanes,
    (scores, among): (&[Strip], &Mask),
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
fn pass<L: Lanes>(
    lanes: L,
    scores: &[Strip],
    among: &Mask,
    cutoff: f32,
    picked: &mut Mask,
) -> usize {
    picked.words.resize(among.words.len(), 0);
    let mut count = 0;
    for ((scores, among), word) in scores.iter().zip(&among.words).zip(&mut picked.words) {
        let mut within = 0;
        for lane in (0..WORD).step_by(L::F32_LANES) {
            within |= lanes.load(&scores.0, lane).at_most(lanes.splat(cutoff)) << lane;
        }
        *word = within & among;
        count += word.count_ones() as usize;
    }
    count
}
