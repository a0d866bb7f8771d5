//! Taking a cut: every region's state at one instant.
//!
//! A cause can pass between two clients where no server sees it, and clocks may be wrong, so no stamp can
//! name an instant. Instead the owners *pause*: they go on committing entries, but apply none, and so
//! acknowledge and publish nothing. Once all have said that they are paused, the coordinator tells each to
//! mark its regions and go on. An owner does so only if it is still in the same pause. So if all do, each mark
//! has its region as it was when the coordinator gave the word.
//!
//! A pause takes one round trip between servers, and ends by itself if the word doesn't come. No client is
//! waited for. An owner may have been deposed without knowing it, so a mark is read only by a request
//! that has been committed since, and is forgotten when its owner resigns.

mod coordinator;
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
    /// Apply nothing until told to mark, or for so long.
    Pause(Duration),
    /// Mark your regions and go on, if you are still in this pause.
    Mark(PauseId),
    /// Go on, and forget the cut.
    Release,
    /// Keep the marks for longer.
    Renew,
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
    Marked,
    /// It is paused for another cut, or its pause has run out.
    Refused,
}

/// Names one pause of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PauseId(u64);
