//! A subscriber has an object's state before any event that was emitted from that state.
//!
//! A frame's updates see to that for an object that stays in the set. One that leaves gets no update,
//! so its state is kept with the event, and is sent in a frame just ahead of the one that has both.
//! One that a new view would drop is rebound with that state instead, and leaves in a frame just behind.

use std::{iter, ops::Range};

use meridian_protocol::frame::{Carry, Rebind, Writer};
use meridian_world::{HashMap, HashSet, Layer, Object, ObjectId, Place, Stamp, Version};

use crate::{
    DigestKey, Key, Step, View, Viewer, admission::Moves, digest::SentParents, event_log::Logged,
};

/// An emitter and all that it hung from, as they were when its event came.
#[derive(Debug, Default)]
pub(crate) struct LastStates {
    /// The emitter comes first. There are none if the mirror couldn't place it.
    line: Vec<LastState>,
    /// Where they put the emitter in the world.
    place: Place,
    /// A stamp at which the emitter was so.
    as_of: Stamp,
}

/// An object, with the step in which it came to be so.
#[derive(Debug)]
struct LastState {
    key: Key,
    object: Object,
    changed: Step,
}

/// The frames that go ahead of one subscriber's next.
#[derive(Default)]
pub(crate) struct Prelude<'a> {
    frames: Vec<Vec<&'a LastState>>,
    /// The newest version of each object in them.
    sent: HashMap<Key, Version>,
    /// The objects of the last frame, and all that they hang from.
    in_last_frame: HashSet<Key>,
}

impl View {
    /// The states to keep with an event of `id` at `stamp`. `unpublished` is one that its region may never tell of.
    pub(crate) fn last_states(
        &self,
        id: ObjectId,
        unpublished: Option<Object>,
        stamp: Stamp,
    ) -> LastStates {
        let is_seen =
            |&key: &Key| self.has_true_place(key) && self.index.layer(key) != Layer::CAMERA;
        let Some(key) = self.objects.find(id, None).filter(is_seen) else {
            return LastStates::default();
        };
        let is_newer = |it: &Object| {
            it.version > self.objects.entry(key).object.version
                && it.data.extras().layer != Layer::CAMERA
        };
        if let Some(object) = unpublished.filter(is_newer) {
            let (place, changed) = (object.pose.place, self.now + 1);
            return LastStates {
                line: vec![LastState { key, object, changed }],
                place,
                as_of: stamp,
            };
        }
        let state = |key| {
            let entry = self.objects.entry(key);
            LastState { key, object: entry.object.clone(), changed: entry.history.changed }
        };
        let place = self.objects.placed(key, &self.index).unwrap_or_default().place;
        let as_of = self.objects.entry(key).source.stamp;
        LastStates { line: self.index.upward(key).map(state).collect(), place, as_of }
    }

    /// Takes out of a subscriber's drops those that have emitted from a state which it lacks.
    pub(crate) fn keep_for_last_states<'a>(
        &self,
        viewer: &Viewer,
        moves: &mut Moves,
        events: impl Iterator<Item = &'a Logged>,
    ) -> Vec<Rebind<'a>> {
        let area = self.get(viewer.avatar).and_then(|it| it.data.extras().area);
        let Some(area) = area.filter(|_| !moves.drops.is_empty()) else { return Vec::new() };
        let mut newest = HashMap::default();
        for Logged { id, event, states: LastStates { line, place, as_of }, .. } in events {
            // A child's parent may be leaving too. And the client may have a later state than an old one.
            if let [LastState { key, object, .. }] = &line[..]
                && object.data.extras().layer == event.layer
                && area.contains(*place)
                && *as_of > viewer.hearing.listened_before()
            {
                newest.insert(*id, (*key, object));
            }
        }
        let (mut kept, mut ids) = (Vec::new(), moves.dropped_ids.iter());
        moves.drops.retain(|&position| {
            let Some(&(handle, object)) = ids.next().and_then(|id| newest.get(id)) else {
                return true;
            };
            kept.push(Rebind { position, handle, object, carry: Carry::StateAndData });
            false
        });
        kept
    }

    /// What a subscriber lacks of the states that `events` came from, for the emitters that leave.
    pub(crate) fn prelude<'a>(
        &self,
        viewer: &Viewer,
        (moves, sent): (&Moves, &SentParents),
        events: impl Iterator<Item = &'a Logged>,
    ) -> Prelude<'a> {
        let mut prelude = Prelude::default();
        let area = self.get(viewer.avatar).and_then(|it| it.data.extras().area);
        let Some(area) = area.filter(|_| !moves.leaves.is_empty()) else { return prelude };
        let mut events = events.map(|it| &it.states).filter(|it| !it.line.is_empty()).peekable();
        if events.peek().is_none() {
            return prelude;
        }
        let [leaving, held] = moves.leaving_and_held_before(&viewer.eye);
        // A parent that is in the set only for one child's sake must leave in the frame in which that comes off.
        let is_outside = |key| {
            let seen = self.groups.last_seen(key, &self.objects, &self.index);
            seen.is_none_or(|(pose, _)| !area.contains(pose.place))
        };
        let may_strand_a_parent = |it: &LastState| {
            let old = sent.parent(it.key).filter(|&old| Some(old) != it.object.data.parent());
            let old = old.and_then(|id| self.objects.last_key(id));
            old.is_some_and(|key| leaving.contains(key as usize) && is_outside(key))
        };
        for LastStates { line, place, .. } in events {
            if leaving.contains(line[0].key as usize)
                && line.iter().all(|it| held.contains(it.key as usize))
                && area.contains(*place)
                && !line.iter().any(may_strand_a_parent)
            {
                prelude.add(line, viewer.looked);
            }
        }
        prelude
    }
}

impl<'a> Prelude<'a> {
    /// Adds what the client lacks of one `line`. It has all that was there by step `looked`.
    fn add(&mut self, line: &'a [LastState], looked: Step) {
        let is_lacking = |it: &&LastState| {
            it.changed > looked && self.sent.get(&it.key) < Some(&it.object.version)
        };
        let states = Vec::from_iter(line.iter().filter(is_lacking));
        if states.is_empty() {
            return;
        }
        // A later state of one of its objects would move what the last frame shows.
        if self.frames.is_empty() || states.iter().any(|it| self.in_last_frame.contains(&it.key)) {
            self.frames.push(Vec::new());
            self.in_last_frame.clear();
        }
        self.in_last_frame.extend(line.iter().map(|it| it.key));
        self.sent.extend(states.iter().map(|it| (it.key, it.object.version)));
        self.frames.last_mut().into_iter().for_each(|frame| frame.extend(&states));
    }

    pub fn is_empty(&self) -> bool {
        self.sent.is_empty()
    }

    /// Whether it has this very version, which must then not be sent again.
    pub fn has(&self, key: Key, version: Version) -> bool {
        self.sent.get(&key) == Some(&version)
    }

    /// Appends its frames, and returns where each is. They are seen from the `camera` as it is now, so
    /// the first has that too if the client `lacks_camera`.
    pub fn write(
        &self,
        viewer: &Viewer,
        (camera, lacks_camera): ((Key, &Object), bool),
        out: &mut Vec<u8>,
    ) -> impl Iterator<Item = Range<usize>> {
        let mut first = lacks_camera.then_some(camera);
        let write = move |states: &Vec<&LastState>| {
            let (start, camera_too) = (out.len(), first.take());
            let restated =
                Vec::from_iter(states.iter().map(|it| (it.key, &it.object)).chain(camera_too));
            let mut writer = Writer::new(out, camera.1.version, viewer.features)
                .for_viewer(camera.1.id)
                .drops(&[])
                .leaves(&[])
                .rebinds_and_restatements(iter::empty(), restated.into_iter())
                .enters(iter::empty())
                .updates(0);
            if camera_too.is_some() {
                writer.settings(&camera.1.data.extras().settings);
            }
            start..out.len()
        };
        self.frames.iter().map(write)
    }

    /// The client's digest after each frame, if it is `digest` before them. A state may have another parent.
    pub fn digests(&self, mut digest: u64, key: DigestKey, sent: &SentParents) -> Vec<u64> {
        let mut links = HashMap::default();
        let after = |states: &Vec<&LastState>| {
            for LastState { key: handle, object, .. } in states {
                let new = key.link(object.id, object.data.parent());
                let old = links.insert(*handle, new).unwrap_or_else(|| sent.link(*handle));
                digest = digest.wrapping_add(new).wrapping_sub(old);
            }
            digest
        };
        self.frames.iter().map(after).collect()
    }
}
