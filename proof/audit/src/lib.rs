//! An independent check of Meridian's promises. `proof/audit/README.md` lists them.
//!
//! It is written from the public documents alone, and shares no code with the rest of the project,
//! so that a misunderstanding there is not repeated here. Keep it so: its duplicates are the point.
//!
//! The [`workload`] plays [`client`]s, which write a [`record`] of all that they send and receive,
//! while the [`cluster`] suffers faults. Afterwards [`check`] holds the record against each promise.

pub mod check;
pub mod client;
pub mod cluster;
mod eye;
mod pose;
pub mod record;
mod sight;
mod wire;
pub mod workload;
mod world;
