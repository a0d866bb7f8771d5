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
//!
//! # Rules
//!
//! - **A commit needs two failure domains**, wherever a region's voters have two, so losing a rack loses no
//!   change. No move of a copy leaves one domain with a majority.
//!   (`journal/bugs/l2-two-votes-in-one-domain.md`)
//! - **A restarted server has no vote until it has caught up**, unless it stopped in order. It then takes up
//!   its old votes from a note, which the directory hands out once and another voter confirms.
//!   (`journal/rejoining.md`, `journal/seats.md`)
//! - **A damaged log keeps just the copies that have provably lost nothing.** Each record has a checksum and
//!   a number. Any other copy counts as empty, and catches up. (`journal/damaged-logs.md`)
//! - **An old disk or an old map is never believed over the present.** A server that was once a region's only
//!   voter asks every other server before its restart counts. A leader that knows its map to be old gives up
//!   no copy. (`journal/bugs/l1-old-disk-rolls-world-back.md`, `journal/bugs/l7-acknowledged-on-one-disk.md`)
//! - **Two copies that have gone on from one backup never mix.** Each restart of a region leaps by a random
//!   number of Raft terms, and every message says how far its sender has committed. If that can't be in the
//!   receiver's log, the copy that came to the running world halts its server.
//!   (`journal/bugs/l19-restored-site-meets-later-server.md`)

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod catch_up;
mod config;
mod context;
mod counters;
#[expect(clippy::disallowed_methods, clippy::disallowed_types, reason = "the shell")]
mod disk;
mod domains;
mod entry;
mod events;
mod health;
mod kept;
mod log;
mod message;
mod parts;
mod past;
mod record;
mod replica;
mod replicas;
#[expect(clippy::disallowed_types, reason = "the shell")]
mod reserve;
mod roster;
mod status;
mod survey;
#[cfg(test)]
mod tests;
#[expect(clippy::disallowed_types, reason = "the shell")]
mod upkeep;
mod usage;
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
