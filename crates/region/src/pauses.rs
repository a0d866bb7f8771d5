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
    ends: VecDeque<[Stamp; 2]>,
    /// Viewers outlast a forced recovery, since versions leap. But its entries may be stamped by a clock that has
    /// yet to be set, and the next pause would then cover what was lost. So none counts until the next collection.
    is_just_recovered: bool,
    /// The stamps of the entry before its last forced recovery, and of the next collection. Those between may be lost entries'.
    recovery: [Stamp; 2],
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

    /// Whether the region can't say if it ran at `stamp`, for a forced recovery, or since it may have forgotten that pause.
    pub fn are_unsure_of(&self, stamp: Stamp) -> bool {
        let may_be_forgotten = self.ends.len() >= MAX_KEPT && stamp < self.ends[0][0];
        may_be_forgotten || self.recovery[0] < stamp && stamp < self.recovery[1]
    }

    /// Whether `stamp` lies in one, so that the region has no entry with it.
    pub fn cover(&self, stamp: Stamp) -> bool {
        self.ends.iter().any(|&[before, after]| before < stamp && stamp < after)
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Land, RegionId};

    use super::*;
    use crate::{Command::*, Entry, Region};

    #[test]
    fn a_change_of_owner_is_a_pause_unless_it_comes_just_after_a_forced_recovery() {
        let mut region =
            Region::new(RegionId(0), Land { columns: 1, rows: 1, region_side_mm: 1000 });
        let commands = [TakeOver, Recover { lineage: 1 << 32 }, TakeOver, Collect, TakeOver];
        for (command, stamp) in commands.into_iter().zip((10..).step_by(10)) {
            region.apply(&Entry::join(Stamp(stamp), &[], &command.encode()), &mut crate::Unheard);
        }
        let covered = (5..=50).step_by(5).filter(|&it| region.pauses().cover(Stamp(it)));
        assert_eq!(Vec::from_iter(covered), [5, 45]);
        let unsure = (5..=50).step_by(5).filter(|&it| region.pauses().are_unsure_of(Stamp(it)));
        assert_eq!(Vec::from_iter(unsure), [15, 20, 25, 30, 35]);
    }

    #[test]
    fn a_region_does_not_claim_to_have_run_in_a_pause_that_it_has_forgotten() {
        let mut pauses = Pauses::default();
        for start in (0..).step_by(10).take(2 * MAX_KEPT) {
            pauses.add([Stamp(start), Stamp(start + 2)]);
            assert!(pauses.cover(Stamp(1)) || pauses.are_unsure_of(Stamp(1)), "by {start}");
            assert!(!pauses.are_unsure_of(Stamp(start.saturating_sub(5))), "by {start}");
        }
    }
}
