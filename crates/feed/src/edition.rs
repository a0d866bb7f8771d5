//! The events of one committed entry, sorted out to the subscribers that they reach.

use std::borrow::Cow;

use meridian_region::{InGroup, Transition};
use meridian_world::{Bounds, Emitted, Land, ObjectId, RegionId};

use crate::{interest::Ruler, large_objects::LargeObjects, message::Event, subscriber::Subscriber};

/// The subscribers, as one region sees them.
#[derive(Debug)]
pub(crate) struct Audience {
    region: RegionId,
    /// Each one's squared distance and position, nearest first. A cup's change looks at the first
    /// one or two, however large the cluster.
    by_distance: Vec<(u64, usize)>,
    has_backfills: bool,
}

impl Audience {
    pub fn new(land: &Land, region: RegionId, subscribers: &[Subscriber]) -> Self {
        let area = land.area_of(region);
        // One with a backfill may hold objects that no longer reach it, and must hear of their ends.
        let gap = |them: &Subscriber| match them.is_backfilling(region) {
            true => 0,
            false => them.interest().gap_squared(area),
        };
        let mut by_distance = Vec::from_iter(subscribers.iter().map(gap).zip(0..));
        by_distance.sort_unstable();
        let has_backfills = subscribers.iter().any(|them| them.is_backfilling(region));
        Self { region, by_distance, has_backfills }
    }

    /// The positions of the nearest `count`.
    pub fn nearest(&self, count: usize) -> impl Iterator<Item = usize> {
        self.by_distance[..count].iter().map(|&(_, at)| at)
    }

    /// The positions of those within a squared distance, nearest first.
    #[inline]
    fn within(&self, farthest: u64) -> impl Iterator<Item = usize> {
        self.by_distance.iter().take_while(move |(gap, _)| *gap <= farthest).map(|&(_, at)| at)
    }
}

/// The events of one entry, being sorted out to subscribers.
#[derive(Debug)]
pub struct Edition<'a> {
    ruler: Ruler,
    audience: &'a Audience,
    subscribers: &'a mut [Subscriber],
    large_objects: &'a mut LargeObjects,
    encoded: Vec<u8>,
    reached: usize,
}

impl<'a> Edition<'a> {
    pub(crate) fn new(
        ruler: Ruler,
        (audience, subscribers): (&'a Audience, &'a mut [Subscriber]),
        large_objects: &'a mut LargeObjects,
    ) -> Self {
        Self { ruler, audience, subscribers, large_objects, encoded: Vec::new(), reached: 0 }
    }

    /// Sends `transition` to each subscriber that the object reaches now, or reached before.
    pub fn add(&mut self, transition: &Transition<'_>) {
        self.large_objects.note(transition, self.ruler);
        let before = transition.bounds_before().map(|it| self.ruler.reach(it));
        let after = transition.bounds_after().map(|it| self.ruler.reach(it));
        let InGroup { is_unchanged, is_visitor, .. } = transition.group.unwrap_or_default();
        // The audience is ordered by distance from the region, and a departing object isn't in it.
        // Nor was a visitor.
        let farthest = match transition.departure.is_some() || is_visitor {
            true => u64::MAX,
            false => before.iter().chain(&after).map(|reach| reach.squared).max().unwrap_or(0),
        };
        self.encoded.clear();
        for (rank, at) in self.audience.within(farthest).enumerate() {
            let them = &mut self.subscribers[at];
            let reaches = them.interest().is_reached_by(after);
            if self.audience.has_backfills && them.take_untold(self.audience.region, transition) {
                Event::restate(transition, reaches, them.events());
                self.reached = self.reached.max(rank + 1);
                continue;
            }
            match (them.interest().is_reached_by(before), reaches) {
                (false, false) => continue,
                (true, true) if is_unchanged && transition.departure.is_none() => continue,
                (true, true) => {
                    if self.encoded.is_empty() {
                        Event::of(transition, true, true).append_to(&mut self.encoded);
                    }
                    them.events().extend_from_slice(&self.encoded);
                }
                (reached, _) => Event::of(transition, reached, reaches).append_to(them.events()),
            }
            if transition.before.is_none() || is_visitor {
                Event::repeat(transition, them.events());
            }
            self.reached = self.reached.max(rank + 1);
        }
    }

    /// Sends an event to each subscriber whose viewers may have its object in their sets.
    pub fn add_event(&mut self, id: ObjectId, event: &Emitted) {
        let reach = self.ruler.reach(event.group.unwrap_or(event.pose.into()));
        // The object may be outside the region, so the audience's order is no help.
        for (rank, at) in self.audience.within(u64::MAX).enumerate() {
            let them = &mut self.subscribers[at];
            if them.interest().is_reached_by(Some(reach)) {
                Event::Emitted(id, Cow::Borrowed(event)).append_to(them.events());
                self.reached = self.reached.max(rank + 1);
            }
        }
    }

    /// Whether a group in this region reaches any subscriber with only one of these bounds, or may
    /// be waiting for a slice. Then all of the group must be added.
    pub fn has_other_audience(&self, before: Option<Bounds>, after: Option<Bounds>) -> bool {
        let [before, after] = [before, after].map(|it| it.map(|it| self.ruler.reach(it)));
        let farthest = before.iter().chain(&after).map(|reach| reach.squared).max().unwrap_or(0);
        self.audience.has_backfills
            || self.audience.within(farthest).any(|at| {
                let interest = self.subscribers[at].interest();
                interest.is_reached_by(before) != interest.is_reached_by(after)
            })
    }

    /// How far into the audience the entry reached, for [`Publisher::publish`](crate::Publisher::publish).
    pub fn finish(self) -> usize {
        self.reached
    }
}
