//! Which server computes the views for which land.
//!
//! Each server decides only what it mirrors itself, from the map and its peers' heartbeats, and
//! announces that. Sessions open views only where they have been offered room. So no client can
//! enlarge a mirror, and no server is anybody's default: a viewer with nowhere to go waits.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod assignment;
mod availability;
mod balancer;
mod crowds;
mod margins;
mod overload;
mod routes;
mod team;

pub use balancer::{Balancer, Verdict};
pub use crowds::CrowdCounters;
pub use margins::Margins;
pub use overload::{Overload, OverloadLevel};
