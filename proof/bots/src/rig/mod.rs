//! A run on machines that carry few packets. docs/testing/several-machines.md is the guide.
//!
//! Every machine runs [`join`]. The conductor's [`Rig`] probes them all, and gives the best the
//! duties that [`Sizing`] has worked out: a server with the bots of its land, or a part of a crowd.
//! A bot whose server is on another machine reaches it through a tunnel, which carries all the
//! packets for one machine together. TCP, TLS and redirects stay as they are.

mod batches;
mod crossings;
mod cuts;
mod machine;
mod messages;
mod muster;
mod probe;
mod remote;
mod sizing;
mod tunnel;

pub(crate) use self::{
    crossings::{Crossing, Crossings},
    remote::Rig,
    tunnel::Class,
};
pub use self::{
    machine::join,
    remote::RigOptions,
    sizing::{Limits, Sizing},
};

/// Each machine has one server, so all use the same ports.
const PEER_PORT: u16 = 6400;
const CLIENT_PORT: u16 = 7400;
const ADMIN_PORT: u16 = 8400;
