//! The land and its regions.

use serde::{Deserialize, Serialize};

use crate::{Area, ObjectId, Place, number};

/// The highest legal `z`.
pub const MAX_HEIGHT_MM: u32 = 4_096_000;

number! {
    /// A square of the land, counted row by row from 0.
    RegionId(u32)
}

impl RegionId {
    /// This region's position in a table of all regions.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

number! {
    /// A server. It keeps its id through restarts, and no other server ever gets it.
    ServerId(u32)
}

/// A rectangle of square regions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Land {
    /// Regions along `x`.
    pub columns: u32,
    /// Regions along `y`.
    pub rows: u32,
    /// The side of each region.
    pub region_side_mm: u32,
}

impl Land {
    /// The longest side of any land. Coordinates fit an `i32`, and squared distances an `i64`.
    pub const MAX_SIDE_MM: u32 = 2_000_000_000;
    /// The most regions on any land.
    pub const MAX_REGIONS: u32 = 1 << 16;

    /// Whether it is neither empty nor too large. The other methods may panic if it isn't legal.
    pub fn is_legal(&self) -> bool {
        let side_mm = self.region_side_mm.saturating_mul(self.columns.max(self.rows));
        (1..=Self::MAX_REGIONS).contains(&self.columns.saturating_mul(self.rows))
            && (1..=Self::MAX_SIDE_MM).contains(&side_mm)
    }

    /// How many regions there are.
    pub fn region_count(&self) -> usize {
        (self.columns * self.rows) as usize
    }

    /// Every region, in order.
    pub fn regions(&self) -> impl Iterator<Item = RegionId> + use<> {
        (0..self.columns * self.rows).map(RegionId)
    }

    /// Whether there is such a region.
    pub fn has(&self, region: RegionId) -> bool {
        region.index() < self.region_count()
    }

    /// The whole land.
    #[inline]
    pub fn area(&self) -> Area {
        Area { min: [0, 0], max: [self.columns, self.rows].map(|n| n * self.region_side_mm - 1) }
    }

    /// Whether an object may be at `place`.
    #[inline]
    pub fn contains(&self, place: Place) -> bool {
        let [max_x, max_y] = self.area().max;
        place.x <= max_x && place.y <= max_y && place.z <= MAX_HEIGHT_MM
    }

    /// The region under `place`, which must be on the land.
    #[inline]
    pub fn region_at(&self, place: Place) -> RegionId {
        RegionId(place.y / self.region_side_mm * self.columns + place.x / self.region_side_mm)
    }

    /// The square that `region` covers.
    pub fn area_of(&self, region: RegionId) -> Area {
        let min = [region.0 % self.columns, region.0 / self.columns];
        let min = min.map(|n| n * self.region_side_mm);
        Area { min, max: min.map(|low| low + self.region_side_mm - 1) }
    }

    /// The region that knows whether `id` is in use. Stored worlds depend on this very formula.
    pub fn home_of(&self, id: ObjectId) -> RegionId {
        let scrambled = id.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        RegionId(((scrambled * self.region_count() as u64) >> 32) as u32)
    }
}
