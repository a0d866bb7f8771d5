//! The subscribers, as one region sees them: which of them a change may reach.

use std::ops::Range;

use meridian_world::{Area, Bounds, Land, RegionId};

use crate::{
    interest::{Reach, Ruler},
    subscriber::Subscriber,
};

/// A region is cut into so many cells along each side. All of its neighbours touch it, but few are near any one cell.
const CELLS: u32 = 8;

#[derive(Debug)]
pub(crate) struct Audience {
    pub region: RegionId,
    pub area: Area,
    /// Nearest first. A cup's change looks at the first one or two, however large the cluster.
    by_distance: Vec<Listener>,
    /// For each cell, those who are less than half a region's side away from the region, by their distance from the cell.
    by_cell: Vec<Listener>,
    /// How many those are, and the squared distance of the nearest other.
    near: (usize, u64),
    cell_side_mm: u32,
    /// The ranks of those who are up to date and share their events, which come first in every order.
    pub sharing: Range<usize>,
    /// Those of the cohort, which come next.
    pub cohort: Range<usize>,
    pub has_backfills: bool,
}

#[derive(Clone, Copy, Debug)]
struct Listener {
    gap_squared: u64,
    /// Its place in the order by distance from the region.
    rank: u32,
    /// Its position among the subscribers.
    at: u32,
}

impl Audience {
    pub fn new(land: &Land, region: RegionId, subscribers: &[Subscriber]) -> Self {
        let area = land.area_of(region);
        // One with a backfill may hold objects that no longer reach it, and must hear of their ends.
        let gap = |at: u32, area| match &subscribers[at as usize] {
            them if them.is_backfilling(region) => 0,
            them => them.interest().gap_squared(area),
        };
        let covers =
            |them: &Subscriber| them.interest().covers(area) && !them.is_backfilling(region);
        let covering = subscribers.iter().filter(|them| covers(them)).count();
        let sharing = 0..if covering > 1 { covering } else { 0 };
        let is_member = |them: &Subscriber| them.is_in_cohort(region);
        let cohort =
            sharing.end..sharing.end + subscribers.iter().filter(|it| is_member(it)).count();
        let listener = |at| Listener { gap_squared: gap(at, area), rank: 0, at };
        let mut by_distance = Vec::from_iter((0..subscribers.len() as u32).map(listener));
        by_distance.sort_unstable_by_key(|&Listener { gap_squared, at, .. }| {
            let them = &subscribers[at as usize];
            (gap_squared, sharing.is_empty() || !covers(them), !is_member(them), at)
        });
        by_distance.iter_mut().zip(0..).for_each(|(it, rank)| it.rank = rank);

        let half_side_squared = u64::from(land.region_side_mm / 2).pow(2);
        let count = by_distance.partition_point(|it| it.gap_squared <= half_side_squared);
        let near = (count, by_distance.get(count).map_or(u64::MAX, |it| it.gap_squared));
        let cell_side_mm = land.region_side_mm.div_ceil(CELLS);
        let mut by_cell = by_distance[..count].repeat((CELLS * CELLS) as usize);
        for (listeners, number) in by_cell.chunks_mut(count.max(1)).zip(0..) {
            let cell = [number % CELLS, number / CELLS];
            let min = [0, 1].map(|axis| area.min[axis] + cell[axis] * cell_side_mm);
            let cell = Area { min, max: min.map(|it| it + (cell_side_mm - 1)) };
            let others = &mut listeners[cohort.end..];
            others.iter_mut().for_each(|it| it.gap_squared = gap(it.at, cell));
            others.sort_by_key(|it| it.gap_squared);
        }
        let has_backfills = subscribers.iter().any(|them| them.is_backfilling(region));
        Self {
            region,
            area,
            by_distance,
            by_cell,
            near,
            cell_side_mm,
            sharing,
            cohort,
            has_backfills,
        }
    }

    /// For each subscriber that a group may reach with only one of two `bounds`: whether it does with each.
    #[inline]
    pub fn reached<'a>(
        &'a self,
        (ruler, subscribers): (Ruler, &'a [Subscriber]),
        bounds: [Option<Bounds>; 2],
    ) -> impl Iterator<Item = [bool; 2]> {
        let reaches = bounds.map(|it| it.map(|it| ruler.reach(it)));
        let is_inside = |it: &Option<Reach>| it.is_some_and(|it| it.starts_in(self.area));
        let first = if reaches.iter().all(is_inside) { self.sharing.end } else { 0 };
        let farthest = reaches.iter().flatten().map(|reach| reach.squared).max().unwrap_or(0);
        self.around(reaches, first, farthest)
            .map(move |(_, at)| reaches.map(|it| subscribers[at].interest().is_reached_by(it)))
    }

    pub fn has_cohort(&self) -> bool {
        !self.cohort.is_empty()
    }

    /// The positions of those with these `ranks`.
    pub fn positions(&self, ranks: Range<usize>) -> impl Iterator<Item = usize> {
        self.by_distance[ranks].iter().map(|it| it.at as usize)
    }

    /// The rank and position of each that is within a squared distance of the region, from rank `first` on.
    #[inline]
    pub fn within(&self, first: usize, farthest: u64) -> impl Iterator<Item = (usize, usize)> {
        self.around([None; 2], first, farthest)
    }

    /// The same, but it may leave out any that is farther than that from where both `reaches` start.
    #[inline]
    pub fn around(
        &self,
        reaches: [Option<Reach>; 2],
        first: usize,
        farthest: u64,
    ) -> impl Iterator<Item = (usize, usize)> {
        let (count, beyond) = self.near;
        let listeners = match reaches.map(|it| self.cell_of(it?)) {
            [Some(cell), Some(same)] if cell == same && farthest < beyond => {
                &self.by_cell[cell * count..][..count]
            }
            _ => &self.by_distance[..],
        };
        let near = listeners[first..].iter().take_while(move |it| it.gap_squared <= farthest);
        near.map(|it| (it.rank as usize, it.at as usize))
    }

    #[inline]
    fn cell_of(&self, reach: Reach) -> Option<usize> {
        let cell = |axis: usize| (reach.start()[axis] - self.area.min[axis]) / self.cell_side_mm;
        reach.starts_in(self.area).then(|| (cell(1) * CELLS + cell(0)) as usize)
    }

    /// Whether there are some who share, and each of these reaches them for certain.
    #[inline]
    pub fn shares(&self, reaches: [Option<Reach>; 2]) -> bool {
        self.cohort.end > 0 && reaches.into_iter().flatten().all(|it| it.starts_in(self.area))
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Place, ServerId};
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;
    use crate::{Delivery, Interest};

    #[test]
    fn a_cell_leaves_out_many_subscribers_but_none_that_is_reached() {
        let (random, region) = (&mut SmallRng::seed_from_u64(1), RegionId(12));
        let land = Land { columns: 5, rows: 5, region_side_mm: 100_003 };
        let ruler = Ruler::new("0.02".parse().unwrap());
        let subscribers = Vec::from_iter((0..40).map(|server| {
            let areas = [(); 2].map(|()| {
                land.area_of(RegionId(random.random_range(0..25)))
                    .widened(random.random_range(0..20_000))
            });
            Subscriber::new(ServerId(server), Interest::new(areas), Delivery::first(0, 0, 0))
        }));
        let audience = Audience::new(&land, region, &subscribers);
        let (mut looked_at, mut near_region) = (0, 0);
        for _ in 0..20_000 {
            let [x, y] = [(); 2].map(|()| random.random_range(200_006..300_009));
            let size_mm = 1 << random.random_range(6..13);
            let bounds = |x| Bounds { place: Place::new(x, y, 0), size_mm, radius_mm: 0 };
            let steps = [x, (x + random.random_range(0..2000)).min(300_008)];
            let reaches = steps.map(|x| Some(ruler.reach(bounds(x))));
            let farthest = ruler.reach(bounds(x)).squared;
            let around = Vec::from_iter(audience.around(reaches, 0, farthest));
            for (rank, at) in audience.within(0, u64::MAX) {
                let is_reached = reaches.map(|it| subscribers[at].interest().is_reached_by(it));
                assert!(is_reached == [false; 2] || around.contains(&(rank, at)));
            }
            looked_at += around.len();
            near_region += audience.within(0, farthest).count();
        }
        assert!(5 * looked_at < 4 * near_region, "{looked_at} of {near_region}");
    }
}
