//! The moments that a prelude can show, in the order of their commits, and found by object.
//!
//! A frame may have tens of thousands, so no question about one object looks through them all.

use std::cell::OnceCell;

use meridian_feed::Observation;
use meridian_world::{HashMap, Object, ObjectId, Version};

use crate::{Step, View, event_log::Logged};

/// An event or a landing, with the states that it came from.
#[derive(Clone, Copy)]
pub(super) struct Moment<'a> {
    pub logged: &'a Logged,
    /// The emitter's state, and so on up to the root's.
    pub line: &'a [Object],
}

impl<'a> Moment<'a> {
    fn of(logged: &'a Logged) -> Option<Self> {
        Some(Self { logged, line: logged.event.origin.line.whole()? })
    }

    /// The version that an object of its line had.
    pub fn version_of(self, id: ObjectId) -> Option<Version> {
        self.line.iter().find(|it| it.id == id).map(|it| it.version)
    }
}

pub(super) struct History<'a> {
    view: &'a View,
    looked: Step,
    moments: Vec<Moment<'a>>,
    /// How many have been taken.
    taken: usize,
    /// For each object, where the moments are that have it in their lines.
    places: HashMap<ObjectId, Vec<usize>>,
    /// For each child, where its own landings are.
    landings: HashMap<ObjectId, Vec<usize>>,
    /// Few preludes need them.
    exits: OnceCell<HashMap<ObjectId, Vec<Observation>>>,
}

impl<'a> History<'a> {
    /// These `events`, and the landings since the first of them came or the viewer last `looked`.
    pub fn new(
        view: &'a View,
        events: impl Iterator<Item = &'a Logged> + Clone,
        looked: Step,
    ) -> Self {
        let since = events.clone().map(|it| it.came - 1).fold(looked, Step::min);
        let mut moments =
            Vec::from_iter(view.landings.since(since).chain(events).filter_map(Moment::of));
        // The sort is stable, so a landing stays ahead of the event that has its order.
        moments.sort_by_key(|it| it.logged.event.order);
        let [mut places, mut landings] = <[HashMap<_, Vec<_>>; 2]>::default();
        for (at, moment) in moments.iter().enumerate() {
            moment.line.iter().for_each(|it| places.entry(it.id).or_default().push(at));
            if !moment.logged.is_emitted {
                landings.entry(moment.logged.id).or_default().push(at);
            }
        }
        Self { view, looked, moments, taken: 0, places, landings, exits: OnceCell::new() }
    }

    /// Takes the oldest that is left.
    pub fn take(&mut self) -> Option<Moment<'a>> {
        self.moments.get(self.taken).copied().inspect(|_| self.taken += 1)
    }

    /// Those that are left and have a state of an object, the oldest first.
    pub fn ahead(&self, id: ObjectId) -> impl Iterator<Item = Moment<'a>> {
        let places = self.places.get(&id).map_or(&[][..], Vec::as_slice);
        let left = &places[places.partition_point(|&at| at < self.taken)..];
        left.iter().map(|&at| self.moments[at])
    }

    /// A child's landings that have been taken, the newest first.
    pub fn landings_behind(&self, id: ObjectId) -> impl Iterator<Item = Moment<'a>> {
        let places = self.landings.get(&id).map_or(&[][..], Vec::as_slice);
        let taken = &places[..places.partition_point(|&at| at < self.taken)];
        taken.iter().rev().map(|&at| self.moments[at])
    }

    /// Each state in which a child has left the mirror since the last look, the oldest first.
    pub fn exits_of(&self, child: ObjectId) -> &[Observation] {
        let all = self.exits.get_or_init(|| {
            let mut all = HashMap::<_, Vec<_>>::default();
            for (child, last) in self.view.landings.exits_since(self.looked) {
                all.entry(child).or_default().push(last);
            }
            all
        });
        all.get(&child).map_or(&[], Vec::as_slice)
    }
}
