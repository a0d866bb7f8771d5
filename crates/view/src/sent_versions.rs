//! Exactly which version a subscriber has of each object, which the mirror may long have gone past.
//!
//! Other viewers keep no such list, since only a subscriber is promised [states before events](crate::prelude).

use meridian_world::{HashMap, ObjectId, Version};

use crate::{Key, View, Viewer, admission::Moves};

/// It lacks what came in a `Watch`, until a frame names that.
#[derive(Debug, Default)]
pub(crate) struct SentVersions(Option<Box<HashMap<ObjectId, Version>>>);

impl SentVersions {
    pub fn new(versions: &[(ObjectId, Version)]) -> Self {
        Self((!versions.is_empty()).then(|| Box::new(versions.iter().copied().collect())))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn get(&self, id: ObjectId) -> Option<Version> {
        self.0.as_ref()?.get(&id).copied()
    }

    /// In rising order of id.
    pub fn export(&self) -> Vec<(ObjectId, Version)> {
        let mut all =
            Vec::from_iter(self.0.iter().flat_map(|it| it.iter()).map(|(&id, &it)| (id, it)));
        all.sort_unstable();
        all
    }

    pub fn apply(&mut self, VersionChanges { left, sent }: VersionChanges) {
        let versions = self.0.get_or_insert_default();
        left.iter().for_each(|id| _ = versions.remove(id));
        versions.extend(sent);
    }
}

/// What one frame does to them.
pub(crate) struct VersionChanges {
    pub left: Vec<ObjectId>,
    sent: Vec<(ObjectId, Version)>,
}

impl View {
    /// Those of a frame with these `moves` and `updates`. For a viewer that has only just subscribed,
    /// they name all that it holds.
    pub(crate) fn version_changes(
        &self,
        viewer: &Viewer,
        moves: &Moves,
        updates: &[Vec<Key>; 2],
    ) -> VersionChanges {
        let state =
            |key| (self.objects.entry(key).object.id, self.objects.entry(key).object.version);
        let left =
            moves.leaves.iter().map(|&key| state(key).0).chain(moves.dropped_ids.iter().copied());
        let sent = if viewer.sent_versions.0.is_some() {
            let rebound = moves.rebinds.iter().map(|(_, key, _)| key);
            let keys = updates.iter().flatten().chain(&moves.enters).chain(&moves.restated);
            keys.chain(rebound).map(|&key| state(key)).collect()
        } else {
            let held = viewer.eye.seen().iter().filter(|&slot| !viewer.owed.contains(slot));
            held.map(|slot| state(viewer.eye.key(slot))).collect()
        };
        VersionChanges { left: left.collect(), sent }
    }
}
