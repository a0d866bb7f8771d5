//! Links between servers, and which of them are alive.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod duplicates;
mod load;
mod mesh;
mod outlier;
mod presence;

pub use duplicates::{Arrival, DuplicateFilter};
pub use load::{BusyMeter, Load, LoadMeter, OverrunMeter, Room};
pub use mesh::{Envelope, Mail, Mesh, Packet, Payload, beat_interval};
pub use outlier::{Outlier, Waiting};
pub use presence::{CrowdPart, Division, Health, Patch, Presence, WallClock};
