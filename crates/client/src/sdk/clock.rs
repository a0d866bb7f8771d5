//! A steady clock that counts the time for which the device slept.
//!
//! On most systems [`Instant`] leaves that out, and only the wall clock shows it. A wall clock that is
//! set forward looks the same, which costs one reconnection at most.

use std::time::{Duration, SystemTime};

use meridian_world::Moment;
use tokio::time::Instant;

/// Less than this between the two clocks may be a pause between their readings.
const LEAST_SLEEP: Duration = Duration::from_secs(1);

pub(super) struct Clock {
    now: Moment,
    read_at: (Instant, SystemTime),
}

impl Clock {
    /// It begins at 0.
    pub fn start() -> Self {
        Self { now: Moment(0), read_at: (Instant::now(), SystemTime::now()) }
    }

    pub fn now(&mut self) -> Moment {
        self.advance(Instant::now(), SystemTime::now())
    }

    fn advance(&mut self, steady: Instant, wall: SystemTime) -> Moment {
        let (last_steady, last_wall) = self.read_at;
        // What is left of a microsecond counts next time.
        let awake = Duration::from_micros((steady - last_steady).as_micros() as u64);
        let by_wall = wall.duration_since(last_wall).unwrap_or_default();
        self.read_at = (last_steady + awake, wall);
        self.now = self.now + if by_wall > awake + LEAST_SLEEP { by_wall } else { awake };
        self.now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sleep_counts_and_a_wall_clock_that_is_set_back_does_not() {
        let mut clock = Clock::start();
        let ((steady, wall), seconds) = (clock.read_at, Duration::from_secs);
        assert_eq!(clock.advance(steady + seconds(1), wall + seconds(780)), Moment(780_000_000));
        assert_eq!(clock.advance(steady + seconds(2), wall), Moment(781_000_000));
    }
}
