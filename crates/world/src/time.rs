//! Three kinds of time, which don't mix. Logic is told them all, and reads no clock of its own.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

use crate::number;

number! {
    /// Microseconds on one process's steady clock. Good for timeouts, and for nothing else.
    Moment(u64)
}

impl Moment {
    /// The first moment after this one that is `phase` past a whole number of `period`s.
    pub fn next_beat(self, period: Duration, phase: Duration) -> Self {
        let (period, phase) = (period.as_micros().max(1) as u64, phase.as_micros() as u64);
        Self(self.0 + period - (self.0 + period - phase % period) % period)
    }
}

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0 + span.as_micros() as u64)
    }
}

impl Sub for Moment {
    type Output = Duration;

    /// How long after `earlier` this is, or zero if it isn't.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// A clock for timeouts, which can be made to run slower than the steady clock.
///
/// While a whole cluster is short of CPU everything in it takes longer, and none of that is a
/// failure. Stretching all timeouts alike keeps them in the same order as before.
#[derive(Clone, Copy, Debug)]
pub struct TimeoutClock {
    now: Moment,
    real_now: Moment,
    stretch: f32,
}

impl TimeoutClock {
    /// A clock that reads `now`, and keeps real time.
    pub fn new(now: Moment) -> Self {
        Self { now, real_now: now, stretch: 1.0 }
    }

    /// Moves on to what the steady clock reads, and returns this clock's own reading.
    pub fn advance(&mut self, real_now: Moment) -> Moment {
        let elapsed_us = (real_now - self.real_now).as_micros() as f64 / f64::from(self.stretch);
        self.real_now = self.real_now.max(real_now);
        self.now.0 += elapsed_us.round() as u64;
        self.now
    }

    /// Its last reading.
    pub fn now(&self) -> Moment {
        self.now
    }

    /// What the steady clock read last.
    pub fn real_now(&self) -> Moment {
        self.real_now
    }

    /// How many times as long as usual a timeout now takes.
    pub fn stretch(&self) -> f32 {
        self.stretch
    }

    /// Sets that, to 1 or more.
    pub fn set_stretch(&mut self, stretch: f32) {
        self.stretch = stretch.max(1.0);
    }
}

number! {
    /// A reading of the cluster's hybrid logical clock. It counts microseconds, usually since 1970, but
    /// may be any distance ahead of the time of day.
    ///
    /// An object's later version always has a higher stamp or the same, whatever the machines'
    /// clocks say. That is all that safety asks of it.
    Stamp(u64)
}

impl Stamp {
    /// The lowest stamp above this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

number! {
    /// Microseconds since 1970, by which tokens and bans end. It may be wrong, and may jump either way.
    ///
    /// A [`Stamp`] never goes back, so it can't stand in for this:
    ///
    /// ```compile_fail
    /// let _ = meridian_world::Stamp(1) < meridian_world::TimeOfDay(2);
    /// ```
    TimeOfDay(u64)
}

impl TimeOfDay {
    /// How long after the start of 1970 it is.
    pub fn since_1970(self) -> Duration {
        Duration::from_micros(self.0)
    }
}
