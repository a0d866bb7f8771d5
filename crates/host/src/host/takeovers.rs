//! Telling every server of the [takeovers](meridian_region::Takeover) that wait for a region with no owner.

use std::time::Duration;

use super::Host;
use crate::{ForFront, Message};

/// The word is repeated, since it may be lost and a session may connect again.
const INTERVAL: Duration = Duration::from_millis(300);

impl Host {
    pub(super) fn tell_of_takeovers(&mut self) {
        if self.now < self.next_word_of_takeovers {
            return;
        }
        self.next_word_of_takeovers = self.now + INTERVAL;
        let takeovers = Vec::from_iter(self.owned_regions().flat_map(|region| {
            let stopped = region.targets().filter(|&(target, _)| self.is_ownerless(target));
            stopped.flat_map(|(target, _)| region.takeovers_bound_for(target))
        }));
        if !takeovers.is_empty() {
            for server in self.reachable.clone().into_iter().chain([self.settings.me]) {
                self.send(server, Message::Front(ForFront::Takeovers(takeovers.clone())));
            }
        }
    }
}
