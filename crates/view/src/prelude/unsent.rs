//! The events of a frame whose emitters the main frame doesn't keep, and what has become of each.

use std::collections::VecDeque;

use meridian_world::{HashMap, HashSet, ObjectId};

use crate::event_log::Logged;

/// An event, after its number in the log.
pub(super) type Numbered<'a> = (u64, &'a Logged);

#[derive(Default)]
pub(super) struct Unsent<'a> {
    /// Each emitter's, in order.
    by_emitter: HashMap<ObjectId, VecDeque<Numbered<'a>>>,
    /// The numbers of those that have been sent or passed over since.
    taken: HashSet<u64>,
    /// The emitters whose remaining events wait for a later frame.
    put_off: HashSet<ObjectId>,
}

impl<'a> Unsent<'a> {
    pub fn new(events: impl Iterator<Item = Numbered<'a>>) -> Self {
        let mut all = Self::default();
        events.for_each(|it| all.by_emitter.entry(it.1.id).or_default().push_back(it));
        all
    }

    pub fn emitters(&self) -> impl Iterator<Item = ObjectId> {
        self.by_emitter.keys().copied()
    }

    /// Takes an object's events up to the last that `is_ready`, and returns those that are. The others can no longer come in order.
    /// None is ready after one that `is_later`.
    pub fn take(
        &mut self,
        id: ObjectId,
        is_ready: impl Fn(&Logged) -> bool,
        is_later: impl Fn(&Logged) -> bool,
    ) -> Vec<Numbered<'a>> {
        let Some(events) = self.by_emitter.get_mut(&id) else { return Vec::new() };
        let count = events.iter().take_while(|it| !is_later(it.1)).count();
        let count = events.range(..count).rposition(|it| is_ready(it.1)).map_or(0, |at| at + 1);
        let taken = events.drain(..count).inspect(|it| _ = self.taken.insert(it.0));
        taken.filter(|it| is_ready(it.1)).collect()
    }

    pub fn is_taken(&self, number: u64) -> bool {
        self.taken.contains(&number)
    }

    pub fn put_off(&mut self, id: ObjectId) {
        self.put_off.insert(id);
    }

    pub fn is_put_off(&self, id: ObjectId) -> bool {
        self.put_off.contains(&id)
    }
}
