//! The search for an object whose last known region has no owner.
//!
//! Whatever a gateway knows of an object's place may be old: its own last answer, the mirror, and even
//! a region's forwarding pointer. So before a request waits for a stopped region, or is refused for
//! it, it tries the running regions that might have the object. A region that lacks the object does
//! nothing with the request, so a detour is always safe.

use std::collections::BTreeSet;

use meridian_world::{Land, Moment, ObjectId, Place, RegionId, timing};
use smallvec::SmallVec;

use crate::Clients;

/// What is known of the object that is sought.
pub(crate) struct Clues {
    pub id: ObjectId,
    /// The places that its writer's waiting changes name.
    pub places: SmallVec<[Place; 2]>,
    /// Whether to try every region if the id's home can't be asked.
    pub may_be_anywhere: bool,
}

/// What a request should do next.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Stop {
    /// Try a region that a clue points to.
    Likely(RegionId),
    /// Try a region only because it is running.
    Unlikely(RegionId),
    /// Wait, since no region is left to try.
    Nowhere,
}

#[derive(Debug)]
pub(crate) struct Detour {
    /// The region that had no owner when the search began.
    origin: RegionId,
    tried: BTreeSet<RegionId>,
    /// When it last ran out of regions. It begins again after a pause, since objects move.
    ended_at: Option<Moment>,
}

impl Detour {
    pub fn new(origin: RegionId) -> Self {
        Self { origin, tried: BTreeSet::new(), ended_at: None }
    }

    /// Names each running region at most once in a round, the likeliest first.
    pub fn next(
        &mut self,
        now: Moment,
        land: &Land,
        clues: &Clues,
        clients: &impl Clients,
    ) -> Stop {
        match self.ended_at {
            Some(then) if now - then < timing::SEARCH_AGAIN_AFTER => return Stop::Nowhere,
            Some(_) => *self = Self::new(self.origin),
            None => {}
        }
        let is_open = |it: &RegionId| !self.tried.contains(it) && clients.owner(*it).is_some();
        let home = land.home_of(clues.id);
        let is_homeless = clients.owner(home).is_none();
        let seen = clients.locate(clues.id).map(|(region, _)| region);
        let named = clues.places.iter().map(|&it| land.region_at(it));
        let nearby = clues.places.first().filter(|_| is_homeless).map(|&it| regions_near(land, it));
        let mut likely = [self.origin].into_iter().chain(seen).chain([home]).chain(named);
        let stop = match likely.find(is_open).or_else(|| nearby?.into_iter().find(is_open)) {
            Some(region) => Stop::Likely(region),
            None if is_homeless && clues.may_be_anywhere => {
                let start = clues.places.first().map_or(self.origin, |&it| land.region_at(it));
                let open = land.regions().filter(is_open);
                open.min_by_key(|&it| steps_between(land, start, it))
                    .map_or(Stop::Nowhere, Stop::Unlikely)
            }
            None => Stop::Nowhere,
        };
        match stop {
            Stop::Likely(region) | Stop::Unlikely(region) => _ = self.tried.insert(region),
            Stop::Nowhere => self.ended_at = Some(now),
        }
        stop
    }
}

/// How many borders lie between two regions.
fn steps_between(land: &Land, from: RegionId, to: RegionId) -> u32 {
    let columns = land.columns;
    (from.0 % columns).abs_diff(to.0 % columns) + (from.0 / columns).abs_diff(to.0 / columns)
}

/// The other regions within half a region's side of `place`, over the nearest border first.
fn regions_near(land: &Land, place: Place) -> SmallVec<[RegionId; 3]> {
    let side = land.region_side_mm;
    // Along one axis: how far the nearer border is, and the first millimetre beyond it.
    let cross = |at: u32| match at % side {
        within if within < side / 2 => (within, at.wrapping_sub(within + 1)),
        within => (side - within, at + (side - within)),
    };
    let ((x_gap, x), (y_gap, y)) = (cross(place.x), cross(place.y));
    let mut beyond = [Place { x, ..place }, Place { y, ..place }, Place { x, y, ..place }];
    if y_gap < x_gap {
        beyond.swap(0, 1);
    }
    beyond.into_iter().filter(|&it| land.contains(it)).map(|it| land.region_at(it)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nearby_regions_are_on_the_land_and_the_nearest_comes_first() {
        let land = Land { columns: 3, rows: 3, region_side_mm: 1000 };
        let near =
            |x, y| Vec::from_iter(regions_near(&land, Place::new(x, y, 0)).iter().map(|it| it.0));
        assert_eq!(near(1000, 1900), [3, 7, 6]);
        assert_eq!(near(1900, 1010), [1, 5, 2]);
        assert_eq!(near(0, 999), [3]);
        assert_eq!(near(2999, 2999), []);
    }
}
