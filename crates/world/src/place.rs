//! Points and rectangles.

use serde::{Deserialize, Serialize};

/// A point in the world, in millimetres. `x` and `y` lie on the land and `z` is height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    /// Along a row of regions.
    pub x: u32,
    /// Along a column of regions.
    pub y: u32,
    /// Height.
    pub z: u32,
}

impl Place {
    /// The point at these coordinates.
    pub const fn new(x: u32, y: u32, z: u32) -> Self {
        Self { x, y, z }
    }

    /// The exact squared distance in 3D. It can't saturate for places on any legal land.
    #[inline]
    pub fn distance_squared(self, other: Self) -> u64 {
        square(self.x.abs_diff(other.x))
            .saturating_add(square(self.y.abs_diff(other.y)))
            .saturating_add(square(self.z.abs_diff(other.z)))
    }
}

/// A rectangle on the land, at every height. Both corners belong to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Area {
    /// The lowest `x` and `y`.
    pub min: [u32; 2],
    /// The highest `x` and `y`.
    pub max: [u32; 2],
}

impl Area {
    /// The point of the land under `place`.
    #[inline]
    pub fn under(place: Place) -> Self {
        Self { min: [place.x, place.y], max: [place.x, place.y] }
    }

    /// This area with `margin_mm` added on every side.
    pub fn widened(self, margin_mm: u32) -> Self {
        Self {
            min: self.min.map(|low| low.saturating_sub(margin_mm)),
            max: self.max.map(|high| high.saturating_add(margin_mm)),
        }
    }

    /// Whether `place` is over this area.
    #[inline]
    pub fn contains(self, place: Place) -> bool {
        self.gap_squared(Self::under(place)) == 0
    }

    /// The squared distance between the nearest points of two areas.
    #[inline]
    pub fn gap_squared(self, other: Self) -> u64 {
        let gap = |axis: usize| {
            let before = other.min[axis].saturating_sub(self.max[axis]);
            before.max(self.min[axis].saturating_sub(other.max[axis]))
        };
        square(gap(0)).saturating_add(square(gap(1)))
    }
}

#[inline]
fn square(length_mm: u32) -> u64 {
    u64::from(length_mm).pow(2)
}
