//! The packed frame that tells a viewer how its set has changed. `docs/reference/frames.md` is the layout.
//!
//! A server builds frames with a [`Writer`] and shared [`Record`]s. A client applies them to a
//! [`Set`], or to a [`Skimmer`] if it only needs to know which objects it holds.

mod bytes;
mod events;
mod extras;
mod members;
mod properties;
mod set;
mod settings;
mod skimmer;
#[cfg(test)]
mod tests;
mod update;
mod writer;

pub use events::{append_events, event_bytes};
pub use set::{Event, Set};
pub use skimmer::{Skimmed, Skimmer};
pub use update::{Drift, Record};
pub use writer::{Carry, Rebind, Writer};

/// A server's short name for an object, the same for all its viewers so that they can share bytes.
///
/// It means something only within one view, from the object's enter or rebind until its leave.
pub type Handle = u32;
