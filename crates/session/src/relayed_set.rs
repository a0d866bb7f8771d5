//! A session's copy of its client's set, in case the server that has the view dies.

use std::sync::Arc;

use bytes::Bytes;
use meridian_protocol::{Malformed, frame::Skimmer};
use meridian_view::HeldSet;
use meridian_world::Stamp;

/// A client that follows its view to the other server has usually gone within so many frames.
const MOST_UNREAD_FRAMES: usize = 32;

/// The set that a view on another server began with, as changed by the frames that have come since.
///
/// A view's first frames name the whole set, so they are dear to read, and few copies are ever
/// needed. So the frames are only kept at first.
pub(crate) struct RelayedSet {
    members: Members,
    /// As in the last frame's header.
    is_crowded: bool,
}

enum Members {
    Unread { held: Arc<HeldSet>, frames: Vec<Bytes> },
    Read(Box<Skimmer>),
}

impl RelayedSet {
    pub fn new(held: Arc<HeldSet>) -> Self {
        Self { members: Members::Unread { held, frames: Vec::new() }, is_crowded: false }
    }

    /// Takes the view's next frame. A bad frame may be noticed late.
    pub fn apply(&mut self, frame: &Bytes, is_crowded: bool) -> Result<(), Malformed> {
        self.is_crowded = is_crowded;
        match &mut self.members {
            Members::Unread { frames, .. } if frames.len() < MOST_UNREAD_FRAMES => {
                frames.push(frame.clone());
            }
            Members::Unread { held, frames } => {
                self.members = Members::Read(Box::new(read(held, frames.iter().chain([frame]))?));
            }
            Members::Read(skimmer) => _ = skimmer.apply(frame)?,
        }
        Ok(())
    }

    /// The set as the last frame left it. That frame had this `floor`.
    pub fn into_held(self, floor: Stamp) -> Result<HeldSet, Malformed> {
        let mut skimmer = match self.members {
            Members::Unread { held, frames } => read(&held, frames.iter())?,
            Members::Read(skimmer) => *skimmer,
        };
        let (ids, versions) = skimmer.renumber();
        let parents = skimmer.parents_of(&ids);
        let held = HeldSet::claimed(floor, (ids, versions)).with_parents(&parents);
        Ok(HeldSet { was_crowded: self.is_crowded, ..held })
    }
}

fn read<'a>(
    held: &HeldSet,
    mut frames: impl Iterator<Item = &'a Bytes>,
) -> Result<Skimmer, Malformed> {
    let set = held.objects.iter().map(|(id, known)| (id, known.least_version()));
    let mut skimmer = Skimmer::holding(set).with_parents(held.parents.iter().copied());
    frames.try_for_each(|frame| skimmer.apply(frame).map(drop))?;
    Ok(skimmer)
}

#[cfg(test)]
mod tests {
    use meridian_protocol::frame::Writer;
    use meridian_world::{Object, ObjectId, Pose, Version};

    use super::*;

    /// A frame in which the first brought object is dropped, or else the object before `id` leaves.
    fn frame_with_enter(id: u32) -> Bytes {
        let (mut frame, pose, data) = (Vec::new(), Pose::default(), Default::default());
        let object = Object { id: ObjectId(id.into()), version: Version(3), pose, data };
        let (drops, leaves): (&[u32], &[u32]) =
            if id == 1 { (&[0], &[]) } else { (&[], &[id - 1]) };
        Writer::new(&mut frame, Version(1))
            .drops(drops)
            .leaves(leaves)
            .rebinds(std::iter::empty())
            .enters([(id, &object)].into_iter())
            .updates(0);
        frame.into()
    }

    #[test]
    fn the_copy_is_right_whether_or_not_its_frames_had_been_read() {
        for last in 1..2 * MOST_UNREAD_FRAMES as u32 {
            let held = HeldSet::claimed(Stamp(1), (vec![100, 200], vec![1, 2]));
            let mut copy = RelayedSet::new(held.into());
            (1..=last).for_each(|id| copy.apply(&frame_with_enter(id), id == last).unwrap());
            let expected = HeldSet::claimed(Stamp(9), (vec![last.into(), 200], vec![3, 2]));
            assert_eq!(
                copy.into_held(Stamp(9)).unwrap(),
                HeldSet { was_crowded: true, ..expected }
            );
        }
    }
}
