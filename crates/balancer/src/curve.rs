//! A line through a region that keeps neighbours together, so that any stretch of it is a compact patch of land.

use meridian_world::{Area, Land, Place, RegionId};

/// The curve goes through so many tiles along each side of a region.
const TILES: u32 = 64;
/// A tile takes up this much of the curve. Where in it a view lies is drawn by lot, so even one spot can be divided.
const TILE_LENGTH: u32 = 1 << 16;

/// The length of the whole curve. A *position* is any number below it.
pub(crate) const LENGTH: u32 = TILES * TILES * TILE_LENGTH;

/// A Hilbert curve through one region.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Curve {
    area: Area,
    side_mm: u32,
}

impl Curve {
    pub fn through(land: &Land, region: RegionId) -> Self {
        Self { area: land.area_of(region), side_mm: land.region_side_mm }
    }

    /// The position of a view at `place`. One outside the region counts as at its border.
    pub fn position(&self, place: Place, lot: u64) -> u32 {
        self.start_of_tile([place.x, place.y]) + lot as u32 % TILE_LENGTH
    }

    /// The first and last positions of the tile under `place`, and of eight that are `margin_mm` around it.
    pub fn around(&self, place: Place, margin_mm: u32) -> impl Iterator<Item = [u32; 2]> {
        let near = move |mm: u32| [mm, mm.saturating_sub(margin_mm), mm.saturating_add(margin_mm)];
        let points = near(place.x).into_iter().flat_map(move |x| near(place.y).map(|y| [x, y]));
        points.map(|point| self.start_of_tile(point)).map(|start| [start, start + TILE_LENGTH - 1])
    }

    fn start_of_tile(&self, point: [u32; 2]) -> u32 {
        let Area { min, max } = self.area;
        let [mut x, mut y] = [0, 1].map(|axis| {
            let mm = point[axis].clamp(min[axis], max[axis]) - min[axis];
            (u64::from(mm) * u64::from(TILES) / u64::from(self.side_mm)) as u32
        });
        let mut tile = 0;
        for half in (0..TILES.ilog2()).rev().map(|level| 1 << level) {
            let (is_right, is_up) = (x & half != 0, y & half != 0);
            tile += half * half * ((3 * u32::from(is_right)) ^ u32::from(is_up));
            match (is_right, is_up) {
                (_, true) => {}
                (true, false) => (x, y) = (TILES - 1 - y, TILES - 1 - x),
                (false, false) => (x, y) = (y, x),
            }
        }
        tile * TILE_LENGTH
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_goes_through_every_tile_once_and_always_on_to_a_neighbour() {
        let land = Land { columns: 2, rows: 1, region_side_mm: 64_000 };
        let curve = Curve::through(&land, RegionId(1));
        let tiles = (64..128).flat_map(|x| (0..64).map(move |y| [x, y]));
        let position = |[x, y]: [u32; 2]| curve.position(Place::new(1000 * x, 1000 * y, 0), 0);
        let mut path = Vec::from_iter(tiles.map(|tile| (position(tile), tile)));
        path.sort_unstable();
        assert!(path.iter().map(|it| it.0).eq((0..LENGTH).step_by(TILE_LENGTH as usize)));
        let distance = |[a, b]: [[u32; 2]; 2]| a[0].abs_diff(b[0]) + a[1].abs_diff(b[1]);
        assert!(path.windows(2).all(|pair| distance([pair[0].1, pair[1].1]) == 1));
    }
}
