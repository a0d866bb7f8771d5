//! Clients' connections: their logins, their requests, and where their views are.
//!
//! Any server can hold any session. A session sends its changes through the gateway, and passes on
//! the frames of a view that may run on any server. It never mirrors anything, so nothing that a
//! client says or does can make a mirror larger.
//!
//! # Rules
//!
//! - **Whatever writes passes one gate**, which has the lease and the price. Nothing else can give a region a write.
//!   (`gate.rs`; `journal/one-gate.md`)
//! - **A slow client is sent what it can take.** It reports the frames that its game has taken, and its
//!   budget follows what gets through. Nothing queues for it. (`pacer.rs`; `journal/pacing.md`)
//! - **A player sees only its token's layers**, unless the avatar's last login was its own session's.
//! - **Each of a player's creations waits for a read of its avatar**, since only that record knows the
//!   player's pin. (`held_changes.rs`; `journal/instances.md`)

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod attendance;
mod avatar;
mod ban_list;
mod client;
mod connection;
mod context;
mod counters;
mod cut_reader;
mod farewell;
mod finds;
mod floor;
mod gate;
mod greeter;
mod held_changes;
mod lease;
mod line;
mod logins;
mod long_watch;
mod merges;
mod pacer;
mod padding;
mod polls;
mod push_back;
mod queries;
mod query;
mod redirects;
mod relayed_set;
mod requests;
mod returns;
mod round_trip;
mod scans;
mod session;
mod sessions;
mod sight_checks;
mod signer;
mod table;
mod talk;
mod tick;
mod view_link;
mod viewing;

pub use connection::Connection;
pub use context::{Config, Context};
pub use counters::SessionCounters;
pub use line::Outlet;
pub use sessions::Sessions;
pub use signer::Signer;
pub use talk::TalkLines;
