//! One region's state machine. Every replica applies the same entries and ends up the same.
//!
//! Each id that is in use has one *record*, which lives in exactly one region: the one under the
//! object, or the id's home from its deletion until the retry limit has passed. A change is made wherever the record
//! is, and if the record then belongs elsewhere it is handed off. So creation, login, crossing a
//! border and deletion are one mechanism, and the receipts that recognise a retry are always where
//! the retry will arrive.
//!
//! This crate knows nothing of Raft, servers' sockets or viewers.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod census;
mod command;
mod effects;
mod encoding;
mod format;
mod format1;
mod gait;
mod group;
mod handoff;
mod holder_check;
mod horizon;
mod merged;
mod packing;
mod placement;
mod receipts;
mod recent_events;
mod record;
mod region;
mod revocations;
mod whereabouts;

pub use census::Affected;
pub use command::{
    Answer, Batch, Command, Contents, Entry, Found, GroupTerms, Lead, Operation, PlayerLimits,
    Request, WriterId,
};
pub use effects::{Departure, Effects, InGroup, Transition, Unheard};
pub use encoding::append;
pub use gait::Pace;
pub use handoff::{Admission, Shipment};
pub use holder_check::HolderCheck;
pub use horizon::{COLLECTION_INTERVAL, RETRY_LIMIT};
pub use merged::{Merged, Replaced};
pub use receipts::MAX_PLAYER_RECEIPTS;
#[cfg(feature = "planted-bugs")]
pub use region::Bug;
pub use region::{Region, SWEEPS_PER_GRACE, SnapshotPart};
