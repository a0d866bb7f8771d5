//! Candidates' places and sights, laid out for SIMD.

use std::array::from_fn;

use meridian_world::Place;

use crate::{
    Slot,
    lanes::{LANES, Lanes, Row},
    mask::WORD,
};

/// A place relative to its cell's corner. It is exact for the cell's viewers.
pub(crate) type Offset = [f32; 3];

#[inline(always)]
pub(crate) fn offset(place: Place, origin: Place) -> Offset {
    let along = |to: u32, from: u32| to.wrapping_sub(from).cast_signed() as f32;
    [along(place.x, origin.x), along(place.y, origin.y), along(place.z, origin.z)]
}

/// A bound, with room to spare, on the relative error of a squared distance and a sight together.
///
/// An offset is rounded only beyond 2^24 mm, four cells away at least, so even after a viewer's
/// offset is taken from it, it is out by under 2.4 × 2^-24. Squaring doubles that, and the four
/// other roundings add 2^-24 each: under 10^-6 in all.
pub(crate) const DOUBT: f32 = 2e-6;

/// The candidates behind one word of a mask.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
pub(crate) struct Block(pub [Sixteen; WORD / LANES]);

/// One register's worth of candidates.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sixteen {
    pub place: [Row; 3],
    pub sight: Row,
}

/// What floating point can say of a block.
pub(crate) struct Verdict {
    pub visible: u64,
    pub doubtful: u64,
}

impl Sixteen {
    #[inline(always)]
    pub fn distances_squared(&self, from: Offset) -> Row {
        let [x, y, z] = &self.place;
        from_fn(|i| (x[i] - from[0]).powi(2) + (y[i] - from[1]).powi(2) + (z[i] - from[2]).powi(2))
    }
}

impl Block {
    /// No candidates: nothing is nearer than a negative sight.
    pub const EMPTY: Self = Self([Sixteen { place: [[0.0; LANES]; 3], sight: [-1.0; LANES] }; _]);

    #[inline(always)]
    pub fn set(&mut self, slot: Slot, [x, y, z]: Offset, sight: f32) {
        let (row, i) = (&mut self.0[slot % WORD / LANES], slot % LANES);
        (row.place[0][i], row.place[1][i], row.place[2][i], row.sight[i]) = (x, y, z, sight);
    }

    #[inline(always)]
    pub fn test(&self, lanes: impl Lanes, from: Offset) -> Verdict {
        let (mut surely, mut maybe) = (0, 0);
        for (at, row) in self.0.iter().enumerate() {
            let distances = row.distances_squared(from);
            surely |= lanes.at_most(distances, scaled(row.sight, 1.0 - DOUBT)) << (at * LANES);
            maybe |= lanes.at_most(distances, scaled(row.sight, 1.0 + DOUBT)) << (at * LANES);
        }
        Verdict { visible: surely, doubtful: maybe & !surely }
    }
}

#[inline(always)]
pub(crate) fn scaled(mut row: Row, factor: f32) -> Row {
    for number in &mut row {
        *number *= factor;
    }
    row
}
