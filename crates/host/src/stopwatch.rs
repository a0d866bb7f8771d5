//! The time that counts against avatars' grace. An owner measures it, and logs it with each entry.

use std::time::Duration;

use meridian_region::Command;
use meridian_world::{Moment, timing};

/// While a commit or a tick takes so long, the region may have stopped, and no avatar's grace is used up.
pub(crate) const BACKED_UP: Duration = Duration::from_millis(250);
/// An owner that has lost its majority may have gone on counting for so long, before it found out.
const UNNOTICED_STOP: Duration = timing::ELECTION_TIMEOUT;

/// How long a region has run under this owner, beyond what its log says.
pub(crate) struct Stopwatch {
    /// The last time that the region was seen to be running.
    polled_at: Moment,
    counted_until: Moment,
    /// What has been counted, and is in no entry yet.
    owed: Duration,
    was_broken: bool,
}

impl Stopwatch {
    /// For an owner that was elected, after who knows how long an outage.
    pub fn after_outage(now: Moment) -> Self {
        let counted_until = now + UNNOTICED_STOP;
        Self { polled_at: now, counted_until, owed: Duration::ZERO, was_broken: true }
    }

    /// For an owner to which the region was handed over, `owed` after the last owner's last entry.
    pub fn after_handover(now: Moment, owed: Duration) -> Self {
        Self { polled_at: now, counted_until: now, owed, was_broken: false }
    }

    /// Call it at every tick at which the region is known to be running, in reach of most servers.
    pub fn poll(&mut self, now: Moment) {
        self.count(now);
        self.polled_at = now;
    }

    fn count(&mut self, now: Moment) {
        if now - self.polled_at > BACKED_UP {
            self.was_broken = true;
        } else {
            self.owed += now - self.counted_until;
        }
        self.counted_until = self.counted_until.max(now);
    }

    /// The command with which an entry begins that is proposed `now`.
    pub fn elapsed(&mut self, now: Moment) -> Command {
        self.count(now);
        Command::Elapse { ms: millis(self.owed), was_broken: self.was_broken }
    }

    /// That entry has been proposed.
    pub fn settle(&mut self) {
        self.owed -= Duration::from_millis(millis(self.owed).into());
        self.was_broken = false;
    }
}

pub(crate) fn millis(span: Duration) -> u32 {
    span.as_millis().try_into().unwrap_or(u32::MAX)
}
