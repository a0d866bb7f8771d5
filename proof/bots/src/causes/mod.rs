//! Why a deadline was missed: the way that the change took, and what held it up there.
//!
//! The checker names the change, the workers know which servers its writer and its viewer were
//! connected to, and the servers' traces say when each of them took a step or committed an entry.
//! All this comes after the verdict. It explains a miss, and never excuses one.

mod stages;
mod traces;
mod whereabouts;
mod witness_misses;

use std::{cmp::Reverse, fmt, ops::Range, time::Duration};

use meridian_checker::{Miss, Promise};
use meridian_placement::Map;
use meridian_world::{Moment, ObjectId, RegionId};
use serde::Serialize;

pub use self::{stages::Stages, witness_misses::WitnessMisses};
pub(crate) use self::{
    traces::Traces,
    whereabouts::{HoldUp, Route, Whereabouts},
};
use crate::{
    faults::Hiccup,
    machines::{Machine, Wait},
};

/// Of one server's slow steps during a miss, so many are named. A pause stalls three of its threads.
const SLOWEST: usize = 3;

/// One missed deadline, explained. proof/bots/README.md defines each key.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the names are the keys of the JSON, which has its own document")]
pub struct Cause {
    pub promise: Promise,
    pub viewer: ObjectId,
    pub object: ObjectId,
    pub changed: ObjectId,
    pub scheduled_s: f64,
    pub overdue_ms: f64,
    pub took_ms: f64,
    pub answered_ms: Option<f64>,
    pub is_grazing: bool,
    pub servers: Servers,
    pub network_ms: f64,
    pub stages: Option<Stages>,
    pub machine_stall_ms: f64,
    pub network_queue_ms: f64,
    pub delays: Vec<String>,
}

/// The servers that a change went through, as far as they are known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Servers {
    /// The one that its writer was connected to.
    pub writer: Option<usize>,
    /// The one that owned its region.
    pub owner: Option<usize>,
    /// The one that the viewer was connected to.
    pub viewer: Option<usize>,
}

/// All that is known of a run besides its history. Servers are numbered as in `urls`.
#[derive(Default)]
pub(crate) struct Evidence {
    pub urls: Vec<String>,
    pub map: Option<Map>,
    pub traces: Traces,
    pub workers: Vec<Whereabouts>,
    pub hiccups: Vec<Hiccup>,
    pub machines: Vec<Machine>,
}

impl Evidence {
    pub fn explain(&self, miss: &Miss) -> Cause {
        let (change, span) = (miss.change, miss.change.scheduled..miss.until);
        let writer = self.connection(change.id, change.scheduled);
        let viewer = self.connection(miss.viewer, miss.until);
        let sent = writer.map_or(span.start, |(worker, _)| worker.free_from(span.start));
        let mut servers =
            Servers { writer: writer.map(|it| it.1), owner: None, viewer: viewer.map(|it| it.1) };
        let queued = writer.map_or(Duration::ZERO, |it| self.queue_between(it, sent));
        let followed = stages::follow(miss, sent, queued, servers, &self.traces);
        servers.owner =
            followed.map(|(owner, _)| owner).or_else(|| self.planned_owner(change.region));

        let mut on_the_way =
            Vec::from_iter([servers.writer, servers.owner, servers.viewer].into_iter().flatten());
        on_the_way.sort_unstable();
        on_the_way.dedup();
        let mut delays =
            Vec::from_iter(on_the_way.iter().flat_map(|&it| self.delays_of(it, &span)));
        let stall = self.stall_beside(&on_the_way, &span);
        delays.extend(
            stall.map(|it| format!("another process on the machine woke {:.0} ms late", ms(it))),
        );
        for (whose, connection) in [("writer", writer), ("viewer", viewer)] {
            let longest = connection.and_then(|(worker, _)| longest(worker.hold_ups.iter(), &span));
            delays.extend(
                longest.map(|it| format!("the {whose}'s bots were held up for {:.0} ms", ms(it))),
            );
        }
        let workers = Vec::from_iter([writer, viewer].into_iter().flatten().map(|it| it.0));
        let machines = self.machines_of(&on_the_way, &workers);
        delays.extend(machines.iter().filter_map(|it| {
            let percent = 100.0 * it.most_stolen(&span)?;
            Some(format!("the hypervisor of {} withheld {percent:.0}% of its CPU", it.address))
        }));
        let waits = machines.iter().filter_map(|it| Some((it.longest_wait(&span)?, it)));
        let queue = waits.max_by_key(|(wait, _)| *wait);
        delays.extend(queue.map(|(wait, it)| format!("the network of {} {wait}", it.address)));
        Cause {
            promise: miss.promise,
            viewer: miss.viewer,
            object: miss.object,
            changed: change.id,
            scheduled_s: span.start.0 as f64 / 1e6,
            overdue_ms: ms(miss.overdue()),
            took_ms: ms(span.end - span.start),
            answered_ms: change.answered.map(|at| ms(at - span.start)),
            is_grazing: miss.is_grazing,
            servers,
            network_ms: ms((change.round_trip + miss.viewer_round_trip) / 2),
            stages: followed.map(|(_, stages)| stages),
            machine_stall_ms: stall.map_or(0.0, ms),
            network_queue_ms: match queue {
                Some((Wait::For(wait), _)) => ms(wait),
                Some((Wait::Lost, _)) => ms(span.end - span.start),
                None => 0.0,
            },
            delays,
        }
    }

    /// The worker that played `id`, and the server that it was last connected to for that by `at`.
    fn connection(&self, id: ObjectId, at: Moment) -> Option<(&Whereabouts, usize)> {
        let (worker, url) = self.workers.iter().find_map(|it| Some((it, it.server_of(id, at)?)))?;
        Some((worker, self.number_of(url)?))
    }

    fn number_of(&self, url: &str) -> Option<usize> {
        self.urls.iter().position(|it| it == url)
    }

    /// How long the real network held a packet `at` that time, one way between a worker and a server.
    fn queue_between(&self, (worker, server): (&Whereabouts, usize), at: Moment) -> Duration {
        match self.machines_of(&[server], &[worker])[..] {
            [one, other] => (one.wait_at(at) + other.wait_at(at)) / 2,
            _ => Duration::ZERO,
        }
    }

    fn planned_owner(&self, region: RegionId) -> Option<usize> {
        let map = self.map.as_ref()?;
        let owner = map.members.get(map.servers_of(region).first()?)?;
        self.number_of(&owner.client_url)
    }

    fn delays_of(&self, server: usize, span: &Range<Moment>) -> Vec<String> {
        let trace = self.traces.of(server).into_iter();
        let steps =
            trace.flat_map(|it| &it.slow_steps).filter(|it| overlaps(&(it.due..it.ended), span));
        let mut steps = Vec::from_iter(steps);
        steps.sort_by_key(|step| Reverse(step.length()));
        let steps = steps.iter().take(SLOWEST).map(|step| format!("server {server}: {step}"));
        let hiccups =
            self.hiccups.iter().filter(|it| it.server == server && overlaps(&it.span, span));
        let stop = |it: &Hiccup| {
            format!(
                "server {server}: the bench stopped it for {:.0} ms",
                ms(it.span.end - it.span.start)
            )
        };
        steps.chain(hiccups.map(stop)).collect()
    }

    /// The machines of these servers and workers.
    fn machines_of(&self, servers: &[usize], workers: &[&Whereabouts]) -> Vec<&Machine> {
        let machines = self.machines.iter().enumerate().filter(|(number, machine)| {
            machine.has_any_of(servers) || workers.iter().any(|worker| worker.machine == *number)
        });
        machines.map(|(_, machine)| machine).collect()
    }

    /// The longest stall that a separate process saw, on the machine of one of these servers.
    fn stall_beside(&self, servers: &[usize], span: &Range<Moment>) -> Option<Duration> {
        let is_beside = |worker: &&Whereabouts| {
            self.machines.get(worker.machine).is_some_and(|it| it.has_any_of(servers))
        };
        let hold_ups = self.workers.iter().filter(is_beside).flat_map(|it| &it.hold_ups);
        longest(hold_ups.filter(|it| it.is_oversleep), span)
    }
}

fn longest<'a>(
    hold_ups: impl Iterator<Item = &'a HoldUp>,
    span: &Range<Moment>,
) -> Option<Duration> {
    hold_ups.filter(|it| overlaps(&it.span, span)).map(|it| it.span.end - it.span.start).max()
}

fn overlaps(one: &Range<Moment>, other: &Range<Moment>) -> bool {
    one.start < other.end && other.start < one.end
}

fn ms(span: Duration) -> f64 {
    span.as_micros() as f64 / 1000.0
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { viewer, object, changed, scheduled_s, overdue_ms, took_ms, network_ms, .. } =
            self;
        let promise: &str = self.promise.into();
        writeln!(f, "{promise} by {overdue_ms:.0} ms: object {object} for viewer {viewer}")?;
        let name = |server: Option<usize>| server.map_or("?".to_owned(), |it| it.to_string());
        let [writer, owner, viewer] =
            [self.servers.writer, self.servers.owner, self.servers.viewer].map(name);
        writeln!(
            f,
            "    a change to {changed} at {scheduled_s:.3} s went in at server {writer}, was committed by \
             {owner}, and came out at {viewer}"
        )?;
        write!(f, "    {took_ms:.0} ms: {network_ms:.0} on the network, ")?;
        match (self.stages, self.answered_ms) {
            (Some(stages), _) => writeln!(f, "{stages}")?,
            (None, Some(answered_ms)) => {
                writeln!(f, "the rest untraced; answered after {answered_ms:.0}")?
            }
            (None, None) => writeln!(f, "the rest untraced; never answered")?,
        }
        if self.is_grazing {
            writeln!(
                f,
                "    the two stayed at the edge of sight, where the order of their changes decides"
            )?;
        }
        self.delays.iter().try_for_each(|delay| writeln!(f, "    {delay}"))
    }
}

#[cfg(test)]
mod tests;
