//! Following one change through the servers' traces.
//!
//! A trace names no change. But a change takes the first step, and the first entry of its region's
//! log, that it can, as a passenger takes the first train. So its times can be read off the traces.

use std::{fmt, time::Duration};

use meridian_checker::Miss;
use meridian_trace::{Commit, Thread, Trace};
use meridian_world::{Moment, timing};
use serde::Serialize;

use super::{Servers, Traces, ms};

/// An answer leaves with its writer's next frame: within a tick, and the step that took it in.
const STEPS_TO_ANSWER: usize = 1 + (timing::TICK.as_micros() / timing::STEP.as_micros()) as usize;

/// Where a change spent its time in the servers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Stages {
    /// In the real network's queues, on its way to the writer's server.
    pub queued_ms: f64,
    /// From then until that server had read it, and sent it to its region.
    pub unread_ms: f64,
    /// From then until a majority had saved it. Any retry is a part of this.
    pub committing_ms: f64,
    /// From then until the viewer's server had taken it into its mirror.
    pub feed_ms: f64,
    /// From then until the viewer's frame left.
    pub turn_ms: f64,
}

/// The server that committed the change of `miss`, which was `sent` then, and the change's stages.
/// The change and its answer were each `queued` for so long between the writer and its server.
pub(super) fn follow(
    miss: &Miss,
    sent: Moment,
    queued: Duration,
    servers: Servers,
    traces: &Traces,
) -> Option<(usize, Stages)> {
    let (entry, exit) = (traces.of(servers.writer?)?, traces.of(servers.viewer?)?);
    let one_way = miss.change.round_trip / 2;
    let next_step = entry.steps.partition_point(|step| step.began < sent + one_way + queued);
    let forwarded = entry.steps.get(next_step)?.forwarded;
    let (owner, commit) = find_commit(miss, forwarded, queued, entry, traces)?;

    let left = before(miss.until, miss.viewer_round_trip / 2);
    let later = &exit.feedings[exit.feedings.partition_point(|it| it.fed < commit.committed)..];
    let has_it = |&(region, stamp): &_| region == commit.region && stamp >= commit.stamp;
    let fed = later.iter().find(|it| it.feeds.iter().any(has_it)).map_or(left, |it| it.fed);
    // A miss also ends when a later change makes the set right, so a stage may be cut short.
    let due = miss.change.scheduled + one_way;
    let times = [due, due + queued, forwarded, commit.committed, fed, left];
    let [queued_ms, unread_ms, committing_ms, feed_ms, turn_ms] =
        [0, 1, 2, 3, 4].map(|stage| ms(times[stage + 1].min(left) - times[stage]));
    Some((owner, Stages { queued_ms, unread_ms, committing_ms, feed_ms, turn_ms }))
}

/// The first entry that the change can have been in, and whose it was.
fn find_commit(
    miss: &Miss,
    forwarded: Moment,
    queued: Duration,
    entry: &Trace,
    traces: &Traces,
) -> Option<(usize, Commit)> {
    // It leaves the writer's server through that one's host.
    let slow_turns = entry.slow_steps.iter().filter(|step| step.thread == Thread::Host);
    let passed_on = slow_turns
        .fold(forwarded, |at, it| if (it.due..it.ended).contains(&at) { it.ended } else { at });
    // An answer that left much later shows that the change missed some entries, or was sent again.
    let not_before = miss.change.answered.and_then(|at| {
        let left = before(at, miss.change.round_trip / 2 + queued);
        let steps = entry.steps.partition_point(|step| step.began < left);
        Some(entry.steps[steps.checked_sub(STEPS_TO_ANSWER + 1)?].began)
    });
    let fits = |it: &&Commit| {
        it.region == miss.change.region
            && it.proposed >= passed_on
            && Some(it.committed) >= not_before
    };
    let firsts = traces.all().filter_map(|(server, trace)| {
        let later = &trace.commits[trace.commits.partition_point(|it| it.committed < passed_on)..];
        Some((server, *later.iter().find(fits)?))
    });
    firsts.min_by_key(|(_, commit)| commit.committed)
}

fn before(time: Moment, span: Duration) -> Moment {
    Moment(time.0.saturating_sub(span.as_micros() as u64))
}

impl fmt::Display for Stages {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { queued_ms, unread_ms, committing_ms, feed_ms, turn_ms } = self;
        if *queued_ms > 0.0 {
            write!(f, "{queued_ms:.0} in its queues, ")?;
        }
        write!(
            f,
            "{unread_ms:.0} waiting to be read, {committing_ms:.0} committing, {feed_ms:.0} in the feed, \
             {turn_ms:.0} waiting for the viewer's turn"
        )
    }
}
