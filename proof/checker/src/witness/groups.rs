//! The groups in one witness's set. Are they whole, and where does the set put their objects?

use meridian_world::{HashMap, Land, ObjectId};

use crate::{
    spans::{NEVER, Span, Spans, Time},
    truth::{MAX_DEPTH, State, compose},
};

/// One object as the client has it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Held {
    pub version: u64,
    /// 0 if it has none.
    pub parent: u64,
    /// Unless the truth has no such state.
    pub state: Option<State>,
}

/// It is kept only in a run with attachments.
#[derive(Default)]
pub(crate) struct HeldGroups {
    held: HashMap<ObjectId, Held>,
    /// What the set had of each object that the frame that is being judged has named.
    before: HashMap<ObjectId, Option<Held>>,
    /// For each parent, how many of its children are in the set, and from when until when any were.
    children: HashMap<ObjectId, (u32, Vec<[Time; 2]>)>,
    /// The ancestors of the viewer's own avatar, from each time at which they changed.
    rides: Vec<(Time, Vec<u64>)>,
}

impl HeldGroups {
    /// Takes a whole frame: each object's new state, or `None` for a leave. Returns the objects that it
    /// has left without their parents, and the parents that it has taken from their children.
    pub fn take_frame(&mut self, at: Time, events: Vec<(ObjectId, Option<Held>)>) -> Vec<ObjectId> {
        self.before.clear();
        for &(id, new) in &events {
            let old = match new {
                Some(new) => self.held.insert(id, new),
                None => self.held.remove(&id),
            };
            self.before.entry(id).or_insert(old);
            let [old, new] = [old, new].map(|it| it.map_or(0, |it| it.parent));
            if old != new {
                [(new, 1), (old, -1)].into_iter().for_each(|(it, step)| self.count(it, step, at));
            }
        }
        let is_broken = |id: &ObjectId| match self.held.contains_key(id) {
            true => self.upward(*id).last().is_some_and(|top| top.parent != 0),
            false => self.has_children(*id),
        };
        events.into_iter().map(|(id, _)| id).filter(is_broken).collect()
    }

    fn count(&mut self, parent: u64, step: i32, at: Time) {
        if parent == 0 {
            return;
        }
        let (count, spans) = self.children.entry(ObjectId(parent)).or_default();
        *count = count.saturating_add_signed(step);
        match (*count, step, spans.last_mut()) {
            // Presence in the set lasts for a microsecond at least.
            (0, _, Some([from, until])) => *until = at.max(*from + 1),
            (1, 1, _) => spans.push([at, NEVER]),
            _ => {}
        }
    }

    fn upward(&self, id: ObjectId) -> impl Iterator<Item = &Held> {
        let parent_of = |it: &&Held| self.held.get(&ObjectId(it.parent));
        std::iter::successors(self.held.get(&id), parent_of).take(MAX_DEPTH + 1)
    }

    pub fn has_children(&self, id: ObjectId) -> bool {
        self.children.get(&id).is_some_and(|(count, _)| *count > 0)
    }

    /// When the set had something that hung from `id`.
    pub fn supported(&self, id: ObjectId) -> Spans {
        let spans = self.children.get(&id).into_iter().flat_map(|(_, spans)| spans);
        spans.map(|&[from, until]| from..until).collect()
    }

    /// Notes what the viewer's `avatar` hangs from, after the frame that was read `at`.
    pub fn note_ride(&mut self, at: Time, avatar: ObjectId) {
        let ancestors =
            Vec::from_iter(self.upward(avatar).map(|it| it.parent).filter(|&it| it != 0));
        if self.rides.last().is_none_or(|(_, last)| *last != ancestors) {
            self.rides.push((at, ancestors));
        }
    }

    /// When the set had the viewer's avatar hanging from `id`.
    pub fn ridden(&self, id: ObjectId) -> impl Iterator<Item = Span> {
        let ends = self.rides.iter().skip(1).map(|(at, _)| *at).chain([NEVER]);
        let rides = self.rides.iter().zip(ends).filter(move |((_, all), _)| all.contains(&id.0));
        rides.map(|((from, _), until)| *from..until)
    }

    /// Where the set puts an object that is in `state`, unless that can't be told.
    pub fn place(&self, state: &State, land: &Land) -> Option<State> {
        if state.parent == 0 {
            return Some(*state);
        }
        let above = self.upward(ObjectId(state.parent)).map(|it| it.state.as_ref());
        let chain: Vec<_> = [Some(state)].into_iter().chain(above).collect::<Option<_>>()?;
        compose(&chain, land).filter(|_| chain[chain.len() - 1].parent == 0)
    }

    /// Whether the set has `id` hanging from `ancestor`, directly or not.
    pub fn hangs_from(&self, id: ObjectId, ancestor: ObjectId) -> bool {
        self.upward(id).any(|it| it.parent == ancestor.0)
    }

    /// Whether the set has the parent that `state` names, if it names one.
    pub fn has_parent_of(&self, state: &State) -> bool {
        state.parent == 0 || self.held.contains_key(&ObjectId(state.parent))
    }

    /// The version of `id` that the set had before the last frame, or else has now, or else 0.
    pub fn version_held(&self, id: ObjectId) -> u64 {
        let before = self.before.get(&id).and_then(Option::as_ref);
        before.or(self.held.get(&id)).map_or(0, |it| it.version)
    }

    /// The parent that `id` had in the set, if `id` has left in the last frame and is still out.
    pub fn parent_before_leaving(&self, id: ObjectId) -> Option<ObjectId> {
        let before = self.before.get(&id)?.filter(|_| !self.held.contains_key(&id))?;
        (before.parent != 0).then_some(ObjectId(before.parent))
    }

    /// The ancestors of `id` that the last frame has sent, each with its version. Whatever has left in that frame counts
    /// as still on its parent.
    pub fn sent_above(&self, id: ObjectId) -> impl Iterator<Item = (ObjectId, u64)> {
        let parent_of = |id: &ObjectId| {
            let held = self.held.get(id).or_else(|| self.before.get(id)?.as_ref());
            held.map(|it| ObjectId(it.parent))
        };
        let ancestors = std::iter::successors(parent_of(&id), parent_of).take(MAX_DEPTH);
        let sent = ancestors.filter(|it| self.before.contains_key(it));
        sent.filter_map(|it| Some((it, self.held.get(&it)?.version)))
    }

    /// Whether the last frame has named `id`, which the set didn't have before.
    pub fn is_new(&self, id: ObjectId) -> bool {
        self.before.get(&id).is_some_and(Option::is_none)
    }
}
