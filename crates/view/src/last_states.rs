//! A subscriber has an object's state before any event that was emitted from that state.
//!
//! A frame's updates see to that for an object that stays in the set. One that leaves gets no update. But
//! each event carries its emitter's state and those of its ancestors, so a *prelude* of extra frames shows
//! what the client lacks of them. The main frame then takes the set on from there.
//!
//! In a fault a state may be impossible to show, for example under a parent of which the client has a later
//! version. The event is then not sent.

use std::ops::Range;

use meridian_protocol::frame::Handle;
use meridian_world::{HashMap, HashSet, Object, ObjectId, Version, Viewpoint};

use crate::{
    Key, View, Viewer,
    admission::Moves,
    digest::SentParents,
    event_log::Logged,
    extra_frame::{ExtraFrame, Member, Name},
};

/// The frames that go ahead of one subscriber's main frame.
pub(crate) struct Prelude<'a> {
    view: &'a View,
    viewer: &'a Viewer,
    from: &'a Viewpoint,
    /// The client's set as the prelude has left it so far.
    members: HashMap<ObjectId, Member>,
    /// The set after the main frame.
    staying: HashSet<ObjectId>,
    /// The newest version that the prelude has of each object.
    sent: HashMap<ObjectId, Version>,
    /// Its frames, each with the objects that it places. A later state of one would move what it shows.
    frames: Vec<(ExtraFrame<'a>, HashSet<ObjectId>)>,
    /// A handle that is no key and has not been given out.
    spare: Handle,
}

impl<'a> Prelude<'a> {
    /// For a viewer whose main frame has these `moves`. Its eye has the set after that frame.
    pub fn new(
        view: &'a View,
        viewer: &'a Viewer,
        from: &'a Viewpoint,
        moves: &Moves,
        parents: &SentParents,
    ) -> Self {
        let id_of = |key: Key| view.objects.entry(key).object.id;
        let staying = viewer.eye.seen().iter().map(|slot| viewer.eye.key(slot));
        let staying = Vec::from_iter(staying);
        let mut members = HashMap::default();
        for &key in staying.iter().chain(&moves.leaves) {
            members.insert(
                id_of(key),
                Member { name: Name::Handle(key), parent: parents.parent(key) },
            );
        }
        moves.enters.iter().for_each(|&key| _ = members.remove(&id_of(key)));
        let brought_parents = HashMap::from_iter(moves.named_children.iter().copied());
        let rebound = moves.rebinds.iter().map(|&(position, key, _)| (id_of(key), position));
        let dropped = moves.dropped_ids.iter().copied().zip(moves.drops.iter().copied());
        let by_position = rebound.chain(dropped).map(|(id, it)| (id, Name::Position(it)));
        let released = moves.released.iter().map(|&(id, handle)| (id, Name::Handle(handle)));
        for (id, name) in by_position.chain(released) {
            members.insert(id, Member { name, parent: brought_parents.get(&id).copied() });
        }
        let staying = staying.into_iter().map(id_of).collect();
        let (sent, frames, spare) =
            (HashMap::default(), Vec::new(), view.objects.key_count() as Handle);
        Self { view, viewer, from, members, staying, sent, frames, spare }
    }

    /// Whether the client will have the state that an event came from, or a later one, by the main frame's end.
    pub fn has_state_of(&self, Logged { id, event, .. }: &Logged) -> bool {
        self.staying.contains(id)
            || self.version_held(*id).unwrap_or_default() >= event.origin.version
    }

    /// Shows the states that the client lacks for these `events`.
    pub fn show(&mut self, events: impl Iterator<Item = &'a Logged> + Clone) {
        let emitters = HashSet::from_iter(events.clone().map(|it| it.id));
        let lacking = events.filter(|it| !self.has_state_of(it));
        let mut lines =
            Vec::from_iter(lacking.filter_map(|it| Some((it, it.event.origin.line.whole()?))));
        // Repeats come object by object, and the versions of a common root must rise.
        lines
            .sort_by_key(|(it, line)| (it.event.order.stamp, line.last().map(|root| root.version)));
        for (at, &(logged, line)) in lines.iter().enumerate() {
            if self.has_state_of(logged) || !self.may_show(logged, line) {
                continue;
            }
            let former_parents =
                Vec::from_iter(line.iter().filter_map(|it| self.members.get(&it.id)?.parent));
            self.send_line(line);
            if !self.from.reaches(&logged.event.pose) {
                // The emitter is shown only for what hangs from it, which must still do so after the frame.
                self.hold_in_frame(Vec::from_iter(self.children_of(logged.id)));
            }
            let is_needed = |id| {
                emitters.contains(&id)
                    || lines[at..].iter().any(|(_, line)| line.iter().any(|it| it.id == id))
            };
            former_parents.into_iter().for_each(|id| self.let_go(id, &is_needed));
        }
    }

    fn version_held(&self, id: ObjectId) -> Option<Version> {
        let before = || self.viewer.sent_versions.get(id);
        self.sent.get(&id).copied().or_else(before).filter(|_| self.members.contains_key(&id))
    }

    fn children_of(&self, id: ObjectId) -> impl Iterator<Item = ObjectId> {
        self.members.iter().filter(move |(_, it)| it.parent == Some(id)).map(|(&child, _)| child)
    }

    fn has_children(&self, id: ObjectId) -> bool {
        self.children_of(id).next().is_some()
    }

    fn may_show(&self, logged: &Logged, line: &[Object]) -> bool {
        // A child of the emitter's may have become its parent.
        let stays_below = |child| line.iter().all(|it| it.id != child);
        (self.from.reaches(&logged.event.pose) || self.children_of(logged.id).any(stays_below))
            && line.iter().all(|it| {
                self.version_held(it.id) == Some(it.version)
                    || self.is_news(it, logged) && self.is_followed_up(it)
            })
    }

    /// Whether the client has never had a later version than this `state`, which came with an event.
    fn is_news(&self, state: &Object, logged: &Logged) -> bool {
        let Viewer { admission, hearing, .. } = self.viewer;
        let stamp = logged.event.order.stamp;
        // While an event waits, frames go out with what has come after it.
        let is_fresh = logged.is_fresh && logged.came > self.viewer.looked;
        match (self.version_held(state.id), self.members.get(&state.id).map(|it| it.name)) {
            (Some(held), _) => held < state.version,
            (None, Some(Name::Handle(_))) => false,
            (None, Some(Name::Position(_))) => stamp > hearing.shown_before(),
            (None, None) => {
                (is_fresh || stamp > hearing.listened)
                    && stamp > hearing.shown
                    && !admission.has_unnamed(state.id)
            }
        }
    }

    /// Whether the main frame can go on from this `state`: to one that is no older, or to a leave that has a cause.
    fn is_followed_up(&self, state: &Object) -> bool {
        let View { objects, index, .. } = self.view;
        let Some(key) = objects.last_key(state.id) else { return false };
        let last = objects.observe_key(key, index);
        let is_gone =
            !last.is_visible(self.from) && (last.pose.is_some() || objects.is_removed(key));
        last.version >= state.version && (is_gone || self.staying.contains(&state.id))
    }

    fn send_line(&mut self, line: &'a [Object]) {
        let lacking =
            Vec::from_iter(line.iter().filter(|it| self.version_held(it.id) != Some(it.version)));
        if self
            .frames
            .last()
            .is_none_or(|(_, placed)| lacking.iter().any(|it| placed.contains(&it.id)))
        {
            self.frames.push(Default::default());
        }
        // Every frame is seen from the camera as it is now.
        let camera = self.view.get(self.viewer.avatar).filter(|it| self.lacks_camera(it));
        lacking.into_iter().chain(camera).for_each(|it| self.send(it));
        self.hold_in_frame(line.iter().map(|it| it.id));
    }

    fn hold_in_frame(&mut self, ids: impl IntoIterator<Item = ObjectId>) {
        if let Some((_, placed)) = self.frames.last_mut() {
            placed.extend(ids);
        }
    }

    fn lacks_camera(&self, camera: &Object) -> bool {
        match (self.version_held(camera.id), self.members.get(&camera.id).map(|it| it.name)) {
            (Some(held), _) => held != camera.version,
            (None, Some(Name::Handle(key))) => {
                self.view.objects.entry(key).history.changed > self.viewer.looked
            }
            (None, _) => true,
        }
    }

    fn send(&mut self, state: &'a Object) {
        let Some((frame, _)) = self.frames.last_mut() else { return };
        let key = self.view.objects.last_key(state.id).filter(|_| self.staying.contains(&state.id));
        self.spare += 1;
        let (member, handle) = (self.members.get(&state.id).copied(), key.unwrap_or(self.spare));
        self.members.insert(state.id, frame.send(state, member, handle, self.view.digest_key));
        self.sent.insert(state.id, state.version);
    }

    /// A parent that is in the set only for one child's sake must leave in the frame in which that comes off.
    fn let_go(&mut self, id: ObjectId, is_needed: &impl Fn(ObjectId) -> bool) {
        let is_placed = self.frames.last().is_some_and(|(_, placed)| placed.contains(&id));
        let View { groups, objects, index, .. } = self.view;
        let last_seen = objects.last_key(id).and_then(|key| groups.last_seen(key, objects, index));
        let is_in_area = last_seen.is_some_and(|(pose, _)| self.from.reaches(&pose));
        if self.staying.contains(&id)
            || is_in_area
            || is_placed
            || is_needed(id)
            || self.has_children(id)
        {
            return;
        }
        let Some((member, (frame, _))) = self.members.remove(&id).zip(self.frames.last_mut())
        else {
            return;
        };
        frame.remove(id, member, self.view.digest_key);
        member.parent.into_iter().for_each(|parent| self.let_go(parent, is_needed));
    }

    /// Appends its frames, and notes in `frames` where each is, with the digest after it.
    pub fn write(&self, frames: &mut Vec<(Range<usize>, u64)>, out: &mut Vec<u8>) {
        let Some(camera) = self.view.get(self.viewer.avatar) else { return };
        let mut digest = self.viewer.digest;
        for (frame, _) in &self.frames {
            let range = frame.write(camera, self.viewer.features, &mut digest, out);
            frames.push((range, digest));
        }
    }

    /// Leaves to the main frame only what is still to do. Returns the digest of the enters that it loses.
    pub fn take_out_of(&self, moves: &mut Moves, updates: &mut [Vec<Key>; 2]) -> u64 {
        let object = |key: Key| &self.view.objects.entry(key).object;
        let is_untouched = |key: &Key| !self.sent.contains_key(&object(*key).id);
        let entered = moves.enters.extract_if(.., |key| !is_untouched(key));
        let digest =
            entered.map(|key| self.view.digest_key.terms(object(key))).fold(0, u64::wrapping_add);
        moves.rebinds.retain(|(_, key, _)| is_untouched(key));
        updates.iter_mut().chain([&mut moves.restated]).for_each(|keys| keys.retain(is_untouched));
        (moves.drops, moves.leaves, moves.released) = Default::default();
        for (id, member) in &self.members {
            match (member.name, self.staying.contains(id)) {
                (Name::Position(position), false) => moves.drops.push(position),
                (Name::Handle(handle), false) => moves.leaves.push(handle),
                (Name::Handle(key), true)
                    if self.sent.get(id).is_some_and(|it| *it != object(key).version) =>
                {
                    moves.restated.push(key)
                }
                (_, true) => {}
            }
        }
        [&mut moves.drops, &mut moves.leaves, &mut moves.restated]
            .into_iter()
            .for_each(|it| it.sort_unstable());
        digest
    }
}
