//! How much longer than its quickest round trip each owner may stay paused.

use std::{collections::BTreeMap, time::Duration};

use meridian_world::{ServerId, timing};

const MAX_MARGIN: Duration = Duration::from_secs(2);

/// Each grows by doubling, so that a busy or uneven cluster gets its cut too, and owners that are alike have the same.
#[derive(Default)]
pub(super) struct Margins(BTreeMap<ServerId, Duration>);

impl Margins {
    pub fn of(&self, owner: ServerId) -> Duration {
        self.0.get(&owner).copied().unwrap_or(timing::CUT_PAUSE_MARGIN)
    }

    pub fn double(&mut self, owner: ServerId) {
        self.0.insert(owner, MAX_MARGIN.min(2 * self.of(owner)));
    }

    /// A reply has come so much later than the `owner`'s quickest, and the word to seal may be as late.
    /// Returns whether its margin was too small for that.
    pub fn cover(&mut self, owner: ServerId, delay: Duration) -> bool {
        let is_overdue = 2 * delay > self.of(owner);
        while self.of(owner) < MAX_MARGIN.min(2 * delay) {
            self.double(owner);
        }
        is_overdue
    }
}
