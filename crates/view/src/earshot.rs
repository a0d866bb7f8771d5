//! Whether an event is for one viewer.
//!
//! It is judged like a state: the viewer must see its object as that was when it was emitted. And the
//! object must be in the set, before the frame or after it. Another life of its id doesn't count. One that has come and
//! gone between two frames is [shown](crate::prelude) for the event's sake.
//!
//! The frame is seen from where the viewer is now, which may be far from where it was at the emission.
//! So an event is also for a viewer who has come with its object: one that had the object in its set,
//! is near it now, and has ridden with it or moved far enough to have been near it then.
//! And a viewer is always with its own avatar.

use std::cell::OnceCell;

use meridian_index::{Eye, Index};
use meridian_region::Emitted;
use meridian_world::{Bounds, HashMap, Object, ObjectId, Stamp, Threshold, Viewpoint};

use crate::{
    Bug, Key, Life, Standpoint, Step, View,
    admission::{Admission, Moves},
    event_log::Logged,
    groups::{Groups, may_be_in_sight},
    hearing::Audibility,
    key_set::KeySet,
    objects::Objects,
};

/// What rounding can add to the distance between two objects of one group.
const ROUNDING_MM: u64 = 10;

/// One viewer, once its frame's enters and leaves are decided.
pub(crate) struct Earshot<'a> {
    view: &'a View,
    objects: &'a Objects,
    index: &'a Index,
    groups: &'a Groups,
    avatar: ObjectId,
    from: &'a Viewpoint,
    /// Where it was at its last two looks, as far as that is known.
    trail: [Option<Standpoint>; 2],
    /// A planted bug.
    ignores_layers: bool,
    eye: &'a Eye,
    admission: &'a Admission,
    moves: &'a Moves,
    /// The step of its last look.
    looked: Step,
    /// An object that enters with this frame brings only the events that have come after this step.
    latecomer_until: Step,
    /// Or for a subscriber, all that it has emitted in the area after this stamp, since which that has been watched.
    watched_since: Option<Stamp>,
    lists: Lists,
    /// The brought lives that end in this frame. Few frames need them.
    ended_lives: OnceCell<HashMap<ObjectId, Life>>,
}

/// What a frame's moves say of each key.
#[derive(Default)]
struct Lists {
    enters: KeySet,
    leaves: KeySet,
    rebinds: KeySet,
    respawned: KeySet,
    /// All that has a handle, or had one before the frame.
    handles: KeySet,
}

impl<'a> Earshot<'a> {
    /// For a frame that is seen `from` an `avatar`, and follows those of the `trail`.
    #[inline]
    pub fn new(
        view: &'a View,
        (avatar, from, moves): (Key, &'a Viewpoint, &'a Moves),
        (eye, admission, looked): (&'a Eye, &'a Admission, Step),
        trail: [Option<Standpoint>; 2],
    ) -> Self {
        let View { objects, index, groups, config, now, .. } = view;
        let own = objects.entry(avatar);
        Self {
            view,
            objects,
            index,
            groups,
            avatar: own.object.id,
            ignores_layers: config.has(Bug::IgnoreLayersOfEvents),
            from,
            trail,
            eye,
            admission,
            moves,
            looked,
            latecomer_until: now.saturating_sub(config.tick()),
            watched_since: from.area.map(|_| own.source.stamp),
            lists: Lists::default(),
            ended_lives: OnceCell::new(),
        }
    }

    #[inline]
    pub fn judge(&self, logged: &Logged) -> Audibility {
        // A subscriber is promised an object's state before the events that came from that state.
        let is_subscriber = self.from.area.is_some();
        if is_subscriber && self.admission.has_unnamed(logged.id) {
            return Audibility::Undecided;
        }
        let Some(distance) = self.distance_to(logged) else { return Audibility::Unheard };
        let is_ahead = |own: &Object| own.version < logged.event.origin.version;
        if !self.has_object_of(logged) {
            self.judge_stranger(logged, distance)
        } else if is_subscriber && self.view.get(logged.id).is_some_and(is_ahead) {
            Audibility::Undecided
        } else {
            Audibility::Held(distance)
        }
    }

    /// The squared distance to an event that is in range.
    #[inline]
    pub fn distance_to(&self, logged: &Logged) -> Option<u64> {
        if logged.id == self.avatar {
            Some(0)
        } else if !self.from.allows(logged.event.layer) && !self.ignores_layers {
            None
        } else {
            self.distance_to_emission(logged).or_else(|| self.distance_to_emitter(logged))
        }
    }

    /// For an event whose emitter is in the set neither before the frame nor after it.
    #[cold]
    fn judge_stranger(&self, logged: &Logged, distance: u64) -> Audibility {
        let Logged { id, ref event, .. } = *logged;
        let is_in_range =
            self.from.sees(&event.pose, event.layer) && logged.is_in_range_of(self.from);
        if !is_in_range || id == self.avatar || self.is_old(logged) {
            return Audibility::Unheard;
        }
        // One that had gone before a client's first frame from these parts is nothing to it.
        let was_about = |then: &Standpoint| {
            self.from.area.is_some()
                || then.is_a_walk_from(self.from.place)
                || then.has_in_range(event)
                || self.has_ridden_in_range(event)
        };
        let passing = self.trail[1]
            .filter(was_about)
            .map_or(Audibility::Unheard, |_| Audibility::Passing(distance));
        let state = (event.origin.version, Life::created_at(event.origin.created(0)));
        match self
            .objects
            .last_key(id)
            .is_some_and(|it| self.view.has_seen_go(it, state, self.from))
        {
            true => passing,
            false => Audibility::Undecided,
        }
    }

    /// Whether a viewer that gets its emitter only now has come too late for an event.
    #[inline]
    fn is_old(&self, Logged { came, dated, event, .. }: &Logged) -> bool {
        let was_watched = |since| event.order.stamp > since && self.from.reaches(&event.pose);
        // After two ticks it would be past its deadline. A repeat has that long too, since it may have overtaken its original.
        let is_overdue = *dated <= self.latecomer_until.saturating_sub(self.view.config.tick());
        (is_overdue || *came <= self.latecomer_until && !self.was_there_for(event))
            && !self.watched_since.is_some_and(was_watched)
    }

    /// Whether the viewer was in range already, so that only its frame is late, as when its view has moved.
    #[cold]
    fn was_there_for(&self, event: &Emitted) -> bool {
        self.trail[1].is_some_and(|it| it.has_in_range(event)) || self.has_ridden_in_range(event)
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
        !self.view.feeds.vouch_for(self.objects.entry(key).source, logged.event.order.stamp)
    }

    /// Whether the viewer was in the emitter's group, and in range by the threshold that it had then.
    fn has_ridden_in_range(&self, event: &Emitted) -> bool {
        event.origin.riders.iter().find(|it| it.id == self.avatar).is_some_and(|rider| {
            let threshold =
                rider.threshold.map_or(self.view.threshold, |own| own.max(self.view.threshold));
            rider.distance_mm <= range_mm(event, threshold)
        })
    }

    /// Whether the viewer is in the emitter's group now, and one of its last frames was seen from within
    /// range of the emission, by the threshold of that frame.
    fn has_boarded_from_in_range(&self, key: Key, event: &Emitted) -> bool {
        let root_of = |key| self.index.upward(key).last();
        let was_in_range =
            |then: Standpoint| then.place != self.from.place && then.has_in_range(event);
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
        may_be_in_sight(group, self.from)
            && self.objects.last_key(id).is_some_and(|key| self.has_handle(key))
    }

    fn has_object_of(&self, logged: &Logged) -> bool {
        let (id, event, is_old) = (logged.id, &logged.event, self.is_old(logged));
        let is_emitter = |life: Life| life.has_emitted(event);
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
                false => self.life_under_handle(key).is_some_and(is_emitter),
            }
        };
        self.objects.last_key(id).is_some_and(is_named)
            || self.brought_life(id).is_some_and(is_emitter)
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

impl Standpoint {
    pub(crate) fn has_in_range(self, event: &Emitted) -> bool {
        match self.area {
            Some(area) => area.contains(event.pose.place),
            None => {
                event.carries(event.pose.place, self.place).is_some()
                    && self.threshold.is_visible(&event.pose, self.place)
            }
        }
    }
}

/// The farthest from its emission that a viewer with this threshold can be, and hear an event.
fn range_mm(event: &Emitted, threshold: Threshold) -> u64 {
    let Bounds { size_mm, radius_mm, .. } = event.group.unwrap_or(event.pose.into());
    let sight_mm = threshold.sight(size_mm).radius_mm().saturating_add(2 * radius_mm);
    u64::from(event.radius_mm.map_or(sight_mm, |it| it.min(sight_mm))) + ROUNDING_MM
}
