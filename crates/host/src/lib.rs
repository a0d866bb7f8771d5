//! The half of a server that keeps regions: it replicates their logs, applies what is committed,
//! publishes the changes, and carries every message to and from other servers' hosts.
//!
//! It knows nothing of clients or viewers. Its server's front talks to it by [`ToHost`], and is
//! answered by [`ToFront`].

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
