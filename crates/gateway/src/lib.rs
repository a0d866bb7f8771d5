//! Carries clients' changes and reads to whichever region has the object, and retries each until it
//! is answered. It knows nothing of sockets, tokens or viewers.
//!
//! **Old news of an object's place is no reason to refuse.** If a request is led to a stopped region, the
//! gateway *surveys* all the running ones. Each server answers with no commit, so its answer only says where
//! to send the request. (`surveys.rs`; `journal/bugs/d14-search-for-an-object-is-slow.md`)

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod backlog;
mod ban_wait;
mod connection_id;
mod flights;
mod gateway;
mod inquiry;
mod locator;
mod outages;
mod paged_slab;
mod search;
mod surveys;
#[cfg(test)]
mod tests;
mod track;
mod window;
mod writers;

pub use connection_id::ConnectionId;
pub use gateway::{Clients, Gateway, GatewayCounters, Order, Sighting};
pub use track::{Pending, Subject};
