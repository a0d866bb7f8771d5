//! How two regions find out that one of them has lost some of its past, though nobody has said so.
//!
//! That happens when all of a region's copies are put back from backups, and another region's are
//! put back to a later moment, or not at all. Each log is sound by itself. But the earlier one gives
//! its next handoffs numbers that the later one has admitted already, and both may own one object.
//!
//! A deal and a ruling move no record, so a region that acts on another's verdict or ruling sends that a note to count.
//!
//! A tally says only what its region has committed, and the other region judges it in its own log.
//! So in a world that has lost nothing, no tally is ever at odds with it, however late it comes.

use meridian_world::{Land, RegionId};
use serde::{Deserialize, Serialize};

use crate::{
    handoff::MAX_HANDOFFS,
    outbox::{Inbox, Outbox},
};

/// What one region has had to do with another, in the epoch that it is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tally {
    /// The region that says so.
    pub(crate) from: RegionId,
    pub(crate) epoch: u64,
    /// The other region's lineage in that epoch. It is unknown once a later epoch is due.
    pub(crate) lineage: Option<u64>,
    /// The number of the other region's next handoff to be admitted.
    pub(crate) admitted: u64,
    /// Of all its handoffs before that one.
    pub(crate) checksum: u64,
    /// The number of the first handoff to the other region that it has not confirmed.
    pub(crate) confirmed: u64,
}

impl Tally {
    /// Whether the two regions have exchanged nothing.
    pub fn is_blank(&self) -> bool {
        self.admitted == self.epoch && self.confirmed == self.epoch
    }

    /// Whether it may be applied on `land`.
    pub fn fits(&self, land: &Land) -> bool {
        land.has(self.from) && self.admitted < MAX_HANDOFFS
    }

    /// Whether it tells of something that the other region, which has all these, should remember and doesn't.
    pub(crate) fn is_at_odds_with(&self, lineage: u64, inbox: &Inbox, outbox: &Outbox) -> bool {
        if self.epoch != inbox.epoch() {
            // Only a forced recovery takes a log out of an epoch that it has been in.
            return self.epoch > inbox.epoch() && self.lineage == Some(lineage) && !self.is_blank();
        }
        let is_late = self.admitted < outbox.confirmed(self.from);
        self.confirmed > inbox.admitted(self.from)
            || (!is_late && outbox.checksum_before(self.from, self.admitted) != Some(self.checksum))
    }
}
