//! How the objects of groups stood before their latest changes.
//!
//! The mirror has only newest states, and no record is kept of what a player holds. A [prelude](crate::prelude) needs
//! that to tell where the client will place whatever hangs from those objects.

use std::collections::VecDeque;

use meridian_world::{Layer, Object, Pose, Version};

use crate::{Key, Step, objects::Entry};

/// As much of a state as it takes to place the object's children.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stance {
    pub version: Version,
    pub pose: Pose,
    pub layer: Layer,
    /// The step in which the mirror got it.
    pub made: Step,
}

impl Stance {
    #[inline]
    pub fn of(Entry { object: Object { version, pose, data, .. }, history, .. }: &Entry) -> Self {
        Self { version: *version, pose: *pose, layer: data.extras().layer, made: history.changed }
    }
}

/// Each with the step in which the mirror went past it, in that order.
#[derive(Debug, Default)]
pub(crate) struct FormerStates(VecDeque<(Step, Key, Stance)>);

impl FormerStates {
    /// An `entry` is about to change.
    #[inline]
    pub fn note(&mut self, key: Key, entry: &Entry, now: Step) {
        // Nobody is sent one that came in this very step.
        if entry.history.changed < now {
            self.0.push_back((now, key, Stance::of(entry)));
        }
    }

    /// How an `entry` stood in step `then`, if that is known.
    pub fn at(&self, key: Key, entry: &Entry, then: Step) -> Option<Stance> {
        if entry.history.changed <= then {
            return Some(Stance::of(entry));
        }
        let mut later = self.0.range(self.0.partition_point(|it| it.0 <= then)..);
        later.find(|it| it.1 == key).map(|it| it.2).filter(|it| it.made <= then)
    }

    pub fn forget_before(&mut self, old: Step) {
        self.0.drain(..self.0.partition_point(|it| it.0 < old));
    }
}
