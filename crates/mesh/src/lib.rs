//! Links between servers, and which of them are alive.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod duplicates;
mod presence;

pub use duplicates::{Arrival, DuplicateFilter};
pub use presence::{Health, Presence, Work};
