//! Whether an event is for one viewer.
//!
//! It is judged like a state: the viewer must see its object as that was when it was emitted. And the
//! object must be in the set, before the frame or after it. Another life of its id doesn't count.
//!
//! The frame is seen from where the viewer is now, which may be far from where it was at the emission.
//! So an event is also for a viewer who has come with its object: one that had the object in its set,
//! is near it now, and has ridden with it or moved far enough to have been near it then.
//! And a viewer is always with its own avatar.

use std::cell::OnceCell;

use meridian_index::{Eye, Index};
use meridian_region::Emitted;
use meridian_world::{Area, Bounds, HashMap, ObjectId, Threshold, Viewpoint};

use crate::{
    Key, Life, Source, Standpoint, Step,
    admission::{Admission, Feeds, Moves},
    event_log::Logged,
    groups::Groups,
    key_set::KeySet,
    objects::Objects,
};

/// What rounding can add to the distance between two objects of one group.
const ROUNDING_MM: u64 = 10;

/// One viewer, once its frame's enters and leaves are decided.
pub(crate) struct Earshot<'a> {
    pub objects: &'a Objects,
    pub index: &'a Index,
    pub groups: &'a Groups,
    pub feeds: &'a Feeds,
    pub avatar: ObjectId,
    pub from: &'a Viewpoint,
    /// Where it was at its last two looks, as far as that is known.
    pub trail: [Option<Standpoint>; 2],
    /// The world's.
    pub threshold: Threshold,
    /// A planted bug.
    pub ignores_layers: bool,
    pub eye: &'a Eye,
    pub admission: &'a Admission,
    pub moves: &'a Moves,
    /// The step of its last look.
    pub looked: Step,
    /// An object that enters with this frame brings only the events that came after this step.
    pub latecomer_until: Step,
    pub lists: Lists,
    /// The brought lives that end in this frame. Few frames need them.
    pub ended_lives: OnceCell<HashMap<ObjectId, Life>>,
}

/// What a frame's moves say of each key.
#[derive(Default)]
pub(crate) struct Lists {
    enters: KeySet,
    leaves: KeySet,
    rebinds: KeySet,
    respawned: KeySet,
    /// All that has a handle, or had one before the frame.
    handles: KeySet,
}

impl Earshot<'_> {
    /// The squared distance to the event, if it is for this viewer.
    #[inline]
    pub fn distance_to(&self, logged: &Logged) -> Option<u64> {
        let (Logged { id, event, .. }, from) = (logged, self.from);
        let distance = if *id == self.avatar {
            0
        } else if from.allows(event.layer) || self.ignores_layers {
            self.distance_to_emission(logged).or_else(|| self.distance_to_emitter(logged))?
        } else {
            return None;
        };
        self.has_object_of(logged).then_some(distance)
    }

    fn distance_to_emission(&self, Logged { id, event, .. }: &Logged) -> Option<u64> {
        let from = self.from;
        // A subscriber stands nowhere in particular, so no radius leaves it out.
        let distance =
            if from.area.is_some() { 0 } else { event.carries(event.pose.place, from.place)? };
        let is_in_sight = from.reaches(&event.pose)
            || event.group.is_some_and(|group| self.is_held_for_a_child(*id, group));
        is_in_sight.then_some(distance)
    }

    fn distance_to_emitter(&self, logged: &Logged) -> Option<u64> {
        let (key, from) =
            (self.objects.last_key(logged.id).filter(|_| self.from.area.is_none())?, self.from);
        let (pose, layer) = self.groups.last_seen(key, self.objects, self.index)?;
        let distance = logged.event.carries(pose.place, from.place)?;
        let is_in_sight = match self.objects.is_removed(key) {
            // A move that a deletion follows at once never reaches the mirror.
            true => logged.is_in_step && from.sees(&pose, layer),
            false if !logged.is_in_step && self.may_predate(key, logged) => false,
            false if from.reaches(&pose) => from.allows(layer),
            false => logged.event.group.is_some() && self.has_handle(key) && !self.leaves(key),
        };
        // Nobody has come with an object that was created after the event, under its emitter's id.
        let is_emitter = self.objects.created(key) <= logged.event.origin.version;
        let was_near = || {
            self.has_ridden_in_range(&logged.event)
                || self.may_have_been_near(logged)
                || self.has_boarded_from_in_range(key, &logged.event)
        };
        (is_in_sight && is_emitter && was_near() && !self.enters(key, &logged.event))
            .then_some(distance)
    }

    /// Whether the mirror's state may be from before the event, which another region's feed has brought.
    fn may_predate(&self, key: Key, logged: &Logged) -> bool {
        let Source { region, stamp } = self.objects.entry(key).source;
        region.map_or(stamp, |it| stamp.max(self.feeds.0[it.index()])) < logged.event.order.stamp
    }

    /// Whether the viewer was in the emitter's group, and in range by the threshold that it had then.
    fn has_ridden_in_range(&self, event: &Emitted) -> bool {
        event.origin.riders.iter().find(|it| it.id == self.avatar).is_some_and(|rider| {
            let threshold = rider.threshold.map_or(self.threshold, |own| own.max(self.threshold));
            rider.distance_mm <= range_mm(event, threshold)
        })
    }

    /// Whether the viewer is in the emitter's group now, and one of its last frames was seen from within
    /// range of the emission, by the threshold of that frame.
    fn has_boarded_from_in_range(&self, key: Key, event: &Emitted) -> bool {
        let root_of = |key| self.index.upward(key).last();
        let was_in_range = |then: Standpoint| {
            then.place != self.from.place
                && event.carries(event.pose.place, then.place).is_some()
                && then.threshold.is_visible(&event.pose, then.place)
        };
        self.trail.into_iter().flatten().any(was_in_range)
            && self.objects.find(self.avatar, None).is_some_and(|own| root_of(own) == root_of(key))
    }

    /// Whether the viewer has lately come far enough to have been in range of the emission. An event
    /// doesn't follow its object to those who stand where that arrives.
    fn may_have_been_near(&self, Logged { event, .. }: &Logged) -> bool {
        let here = self.from.place;
        let ways = self.trail.into_iter().flatten().map(|it| here.distance_squared(it.place));
        let travelled_mm = ways.max().unwrap_or(0).isqrt();
        let reach_mm = travelled_mm + range_mm(event, self.from.threshold);
        travelled_mm > 0 && here.distance_squared(event.pose.place) <= reach_mm.saturating_pow(2)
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

    fn has_object_of(&self, &Logged { id, came, is_repeat, ref event, .. }: &Logged) -> bool {
        let is_old = is_repeat || came <= self.latecomer_until;
        // A subscriber is [shown](crate::last_states) a later life than it holds, for the sake of its events.
        let is_shown = |life: Life| {
            life.has_emitted(event) || self.from.area.is_some() && life.0 <= event.origin.version
        };
        let is_named = |key| {
            let is_held =
                || self.admission.is_complete() && self.is_in_sight(key) || self.has_handle(key);
            let is_mirrored = self.objects.life(key).has_emitted(event);
            if is_mirrored && self.objects.respawned(key) <= self.looked {
                return !(is_old && self.enters(key, event)) && is_held();
            }
            let stays = || self.has_handle(key) && !self.leaves(key);
            match is_mirrored && stays() {
                true => !(is_old && self.enters(key, event)),
                false => self.life_under_handle(key).is_some_and(is_shown),
            }
        };
        self.objects.last_key(id).is_some_and(is_named)
            || self.brought_life(id).is_some_and(is_shown)
    }

    /// The life that the client had under this handle before the frame.
    fn life_under_handle(&self, key: Key) -> Option<Life> {
        let is_rebound =
            || self.lists.rebinds.has(key, || self.moves.rebinds.iter().map(|it| it.1));
        (self.has_handle(key) && !self.is_new_to_set(key) && !is_rebound())
            .then(|| self.objects.life_at(key, self.looked))
    }

    /// The life that the client has brought of an id, if that has yet to be named or leaves in this frame.
    fn brought_life(&self, id: ObjectId) -> Option<Life> {
        let ended =
            self.ended_lives.get_or_init(|| self.moves.ended_lives.iter().copied().collect());
        self.admission.unnamed_life(id).or_else(|| ended.get(&id).copied())
    }

    /// One that the mirror has lost is in no set, though it may last have been in sight.
    fn is_in_sight(&self, key: Key) -> bool {
        !self.objects.is_removed(key)
            && self.objects.observe_key(key, self.index).is_visible(self.from)
    }

    /// Whether the object that emitted `event` enters. A new life does, though the viewer holds its key.
    fn enters(&self, key: Key, event: &Emitted) -> bool {
        self.is_new_to_set(key)
            || self.objects.created(key) <= event.origin.version
                && self.lists.respawned.has(key, || self.moves.respawned.iter().copied())
    }

    fn is_new_to_set(&self, key: Key) -> bool {
        self.lists.enters.has(key, || self.moves.enters.iter().copied())
    }

    fn leaves(&self, key: Key) -> bool {
        self.lists.leaves.has(key, || self.moves.leaves.iter().copied())
    }

    fn has_handle(&self, key: Key) -> bool {
        let seen = || self.eye.seen().iter().map(|slot| self.eye.key(slot));
        self.lists.handles.has(key, || seen().chain(self.moves.leaves.iter().copied()))
    }
}

/// The farthest from its emission that a viewer with this threshold can be, and hear an event.
fn range_mm(event: &Emitted, threshold: Threshold) -> u64 {
    let Bounds { size_mm, radius_mm, .. } = event.group.unwrap_or(event.pose.into());
    let sight_mm = threshold.sight(size_mm).radius_mm().saturating_add(2 * radius_mm);
    u64::from(event.radius_mm.map_or(sight_mm, |it| it.min(sight_mm))) + ROUNDING_MM
}
