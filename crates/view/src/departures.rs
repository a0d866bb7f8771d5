//! What has lately left one client's set.
//!
//! A [prelude](crate::prelude) shows an object as it was at some moment, which must not be before anything that the
//! client has had of it. A view's own mirror can tell that only for that view's frames, so this passes to the next.

use std::collections::VecDeque;

use meridian_world::{ObjectId, Stamp};
use serde::{Deserialize, Serialize};

/// So many are listed by id. A late event is a few ticks old, and most viewers lose fewer objects in that time.
const LISTED: usize = 32;

/// Objects that have left in one frame, each with the stamp of the newest news that it may have left for.
pub(crate) trait Leavers: ExactSizeIterator<Item = (ObjectId, Stamp)> + Clone {}

impl<T: ExactSizeIterator<Item = (ObjectId, Stamp)> + Clone> Leavers for T {}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Departures {
    /// Each with the stamp of the news that it left for, in the order in which they left.
    listed: VecDeque<(ObjectId, Stamp)>,
    /// No other has left for any news above this.
    until: Stamp,
}

impl Departures {
    /// For a client that may have had anything up to this stamp.
    pub fn below(until: Stamp) -> Self {
        Self { listed: VecDeque::new(), until }
    }

    /// Notes those that have `left` in one frame, which had no news above the `horizon`.
    #[inline]
    pub fn note(&mut self, left: impl Leavers, horizon: Stamp) {
        if left.len() > LISTED {
            self.until = self.until.max(horizon);
            return;
        }
        for departure in left {
            if self.listed.len() >= LISTED
                && let Some((_, stamp)) = self.listed.pop_front()
            {
                self.until = self.until.max(stamp);
            }
            self.listed.push_back(departure);
        }
    }

    /// A hint that some are about to be noted.
    #[inline]
    pub fn prefetch(&self) {
        let (older, newer) = self.listed.as_slices();
        [older, newer].into_iter().for_each(meridian_index::prefetch);
    }

    /// The client has had no news above this of an object that it doesn't hold.
    pub fn last_news_of(&self, id: ObjectId) -> Stamp {
        self.listed(id).max(self.until)
    }

    /// The stamp with which it is listed, or 0.
    pub fn listed(&self, id: ObjectId) -> Stamp {
        self.listed.iter().filter(|it| it.0 == id).map(|it| it.1).max().unwrap_or_default()
    }
}
