//! The two clocks that logic is told about, and sleeping.

use std::{
    io::{self, ErrorKind},
    time::{Duration, Instant, SystemTime},
};

use meridian_world::{Moment, Stamp};
use mio::{Events, Poll};

/// The steady clock that a server's threads share.
#[derive(Clone, Copy)]
pub struct Clock(Instant);

impl Clock {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub fn now(self) -> Moment {
        Moment(self.0.elapsed().as_micros() as u64)
    }
}

/// What this machine believes the time to be. It may be wrong, and may jump.
pub fn wall_clock() -> Stamp {
    Stamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
}

/// Sleeps until `poll` has events, a signal comes, or `timeout` passes.
pub fn wait(poll: &mut Poll, events: &mut Events, timeout: Duration) -> io::Result<()> {
    match poll.poll(events, Some(timeout)) {
        Err(error) if error.kind() == ErrorKind::Interrupted => Ok(()),
        polled => polled,
    }
}
