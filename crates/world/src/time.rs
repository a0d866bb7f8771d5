//! Two kinds of time. Logic is told both, and reads no clock of its own.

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

number! {
    /// A reading of the cluster's hybrid logical clock: about microseconds since 1970.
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
