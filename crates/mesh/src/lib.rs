//! Links between servers, and which of them are alive.
//!
//! # Rules
//!
//! - **Every queue is bounded, so any packet between servers may be lost.** Its sender repeats only what is
//!   known to be lost. (`journal/known-losses.md`)
//! - **A message that has time to spare waits, and shares a packet.** (`journal/packets-by-kind.md`)

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod announcements;
mod backlog;
mod comparison;
mod counts;
mod detector;
mod duplicates;
mod load;
mod mesh;
mod outlier;
mod pacemaker;
mod packet;
mod peer;
mod presence;
mod round_trip;
mod seating;
mod server_set;
mod starvation;
mod stream;
mod supply;

pub use comparison::{Condition, Waiting};
pub use counts::{PacketCounts, PacketKind};
pub use duplicates::{Arrival, DuplicateFilter};
pub use load::{BusyMeter, Load, LoadMeter, OverrunMeter};
pub use mesh::{LinkEvent, Mail, Mesh};
pub use outlier::Outlier;
pub use pacemaker::Pacemaker;
pub use packet::{Envelope, Packet, Payload};
pub use presence::{Health, Presence, WallClock};
pub use seating::{CrowdPart, Division, Occupancy, Piece, Seats, Share, Shortfall};
pub use starvation::{CpuUse, Starvation};
pub use supply::Supply;
