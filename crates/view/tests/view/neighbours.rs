//! Viewers that share their work: whatever could part a client's predictors from its neighbourhood's.
//!
//! The stage checks that every state that is sent is the newest, so a predictor that had gone astray would show at once.

use meridian_feed::Scene;
use meridian_index::Instructions;
use meridian_protocol::frame::Set;
use meridian_view::{Scratch, Viewer};
use meridian_world::{Data, Place, Version};
use proptest::prelude::*;

use crate::{
    riders::step,
    stage::{Client, Stage},
};

/// The corner of four cells.
pub const CORNER_MM: u32 = 4 << 17;

/// Walkers around a corner of the grid. The first so many are viewers.
struct Square {
    stage: Stage,
    clients: Vec<Client>,
    walkers: u64,
    tick: u64,
    /// Where they start, as a multiple of a metre.
    side_m: u64,
    pace_mm: u64,
}

pub fn mix(numbers: [u64; 3]) -> u64 {
    numbers
        .into_iter()
        .fold(1, |all: u64, it| (all ^ all >> 29 ^ it).wrapping_mul(0x9E37_79B9_7F4A_7C15))
        >> 24
}

impl Square {
    fn new(viewers: u64, walkers: u64, side_m: u64, pace_mm: u64) -> Self {
        let mut stage = Stage::new();
        let clients = (1..=viewers).map(|id| stage.connect(id, 0, Set::default())).collect();
        Self { stage, clients, walkers, tick: 0, side_m, pace_mm }
    }

    /// Each walks in a straight line, with a little noise.
    fn place(&self, id: u64) -> Place {
        let [x, y] = [0, 1].map(|axis| {
            let start = mix([id, axis, 0]) % (1000 * self.side_m);
            let way = mix([id, axis, 1]) % (2 * self.pace_mm + 1) * self.tick
                + mix([id, axis, self.tick]) % 20;
            (u64::from(CORNER_MM) - 250 * self.side_m + start + way - self.pace_mm * self.tick)
                as u32
        });
        Place::new(x, y, 0)
    }

    fn walk(&mut self, moves: impl Fn(u64) -> bool) {
        self.tick += 1;
        (1..=self.walkers)
            .filter(|&id| moves(id))
            .for_each(|id| self.stage.put(id, self.place(id)));
    }

    /// Takes a step, in which those that are due and `may` have frames. Returns the numbers of those.
    fn step(&mut self, may: impl Fn(u64) -> bool) -> Vec<usize> {
        let is_served =
            |it: &Client| self.stage.view.is_due(&it.viewer) && may(it.viewer.avatar().0);
        let served =
            Vec::from_iter((0..self.clients.len()).filter(|&at| is_served(&self.clients[at])));
        let clients = self.clients.iter_mut().enumerate().filter(|(at, _)| served.contains(at));
        self.stage.step(clients.map(|(_, client)| client));
        served
    }

    /// Plays so many ticks. Returns the bytes an update for the clients that read packed frames.
    fn play(&mut self, ticks: u64, may: impl Fn(u64, u64) -> bool) -> f64 {
        let (mut bytes, mut updates) = (0, 0);
        for _ in 0..ticks {
            self.walk(|_| true);
            let tick = self.tick;
            for _ in 0..5 {
                for at in self.step(|id| may(id, tick)).into_iter().filter(|at| at % 4 != 0) {
                    let written = self.clients[at].written;
                    (bytes, updates) =
                        (bytes + written.bytes, updates + written.updates + written.enters);
                }
            }
            self.stage.view.check_invariants();
        }
        bytes as f64 / updates as f64
    }

    /// Once nothing moves, every client must come to have the newest of all that it sees.
    fn settle(&mut self) {
        self.clients.iter_mut().for_each(|client| client.viewer.set_budget(0));
        (0..120).for_each(|_| _ = self.step(|_| true));
        self.clients.iter().for_each(|client| self.stage.assert_exact(client));
    }
}

#[test]
fn rows_stay_exact_when_a_still_crowd_starts_to_move_and_some_of_it_has_new_data() {
    let mut square = Square::new(200, 1400, 30, 50);
    square.walk(|_| true);
    for round in 0..2 {
        square.settle();
        for tick in 0..3 {
            square.walk(|_| true);
            for id in (201..1400).filter(|id| id % 20 == tick) {
                square.stage.edit(id, |it| it.data = Data::from(&[round][..]));
            }
            (0..5).for_each(|_| _ = square.step(|_| true));
            square.stage.view.check_invariants();
            square.clients.iter().for_each(|client| square.stage.assert_exact(client));
        }
    }
}

#[test]
fn an_update_takes_a_third_of_the_bytes_while_viewers_change_rows_and_cells() {
    let mut square = Square::new(200, 300, 60, 150);
    square.play(10, |_, _| true);
    let bytes = square.play(50, |_, _| true);
    assert!(bytes < 2.6, "{bytes}");
    square.settle();
}

#[test]
fn a_viewer_that_misses_every_other_turn_pays_no_more_than_for_plain_records() {
    let mut square = Square::new(8, 200, 20, 0);
    let may = |id, tick| id != 2 || tick % 2 == 0;
    square.play(10, may);
    for _ in 0..10 {
        square.play(2, may);
        let written = square.clients[1].written;
        assert!(written.bytes <= 7 * written.updates + 20, "{written:?}");
    }
    square.settle();
}

#[test]
fn a_late_step_that_serves_everyone_at_once_empties_no_list() {
    let mut square = Square::new(40, 200, 60, 0);
    square.play(20, |_, _| true);
    square.play(1, |_, _| false);
    let bytes = square.play(3, |_, _| true);
    assert!(bytes < 3.5, "{bytes}");
}

#[test]
fn a_crowds_distant_objects_come_by_lists_too_and_in_time_as_viewers_cross_cells() {
    let mut square = Square::new(8, 2_500, 30, 100);
    square.play(60, |_, _| true);
    for _ in 0..3 {
        let bytes = square.play(16, |_, _| true);
        assert!(bytes < 6.0, "{bytes}");
        for client in &square.clients {
            let age =
                |it: &meridian_world::Object| square.stage.versions[&it.id.0].0 - it.version.0;
            assert!(client.viewer.is_throttled() && client.set.iter().map(age).max() <= Some(17));
        }
    }
    square.settle();
}

/// The first row of a district to need a distant object's insertion leaves it for the others.
#[test]
fn rows_that_share_insertions_are_sent_the_newest_states_with_any_instructions() {
    let bytes = [Instructions::Portable, Instructions::Avx2, Instructions::Avx512].map(|it| {
        it.set_as_limit();
        // It is wider than a cell, so a district has several rows.
        let mut square = Square::new(40, 4_000, 130, 150);
        let bytes = square.play(50, |_, _| true);
        assert!(square.clients.iter().any(|client| client.viewer.is_throttled()));
        square.settle();
        bytes
    });
    assert!(bytes.iter().all(|it| (it / bytes[0] - 1.0).abs() < 0.01), "{bytes:?}");
}

#[test]
fn a_version_that_a_forced_recovery_gives_another_place_reaches_those_that_have_it_in_a_list() {
    for back in [0, 3] {
        let mut square = Square::new(3, 5, 10, 100);
        square.play(10, |_, _| true);
        square.stage.tick_clock();
        let Stage { view, live, source, versions, .. } = &mut square.stage;
        let (key, object) = live.get_mut(&5).unwrap();
        (object.version, object.pose.place.z) = (Version(object.version.0 - back), 777);
        view.update(*key, object.version, &object.pose, None, *source);
        versions.insert(5, object.version);
        square.clients.iter_mut().for_each(|client| _ = client.reached.remove(&5));
        (0..5).for_each(|_| _ = square.step(|_| true));
        square.clients.iter().for_each(|client| square.stage.assert_exact(client));
        square.play(5, |_, _| true);
        square.settle();
    }
}

#[test]
fn no_list_speaks_of_an_object_that_comes_back_in_a_later_frame_of_a_run() {
    let mut square = Square::new(1, 2_500, 30, 10);
    square.clients[0].viewer.set_packs(true);
    square.play(70, |_, _| true);
    for threshold in ["0.5", ""] {
        let threshold = threshold.parse().ok();
        square.stage.edit(1, |it| it.data.edit_extras(|it| it.settings.threshold = threshold));
        square.walk(|_| true);
        // The stage's own checks know of no settings.
        let Square { stage, clients, .. } = &mut square;
        for _ in 0..4 {
            stage.view.step(&mut []);
        }
        let Client { viewer, set, .. } = &mut clients[0];
        step(stage, viewer, set);
        assert_eq!(set.len() < 1_000, threshold.is_some());
    }
}

/// Every frame of a busy square, with each step's rows written in turn or else each on a thread of its own.
fn frames_of_a_square(has_threads: bool) -> Vec<Vec<u8>> {
    let (mut square, mut frames) = (Square::new(400, 450, 40, 300), Vec::new());
    for step in 0..60 {
        if step % 5 == 0 {
            square.walk(|id| id <= 400 || (id + step / 20).is_multiple_of(3));
        }
        let (view, viewers) = (&mut square.stage.view, square.clients.iter_mut());
        let mut due = Vec::from_iter(viewers.map(|it| &mut it.viewer).filter(|it| view.is_due(it)));
        view.step(&mut due);
        due.sort_by_key(|it| it.neighbourhood());
        let write = |row: &mut [&mut Viewer]| {
            let mut out = Vec::new();
            view.write_frames(
                row,
                (&mut Scratch::default(), &mut out),
                |_: &mut _, _, _: &mut _, _: &mut _| {},
            );
            out
        };
        let rows = due.chunk_by_mut(|one, next| one.is_with(next));
        if has_threads {
            std::thread::scope(|scope| {
                let threads = Vec::from_iter(rows.rev().map(|row| scope.spawn(|| write(row))));
                frames.extend(threads.into_iter().rev().map(|it| it.join().unwrap()));
            });
        } else {
            frames.extend(rows.map(write));
        }
    }
    frames
}

#[test]
fn rows_that_share_predictors_get_the_same_frames_on_any_threads_and_in_any_order() {
    assert!(frames_of_a_square(true) == frames_of_a_square(false));
}

/// Has a little of everything happen to the objects and the viewers, by the luck of `seed`.
fn upset(square: &mut Square, seed: u64) {
    let (tick, viewers) = (square.tick, square.clients.len() as u64);
    let draw = |what: u64, of: u64| mix([seed, tick, what]) % of;
    let thing = |what| viewers + 1 + draw(what, square.walkers - viewers);
    let [deleted, edited, resized, reinserted] = [0, 1, 2, 3].map(thing);
    let Square { stage, clients, .. } = square;
    stage.tick_clock();
    stage.remove(deleted);
    stage.edit(edited, |it| it.data = tick.to_le_bytes()[..].into());
    stage.edit(resized, |it| it.pose.size_mm = 100 + draw(4, 3_000) as u32);
    stage.reinsert(reinserted);
    let client = &mut clients[draw(5, viewers) as usize];
    match draw(6, 8) {
        0 => client.viewer.set_budget([0, 0, 2_000, 9_000][draw(7, 4) as usize]),
        1 => client.viewer.set_steps_per_tick(2 + draw(7, 4) as u32),
        2 => client.viewer.hurry(),
        3 => {
            let held = stage.export(client);
            let old = stage.open(client, &held);
            stage.view.remove_viewer(old);
        }
        _ => {}
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    #[test]
    fn nothing_parts_a_clients_predictors_from_its_neighbourhoods(
        seed: u64,
        (viewers, walkers) in prop_oneof![Just((5, 60)), Just((130, 160)), Just((4, 2_600))],
        pace_mm in prop_oneof![Just(0), Just(150), Just(700)],
    ) {
        let mut square = Square::new(viewers, walkers, 40, pace_mm);
        square.play(1, |_, _| true);
        for _ in 0..70 {
            let tick = square.tick;
            square.walk(|id| id <= viewers || !mix([seed, id, tick / 16]).is_multiple_of(8));
            upset(&mut square, seed);
            for step in 0..5 {
                for at in square.step(|id| !mix([seed ^ id, tick, step / 3]).is_multiple_of(16)) {
                    let client = &square.clients[at];
                    if (at as u64 + tick).is_multiple_of(16) && !client.viewer.is_throttled() {
                        square.stage.assert_exact(client);
                    }
                }
            }
            square.stage.view.check_invariants();
        }
        square.settle();
    }
}
