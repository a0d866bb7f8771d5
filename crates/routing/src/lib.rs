//! Which server owns each region.
//!
//! Each owner tells all the other servers its [`Claims`] whenever they change. From those, a host's
//! [`Router`] keeps one [`RoutingTable`], which the rest of the server reads.
//!
//! The table only says where to send things. A region's log decides who owns it, so a table that is out of
//! date costs time, and never a right answer.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod claims;
mod router;
mod table;
#[cfg(test)]
mod tests;

pub use claims::{Claims, Tenure};
pub use router::Router;
pub use table::{RegionState, RoutingTable};
