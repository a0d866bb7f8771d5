//! A viewer's turn comes early if something in its sight has been attached.
//!
//! A tick is as long as a change that takes one commit can afford. An attachment may have taken five or more,
//! and so may the object's later changes, which waited behind it. So it doesn't wait out a tick as well.

use meridian_world::{Pose, Viewpoint};

use crate::{Key, Step, View, Viewer};

/// An early frame is at least this far from the frames before and after it.
const SHORTEST_GAP: Step = 2;
/// An early frame shares no work with the viewer's neighbours, so one step brings only so many forward.
const MOST_TURNS: usize = 64;
/// And it looks at only so many attachments.
const MOST_ATTACHMENTS: usize = 32;

/// The objects that have got a parent since the last step, each with its pose in the world before that.
#[derive(Debug, Default)]
pub(crate) struct Attachments(Vec<(Key, Option<Pose>)>);

impl Attachments {
    pub fn note(&mut self, key: Key, before: Option<Pose>) {
        if self.0.len() < MOST_ATTACHMENTS {
            self.0.push((key, before));
        }
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

impl View {
    /// Before a step: gives an early turn to those of the `viewers` that have an attachment to see.
    pub fn bring_turns_forward<'a>(&self, viewers: impl Iterator<Item = &'a mut Viewer>) {
        // Both places count with the new layer, so that no frame's timing tells of a hidden parent.
        let places = self.attachments.0.iter().flat_map(|&(key, before)| {
            let after = self.objects.observe_key(key, &self.index);
            let poses = [after.pose, after.pose.and(before)];
            poses.into_iter().flatten().map(move |pose| (pose, after.layer))
        });
        let places = Vec::from_iter(places);
        if places.is_empty() || self.delays.overload.is_some() {
            return;
        }
        let sees_any = |from: Viewpoint| places.iter().any(|(pose, layer)| from.sees(pose, *layer));
        let soonest = |viewer: &Viewer| (self.now + 1).max(viewer.looked + SHORTEST_GAP);
        let waiting = viewers.filter(|viewer| {
            soonest(viewer) + SHORTEST_GAP <= viewer.due
                && !viewer.is_throttled()
                && self.viewpoint_of(viewer).is_some_and(sees_any)
        });
        for viewer in waiting.take(MOST_TURNS) {
            viewer.due = soonest(viewer);
        }
    }
}
