//! Which of a connection's rulings may go to which of their keepers now.
//!
//! A parcel has a keeper for each region that it touches, so a few thousand may need millions of copies. At the gateway
//! those would be an overload, in which nobody can log in. So most wait here, as a number each.

use std::collections::{BTreeMap, VecDeque};

use meridian_world::{RegionId, limits};

/// So many of one connection's copies are on their way at once.
const MOST_UNDER_WAY: usize = limits::BACKLOG_REQUESTS / 32;
/// A keeper may always have so many, so that those which have stopped keep no other waiting.
const KEEPER_SHARE: usize = 4;

#[derive(Default)]
pub(super) struct Copies {
    keepers: BTreeMap<RegionId, Keeper>,
    under_way: usize,
}

#[derive(Default)]
struct Keeper {
    /// The numbers of the rulings that it has yet to be sent.
    waiting: VecDeque<u64>,
    under_way: usize,
}

impl Copies {
    pub fn add(&mut self, keeper: RegionId, ruling: u64) {
        self.keepers.entry(keeper).or_default().waiting.push_back(ruling);
    }

    /// The next ruling to send to a `keeper`, if there is room. Call it after each addition and each answer, until there is none.
    pub fn poll(&mut self, keeper: RegionId) -> Option<u64> {
        let keeper = self.keepers.get_mut(&keeper)?;
        let has_room = self.under_way < MOST_UNDER_WAY || keeper.under_way < KEEPER_SHARE;
        let ruling = keeper.waiting.pop_front_if(|_| has_room)?;
        keeper.under_way += 1;
        self.under_way += 1;
        Some(ruling)
    }

    pub fn note_answer(&mut self, region: RegionId) {
        let Some(keeper) = self.keepers.get_mut(&region) else { return };
        keeper.under_way -= 1;
        self.under_way -= 1;
        if keeper.under_way == 0 && keeper.waiting.is_empty() {
            self.keepers.remove(&region);
        }
    }
}
