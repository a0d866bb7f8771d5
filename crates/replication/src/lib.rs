//! Keeps each region's log on several disks, and never learns what the entries mean.
//!
//! [`Replicas`] holds all of one server's Raft groups. It has no sockets, clock or disk: `handle_*`
//! takes input and `poll_*` gives output. A shell carries each [`Message`] to its peer and each
//! [`Write`] to a [`Disk`], or to a [`MemoryDisk`] in simulation.
//!
//! A disk may lie about the past, so **no replica outlives its process**. To Raft, a restart is
//! the death of one member and the birth of a stranger that happens to hold a log.
//!
//! - While a majority lives, its leader teaches the stranger and then swaps it in
//!   (`replica/membership.rs`).
//! - When a majority has died, the best of *all* the members' disks starts the group afresh
//!   (`survey.rs` has the rules, `replica/recovery.rs` the steps).
//! - A voter that stopped in order is the one exception: its successor may take its id (`replica/seat.rs`).
//! - A lone voter has nobody to check its disk, so its restart is provisional (`replica/lone.rs`).
//! - Several old disks can fork a log. That is noticed when the copies meet (`replica/fork.rs`).
//! - A disk from a test in the world's place has the best log, and must not win (`replica/doubt.rs`).

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod config;
mod context;
mod counters;
#[expect(clippy::disallowed_methods, clippy::disallowed_types, reason = "the shell")]
mod disk;
mod domains;
mod entry;
mod health;
mod kept;
mod log;
mod message;
mod parts;
mod past;
mod record;
mod replica;
mod replicas;
mod roster;
mod status;
mod survey;
#[cfg(test)]
mod tests;
#[expect(clippy::disallowed_types, reason = "the shell")]
mod upkeep;
mod voters;
mod writes;

pub use config::{Bug, Config};
pub use counters::Counters;
pub use disk::{Damage, Disk, DiskError, OnDamage, Remnant};
pub use health::{Health, Thrift};
pub use kept::KeptCopy;
pub use message::Message;
pub use record::{MemoryDisk, Saved, Stored, Write};
pub use replica::{ForgottenRestart, Fork, Probe, Seat};
pub use replicas::{Event, ProposeError, Replicas};
pub use status::{ForceError, Obstacle, Risk, Role, Status};
