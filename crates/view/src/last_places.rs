//! Where a child last really was, once the mirror can no longer place it.
//!
//! A child whose news is late stays in its viewers' sets, and keeps its parent there. But a viewer that goes
//! away, or loses the child's layer, can still drop it for the last place that it is known to have had.

use std::collections::VecDeque;

use meridian_feed::Observation;
use meridian_index::Index;
use meridian_world::{HashSet, Layer, MAX_GROUP_DEPTH};

use crate::{
    Key, Step,
    groups::Groups,
    objects::{LINGER, Objects},
};

#[derive(Debug, Default)]
pub(crate) struct LastPlaces {
    /// Children that may lose their places by the coming step, each as it was before.
    at_risk: Vec<(Key, Observation)>,
    /// Those that have, each with that step.
    lost: VecDeque<(Step, Key, Observation)>,
}

impl LastPlaces {
    /// Notes the places of all that hangs from `parent`, which is about to go on without some of it, perhaps.
    pub fn note_below(&mut self, parent: Key, groups: &Groups, objects: &Objects, index: &Index) {
        let mut note = |key| self.note(key, objects, index);
        groups.visit_descendants(objects.entry(parent).object.id, MAX_GROUP_DEPTH, &mut note);
    }

    /// The same for one child.
    pub fn note(&mut self, key: Key, objects: &Objects, index: &Index) {
        let seen = objects.observe_key(key, index);
        if seen.pose.is_some() && seen.layer != Layer::CAMERA {
            self.at_risk.push((key, seen));
        }
    }

    /// Keeps the places that are lost in the step `now`. Only a child's first note counts, since it may have been
    /// carried off before the next.
    pub fn settle(&mut self, now: Step, objects: &Objects, index: &Index) {
        let mut settled = HashSet::default();
        for (key, seen) in self.at_risk.drain(..) {
            if objects.placed(key, index).is_none() && settled.insert(key) {
                self.lost.push_back((now, key, seen));
            }
        }
        while self.lost.pop_front_if(|(then, ..)| now - *then >= LINGER).is_some() {}
    }

    /// The last true place of an unplaced child, if it has lost that since a viewer `looked`. Neither the
    /// child nor its ancestors were older then than what that viewer has.
    #[cold]
    pub fn since(&self, looked: Step, key: Key, objects: &Objects) -> Option<Observation> {
        let mut recent = self.lost.iter().rev().take_while(|(step, ..)| *step > looked);
        let &(.., seen) = recent.find(|it| it.1 == key)?;
        (seen.version == objects.entry(key).object.version).then_some(seen)
    }
}
