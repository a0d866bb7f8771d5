//! Counting one server's views, by the region that each is here for.

use std::collections::BTreeMap;

use meridian_mesh::CrowdPart;
use meridian_world::RegionId;

/// A view weighs as much as its set has objects, and this many more. Those stand for what any view costs
/// to serve or to move, such as its client's socket and handshakes.
pub const OWN_WEIGHT: usize = 3_000;

/// The views that a server has on account of one region.
#[derive(Clone, Copy, Debug, Default)]
pub struct Headcount {
    /// How many.
    pub views: usize,
    /// Their weight.
    pub weight: usize,
    /// That of those that have only just opened.
    pub new_weight: usize,
    /// Where they stand, if the region is crowded: as in [`CrowdPart::marks`].
    pub marks: Option<[u32; CrowdPart::MARKS]>,
}

/// A count that is under way.
#[derive(Default)]
pub struct Counting {
    /// With the positions of a crowded region's views.
    regions: BTreeMap<RegionId, (Headcount, Vec<u32>)>,
}

impl Counting {
    /// Counts a view, which has a `position` on its region's curve if that is crowded.
    pub fn add(&mut self, region: RegionId, weight: usize, is_new: bool, position: Option<u32>) {
        let (count, positions) = self.regions.entry(region).or_default();
        count.views += 1;
        count.weight += weight;
        count.new_weight += if is_new { weight } else { 0 };
        positions.extend(position);
    }

    /// Ends the count, and begins the next. Each server has another `phase`, so that the marks of
    /// servers whose views are mingled fall between each other's.
    pub fn finish(&mut self, phase: u32) -> BTreeMap<RegionId, Headcount> {
        let phase = usize::from((phase as u8).reverse_bits());
        let finish = |(region, (count, mut positions)): (RegionId, (Headcount, Vec<u32>))| {
            positions.sort_unstable();
            let mark =
                |at| positions[(256 * at + phase) * positions.len() / (256 * CrowdPart::MARKS)];
            let marks = (!positions.is_empty()).then(|| std::array::from_fn(mark));
            (region, Headcount { marks, ..count })
        };
        std::mem::take(&mut self.regions).into_iter().map(finish).collect()
    }
}
