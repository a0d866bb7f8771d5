//! Taking a cut: every region's state at one instant.
//!
//! A cause can pass between two clients where no server sees it, and clocks may be wrong, so no stamp can
//! name an instant. Instead the owners *pause*: each proposes a *mark* in each of its regions' logs, and then
//! proposes and applies nothing, so it acknowledges and publishes nothing. Once all have said that they are
//! paused, the coordinator tells each to *seal* its marks and go on. An owner does so only if it is still in the
//! same pause. So all that was acknowledged before that word is before a mark, and all that is sent later is after one.
//!
//! A pause takes one round trip between servers, and ends by itself if the word doesn't come. No client is
//! waited for. An owner may have been deposed without knowing it, so a mark counts only if its seal is the
//! log's very next entry. Then no other owner has committed anything before the word.
//!
//! The pauses need only overlap. So an owner that has been answering late is paused first, and the others only once it
//! has said so: none waits for one that is later than itself. A coordinator to which most seem late may be the late one,
//! and leaves the cut to a deputy.

mod coordinator;
mod margins;
mod participant;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub(crate) use coordinator::Coordinator;
use meridian_world::{CutId, RegionId};
pub(crate) use participant::Participant;
use serde::{Deserialize, Serialize};

/// From the coordinator of a cut to an owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Say what you own. That finds a dead owner before any other has paused for it, and times the link.
    Probe,
    /// Mark your regions, and apply nothing until told to seal the marks, or for so long.
    Pause(Duration),
    /// Seal the marks and go on, if you are still in this pause.
    Seal(PauseId),
    /// Go on, and forget the cut.
    Release,
    /// Keep the marks for longer.
    Renew,
    /// Take this cut in my place. Like any owner, I will be told to release it if that fails.
    Coordinate,
    /// From such a deputy: it has been taken.
    Taken,
}

/// An owner's answer to an [`Order`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    pub(crate) cut: CutId,
    pub(crate) done: Done,
    /// The regions that it has marked or could mark, each with its epoch.
    pub(crate) regions: Vec<(RegionId, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Done {
    Probed,
    Paused(PauseId),
    Sealed,
    /// It is paused for another cut, or its pause has run out.
    Refused,
}

/// Names one pause of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PauseId(u64);
