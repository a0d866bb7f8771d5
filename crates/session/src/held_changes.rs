//! A player's changes that are allowed only for what it can see, and those that came after them.
//!
//! Only its view knows what it sees, so such a change waits here for the view's word. Later changes
//! wait behind it, which keeps them in order and each with its own timestamp.

use std::{collections::VecDeque, time::Duration};

use meridian_access::Needed;
use meridian_world::{Change, Moment, ObjectId, Refusal, Stamp, Viewpoint};

/// The player's own moves may be waiting too, so a view that is lost is not waited for long.
const PATIENCE: Duration = Duration::from_secs(2);

/// One change, with what its Submit said.
pub(crate) struct Accepted {
    pub sequence: u64,
    pub change: Change,
    pub submit: Envelope,
}

/// What a Submit says besides its changes.
#[derive(Clone, Copy)]
pub(crate) struct Envelope {
    pub answers_read: u64,
    pub timestamp: Option<Stamp>,
    pub is_resent: bool,
}

/// The player's window bounds it.
#[derive(Default)]
pub(crate) struct HeldChanges {
    queue: VecDeque<(Accepted, Check)>,
    /// The last timestamp that the connection named.
    timestamp: Option<Stamp>,
}

enum Check {
    Waiting { needed: Needed, since: Moment },
    Done { veto: Option<Refusal> },
}

impl HeldChanges {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Fills in the timestamp of a Submit that names none. One that is held back must not be
    /// taken for the connection's newest.
    pub fn complete(&mut self, submit: Envelope) -> Envelope {
        self.timestamp = submit.timestamp.or(self.timestamp);
        Envelope { timestamp: self.timestamp, ..submit }
    }

    pub fn push(&mut self, now: Moment, change: Accepted, needed: Option<Needed>) {
        let waiting = needed.map(|needed| Check::Waiting { needed, since: now });
        self.queue.push_back((change, waiting.unwrap_or(Check::Done { veto: None })));
    }

    /// The objects to ask the view about.
    pub fn questions(&self) -> impl Iterator<Item = ObjectId> {
        self.queue.iter().filter_map(|(_, check)| match check {
            Check::Waiting { needed, .. } => Some(needed.object),
            Check::Done { .. } => None,
        })
    }

    /// The view has said that it sees `id` `from` there, or doesn't.
    pub fn hear(&mut self, id: ObjectId, from: Option<&Viewpoint>) {
        for (_, check) in &mut self.queue {
            if let Check::Waiting { needed, .. } = *check
                && needed.object == id
            {
                let is_seen = from.is_some_and(|from| from.layers.allow(needed.layer));
                *check = Check::Done { veto: (!is_seen).then_some(needed.refusal) };
            }
        }
    }

    /// The next change that can go on, and why its region must refuse it, if it must. A player that
    /// `is_blind` has no avatar, and so sees nothing.
    pub fn pop(&mut self, now: Moment, is_blind: bool) -> Option<(Accepted, Option<Refusal>)> {
        let veto = match self.queue.front()?.1 {
            Check::Done { veto } => veto,
            Check::Waiting { needed, .. } if is_blind => Some(needed.refusal),
            Check::Waiting { since, .. } if now - since > PATIENCE => Some(Refusal::Unavailable),
            Check::Waiting { .. } => return None,
        };
        self.queue.pop_front().map(|(change, _)| (change, veto))
    }
}
