//! Carries clients' changes and reads to whichever region has the object, and retries each until it
//! is answered. It knows nothing of sockets, tokens or viewers.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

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
