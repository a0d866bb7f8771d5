//! How far away a client is.

use std::time::Duration;

use meridian_protocol::wire::Notice;
use meridian_world::Moment;

/// Each answer costs a read, so they are rare. The first soon follows the Greeting, in case a rush
/// of logins made that slow.
const FIRST_PING_AFTER: Duration = Duration::from_secs(1);
const PING_EVERY: Duration = Duration::from_secs(5);

/// The lesser of the last two measurements, since waiting at either end only ever adds to one.
pub(crate) struct RoundTrip {
    samples: [Duration; 2],
    last_ping: u32,
    /// When the last ping was sent, until it is answered.
    sent_at: Option<Moment>,
    next_ping: Moment,
}

impl RoundTrip {
    /// Starts from the time between the Greeting and the Hello.
    pub fn new(now: Moment, first: Duration) -> Self {
        Self { samples: [first; 2], last_ping: 0, sent_at: None, next_ping: now + FIRST_PING_AFTER }
    }

    pub fn get(&self) -> Duration {
        self.samples[0].min(self.samples[1])
    }

    /// Adds a ping to a notice that is about to be sent, if one is due.
    pub fn ping(&mut self, now: Moment, notice: &mut Notice) {
        if now >= self.next_ping {
            self.last_ping = self.last_ping % 127 + 1;
            (notice.ping, self.sent_at, self.next_ping) =
                (self.last_ping, Some(now), now + PING_EVERY);
        }
    }

    pub fn handle_pong(&mut self, now: Moment, ping: u32) {
        if let Some(then) = self.sent_at.take_if(|_| ping == self.last_ping) {
            self.samples = [self.samples[1], now - then];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_answer_is_ignored_and_two_are_believed() {
        let mut round_trip = RoundTrip::new(Moment(0), Duration::from_millis(300));
        let measured = [(1, 20), (6, 400), (11, 20), (16, 120), (21, 120)].map(|(at_s, ms)| {
            let (now, mut notice) = (Moment(at_s * 1_000_000), Notice::default());
            round_trip.ping(now, &mut notice);
            round_trip.handle_pong(now + Duration::from_millis(ms), notice.ping);
            round_trip.get().as_millis()
        });
        assert_eq!(measured, [20, 20, 20, 20, 120]);
    }
}
