//! Counts the packets between servers as a network would see them, with TCP's own acknowledgements.

use std::time::Duration;

use meridian_world::{HashMap, Moment};

use super::network::Lane;

/// Linux sends a bare acknowledgement if it has had no data for one to ride on for this long.
const DELAYED_ACK: Duration = Duration::from_millis(40);

/// Its counts are by lane.
#[derive(Default)]
pub(super) struct PacketMeter {
    pub packets: [u64; 2],
    pub bare_acks: [u64; 2],
    /// By sender, receiver and lane: when the oldest packet that is not yet acknowledged left.
    unacknowledged: HashMap<[usize; 3], Moment>,
}

impl PacketMeter {
    pub fn count(&mut self, now: Moment, sender: usize, receiver: usize, lane: Lane) {
        let lane = lane as usize;
        let is_overdue = |since: Moment| now - since >= DELAYED_ACK;
        let answered = self.unacknowledged.remove(&[receiver, sender, lane]);
        self.packets[lane] += 1;
        self.bare_acks[lane] += u64::from(answered.is_some_and(is_overdue));
        let oldest = self.unacknowledged.entry([sender, receiver, lane]).or_insert(now);
        if is_overdue(*oldest) {
            *oldest = now;
            self.bare_acks[lane] += 1;
        }
    }

    /// Counts the acknowledgements that have been sent by `now` on links that have been silent since.
    pub fn finish(mut self, now: Moment) -> Self {
        for ([.., lane], since) in self.unacknowledged.drain() {
            self.bare_acks[lane] += u64::from(now - since >= DELAYED_ACK);
        }
        self
    }
}
