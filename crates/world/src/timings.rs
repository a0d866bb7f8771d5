//! How long something takes, counted so cheaply that it can always be on.

use std::time::Duration;

/// Lengths of time, counted in fixed buckets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timings {
    counts: [u64; Self::BOUNDS_MS.len() + 1],
    total: Duration,
}

impl Timings {
    /// A step, a tick and the promise are among them, so that alerts need not interpolate.
    const BOUNDS_MS: [u64; 11] = [1, 2, 5, 10, 20, 50, 100, 250, 500, 1000, 5000];

    /// Counts one more.
    pub fn record(&mut self, took: Duration) {
        let bucket = Self::BOUNDS_MS.partition_point(|&ms| Duration::from_millis(ms) < took);
        self.counts[bucket] += 1;
        self.total = self.total.saturating_add(took);
    }

    /// The longest time that each bucket takes, and how many it has. The last takes all the rest.
    pub fn buckets(&self) -> impl Iterator<Item = (Option<Duration>, u64)> {
        let bounds = Self::BOUNDS_MS.into_iter().map(|ms| Some(Duration::from_millis(ms)));
        bounds.chain([None]).zip(self.counts)
    }

    /// All of them added up.
    pub fn total(&self) -> Duration {
        self.total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_on_a_bound_belongs_below_it() {
        let mut timings = Timings::default();
        for us in [250_000, 250_001, 9_000_000] {
            timings.record(Duration::from_micros(us));
        }
        let used = timings.buckets().filter(|(_, count)| *count == 1);
        let bounds_ms: Vec<_> = used.map(|(bound, _)| bound.map(|it| it.as_millis())).collect();
        assert_eq!(bounds_ms, [Some(250), Some(500), None]);
    }
}
