//! A viewer gets an extra, early turn when an attachment in its sight has been made or refused.
//!
//! A tick is as long as a change that takes one commit can afford. An attachment may have taken five or more,
//! and so may the object's later changes, which waited behind it. So those don't wait out a tick as well.

use meridian_world::{Layer, Pose, Version, Viewpoint, timing};

use crate::{Key, Observation, Step, View, Viewer};

/// An early turn is at least this long after the viewer's last.
const SHORTEST_GAP: Step = 2;
/// An early turn shares no work with the viewer's neighbours, so one step gives only so many.
const MOST_TURNS: usize = 64;
/// A change that has waited behind an attachment comes within so many steps of that, even from the next region.
const FOLLOWING_STEPS: Step = 2;
/// Only so many attachments are followed at once.
const MOST_ATTACHMENTS: usize = 32;

/// The attachments that are under way, or have just ended.
#[derive(Debug, Default)]
pub(crate) struct Attachments(Vec<(Key, Attachment)>);

#[derive(Clone, Copy, Debug)]
pub(crate) enum Attachment {
    /// The object has set out for a parent in another region, from this pose in the world.
    Begun { version: Version, since: Step, before: Option<Pose> },
    /// It has a new parent, and had this pose in the world before.
    Made { before: Option<Pose> },
    /// That has been seen, with the object so. Its next change may have been waiting behind it.
    Seen { version: Version, since: Step, before: Option<Pose>, layer: Layer },
}

impl Attachments {
    pub fn note(&mut self, key: Key, attachment: Attachment) {
        if self.0.len() < MOST_ATTACHMENTS {
            self.0.push((key, attachment));
        }
    }
}

impl View {
    /// Before a step: gives an early turn to those of the `viewers` that have an attachment's outcome to see.
    pub fn give_early_turns<'a>(&mut self, viewers: impl Iterator<Item = &'a mut Viewer>) {
        let (mut places, mut seen) = (Vec::new(), Vec::new());
        for (key, attachment) in std::mem::take(&mut self.attachments.0) {
            let after = self.objects.observe_key(key, &self.index);
            let before = match attachment {
                Attachment::Begun { version, since, .. } if self.is_still_away(key, version) => {
                    if self.now < since + self.config.steps_in(timing::DEADLINE.as_millis() as u32)
                    {
                        self.attachments.note(key, attachment);
                    }
                    continue;
                }
                Attachment::Begun { before, .. } | Attachment::Made { before } => {
                    let Observation { version, pose, layer } = after;
                    seen.push((
                        key,
                        Attachment::Seen { version, since: self.now, before: pose, layer },
                    ));
                    before
                }
                // On another layer, the turn would tell of an attachment that was hidden.
                Attachment::Seen { layer, .. } if layer != after.layer => continue,
                Attachment::Seen { version, before, .. } if version != after.version => before,
                Attachment::Seen { since, .. } => {
                    seen.extend((self.now < since + FOLLOWING_STEPS).then_some((key, attachment)));
                    continue;
                }
            };
            // Both places count with the new layer, so that no frame's timing tells of a hidden parent.
            let poses = [after.pose, after.pose.and(before)].into_iter().flatten();
            places.extend(poses.map(|pose| (pose, after.layer)));
        }
        // They leave room for new attachments.
        seen.truncate(MOST_ATTACHMENTS / 2);
        seen.into_iter().for_each(|(key, it)| self.attachments.note(key, it));
        if places.is_empty() || self.delays.is_overloaded {
            return;
        }
        let sees_any = |from: Viewpoint| places.iter().any(|(pose, layer)| from.sees(pose, *layer));
        let wait = |viewer: &Viewer| (viewer.looked + SHORTEST_GAP).saturating_sub(self.now).max(1);
        let soonest = |viewer: &Viewer| self.now + wait(viewer);
        let waiting = viewers.filter(|viewer| {
            soonest(viewer) < viewer.due
                && viewer.ration.can_afford_extra_frame()
                && self.viewpoint_of(viewer).is_some_and(sees_any)
        });
        for viewer in waiting.take(MOST_TURNS) {
            viewer.due = soonest(viewer);
        }
    }

    /// An object has left its region or its group, though it has not changed.
    pub(crate) fn note_setting_out(&mut self, key: Key) {
        let version = self.objects.entry(key).object.version;
        let before = self.objects.observe_key(key, &self.index).pose;
        self.attachments.note(key, Attachment::Begun { version, since: self.now, before });
    }

    fn is_still_away(&self, key: Key, version: Version) -> bool {
        let entry = self.objects.entry(key);
        entry.object.version == version
            && (entry.source.region.is_none() || self.groups.awaited_since(key).is_some())
    }
}
