//! The frame that tells a viewer how its set has changed. `docs/reference/frames.md` is the layout.
//!
//! A server builds frames with a [`Writer`] and shared [`Record`]s. A client applies them to a
//! [`Set`], or to a [`Skimmer`] if it only needs to know which objects it holds.
//!
//! A *plain* frame has a record for each update. A *packed* one also has [`Turns`], whose symbols
//! carry only what a [`Predictor`] didn't expect.

mod bindings;
mod bits;
mod bound;
mod bytes;
mod enter;
mod events;
mod extras;
mod joiner;
mod lists;
mod members;
mod predictor;
mod properties;
mod set;
mod settings;
mod skimmer;
mod symbol;
#[cfg(test)]
mod tests;
mod turns;
mod update;
#[cfg(target_arch = "x86_64")]
mod wide_join;
mod writer;

pub use bits::Piece;
pub use bytes::State;
pub use events::{append_events, event_bytes};
pub use joiner::Trays;
pub use predictor::Predictor;
pub use properties::Values;
pub use set::{Event, Set};
pub use skimmer::{Skimmed, Skimmer};
pub use turns::{LISTS, Turns};
pub use update::{Drift, Record};
pub use writer::{Carry, Packing, Rebind, Writer};

/// A server's short name for an object, the same for all its viewers so that they can share bytes.
///
/// It means something only within one view, from the object's enter or rebind until its leave.
pub type Handle = u32;
