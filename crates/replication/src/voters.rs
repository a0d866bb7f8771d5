//! Who a replica is, and which replicas vote.

use meridian_world::ServerId;
use rand::{RngExt, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// One life of one region's replica: a random tag above the number of its server.
///
/// An id is never written to its own disk, and passes on only with a [seat](crate::Seat). So whoever
/// bears it remembers every vote and acknowledgement given in its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ReplicaId(pub u64);

/// The replicas whose majority commits an entry. No two are on one server.
pub(crate) type Voters = SmallVec<[ReplicaId; 4]>;

const FOUNDER_TAG: u32 = 1;

impl ReplicaId {
    /// Founders must know each other's ids without having spoken.
    pub fn founder(server: ServerId) -> Self {
        Self::new(FOUNDER_TAG, server)
    }

    pub fn fresh(server: ServerId, rng: &mut SmallRng) -> Self {
        Self::new(rng.random_range(FOUNDER_TAG + 1..=u32::MAX), server)
    }

    /// Addresses whichever replica `server` has.
    pub fn any_on(server: ServerId) -> Self {
        Self::new(0, server)
    }

    pub fn server(self) -> ServerId {
        ServerId(self.0 as u32)
    }

    /// Random, but for a founder's.
    pub fn tag(self) -> u32 {
        (self.0 >> 32) as u32
    }

    fn new(tag: u32, server: ServerId) -> Self {
        Self(u64::from(tag) << 32 | u64::from(server.0))
    }
}

pub(crate) fn voter_on(voters: &[ReplicaId], server: ServerId) -> Option<ReplicaId> {
    voters.iter().copied().find(|voter| voter.server() == server)
}

/// The server of the only voter, if there is just one.
pub(crate) fn lone_server(voters: &[ReplicaId]) -> Option<ServerId> {
    if let [voter] = voters { Some(voter.server()) } else { None }
}

pub(crate) fn is_majority(count: usize, of: usize) -> bool {
    count * 2 > of
}
