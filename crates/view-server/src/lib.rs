//! One server's mirror, and the views that run on it for sessions anywhere in the cluster.
//!
//! A view writes frames only while its avatar stands on land that this server was assigned. When the
//! avatar leaves that land, or the server that should have the view invites it, it ends and gives the client's
//! set back to the session. It knows nothing of sockets, tokens or changes.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod coverage;
mod denials;
mod frames;
mod history;
mod hosted_view;
mod invitations;
mod line;
mod lookups;
mod mirror_state;
mod outbox;
mod review;
mod server;
mod view_table;

pub use frames::HandOver;
pub use line::{Arrival, Served, Waiting};
pub use review::Review;
pub use server::{Conditions, ViewCounters, ViewServer};
