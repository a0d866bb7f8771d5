//! The events of a subscriber's frame that its prelude has not sent, found by object.
//!
//! A frame may have tens of thousands, so no question about one object looks through them all.

use std::{collections::BTreeMap, ops::RangeInclusive};

use meridian_world::{EventOrder, HashMap, ObjectId, Stamp, Version, Viewpoint};

use super::Visits;
use crate::event_log::Logged;

/// An event's emitter, that one's version, and the event's place among those of the emitter.
type Label = (ObjectId, Version, EventOrder);

const FIRST: EventOrder = EventOrder { stamp: Stamp(0), index: 0 };
const LAST: EventOrder = EventOrder { stamp: Stamp(u64::MAX), index: u32::MAX };
pub(super) const ANY_VERSION: RangeInclusive<Version> = Version(0)..=Version(u64::MAX);

pub(super) struct Unsent<'a> {
    /// Each after its place in the frame.
    all: BTreeMap<Label, (usize, &'a Logged)>,
    /// By emitter, those from outside the area, sent or not.
    from_outside: HashMap<ObjectId, Vec<&'a Logged>>,
    /// By object, those that carry a state of it, sent or not.
    carrying: HashMap<ObjectId, Vec<&'a Logged>>,
    pub visits: Visits,
}

fn label_of(Logged { id, event, .. }: &Logged) -> Label {
    (*id, event.origin.version, event.order)
}

impl<'a> Unsent<'a> {
    pub fn new(events: impl Iterator<Item = &'a Logged> + Clone, from: &Viewpoint) -> Self {
        let mut from_outside = HashMap::<_, Vec<_>>::default();
        let mut carrying = HashMap::<_, Vec<_>>::default();
        for logged in events.clone() {
            if !from.reaches(&logged.event.pose) {
                from_outside.entry(logged.id).or_default().push(logged);
            }
            for state in logged.event.origin.line.whole().unwrap_or_default() {
                carrying.entry(state.id).or_default().push(logged);
            }
        }
        let all = events.enumerate().map(|(at, it)| (label_of(it), (at, it))).collect();
        Self { all, from_outside, carrying, visits: Visits::default() }
    }

    pub fn has(&self, logged: &Logged) -> bool {
        self.visits.add(1);
        self.all.contains_key(&label_of(logged))
    }

    /// Those that an object has emitted at one of these `versions`, the oldest first.
    pub fn of(
        &self,
        id: ObjectId,
        versions: RangeInclusive<Version>,
    ) -> impl DoubleEndedIterator<Item = &'a Logged> {
        let (first, last) = versions.into_inner();
        let all = (first <= last).then(|| self.all.range((id, first, FIRST)..=(id, last, LAST)));
        all.into_iter().flatten().map(|(_, &(_, it))| it).inspect(|_| self.visits.add(1))
    }

    /// Those that an object has emitted outside the area.
    pub fn of_outside(&self, id: ObjectId) -> impl Iterator<Item = &'a Logged> {
        self.from_outside.get(&id).into_iter().flatten().copied().filter(|it| self.has(it))
    }

    /// All events of the frame that carry a state of an object, the newest first.
    pub fn carrying(&self, id: ObjectId) -> impl Iterator<Item = &'a Logged> {
        let all = self.carrying.get(&id).into_iter().flatten();
        all.rev().copied().inspect(|_| self.visits.add(1))
    }

    /// Takes these `events` out, and returns them in the frame's order.
    pub fn take(&mut self, events: Vec<&Logged>) -> Vec<&'a Logged> {
        let taken = events.into_iter().filter_map(|it| self.all.remove(&label_of(it)));
        let mut taken = Vec::from_iter(taken);
        taken.sort_unstable_by_key(|&(at, _)| at);
        taken.into_iter().map(|(_, it)| it).collect()
    }
}
