//! The stamps that a region's log has passed over between two owners.
//!
//! A stamp that lies in a pause of every region is no entry's. So a client that has been shown an entry with that
//! stamp has seen a part of the world's history that has since been undone, as when a site is put back from copies.

use std::collections::VecDeque;

use meridian_world::Stamp;
use serde::{Deserialize, Serialize};

/// Far more changes of owner than follow a restart, in the time for which a client can wait.
const MAX_KEPT: usize = 16;

/// A region's latest pauses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pauses {
    /// Oldest first: the stamps of the entries before and after each.
    pub ends: VecDeque<[Stamp; 2]>,
    /// Viewers outlast a forced recovery, since versions leap. But its entries may be stamped by a clock that has
    /// yet to be set, and the next pause would then cover what was lost. So none counts until the next collection.
    pub is_just_recovered: bool,
    /// The stamps of the entry before its last forced recovery, and of the next collection. Those between may be lost entries'.
    pub recovery: [Stamp; 2],
}

impl Pauses {
    pub(crate) fn add(&mut self, ends: [Stamp; 2]) {
        if self.is_just_recovered {
            return;
        } else if self.ends.len() >= MAX_KEPT {
            self.ends.pop_front();
        }
        self.ends.push_back(ends);
    }

    /// The region is recovered by force, after an entry with the stamp `before`.
    pub(crate) fn note_recovery(&mut self, before: Stamp) {
        if !self.is_just_recovered {
            self.recovery = [before, Stamp(u64::MAX)];
        }
        self.is_just_recovered = true;
    }

    pub(crate) fn note_collection(&mut self, now: Stamp) {
        if std::mem::take(&mut self.is_just_recovered) {
            self.recovery[1] = self.recovery[1].min(now);
        }
    }
}
