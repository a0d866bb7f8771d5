//! Which long misses come only of one writer being far away. They are violations all the same.
//!
//! A distant writer's places reach the datacentre a whole change behind a near one's. If the two
//! move together at the edge of sight, every pairing that a server can make is then the wrong one.

use super::pair::{Pair, Verdict};
use crate::{
    misses::ancestry,
    spans::{NEVER, SECOND, Span, Time},
    truth::{Track, Truth},
};

/// Longer than any deadline, so that a verdict which has stood for this long is surely overdue.
const LOOK_BACK: Time = 5 * SECOND;

/// Whether a writer of `pair` is over 120 ms away, and `verdict` was never overdue during `miss`
/// if places are paired by their scheduled times plus half their writers' round trips.
pub(super) fn is_skewed(pair: &Pair, miss: &Span, verdict: Verdict, truth: &Truth) -> bool {
    let tracks = [pair.viewer, pair.object];
    // It is the root's writer that moves a group.
    let writer = |it: &Track| ancestry(it.id, miss.start, truth).last().map(|it| it.round_trip);
    let round_trips = tracks.map(|track| writer(track).unwrap_or_default());
    if round_trips.iter().all(|round_trip| round_trip.excess() == 0) {
        return false;
    }
    let delays = round_trips.map(|round_trip| Time::from(round_trip.microseconds) / 2);
    let (mut from, mut due) = (miss.start - LOOK_BACK, None);
    while from < miss.end {
        let versions = [0, 1].map(|it| tracks[it].version_at(from - delays[it]));
        let next =
            |it: usize| tracks[it].states.get(versions[it] + 1).map(|to| to.from + delays[it]);
        let until = [0, 1].into_iter().filter_map(next).fold(NEVER, Time::min).min(miss.end);
        let [eye, state] = [0, 1].map(|it| &tracks[it].states[versions[it]]);
        if pair.verdict(eye, state) == verdict {
            let [eye, state] = [0, 1].map(|it| tracks[it].start(versions[it]).owed);
            if until > miss.start.max(*due.get_or_insert(eye.max(state) + pair.deadline)) {
                return false;
            }
        } else {
            due = None;
        }
        from = until;
    }
    true
}
