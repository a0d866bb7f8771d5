//! How far past its regions a server goes on serving a viewer.

use meridian_world::{Area, Land, Place, RegionId};

/// A viewer stays with its server this far past the border, so that pacing along one costs nothing.
const KEEP_MM: u32 = 24_000;
/// The mirror goes this much further, so that a walker's view can move between two of its frames.
const SLACK_MM: u32 = 8_000;

/// The margins on one land. Together they are under half a region wide, so only a region's own
/// servers cover its middle. They are wider than the margin of an area subscription.
#[derive(Clone, Copy, Debug)]
pub struct Margins {
    land: Land,
    keep_mm: u32,
    cover_mm: u32,
}

impl Margins {
    /// The margins for `land`.
    pub fn new(land: Land) -> Self {
        let [keep_mm, slack_mm] =
            [KEEP_MM, SLACK_MM].map(|mm| mm.min((land.region_side_mm - 1) / 4));
        Self { land, keep_mm, cover_mm: keep_mm + slack_mm }
    }

    /// The regions whose servers would keep a viewer at `place`. Its own comes first.
    pub fn keeping(&self, place: Place) -> impl Iterator<Item = RegionId> + use<> {
        self.within(self.keep_mm, place)
    }

    /// The regions whose servers mirror all that is seen from `place`. Its own comes first.
    pub fn covering(&self, place: Place) -> impl Iterator<Item = RegionId> + use<> {
        self.within(self.cover_mm, place)
    }

    /// The places that a server of `region` covers.
    pub fn covered_by(&self, region: RegionId) -> Area {
        self.land.area_of(region).widened(self.cover_mm)
    }

    /// The region under `place`, then those under the corners of a square around it.
    fn within(&self, margin_mm: u32, place: Place) -> impl Iterator<Item = RegionId> + use<> {
        let (land, Area { min, max }) = (self.land, Area::under(place).widened(margin_mm));
        let max = [0, 1].map(|axis| max[axis].min(land.area().max[axis]));
        let corners = [[place.x, place.y], min, max, [min[0], max[1]], [max[0], min[1]]];
        corners.into_iter().map(move |[x, y]| land.region_at(Place::new(x, y, 0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whoever_covers_a_subscriptions_camera_covers_its_area() {
        for region_side_mm in [1, 7, 8, 1000, 32_000, 64_000, 128_001, 256_000] {
            let (land, region) = (Land { columns: 3, rows: 3, region_side_mm }, RegionId(4));
            let (margins, area) = (Margins::new(land), land.area_of(region));
            let camera = land.subscription_place(area).unwrap();
            assert!(margins.covering(camera).all(|it| it == region), "{land:?}");
            assert!(margins.cover_mm >= land.subscription_margin_mm(), "{land:?}");
        }
    }
}
