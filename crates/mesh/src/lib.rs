//! Links between servers, and which of them are alive.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod duplicates;
mod mesh;
mod presence;

pub use duplicates::{Arrival, DuplicateFilter};
pub use mesh::{Envelope, Mail, Mesh, Packet, Payload, beat_interval};
pub use presence::{Health, Presence, Work};
