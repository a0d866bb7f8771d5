//! A client of a Meridian cluster. `docs/building/sdk.md` is the guide.
//!
//! [`Session`] is all of a client's logic, with no sockets, clock or threads: it changes server,
//! reconnects, and retries so that each change takes effect once. Most programs want [`Client`],
//! which runs a session on tokio.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod backlog;
mod config;
mod dealings;
mod dialer;
mod error;
mod event;
mod guard;
mod holder;
mod merges;
mod names;
mod outbox;
mod pieces;
mod private;
mod pulse;
mod queue;
mod reports;
mod roster;
#[cfg(feature = "tokio")]
#[expect(clippy::disallowed_methods, reason = "the shell")]
mod sdk;
mod session;
mod spare;
mod talk;
mod timestamps;
mod transfer;
mod unanswered;

pub use config::Config;
pub use error::{CloseReason, Error};
pub use event::{Action, ConnectionId, Event, Scan, Status};
pub use holder::Holder;
pub use meridian_protocol::{MAX_TALK_BYTES, frame::Set, wire::Failure};
pub use meridian_world::{
    Access, Account, Area, Ban, Blob, Change, Control, Data, DealId, DealPart, DealRefusal, Edit,
    Emission, Expected, Extras, ExtrasPatch, Filter, Garment, Layer, Layers, Movement, Object,
    ObjectId, ObjectRules, Offset, Outfit, Parcel, Patch, Place, Pose, Properties, Refusal,
    RegionId, Reserved, Rotation, RulesPatch, Ruling, SavedAvatar, SavedRule, Tenure, Threshold,
    Version, ViewSettings, World,
};
pub use meridian_world::{
    EditKind, Editor, JournalCursor, JournalEdit, JournalEntry, JournalRequest,
};
#[cfg(feature = "tokio")]
pub use sdk::{Client, Listener, News, Observer, UnreadCalls};
pub use session::Session;
pub use talk::{Addressee, Call};
