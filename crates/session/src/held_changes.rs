//! A player's changes that are allowed only for what it can see, and those that must follow them.
//!
//! Only its view knows what it sees, so such a change waits here for the view's word. Later changes
//! to the same object wait behind it. Each keeps the timestamp of its own Submit.

use std::time::Duration;

use meridian_access::Needed;
use meridian_world::{Change, HashSet, Moment, ObjectId, Refusal, Stamp, Viewpoint};

use crate::view_link::Address;

/// By then a view whose server has failed has been opened elsewhere.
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
    queue: Vec<(Accepted, Check)>,
    /// The last timestamp that the connection named.
    timestamp: Option<Stamp>,
    asked: Option<Address>,
}

enum Check {
    Waiting { needed: Needed, since: Moment },
    Done { veto: Option<Refusal> },
}

impl HeldChanges {
    /// Whether a change to `id` is waiting.
    pub fn has(&self, id: ObjectId) -> bool {
        self.queue.iter().any(|(accepted, _)| accepted.change.id == id)
    }

    /// Notes which view is live, and returns whether it has yet to be asked what is waiting.
    pub fn is_news_to(&mut self, view: Option<Address>) -> bool {
        !self.queue.is_empty() && std::mem::replace(&mut self.asked, view) != view
    }

    /// Fills in the timestamp of a Submit that names none. One that is held back must not be
    /// taken for the connection's newest.
    pub fn complete(&mut self, submit: Envelope) -> Envelope {
        self.timestamp = submit.timestamp.or(self.timestamp);
        Envelope { timestamp: self.timestamp, ..submit }
    }

    pub fn push(&mut self, now: Moment, change: Accepted, needed: Option<Needed>) {
        let waiting = needed.map(|needed| Check::Waiting { needed, since: now });
        self.queue.push((change, waiting.unwrap_or(Check::Done { veto: None })));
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

    /// Removes the changes that can go on, each with why its region must refuse it, if it must. A
    /// player that `is_blind` has no avatar, and so sees nothing.
    pub fn release(&mut self, now: Moment, is_blind: bool) -> Vec<(Accepted, Option<Refusal>)> {
        let (mut released, mut blocked) = (Vec::new(), HashSet::default());
        for (accepted, check) in std::mem::take(&mut self.queue) {
            let verdict = match check {
                Check::Done { veto } => Some(veto),
                Check::Waiting { needed, .. } if is_blind => Some(Some(needed.refusal)),
                Check::Waiting { since, .. } => {
                    (now - since > PATIENCE).then_some(Some(Refusal::Unavailable))
                }
            };
            match verdict.filter(|_| !blocked.contains(&accepted.change.id)) {
                Some(veto) => released.push((accepted, veto)),
                None => {
                    blocked.insert(accepted.change.id);
                    self.queue.push((accepted, check));
                }
            }
        }
        released
    }
}
