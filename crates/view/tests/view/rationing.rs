//! Crowds and budgets: sets stay exact, and updates are no later than promised.

use meridian_protocol::frame::Set;
use meridian_view::HeldSet;
use meridian_world::{Object, ObjectId, Offset, Place, Stamp};

use crate::stage::{AVATAR, Client, Stage, east};

const TICKS_PER_S: usize = 10;

/// A crowd in which everyone changes ten times a second, watched by one of them.
struct Crowd {
    stage: Stage,
    client: Client,
    size: u64,
    place: fn(id: u64, tick: u64) -> Place,
    tick: u64,
    /// So many count as the nearest.
    nearest: usize,
    /// So many steps are lost in each tick.
    lost: u32,
}

/// The worst of a few seconds. Ages are in ticks, which are also versions.
#[derive(Debug, Default)]
struct Figures {
    nearest_age: u64,
    age: u64,
    bytes_per_s: usize,
}

impl Crowd {
    /// Plays long enough for the login to be paid for.
    fn new(size: u64, budget_bytes_per_s: u32, place: fn(u64, u64) -> Place) -> Self {
        let mut stage = Stage::new();
        let mut client = stage.connect(AVATAR, 0, Set::default());
        client.viewer.set_budget(budget_bytes_per_s);
        let mut crowd = Self { stage, client, size, place, tick: 0, nearest: 200, lost: 0 };
        crowd.play(4, size);
        crowd
    }

    fn play(&mut self, seconds: usize, movers: u64) -> Figures {
        self.play_ticks(seconds * TICKS_PER_S, movers)
    }

    fn play_ticks(&mut self, ticks: usize, movers: u64) -> Figures {
        let mut figures = Figures::default();
        for _ in 0..ticks {
            self.tick += 1;
            (1..=movers).for_each(|id| self.stage.put(id, (self.place)(id, self.tick)));
            self.stage.view.lose_steps(self.lost);
            (0..4).for_each(|_| self.stage.step([]));
            self.stage.step([&mut self.client]);
            figures.bytes_per_s += self.client.written.bytes * TICKS_PER_S / ticks;

            let from = (self.place)(AVATAR, self.tick);
            let distance = |object: &Object| object.pose.place.distance_squared(from);
            let mut visible = self.stage.visible(&self.client);
            assert_eq!(visible.len(), self.client.set.len());
            let nearest = distance(
                visible.select_nth_unstable_by_key(self.nearest, |object| distance(object)).1,
            );
            for object in visible {
                let age = object.version.0 - self.client.set.get(object.id).unwrap().version.0;
                figures.age = figures.age.max(age);
                figures.nearest_age =
                    figures.nearest_age.max(age * u64::from(distance(object) < nearest));
            }
        }
        figures
    }
}

/// A number below `limit` that depends on nothing but `id` and `salt`.
fn scatter(id: u64, salt: u64, limit: u64) -> u32 {
    ((id * 3 + salt).pow(2).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32).rem_euclid(limit) as u32
}

/// The viewer steps to and fro over a cell's edge, so its list is new at every tick.
fn field(id: u64, tick: u64) -> Place {
    let sway = (id + tick) as u32 % 2 * 150;
    match id {
        AVATAR => Place::new((8 << 16) - 75 + sway, 512_000, 0),
        _ => {
            Place::new(480_000 + scatter(id, 0, 80_000) + sway, 480_000 + scatter(id, 1, 60_000), 0)
        }
    }
}

fn tower(id: u64, tick: u64) -> Place {
    Place { z: scatter(id, 0, 80_000) + tick as u32 * 100, ..east(0) }
}

fn spot(id: u64, tick: u64) -> Place {
    Place { y: 512_000 + tick as u32 * u32::from(id <= 50), ..east(0) }
}

#[test]
fn a_viewer_that_is_not_quite_crowded_is_wholly_fresh() {
    let mut crowd = Crowd::new(1_500, 0, field);
    let figures = crowd.play(3, crowd.size);
    assert!(figures.age == 0 && figures.bytes_per_s < 200_000, "{figures:?}");
    assert!(!crowd.client.viewer.is_throttled());
}

#[test]
fn a_crowded_viewer_gets_its_nearest_at_once_and_the_rest_in_turn() {
    for (size, place, promised_ticks) in [
        (4_000, field as fn(_, _) -> _, 20),
        (4_000, tower, 20),
        (4_000, spot, 20),
        (30_000, field, 40),
    ] {
        let mut crowd = Crowd::new(size, 0, place);
        let figures = crowd.play(5, size);
        assert!(figures.nearest_age == 0 && figures.age <= promised_ticks - 3, "{figures:?}");
        assert!(figures.bytes_per_s < 170_000, "{figures:?}");
        assert!(crowd.client.viewer.is_throttled());
    }
}

#[test]
fn a_crowds_distant_objects_keep_their_pace_while_its_turns_are_somewhat_late() {
    for lost in [1, 3] {
        let mut crowd = Crowd { lost, ..Crowd::new(4_000, 0, tower) };
        crowd.play(2, crowd.size);
        let figures = crowd.play(5, crowd.size);
        let age_ms = figures.age * u64::from(5 + lost) * 20;
        assert!(figures.nearest_age == 0 && age_ms <= 1_700, "{figures:?}");
    }
}

#[test]
fn beyond_three_ticks_a_crowds_turn_sends_no_more_however_late_it_is_and_always_has_the_nearest() {
    for is_overloaded in [false, true] {
        let frame_bytes = [10, 30, 100].map(|lost| {
            let mut crowd = Crowd { lost, ..Crowd::new(4_000, 0, tower) };
            crowd.stage.view.set_overloaded(is_overloaded);
            crowd.play(2, crowd.size);
            let figures = crowd.play(5, crowd.size);
            assert_eq!(figures.nearest_age, 0);
            figures.bytes_per_s / TICKS_PER_S
        });
        assert!(frame_bytes.iter().all(|it| 10 * it < 11 * frame_bytes[0]), "{frame_bytes:?}");
    }
}

#[test]
fn turns_that_are_somewhat_late_do_not_make_a_viewer_crowded() {
    let mut crowd = Crowd::new(2_000, 0, tower);
    crowd.play(5, 1_400);
    crowd.lost = 2;
    assert_eq!(crowd.play(4, 2_000).age, 0);
}

#[test]
fn outside_a_crowd_an_overloaded_server_sends_distant_objects_within_2_s_however_late_its_turns_are()
 {
    for lost in [0, 10, 45] {
        let mut crowd = Crowd { lost, ..Crowd::new(1_000, 0, tower) };
        crowd.stage.view.set_overloaded(true);
        let figures = crowd.play(4, crowd.size);
        let age_ms = figures.age * u64::from(5 + lost) * 20;
        assert!(figures.nearest_age == 0 && (1..=1_500).contains(&age_ms), "{figures:?}");
    }
}

#[test]
fn with_less_detail_all_but_the_nearest_50_come_twice_a_second_until_the_viewer_wants_more() {
    let mut crowd = Crowd { nearest: 50, ..Crowd::new(600, 0, tower) };
    for packs in [false, true] {
        crowd.client.viewer.set_packs(packs);
        let [full, less] = [false, true].map(|is_wanted| {
            crowd.client.viewer.set_less_detail(is_wanted);
            crowd.play(2, crowd.size);
            crowd.play(2, crowd.size)
        });
        assert_eq!((full.age, less.age, less.nearest_age), (0, 4, 0));
        assert!(3 * less.bytes_per_s < 2 * full.bytes_per_s, "{less:?} {full:?}");
        assert!(!crowd.client.viewer.is_throttled());
    }
}

#[test]
fn when_a_huge_crowd_thins_the_rest_are_at_once_no_older_than_two_seconds() {
    let mut crowd = Crowd::new(40_000, 0, field);
    assert!(crowd.play(2, crowd.size).age > 20);
    (4_001..=40_000).for_each(|id| crowd.stage.remove(id));
    crowd.play_ticks(2, 4_000);
    assert!(crowd.play(2, 4_000).age <= 17);
}

#[test]
fn after_a_failure_distant_objects_wait_less_for_a_while_and_the_budget_is_kept() {
    let mut crowd = Crowd::new(4_000, 0, field);
    crowd.stage.view.expect_late_changes();
    crowd.play(1, crowd.size);
    let hurried = crowd.play(1, crowd.size);
    assert!(hurried.age <= 7 && hurried.bytes_per_s < 200_000, "{hurried:?}");
    assert!(crowd.play(3, crowd.size).age > 12);
}

#[test]
fn soon_after_an_outage_even_a_tiny_budget_catches_up() {
    for has_outage in [false, true] {
        let mut crowd = Crowd::new(600, 2_000, field);
        if has_outage {
            crowd.stage.view.note_outage();
        }
        crowd.play(1, crowd.size);
        crowd.play(2, 1);
        assert_eq!(crowd.play_ticks(1, 1).age == 0, has_outage);
    }
}

#[test]
fn changes_that_come_in_a_bunch_do_not_make_a_viewer_crowded() {
    let mut crowd = Crowd::new(3_500, 0, field);
    crowd.play(5, 1_400);
    for _ in 0..3 {
        assert_eq!(crowd.play_ticks(1, 3_500).age + crowd.play(2, 1_400).age, 0);
    }
}

#[test]
fn a_still_crowd_that_starts_to_move_is_rationed_as_soon_as_the_promise_allows() {
    let mut crowd = Crowd::new(4_000, 0, tower);
    crowd.play(5, 1);
    let ages = [(); 4].map(|()| crowd.play_ticks(1, crowd.size).age);
    assert_eq!(ages, [0, 0, 0, 1]);
}

#[test]
fn a_near_list_of_thousands_is_emptied_at_once_when_its_viewer_becomes_crowded() {
    let mut crowd = Crowd::new(7_000, 0, tower);
    crowd.client.viewer.set_packs(true);
    crowd.play(5, 1);
    // Too few for a crowd, so they join the list.
    for first in [1, 2_001, 4_001] {
        (first..first + 2_000).for_each(|id| crowd.stage.put(id, tower(id, crowd.tick + 1)));
        crowd.play_ticks(1, 1);
    }
    crowd.play_ticks(1, crowd.size);
    assert!(!crowd.client.viewer.is_throttled());
    assert_eq!(crowd.play_ticks(1, crowd.size).nearest_age, 0);
    let written = crowd.client.written;
    assert!(
        crowd.client.viewer.is_throttled() && written.bytes < 10 * written.updates,
        "{written:?}"
    );
}

#[test]
fn a_crowded_viewer_is_rationed_from_its_first_frames_in_another_view() {
    let mut crowd = Crowd::new(4_000, 0, tower);
    let held = crowd.stage.export(&crowd.client);
    let old = crowd.stage.open(&mut crowd.client, &held);
    crowd.stage.view.remove_viewer(old);
    crowd.play_ticks(1, crowd.size);
    for _ in 0..30 {
        let figures = crowd.play_ticks(1, crowd.size);
        assert!(crowd.client.written.updates < 1_000);
        assert!(figures.nearest_age == 0 && figures.age <= 17, "{figures:?}");
    }
}

impl Crowd {
    /// Opens another view from a `Watch`, whose floor is so old.
    fn reconnect(&mut self, age_ms: u64) {
        let Self { stage, client, .. } = self;
        let held = HeldSet::claimed(client.floor, client.set.renumber());
        let held = HeldSet { was_crowded: client.viewer.is_crowded(), ..held };
        stage.view.set_clock(Stamp(client.floor.0 + 1_000 * age_ms));
        let old = stage.open(client, &held);
        stage.view.remove_viewer(old);
        self.play_ticks(1, self.size);
    }
}

#[test]
fn a_crowded_viewer_that_reconnects_is_rationed_from_its_first_frames() {
    let mut crowd = Crowd::new(4_000, 0, tower);
    crowd.reconnect(2_000);
    for _ in 0..30 {
        let figures = crowd.play_ticks(1, crowd.size);
        assert!(crowd.client.written.updates < 1_000);
        assert!(figures.nearest_age == 0 && figures.age <= 17, "{figures:?}");
    }
}

#[test]
fn a_floor_that_is_three_seconds_old_rations_nothing() {
    let mut crowd = Crowd::new(4_000, 0, tower);
    crowd.reconnect(3_000);
    assert_eq!(crowd.play(1, 1_000).age, 0);
}

#[test]
fn reconnecting_again_and_again_keeps_nobody_rationed_once_the_crowd_has_thinned() {
    let mut crowd = Crowd::new(4_000, 0, tower);
    crowd.size = 1_000;
    (0..4).for_each(|_| crowd.reconnect(0));
    assert_eq!(crowd.play(1, crowd.size).age, 0);
}

#[test]
fn a_distant_giant_is_updated_more_often_than_a_nearer_walker() {
    let mut crowd =
        Crowd::new(
            4_000,
            0,
            |id, tick| if id == 2 { east(400 + tick as i32 % 2) } else { field(id, tick) },
        );
    crowd.stage.edit(2, |giant| giant.pose.size_mm = 400_000);
    crowd.play(2, crowd.size);
    for _ in 0..3 {
        crowd.play(1, crowd.size);
        let giant = &crowd.stage.live[&2].1;
        assert!(giant.version.0 - crowd.client.set.get(giant.id).unwrap().version.0 < 4);
    }
}

impl Crowd {
    fn set_featured(&mut self, id: u64, is_featured: bool) {
        self.stage.edit(id, |it| it.data.edit_extras(|it| it.is_featured = is_featured));
    }

    fn is_fresh(&self, id: u64) -> bool {
        self.client.set.get(ObjectId(id)).map(|it| it.version) == Some(self.stage.versions[&id])
    }
}

#[test]
fn the_nearest_64_featured_objects_come_in_every_frame_for_as_long_as_they_are_featured() {
    for (size, has_less_detail, count) in
        [(2_500, false, 20), (2_500, false, 150), (600, true, 150)]
    {
        let mut crowd = Crowd::new(size, 0, tower);
        crowd.client.viewer.set_packs(true);
        crowd.client.viewer.set_less_detail(has_less_detail);
        let mut ids = Vec::from_iter(1..=size);
        ids.sort_by_key(|&id| tower(id, 0).distance_squared(tower(AVATAR, 0)));
        let farthest = ids.split_off(ids.len() - count);
        for is_featured in [true, false] {
            farthest.iter().for_each(|&id| crowd.set_featured(id, is_featured));
            let mut always_fresh = farthest.clone();
            for _ in 0..5 {
                crowd.play_ticks(1, size);
                always_fresh.retain(|&id| crowd.is_fresh(id));
            }
            assert_eq!(always_fresh, farthest[..if is_featured { count.min(72) } else { 0 }]);
        }
    }
}

#[test]
fn so_does_what_a_featured_object_hangs_from() {
    const SINGER: u64 = 9_000;
    let mut crowd = Crowd::new(2_500, 0, tower);
    let distance = |&id: &u64| tower(id, 0).distance_squared(tower(AVATAR, 0));
    let float = (1..=crowd.size).max_by_key(distance).unwrap();
    crowd.stage.edit(SINGER, |it| {
        it.pose.place = Offset::new(0, 0, 0).into();
        it.data.edit_extras(|it| (it.parent, it.is_featured) = (Some(ObjectId(float)), true));
    });
    for tick in (crowd.tick..).skip(1).take(5) {
        let Crowd { stage, client, .. } = &mut crowd;
        (1..=2_500).for_each(|id| stage.put(id, tower(id, tick)));
        (0..4).for_each(|_| stage.step([]));
        crate::riders::step(stage, &mut client.viewer, &mut client.set);
        assert!(crowd.is_fresh(float) && crowd.client.viewer.is_throttled());
    }
}

#[test]
fn every_last_change_arrives_and_the_throttle_lifts() {
    let mut crowd = Crowd::new(4_000, 0, field);
    (2..4_000).for_each(|id| crowd.stage.edit(id, |object| object.data = b"last"[..].into()));
    crowd.play(2, 1);
    crowd.stage.assert_exact(&crowd.client);
    crowd.play(3, 1);
    assert!(!crowd.client.viewer.is_throttled());
}

#[test]
fn a_lower_budget_is_kept_and_stretches_the_limits_in_proportion() {
    for (size, stretch, promised_ms) in [(1_400, 4, 250), (600, 10, 250), (4_000, 5, 2_000)] {
        let mut crowd = Crowd::new(size, 200_000 / stretch as u32, field);
        let figures = crowd.play(20, size);
        assert!(figures.bytes_per_s as u64 <= 200_000 / stretch, "{figures:?}");
        assert!((figures.nearest_age + 2) * 100 <= 250 * stretch, "{figures:?}");
        assert!((figures.age + 2) * 100 <= promised_ms * stretch, "{figures:?}");
        assert!(crowd.client.viewer.is_throttled());
    }
}

#[test]
fn a_viewer_that_spends_its_budget_gets_distant_objects_sooner_and_keeps_within_it() {
    for (size, budget, most_ticks) in
        [(4_000, 200_000, 3), (12_000, 200_000, 8), (4_000, 50_000, 20)]
    {
        let mut crowd = Crowd::new(size, budget, field);
        let thrifty = crowd.play(3, size);
        crowd.client.viewer.set_spends_budget(true);
        crowd.play(8, size);
        let figures = crowd.play(5, size);
        assert!(thrifty.age >= 15 && figures.age <= most_ticks, "{thrifty:?} {figures:?}");
        let share = figures.bytes_per_s as f32 / budget as f32;
        assert!((0.9..=1.0).contains(&share) && figures.nearest_age == 0, "{figures:?}");
    }
}

#[test]
fn an_overloaded_server_spends_nothing_extra() {
    let mut crowd = Crowd::new(4_000, 0, field);
    crowd.client.viewer.set_spends_budget(true);
    crowd.stage.view.set_overloaded(true);
    assert!(crowd.play(3, crowd.size).bytes_per_s < 50_000);
}

#[test]
fn the_end_of_an_overload_brings_no_burst_and_the_promise_holds_again_in_three_seconds() {
    let mut crowd = Crowd::new(4_000, 0, tower);
    let usual = (0..16).map(|_| crowd.play_ticks(1, crowd.size).bytes_per_s).max().unwrap();
    crowd.stage.view.set_overloaded(true);
    assert!(crowd.play(7, crowd.size).age > 50);
    crowd.stage.view.set_overloaded(false);
    for _ in 0..30 {
        let figures = crowd.play_ticks(1, crowd.size);
        assert!(figures.bytes_per_s < 3 * usual, "{figures:?} against {usual}");
    }
    assert!(crowd.play(1, crowd.size).age <= 17);
}

#[test]
fn some_fifty_are_the_nearest_even_if_hundreds_stand_on_one_spot() {
    let mut crowd = Crowd::new(300, 0, |id, _| east(if id == AVATAR { 0 } else { 2 }));
    crowd.client.viewer.set_less_detail(true);
    crowd.play(2, crowd.size);
    for _ in 0..10 {
        crowd.play_ticks(1, crowd.size);
        let is_current = |it: &&Object| it.version == crowd.stage.versions[&it.id.0];
        assert!(crowd.client.set.iter().filter(is_current).count() >= 50);
    }
}

/// The most versions by which a viewer with a tick of two steps is behind, if so many `movers` all change at once.
fn lag_with_a_short_tick(budget_bytes_per_s: u32, movers: u64, ticks_per_move: usize) -> u64 {
    let mut stage = Stage::new();
    let mut client = stage.connect(AVATAR, 0, Set::default());
    client.viewer.set_budget(budget_bytes_per_s);
    client.viewer.set_steps_per_tick(2);
    let lags = (0..200).map(|round| {
        let place = |id| Place::new(500_000 + 100 * id as u32 + round % 2, 512_000, 0);
        (1..=movers).for_each(|id| stage.put(id, place(id)));
        for _ in 0..ticks_per_move {
            stage.step([]);
            stage.step([&mut client]);
        }
        let lag = |it: Object| it.version.0 - client.set.get(it.id).unwrap().version.0;
        stage.visible(&client).into_iter().map(|it| lag(it.clone())).max().unwrap()
    });
    // The login has been paid for by then.
    Vec::from_iter(lags)[100..].iter().copied().max().unwrap()
}

#[test]
fn a_short_tick_rations_nothing_that_the_budget_can_pay_for() {
    assert_eq!(lag_with_a_short_tick(8000, 100, 5), 0);
}

#[test]
fn a_turn_without_a_frame_costs_no_budget() {
    assert_eq!(lag_with_a_short_tick(1500, 10, 5), 0);
}
