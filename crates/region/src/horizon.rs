//! How long a region remembers, counted so that no clock can shorten it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use meridian_world::{ObjectId, Place, Stamp, Version};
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
    /// What `stamp` was one collection ago. Running regions differ by that much.
    earlier_stamp: Stamp,
    /// Where players logged out whose avatars' records have been collected. A service may yet halt them.
    pub last_places: BTreeMap<ObjectId, Place>,
    /// The world's [losses](crate::census::Census::losses), and when the region heard of the last.
    last_loss: (u64, Stamp),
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

    /// Whether a region with this `horizon` has fallen behind, as one does by being stopped.
    pub fn is_far_ahead_of(&self, horizon: Stamp) -> bool {
        horizon < self.earlier_stamp
    }

    /// The region has heard of a forced recovery, after which the world has these `losses`.
    pub fn note_recovery(&mut self, losses: u64, now: Stamp) {
        if losses != self.last_loss.0 {
            self.last_loss = (losses, now);
        }
    }

    /// Whether a forced recovery may have undone what any region committed `then`.
    pub fn may_have_lost(&self, then: Stamp) -> bool {
        then < self.last_loss.1
    }

    /// Counts a collection at `now`.
    pub fn advance(&mut self, now: Stamp) {
        self.earlier_stamp = self.stamp;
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

/// The reasons, other than its receipts, for which one record outlasts its region's horizon.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Retention {
    /// The horizon counts for this record only once it has come so far.
    spared_until: Stamp,
    /// The first collection at the id's home since the deletion, or 0 if there has been none.
    /// A child that is deleted with its parent has no receipt to go by.
    deletion_dated: Stamp,
    /// When an import last created the object, or 0. Another run that began before that must not undo a deletion.
    pub imported_at: Stamp,
}

impl Retention {
    /// The record has been out of its writers' reach until `now`. Their changes have waited for it,
    /// and that time must not count against the retry limit in a region that has run meanwhile.
    pub fn spare(&mut self, now: Stamp) {
        self.spared_until = self.spared_until.max(now);
    }

    #[inline]
    pub fn is_spared_from(&self, horizon: Stamp) -> bool {
        horizon < self.spared_until
    }

    pub fn note_deletion(&mut self) {
        self.deletion_dated = Stamp(0);
    }

    /// A collection at `now` has found the object deleted.
    pub fn date_deletion(&mut self, now: Stamp) {
        if self.deletion_dated == Stamp(0) {
            self.deletion_dated = now;
        }
    }

    pub fn is_deletion_behind(&self, horizon: Stamp) -> bool {
        self.deletion_dated <= horizon
    }
}
