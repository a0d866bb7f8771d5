//! One short, honest record, and the ways to corrupt it that the check must notice.

mod connections;
mod events;
mod groups;
mod layers;
mod leaps;
mod market;
mod tale;

use std::ops::Range;

use prost::Message;
use prost::encoding::encode_varint;

use super::report::Promise::{self, *};
use super::{Scope, check};
use crate::record::{Ending, Entry, Fault, Log, MS, Record};
use crate::wire::{
    self, Change, Close, Notice, Object, Place, Read, Reading, Scan, Scanned, Submit,
};
use crate::wire::{change::Verb, close::Reason, request::Kind};
use crate::world::World;

const AVATAR: u64 = 1;
const LAMP: u64 = 2;
const START_MS: u64 = 100_000;

/// A version, and where it stands on the x axis. All is 1 m in size, and so seen from under 50 m.
type At = (u64, u32);

#[derive(Clone, Copy)]
enum Told {
    Enter(At),
    Update(At),
    Leave,
    /// The viewer gets a new view, in which its avatar has position 0 and the lamp 1.
    Move,
    Stopped(u32),
    Drop,
    /// The lamp, at position 1, gets its handle back along with a state.
    Rebind(At),
}

/// An avatar stands at 0. A lamp is put down at 10 m, and moved to 20 m, 50 m and 30 m, a second apart.
struct Story {
    /// The lamp's changes: when, what, where to, and the answers.
    changes: Vec<(u64, Verb, u32, Vec<i64>)>,
    told: Vec<(u64, Told)>,
    /// What a read gets at 2.5 s.
    read: At,
    stored: Vec<At>,
    close: Option<Reason>,
    faults: Vec<Fault>,
    /// Whatever else is in the viewer's record.
    extras: Vec<(u64, Entry)>,
    /// When the viewer's server says nothing.
    silence_ms: Range<u64>,
    /// The viewer's and the writer's. The writer's session starts with its first change.
    round_trips_ms: [u64; 2],
    is_new_world: bool,
}

impl Story {
    fn honest() -> Self {
        Self {
            changes: vec![
                (1000, Verb::Create, 10_000, vec![1]),
                (2000, Verb::Update, 20_000, vec![2, 2]),
                (3000, Verb::Update, 50_000, vec![3]),
                (4000, Verb::Update, 30_000, vec![4]),
            ],
            told: vec![
                (1249, Told::Enter((1, 10_000))),
                (2249, Told::Update((2, 20_000))),
                (3249, Told::Leave),
                (4249, Told::Enter((4, 30_000))),
            ],
            read: (2, 20_000),
            stored: vec![(4, 30_000)],
            close: None,
            faults: vec![],
            extras: vec![],
            silence_ms: 0..0,
            round_trips_ms: [0, 0],
            is_new_world: false,
        }
    }

    fn writer(&self) -> Log {
        let mut entries = Vec::new();
        for (sequence, (at_ms, verb, x, outcomes)) in (1..).zip(&self.changes) {
            entries.push((*at_ms, submit(LAMP, *verb, *x)));
            entries.extend(outcomes.iter().map(|&outcome| (at_ms + 10, answer(sequence, outcome))));
        }
        let reading = Reading {
            request: 1,
            refusal: 0,
            object: Some(object(LAMP, self.read)),
            ..Reading::default()
        };
        let lamps = self.stored.iter().map(|&at| object(LAMP, at));
        let owned = lamps.chain([object(AVATAR, (1, 0))]).collect();
        let scans = vec![Scanned { request: 2, owned, ..Scanned::default() }];
        entries.extend([
            (2500, Entry::Scheduled(wire::encode(Kind::Read(Read { request: 1, id: LAMP })))),
            (2510, received(Notice { readings: vec![reading], ..Notice::default() }, &[])),
            (
                9000,
                Entry::Scheduled(wire::encode(Kind::Scan(Scan {
                    filter: None,
                    request: 2,
                    region: 0,
                    cut: None,
                }))),
            ),
            (9010, received(Notice { scans, ..Notice::default() }, &[])),
        ]);
        log(0, self.round_trips_ms[1], 0..0, entries)
    }

    fn viewer(&mut self) -> Log {
        let mut entries = vec![(0, submit(AVATAR, Verb::Login, 0)), (10, answer(1, 1))];
        entries.push((20, frame(AVATAR, Told::Enter((1, 0)))));
        entries.extend(self.told.iter().map(|&(at_ms, told)| (at_ms, frame(LAMP, told))));
        let close = self.close.map(|reason| Close { reason: reason.into(), ..Close::default() });
        entries.push((9000, received(Notice { close, ..Notice::default() }, &[])));
        entries.append(&mut self.extras);
        log(AVATAR, self.round_trips_ms[0], self.silence_ms.clone(), entries)
    }
}

fn at_us(at_ms: u64) -> u64 {
    (START_MS + at_ms) * MS
}

/// Adds signs of life, and puts all in order.
fn log(
    avatar: u64,
    round_trip_ms: u64,
    silence_ms: Range<u64>,
    mut entries: Vec<(u64, Entry)>,
) -> Log {
    let moments = (0..9000).step_by(200).filter(|at_ms| !silence_ms.contains(at_ms));
    entries.extend(moments.map(|at_ms| (at_ms, received(Notice::default(), &[]))));
    entries.sort_by_key(|entry| entry.0);
    entries.insert(0, (0, Entry::RoundTripUs(round_trip_ms * MS)));
    let entries = entries.into_iter().map(|(at_ms, entry)| (at_us(at_ms), entry)).collect();
    Log { avatar, entries, ending: Ending::Stayed, ended_us: at_us(9100), ..Log::default() }
}

fn object(id: u64, (version, x): At) -> Object {
    Object {
        id,
        version,
        place: Some(Place { x, y: 0, z: 0 }),
        size_mm: 1000,
        is_avatar: id == AVATAR,
        ..Object::default()
    }
}

fn submit(id: u64, verb: Verb, x: u32) -> Entry {
    let change =
        Change { place: object(id, (0, x)).place, size_mm: Some(1000), ..Change::new(verb, id) };
    Entry::Scheduled(wire::encode(Kind::Submit(Submit {
        changes: vec![change],
        ..Default::default()
    })))
}

fn answer(sequence: u64, outcome: i64) -> Entry {
    received(Notice { answered: vec![sequence], outcomes: vec![outcome], ..Notice::default() }, &[])
}

/// The id is its own handle.
fn frame(id: u64, told: Told) -> Entry {
    let varints = match told {
        Told::Move => vec![1, 0, 0, 0, 0, 0],
        Told::Stopped(region) => {
            return received(Notice { stopped_regions: vec![region], ..Notice::default() }, &[]);
        }
        Told::Drop => vec![1, 1, 1, 0, 0, 0, 0],
        Told::Rebind((version, x)) => {
            [&[1, 0, 0, 1, 4 + 1, id, version, x.into(), 0, 0, 1000][..], &[0; 8]].concat()
        }
        Told::Leave => vec![1, 0, 1, id, 0, 0, 0],
        Told::Update((version, x)) => vec![1, 0, 0, 0, 0, 1, 3, id, version, x.into(), 0],
        Told::Enter((version, x)) => {
            let rest = [2048 * u64::from(id == AVATAR), 0];
            [&[1, 0, 0, 0, 1, id, id, version, x.into(), 0, 0, 1000][..], &[0; 6], &rest].concat()
        }
    };
    let renumber = matches!(told, Told::Move);
    received(Notice { floor: "floor".into(), renumber, ..Notice::default() }, &varints)
}

fn received(notice: Notice, frame: &[u64]) -> Entry {
    let mut message = notice.encode_length_delimited_to_vec();
    frame.iter().for_each(|&varint| encode_varint(varint, &mut message));
    Entry::Received(message.into())
}

#[track_caller]
fn expect(broken: &[Promise], corrupt: impl FnOnce(&mut Story)) {
    let mut story = Story::honest();
    corrupt(&mut story);
    let record = record(vec![story.viewer(), story.writer()]);
    judge(broken, Record { is_new_world: story.is_new_world, faults: story.faults, ..record });
}

fn record(sessions: Vec<Log>) -> Record {
    Record {
        world: World { columns: 1, rows: 1, side_mm: 256_000, threshold: (2, 100), grace_us: 0 },
        is_new_world: false,
        started_us: at_us(0),
        settled_us: at_us(9000),
        sessions,
        faults: vec![],
        casualties: vec![],
    }
}

#[track_caller]
fn judge(broken: &[Promise], record: Record) {
    let report = check(&record, Scope { safety_only: false, witnesses: 10 });
    assert_eq!(report.broken_promises(), broken, "{report}");
}

fn fault_at(at_ms: i64) -> Fault {
    described_fault_at(at_ms, "a kill")
}

fn described_fault_at(at_ms: i64, what: &str) -> Fault {
    let at_s = (START_MS as i64 + at_ms) as f64 / 1000.0;
    format!("{at_s} {at_s} {what}").parse().unwrap()
}

#[test]
fn an_honest_record_passes_with_a_millisecond_to_spare() {
    expect(&[], |_| {});
}

#[test]
fn a_change_that_was_acknowledged_or_shown_must_be_stored() {
    expect(&[Lost, Diverged], |it| it.stored.clear());
    expect(&[Lost, Diverged, StaleRead], |it| it.stored = vec![(2, 20_000)]);
    expect(&[Lost, Diverged], |it| {
        it.changes[3].3.clear();
        it.stored = vec![(3, 50_000)];
        it.faults.push(fault_at(4200));
    });
}

#[test]
fn an_object_or_a_version_must_not_exist_twice() {
    expect(&[TwoOwners], |it| it.stored.push((4, 30_000)));
    expect(&[TwoOwners, Replayed], |it| it.changes.push((5000, Verb::Update, 1, vec![4])));
}

#[test]
fn a_retry_must_not_take_effect_again() {
    expect(&[Replayed], |it| it.changes[1].3 = vec![2, 3]);
    expect(&[Replayed], |it| {
        it.changes[3].3 = vec![5];
        it.changes[3].1 = Verb::Create;
        (it.told[3].1, it.stored) = (Told::Enter((5, 30_000)), vec![(5, 30_000)]);
    });
}

#[test]
fn versions_must_not_go_back_even_after_a_leave() {
    expect(&[Order, Stale], |it| {
        it.told.splice(3..3, [(4010, Told::Enter((1, 10_000))), (4020, Told::Leave)]);
    });
}

#[test]
fn a_deleted_object_must_not_come_back_as_it_was() {
    expect(&[Order, Stale], |it| {
        (it.changes[2].1, it.changes[3].1) = (Verb::Delete, Verb::Create);
        it.told.splice(3..3, [(4010, Told::Enter((2, 20_000))), (4020, Told::Leave)]);
    });
}

#[test]
fn an_acknowledged_deletion_stands_even_in_a_fault() {
    expect(&[Order], |it| {
        (it.changes[2].1, it.changes[3].1) = (Verb::Delete, Verb::Create);
        it.told.splice(3..3, [(4010, Told::Enter((2, 20_000))), (4020, Told::Leave)]);
        it.faults.push(fault_at(2900));
    });
}

#[test]
fn an_object_enters_is_updated_and_leaves_in_that_order() {
    expect(&[Stream], |it| it.told[1].1 = Told::Enter((2, 20_000)));
    expect(&[Stream], |it| it.told[3].1 = Told::Update((4, 30_000)));
    expect(&[Stream], |it| it.told[3].1 = Told::Leave);
}

#[test]
fn a_state_must_be_exact_and_on_the_threshold_is_invisible() {
    expect(&[WrongState], |it| it.told[1].1 = Told::Update((2, 20_001)));
    expect(&[WrongState], |it| it.told.insert(2, (3100, Told::Update((3, 50_000)))));
}

#[test]
fn the_set_must_end_up_exact() {
    expect(&[Diverged, Late], |it| it.told.truncate(3));
}

#[test]
fn a_read_must_be_fresh() {
    expect(&[StaleRead], |it| it.read = (1, 10_000));
}

#[test]
fn a_refusal_or_a_close_must_be_deserved() {
    expect(&[WrongAnswer], |it| it.changes.push((5000, Verb::Update, 1, vec![-5])));
    expect(&[Refused], |it| it.changes.push((5000, Verb::Update, 1, vec![-9])));
    expect(&[Refused], |it| it.changes.push((5000, Verb::Update, 30_000, vec![])));
    expect(&[WrongClose], |it| it.close = Some(Reason::Superseded));
}

#[test]
fn a_millisecond_over_the_deadline_is_late() {
    expect(&[Late], |it| it.told[0].0 = 1251);
    expect(&[Stale], |it| it.told[1].0 = 2251);
    expect(&[Leaked, Stale], |it| it.told[2].0 = 3251);
}

#[test]
fn half_the_excess_over_120_ms_is_added_for_the_viewer_and_half_for_the_writer() {
    for (round_trips_ms, deadline_ms) in [([120, 120], 250), ([200, 0], 290), ([200, 140], 300)] {
        for (index, at_ms, broken) in
            [(1, 2000, &[Stale][..]), (2, 3000, &[Leaked, Stale]), (3, 4000, &[Late])]
        {
            for (over_ms, broken) in [(-1, &[][..]), (1, broken)] {
                expect(broken, |it| {
                    it.round_trips_ms = round_trips_ms;
                    it.told[index].0 = (at_ms + deadline_ms + over_ms) as u64;
                });
            }
        }
    }
}

#[test]
fn a_first_change_counts_from_three_round_trips_later() {
    expect(&[], |it| (it.round_trips_ms, it.told[0].0) = ([0, 100], 1549));
    expect(&[Late], |it| (it.round_trips_ms, it.told[0].0) = ([0, 100], 1551));
}

#[test]
fn a_login_has_a_second_and_five_times_the_excess() {
    expect(&[], |it| (it.round_trips_ms, it.told[0].0) = ([200, 0], 1399));
    expect(&[Late], |it| (it.round_trips_ms, it.told[0].0) = ([200, 0], 1401));
}

#[test]
fn a_flicker_is_late_too_and_a_fault_excuses_only_that() {
    for (faults, broken) in [(vec![], &[Flicker, Late][..]), (vec![fault_at(2500)], &[Flicker])] {
        expect(broken, |it| {
            it.told.splice(2..2, [(2600, Told::Leave), (2601, Told::Enter((2, 20_000)))]);
            it.faults = faults;
        });
    }
}

#[test]
fn a_new_server_may_not_drop_what_is_in_sight_even_for_a_stopped_region() {
    for fault_ms in [-2000, -1000] {
        for before in [
            [Told::Move, Told::Stopped(0)],
            [Told::Move, Told::Stopped(1)],
            [Told::Stopped(0), Told::Move],
        ] {
            expect(&[Flicker], |it| {
                let told = before.into_iter().chain([Told::Drop, Told::Enter((2, 20_000))]);
                it.told.splice(2..2, (2600..).zip(told));
                it.faults.push(fault_at(fault_ms));
            });
        }
    }
}

#[test]
fn even_in_a_fault_it_may_not_drop_what_has_just_come_into_sight() {
    expect(&[Flicker], |it| {
        it.told.splice(1..1, (1300..).zip([Told::Move, Told::Drop, Told::Enter((1, 10_000))]));
        it.faults.push(fault_at(1000));
    });
}

#[test]
fn a_version_that_has_yet_to_be_written_is_no_cause_for_a_leave() {
    expect(&[], |it| (it.told[2].0, it.faults) = (3001, vec![fault_at(2500)]));
    expect(&[Flicker], |it| (it.told[2].0, it.faults) = (2999, vec![fault_at(2500)]));
}

#[test]
fn an_update_must_not_repeat_the_version_held() {
    expect(&[Order], |it| it.told.insert(2, (2600, Told::Update((2, 20_000)))));
}

#[test]
fn a_rebind_may_repeat_the_version_held_but_not_alter_it_or_go_back() {
    for (state, broken) in
        [((2, 20_000), &[][..]), ((2, 20_001), &[WrongState]), ((1, 10_000), &[Order, Stale])]
    {
        expect(broken, |it| {
            it.told.splice(2..2, [(2600, Told::Move), (2601, Told::Rebind(state))]);
        });
    }
}

#[test]
fn no_region_is_called_stopped_without_a_fault() {
    expect(&[Refused], |it| it.told.push((5000, Told::Stopped(0))));
}

#[test]
fn a_fault_excuses_five_seconds_of_lateness_and_nothing_else() {
    expect(&[], |it| (it.told[0].0, it.faults) = (1999, vec![fault_at(-3000)]));
    expect(&[Late], |it| (it.told[0].0, it.faults) = (2001, vec![fault_at(-3000)]));
    expect(&[StaleRead], |it| (it.read, it.faults) = ((1, 10_000), vec![fault_at(2000)]));
}

#[test]
fn a_first_creation_in_an_old_world_may_skip_versions_but_one_soon_after_a_deletion_may_not() {
    let start_at_41 = |it: &mut Story| {
        it.changes.iter_mut().flat_map(|change| &mut change.3).for_each(|version| *version += 40);
        for (_, told) in &mut it.told {
            if let Told::Enter((version, _)) | Told::Update((version, _)) = told {
                *version += 40;
            }
        }
        (it.read.0, it.stored[0].0) = (42, 44);
    };
    expect(&[], start_at_41);
    expect(&[Replayed], |it| {
        start_at_41(it);
        it.is_new_world = true;
    });
    expect(&[WrongState, Stale], |it| {
        start_at_41(it);
        it.told[0].1 = Told::Enter((40, 10_000));
    });
    expect(&[Replayed], |it| {
        (it.changes[2].1, it.changes[3].1, it.changes[3].3) = (Verb::Delete, Verb::Create, vec![6]);
        (it.told[3].1, it.stored) = (Told::Enter((6, 30_000)), vec![(6, 30_000)]);
    });
}

#[test]
fn a_creation_may_skip_versions_once_the_retry_limit_has_passed() {
    expect(&[], |it| {
        it.changes[2].1 = Verb::Delete;
        it.changes[3] = (603_000, Verb::Create, 60_000, vec![9]);
        it.changes.push((603_100, Verb::Delete, 0, vec![10]));
        it.told.pop();
        it.stored.clear();
        it.faults.push("109 800 a pause".parse().unwrap());
    });
}

#[test]
fn a_change_may_not_be_forgotten_before_the_retry_limit_even_in_a_fault() {
    let forgotten = -(wire::Refusal::Forgotten as i64);
    expect(&[Replayed], |it| it.changes[1].3 = vec![2, forgotten]);
    expect(&[WrongAnswer], |it| {
        it.changes.push((5000, Verb::Update, 1, vec![forgotten]));
        it.faults.push(fault_at(4900));
    });
}
