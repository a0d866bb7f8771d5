//! What crosses the wire between a client and a server. `docs/reference/protocol.md` is the specification.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod convert;
mod features;
pub mod frame;
#[cfg(test)]
mod fuzz;
mod message;
mod submit;
mod talk;

pub use features::Features;
pub use message::{Malformed, join_notice, split_message};
pub use submit::{Submit, SubmitWriter};
pub use talk::{CALL_LIFE, MAX_TALK_BYTES, TALK_WINDOW};

/// The version of the protocol that this crate speaks.
pub const PROTOCOL: u32 = 2;

/// The Protobuf messages, generated from `proto/meridian.proto`.
#[allow(missing_docs, clippy::all, reason = "generated")]
pub mod wire {
    include!(concat!(env!("OUT_DIR"), "/meridian.v2.rs"));
}
