//! A `Watch` that comes soon after its last frame is as good as a set that a view has handed on.
//!
//! A client may replay a `Watch`, so its objects are dropped only after a fixed wait, which hides whether each
//! was hidden or deleted. But the floor says which mirror wrote the frame, and when. For a few seconds that
//! mirror has or remembers *every* object of the set, whatever has become of it, at a version no older than
//! the client's. So it can say what it knows of them all, and nothing need be read or waited for.

use meridian_protocol::frame::Carry;
use meridian_world::{HashMap, ObjectId, ServerId, Stamp};
use serde::{Deserialize, Serialize};

use crate::{
    Heard, HeldObjects, HeldSet, Key, Known, Step, View, Viewer, admission::lack, objects::LINGER,
};

/// So long after a look, all that it saw still lingers.
const YOUNG_STEPS: Step = LINGER / 2;
/// A viewer that has had no frame notes this often that its set still stands.
const NOTE_STEPS: Step = 25;
/// A frame that leaves more of a brought set unnamed gets no bookmark.
pub(crate) const MAX_UNNAMED: usize = 64;
/// How many objects ahead of their use they are fetched.
const AHEAD: usize = 24;

/// Names a frame, for the mirror that wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The mirror's.
    pub server: ServerId,
    /// The frame's step, counted from a number that is random for each process.
    pub step: u32,
}

/// What more there is to say of some frames, by the avatar and the frame's step.
#[derive(Debug, Default)]
pub(crate) struct FrameNotes(HashMap<(ObjectId, Step), Note>);

#[derive(Debug, Default)]
struct Note {
    /// The set still stood so in this step.
    looked: Step,
    /// The objects that the client had from an earlier view, of which this mirror may have older news.
    unnamed: Vec<ObjectId>,
}

impl FrameNotes {
    pub fn forget_old(&mut self, now: Step) {
        if now.is_multiple_of(NOTE_STEPS) {
            self.0.retain(|_, note| now - note.looked < YOUNG_STEPS);
        }
    }
}

impl View {
    /// Call it after each of a viewer's turns, before its bookmark can come back in a `Watch`.
    #[inline]
    pub fn note_turn(&mut self, viewer: &Viewer) {
        let Some(frame) = viewer.bookmark else { return };
        if viewer.looked >= frame + NOTE_STEPS || viewer.admission.unnamed_count() > 0 {
            // Two sessions may share an avatar, and have had frames in the same step.
            let note = self.frame_notes.0.entry((viewer.avatar, frame)).or_default();
            note.looked = note.looked.max(viewer.looked);
            for (id, _) in viewer.admission.unnamed() {
                (!note.unnamed.contains(&id)).then(|| note.unnamed.push(id));
            }
        }
    }

    /// What the mirror knows of a set that came in a `Watch`, if it is as this avatar's frame left it in
    /// the step `frame`, and that is recent. The mirror has had nothing above `horizon`.
    pub fn resume(
        &self,
        avatar: ObjectId,
        held: &HeldSet,
        frame: Step,
        horizon: Stamp,
    ) -> Option<HeldSet> {
        let plain = Note { looked: frame, unnamed: Vec::new() };
        let Note { looked, unnamed } = self.frame_notes.0.get(&(avatar, frame)).unwrap_or(&plain);
        self.now.checked_sub(*looked).filter(|&age| age < YOUNG_STEPS)?;
        Some(HeldSet {
            // The next view may drop an object for this news, and must then not show it as it was before.
            floor: held.floor.max(horizon),
            objects: self.observe_all(&held.objects, unnamed),
            heard: Some(Heard::below(held.floor)),
            crowded_steps: self.crowded_steps(held),
            was_crowded: false,
            bookmark: None,
            is_from_watch: false,
            ..held.clone()
        })
    }

    /// What the mirror knows of each of the `claims`, but for those that are `unnamed`.
    fn observe_all(&self, claims: &HeldObjects, unnamed: &[ObjectId]) -> HeldObjects {
        let keys = Vec::from_iter(claims.ids().enumerate().map(|(at, id)| {
            self.objects.expect_key(claims.id(at + AHEAD));
            self.objects.last_key(id).filter(|_| !unnamed.contains(&id))
        }));
        let observed = claims.iter().enumerate().map(|(at, (id, claimed))| {
            if let Some(&Some(later)) = keys.get(at + AHEAD) {
                self.objects.prefetch_object(later);
                self.objects.prefetch_life(later);
            }
            (id, keys[at].and_then(|key| self.observed(key, claimed)).unwrap_or(claimed))
        });
        observed.collect()
    }

    #[inline(always)]
    fn observed(&self, key: Key, claimed: Known) -> Option<Known> {
        let (last, life) = (self.objects.observe_key(key, &self.index), claimed.life());
        if self.objects.is_removed(key) {
            return Some(Known::Observed { last, lacks: Carry::StateAndData, life });
        } else if life.is_before(self.objects.created(key)) {
            return Some(Known::deleted_before(life, self.objects.created(key)));
        }
        // One that has no place may be anywhere.
        let lacks = lack(claimed, self.objects.entry(key).versions(), || last.layer);
        last.pose.map(|_| Known::Observed { last, lacks, life })
    }
}
