//! Whether those who call are coming back from a lost connection, or are new.
//!
//! Nothing tells the two apart before a handshake has been paid for. But they come in crowds, so the last few Hellos say
//! who is still outside. That holds whatever was lost: a server, a proxy, or a network.

use std::time::Duration;

use meridian_world::Moment;

/// What one Hello counts for.
const WEIGHT: f32 = 0.125;
/// Once nobody has come back for so long, all are in.
const MEMORY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Returns {
    share: f32,
    last: Moment,
}

impl Returns {
    pub fn note_hello(&mut self, now: Moment, is_returning: bool) {
        self.share = self.share(now) * (1.0 - WEIGHT);
        if is_returning {
            (self.share, self.last) = (self.share + WEIGHT, now);
        }
    }

    /// The share of the latest callers that had lost a connection.
    pub fn share(&self, now: Moment) -> f32 {
        if now - self.last < MEMORY { self.share } else { 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_who_come_back_amid_a_rush_of_logins_are_no_crowd_and_a_crowd_is_soon_forgotten() {
        let after = |one_in: u64, later_ms: u64| {
            let mut returns = Returns::default();
            (1..=100).for_each(|it| returns.note_hello(Moment(1000 * it), it % one_in == 0));
            (10.0 * returns.share(Moment(1000 * (100 + later_ms)))).round()
        };
        assert_eq!([after(1, 0), after(20, 0), after(1, 500)], [10.0, 1.0, 0.0]);
    }
}
