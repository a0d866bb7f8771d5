//! Who is in the cluster, and where each region's replicas belong.
//!
//! [`plan`] is a pure function. It first gives every server a compact block of regions to own,
//! and then places each region's other copies.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod blocks;
mod copies;
mod halt;
mod history;
mod map;
mod planner;

pub use halt::Halt;
pub use history::{History, Identity};
pub use map::{Contact, DataFolder, Map, Member, Servers, Standing};
pub use planner::{COPIES, Site, plan};
