//! A change is written at server 0, committed by 1 and shown by 2, with one delay or another.

use meridian_checker::MissedChange;
use meridian_trace::{Commit, Feeding, SlowStep, Step, Task, Thread, Trace};
use meridian_world::{RegionId, Stamp};

use super::*;
use crate::machines::{Counters, MachineLog, Ping};

const REGION: RegionId = RegionId(3);
/// The servers' clocks are this far ahead of the run's.
const LEAD_MS: u64 = 7_000_000;

fn at(ms: u64) -> Moment {
    Moment(ms * 1000)
}

/// Steps every 20 ms, and entries every 10 that take 5 to commit and `feed_ms` more to arrive.
/// The server does nothing while it is `stopped`.
fn trace(is_owner: bool, stopped: Range<u64>, feed_ms: u64) -> Trace {
    let (times, own) = ((500..2000).filter(|ms| !stopped.contains(ms)), |ms| at(ms + LEAD_MS));
    let step = |ms| Step { began: own(ms), forwarded: own(ms + 1) };
    let feeding = |ms| Feeding { fed: own(ms + 2), feeds: vec![(REGION, Stamp(ms - 5 - feed_ms))] };
    let commit =
        |ms| Commit { region: REGION, stamp: Stamp(ms), proposed: own(ms), committed: own(ms + 5) };
    let (due, ended, task_us) =
        (own(stopped.start), own(stopped.end), 1000 * stopped.clone().count() as u64);
    let stall =
        SlowStep { thread: Thread::Front, due, ended, cpu_us: 0, task: Task::Starting, task_us };
    Trace {
        now: own(2000),
        slow_steps: Vec::from_iter((!stopped.is_empty()).then_some(stall)),
        steps: times.clone().filter(|ms| ms % 20 == 0).map(step).collect(),
        feedings: times.clone().filter(|ms| ms % 20 == 0).map(feeding).collect(),
        commits: times.filter(|ms| is_owner && ms % 10 == 4).map(commit).collect(),
    }
}

/// The change is scheduled at 1,000 ms and seen at 1,400, with 30 ms of network at each end.
fn explain(traces: Vec<Trace>, answered_ms: u64) -> Cause {
    explain_on(Vec::new(), traces, answered_ms)
}

fn explain_on(machines: Vec<Machine>, traces: Vec<Trace>, answered_ms: u64) -> Cause {
    let route =
        |id, url: &str| Route { ids: vec![ObjectId(id)], servers: vec![(at(0), url.into())] };
    let workers =
        vec![Whereabouts { routes: vec![route(7, "a"), route(8, "c")], ..Default::default() }];
    let mut evidence = Evidence {
        urls: ["a", "b", "c"].map(String::from).into(),
        workers,
        machines,
        ..Default::default()
    };
    (0..).zip(traces).for_each(|(server, it)| evidence.traces.add(server, it, at(1999)..at(2001)));
    evidence.traces = evidence.traces.finish();
    let (id, round_trip) = (ObjectId(7), Duration::from_millis(60));
    let answered = Some(at(answered_ms));
    evidence.explain(&Miss {
        promise: Promise::Stale,
        viewer: ObjectId(8),
        viewer_round_trip: round_trip,
        object: id,
        overdue_from: at(1250),
        until: at(1400),
        is_grazing: false,
        change: MissedChange { id, scheduled: at(1000), answered, region: REGION, round_trip },
    })
}

#[track_caller]
fn check(traces: [Trace; 3], answered_ms: u64, stages_ms: [f64; 4], delay: Option<&str>) {
    let cause = explain(traces.into(), answered_ms);
    let Stages { unread_ms, committing_ms, feed_ms, turn_ms, .. } = cause.stages.unwrap();
    assert_eq!([unread_ms, committing_ms, feed_ms, turn_ms], stages_ms);
    assert_eq!(cause.servers, Servers { writer: Some(0), owner: Some(1), viewer: Some(2) });
    assert_eq!(cause.delays.first().and_then(|it| it.split(" of ").next()), delay);
}

#[test]
fn the_time_goes_to_the_stage_in_which_the_change_waited() {
    let (front, owner) = (|| trace(false, 0..0, 0), || trace(true, 0..0, 0));
    check([front(), owner(), front()], 1100, [11.0, 8.0, 13.0, 308.0], None);
    let stalled = Some("server 0: its front was stalled for 200 ms");
    check(
        [trace(false, 1010..1210, 0), owner(), front()],
        1280,
        [191.0, 8.0, 13.0, 128.0],
        stalled,
    );
    let stalled = Some("server 1: its front was stalled for 200 ms");
    check([front(), trace(true, 1010..1210, 0), front()], 1280, [11.0, 178.0, 3.0, 148.0], stalled);
    check([front(), owner(), trace(false, 0..0, 200)], 1100, [11.0, 8.0, 213.0, 108.0], None);
}

#[test]
fn a_late_answer_shows_that_the_change_missed_the_first_entries() {
    let traces = [false, true, false].map(|is_owner| trace(is_owner, 0..0, 0));
    check(traces, 1390, [11.0, 188.0, 13.0, 128.0], None);
}

#[test]
fn servers_that_keep_no_trace_are_still_named() {
    let cause = explain(Vec::new(), 1100);
    assert_eq!(
        (cause.servers.writer, cause.servers.viewer, cause.stages),
        (Some(0), Some(2), None)
    );
    assert!(
        cause
            .to_string()
            .contains("400 ms: 60 on the network, the rest untraced; answered after 100")
    );
}

fn machine(server: usize, queued_at_ms: u64, queued_ms: u64) -> Machine {
    let ping =
        |(ms, took_ms)| Ping { to: 0, sent: at(ms), took: Some(Duration::from_millis(took_ms)) };
    let pings = [(0, 1), (queued_at_ms, 1 + queued_ms)].map(ping).into();
    let log = MachineLog { pings, ..MachineLog::default() };
    Machine { address: format!("host-{server}"), servers: vec![server], log, ..Machine::default() }
}

#[test]
fn a_wait_between_the_writer_and_its_server_is_not_taken_for_a_commit() {
    let stages = |beside_the_writer| {
        let traces = [false, true, false].map(|is_owner| trace(is_owner, 0..0, 0));
        let machines =
            vec![machine(beside_the_writer, 1010, 200), machine(9 - beside_the_writer, 1010, 0)];
        let stages = explain_on(machines, traces.into(), 1390).stages.unwrap();
        [stages.queued_ms, stages.committing_ms]
    };
    assert_eq!([9, 0].map(stages), [[100.0, 8.0], [0.0, 188.0]]);
}

#[test]
fn each_witness_has_its_misses_counted_by_the_server_that_it_was_on() {
    let route = Route {
        ids: vec![ObjectId(8)],
        servers: vec![(at(0), "a".into()), (at(2500), "b".into())],
    };
    let workers = vec![Whereabouts { routes: vec![route], machine: 4, ..Default::default() }];
    let evidence = Evidence { urls: vec!["a".into(), "b".into()], workers, ..Default::default() };
    let miss_counts =
        [(1, 5), (2, 7), (3, 1)].map(|(second, count)| ((ObjectId(8), second, REGION), count));
    let all = evidence.misses_by_witness(&meridian_checker::Report {
        miss_counts: miss_counts.into(),
        ..Default::default()
    });
    let (by_server, by_owner) = ([(0, 5), (1, 8)].into(), [].into());
    assert_eq!(
        all,
        [WitnessMisses {
            witness: ObjectId(8),
            machine: Some(4),
            count: 13,
            beside_stolen_cpu: 0,
            by_server,
            by_owner
        }]
    );
}

#[test]
fn a_miss_is_put_beside_stolen_cpu_only_on_its_own_way_and_at_its_own_time() {
    let beside_stolen_cpu = |robbed_server| {
        let counters = [(0, 0), (2, 0), (4, 100), (6, 100), (8, 100)].map(|(s, stolen_ticks)| {
            Counters { at: at(s * 1000), cpu_ticks: 100 * s, stolen_ticks, ..Counters::default() }
        });
        let log = MachineLog { counters: counters.into(), ..MachineLog::default() };
        let robbed = Machine { servers: vec![robbed_server], log, ..Machine::default() };
        let route = Route { ids: vec![ObjectId(8)], servers: vec![(at(0), "a".into())] };
        let evidence = Evidence {
            urls: vec!["a".into(), "b".into()],
            workers: vec![Whereabouts { routes: vec![route], ..Default::default() }],
            machines: vec![Machine::default(), robbed],
            ..Default::default()
        };
        let counts = (0..7).map(|second| ((ObjectId(8), second, REGION), 1 << second));
        let report =
            meridian_checker::Report { miss_counts: counts.collect(), ..Default::default() };
        evidence.misses_by_witness(&report)[0].beside_stolen_cpu
    };
    assert_eq!([0, 1].map(beside_stolen_cpu), [0b11100, 0]);
}

#[test]
fn a_queue_is_named_only_if_it_was_on_the_way_at_the_time() {
    let explain = |viewers_ms| {
        let machines =
            vec![machine(0, 1500, 300), machine(2, 1100, viewers_ms), machine(9, 1100, 300)];
        explain_on(machines, Vec::new(), 1100)
    };
    assert_eq!(explain(180).delays, ["the network of host-2 held a ping for 180 ms"]);
    assert_eq!(explain(180).network_queue_ms, 180.0);
    assert!(explain(3).delays.is_empty());
}
