//! An id that is deleted and created again is another object, however soon that happens.
//!
//! A mirror may never hear of the deletion, and a viewer may have no frame between the two. So each object comes
//! with the version at which it was created. A client that holds an earlier one is sent a leave and an enter.

use meridian_feed::Observation;
use meridian_protocol::frame::Carry;
use meridian_world::{HashSet, Version};

use crate::{Known, View, Viewer, admission::Moves};

impl Known {
    /// For a client that holds a life before the one that was `created` at this version.
    pub(crate) fn deleted_before(created: Version) -> Self {
        let last = Observation { version: Version(created.0 - 1), ..Observation::of(None) };
        Self::Observed { last, lacks: Carry::StateAndData }
    }

    /// Whether the client surely holds such a life.
    ///
    /// It may have a later version than it claims, but only by updates, and those never begin a life.
    #[inline]
    pub(crate) fn is_before(self, created: Version) -> bool {
        let (Self::AtLeast(version) | Self::Observed { last: Observation { version, .. }, .. }) =
            self;
        (Version(1)..created).contains(&version)
    }
}

impl View {
    /// Whether a parent that has a handle has a new life, while a child that no frame has named hangs from it.
    #[inline]
    pub(crate) fn has_respawned_a_pinned_parent(&self, viewer: &Viewer) -> bool {
        let Viewer { admission, eye, looked, .. } = viewer;
        admission.unnamed_parents().any(|(_, parent)| {
            let key = self.objects.find(parent, None);
            key.is_some_and(|key| self.objects.respawned(key) > *looked && eye.has(key))
        })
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
