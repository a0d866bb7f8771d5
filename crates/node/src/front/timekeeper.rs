//! The time by which a front judges tokens and bans, and holds players to their caps.

use std::time::Duration;

use meridian_host::{DayClock, StampClock};
use meridian_world::{Moment, TimeOfDay, timing};

/// A shorter gap between two steps is well within what an avatar may save up.
const STALL: Duration = Duration::from_secs(1);

/// Every `now` is by the steady clock.
pub(super) struct Timekeeper {
    /// What this machine's wall clock last read. It may be wrong, and may jump.
    pub own: TimeOfDay,
    /// What most servers' clocks say.
    pub agreed: Option<DayClock>,
    /// What the host's stamps go by.
    pub stamps: StampClock,
    /// Whether it has ever had half of the cluster in reach, or a running region. Until then its stamps may be far behind.
    pub has_been_in_touch: bool,
    stepped_at: Moment,
    /// When the last stall ended, and how long it was.
    stall: (Moment, Duration),
}

impl Timekeeper {
    pub fn new(now: Moment) -> Self {
        Self {
            own: TimeOfDay(0),
            agreed: None,
            stamps: StampClock::default(),
            has_been_in_touch: false,
            stepped_at: now,
            stall: (now, Duration::ZERO),
        }
    }

    /// Whether it has learned both the time of day and how far stamps have come.
    pub fn is_known(&self) -> bool {
        self.agreed.is_some() && self.has_been_in_touch
    }

    /// The time of day, as most servers have it.
    pub fn wall_clock(&self, now: Moment) -> TimeOfDay {
        self.agreed.map_or(self.own, |it| it.correct(self.own, now))
    }

    pub fn note_step(&mut self, now: Moment) {
        if now - self.stepped_at > STALL {
            self.stall = (now, self.held_up(now));
        }
        self.stepped_at = now;
    }

    /// For how long this server has just been unable to read what clients sent. Their moves of that
    /// time now come together, on their old connections or on new ones.
    pub fn held_up(&self, now: Moment) -> Duration {
        let ((ended, length), gap) = (self.stall, now - self.stepped_at);
        let earlier =
            if self.stepped_at - ended < timing::RECOVERY { length } else { Duration::ZERO };
        if gap > STALL { gap.max(earlier) } else { earlier }
    }
}
