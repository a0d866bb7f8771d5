//! Who is in the cluster, and where each region's replicas belong.
//!
//! [`plan`] is a pure function. It first gives every server a compact block of regions to own,
//! and then chooses each owner's followers. The [`standbys`] for viewers are worked out from the plan.
//!
//! **The map says only where copies should be.** It can be out of date, so nothing is decided by it alone.
//! Each region's own log says where its copies are, owners announce what they own, and heartbeats say who can
//! take viewers.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod blocks;
mod followers;
mod halt;
mod history;
mod map;
mod planner;
mod standbys;

pub use halt::Halt;
pub use history::{History, Identity};
pub use map::{Contact, DataFolder, Map, Member, Servers, Standing};
pub use planner::{COPIES, Site, are_followers_shared, plan, share_followers};
pub use standbys::standbys;
