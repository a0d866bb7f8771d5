//! An id that is deleted and created again is another object, however soon that happens.
//!
//! A mirror may never hear of the deletion, and a viewer may have no frame between the two. So each object comes
//! with the version at which it was created. A client that holds an earlier one is sent a leave and an enter.

use meridian_feed::Observation;
use meridian_protocol::frame::Carry;
use meridian_world::{HashSet, Version, Viewpoint};

use crate::{Key, Known, Life, View, Viewer, admission::Moves, hearing::Audible};

impl Known {
    /// For a client that holds a `life` before the one that was `created` at this version.
    pub(crate) fn deleted_before(life: Life, created: Version) -> Self {
        let last =
            Observation { version: Version(created.0.saturating_sub(1)), ..Observation::of(None) };
        Self::Observed { last, lacks: Carry::StateAndData, life }
    }
}

impl View {
    /// A frame's events come after its enters, so last words would pass for the new life's. Takes the new lives
    /// of objects that have any out of `moves`, with all that hangs from them, to enter in the next frame of the run.
    ///
    /// One that the viewer or the rest of the set needs can't wait, and stays.
    #[cold]
    pub(crate) fn put_off_new_lives(
        &self,
        (viewer, from): (&Viewer, &Viewpoint),
        audible: &Audible,
        moves: &mut Moves,
    ) -> Vec<Key> {
        let speakers = audible.iter(&self.events).filter_map(|it| {
            self.objects
                .last_key(it.id)
                .filter(|&key| !self.objects.life(key).has_emitted(&it.event))
        });
        let speakers = HashSet::from_iter(speakers);
        let is_visible = |key| self.objects.observe_key(key, &self.index).is_visible(from);
        let mut tops = HashSet::from_iter(moves.respawned.iter().copied().filter(|&key| {
            speakers.contains(&key) && self.index.upward(key).nth(1).is_none_or(is_visible)
        }));
        if tops.is_empty() {
            return Vec::new();
        }
        let entering = HashSet::from_iter(moves.enters.iter().chain(&moves.respawned).copied());
        for key in viewer.eye.seen().iter().map(|slot| viewer.eye.key(slot)) {
            if !entering.contains(&key) || Some(key) == viewer.avatar_key {
                self.index.upward(key).for_each(|needed| _ = tops.remove(&needed));
            }
        }
        let waits = |key: &mut Key| self.index.upward(*key).any(|it| tops.contains(&it));
        let mut later = Vec::from_iter(moves.respawned.extract_if(.., waits));
        later.extend(moves.enters.extract_if(.., waits));
        later.sort_by_key(|&key| self.index.upward(key).last());
        later
    }

    /// Has the respawned objects leave, instead of being restated or rebound. Returns their share of the digest,
    /// which their enters will add again.
    #[cold]
    pub(crate) fn end_earlier_lives(&self, moves: &mut Moves) -> u64 {
        let all = HashSet::from_iter(moves.respawned.drain(..));
        for key in moves.restated.extract_if(.., |key| all.contains(key)) {
            moves.leaves.push(key);
            moves.respawned.push(key);
        }
        for (position, key, _) in moves.rebinds.extract_if(.., |(_, key, _)| all.contains(key)) {
            moves.drops.push(position);
            moves.respawned.push(key);
        }
        let objects = moves.respawned.iter().map(|&key| &self.objects.entry(key).object);
        objects.map(|object| self.digest_key.terms(object)).fold(0, u64::wrapping_add)
    }
}
