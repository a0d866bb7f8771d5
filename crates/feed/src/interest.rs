//! Where a server's viewers stand, and which objects can be seen from there.

use meridian_world::{Area, Bounds, Threshold};
use serde::{Deserialize, Serialize};

/// The land on which a server is ready to have viewers, at any height.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interest(Vec<Area>);

impl Interest {
    /// The union of `areas`. Neighbours that make a rectangle together are joined, since every
    /// change is tested against every rectangle.
    pub fn new(areas: impl IntoIterator<Item = Area>) -> Self {
        Self(join_along(1, join_along(0, areas.into_iter().collect())))
    }

    /// The squared distance from `area` to the nearest part of this interest.
    #[inline]
    pub(crate) fn gap_squared(&self, area: Area) -> u64 {
        self.0.iter().map(|mine| mine.gap_squared(area)).min().unwrap_or(u64::MAX)
    }

    /// Whether one of its rectangles holds all of `area`.
    pub(crate) fn covers(&self, area: Area) -> bool {
        let holds = |mine: &Area, axis: usize| {
            mine.min[axis] <= area.min[axis] && area.max[axis] <= mine.max[axis]
        };
        self.0.iter().any(|mine| holds(mine, 0) && holds(mine, 1))
    }

    /// A part of the two interests that holds all the land that is in only one.
    pub(crate) fn contrast(&self, other: &Self) -> Self {
        let is_in_both = |area: &Area| self.0.contains(area) && other.0.contains(area);
        Self(self.0.iter().chain(&other.0).copied().filter(|it| !is_in_both(it)).collect())
    }

    #[inline]
    pub(crate) fn is_reached_by(&self, reach: Option<Reach>) -> bool {
        reach.is_some_and(|r| self.0.iter().any(|area| area.gap_squared(r.from) <= r.squared))
    }
}

fn join_along(axis: usize, mut areas: Vec<Area>) -> Vec<Area> {
    let across = |area: &Area| (area.min[1 - axis], area.max[1 - axis]);
    areas.sort_unstable_by_key(|area| (across(area), area.min[axis]));
    areas.dedup_by(|next, run| {
        let joins =
            across(next) == across(run) && next.min[axis] <= run.max[axis].saturating_add(1);
        if joins {
            run.max[axis] = run.max[axis].max(next.max[axis]);
        }
        joins
    });
    areas
}

/// A circle on the land that holds every place from which an object is visible.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reach {
    from: Area,
    pub squared: u64,
}

impl Reach {
    /// The place of the object itself.
    #[inline]
    pub fn start(self) -> [u32; 2] {
        self.from.min
    }

    /// Whether the object itself is in `area`.
    #[inline]
    pub fn starts_in(self, area: Area) -> bool {
        area.gap_squared(self.from) == 0
    }
}

/// Turns sizes into reaches by one multiplication. It errs only toward sending too much.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ruler {
    squared_per_mm: u64,
    /// Its square root, rounded down.
    per_mm: u32,
}

impl Ruler {
    pub fn new(threshold: Threshold) -> Self {
        let squared_per_mm = threshold.sight(1).0.saturating_add(1);
        Self { squared_per_mm, per_mm: squared_per_mm.isqrt() as u32 }
    }

    #[inline]
    pub fn reach(self, bounds: Bounds) -> Reach {
        self.reach_from(Area::under(bounds.place), self.size_mm(bounds))
    }

    /// The size of one object at the root's place that would reach as far as a whole group.
    #[inline]
    pub fn size_mm(self, Bounds { size_mm, radius_mm, .. }: Bounds) -> u32 {
        if radius_mm == 0 {
            size_mm
        } else {
            size_mm.saturating_add(radius_mm.div_ceil(self.per_mm))
        }
    }

    /// Of an object that is anywhere in an area.
    #[inline]
    pub fn reach_from(self, from: Area, size_mm: u32) -> Reach {
        Reach { from, squared: u64::from(size_mm).pow(2).saturating_mul(self.squared_per_mm) }
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Land, Place, RegionId};

    use super::*;

    #[test]
    fn a_block_of_regions_is_one_rectangle() {
        let land = Land { columns: 4, rows: 4, region_side_mm: 1000 };
        let areas = [5, 10, 6, 9, 15].map(|region| land.area_of(RegionId(region)).widened(100));
        let block = Area { min: [900, 900], max: [3099, 3099] };
        assert_eq!(Interest::new(areas).0, [block, areas[4]]);
    }

    #[test]
    fn a_reach_is_never_shorter_than_the_sight() {
        for threshold in ["0.02", "0.7", "0.333333", "3", "0.000000000001"] {
            let threshold: Threshold = threshold.parse().unwrap();
            for size_mm in [1, 2, 7, 1800, 499_999, 500_000] {
                let (place, sight) = (Place::default(), threshold.sight(size_mm));
                let reach =
                    |radius_mm| Ruler::new(threshold).reach(Bounds { place, size_mm, radius_mm });
                assert!(reach(0).squared >= sight.0);
                assert!(reach(777).squared >= (sight.0.isqrt() + 777).saturating_pow(2));
            }
        }
    }
}
