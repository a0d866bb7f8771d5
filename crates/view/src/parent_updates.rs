//! The frame that brings a client's [kept parents](crate::admission) up to date.

use std::ops::Range;

use meridian_world::{MAX_GROUP_DEPTH, Object};

use crate::{View, Viewer, admission::Newest, extra_frame::ExtraFrame};

impl View {
    /// Appends the frame, if any of these `states` can be sent, and returns where it is. The main frame must come first.
    #[cold]
    pub(crate) fn write_kept_parents(
        &self,
        viewer: &mut Viewer,
        states: &[Newest],
        out: &mut Vec<u8>,
    ) -> Option<Range<usize>> {
        let states = states.iter().filter(|it| !self.is_ancestor_owed(viewer, &it.object));
        let (states, mut frame) = (Vec::from_iter(states), ExtraFrame::default());
        states.first()?;
        for Newest { object, .. } in &states {
            let admission = &viewer.admission;
            if let Some((old, handle)) = admission.sent_state(object.id) {
                frame.update(handle, old, object);
            } else {
                let spare = admission.spare_handle(object.id)?;
                frame.send(object, admission.member(object.id), spare, self.digest_key);
            }
        }
        let range = frame.write(self.get(viewer.avatar)?, viewer.features, &mut viewer.digest, out);
        for state in states {
            viewer.sent_versions.forget(state.object.id);
            viewer.hearing.shown = viewer.hearing.shown.max(state.floor);
            viewer.admission.note_kept_parent(state.clone(), self.now);
        }
        Some(range)
    }

    /// No state is sent while an update of one of its ancestors waits for its turn.
    fn is_ancestor_owed(&self, viewer: &Viewer, state: &Object) -> bool {
        let parent_of = |&id: &_| match viewer.admission.member(id) {
            Some(member) => member.parent,
            None => self.get(id)?.data.parent(),
        };
        let ancestors = std::iter::successors(state.data.parent(), parent_of).take(MAX_GROUP_DEPTH);
        let mut keys = ancestors.filter_map(|id| self.objects.find(id, None));
        keys.any(|key| viewer.owed.iter().any(|slot| viewer.eye.key(slot) == key))
    }
}
