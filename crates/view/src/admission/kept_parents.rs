//! Keeps a pinned parent up to date while it is out of view.
//!
//! Such a parent is in the set only for a child that has had no news for long, as when the child's region has
//! stopped. The parent itself may go on changing in a running region, and may go anywhere. So its states
//! come from the mirror if that has it, and otherwise from reads by id. They are sent only while the
//! viewer may see the parent's layer.
//!
//! The first such state gives the parent a handle that is no key. If the parent comes into view it needs
//! its key as a handle, so the view ends, and the next one rebinds it.

use meridian_feed::Observation;
use meridian_index::Eye;
use meridian_protocol::frame::{Carry, Handle};
use meridian_world::{HashSet, MAX_GROUP_DEPTH, Object, ObjectId, Stamp};

use super::{Admission, Brought, Gate, Moves};
use crate::{Known, Step, objects::LINGER};

/// Above every key. A kept parent's handle is this plus its position.
const FIRST_HANDLE: Handle = 1 << 30;

/// The newest state that is known of an object, and that the viewer may be sent.
#[derive(Clone, Debug)]
pub(crate) struct Newest {
    pub object: Object,
    seen: Observation,
    /// A mirror that has not passed this stamp may have an older state.
    pub floor: Stamp,
}

/// The last state of a kept parent that the client was sent.
#[derive(Debug)]
pub(super) struct Sent {
    state: Newest,
    step: Step,
}

impl Admission {
    /// Finds the `pinned` parents that have changed, and asks for what the mirror lacks of them.
    pub(super) fn seek_news_of_parents(
        &mut self,
        pinned: HashSet<ObjectId>,
        eye: &Eye,
        gate: &mut Gate,
        moves: &mut Moves,
    ) {
        // An old Watch names children that may be long gone. Sending it again must not follow their parents.
        let followed = match self.is_replayable {
            true => self.pinned_by(self.shown_children().collect()),
            false => pinned,
        };
        let asked = gate.awaited.missing.len();
        for id in followed {
            let Some((at, held)) = self.position_of(id).zip(self.member(id)) else { continue };
            let brought = &self.brought[at];
            let Some(line) = self.newest_line(id, eye, gate) else { continue };
            if line[0].object.version > brought.known(&self.held).least_version() {
                match line[0].object.data.parent() == held.parent {
                    true => moves.kept_parents.push(line[0].clone()),
                    false => moves.rehung_parents.push(line),
                }
            }
        }
        self.is_reading_parents = gate.awaited.missing.len() > asked;
    }

    /// The newest states of an object and of all that it hangs from.
    fn newest_line(&self, id: ObjectId, eye: &Eye, gate: &mut Gate) -> Option<Vec<Newest>> {
        let (mut line, mut next) = (Vec::new(), Some(id));
        while let Some(id) = next.filter(|_| line.len() <= MAX_GROUP_DEPTH) {
            let state = self.as_mirrored(id, eye, gate).or_else(|| self.as_read(id, gate))?;
            next = state.object.data.parent();
            line.push(state);
        }
        next.is_none().then_some(line)
    }

    fn as_mirrored(&self, id: ObjectId, eye: &Eye, gate: &mut Gate) -> Option<Newest> {
        let key = gate.objects.find(id, None)?;
        let seen = gate.objects.observe_key(key, gate.index);
        (seen.pose.is_some() && gate.from.allows(seen.layer) && self.allows(key, eye, gate)).then(
            || Newest { object: gate.objects.entry(key).object.clone(), seen, floor: Stamp(0) },
        )
    }

    /// A hidden object is read like one that the mirror lacks, so that the viewer can't tell which it is.
    fn as_read(&self, id: ObjectId, gate: &mut Gate) -> Option<Newest> {
        gate.awaited.missing.push(id);
        let (reading, object) = gate.readings.state_after(id, self.began)?;
        // The mirror remembers whatever it has shown since the read began.
        let is_no_later = |it: Observation| {
            it.version < object.version && self.has_unnamed(id)
                || it.version <= object.version && it.pose.is_some()
        };
        let is_newest = gate.now < reading.asked + LINGER / 2
            && gate.objects.observe(id, gate.index).is_none_or(is_no_later);
        (is_newest && gate.from.allows(reading.found.layer)).then(|| Newest {
            object: object.clone(),
            seen: reading.found,
            floor: reading.clock,
        })
    }

    /// Whether a kept parent's states come from reads, which take time that its frames must make up.
    pub fn is_reading_parents(&self) -> bool {
        self.is_reading_parents
    }

    /// The last state that the client was sent of a kept parent, if any, and that parent's handle.
    pub fn sent_state(&self, id: ObjectId) -> Option<(&Object, Handle)> {
        let brought = &self.brought[self.position_of(id)?];
        Some((&brought.sent.as_ref()?.state.object, brought.spare_handle()))
    }

    /// The handle that a kept parent has, or gets with its first state.
    pub fn spare_handle(&self, id: ObjectId) -> Option<Handle> {
        Some(self.brought[self.position_of(id)?].spare_handle())
    }

    /// The client has been sent this `state` of a kept parent, in this `step`.
    pub fn note_kept_parent(&mut self, mut state: Newest, step: Step) {
        let id = state.object.id;
        let Some(at) = self.position_of(id) else { return };
        let brought = &mut self.brought[at];
        state.floor = brought.floor(state.floor);
        self.read_floor = self.read_floor.max(state.floor);
        (brought.sent, brought.news) = (Some(Box::new(Sent { state, step })), None);
        self.note_moved(id, step);
    }
}

impl Brought {
    pub(super) fn spare_handle(&self) -> Handle {
        FIRST_HANDLE + self.position
    }

    /// The viewer's `floor`, raised to that of the last state that was sent.
    #[inline(always)]
    pub(super) fn floor(&self, floor: Stamp) -> Stamp {
        self.sent.as_ref().map_or(floor, |it| floor.max(it.state.floor))
    }

    /// The step after which a read must begin, to be no older than what the client has.
    pub(super) fn held_since(&self, began: Step) -> Step {
        self.sent.as_ref().map_or(began, |it| it.step)
    }
}

impl Sent {
    pub fn known(&self) -> Known {
        match self.state.object.data.parent() {
            None => Known::Observed { last: self.state.seen, lacks: Carry::Nothing },
            // Its place depends on states that may have been sent since.
            Some(_) => Known::AtLeast(self.state.object.version),
        }
    }
}
