//! The stamps that a region's log has passed over between two owners.
//!
//! A stamp that lies in a pause of every region is no entry's. So a client that has been shown an entry with that
//! stamp has seen a part of the world's history that has since been undone, as when a site is put back from copies.

use std::collections::VecDeque;

use meridian_world::Stamp;
use serde::{Deserialize, Serialize};

/// Far more changes of owner than follow a restart, in the time for which a client can wait.
const MAX_KEPT: usize = 16;

/// A region's latest pauses, oldest first: each with the stamps of the entries before and after it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pauses(VecDeque<[Stamp; 2]>);

impl Pauses {
    pub(crate) fn add(&mut self, ends: [Stamp; 2]) {
        if self.0.len() >= MAX_KEPT {
            self.0.pop_front();
        }
        self.0.push_back(ends);
    }

    /// Whether `stamp` lies in one, so that the region has no entry with it.
    pub fn cover(&self, stamp: Stamp) -> bool {
        self.0.iter().any(|&[before, after]| before < stamp && stamp < after)
    }
}
