//! Where the links that other servers have dialled come from.
//!
//! Each pair of servers has two lanes, with their own connections and threads: one between their
//! hosts and one between their fronts. Both are dialled at one address, so the host accepts them
//! all, and hands those of the other lane to its front.

use std::sync::mpsc::{Receiver, SyncSender};

use bytes::Bytes;
use meridian_world::ServerId;
use serde::{Deserialize, Serialize};

use super::link::Link;
use crate::listener::Listener;

/// What a link carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lane {
    /// Heartbeats, Raft, changes and feeds.
    Hosts,
    /// What sessions and views say to each other, frames above all.
    Fronts,
}

/// An open link, its peer, and the packets that came in the same read as the greeting.
pub type Handover = (Link, ServerId, Vec<Bytes>);

pub enum Inlet {
    /// The host's, with the way to its front.
    Listener(Listener, Option<SyncSender<Handover>>),
    /// The front's.
    Handed(Receiver<Handover>),
}
