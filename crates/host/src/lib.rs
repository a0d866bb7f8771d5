//! The half of a server that keeps regions: it replicates their logs, applies what is committed,
//! publishes the changes, and carries every message to and from other servers' hosts.
//!
//! It knows nothing of clients or viewers. Its server's front talks to it by [`ToHost`], and is
//! answered by [`ToFront`].
//!
//! # Rules
//!
//! - **Only what is committed is published or acknowledged**, so no viewer is shown a state that a failover
//!   could undo.
//! - **A stamp is never a time of day.** Tokens, bans and caps go by [`Host::day_clock`].
//! - **An export is one instant, by no clock.** All owners put a mark in their regions' logs, and apply
//!   nothing for one round trip. A marked region saves each record before it changes. (`cuts.rs`;
//!   `journal/one-instant.md`)
//! - **An owner says what a change costs**, in work and in room on the way to the next region. It sends a
//!   batch that is too dear back with quotes, by which the gateway fills the next. (`drafts.rs`, `lanes.rs`)
//! - **Nothing walks all lanes.** Handoffs go through a window for each pair of servers, and the writers that
//!   fill one are pushed back. (`courier.rs`, `senders.rs`; `journal/handoff-windows.md`)
//! - **Large data waits at its source, and never in front of a heartbeat.** Batches and handoffs go a window
//!   of bytes at a time. If a link is congested all the same, heartbeats and votes take a connection of their
//!   own. (`journal/bugs/h1-large-entry-sets-off-elections.md`)
//! - **A server has one verdict on its health.** If its CPU, disk or network is far slower than its peers',
//!   they take its work. (`verdict.rs`; `journal/one-verdict.md`) A starved host is found out by its pacemaker.
//!   (`host/starvation.rs`; `journal/starved-hosts.md`)
//! - **A turn is bounded by a count of its work.** Entries that clients wait for go first, and a job that goes through a
//!   whole region is done in parts. (`host/agenda.rs`, `host/long_jobs.rs`; `journal/a-hosts-turn.md`)
//! - **A host measures the CPU that it is denied**, to tell a busy neighbour or hypervisor from its own work.
//!   (`cpu_watch.rs`; `journal/stolen-cpu.md`)
//! - **One module chooses a region's leader**, by how busy its replicas' hosts are. (`leaders.rs`)

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod commit_watch;
mod courier;
mod cpu_watch;
mod cuts;
mod disk_watch;
mod drafts;
mod expiry;
mod findings;
mod follower;
mod host;
mod lanes;
mod lateness;
mod leaders;
mod message;
mod ownership;
mod renewals;
mod scans;
mod senders;
mod slots;
mod stamp_clock;
mod stand_ins;
mod stopwatch;
mod succession;
mod verdict;
mod wall_clocks;

pub use cpu_watch::CpuTime;
pub use expiry::{RollCall, RollCallAnswer};
pub use host::{Config, Host, HostCounters, search::Search};
pub use message::{ForFront, ForHost, Instruction, Message, News, Peers, ToFront, ToHost};
pub use stamp_clock::StampClock;
pub use wall_clocks::DayClock;
