//! A player's changes that are allowed only for what it can see, and those that must follow them.
//!
//! Only its view knows what it sees, so such a change waits here for the view's word. Later changes
//! to the same object wait behind it, and so do those that name it as a parent. Each keeps
//! the timestamp of its own Submit.
//!
//! A region that lacks the avatar goes by the layers that the session names. If the view has yet to say which those are,
//! or lacks the one that a change names, the change waits for a read of the avatar. That needs no view, and is never late.
//!
//! So does every creation, since only the avatar's region knows whether a service has just pinned the player.
//!
//! Changes that the session's [lease](crate::lease) doesn't cover wait here too, but for those to its avatar, whose region knows.

use std::time::Duration;

use meridian_access::Needed;
use meridian_region::Replaced;
use meridian_world::{
    Change, Edit, HashSet, Layer, Layers, Moment, ObjectId, Proviso, Refusal, Stamp, Viewpoint,
};

use crate::{gate::Fence, view_link::Address};

/// By then a view whose server has failed has been opened elsewhere.
const PATIENCE: Duration = Duration::from_secs(2);

/// One change, with what its Submit said.
pub(crate) struct Accepted {
    pub sequence: u64,
    pub change: Change,
    /// By the steady clock, as the lease is.
    pub came: Moment,
    /// The moves that the client has replaced by it.
    pub replaced: Option<Box<Replaced>>,
    pub proviso: Option<Box<Proviso>>,
    pub submit: Envelope,
    /// The player's layers, if its avatar was read for the change's sake.
    pub layers: Option<Layers>,
    pub pin: Pin,
}

/// The player's pin, as far as it matters to one change.
#[derive(Clone, Copy)]
pub(crate) enum Pin {
    None,
    /// The read of the avatar that has this number will tell.
    Awaited(u64),
    To(Layer),
}

impl Pin {
    pub fn layer(self) -> Option<Layer> {
        if let Self::To(layer) = self { Some(layer) } else { None }
    }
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
    /// Each with when it came, by the clock for timeouts.
    queue: Vec<(Accepted, Moment, Check)>,
    /// The last timestamp that the connection named.
    timestamp: Option<Stamp>,
    asked: Option<Address>,
    warned: Option<Address>,
    /// The private layers that the player may see, as its view last said.
    layers: Layers,
    /// Whether it is known to see none, so that no change need wait to learn them.
    has_no_layers: bool,
    /// Whether `layers` is from this connection, and from after its last login.
    knows_layers: bool,
    /// The number of the last read of the avatar.
    last_read: u64,
    /// What that was at the last login.
    last_read_before_login: u64,
    /// Whether a change waits for the next one.
    is_read_due: bool,
}

enum Check {
    Waiting(Needed),
    /// For the read of the avatar that has this number.
    Reading(u64),
    Done {
        veto: Option<Refusal>,
    },
}

impl HeldChanges {
    /// Whether `change` must follow one that is waiting.
    pub fn blocks(&self, change: &Change) -> bool {
        self.queue.iter().any(|(held, ..)| depends_on(change).any(|id| id == held.change.id))
    }

    /// Whether a change must wait at the `fence`. A logout would end the session, so it goes last.
    pub fn is_fenced(
        &self,
        fence: Option<Fence>,
        Accepted { change, came, .. }: &Accepted,
    ) -> bool {
        fence.filter(|it| it.holds(*came)).is_some_and(|it| {
            it.avatar != change.id || change.edit.is_deletion() && !self.is_empty()
        })
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Whether the oldest change has waited for nothing but the `fence`, and is now past it.
    pub fn has_passed(&self, fence: Option<Fence>) -> bool {
        matches!(self.queue.first(), Some((change, _, Check::Done { .. }))
            if fence.is_none_or(|it| !it.holds(change.came)) && !matches!(change.pin, Pin::Awaited(_)))
    }

    pub fn layers(&self) -> &Layers {
        &self.layers
    }

    pub fn may_have_layers(&self) -> bool {
        !self.has_no_layers
    }

    /// The player's view has said which private layers it sees.
    #[inline]
    pub fn set_layers(&mut self, layers: &Layers) {
        (self.layers, self.has_no_layers) = (layers.clone(), layers.is_empty());
        self.knows_layers = true;
    }

    pub fn knows_layers(&self) -> bool {
        self.knows_layers
    }

    /// A login is under way, after which the player may see some private layer, or none but that of a pin.
    pub fn note_layers(&mut self, has_any: bool) {
        (self.has_no_layers, self.knows_layers) = (!has_any, false);
        self.last_read_before_login = self.last_read + u64::from(self.is_read_due);
        if !has_any {
            self.layers = Layers::NONE;
        }
    }

    /// Notes which view is live, and returns whether it has yet to be asked what is waiting.
    pub fn is_news_to(&mut self, view: Option<Address>) -> bool {
        !self.queue.is_empty() && std::mem::replace(&mut self.asked, view) != view
    }

    /// The same for a view that is still opening.
    pub fn is_news_to_opening(&mut self, view: Address) -> bool {
        !self.queue.is_empty() && self.warned.replace(view) != Some(view)
    }

    /// Another view answers now, though it may have the same address.
    pub fn ask_again(&mut self) {
        self.asked = None;
    }

    /// Fills in the timestamp of a Submit that names none. One that is held back must not be
    /// taken for the connection's newest.
    pub fn complete(&mut self, submit: Envelope) -> Envelope {
        self.timestamp = submit.timestamp.or(self.timestamp);
        Envelope { timestamp: self.timestamp, ..submit }
    }

    pub fn push(&mut self, now: Moment, change: Accepted, needed: Option<Needed>) {
        self.queue.push((change, now, needed.map_or(Check::Done { veto: None }, Check::Waiting)));
    }

    /// Keeps a change until the avatar has been read.
    pub fn push_until_read(&mut self, now: Moment, change: Accepted) {
        self.queue.push((change, now, Check::Reading(self.last_read + 1)));
        self.is_read_due = true;
    }

    /// Has the avatar read for the sake of a change that is about to be kept.
    pub fn await_pin(&mut self) -> Pin {
        self.is_read_due = true;
        Pin::Awaited(self.last_read + 1)
    }

    /// The number for a read of the avatar, if one is to be sent.
    pub fn poll_read(&mut self) -> Option<u64> {
        self.last_read += u64::from(self.is_read_due);
        std::mem::take(&mut self.is_read_due).then_some(self.last_read)
    }

    /// That read has `found` these layers and this pin, or with `None` that the avatar's region has stopped.
    /// A session that has no view gets none of the layers.
    pub fn handle_read(&mut self, number: u64, found: Option<(Layers, Pin)>, has_view: bool) {
        let layers = found.as_ref().map(|(layers, _)| layers);
        if let Some(layers) = layers.filter(|_| has_view)
            && !self.knows_layers
            && number > self.last_read_before_login
        {
            self.set_layers(layers);
        }
        for (accepted, _, check) in &mut self.queue {
            if matches!(*check, Check::Reading(awaited) if awaited <= number) {
                accepted.layers = layers.cloned();
                *check = Check::Done { veto: layers.is_none().then_some(Refusal::Unavailable) };
            }
            if matches!(accepted.pin, Pin::Awaited(awaited) if awaited <= number) {
                accepted.pin = found.as_ref().map_or(Pin::None, |(_, pin)| *pin);
                if found.is_none() {
                    *check = Check::Done { veto: Some(Refusal::Unavailable) };
                }
            }
        }
    }

    /// The objects to ask the view about, each with when its change came.
    pub fn questions(&self) -> impl Iterator<Item = (ObjectId, Moment)> {
        self.queue.iter().filter_map(|(_, since, check)| match check {
            Check::Waiting(needed) => Some((needed.object, *since)),
            Check::Reading(_) | Check::Done { .. } => None,
        })
    }

    /// The view has said that it sees `id` `from` there, or doesn't.
    pub fn hear(&mut self, (id, asked): (ObjectId, Moment), from: Option<&Viewpoint>) {
        if let Some(Viewpoint { layers, .. }) = from {
            self.set_layers(layers);
        }
        for (accepted, since, check) in &mut self.queue {
            if let Check::Waiting(needed) = *check
                && needed.object == id
                && (from.is_some() || *since <= asked)
            {
                if from.is_none() && needed.refusal.is_none() {
                    // Its view doesn't have its avatar, so it sees nothing.
                    self.layers = Layers::NONE;
                }
                let layer = accepted.change.edit.layer().filter(|it| it.is_private());
                *check = if from.zip(layer).is_some_and(|(from, it)| !from.layers.contains(it)) {
                    self.is_read_due = true;
                    Check::Reading(self.last_read + 1)
                } else {
                    Check::Done { veto: needed.refusal.filter(|_| from.is_none()) }
                };
            }
        }
    }

    /// Another session has taken the `avatar`, so no view will answer for its changes. Its region refuses them, unless it has made a copy.
    pub fn give_up_sight_for(&mut self, avatar: ObjectId) {
        for (accepted, _, check) in &mut self.queue {
            if accepted.change.id == avatar && matches!(check, Check::Waiting(_)) {
                *check = Check::Done { veto: Some(Refusal::Superseded) };
            }
        }
    }

    /// Gives up the changes that wait at the `fence`, since the avatar's region has stopped.
    pub fn refuse_fenced(&mut self, fence: Fence) {
        for (accepted, _, check) in &mut self.queue {
            if fence.holds(accepted.came) && matches!(check, Check::Done { veto: None }) {
                *check = Check::Done { veto: Some(Refusal::Unavailable) };
            }
        }
    }

    /// Removes the changes that can go on, each with why its region must refuse it, if it must. A
    /// player that `is_blind` has no avatar, and so sees nothing until a login that is waiting here.
    pub fn release(
        &mut self,
        now: Moment,
        mut is_blind: bool,
        fence: Option<Fence>,
    ) -> Vec<(Accepted, Option<Refusal>)> {
        if is_blind {
            self.layers = Layers::NONE;
        }
        let (mut released, mut blocked) = (Vec::new(), HashSet::default());
        for (accepted, since, mut check) in std::mem::take(&mut self.queue) {
            let is_fenced = self.is_fenced(fence, &accepted);
            if let Check::Waiting(needed) = check
                && is_blind
                && is_fenced
            {
                check = Check::Done { veto: needed.refusal };
            }
            let verdict = match check {
                _ if matches!(accepted.pin, Pin::Awaited(_)) => None,
                Check::Done { veto: None } if is_fenced => None,
                Check::Done { veto } => Some(veto),
                Check::Reading(_) => None,
                Check::Waiting(needed) if is_blind => Some(needed.refusal),
                Check::Waiting(_) => (now - since > PATIENCE).then_some(Some(Refusal::Unavailable)),
            };
            is_blind &= !matches!(accepted.change.edit, Edit::Login(..));
            match verdict.filter(|_| !depends_on(&accepted.change).any(|id| blocked.contains(&id)))
            {
                Some(veto) => released.push((accepted, veto)),
                None => {
                    blocked.insert(accepted.change.id);
                    self.queue.push((accepted, since, check));
                }
            }
        }
        released
    }
}

/// The objects whose earlier changes `change` must not overtake.
fn depends_on(change: &Change) -> impl Iterator<Item = ObjectId> {
    [change.id].into_iter().chain(change.edit.parent())
}
