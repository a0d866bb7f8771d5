//! How far a run's avatars are from the servers.

use std::time::Duration;

use meridian_workloads::{Latency, Links};
use meridian_world::ObjectId;
use serde::{Deserialize, Serialize};

/// The round trips of a run's avatars. The default is none at all.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Distances {
    /// The delay that the workers add.
    pub links: Links,
    /// Decides which avatar gets which of the profile's round trips.
    pub seed: u64,
    /// What the real network between the workers and the servers has. The workers don't add it.
    pub real_round_trip: Duration,
}

impl Distances {
    /// What a worker must add to the connections of `avatar`. A service has no avatar.
    pub(crate) fn latency(&self, avatar: Option<ObjectId>) -> Latency {
        avatar.map(|id| self.links.latency(self.seed, id.0)).unwrap_or_default()
    }

    /// What the checker is told of `avatar`, unless it is in the datacentre.
    pub(crate) fn round_trip(&self, avatar: Option<ObjectId>) -> Option<Duration> {
        let round_trip = self.latency(avatar).round_trip() + self.real_round_trip;
        Some(round_trip).filter(|it| avatar.is_some() && !it.is_zero())
    }
}
