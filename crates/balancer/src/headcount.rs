//! Counting one server's views, by the region that each is here for.

use std::collections::BTreeMap;

use meridian_mesh::{CrowdPart, Seats};
use meridian_world::RegionId;

use crate::Weights;

/// A viewer that gets its frames more often than once in so many steps takes more than one seat.
const STEPS_FOR_A_SEAT: f32 = 4.0;

/// The views that a server has on account of one region.
#[derive(Clone, Copy, Debug, Default)]
pub struct Headcount {
    /// How many.
    pub views: usize,
    /// How many avatars with sessions the region has, wherever their views are. It is unknown while the mirror loads.
    pub avatars: Option<usize>,
    /// The seats that their frames take, whatever is in those.
    pub frames: f32,
    /// How many objects their sets have, all together.
    pub objects: usize,
    /// Where they stand, if the region is crowded: as in [`CrowdPart::marks`].
    pub marks: Option<[u32; CrowdPart::MARKS]>,
}

impl Headcount {
    pub(crate) fn priced(self, region: RegionId, weights: &Weights) -> CrowdPart {
        let seats = Seats::from_count(self.frames + self.objects as f32 / weights.objects_in_a_set);
        let (views, avatars) = (self.views as u32, self.avatars.map(|it| it as u32));
        CrowdPart { region, views, avatars, seats, marks: self.marks }
    }
}

/// A count that is under way.
#[derive(Default)]
pub struct Counting {
    /// With the positions of a crowded region's views.
    regions: BTreeMap<RegionId, (Headcount, Vec<u32>)>,
}

impl Counting {
    /// Counts a view that gets a frame once in so many `steps`, of a set of so many `objects`. It has a `position` on its
    /// region's curve if that is crowded.
    pub fn add(&mut self, region: RegionId, steps: u32, objects: usize, position: Option<u32>) {
        let (count, positions) = self.regions.entry(region).or_default();
        count.views += 1;
        count.frames += (STEPS_FOR_A_SEAT / steps as f32).max(1.0);
        count.objects += objects;
        positions.extend(position);
    }

    /// Ends the count, and begins the next.
    pub fn finish(
        &mut self,
        avatars_in: impl Fn(RegionId) -> Option<usize>,
    ) -> BTreeMap<RegionId, Headcount> {
        let finish = |(region, (count, mut positions)): (RegionId, (Headcount, Vec<u32>))| {
            positions.sort_unstable();
            let mark = |at| positions[(2 * at + 1) * positions.len() / (2 * CrowdPart::MARKS)];
            let marks = (!positions.is_empty()).then(|| std::array::from_fn(mark));
            (region, Headcount { marks, avatars: avatars_in(region), ..count })
        };
        std::mem::take(&mut self.regions).into_iter().map(finish).collect()
    }
}
