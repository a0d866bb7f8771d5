//! Where children have lately gone from their parents, as their regions have told it.
//!
//! The mirror has only newest states. A [prelude](crate::prelude) may need the first one in which a child was elsewhere.
//! That nothing is logged here proves nothing.

use std::collections::VecDeque;

use meridian_feed::Observation;
use meridian_world::{ObjectId, Version};

use crate::{Key, Step, View, event_log::Logged};

#[derive(Debug, Default)]
pub(crate) struct Landings {
    /// Each is an event with no payload, which has the child's state on its next parent or on none.
    landings: VecDeque<Logged>,
    /// The children that have left the mirror, each as it was then: deleted, or out of reach.
    exits: VecDeque<(Step, ObjectId, Observation)>,
    /// Each child that the mirror has had on another parent since, with a version from which it had hung on the one before.
    former_ties: VecDeque<(Step, Key, Version)>,
}

impl View {
    /// A version since which a child had hung on the parent that it had in step `then`. A viewer that last looked
    /// then has that parent, since a new one is always sent at once.
    pub(crate) fn tie_at(&self, child: Key, then: Step) -> Option<Version> {
        match self.objects.reparented(child) <= then {
            true => Some(self.objects.attached(child)),
            false => self.landings.former_tie(child, then),
        }
    }
}

impl Landings {
    pub fn push(&mut self, landing: Logged) {
        self.landings.push_back(landing);
    }

    pub fn push_exit(&mut self, child: ObjectId, last: Observation, now: Step) {
        self.exits.push_back((now, child, last));
    }

    pub fn push_former_tie(&mut self, child: Key, since: Version, now: Step) {
        self.former_ties.push_back((now, child, since));
    }

    /// A version from which a child had hung on the parent that it had in step `then`, if it has come off since.
    fn former_tie(&self, child: Key, then: Step) -> Option<Version> {
        let mut later =
            self.former_ties.range(self.former_ties.partition_point(|it| it.0 <= then)..);
        later.find(|it| it.1 == child).map(|it| it.2)
    }

    /// Those that have come since step `then`.
    pub fn since(&self, then: Step) -> impl Iterator<Item = &Logged> {
        self.landings.range(self.landings.partition_point(|it| it.came <= then)..)
    }

    /// The same of the exits.
    pub fn exits_since(&self, then: Step) -> impl Iterator<Item = (ObjectId, Observation)> {
        let exits = self.exits.range(self.exits.partition_point(|it| it.0 <= then)..);
        exits.map(|&(_, child, last)| (child, last))
    }

    pub fn forget_before(&mut self, old: Step) {
        while self.landings.pop_front_if(|it| it.came < old).is_some() {}
        while self.exits.pop_front_if(|it| it.0 < old).is_some() {}
        while self.former_ties.pop_front_if(|it| it.0 < old).is_some() {}
    }
}
