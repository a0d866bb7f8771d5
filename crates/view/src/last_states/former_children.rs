//! A prelude's frame must not carry a child on with a parent that it has left.
//!
//! So if a child had come off before an event, the frame that shows the event's states also has the child's news: its
//! leave, or its newest state with those of its new ancestors. No older state of those can follow, so any event that
//! needs one is shown first. Where no order will do, as when two groups swap children, the prelude is made again, and
//! also shows [each state in which a child landed](crate::parting_log), in its turn.

use meridian_world::{HashMap, HashSet, Object, ObjectId, Version};

use super::{ANY_VERSION, Part, Prelude};
use crate::{event_log::Logged, extra_frame::Member};

/// An event, and the states that it came from: its emitter's, and so on up to the root's.
pub(super) type Showing<'a> = (&'a Logged, &'a [Object]);

/// For each object, how many of the events that are still to be shown need it as the main frame won't have it.
#[derive(Default)]
pub(super) struct Reservations(HashMap<ObjectId, usize>);

/// What goes in one frame with an event's states.
#[derive(Default)]
pub(super) struct News {
    /// The objects that become as the main frame would leave them.
    pub ids: Vec<ObjectId>,
    /// The former children whose news can't go yet.
    pub held_back: Vec<ObjectId>,
    /// The members that must stay as they are, and so keep that from going.
    obstacles: Vec<ObjectId>,
}

impl<'a> Prelude<'a> {
    pub(super) fn reserve(&mut self, line: &[Object]) {
        for id in self.outdated(line) {
            *self.reservations.0.entry(id).or_default() += 1;
        }
    }

    pub(super) fn release(&mut self, line: &[Object]) {
        for id in self.outdated(line) {
            self.reservations.0.entry(id).and_modify(|count| *count -= 1);
        }
    }

    /// Those of these `states` that the main frame removes or replaces.
    fn outdated(&self, states: &[Object]) -> Vec<ObjectId> {
        let is_outdated = |state: &&Object| {
            self.staying_state(state.id).is_none_or(|it| it.version != state.version)
        };
        states.iter().filter(is_outdated).map(|it| it.id).collect()
    }

    fn staying_state(&self, id: ObjectId) -> Option<&'a Object> {
        self.members.staying_key(id).map(|key| &self.view.objects.entry(key).object)
    }

    /// Returns whether the news of each former child can go with this line. A child may have to stay as it is only for
    /// the sake of events whose states the client has. Those are sent first, in a frame of their own.
    /// Failing that, a child that has been out of reach leaves, and the main frame brings it back.
    pub(super) fn make_way_for(&mut self, showing: Showing<'a>) -> bool {
        loop {
            let News { held_back, obstacles, .. } = self.news_of_former_children(showing);
            let emitters = obstacles.into_iter().flat_map(|id| self.members.upward(id));
            let due = emitters.flat_map(|id| self.events_with_held_states(id)).collect();
            if !self.send_alone(due) {
                let cause = |&id: &ObjectId| Some((id, self.cause_to_leave(id)?));
                let Some((id, version)) = held_back.iter().find_map(cause) else {
                    return held_back.is_empty();
                };
                self.take_out(id, version);
            }
            self.parts.push(Part::default());
        }
    }

    /// The version at which a member went out of reach, if it can leave now and no event needs it as it was before.
    fn cause_to_leave(&self, id: ObjectId) -> Option<Version> {
        let gone = self.view.partings.departure_after(id, self.version_held(id)?)?;
        let needs_it = |logged: &Logged| {
            let line = logged.event.origin.line.whole().unwrap_or_default();
            !self.has_state_of(logged)
                && line.iter().any(|it| it.id == id && it.version < gone.version)
        };
        let must_stay = gone.pose.is_none_or(|it| self.from.reaches(&it))
            || self.members.has_children(id)
            || self.is_pinned(id)
            || self.has_last_words(id)
            || self.is_reason_for_an_event(id)
            || self.unsent.carrying(id).any(needs_it);
        (!must_stay).then_some(gone.version)
    }

    /// The news of each child that has come off, and that this `line` would carry on.
    pub(super) fn news_of_former_children(&self, (logged, line): Showing<'a>) -> News {
        let moving =
            line.iter().rev().skip_while(|it| self.version_held(it.id) == Some(it.version));
        let mut news = News::default();
        for child in
            moving.flat_map(|it| self.former_descendants(it.id, line, logged.partings_before))
        {
            match self.news_of(child, line) {
                Ok(ids) => news.ids.extend(ids),
                Err(obstacle) => {
                    news.held_back.push(child);
                    news.obstacles.extend(obstacle);
                }
            }
        }
        news.ids.sort_unstable();
        news.ids.dedup();
        news
    }

    /// The topmost members under `id` that had come off by the time of `until` partings, but for those of the `line`.
    fn former_descendants(&self, id: ObjectId, line: &[Object], until: u64) -> Vec<ObjectId> {
        let (mut former, mut next) = (Vec::new(), vec![id]);
        while let Some(parent) = next.pop() {
            for child in self.members.children_of(parent).filter(|&it| !is_in(line, it)) {
                if self.has_come_off(child, until) { &mut former } else { &mut next }.push(child);
            }
        }
        former
    }

    /// Whether a member may have left the parent that the client has for it, by the time of `until` partings.
    pub(super) fn has_come_off(&self, id: ObjectId, until: u64) -> bool {
        let held = self.version_held(id);
        let is_newest = self.staying_state(id).is_some_and(|it| Some(it.version) == held);
        let objects = &self.view.objects;
        let attached = objects.last_key(id).map(|key| objects.attached(key));
        if let Some(number) = held.and_then(|it| self.view.partings.left_after(id, it)) {
            return number <= until && !is_newest;
        } else if held < attached {
            // The mirror knows nothing of that time, or no longer does.
            return true;
        } else if until < u64::MAX && self.members.get(id).is_some_and(Member::has_handle) {
            return false;
        }
        match self.staying_state(id) {
            Some(state) => state.data.parent() != self.members.parent_of(id) || self.ends(id),
            None => (self.view.observe(id))
                .is_none_or(|it| it.pose.is_none() || Some(it.version) > held),
        }
    }

    /// Whether the main frame removes the life that the client has.
    fn ends(&self, id: ObjectId) -> bool {
        self.members.has(id) && self.members.staying_key(id).is_none_or(|key| self.is_outlived(key))
    }

    /// All that must be sent or leave together with a `child`, if that can be done in the frame of this `line`.
    /// Otherwise, the member that must stay as it is, if that is why not.
    fn news_of(
        &self,
        child: ObjectId,
        line: &[Object],
    ) -> Result<HashSet<ObjectId>, Option<ObjectId>> {
        let (mut all, mut next) = (HashSet::default(), vec![child]);
        while let Some(id) = next.pop() {
            if let Some(level) = line.iter().position(|it| it.id == id) {
                if !self.outdated(&line[level..]).is_empty() {
                    return Err(None);
                }
            } else if all.insert(id) {
                if self.must_stay_as_it_is(id) {
                    return Err(Some(id));
                }
                match self.ends(id) {
                    true => {
                        next.extend(self.members.children_of(id).filter(|&it| !is_in(line, it)))
                    }
                    false => next.extend(self.former_descendants(id, line, u64::MAX)),
                }
                let Some(state) = self.staying_state(id) else { continue };
                next.extend(state.data.parent());
                if !self.is_in_area(id) {
                    // It may be sent only for the sake of what hangs from it.
                    next.extend(
                        self.view.groups.children_of(id).filter(|it| self.members.stays(*it)),
                    );
                }
            }
        }
        Ok(all)
    }

    fn must_stay_as_it_is(&self, id: ObjectId) -> bool {
        let is_reserved = self.reservations.0.get(&id).is_some_and(|&count| count > 0);
        let is_unknown = self.members.get(id).is_some_and(|it| it.has_handle())
            && self.version_held(id).is_none();
        is_reserved
            || is_unknown && !self.has_come_off(id, u64::MAX)
            || self.is_pinned(id)
            || self.has_last_words(id)
            || self.is_reason_for_an_event(id)
    }

    /// Whether the client's life of an id gives way to a new one, and has events that are yet to be sent.
    /// A frame's events come after its enters, so those would pass for the new life's.
    fn has_last_words(&self, id: ObjectId) -> bool {
        let Some(key) = self.members.staying_key(id).filter(|_| self.ends(id)) else {
            return false;
        };
        let mut events = self.unsent.of(id, ANY_VERSION);
        let ends = [events.next(), events.next_back()];
        ends.into_iter().flatten().any(|it| !self.view.objects.life(key).has_emitted(&it.event))
    }

    /// Whether an unsent event is from outside the area, and from something that this member then hung from.
    fn is_reason_for_an_event(&self, id: ObjectId) -> bool {
        let mut events = self.members.upward(id).flat_map(|above| self.unsent.of_outside(above));
        events.any(|it| {
            let mut way = self.members.upward(id).take_while(|&below| below != it.id);
            way.all(|below| !self.has_come_off(below, it.partings_before))
        })
    }

    /// Adds the `news` to the last frame.
    pub(super) fn send_news(&mut self, news: &News) {
        for &id in &news.ids {
            let newest = self.staying_state(id).map(|it| it.version);
            match self.members.staying_key(id) {
                Some(key) if self.version_held(id) != newest => self.send_mirrored(key),
                Some(_) => {}
                None => _ = self.remove_with_events(id),
            }
        }
        self.hold_in_frame(news.ids.iter().copied());
    }
}

fn is_in(line: &[Object], id: ObjectId) -> bool {
    line.iter().any(|it| it.id == id)
}
