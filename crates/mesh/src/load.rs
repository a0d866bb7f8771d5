//! The one measure of overload: how long a server takes over a step, against how long it has.

use std::time::Duration;

use meridian_world::{Moment, timing};
use serde::{Deserialize, Serialize};

/// The time that a round of work takes, in percent of a step. A machine's load is that of its
/// slowest part: its front, its host or its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Load(pub u16);

impl Load {
    /// That of a server whose seats are all taken.
    pub const SEATED: Self = Self(60);
    /// A round takes all the time that it has.
    pub const FULL: Self = Self(100);
    /// From here on, a server has no room for more work.
    pub const BEHIND: Self = Self(150);
    /// From here on, it misses its deadlines.
    pub const OVERLOADED: Self = Self(250);
    /// A step takes as long as a whole tick should.
    pub const FAR_BEHIND: Self = Self(500);
    /// No more is measured, so that a meter soon comes down again.
    pub const MAX: Self = Self(2000);

    /// The load of a round that `took` so long, and should have fitted in a `step`.
    pub fn of(took: Duration, step: Duration) -> Self {
        Self((100.0 * took.div_duration_f32(step)) as u16).min(Self::MAX)
    }

    /// The median of `loads`, or the lower of two. Half the servers can be slow without raising it.
    pub fn median(loads: impl Iterator<Item = Self>) -> Self {
        let mut loads: Vec<_> = loads.collect();
        let middle = loads.len().saturating_sub(1) / 2;
        if loads.is_empty() { Self(0) } else { *loads.select_nth_unstable(middle).1 }
    }

    /// How many times as long as usual timeouts take, in a cluster whose median load this is.
    pub fn stretch(self) -> f32 {
        (f32::from(self.min(Self::MAX).0) / f32::from(Self::OVERLOADED.0)).max(1.0)
    }
}

/// Smooths the times of one thread's rounds into a [`Load`].
#[derive(Clone, Copy, Debug)]
pub struct LoadMeter {
    step: Duration,
    last_round: Duration,
    percent: f32,
}

impl LoadMeter {
    /// For rounds that should each fit in a `step`.
    pub fn new(step: Duration) -> Self {
        Self { step, last_round: Duration::ZERO, percent: 0.0 }
    }

    /// Counts a round that began `stride` after the last one, and `took` so long.
    pub fn record(&mut self, stride: Duration, took: Duration) {
        // One slow round is a pause, not load. It takes two in a row.
        let took = took.min(std::mem::replace(&mut self.last_round, took));
        let weight = stride.min(took.max(self.step)).div_duration_f32(timing::LOAD_MEMORY).min(0.5);
        self.percent += weight * (f32::from(Load::of(took, self.step).0) - self.percent);
    }

    /// Its thread is known to have at least this `load`, though too few rounds have ended to show it.
    pub fn raise_to(&mut self, load: Load) {
        self.percent = self.percent.max(load.0.into());
    }

    /// The load of late.
    pub fn load(&self) -> Load {
        Load(self.percent as u16)
    }
}

/// The share of its time that a thread has lately spent on one kind of work.
#[derive(Clone, Copy, Debug)]
pub struct BusyMeter {
    read_at: Moment,
    percent: f32,
}

impl BusyMeter {
    /// For a thread that has been idle until `now`, by the steady clock.
    pub fn new(now: Moment) -> Self {
        Self { read_at: now, percent: 0.0 }
    }

    /// Since the last call, the thread has `worked` for so long. A long span counts for no more than
    /// a tick does, so one pause doesn't make a thread look full.
    pub fn record(&mut self, now: Moment, worked: Duration) {
        let span = (now - std::mem::replace(&mut self.read_at, now)).max(worked);
        if !span.is_zero() {
            let weight = span.min(timing::TICK).div_duration_f32(timing::LOAD_MEMORY);
            self.percent += weight * (100.0 * worked.div_duration_f32(span) - self.percent);
        }
    }

    /// That share.
    pub fn busy(&self) -> Load {
        Load(self.percent as u16)
    }
}

/// The share of a thread's recent steps that overran: their work was not done when the next was due.
///
/// A thread that is busy and on time has none. And however long a pause is, it spoils only a step or two.
#[derive(Clone, Copy, Debug)]
pub struct OverrunMeter {
    step: Duration,
    percent: f32,
}

impl OverrunMeter {
    /// For steps that are due this often.
    pub fn new(step: Duration) -> Self {
        Self { step, percent: 0.0 }
    }

    /// Counts a step that began with this `lateness`, and `took` so long.
    pub fn record(&mut self, lateness: Duration, took: Duration) {
        let percent = if lateness + took > self.step { 100.0 } else { 0.0 };
        self.percent += self.step.div_duration_f32(timing::LOAD_MEMORY) * (percent - self.percent);
    }

    /// That share.
    pub fn overruns(&self) -> Load {
        Load(self.percent as u16)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The load after runs of rounds, as (count, milliseconds each).
    fn after(runs: &[(u64, u64)]) -> Load {
        let step = Duration::from_millis(20);
        let mut meter = LoadMeter::new(step);
        for took in runs.iter().flat_map(|&(count, ms)| (0..count).map(move |_| ms)) {
            let took = Duration::from_millis(took);
            meter.record(took.max(step), took);
        }
        meter.load()
    }

    #[test]
    fn a_pause_is_not_load() {
        assert!(after(&[(100, 10), (1, 60_000), (1, 10)]) <= Load(50));
    }

    #[test]
    fn two_slow_rounds_are() {
        assert!(after(&[(100, 10), (2, 300)]) > Load::FAR_BEHIND);
    }

    #[test]
    fn the_worst_load_is_forgotten_within_two_seconds() {
        assert!(after(&[(100, 5000), (100, 12)]) < Load::BEHIND);
    }

    #[test]
    fn steps_overrun_when_they_end_late_and_not_when_they_are_only_long() {
        let overruns = |steps: &[[u64; 2]], count| {
            let mut meter = OverrunMeter::new(Duration::from_millis(20));
            let steps = steps.iter().cycle().take(count).map(|it| it.map(Duration::from_millis));
            steps.for_each(|[lateness, took]| meter.record(lateness, took));
            meter.overruns().0
        };
        assert_eq!(overruns(&[[1, 18]], 200), 0);
        assert_eq!(overruns(&[[1, 8], [10, 12]], 200), 51);
        assert_eq!(overruns(&[[0, 60_000], [60_000, 5]], 2), 7, "a pause");
    }

    #[test]
    fn timeouts_stretch_only_once_most_servers_are_overloaded() {
        let stretch = |loads: &[u16]| Load::median(loads.iter().map(|&it| Load(it))).stretch();
        assert_eq!(stretch(&[]), 1.0);
        assert_eq!(stretch(&[40, 2000, 60, 2000]), 1.0);
        assert_eq!(stretch(&[40, 1000, 2000]), 4.0);
        assert_eq!(stretch(&[u16::MAX]), 8.0);
    }
}
