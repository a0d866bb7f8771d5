//! Word of a second login, for the sessions that can't get it from their avatar's region.
//!
//! A login may take an avatar into a region that has stopped. Its record then waits in the outbox of the
//! region that it has left, where no request reaches it. So that region's owner tells the servers.

use meridian_world::{RegionId, Version};
use serde::{Deserialize, Serialize};

use crate::{WriterId, handoff::Handoff, outbox::Outbox};

/// A session has lost its avatar to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takeover {
    /// The session that has lost it.
    pub from: WriterId,
    /// That was so at this version of the avatar. The session may have logged in again since.
    pub version: Version,
}

impl Takeover {
    /// Those that the records on their way to `target` remember.
    pub(crate) fn all_bound_for(target: RegionId, outbox: &Outbox) -> impl Iterator<Item = Self> {
        outbox.waiting_for(target).flat_map(Handoff::records).flat_map(|(_, record)| {
            record.superseded().iter().map(|&from| Self { from, version: record.version })
        })
    }
}
