//! A line through a region that keeps neighbours together, so that any stretch of it is a compact patch of land.
//!
//! It is a Hilbert curve whose squares are powers of two of millimetres, from the corner of the land. So are the index's
//! cells, whose viewers share their work. Each cell is therefore one stretch, and few servers have a part of it.

use meridian_world::{Area, Land, Place, RegionId};

/// The curve goes through so many tiles along each side. A region spans up to half of them.
const TILES: u32 = 128;
/// A tile takes up this much of the curve. Where in it a view lies is drawn by lot, so even one spot can be divided.
const TILE_LENGTH: u32 = 1 << 16;

/// The length of the whole curve. A *position* is any number below it.
pub(crate) const LENGTH: u32 = TILES * TILES * TILE_LENGTH;

/// The curve through one region.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Curve {
    area: Area,
    tile_bits: u32,
}

impl Curve {
    pub fn through(land: &Land, region: RegionId) -> Self {
        let tile_bits = land.region_side_mm.div_ceil(TILES / 2).next_power_of_two().ilog2();
        Self { area: land.area_of(region), tile_bits }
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
            let first = (min[axis] >> self.tile_bits) / (TILES / 2) * (TILES / 2);
            (point[axis].clamp(min[axis], max[axis]) >> self.tile_bits) - first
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

/// Where to cut between the positions `before` and `after`: on the border of the largest square that parts them.
pub(crate) fn cut_between(before: u32, after: u32) -> u32 {
    match (before ^ after).checked_ilog2() {
        Some(bit) => after >> bit << bit,
        None => after,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_goes_through_every_tile_once_and_always_on_to_a_neighbour() {
        let land = Land { columns: 2, rows: 1, region_side_mm: 65_536 };
        let curve = Curve::through(&land, RegionId(1));
        let tiles = (64..128).flat_map(|x| (0..64).map(move |y| [x, y]));
        let position = |[x, y]: [u32; 2]| curve.position(Place::new(1024 * x, 1024 * y, 0), 0);
        let mut path = Vec::from_iter(tiles.map(|tile| (position(tile), tile)));
        path.sort_unstable();
        assert!(path.iter().map(|it| it.0).eq((0..LENGTH / 4).step_by(TILE_LENGTH as usize)));
        let distance = |[a, b]: [[u32; 2]; 2]| a[0].abs_diff(b[0]) + a[1].abs_diff(b[1]);
        assert!(path.windows(2).all(|pair| distance([pair[0].1, pair[1].1]) == 1));
    }

    #[test]
    fn each_cell_is_one_stretch_though_the_region_does_not_begin_on_a_cells_border() {
        let land = Land { columns: 4, rows: 4, region_side_mm: 256_000 };
        let curve = Curve::through(&land, RegionId(5));
        let along = || (256_000..512_000).step_by(2_000);
        let places = along().flat_map(|x| along().map(move |y| Place::new(x, y, 0)));
        let mut path = Vec::from_iter(places.map(|it| (curve.position(it, 0), it.x, it.y)));
        path.sort_unstable();
        let cell = |(_, x, y): &(u32, u32, u32)| (x >> 16, y >> 16);
        assert_eq!(path.chunk_by(|one, next| cell(one) == cell(next)).count(), 5 * 5);
    }

    #[test]
    fn a_cut_falls_on_the_roundest_position_between_two() {
        let cuts = [[0x3e7, 0x412], [0x410, 0x41f], [7, 7]].map(|[a, b]| cut_between(a, b));
        assert_eq!(cuts, [0x400, 0x418, 7]);
    }
}
