//! A client of a Meridian cluster.
//!
//! [`Session`] is all of a client's logic, with no sockets, clock or threads: it changes server,
//! reconnects, and retries so that each change takes effect once.

mod config;
mod dialer;
mod error;
mod event;
mod outbox;
mod roster;
mod session;

pub use config::Config;
pub use error::{CloseReason, Error};
pub use event::{Action, ConnectionId, Event, Scan, Status};
pub use session::{Holder, Session};
