//! The network between a run's machines: what it carried, and whether it was full.
//!
//! A network's limit can't be read anywhere, but a full one shows: packets wait in its queues, or
//! are dropped. So each machine pings the conductor's, which is nearly idle, and whatever a ping
//! takes beyond the quickest one is put down to the machine that sent it.

mod counters;
mod monitor;
mod peer_traffic;
mod pinger;

use std::{fmt, ops::Range, time::Duration};

use hdrhistogram::Histogram;
use meridian_checker::Percentiles;
use meridian_world::{HashMap, Moment};
use serde::Serialize;

pub(crate) use self::{
    counters::Counters,
    monitor::{MachineLog, Monitor, MonitorPlan, SAMPLE_EVERY, ServerAddress, THREAD},
    peer_traffic::Traffic,
    pinger::Ping,
};

/// A ping that took so much longer than the quickest has been in a queue. On machines that were
/// measured, half of their limit added up to 8 ms, and all of it 24.
pub(crate) const QUEUED: Duration = Duration::from_millis(15);
/// A network is full in a second in which one ping in this many was queued or lost.
const FULL_AT_ONE_IN: usize = 3;
/// Servers on machines that lost less of their CPU than this have seldom missed a deadline.
pub(crate) const MUCH_STOLEN: f64 = 0.2;

/// One machine of a run.
#[derive(Debug, Default)]
pub(crate) struct Machine {
    pub address: String,
    /// The servers on it, by their numbers.
    pub servers: Vec<usize>,
    /// How many of its workers play bots.
    pub workers: usize,
    /// The longest that one of those was behind with its reading, in all.
    pub time_behind: Duration,
    /// What its meter measured, if it had one.
    pub server_cores: Option<f64>,
    pub log: MachineLog,
}

/// What one machine's network did in the timed part. docs/testing/several-machines.md has the keys.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the names are the keys of the JSON, which has its own document")]
pub struct MachineFigures {
    pub address: String,
    pub servers: Vec<usize>,
    pub workers: usize,
    pub packets_per_s: f64,
    pub packets_per_s_max: f64,
    pub tunnelled_packets_per_s: f64,
    pub mb_in_per_s_max: f64,
    pub mb_out_per_s_max: f64,
    pub retransmissions_per_s: f64,
    pub round_trip_ms: Percentiles,
    pub pings_lost_share: f64,
    pub full_share: f64,
    pub busy_cpu_share: f64,
    pub stolen_cpu_share: f64,
    pub server_cores: Option<f64>,
    pub bot_share_behind: f64,
}

impl Machine {
    pub fn has_any_of(&self, servers: &[usize]) -> bool {
        servers.iter().any(|server| self.servers.contains(server))
    }

    pub fn figures(&self, timed: &Range<Moment>) -> MachineFigures {
        let counters = &self.log.counters;
        let ends = counters.first().zip(counters.last());
        let pings = Vec::from_iter(self.log.pings.iter().filter(|it| timed.contains(&it.sent)));
        let mut round_trips_us = Histogram::<u64>::new(2).expect("two digits is a legal precision");
        for took in pings.iter().filter_map(|ping| ping.took) {
            // The histogram grows to take any value.
            _ = round_trips_us.record(took.as_micros() as u64);
        }
        let share = |part: usize, whole: usize| part as f64 / whole.max(1) as f64;
        let waits = Vec::from_iter(self.waits().filter(|(sent, _)| timed.contains(sent)));
        let second = |sent: Moment| (sent - timed.start).as_secs();
        let seconds = waits.chunk_by(|one, next| second(one.0) == second(next.0));
        let is_full = |waits: &&[(Moment, Wait)]| {
            waits.iter().filter(|(_, wait)| wait.is_long()).count() * FULL_AT_ONE_IN >= waits.len()
        };
        let mean = |count| ends.map_or(0.0, |(first, last)| first.per_s_until(last, count));
        let most = |count| {
            counters.windows(2).map(|it| it[0].per_s_until(&it[1], count)).fold(0.0, f64::max)
        };
        MachineFigures {
            address: self.address.clone(),
            servers: self.servers.clone(),
            workers: self.workers,
            packets_per_s: mean(|it| it.packets),
            packets_per_s_max: most(|it| it.packets),
            tunnelled_packets_per_s: mean(|it| it.tunnelled_packets),
            mb_in_per_s_max: most(|it| it.bytes_in) / 1e6,
            mb_out_per_s_max: most(|it| it.bytes_out) / 1e6,
            retransmissions_per_s: mean(|it| it.retransmissions),
            server_cores: self.server_cores,
            bot_share_behind: self.time_behind.as_secs_f64()
                / (timed.end - timed.start).as_secs_f64().max(0.001),
            busy_cpu_share: ends.map_or(0.0, |(first, last)| first.busy_share_until(last)),
            stolen_cpu_share: ends.map_or(0.0, |(first, last)| first.stolen_share_until(last)),
            round_trip_ms: Percentiles::of(&round_trips_us, 1000.0),
            pings_lost_share: share(pings.len() - round_trips_us.len() as usize, pings.len()),
            full_share: share(seconds.clone().filter(is_full).count(), seconds.count()),
        }
    }

    /// The largest share of its CPU that a hypervisor withheld around `span`, if that was much.
    pub fn most_stolen(&self, span: &Range<Moment>) -> Option<f64> {
        let around =
            self.log.counters.windows(2).filter(|it| it[0].at < span.end && span.start < it[1].at);
        let shares = around.map(|it| it[0].stolen_share_until(&it[1]));
        shares.filter(|&share| share >= MUCH_STOLEN).reduce(f64::max)
    }

    /// The worst that this machine's network did to a ping sent during `span`, if that was bad.
    pub fn longest_wait(&self, span: &Range<Moment>) -> Option<Wait> {
        let waits = self.waits().filter(|(sent, _)| span.contains(sent));
        waits.map(|(_, wait)| wait).max().filter(|wait| wait.is_long())
    }

    /// What its network added to a round trip that began `at` that time, if that was much. While pings
    /// were lost, TCP is taken to have waited for the first that got through.
    pub fn wait_at(&self, at: Moment) -> Duration {
        let mut later = self.waits().filter(|(sent, _)| *sent >= at).peekable();
        let first = later.peek().map_or(at, |(sent, _)| *sent);
        let wait = later.find_map(|(sent, wait)| match wait {
            Wait::For(wait) => Some((sent - first) + wait),
            Wait::Lost => None,
        });
        wait.filter(|wait| *wait > QUEUED).unwrap_or_default()
    }

    /// When each ping that tells of this machine alone was sent, and how it fared. The conductor's
    /// own machine has no such pings, and is judged by the best of a few in a row, to different machines.
    fn waits(&self) -> impl Iterator<Item = (Moment, Wait)> {
        let pings = &self.log.pings;
        let mut quickest = HashMap::<usize, Duration>::default();
        for (to, took) in pings.iter().filter_map(|ping| Some((ping.to, ping.took?))) {
            quickest.entry(to).and_modify(|least| *least = took.min(*least)).or_insert(took);
        }
        let wait =
            move |it: &Ping| it.took.map_or(Wait::Lost, |took| Wait::For(took - quickest[&it.to]));
        let is_conductors = pings.iter().all(|ping| ping.to != 0);
        let runs = pings.windows(if is_conductors { 3 } else { 1 });
        let runs = runs.filter(move |run| run[0].to == 0 || is_conductors);
        runs.filter_map(move |run| Some((run[0].sent, run.iter().map(&wait).min()?)))
    }
}

/// How a ping fared, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Wait {
    /// It took this much longer than the quickest.
    For(Duration),
    Lost,
}

impl Wait {
    fn is_long(self) -> bool {
        self > Self::For(QUEUED)
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::For(wait) => write!(f, "held a ping for {} ms", wait.as_millis()),
            Self::Lost => write!(f, "lost a ping"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The figures of ten seconds, in which a ping to machine 0 or 2 that is sent at some
    /// millisecond takes `took_ms`. The second before them is not timed.
    fn figures(took_ms: impl Fn(usize, u64) -> Option<u64>) -> MachineFigures {
        let ping = |number: u64| {
            let (to, ms) = (number as usize % 2 * 2, number * 25);
            Ping { to, sent: Moment(ms * 1000), took: took_ms(to, ms).map(Duration::from_millis) }
        };
        let log = MachineLog { pings: (0..440).map(ping).collect(), ..MachineLog::default() };
        Machine { log, ..Machine::default() }.figures(&(Moment(1_000_000)..Moment(11_000_000)))
    }

    #[test]
    fn a_network_is_full_while_its_pings_wait_or_are_lost() {
        let queued = figures(|_, ms| Some(if ms < 8000 { 1 } else { 25 }));
        assert_eq!((queued.full_share, queued.pings_lost_share), (0.3, 0.0));
        let dropping = figures(|_, ms| (ms % 100 < 50).then_some(1));
        assert_eq!((dropping.full_share, dropping.pings_lost_share), (1.0, 0.5));
    }

    #[test]
    fn a_network_that_is_full_for_all_of_the_timed_part_is_not_taken_for_a_long_one() {
        assert_eq!(figures(|_, ms| Some(if ms < 500 { 1 } else { 25 })).full_share, 1.0);
    }

    #[test]
    fn the_conductors_machine_is_full_only_if_its_pings_to_all_others_wait() {
        let full_share = |is_lost: fn(usize) -> bool| {
            let ping = |number: u64| {
                let to = 1 + number as usize % 2;
                Ping { to, sent: Moment(number * 25_000), took: (!is_lost(to)).then_some(QUEUED) }
            };
            let log = MachineLog { pings: (0..40).map(ping).collect(), ..MachineLog::default() };
            Machine { log, ..Machine::default() }
                .figures(&(Moment(0)..Moment(1_000_000)))
                .full_share
        };
        assert_eq!([full_share(|to| to == 2), full_share(|_| true)], [0.0, 1.0]);
    }

    #[test]
    fn counters_give_means_and_the_worst_times() {
        let counters =
            [(1, 500, 70), (9, 8500, 70), (11, 20_500, 170)].map(|(s, packets, stolen_ticks)| {
                Counters {
                    at: Moment(s * 1_000_000),
                    packets,
                    cpu_ticks: 100 * s,
                    stolen_ticks,
                    ..Counters::default()
                }
            });
        let log = MachineLog { counters: counters.into(), ..MachineLog::default() };
        let (machine, [start, middle, end]) =
            (Machine { log, ..Machine::default() }, counters.map(|it| it.at));
        let figures = machine.figures(&(start..end));
        assert_eq!(
            [figures.packets_per_s, figures.packets_per_s_max, figures.stolen_cpu_share],
            [2000.0, 6000.0, 0.1]
        );
        assert_eq!(
            [start..middle, middle..end].map(|it| machine.most_stolen(&it)),
            [None, Some(0.5)]
        );
    }

    #[test]
    fn distance_a_short_stall_and_another_machines_queue_are_not_fullness() {
        assert_eq!(figures(|_, _| Some(80)).full_share, 0.0);
        assert_eq!(figures(|_, ms| Some(if ms % 1000 < 100 { 90 } else { 1 })).full_share, 0.0);
        assert_eq!(figures(|to, ms| (to == 0 || ms < 500).then_some(1)).full_share, 0.0);
    }
}
