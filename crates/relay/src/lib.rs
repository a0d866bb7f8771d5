//! What a session and its view say to each other, and the links that carry that between servers.
//!
//! A **session** is a client's connection, login and changes, and any server can hold it. A **view**
//! is one viewer's set, and runs on a server that already mirrors the place where the avatar stands.
//! They talk by the same messages whether or not they share a process.
//!
//! Between servers a message may be lost, but none comes twice or out of order. Nothing is resent.
//! Frames are numbered, and a session that misses one opens a new view from the set as it stands.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod clearance;
mod message;
mod packet;
mod relay;

pub use clearance::Clearance;
pub use message::{
    Body, Ending, Errand, FrameHeader, FromView, Heir, Message, Moving, Opening, Terms, ToView,
    ViewId,
};
pub use relay::{Received, Relay};
