//! When a server may tell all the others its news, without waiting for their turns.
//!
//! Each announcement costs a packet for every server. So a server that flaps gets only a few at once, and
//! then one in each interval. What it says meanwhile goes out with the next.

use std::time::Duration;

use meridian_world::{Moment, timing};

/// The interval grows by this much for each peer, so that the packets a second don't.
const TIME_A_PEER: Duration = Duration::from_micros(1500);

/// What there is to tell, from the least pressing to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum News {
    /// Its own health or its offer has changed.
    Routine,
    /// A peer has fallen silent.
    Silence,
}

impl News {
    /// How many announcements may have been made ahead of their time. A failover takes about three.
    fn burst(self) -> u32 {
        match self {
            Self::Routine => 4,
            Self::Silence => 6,
        }
    }
}

#[derive(Default)]
pub(crate) struct Announcements {
    untold: Option<News>,
    /// When those that were made would have ended, at one in each interval.
    paid_until: Moment,
}

impl Announcements {
    pub fn add(&mut self, news: News) {
        self.untold = self.untold.max(Some(news));
    }

    /// Whether to tell all of so many `peers` now.
    pub fn take_turn(&mut self, now: Moment, peers: usize) -> bool {
        let interval = (TIME_A_PEER * peers as u32).max(timing::HEARTBEAT);
        let owed = self.paid_until - now;
        let is_due = self.untold.take_if(|news| owed < interval * news.burst()).is_some();
        if is_due {
            self.paid_until = now + owed + interval;
        }
        is_due
    }
}
