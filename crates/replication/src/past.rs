//! What a snapshot remembers of the restarts among the entries that it has replaced.

use meridian_world::ServerId;
use serde::{Deserialize, Serialize};

use crate::{
    entry::{Entry, Leap, MIN_LEAP, Payload, Position},
    voters::{ReplicaId, voter_on},
};

/// A copy that forked before so many leaps may pass for one that lags.
const MAX_LEAPS: usize = 256;
/// Enough for a region to have moved five times over.
const MAX_SERVERS: usize = 18;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Past {
    /// The latest leaps, the oldest first.
    pub leaps: Vec<Leap>,
    /// The servers that have voted most lately, each with the term of the last restart, which it must
    /// have saved. It may lack the entry, which a leader's followers can commit without its disk.
    pub restarts: Vec<(ServerId, u64)>,
}

impl Past {
    /// Adds the committed `entry`, which follows the position `before` and those `old_voters`.
    pub fn follow(&mut self, before: Position, old_voters: &[ReplicaId], entry: &Entry) {
        if entry.position.term >= before.term + MIN_LEAP {
            self.leaps.push([before, entry.position]);
            self.leaps.drain(..self.leaps.len().saturating_sub(MAX_LEAPS));
        }
        let Payload::Voters(voters) = &entry.payload else { return };
        // Only a restart replaces every voter. It needs all the new ones, and later ones catch up first.
        let is_restart = voters.iter().all(|voter| !old_voters.contains(voter));
        let earlier = self.restarts.last().map(|&(_, restart)| restart);
        if let Some(restart) = is_restart.then_some(entry.position.term).or(earlier) {
            self.restarts.retain(|&(server, _)| voter_on(voters, server).is_none());
            self.restarts.extend(voters.iter().map(|voter| (voter.server(), restart)));
            self.restarts.drain(..self.restarts.len().saturating_sub(MAX_SERVERS));
        }
    }
}
