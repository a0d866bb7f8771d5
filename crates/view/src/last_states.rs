//! A subscriber has an object's state before any event that was emitted from that state.
//!
//! A frame's updates see to that for an object that stays in the set. One that leaves gets no update. But
//! each event carries its emitter's state and those of its ancestors, so a *prelude* of extra frames shows
//! what the client lacks of them. The main frame then takes the set on from there.
//!
//! A state of a later life than the client holds is a leave and an enter. The old life's events go before that,
//! and what hung from it leaves or comes off with it.
//!
//! In a fault a state may be impossible to show, for example under a parent of which the client has a later
//! version. The event is then not sent.

mod former_children;
mod members;
mod unsent;

use std::{cell::Cell, ops::Range};

use meridian_protocol::frame::{Handle, append_events};
use meridian_world::{HashMap, HashSet, Object, ObjectId, Version, Viewpoint, world_pose};

use self::{
    former_children::{News, Reservations, Showing},
    members::Members,
    unsent::{ANY_VERSION, Unsent},
};
use crate::{
    Key, Life, View, Viewer,
    admission::Moves,
    digest::SentParents,
    event_log::Logged,
    extra_frame::{ExtraFrame, Member, Name},
    hearing::Audible,
    key_set::mask_of,
};

/// So many times, an event that would carry a former child on lets the others go first.
const DEFERRALS: usize = 4;

/// Counts looks at an object or an event.
#[derive(Default)]
struct Visits(Cell<usize>);

impl Visits {
    fn add(&self, count: usize) {
        self.0.update(|it| it + count);
    }
}

/// The frames that go ahead of one subscriber's main frame.
pub(crate) struct Prelude<'a> {
    view: &'a View,
    viewer: &'a Viewer,
    from: &'a Viewpoint,
    members: Members<'a>,
    unsent: Unsent<'a>,
    /// The parents of the brought children that no frame has named.
    pinned: HashSet<ObjectId>,
    /// The newest version that the prelude has of each object.
    sent: HashMap<ObjectId, Version>,
    /// The version at which it has let each parent go.
    left: HashMap<ObjectId, Version>,
    /// The events whose own states it can't show, since those would carry a former child on, or something must go on hanging from an earlier life.
    unshown: Vec<&'a Logged>,
    reservations: Reservations,
    parts: Vec<Part<'a>>,
    /// A handle that is no key and has not been given out.
    spare: Handle,
}

/// One frame of a prelude.
#[derive(Default)]
struct Part<'a> {
    frame: ExtraFrame<'a>,
    /// The objects that it places or removes. A later state of one would alter what it shows.
    placed: HashSet<ObjectId>,
    /// Those of the objects that leave in it, and of the lives that the next one ends.
    events: Vec<&'a Logged>,
}

impl<'a> Prelude<'a> {
    /// For a viewer whose main frame has these `moves` and `events`. Its eye has the set after that frame.
    pub fn of(
        view: &'a View,
        viewer: (&'a Viewer, &'a Viewpoint),
        frame @ (_, events): (&Moves, &Audible),
        parents: &SentParents,
    ) -> Self {
        let mut first = Self::empty(view, viewer, frame, parents);
        first.show(events.iter(&view.events), std::iter::empty());
        if first.dropped() == 0 {
            return first;
        }
        let mut second = Self::empty(view, viewer, frame, parents);
        second.members.visits.add(first.visits());
        second.show(events.iter(&view.events), view.partings.landings_since(viewer.0.looked));
        second
    }

    fn empty(
        view: &'a View,
        (viewer, from): (&'a Viewer, &'a Viewpoint),
        (moves, events): (&Moves, &Audible),
        parents: &SentParents,
    ) -> Self {
        let (sent, left, unshown, reservations, parts) = Default::default();
        Self {
            view,
            viewer,
            from,
            members: Members::new(view, viewer, moves, parents),
            unsent: Unsent::new(events.iter(&view.events), from),
            pinned: viewer.admission.unnamed_parents().map(|(_, parent)| parent).collect(),
            sent,
            left,
            unshown,
            reservations,
            parts,
            spare: view.objects.key_count() as Handle,
        }
    }

    /// How often it has looked at an object or an event.
    pub fn visits(&self) -> usize {
        self.members.visits.0.get() + self.unsent.visits.0.get()
    }

    /// How many events are not sent, since neither their own states nor later ones could be shown.
    pub fn dropped(&self) -> usize {
        self.unshown.iter().filter(|it| !self.has_state_of(it) && !self.has_sent(it)).count()
    }

    /// Whether an event may be sent, and the prelude has not done that.
    pub fn is_for_main_frame(&self, logged: &Logged) -> bool {
        self.has_state_of(logged) && !self.has_sent(logged)
    }

    /// Whether an event has gone with its emitter's leave. Nothing may bring the emitter back for it.
    fn has_sent(&self, logged: &Logged) -> bool {
        !self.unsent.has(logged)
    }

    /// Whether the client will have the state that an event came from, or a later one, by the main frame's end.
    fn has_state_of(&self, logged: &Logged) -> bool {
        let life = self.members.staying_key(logged.id).map(|key| self.view.objects.life(key));
        life.is_some_and(|it| it.has_emitted(&logged.event)) || self.holds_state_of(logged)
    }

    /// Whether it has that already.
    fn holds_state_of(&self, Logged { id, event, .. }: &Logged) -> bool {
        self.members.get(*id).is_some_and(|it| it.life.has_emitted(event))
            && self.version_held(*id).unwrap_or_default() >= event.origin.version
    }

    /// The unsent events of a member whose states the client has already.
    fn events_with_held_states(&self, id: ObjectId) -> impl Iterator<Item = &'a Logged> {
        let life = self.members.get(id).map_or(Version(u64::MAX), |it| it.life.0);
        let events = self.unsent.of(id, life..=self.version_held(id).unwrap_or_default());
        events.filter(|it| self.holds_state_of(it))
    }

    /// Shows the states that the client lacks for these `events`, and before each the `landings` that came before it.
    fn show(
        &mut self,
        events: impl Iterator<Item = &'a Logged>,
        landings: impl Iterator<Item = &'a Logged>,
    ) {
        let lacking = Vec::from_iter(events.filter(|it| !self.has_state_of(it)));
        let last = lacking.iter().map(|it| it.event.order.stamp).max();
        let all = landings.filter(|it| Some(it.event.order.stamp) <= last).chain(lacking);
        let mut lines =
            Vec::from_iter(all.filter_map(|it| Some((it, it.event.origin.line.whole()?))));
        // Repeats come object by object, and the versions of a common root must rise.
        lines.sort_by_key(|(it, line)| {
            (it.event.order.stamp, line.last().map(|root| root.version), it.partings_before)
        });
        lines.iter().for_each(|(_, line)| self.reserve(line));
        for round in 0..=DEFERRALS {
            let mut deferred = HashSet::default();
            lines.retain(|&(logged, line)| {
                let waits = round < DEFERRALS
                    && (line.iter().any(|it| deferred.contains(&it.id))
                        || self.from.reaches(&logged.event.pose)
                            && !self.news_of_former_children((logged, line)).held_back.is_empty());
                if waits {
                    deferred.extend(line.iter().map(|it| it.id));
                } else {
                    self.release(line);
                    self.show_one((logged, line));
                }
                waits
            });
        }
    }

    fn show_one(&mut self, (logged, line): Showing<'a>) {
        let is_needless = match logged.is_silent {
            true => {
                self.members.get(logged.id).is_none_or(|it| it.parent.is_none())
                    || self.version_held(logged.id) >= Some(logged.event.origin.version)
            }
            false => self.has_state_of(logged) || self.has_sent(logged),
        };
        if is_needless {
            return;
        } else if !self.may_show(logged, line) {
            return self.take_out_if_landed_outside((logged, line));
        }
        let former_parent = |it: &Object| {
            self.members.parent_of(it.id).filter(|&old| it.data.parent() != Some(old))
        };
        let mut former_parents = Vec::from_iter(line.iter().filter_map(former_parent));
        let lives = (0..).map(|level| Life::created_at(logged.event.origin.created(level)));
        let states = Vec::from_iter(line.iter().zip(lives));
        if !self.make_way_for((logged, line)) || !self.end_earlier_lives(&states) {
            self.unshown.extend((!logged.is_silent).then_some(logged));
            return;
        }
        let news = self.news_of_former_children((logged, line));
        former_parents.extend(news.ids.iter().filter_map(|id| self.members.parent_of(*id)));
        self.send_line(&states, &news, &former_parents);
        self.send_news(&news);
        former_parents.into_iter().for_each(|id| self.let_go(id));
        if !self.from.reaches(&logged.event.pose) {
            // The emitter is shown only for what hangs from it, which must still do so after the frame.
            self.hold_in_frame(Vec::from_iter(self.members.children_of(logged.id)));
        }
    }

    /// A child that has landed outside the area leaves, though it may be back by the main frame.
    fn take_out_if_landed_outside(&mut self, (logged, line): Showing<'a>) {
        let Logged { id, ref event, is_silent, .. } = *logged;
        // A state from before the client's is no cause.
        let is_recent =
            |it: &Object| self.version_held(it.id) == Some(it.version) || self.is_news(it, logged);
        let is_outside = is_silent && !self.from.reaches(&event.pose) && line.iter().all(is_recent);
        if is_outside && !self.members.has_children(id) && !self.is_pinned(id) {
            self.take_out(id, event.origin.version);
        }
    }

    /// Has a member leave in a new frame, since it was outside the area at this `version`.
    fn take_out(&mut self, id: ObjectId, version: Version) {
        self.parts.push(Part::default());
        self.send_camera();
        let parent = self.remove_with_events(id).and_then(|it| it.parent);
        self.left.insert(id, version);
        if let Some(parent) = parent {
            self.let_go(parent);
        }
    }

    fn version_held(&self, id: ObjectId) -> Option<Version> {
        let before = || self.viewer.sent_versions.get(id);
        self.sent.get(&id).copied().or_else(before).filter(|_| self.members.has(id))
    }

    /// Whether a member would still carry something that is in the set for its own sake, if this `line` were shown.
    /// What hung from it may have become its parent.
    fn keeps_a_reason(&self, id: ObjectId, showing @ (logged, line): Showing) -> bool {
        let mut staying = self.members.children_of(id).filter(|&child| {
            line.iter().all(|it| it.id != child)
                && !self.has_come_off(child, logged.partings_before)
        });
        staying.any(|child| {
            !self.members.has_children(child)
                || self.is_in_area(child)
                || self.keeps_a_reason(child, showing)
        })
    }

    fn is_in_area(&self, id: ObjectId) -> bool {
        let View { groups, objects, index, .. } = self.view;
        let last_seen = objects.last_key(id).and_then(|key| groups.last_seen(key, objects, index));
        last_seen.is_some_and(|(pose, _)| self.from.reaches(&pose))
    }

    fn may_show(&self, logged: &Logged, line: &[Object]) -> bool {
        let is_held =
            self.members.get(logged.id).is_some_and(|it| it.life.has_emitted(&logged.event));
        (self.from.reaches(&logged.event.pose)
            || is_held && self.keeps_a_reason(logged.id, (logged, line)))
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
        match (self.version_held(state.id), self.members.get(state.id).map(|it| it.name)) {
            (Some(held), _) => held < state.version,
            (None, Some(Name::Handle(_))) => false,
            (None, Some(Name::Position(_))) => stamp > hearing.shown_before(),
            (None, None) if self.left.contains_key(&state.id) => {
                self.left[&state.id] <= state.version
            }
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
        last.version >= state.version && (is_gone || self.members.stays(state.id))
    }

    /// Begins a frame in which these `states` can take the place of earlier lives, if the client has any. Returns
    /// whether that can be done.
    fn end_earlier_lives(&mut self, states: &[(&'a Object, Life)]) -> bool {
        let is_later = |(state, life): &&(&Object, Life)| {
            self.members.get(state.id).is_some_and(|it| it.life.is_before(life.0))
        };
        let mut leaving = Vec::from_iter(states.iter().filter(is_later).map(|(it, _)| it.id));
        let (replaced, mut freed, mut next) = (leaving.len(), Vec::new(), 0);
        while let Some(&parent) = leaving.get(next) {
            next += 1;
            if self.is_pinned(parent) {
                return false;
            }
            for child in
                self.members.children_of(parent).filter(|&id| states.iter().all(|it| it.0.id != id))
            {
                if self.unsent.of(child, ANY_VERSION).rev().any(|it| !self.has_state_of(it)) {
                    return false;
                }
                let lives_on = |&key: &Key| !self.is_outlived(key);
                match self.members.staying_key(child).filter(lives_on) {
                    None => leaving.push(child),
                    Some(key) if self.is_only_put_down(key) => freed.push(key),
                    Some(_) => return false,
                }
            }
        }
        if replaced == 0 {
            return true;
        }
        let due = leaving.iter().flat_map(|&id| self.events_with_held_states(id)).collect();
        self.send_alone(due);
        self.parts.push(Part::default());
        leaving[replaced..].iter().for_each(|&id| _ = self.remove(id));
        freed.into_iter().for_each(|key| self.send_mirrored(key));
        true
    }

    /// Adds a frame with nothing but these `events`, and says whether there were any.
    fn send_alone(&mut self, events: Vec<&Logged>) -> bool {
        if events.is_empty() {
            return false;
        }
        self.parts.push(Part { events: self.unsent.take(events), ..Part::default() });
        self.send_camera();
        true
    }

    /// Whether a member now stands on its own, in the life that the client has.
    fn is_only_put_down(&self, key: Key) -> bool {
        self.view.objects.entry(key).object.data.parent().is_none() && !self.is_outlived(key)
    }

    /// Whether the client has an earlier life of an object than the mirror does.
    fn is_outlived(&self, key: Key) -> bool {
        let objects = &self.view.objects;
        let member = self.members.get(objects.entry(key).object.id);
        member.is_some_and(|it| it.life.is_before(objects.created(key)))
    }

    fn is_pinned(&self, id: ObjectId) -> bool {
        self.pinned.contains(&id)
    }

    fn send_line(
        &mut self,
        states: &[(&'a Object, Life)],
        news: &News,
        former_parents: &[ObjectId],
    ) {
        let lacking = states.iter().filter(|(it, _)| self.version_held(it.id) != Some(it.version));
        let may_leave = former_parents.iter().flat_map(|&id| self.members.upward(id));
        let changing = lacking.map(|(it, _)| it.id).chain(news.ids.iter().copied());
        let is_altered = changing.chain(may_leave).any(|id| self.is_placed(id));
        if self.parts.is_empty() || is_altered {
            self.parts.push(Part::default());
        }
        for &(state, life) in states {
            if self.version_held(state.id) < Some(state.version) {
                self.send(state, life);
            }
        }
        self.send_camera();
        self.hold_in_frame(states.iter().map(|(it, _)| it.id));
    }

    /// Every frame is seen from the camera as it is now.
    fn send_camera(&mut self) {
        let objects = &self.view.objects;
        let camera = objects.find(self.viewer.avatar, None);
        if let Some(key) = camera.filter(|&key| self.lacks_camera(&objects.entry(key).object)) {
            self.send_mirrored(key);
        }
    }

    fn is_placed(&self, id: ObjectId) -> bool {
        self.parts.last().is_some_and(|part| part.placed.contains(&id))
    }

    fn hold_in_frame(&mut self, ids: impl IntoIterator<Item = ObjectId>) {
        if let Some(part) = self.parts.last_mut() {
            part.placed.extend(ids);
        }
    }

    fn lacks_camera(&self, camera: &Object) -> bool {
        match (self.version_held(camera.id), self.members.get(camera.id).map(|it| it.name)) {
            (Some(held), _) => held != camera.version,
            (None, Some(Name::Handle(key))) => {
                self.view.objects.entry(key).history.changed > self.viewer.looked
            }
            (None, _) => true,
        }
    }

    fn send_mirrored(&mut self, key: Key) {
        self.send(&self.view.objects.entry(key).object, self.view.objects.life(key));
    }

    fn send(&mut self, state: &'a Object, life: Life) {
        self.spare += 1;
        let handle = self.members.staying_key(state.id).unwrap_or(self.spare);
        let Some(Part { frame, .. }) = self.parts.last_mut() else { return };
        let mut member = self.members.get(state.id);
        if let Some(old) = member.take_if(|it| it.life.is_before(life.0)) {
            frame.remove(state.id, old, self.view.digest_key);
        }
        self.members
            .insert(state.id, frame.send((state, life), member, handle, self.view.digest_key));
        self.sent.insert(state.id, state.version);
    }

    /// Has a member leave in the last frame.
    fn remove(&mut self, id: ObjectId) -> Option<Member> {
        self.left.extend(self.version_held(id).map(|version| (id, version)));
        let (member, part) = self.members.remove(id).zip(self.parts.last_mut())?;
        part.frame.remove(id, member, self.view.digest_key);
        part.placed.insert(id);
        Some(member)
    }

    /// A parent that is in the set only for one child's sake must leave in the frame in which that comes off.
    /// It enters again if it is needed later. Unless the main frame has it, its events go with it.
    fn let_go(&mut self, id: ObjectId) {
        // No state may follow a leave unless it is at least as new as the leave's cause.
        let is_shown_inside = |it: &Logged| !self.has_state_of(it) && self.puts_inside(it, id);
        if self.is_in_area(id)
            || self.is_placed(id)
            || self.members.has_children(id)
            || self.is_pinned(id)
            || self.unsent.carrying(id).any(is_shown_inside)
        {
            return;
        }
        if let Some(parent) = self.remove_with_events(id).and_then(|it| it.parent) {
            self.let_go(parent);
        }
    }

    /// Has a member leave in the last frame, with those of its events that the main frame then can't have.
    fn remove_with_events(&mut self, id: ObjectId) -> Option<Member> {
        let life = self.members.staying_key(id).map(|key| self.view.objects.life(key));
        let is_due = |it: &&Logged| !life.is_some_and(|life| life.has_emitted(&it.event));
        let due = Vec::from_iter(self.events_with_held_states(id).filter(is_due));
        let (member, part) = self.remove(id).zip(self.parts.last_mut())?;
        part.events.extend(self.unsent.take(due));
        Some(member)
    }

    /// Whether the states that came with an event have `id` inside the area, and are no older than the client's.
    fn puts_inside(&self, logged: &Logged, id: ObjectId) -> bool {
        let line = logged.event.origin.line.whole().unwrap_or_default();
        let is_recent =
            |it: &&Object| self.version_held(it.id).is_none_or(|held| held <= it.version);
        let find = |id| line.iter().find(|it| it.id == id).filter(is_recent);
        let pose = find(id).and_then(|it| world_pose(it, &self.view.land, find));
        pose.is_some_and(|it| self.from.reaches(&it))
    }

    /// Appends its frames, and notes in `frames` where each is, with the digest after it.
    pub fn write(&self, frames: &mut Vec<(Range<usize>, u64)>, out: &mut Vec<u8>) {
        let Some(camera) = self.view.get(self.viewer.avatar) else { return };
        let mut digest = self.viewer.digest;
        for Part { frame, events, .. } in &self.parts {
            let start = frame.write(camera, self.viewer.values(), &mut digest, out).start;
            if !events.is_empty() {
                append_events(events.iter().map(|it| (it.id, &*it.event.payload)), 0, out);
            }
            frames.push((start..out.len(), digest));
        }
    }

    /// Leaves to the main frame only what is still to do. Returns the digest of the enters that it loses, less
    /// that of those that it gains.
    pub fn take_out_of(&self, moves: &mut Moves, updates: &mut [Vec<Key>; 2]) -> u64 {
        let object = |key: Key| &self.view.objects.entry(key).object;
        let digest_of = |enters: &[Key]| {
            enters
                .iter()
                .map(|&key| self.view.digest_key.terms(object(key)))
                .fold(0, u64::wrapping_add)
        };
        let is_member = |key: &Key| self.members.has(object(*key).id);
        let is_untouched = |key: &Key| is_member(key) && !self.sent.contains_key(&object(*key).id);
        let Viewer { eye, .. } = self.viewer;
        let seen = || eye.seen().iter().map(|slot| eye.key(slot));
        let may_enter = self.members.may_enter();
        let enters = seen().filter(|key| may_enter.contains(*key as usize) && !is_member(key));
        let planned = std::mem::replace(&mut moves.enters, enters.collect());
        let digest = digest_of(&planned).wrapping_sub(digest_of(&moves.enters));
        moves.rebinds.retain(|(_, key, _)| is_untouched(key));
        updates.iter_mut().chain([&mut moves.restated]).for_each(|keys| keys.retain(is_untouched));
        (moves.drops, moves.leaves) = Default::default();
        let altered = self.members.altered().filter_map(|(id, _)| self.members.staying_key(id));
        let suspects = mask_of(altered.chain(moves.respawned.drain(..)));
        moves
            .respawned
            .extend(seen().filter(|&it| suspects.contains(it as usize) && self.is_outlived(it)));
        for (id, member) in self.members.altered() {
            match (member.name, self.members.stays(id)) {
                (Name::Position(position), false) => moves.drops.push(position),
                (Name::Handle(handle), false) => moves.leaves.push(handle),
                (Name::Handle(key), true)
                    if self.sent.get(&id).is_some_and(|it| *it != object(key).version) =>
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
