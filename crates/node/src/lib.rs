//! One server's logic, with no sockets, disk, clock or threads.
//!
//! A server has two halves, which share nothing and talk by messages:
//!
//! - the [`Host`] keeps replicas of regions, owns some of them, and talks to other servers;
//! - the [`Front`] talks to clients: it carries their changes to owners, and serves viewers.
//!
//! They run on two threads, so that no crowd of viewers can delay a heartbeat. `handle_*` takes
//! input and `poll_*` gives output. The real server and the simulator are two shells around this.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod front;
#[cfg(test)]
mod fuzz;
#[cfg(test)]
mod retries;
mod settings;
#[cfg(test)]
mod slots;
#[cfg(test)]
mod town;

pub use front::{Front, FrontCounters};
pub use meridian_balancer::OverloadLevel;
pub use meridian_gateway::ConnectionId;
pub use meridian_host::{Host, HostCounters, ToFront, ToHost};
pub use meridian_mesh::Health;
pub use meridian_session::Outlet;
pub use meridian_world::{Inline, Workers};
pub use settings::Settings;
#[cfg(feature = "planted-bugs")]
pub use {meridian_region::Bug as RegionBug, meridian_view::Bug as ViewBug, settings::Bug};
