//! The search for an object whose last known region has no owner.
//!
//! Whatever a gateway knows of an object's place may be old: its own last answer, the mirror, and even
//! a region's forwarding pointer. So before a request waits for a stopped region, or is refused for
//! it, it tries the running regions that might have the object. A region that lacks the object does
//! nothing with the request, so a detour is always safe. But a change that was lost on one would be in
//! doubt, and could never be refused. So it sends a *probe* ahead, which only asks where the object is.
//!
//! A search goes in rounds. Each follows the clues, and then goes on with a tour of all running regions,
//! nearest first. A request is refused only as a round ends, so never on the strength of an old search.

use std::{collections::BTreeSet, time::Duration};

use meridian_world::{HashMap, Land, Moment, ObjectId, Place, RegionId, timing};
use smallvec::SmallVec;

use crate::{Clients, ConnectionId};

/// Bounds the extra requests of tours while much of the world is stopped.
const TOUR_STOPS_A_STEP: usize = 256;
const LONGEST_PAUSE_BETWEEN_TOURS: Duration = Duration::from_secs(30);

/// Shares one step's tour stops out by connection, so that no writer's tours hold up another's.
#[derive(Default)]
pub(crate) struct TourBudget {
    used: HashMap<ConnectionId, usize>,
    users_in_last_step: usize,
}

impl TourBudget {
    pub fn begin_step(&mut self) {
        self.users_in_last_step = std::mem::take(&mut self.used).len();
    }

    /// Each has at least one.
    pub fn has_room(&self, connection: ConnectionId) -> bool {
        let users = self.users_in_last_step.max(self.used.len());
        self.used.get(&connection).is_none_or(|used| used * users < TOUR_STOPS_A_STEP)
    }

    pub fn take(&mut self, connection: ConnectionId) {
        *self.used.entry(connection).or_default() += 1;
    }
}

/// What is known of the object that is sought.
pub(crate) struct Clues {
    pub id: ObjectId,
    /// The places that its writer's waiting changes name.
    pub places: SmallVec<[Place; 2]>,
    /// Whether the object may be somewhere that no clue points to.
    pub may_be_anywhere: bool,
}

/// What a request should do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stop {
    /// Try a region that a clue points to.
    Likely(RegionId),
    /// Try the next region of the tour.
    Unlikely(RegionId),
    /// Wait for the search to go on.
    Later,
    /// A round has just ended in vain.
    Nowhere,
}

#[derive(Debug)]
pub(crate) struct Detour {
    /// The region that had no owner when the search began.
    origin: RegionId,
    round: Round,
    /// The regions that were tried in this round.
    asked: BTreeSet<RegionId>,
    /// The regions that the tour has passed, and those that had no owner when it began.
    toured: BTreeSet<RegionId>,
    stopped: Vec<RegionId>,
    /// When to repeat a whole tour that may have missed the object, and the pause before the next repeat.
    repeat_at: Option<Moment>,
    pause: Duration,
    /// Since when a refusal has been put off for the sake of an election.
    put_off_since: Option<Moment>,
}

#[derive(Clone, Copy, Debug)]
enum Round {
    NotBefore(Moment),
    Since(Moment),
}

impl Detour {
    pub fn new(now: Moment, origin: RegionId) -> Self {
        let (asked, toured, stopped) = Default::default();
        Self {
            origin,
            round: Round::Since(now),
            asked,
            toured,
            stopped,
            repeat_at: None,
            pause: timing::SEARCH_AGAIN_AFTER,
            put_off_since: None,
        }
    }

    /// Leaves a `stop` that has lost its owner to be tried later. Returns where to go on from, unless the
    /// search is no longer for the sake of another region.
    pub fn skip(&mut self, stop: RegionId, clients: &impl Clients) -> Option<RegionId> {
        if stop == self.origin || clients.owner(self.origin).is_some() {
            return None;
        }
        self.asked.remove(&stop);
        self.toured.remove(&stop);
        Some(self.origin)
    }

    /// Whether to put a refusal off, since one of the regions that are `electing` may have the object. Each
    /// comes with the time since which it has had no owner.
    ///
    /// The elections count that were under way when it was first put off. Later ones count only for a
    /// while, and only in the region for whose sake it searches. Or a server that keeps coming and going would
    /// put it off for ever.
    pub fn awaits_election(&mut self, now: Moment, electing: &[(RegionId, Moment)]) -> bool {
        let first = self.put_off_since.unwrap_or(now);
        let counts = |&(region, since): &(RegionId, Moment)| {
            since <= first
                || (region == self.origin && since - first < timing::REGION_STOPPED_AFTER)
        };
        self.put_off_since = electing.iter().any(counts).then_some(first);
        self.put_off_since.is_some()
    }

    /// Unless it `may_tour` just now, it goes only where a clue points.
    pub fn next(
        &mut self,
        now: Moment,
        land: &Land,
        clues: &Clues,
        may_tour: bool,
        clients: &impl Clients,
    ) -> Stop {
        let began = match self.round {
            Round::NotBefore(then) if now < then => return Stop::Later,
            Round::NotBefore(_) => now,
            Round::Since(then) => then,
        };
        self.round = Round::Since(began);
        if let Some(region) = self.likely(land, clues, clients) {
            self.asked.insert(region);
            return Stop::Likely(region);
        }
        if clues.may_be_anywhere && now - began < timing::SEARCH_ROUND {
            if !may_tour {
                return Stop::Later;
            } else if let Some(region) = self.tour(now, land, clues, clients) {
                return Stop::Unlikely(region);
            }
        }
        self.asked.clear();
        self.round = Round::NotBefore(now + timing::SEARCH_AGAIN_AFTER);
        Stop::Nowhere
    }

    fn likely(&self, land: &Land, clues: &Clues, clients: &impl Clients) -> Option<RegionId> {
        let is_open = |it: &RegionId| !self.asked.contains(it) && clients.owner(*it).is_some();
        let home = land.home_of(clues.id);
        let seen = clients.locate(clues.id).map(|(region, _)| region);
        let named = clues.places.iter().map(|&it| land.region_at(it));
        let destination = clues.places.first().filter(|_| clients.owner(home).is_none());
        let nearby = destination.into_iter().flat_map(|&it| regions_near(land, it));
        [self.origin].into_iter().chain(seen).chain([home]).chain(named).chain(nearby).find(is_open)
    }

    fn tour(
        &mut self,
        now: Moment,
        land: &Land,
        clues: &Clues,
        clients: &impl Clients,
    ) -> Option<RegionId> {
        // An object can leave a stopped region only if that runs again, so until then one tour is enough.
        let (stopped, running): (Vec<_>, Vec<_>) =
            land.regions().partition(|&it| clients.owner(it).is_none());
        if self.repeat_at.take_if(|at| now >= *at).is_some() || stopped != self.stopped {
            (self.stopped, self.toured) = (stopped, BTreeSet::new());
        }
        let start = clues.places.first().map_or(self.origin, |&it| land.region_at(it));
        let left =
            running.into_iter().filter(|it| !self.toured.contains(it) && !self.asked.contains(it));
        let next = left.min_by_key(|&it| steps_between(land, start, it));
        match next {
            Some(region) => _ = self.toured.insert(region),
            // But with no home to vouch for that, the tour may have missed an object on the move.
            None if clients.owner(land.home_of(clues.id)).is_none() && self.repeat_at.is_none() => {
                self.repeat_at = Some(now + self.pause);
                self.pause = LONGEST_PAUSE_BETWEEN_TOURS.min(2 * self.pause);
            }
            None => {}
        }
        next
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
    fn a_later_election_puts_a_refusal_off_for_a_while_if_the_search_is_for_that_region() {
        let (region, at) = (RegionId(1), |seconds| Moment(0) + Duration::from_secs(seconds));
        for (origin, since, awaits) in [(1, 4, true), (0, 4, false), (1, 5, false)] {
            let mut detour = Detour::new(at(0), RegionId(origin));
            assert!(detour.awaits_election(at(0), &[(region, at(0))]));
            assert_eq!(detour.awaits_election(at(6), &[(region, at(since))]), awaits);
        }
    }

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
