//! Tells what a viewer's client holds, when its view ends.

use std::hint::select_unpredictable;

use meridian_protocol::frame::Carry;
use meridian_world::Stamp;

use crate::{
    HeldSet, Key, Known, Step, View, Viewer,
    handover::Handover,
    held::LastAvatar,
    objects::{Entry, LINGER},
};

impl View {
    /// What the viewer's client holds, for its next view. It has been shown nothing above `floor`.
    ///
    /// Returns `None` if that can no longer be told: see [`View::is_overdue`].
    pub fn export(&self, viewer: &Viewer, floor: Stamp) -> Option<HeldSet> {
        let (Viewer { eye, admission, looked, .. }, owed) =
            (viewer, self.neighbourhoods.owed_to(viewer));
        let (mut keys, mut are_owed) =
            (Vec::with_capacity(eye.count()), Vec::with_capacity(eye.count()));
        eye.seen().iter().for_each(|slot| {
            keys.push(eye.key(slot));
            are_owed.push(owed.contains(slot));
        });
        // A key passes to another object only after it has lingered.
        if self.now - looked >= LINGER && keys.iter().any(|&key| self.objects.born(key) > *looked) {
            return None;
        }
        let mut floor = floor.max(viewer.floor());
        let mut parents: Vec<_> = admission.unnamed_parents().collect();
        let mut waits = Vec::from_iter(admission.waits(&self.step_times));
        let (old_parents, oldest) = (self.groups.parents_at(*looked), viewer.ration.oldest());
        let mut ties = Vec::new();
        let named =
            keys.iter().zip(are_owed).zip(self.objects.entries_with_lives(&keys, &self.index)).map(
                #[inline(always)]
                |((&key, is_owed), entry)| {
                    // The next view may drop it for this news, and must then not show it as it was before.
                    floor = floor.max(entry.source.stamp);
                    let parent =
                        old_parents.get(&key).copied().unwrap_or(entry.object.data.parent());
                    parents.extend(parent.map(|parent| (entry.object.id, parent)));
                    if let Some(since) = parent.and_then(|_| self.groups.awaited_since(key)) {
                        waits.push((entry.object.id, self.step_times.steps_since(since)));
                    }
                    let since = select_unpredictable(
                        is_owed,
                        viewer.reveals.current_at(key, oldest),
                        *looked,
                    );
                    let known = self.known((key, entry), [*looked, since], is_owed);
                    if parent.is_some() && known.lacks_data() {
                        ties.extend(self.tie_at(key, *looked).map(|it| (entry.object.id, it)));
                    }
                    (entry.object.id, known)
                },
            );
        let objects = admission.unnamed().chain(named).collect();
        let is_replayable = admission.is_replayable();
        let heard = Some(viewer.hearing.export(&self.events, Handover::of(self, viewer, ties)));
        let (trail, versions) = (viewer.trail, viewer.sent_versions.export());
        let avatar = viewer.looked().map_or_else(
            || viewer.brought_avatar.clone(),
            |_| {
                let (version, pose) = viewer.last_seen;
                Some(Box::new(LastAvatar { version, pose, settings: viewer.settings.clone() }))
            },
        );
        Some(HeldSet {
            floor,
            objects,
            parents,
            heard,
            trail,
            avatar,
            versions,
            is_replayable,
            waits,
            crowded_steps: viewer.ration.crowding.steps_left(self.now),
            was_crowded: false,
            bookmark: None,
            milestones: Default::default(),
            is_from_watch: false,
        })
    }

    /// What is known of an object whose client had its newest state at step `since`, or later, and
    /// whose viewer last `looked` then or later.
    #[inline(always)]
    fn known(
        &self,
        (key, entry): (Key, &Entry),
        [looked, since]: [Step; 2],
        is_owed: bool,
    ) -> Known {
        let life = self.objects.life_at(key, looked);
        if self.objects.respawned(key) > looked {
            return Known::deleted_before(life, self.objects.created(key));
        }
        let last = self.objects.observe_key(key, &self.index);
        let is_gone = self.objects.is_removed(key);
        // One that was only carried out of the mirror's reach is still as the mirror last had it.
        let is_as_it_was = last.pose.is_some() && last.version == entry.object.version;
        let data_changed = entry.history.data_changed.max(self.objects.reparented(key));
        let lacks = if is_gone && !is_as_it_was || data_changed > since {
            Carry::StateAndData
        } else {
            let has_moved = is_owed | (entry.history.changed > since);
            select_unpredictable(has_moved, Carry::State, Carry::Nothing)
        };
        match (last.pose, lacks) {
            // One that has no place may be anywhere, so the next view must find out.
            (None, Carry::Nothing) => Known::AtLeast(last.version),
            (None, _) if !is_gone => Known::AtLeast(life.0),
            _ => Known::Observed { last, lacks, life },
        }
    }
}
