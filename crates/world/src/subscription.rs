//! Area subscriptions: a camera that sees every object in a rectangle.
//!
//! Its camera stands in the middle of a region, and its area stays close to that region. So its view
//! runs on a server that mirrors the whole area already, and no mirror grows because of it.

use crate::{
    Area, Change, Data, Edit, Extras, ExtrasPatch, Land, Layer, Patch, Place, Pose, Refusal,
    RegionId,
};

const MAX_MARGIN_MM: u32 = 16_000;

impl Land {
    /// How far an area may reach beyond its region.
    pub fn subscription_margin_mm(&self) -> u32 {
        MAX_MARGIN_MM.min(self.region_side_mm / 8)
    }

    /// Where the camera of a subscription to `area` stands, unless the area is not allowed.
    pub fn subscription_place(&self, area: Area) -> Option<Place> {
        let [x, y] = [0, 1].map(|axis| area.min[axis].midpoint(area.max[axis]));
        let middle = Some(Place::new(x, y, 0)).filter(|&it| self.contains(it))?;
        Some(self.middle_of(self.region_at(middle))).filter(|&place| self.allows_area(area, place))
    }

    fn middle_of(&self, region: RegionId) -> Place {
        let [x, y] = self.area_of(region).min.map(|low| low + self.region_side_mm / 2);
        Place::new(x, y, 0)
    }

    /// `place` is on the land.
    fn allows_area(&self, Area { min, max }: Area, place: Place) -> bool {
        let region = self.region_at(place);
        let most = self.area_of(region).widened(self.subscription_margin_mm());
        let fits = |axis: usize| [most.min[axis], min[axis], max[axis], most.max[axis]].is_sorted();
        Place { z: 0, ..place } == self.middle_of(region) && fits(0) && fits(1)
    }
}

impl Edit {
    /// The login of a camera that stands at `place`, and subscribes to `area`.
    pub fn subscribe(area: Area, place: Place) -> Self {
        let extras = Extras { layer: Layer::CAMERA, area: Some(area), ..Extras::NONE };
        Self::Login(
            Pose { place, size_mm: 1, ..Pose::default() },
            Data::default().with_extras(extras),
        )
    }

    /// The update that takes such a camera to another area.
    pub fn resubscribe(area: Area, place: Place) -> Self {
        let patch = ExtrasPatch { area: Some(area), ..ExtrasPatch::default() };
        Self::Update(Patch { place: Some(place), ..patch.into() })
    }

    /// The area that it subscribes to.
    #[inline]
    pub fn area(&self) -> Option<Area> {
        match self {
            Self::Create(_, data) | Self::Login(_, data) => data.extras().area,
            _ => self.extras_patch()?.area,
        }
    }
}

impl Change {
    /// Any place that it has is on `land`.
    pub(crate) fn validate_area(&self, land: &Land) -> Result<(), Refusal> {
        let Some(area) = self.edit.area() else { return Ok(()) };
        let is_allowed = self.edit.place().is_some_and(|place| land.allows_area(area, place));
        if is_allowed { Ok(()) } else { Err(Refusal::BadArea) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_area_is_at_most_one_region_and_its_margin() {
        let land = Land { columns: 3, rows: 1, region_side_mm: 256_000 };
        let place_for = |min, max| land.subscription_place(Area { min, max });
        let middle = Some(Place::new(384_000, 128_000, 0));
        assert_eq!(place_for([240_000, 0], [527_999, 271_999]), middle);
        assert_eq!(place_for([256_000, 5], [256_000, 5]), middle);
        assert_eq!(place_for([239_999, 0], [527_999, 0]), None);
        assert_eq!(place_for([240_000, 0], [528_000, 0]), None);
        assert_eq!(place_for([300_001, 0], [300_000, 0]), None);
        assert_eq!(place_for([0, u32::MAX], [0, u32::MAX]), None);
    }
}
