//! Where the links that other servers have dialled come from.
//!
//! Each pair of servers has three lanes, with their own connections: two between their hosts and
//! one between their fronts. All are dialled at one address, so the host's main lane accepts them
//! all, and hands over those of the others.

use std::sync::mpsc::{Receiver, SyncSender};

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
    /// Signs of life and votes, while the hosts' lane is congested. It is dialled only then.
    Express,
    /// Nothing. The end that dialled only wants to know which process listens at this address.
    Probe,
}

impl Lane {
    /// Links take the tokens from here up, so that a thread can wait for them together with its
    /// clients, or with another lane's.
    pub fn first_token(self) -> usize {
        if self == Self::Express { usize::MAX / 4 } else { usize::MAX / 2 }
    }
}

/// A link that has just been welcomed, and its peer.
pub type Handover = (Box<Link>, ServerId);

pub enum Inlet {
    /// That of the hosts' lane, with the ways to the others.
    Listener(Listener, Vec<(Lane, SyncSender<Handover>)>),
    /// That of another lane.
    Handed(Receiver<Handover>),
}
