//! Mirrors' subscriptions, which take turns with commits.
//!
//! One for land near a crowd has the owner look at each of that crowd's objects. After a failure a dozen may come together.

use std::collections::VecDeque;

use meridian_feed::Interest;
use meridian_world::ServerId;

use super::{Host, open_regions};

/// A mirror's name for its subscription, that one's revision, and its interest.
type Subscription = (u64, u64, Interest);

#[derive(Default)]
pub(super) struct Subscriptions {
    /// Each server's newest, in the order in which their first came.
    waiting: VecDeque<(ServerId, Subscription)>,
}

impl Subscriptions {
    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }
}

impl Host {
    pub(super) fn take_subscription(&mut self, server: ServerId, subscription: Subscription) {
        match self.subscriptions.waiting.iter_mut().find(|(it, _)| *it == server) {
            Some((_, earlier)) => *earlier = subscription,
            None => self.subscriptions.waiting.push_back((server, subscription)),
        }
        self.continue_long_jobs();
    }

    /// Serves the oldest, if there is any, and returns its effort.
    pub(super) fn serve_subscription(&mut self) -> Option<usize> {
        let (server, subscription) = self.subscriptions.waiting.pop_front()?;
        // Otherwise the mirror asks again, and by then there may be no region left to send it.
        self.would_feed(server).then(|| {
            self.publisher.subscribe(server, subscription, open_regions(&self.owned, &self.regions))
        })
    }
}
