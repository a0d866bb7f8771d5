//! Whether an event is for one viewer.
//!
//! It is judged like a state: the viewer must see its object as that was when it was emitted. And the
//! object must be in the set, before the frame or after it.

use std::cell::OnceCell;

use meridian_index::{Eye, Index};
use meridian_world::{Area, Bounds, HashSet, ObjectId, Viewpoint};

use crate::{
    Key, Step,
    admission::{Admission, Moves},
    event_log::Logged,
    objects::Objects,
};

/// One viewer, once its frame's enters and leaves are decided.
pub(crate) struct Earshot<'a> {
    pub objects: &'a Objects,
    pub index: &'a Index,
    pub avatar: ObjectId,
    pub from: &'a Viewpoint,
    /// A planted bug.
    pub ignores_layers: bool,
    pub eye: &'a Eye,
    pub admission: &'a Admission,
    pub moves: &'a Moves,
    /// An object that enters with this frame brings only the events that came after this step.
    pub latecomer_until: Step,
    /// What enters, and all that has or had a handle. Few frames need either.
    pub lists: [OnceCell<HashSet<Key>>; 2],
}

impl Earshot<'_> {
    /// The squared distance to the event, if it is for this viewer.
    #[inline]
    pub fn distance_to(&self, logged: &Logged) -> Option<u64> {
        let (Logged { id, event, .. }, from) = (logged, self.from);
        // A subscriber stands nowhere in particular, so no radius leaves it out.
        let distance = if from.area.is_some() { 0 } else { event.carries_to(from.place)? };
        let is_own = *id == self.avatar && from.area.is_none();
        let is_in_sight = (from.allows(event.layer) || is_own || self.ignores_layers)
            && (from.reaches(&event.pose)
                || event.group.is_some_and(|group| self.is_held_for_a_child(*id, group)));
        (is_in_sight && self.has_object_of(logged)).then_some(distance)
    }

    /// Whether an object that couldn't be seen itself is in the set, and its group may have been seen.
    fn is_held_for_a_child(&self, id: ObjectId, group: Bounds) -> bool {
        let gap_squared = match self.from.area {
            Some(area) => area.gap_squared(Area::under(group.place)),
            None => group.place.distance_squared(self.from.place),
        };
        let sight_mm = self.from.threshold.sight(group.size_mm).radius_mm();
        gap_squared <= u64::from(sight_mm.saturating_add(group.radius_mm)).pow(2)
            && self.objects.last_key(id).is_some_and(|key| self.has_handle(key))
    }

    fn has_object_of(&self, &Logged { id, came, is_repeat, .. }: &Logged) -> bool {
        let is_named = |key| match (is_repeat || came <= self.latecomer_until) && self.enters(key) {
            true => false,
            false => self.admission.is_complete() && self.is_in_sight(key) || self.has_handle(key),
        };
        self.objects.last_key(id).is_some_and(is_named)
            || self.admission.has_unnamed(id)
            || self.moves.dropped_ids.contains(&id)
    }

    /// One that the mirror has lost is in no set, though it may last have been in sight.
    fn is_in_sight(&self, key: Key) -> bool {
        !self.objects.is_removed(key)
            && self.objects.observe_key(key, self.index).is_visible(self.from)
    }

    fn enters(&self, key: Key) -> bool {
        self.lists[0].get_or_init(|| self.moves.enters.iter().copied().collect()).contains(&key)
    }

    fn has_handle(&self, key: Key) -> bool {
        let seen = self.eye.seen().iter().map(|slot| self.eye.key(slot));
        let all = || seen.chain(self.moves.leaves.iter().copied()).collect();
        self.lists[1].get_or_init(all).contains(&key)
    }
}
