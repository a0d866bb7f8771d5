//! How long a region remembers, counted so that no clock can shorten it.

use std::{collections::VecDeque, time::Duration};

use meridian_world::{Stamp, Version};
use serde::{Deserialize, Serialize};

/// A change gets a true answer if it reaches its region this soon after its timestamp was issued.
pub const RETRY_LIMIT: Duration = Duration::from_secs(10 * 60);
/// An owner waits at least this long before each [`Command::Collect`](crate::Command::Collect).
pub const COLLECTION_INTERVAL: Duration = Duration::from_secs(30);
/// A timestamp may have been issued by a server whose clock was a little behind the region's.
const SLACK: Duration = Duration::from_secs(60);
const INTERVALS_KEPT: u64 =
    (RETRY_LIMIT.as_secs() + SLACK.as_secs()) / COLLECTION_INTERVAL.as_secs();

/// What a region may have forgotten.
///
/// It counts collections and reads no clock. So a clock that jumps ahead brings none forward, a
/// stamp that stands still afterwards holds none up, and an outage doesn't use the limit up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Horizon {
    /// The region's stamps at the last collections, oldest first.
    recent: VecDeque<Stamp>,
    stamp: Stamp,
    version: Version,
}

impl Horizon {
    /// Receipts from before this stamp may be gone.
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// No id whose record was collected here had a higher version.
    pub fn version(&self) -> Version {
        self.version
    }

    /// Counts a collection at `now`.
    pub fn advance(&mut self, now: Stamp) {
        self.recent.push_back(now);
        if self.recent.len() as u64 > INTERVALS_KEPT {
            self.stamp = self.recent.pop_front().expect("there is one too many");
        }
    }

    /// Notes the last version of an id whose record is being dropped.
    pub fn cover(&mut self, version: Version) {
        self.version = self.version.max(version);
    }
}
