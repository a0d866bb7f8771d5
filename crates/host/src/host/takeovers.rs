//! Telling every server of the [takeovers](meridian_region::Takeover) that wait for a region with no owner.

use std::time::Duration;

use meridian_region::WaitingTakeover;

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
        let mut takeovers = Vec::new();
        for (id, ownership) in self.owned.iter_mut().filter(|(_, it)| it.is_open) {
            ownership.takeovers.retain(|it| it.number >= self.regions[id].confirmed_by(it.target));
            let is_stranded =
                |it: &&WaitingTakeover| self.router.table().owner(it.target).is_none();
            takeovers.extend(ownership.takeovers.iter().filter(is_stranded).map(|it| it.takeover));
        }
        if !takeovers.is_empty() {
            for server in self.reachable.clone().into_iter().chain([self.settings.me]) {
                self.send(server, Message::Front(ForFront::Takeovers(takeovers.clone())));
            }
        }
    }
}
