//! Word of a second login, for the sessions that can't get it from their avatar's region.
//!
//! A login may take an avatar into a region that has stopped. Its record then waits in the outbox of the
//! region that it has left, where no request reaches it. So that region's owner tells the servers.

use meridian_world::{RegionId, Version};
use serde::{Deserialize, Serialize};

use crate::{Region, WriterId, handoff::Handoff};

/// A session has lost its avatar to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takeover {
    /// The session that has lost it.
    pub from: WriterId,
    /// That was so at this version of the avatar. The session may have logged in again since.
    pub version: Version,
}

/// One that a record in an outbox remembers.
#[derive(Clone, Copy, Debug)]
pub struct WaitingTakeover {
    /// Where the record is going.
    pub target: RegionId,
    /// That of its handoff.
    pub number: u64,
    /// Who has lost the avatar.
    pub takeover: Takeover,
}

impl Region {
    /// Those in the whole outbox.
    pub fn waiting_takeovers(&self) -> impl Iterator<Item = WaitingTakeover> {
        self.outbox().numbered().flat_map(takeovers_in)
    }

    /// Those that the last entry has put there.
    pub fn new_takeovers(&self) -> impl Iterator<Item = WaitingTakeover> {
        self.outbox().newly_posted().flat_map(takeovers_in)
    }
}

fn takeovers_in(
    (target, number, handoff): (RegionId, u64, &Handoff),
) -> impl Iterator<Item = WaitingTakeover> {
    handoff.records().flat_map(move |(_, record)| {
        let takeovers =
            record.superseded().iter().map(|&from| Takeover { from, version: record.version });
        takeovers.map(move |takeover| WaitingTakeover { target, number, takeover })
    })
}
