//! The extra frames that show an event's emitter, where the main frame would not.
//!
//! An event comes after its emitter has entered, and a subscriber has the state that it came from. But a main frame has
//! only newest states, and the emitter may have gone by then, or have come and gone. Each event carries its emitter's state
//! and those of its ancestors, so a *prelude* replays those *moments* in the order of their commits. The main frame then
//! takes the set on from there.
//!
//! `history` has the moments, `versions` says which states may be shown, and `plan` what must be shown with them.
//!
//! A state of a later life than the client holds is a leave and an enter. The old life's events go before that.
//!
//! A moment may have no frame that fits it, as when the client has a child on one of the emitter's ancestors, and that child
//! was on its way elsewhere just then. The emitter is then hung from the earlier states that the client has. If it has a
//! later one, as it may in a fault, the event is dropped.

mod history;
mod members;
mod plan;
mod unsent;
mod versions;

use std::ops::Range;

use meridian_index::Mask;
use meridian_protocol::frame::append_events;
use meridian_world::{EventOrder, HashMap, HashSet, Object, ObjectId, Version, Viewpoint};

use self::{
    history::{History, Moment},
    members::Members,
    plan::{Fate, Hindrance, Plan},
    unsent::{Numbered, Unsent},
    versions::Standing,
};
use crate::{
    Key, Life, Standpoint, Step, View, Viewer,
    admission::Moves,
    digest::SentParents,
    event_log::Logged,
    extra_frame::{ExtraFrame, Name},
    hearing::{Audible, Verdict},
    key_set::mask_of,
};

/// The frames that go ahead of one viewer's main frame.
pub(crate) struct Prelude<'a> {
    view: &'a View,
    viewer: &'a Viewer,
    /// Where the main frame is seen from, and where the last frame so far is.
    from: &'a Viewpoint,
    seen_from: Viewpoint,
    /// Whether those are the same, since the avatar's newest state goes in the first frame.
    must_send_avatar: bool,
    /// In a player's new view: where the last view's frame was seen from, if a first frame may be seen from there.
    last_view: Option<Viewpoint>,
    arrears: Arrears,
    members: Members<'a>,
    /// The parents of the brought children that no frame has named.
    pinned: HashSet<ObjectId>,
    history: History<'a>,
    unsent: Unsent<'a>,
    /// The events that are not for this viewer after all, and those that have been sent.
    settled: HashSet<(ObjectId, EventOrder)>,
    shown: HashMap<ObjectId, Held<'a>>,
    left: HashMap<ObjectId, Left>,
    parts: Vec<Part<'a>>,
}

/// The updates that a rationed viewer's last frame left out.
pub(crate) struct Arrears {
    /// A step at which the client had the mirror's state of each object.
    pub paid: Step,
    /// By key, those that it lacked as of its last look and that stay in the set, if that has been noted.
    pub owed: Option<Mask>,
}

/// A state that the client is known to have.
#[derive(Clone, Copy)]
struct Held<'a> {
    state: &'a Object,
    /// Otherwise it had that before the prelude.
    was_sent: bool,
}

/// An object that a prelude has had leave.
#[derive(Clone, Copy)]
struct Left {
    /// No older version may follow.
    least: Version,
    /// What the client called it, if the version that it had is not known. No older one may follow that either.
    unknown_as: Option<Name>,
}

/// One frame of a prelude.
#[derive(Default)]
struct Part<'a> {
    frame: ExtraFrame<'a>,
    /// The avatar that it is seen from, unless that is as the last look had it.
    avatar: Option<&'a Object>,
    from: Option<Standpoint>,
    /// The objects that it places or removes. A later state of one would alter what it shows.
    placed: HashSet<ObjectId>,
    /// Those of the objects that leave in it, and of the lives that the next one ends.
    events: Vec<Numbered<'a>>,
}

impl<'a> Prelude<'a> {
    /// For a viewer whose main frame has these `moves` and `events`. Its eye has the set after that frame.
    pub fn of(
        view: &'a View,
        (viewer, from, arrears): (&'a Viewer, &'a Viewpoint, Arrears),
        (moves, events): (&Moves, &Audible),
        parents: &SentParents,
    ) -> Self {
        let members = Members::new(view, viewer, moves, parents);
        let events = events.numbered(&view.events);
        let events = Vec::from_iter(events.filter(|(_, it)| !members.keeps_emitter_of(it)));
        let may_begin_earlier = from.area.is_none() && viewer.sent_versions.is_empty();
        let brought = viewer.brought_avatar.as_ref();
        let is_known = viewer.looked > 0 || brought.is_some() && members.has(viewer.avatar);
        let last_look = viewer.trail[0].filter(|_| may_begin_earlier && is_known);
        let layers = brought.map_or(&viewer.settings, |it| &it.settings).layers.clone();
        let then = last_look.map(|it| Viewpoint {
            place: it.place,
            threshold: it.threshold,
            layers,
            area: None,
        });
        // A new view knows the newest avatar best. But after a teleport, the first frame from that should be the main one.
        // Nor should it go back to settings that have changed since, unless an event needs that.
        let settings = view.get(viewer.avatar).map(|it| &it.data.extras().settings);
        let tries_newest = viewer.looked == 0
            && (last_look.is_some_and(|it| it.is_a_walk_from(from.place))
                || brought.map(|it| &it.settings) != settings);
        let (then, last_view) = if tries_newest { (None, then) } else { (then, None) };
        let (settled, shown, left, parts) = Default::default();
        let mut prelude = Self {
            view,
            viewer,
            from,
            must_send_avatar: then.is_none(),
            seen_from: then.unwrap_or_else(|| from.clone()),
            last_view,
            arrears,
            members,
            pinned: viewer.admission.unnamed_parents().map(|(_, parent)| parent).collect(),
            history: History::new(view, events.iter().map(|it| it.1), viewer.looked),
            unsent: Unsent::new(events.iter().copied()),
            settled,
            shown,
            left,
            parts,
        };
        prelude.replay(events.iter().map(|(_, it)| it.event.order).max());
        prelude.send_last_words();
        prelude
    }

    /// Where the last two frames before the main one are seen from, if it has any.
    pub fn trail(&self) -> Option<[Option<Standpoint>; 2]> {
        let mut own = self.parts.iter().rev().map(|it| it.from);
        let last = own.next()?;
        Some([own.next().unwrap_or(self.viewer.trail[0]), last])
    }

    /// What the events that it has sent take of the viewer's budget.
    pub fn event_bytes(&self) -> usize {
        self.parts.iter().flat_map(|it| &it.events).map(|(_, it)| it.bytes_in_frame()).sum()
    }

    /// Whether a player's main frame counts on the client's having had an object all along.
    pub fn is_counted_on(&self, key: Key) -> bool {
        self.from.area.is_none() && self.members.keeps(self.view.objects.entry(key).object.id)
    }

    /// The keys of all that it has sent. The main frame brings each of those up to date, if it stays.
    pub fn keys_sent(&self) -> impl Iterator<Item = Key> {
        let sent = self.shown.iter().filter(|(_, it)| it.was_sent);
        sent.filter_map(|(&id, _)| self.members.staying_key(id))
    }

    /// The keys of all that it has had leave.
    pub fn keys_left(&self) -> impl Iterator<Item = Key> {
        self.left.keys().filter_map(|&id| self.view.objects.last_key(id))
    }

    /// How often it has looked at a member.
    pub fn visits(&self) -> usize {
        self.members.visits()
    }

    /// What the main frame is to do with one of the events.
    pub fn verdict(&self, (number, logged): Numbered) -> Verdict {
        if self.settled.contains(&(logged.id, logged.event.order)) {
            Verdict::PassOver
        } else if self.unsent.is_taken(number) {
            Verdict::Drop
        } else if self.holds_state_of(logged) && !self.members.keeps_emitter_of(logged) {
            Verdict::Send
        } else if self.unsent.is_put_off(logged.id) {
            Verdict::Wait
        } else if self.members.keeps_emitter_of(logged) {
            Verdict::Send
        } else if self.has_been_away_from(logged) {
            Verdict::PassOver
        } else {
            Verdict::Drop
        }
    }

    /// Whether the last frame came after an event, and was seen from out of its range. The viewer was then never due it.
    fn has_been_away_from(&self, Logged { event, .. }: &Logged) -> bool {
        event.order.stamp <= self.viewer.hearing.listened
            && self.viewer.trail[0].is_some_and(|last| !last.has_in_range(event))
    }

    /// Whether the client has an event's emitter, and if it is a subscriber that very state or a later one.
    fn holds_state_of(&self, Logged { id, event, .. }: &Logged) -> bool {
        self.members.get(*id).is_some_and(|it| it.life.has_emitted(event))
            && (self.from.area.is_none() || self.version_held(*id) >= Some(event.origin.version))
    }

    /// Shows what the client lacks of each moment, up to the `last` event.
    fn replay(&mut self, last: Option<EventOrder>) {
        while let Some(moment) =
            self.history.take().filter(|it| Some(it.logged.event.order) <= last)
        {
            let Logged { id, ref event, is_emitted, .. } = *moment.logged;
            let is_needed = match is_emitted {
                true => {
                    !self.holds_state_of(moment.logged)
                        && !self.settled.contains(&(id, event.order))
                }
                // In its turn a landing is in nobody's way, which it may be by the time that it is missed.
                false => {
                    self.from.area.is_some()
                        && self.members.parent_of(id).is_some()
                        && self.version_held(id) < Some(event.origin.version)
                }
            };
            let outcome = is_needed.then(|| self.show(Some(moment)));
            match outcome {
                Some(Err(Hindrance::Passing)) if is_emitted => self.unsent.put_off(id),
                Some(Err(Hindrance::Unseen)) => _ = self.settled.insert((id, event.order)),
                _ => {}
            }
        }
    }

    /// A frame's events come after its enters. So those of a life that the main frame replaces must go before that.
    fn send_last_words(&mut self) {
        let is_replaced = |id: &ObjectId| {
            self.members.staying_key(*id).is_some_and(|key| self.is_outlived(key))
                && (self.from.area.is_some() || self.version_sent(*id).is_some())
        };
        let replaced = Vec::from_iter(self.unsent.emitters().filter(is_replaced));
        if !replaced.is_empty() && (!self.parts.is_empty() || self.show(None).is_ok()) {
            self.send_events_of(&replaced);
        }
    }

    /// Adds to the last frame those events of some members that need no later state.
    fn send_events_of(&mut self, ids: &[ObjectId]) {
        for &id in ids {
            let Some(member) = self.members.get(id) else { continue };
            let held = self.version_held(id).filter(|_| self.from.area.is_some());
            let is_later = |it: &Logged| member.life.is_before(it.event.origin.created(0));
            let is_ready = |it: &Logged| {
                member.life.has_emitted(&it.event)
                    && (self.from.area.is_none() || held >= Some(it.event.origin.version))
            };
            let mut events = self.unsent.take(id, is_ready, is_later);
            events.retain(|(_, it)| {
                self.settled.insert((id, it.event.order)) && it.is_in_range_of(&self.seen_from)
            });
            self.last_part().events.extend(events);
        }
    }

    /// A moment that can't be shown from one of a player's avatars, the last frame's and the newest, may be from the other.
    /// If its ancestors can't be shown as they were, the emitter is hung from what the client has of those.
    fn plan(&self, moment: Option<Moment<'a>>) -> Result<Plan<'_, 'a>, Hindrance> {
        let present = (!self.must_send_avatar).then_some(&self.seen_from);
        let first = Plan::of(self, moment, present);
        let Some(event) = moment.filter(|it| it.logged.is_emitted) else { return first };
        let may_try_again = match first {
            // The newest avatar may see it, but there is no way back from that for the events that follow.
            Err(Hindrance::Unseen) => {
                let mut own = self.members.upward(self.viewer.avatar);
                present.is_some() && own.all(|id| self.history.ahead(id).next().is_none())
            }
            Err(Hindrance::Lasting) => true,
            Ok(_) | Err(Hindrance::Passing) => false,
        };
        let older = present.or(self.last_view.as_ref());
        let second = match older.filter(|_| may_try_again && self.from.area.is_none()) {
            Some(_) if present.is_some() => Plan::of(self, moment, None).or(first),
            Some(_) => Plan::of(self, moment, older),
            None => first,
        };
        match (older, &second) {
            (Some(from), Err(Hindrance::Lasting)) => Plan::on_held(self, event, from).or(second),
            _ => second,
        }
    }

    fn show(&mut self, moment: Option<Moment<'a>>) -> Result<(), Hindrance> {
        let plan = self.plan(moment)?;
        let (from, bearers, fates) = (plan.from.clone(), plan.bearers.clone(), plan.into_fates());
        let is_new_life = |(id, fate): &&(ObjectId, Fate)| {
            let (member, Fate::Stays(shown)) = (self.members.get(*id), fate) else { return false };
            member.is_some_and(|it| it.life.is_before(shown.life.0))
        };
        let replaced = Vec::from_iter(fates.iter().filter(is_new_life).map(|it| it.0));
        if !self.parts.is_empty() {
            self.send_events_of(&replaced);
        } else if !replaced.is_empty() && moment.is_some() {
            self.show(None)?;
            return self.show(moment);
        }
        if !replaced.is_empty() || from != self.seen_from || self.would_alter_last_frame(&fates) {
            self.parts.push(Part { from: Some(Standpoint::of(&from)), ..Part::default() });
        }
        (self.seen_from, self.must_send_avatar) = (from, false);
        for (id, fate) in fates {
            match fate {
                Fate::Leaves(cause) => self.remove(id, cause),
                Fate::Stays(it) if it.standing == Standing::Lacks => self.send(it.state, it.life),
                Fate::Stays(it) => {
                    self.shown.entry(id).or_insert(Held { state: it.state, was_sent: false });
                }
            }
            self.last_part().placed.insert(id);
        }
        self.last_part().placed.extend(bearers);
        let avatar = self.shown.get(&self.viewer.avatar).map(|it| it.state);
        self.last_part().avatar = avatar;
        Ok(())
    }

    /// Whether these `fates` would move anything that the last frame shows, or take from it the reason for showing that.
    fn would_alter_last_frame(&self, fates: &[(ObjectId, Fate)]) -> bool {
        let Some(Part { placed, .. }) = self.parts.last() else { return true };
        fates.iter().any(|&(id, fate)| {
            let former_parent = self.members.parent_of(id);
            let loses_it =
                |now| former_parent.is_some_and(|it| Some(it) != now && placed.contains(&it));
            match fate {
                Fate::Leaves(_) => placed.contains(&id) || loses_it(None),
                Fate::Stays(it) if it.standing == Standing::Holds => false,
                Fate::Stays(it) => placed.contains(&id) || loses_it(it.state.data.parent()),
            }
        })
    }

    fn last_part(&mut self) -> &mut Part<'a> {
        self.parts.last_mut().expect("a frame has been begun")
    }

    fn send(&mut self, state: &'a Object, life: Life) {
        let (id, digest_key) = (state.id, self.view.digest_key);
        let handle = self.view.objects.last_key(id).expect("the main frame can go on from it");
        let mut member = self.members.get(id);
        let frame = &mut self.last_part().frame;
        if let Some(old) = member.take_if(|it| it.life.is_before(life.0)) {
            frame.remove(id, old, digest_key);
        }
        let member = frame.send((state, life), member, handle, digest_key);
        self.members.insert(id, member);
        self.shown.insert(id, Held { state, was_sent: true });
    }

    /// Has an object leave with its events, if it is a member.
    fn remove(&mut self, id: ObjectId, cause: Version) {
        self.send_events_of(&[id]);
        let held = self.version_held(id);
        let Some(member) = self.members.remove(id) else { return };
        let digest_key = self.view.digest_key;
        self.last_part().frame.remove(id, member, digest_key);
        let least = cause.max(held.unwrap_or_default());
        self.left.insert(id, Left { least, unknown_as: held.is_none().then_some(member.name) });
    }

    fn version_sent(&self, id: ObjectId) -> Option<Version> {
        self.shown.get(&id).filter(|it| it.was_sent).map(|it| it.state.version)
    }

    /// Whether the client has an earlier life of an object than the mirror does.
    fn is_outlived(&self, key: Key) -> bool {
        let objects = &self.view.objects;
        let member = self.members.get(objects.entry(key).object.id);
        member.is_some_and(|it| it.life.is_before(objects.created(key)))
    }

    /// A player's avatar with the version, the pose, the parent and the settings that its last frame had.
    fn avatar_as_last_seen(&self) -> Option<Object> {
        let Viewer { avatar: id, last_seen, ref settings, ref brought_avatar, .. } = *self.viewer;
        let ((version, pose), settings) = brought_avatar
            .as_ref()
            .map_or((last_seen, settings), |it| ((it.version, it.pose), &it.settings));
        let mut data = self.view.get(id)?.data.clone().with_parent(self.members.parent_of(id));
        data.edit_extras(|it| it.settings.clone_from(settings));
        Some(Object { id, version, pose, data })
    }

    /// Appends its frames, and notes in `frames` where each is, with the digest after it.
    pub fn write(&mut self, frames: &mut Vec<(Range<usize>, u64)>, out: &mut Vec<u8>) {
        let Some(last_seen) = self.avatar_as_last_seen() else { return };
        let mut digest = self.viewer.digest;
        for Part { frame, events, avatar, .. } in &mut self.parts {
            let start = out.len();
            frame.write(avatar.unwrap_or(&last_seen), self.viewer.values(), &mut digest, out);
            if !events.is_empty() {
                events.sort_unstable_by_key(|it| it.0);
                append_events(events.iter().map(|(_, it)| (it.id, &*it.event.payload)), 0, out);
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
        let is_untouched =
            |key: &Key| is_member(key) && self.version_sent(object(*key).id).is_none();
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
                    if self.version_sent(id).is_some_and(|it| it != object(key).version) =>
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
