//! Every server's trace of a whole run, pieced together and put on the run's clock.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use meridian_trace::Trace;
use meridian_world::Moment;

/// By server. One that keeps no trace, such as an old release, is absent.
#[derive(Default)]
pub(crate) struct Traces(BTreeMap<usize, Pieces>);

struct Pieces {
    whole: Trace,
    /// The quickest reading so far, which tells the most about the server's clock.
    round_trip: Duration,
    /// How far that clock is ahead of the run's.
    lead_us: i64,
}

impl Traces {
    /// From when on to ask `server` next, by its own clock.
    pub fn read_up_to(&self, server: usize) -> Moment {
        self.0.get(&server).map_or(Moment(0), |it| it.whole.now)
    }

    /// Adds a `piece` of a server's trace, for which the bench `waited` so long.
    pub fn add(&mut self, server: usize, piece: Trace, waited: Range<Moment>) {
        let new = || Pieces { whole: Trace::default(), round_trip: Duration::MAX, lead_us: 0 };
        let Pieces { whole, round_trip, lead_us } = self.0.entry(server).or_insert_with(new);
        if waited.end - waited.start < *round_trip {
            *round_trip = waited.end - waited.start;
            *lead_us = piece.now.0 as i64 - waited.start.0.midpoint(waited.end.0) as i64;
        }
        whole.now = whole.now.max(piece.now);
        whole.slow_steps.extend(piece.slow_steps);
        whole.steps.extend(piece.steps);
        whole.feedings.extend(piece.feedings);
        whole.commits.extend(piece.commits);
    }

    /// Puts all in order, on the run's clock. Pieces may have overlapped.
    pub fn finish(mut self) -> Self {
        for Pieces { whole: Trace { slow_steps, steps, feedings, commits, .. }, lead_us, .. } in
            self.0.values_mut()
        {
            slow_steps.sort_by_key(|it| it.due);
            slow_steps.dedup();
            steps.sort_by_key(|it| it.began);
            steps.dedup();
            feedings.sort_by_key(|it| it.fed);
            feedings.dedup();
            commits.sort_by_key(|it| (it.committed, it.region, it.stamp));
            commits.dedup();
            let times = (slow_steps.iter_mut().flat_map(|it| [&mut it.due, &mut it.ended]))
                .chain(steps.iter_mut().flat_map(|it| [&mut it.began, &mut it.forwarded]))
                .chain(feedings.iter_mut().map(|it| &mut it.fed))
                .chain(commits.iter_mut().flat_map(|it| [&mut it.proposed, &mut it.committed]));
            times.for_each(|time| time.0 = time.0.saturating_add_signed(-*lead_us));
        }
        self
    }

    pub fn of(&self, server: usize) -> Option<&Trace> {
        self.0.get(&server).map(|it| &it.whole)
    }

    pub fn all(&self) -> impl Iterator<Item = (usize, &Trace)> {
        self.0.iter().map(|(server, it)| (*server, &it.whole))
    }
}
