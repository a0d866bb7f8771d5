//! The events of one committed entry, sorted out to the subscribers that they reach.
//!
//! Whatever happens inside a region reaches every subscriber whose interest covers that region, as
//! those of a crowd's helpers do. So they share those events, which are encoded and kept once.

use std::borrow::Cow;

use bytes::Bytes;
use meridian_region::{Admission, Answer, Effects, InGroup, Transition};
use meridian_world::{Area, Bounds, Emitted, Land, ObjectId, RegionId, ServerId};

use crate::{
    interest::{Reach, Ruler},
    large_objects::LargeObjects,
    message::Event,
    subscriber::Subscriber,
};

/// The subscribers, as one region sees them.
#[derive(Debug)]
pub(crate) struct Audience {
    region: RegionId,
    area: Area,
    /// Each one's squared distance and position, nearest first. A cup's change looks at the first
    /// one or two, however large the cluster.
    by_distance: Vec<(u64, usize)>,
    /// How many of the first share their events.
    sharing: usize,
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
        let covers =
            |them: &Subscriber| them.interest().covers(area) && !them.is_backfilling(region);
        let mut by_distance = Vec::from_iter(subscribers.iter().map(gap).zip(0..));
        by_distance.sort_unstable_by_key(|&(gap, at)| (gap, !covers(&subscribers[at]), at));
        let covering = subscribers.iter().filter(|them| covers(them)).count();
        let sharing = if covering > 1 { covering } else { 0 };
        let has_backfills = subscribers.iter().any(|them| them.is_backfilling(region));
        Self { region, area, by_distance, sharing, has_backfills }
    }

    /// The positions of the nearest `count`.
    pub fn nearest(&self, count: usize) -> impl Iterator<Item = usize> {
        self.by_distance[..count].iter().map(|&(_, at)| at)
    }

    /// The rank and position of each that is within a squared distance, from rank `first` on.
    #[inline]
    fn within(&self, first: usize, farthest: u64) -> impl Iterator<Item = (usize, usize)> {
        let near = self.by_distance[first..].iter().take_while(move |(gap, _)| *gap <= farthest);
        (first..).zip(near.map(|&(_, at)| at))
    }

    /// Whether there are some who share, and each of these reaches them for certain.
    #[inline]
    fn shares(&self, reaches: [Option<Reach>; 2]) -> bool {
        self.sharing > 0 && reaches.into_iter().flatten().all(|it| it.starts_in(self.area))
    }
}

/// The events of one entry, being sorted out to subscribers.
#[derive(Debug)]
pub struct Edition<'a> {
    ruler: Ruler,
    audience: &'a Audience,
    subscribers: &'a mut [Subscriber],
    large_objects: &'a mut LargeObjects,
    /// The latest events of those who share.
    shared: Vec<u8>,
    encoded: Vec<u8>,
    reached: usize,
}

impl<'a> Edition<'a> {
    pub(crate) fn new(
        ruler: Ruler,
        (audience, subscribers): (&'a Audience, &'a mut [Subscriber]),
        large_objects: &'a mut LargeObjects,
    ) -> Self {
        let (shared, encoded) = (Vec::new(), Vec::new());
        Self { ruler, audience, subscribers, large_objects, shared, encoded, reached: 0 }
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
        let mut tell = |reached, reaches, events: &mut Vec<u8>| {
            match (reached, reaches) {
                (false, false) => return,
                (true, true) if is_unchanged && transition.departure.is_none() => return,
                (true, true) => {
                    if self.encoded.is_empty() {
                        Event::of(transition, true, true).append_to(&mut self.encoded);
                    }
                    events.extend_from_slice(&self.encoded);
                }
                _ => Event::of(transition, reached, reaches).append_to(events),
            }
            // A mirror that first heard of these at a later handoff would take them for news.
            if !reached || transition.before.is_none() || is_visitor {
                Event::repeat(transition, events);
            }
        };
        let first = if self.audience.shares([before, after]) {
            tell(before.is_some(), after.is_some(), &mut self.shared);
            self.audience.sharing
        } else {
            hand_out(&mut self.shared, self.audience, self.subscribers);
            0
        };
        for (rank, at) in self.audience.within(first, farthest) {
            let them = &mut self.subscribers[at];
            let reaches = them.interest().is_reached_by(after);
            if self.audience.has_backfills && them.take_untold(self.audience.region, transition) {
                Event::restate(transition, reaches, them.events());
            } else {
                tell(them.interest().is_reached_by(before), reaches, them.events());
            }
            if them.has_events() {
                self.reached = self.reached.max(rank + 1);
            }
        }
    }

    /// Sends an event to each subscriber that its object's group reaches, by the bounds that were last
    /// published or by those that it has now. A view may move to any of them before its next frame.
    ///
    /// A mirror that has yet to be told of the object may have missed its `earlier` events, and
    /// would turn them away once it had this one. So it is sent those first.
    pub fn add_event(
        &mut self,
        id: ObjectId,
        event: &Emitted,
        (published, bounds): (Option<Bounds>, Bounds),
        earlier: &[Emitted],
    ) {
        let reaches = [published, Some(bounds)].map(|it| it.map(|it| self.ruler.reach(it)));
        let event = Event::Emitted(id, Cow::Borrowed(event));
        // If the object is outside the region, the audience's order is no help.
        let limit =
            |it: &Reach| if it.starts_in(self.audience.area) { it.squared } else { u64::MAX };
        let farthest = reaches.iter().flatten().map(limit).max().unwrap_or(0);
        let first = if self.audience.shares(reaches) {
            if published.is_none() {
                Event::repeat_all(id, earlier, &mut self.shared);
            }
            event.append_to(&mut self.shared);
            self.audience.sharing
        } else {
            hand_out(&mut self.shared, self.audience, self.subscribers);
            0
        };
        for (rank, at) in self.audience.within(first, farthest) {
            let them = &mut self.subscribers[at];
            let [reached, reaches] = reaches.map(|it| them.interest().is_reached_by(it));
            if reached || reaches {
                if !reached
                    || self.audience.has_backfills && them.is_untold(self.audience.region, id)
                {
                    Event::repeat_all(id, earlier, them.events());
                }
                event.append_to(them.events());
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
            || self.audience.within(0, farthest).any(|(_, at)| {
                let interest = self.subscribers[at].interest();
                interest.is_reached_by(before) != interest.is_reached_by(after)
            })
    }

    /// How far into the audience the entry reached, for [`Publisher::publish`](crate::Publisher::publish).
    pub fn finish(mut self) -> usize {
        hand_out(&mut self.shared, self.audience, self.subscribers);
        self.reached.max(self.audience.sharing)
    }
}

/// Publishes an entry, and ignores all else that it does.
impl Effects for Edition<'_> {
    fn changed(&mut self, transition: Transition<'_>) {
        self.add(&transition);
    }

    fn has_other_audience(&mut self, before: Option<Bounds>, after: Option<Bounds>) -> bool {
        Edition::has_other_audience(self, before, after)
    }

    fn emitted(
        &mut self,
        id: ObjectId,
        event: &Emitted,
        bounds: (Option<Bounds>, Bounds),
        earlier: &[Emitted],
    ) {
        self.add_event(id, event, bounds, earlier);
    }

    fn answered(&mut self, _: ServerId, _: u64, _: Vec<Answer>) {}
    fn received(&mut self, _: RegionId, _: Admission) {}
}

/// Gives those who share the events that have gathered for them.
fn hand_out(shared: &mut Vec<u8>, audience: &Audience, subscribers: &mut [Subscriber]) {
    if !shared.is_empty() {
        let events = Bytes::copy_from_slice(shared);
        audience.nearest(audience.sharing).for_each(|at| subscribers[at].share(events.clone()));
        shared.clear();
    }
}
