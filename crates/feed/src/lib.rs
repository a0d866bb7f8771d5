//! Committed changes on their way from regions to view servers.
//!
//! A [`Publisher`] on each server sends what its regions commit to every server whose [`Interest`]
//! the change reaches. A [`Mirror`] on each server merges those feeds into one copy of its part of
//! the world, in which no object ever goes back to an older version, however the feeds lag.
//!
//! Where many servers watch one region, they pass its deliveries on to each other, in a [`Tree`].
//!
//! A region's new owner publishes the last few entries of the old one again, so that mirrors carry
//! on from wherever they had come to.
//!
//! Any message here may be lost or repeated. A delivery that was lost lately is sent again, and the
//! cure for every other doubt is a new snapshot.
//!
//! # Rules
//!
//! - **A snapshot comes in slices, as the mirror asks for them.** If it takes long, the surroundings of that
//!   mirror's viewers come first. (`priority.rs`; `journal/feed-tree.md`)
//! - **A player sees private layers only under a lease on its avatar's region**, since a revocation could
//!   otherwise go unnoticed. An owner renews the lease only once a majority has confirmed that it still
//!   leads. In an overload, frames are written first, and withheld until a lease covers them.
//!   (`journal/feed-leases.md`)
//! - **An event carries the state in which it was emitted**: its emitter's, its ancestors', what else hung in
//!   its group, and who rode within range. So any view can judge who should hear it, and show that state. (`journal/bugs/w9-lost-events.md`)

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod audience;
mod backfill;
mod cohort;
mod config;
mod echoes;
mod edition;
#[cfg(test)]
mod fuzz;
mod handoffs;
mod history;
mod interest;
mod large_objects;
mod leases;
mod merge;
mod message;
mod mirror;
mod observation;
mod past;
mod plain_move;
mod priority;
mod publisher;
mod snapshots;
mod stream;
mod subscriber;
#[cfg(test)]
mod tests;
mod tree;
mod turns;
mod withheld;
mod witnesses;

pub use config::Config;
pub use edition::Edition;
pub use interest::Interest;
pub use merge::{Move, Orphan, Privates, Scene, Source};
pub use message::{Ask, Delivery, Hanging, Takeover, ToPublisher};
pub use mirror::Mirror;
pub use observation::Observation;
pub use past::{Fate, Milestone, Milestones};
pub use publisher::Publisher;
pub use tree::{Bundle, Tree};
