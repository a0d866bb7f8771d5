//! What a mirror has yet to be told of one region, after a snapshot or a change of interest.
//!
//! A crowded region told in one page would stop its owner for tens of milliseconds, and the mirror's
//! viewers for hundreds. So it is told in slices, and the feed of changes goes on meanwhile. Each
//! slice has the objects as they are by then. One that changes before its slice is told at once,
//! but for the moves that a [cohort](crate::cohort) can do without.

use std::collections::VecDeque;

use meridian_region::{Region, Transition};
use meridian_world::{Bounds, HashSet, ObjectId};

use crate::message::Event;

#[derive(Clone, Debug, Default)]
pub(crate) struct Backfill {
    /// The mirror may lack these objects, or have them though they no longer reach it.
    untold: HashSet<ObjectId>,
    /// The roots of their groups. A group is told whole, and so is any change to it meanwhile.
    roots: VecDeque<ObjectId>,
    /// How many roots have had their turn.
    position: u64,
}

impl Backfill {
    /// Makes room for so many objects in all. Growing by degrees would take as long as listing them.
    pub fn make_room(&mut self, objects: usize) {
        self.untold.reserve(objects.saturating_sub(self.untold.len()));
    }

    /// Leaves an object for a later slice.
    pub fn defer(&mut self, object: &Transition<'_>) {
        if self.untold.insert(object.id) && is_root(object) {
            self.roots.push_back(object.id);
        }
    }

    /// Whether the object was untold. If so, the caller must now tell of it in full.
    #[inline]
    pub fn take(&mut self, id: ObjectId) -> bool {
        self.untold.remove(&id)
    }

    pub fn has(&self, id: ObjectId) -> bool {
        self.untold.contains(&id)
    }

    pub fn is_done(&self) -> bool {
        self.roots.is_empty()
    }

    /// How far the slices have come.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// By this position, all that has been deferred so far will have been told.
    pub fn end(&self) -> u64 {
        self.position + self.roots.len() as u64
    }

    /// The next events, until they are over `most_bytes`.
    pub fn slice(
        &mut self,
        region: &Region,
        reaches: impl Fn(Option<Bounds>) -> bool,
        most_bytes: usize,
    ) -> Vec<u8> {
        let mut events = Vec::new();
        while events.len() <= most_bytes
            && let Some(root) = self.roots.pop_front()
        {
            self.position += 1;
            if !self.untold.contains(&root) {
                continue;
            }
            for object in region.owned_under(root).filter(|it| self.untold.remove(&it.id)) {
                Event::restate(&object, reaches(object.bounds_after()), &mut events);
            }
        }
        debug_assert!(!self.is_done() || self.untold.is_empty(), "a group changed unannounced");
        events
    }
}

/// Whether the object hangs from no other.
pub(crate) fn is_root(object: &Transition<'_>) -> bool {
    object.after.is_none_or(|(_, data)| data.parent().is_none())
}
