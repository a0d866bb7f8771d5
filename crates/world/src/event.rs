//! What an object emits: a chat line, a sound, a gesture.

use serde::{Deserialize, Serialize};

use crate::{Blob, Stamp, Tenure};

/// What a writer asks to have emitted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Emission {
    /// Up to 1,024 bytes that mean something only to the game.
    pub payload: Blob,
    /// Only viewers no farther than this from the object get it.
    pub radius_mm: Option<u32>,
    /// The control under which a player emits it, unless the object is its own.
    pub tenure: Option<Tenure>,
}

/// Where an event comes among those of its object. It rises through handoffs and deletions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EventOrder {
    /// The stamp of the entry that emitted it.
    pub stamp: Stamp,
    /// How many of the object's events that entry had emitted before.
    pub index: u32,
}
