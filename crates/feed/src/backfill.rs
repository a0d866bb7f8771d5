//! What a mirror has yet to be told of one region, after a snapshot or a change of interest.
//!
//! A crowded region told in one page would stop its owner for tens of milliseconds, and the mirror's
//! viewers for hundreds. So it is told in slices, and the feed of changes goes on meanwhile. Each
//! slice has the objects as they are by then. One that changes before its slice is told at once, unless it
//! only moves, and too much has been told so already. A mirror that lacks the object's present data ignores that move.

use std::collections::VecDeque;

use meridian_region::{Region, Transition};
use meridian_world::{Bounds, HashSet, ObjectId, Place};

use crate::{message::Event, priority::Priority};

/// Whether a step of an object that is still untold can wait for its slice.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Patience {
    /// The object must be told in full now.
    None,
    /// It has only moved. It is told now if less than this much data has been since the last slice.
    Beyond { early_bytes: usize },
    /// It is only carried along, so it waits if this parent does.
    With(ObjectId),
    /// The rest of its group is not being told, so it waits whatever else holds.
    Endless,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Backfill {
    /// The mirror may lack these objects, or have them though they no longer reach it.
    untold: HashSet<ObjectId>,
    /// The roots of their groups, and perhaps others of them. A group is told whole, and so is any change to it meanwhile.
    roots: VecDeque<ObjectId>,
    /// How many roots have had their turn.
    position: u64,
    /// The data of the objects that moves have had told since the last slice.
    early_bytes: usize,
    priority: Priority,
}

impl Backfill {
    /// Leaves all of a region for later slices, but for what has just been `told`. Returns how many ids it has gone through.
    ///
    /// To tell the roots from the rest would take a look at each record. So that is left to the slices, which read them anyway.
    pub fn defer_all(&mut self, region: &Region, told: &HashSet<ObjectId>) -> usize {
        let ids = region.ids();
        // Growing by degrees would take as long as listing them.
        self.untold.reserve(ids.len().saturating_sub(self.untold.len()));
        self.roots.extend(ids.iter().filter(|id| !told.contains(id) && self.untold.insert(**id)));
        ids.len()
    }

    /// Leaves a group for a later slice, and returns how many objects it has.
    pub fn defer(&mut self, region: &Region, root: ObjectId) -> usize {
        if self.untold.insert(root) {
            self.roots.push_back(root);
        }
        let mut count = 1;
        region.visit_ids_under(root, |id| {
            self.untold.insert(id);
            count += 1;
        });
        count
    }

    /// Whether the object was untold, and can wait no longer. If so, the caller must now tell of it in full.
    #[inline]
    pub fn take(&mut self, step: &Transition<'_>, patience: impl FnOnce() -> Patience) -> bool {
        let Some(patience) = self.due(step.id, patience) else { return false };
        if !matches!(patience, Patience::None) {
            self.early_bytes += step.after.map_or(0, |(_, data)| data.size_bytes());
        }
        self.untold.remove(&step.id)
    }

    /// An object's patience, if it is untold and that is at an end.
    #[inline]
    pub fn due(&self, id: ObjectId, patience: impl FnOnce() -> Patience) -> Option<Patience> {
        self.has(id).then(patience).filter(|&patience| match patience {
            Patience::None => true,
            Patience::Beyond { early_bytes } => self.early_bytes < early_bytes,
            Patience::With(parent) => !self.has(parent),
            Patience::Endless => false,
        })
    }

    /// The mirror has viewers at these places.
    pub fn note_viewers(&mut self, places: &[Place]) {
        self.priority.note_viewers(places);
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
        self.early_bytes = 0;
        let untold = self.roots.iter().copied().filter(|it| self.untold.contains(it));
        self.priority.review(region, untold, most_bytes);
        let mut events = Vec::new();
        while events.len() <= most_bytes
            && let Some(id) = self.priority.pop()
        {
            for object in region.group_of(id).filter(|it| self.untold.remove(&it.id)) {
                Event::restate(&object, reaches(object.bounds_after()), &mut events);
            }
        }
        while events.len() <= most_bytes
            && let Some(root) = self.roots.pop_front()
        {
            self.position += 1;
            if !self.untold.contains(&root) {
                continue;
            }
            for object in region.group_of(root).filter(|it| self.untold.remove(&it.id)) {
                Event::restate(&object, reaches(object.bounds_after()), &mut events);
            }
            // It may have no object.
            self.untold.remove(&root);
        }
        debug_assert!(!self.is_done() || self.untold.is_empty(), "a group changed unannounced");
        events
    }
}
