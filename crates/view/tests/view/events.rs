//! Who is sent which events, and that nobody is sent one twice.

use meridian_feed::{Observation, Scene};
use meridian_protocol::frame::{Event, Set};
use meridian_region::Emitted;
use meridian_view::HeldSet;
use meridian_world::{Bounds, Layer, ObjectId, Offset, Place, RegionId, Stamp};

use crate::{
    stage::{AVATAR, Client, Stage, digest_of, east},
    subscriptions::subscribe,
};

const BELL: u64 = 2;

/// An avatar, and a bell 10 m away that it has in its set.
fn scene() -> (Stage, Client) {
    let mut stage = Stage::new();
    furnish(&mut stage);
    let mut client = stage.connect(AVATAR, 0, Set::default());
    stage.step([&mut client]);
    (stage, client)
}

fn furnish(stage: &mut Stage) {
    stage.put(AVATAR, east(0));
    stage.put(BELL, east(10));
}

/// An event of `id` as it is now, whose payload is `bytes` times its stamp's lowest byte.
fn event(stage: &Stage, id: u64, stamp: u64, bytes: usize) -> Emitted {
    Emitted { payload: vec![stamp as u8; bytes][..].into(), ..stage.emission(id, stamp, None) }
}

fn ring(stage: &mut Stage, stamp: u64) {
    stage.view.hear(ObjectId(BELL), event(stage, BELL, stamp, 1), false);
}

fn heard(client: &Client) -> Vec<u8> {
    client.heard.iter().map(|(_, payload)| payload[0]).collect()
}

#[test]
fn a_copy_and_an_event_that_was_overtaken_are_left_out() {
    let (mut stage, mut client) = scene();
    [10, 10, 12, 11].into_iter().for_each(|stamp| ring(&mut stage, stamp));
    // By the last of these steps the mirror has forgotten them all.
    for _ in 0..60 {
        stage.step([&mut client]);
    }
    [12, 13].into_iter().for_each(|stamp| ring(&mut stage, stamp));
    stage.step([&mut client]);
    assert_eq!(heard(&client), [10, 12, 13]);
}

#[test]
fn a_radius_includes_its_edge() {
    let (mut stage, mut client) = scene();
    for (stamp, radius_mm) in [(10, 9_999), (11, 10_000)] {
        let event = Emitted { radius_mm: Some(radius_mm), ..event(&stage, BELL, stamp, 1) };
        stage.view.hear(ObjectId(BELL), event, false);
    }
    stage.step([&mut client]);
    assert_eq!(heard(&client), [11]);
}

#[test]
fn the_allowance_for_a_viewer_that_has_moved_is_exact_too() {
    let (mut stage, mut client) = scene();
    stage.put(AVATAR, east(1));
    // That is 9,000.6 mm from the avatar, which is allowed its metre and 10 mm for rounding.
    stage.put(BELL, Place { y: east(10).y + 100, ..east(10) });
    for (stamp, radius_mm) in [(10, 7_990), (11, 7_991)] {
        let event = Emitted { radius_mm: Some(radius_mm), ..event(&stage, BELL, stamp, 1) };
        stage.view.hear(ObjectId(BELL), event, false);
    }
    stage.put(BELL, east(2));
    stage.step([&mut client]);
    assert_eq!(heard(&client), [11]);
}

#[test]
fn and_it_lasts_for_two_frames_even_if_those_are_of_one_turn() {
    for (newcomers, frames, audible) in [(0, 1, &[10][..]), (300, 2, &[])] {
        let (mut stage, mut client) = scene();
        stage.put(AVATAR, east(1));
        (10..10 + newcomers).for_each(|id| stage.put(id, east(5)));
        stage.step([&mut client]);
        assert_eq!(stage.scratch.frames().len(), frames);
        let event = Emitted { radius_mm: Some(8_500), ..event(&stage, BELL, 10, 1) };
        stage.view.hear(ObjectId(BELL), event, false);
        stage.put(BELL, east(2));
        stage.step([&mut client]);
        assert_eq!(heard(&client), audible);
    }
}

#[test]
fn a_step_does_not_bring_a_viewer_into_the_range_that_its_former_threshold_had() {
    let (mut stage, mut client) = scene();
    ring(&mut stage, 10);
    stage.put(BELL, east(2));
    stage.edit(AVATAR, |it| {
        it.pose.place = east(1);
        it.data.edit_extras(|it| it.settings.threshold = Some("1.0".parse().unwrap()));
    });
    assert!(!story_of_a_step(&mut stage, &mut client).contains(&(BELL, Some(0))));
}

#[test]
fn an_event_goes_by_where_its_object_was_and_last_words_arrive() {
    let (mut stage, mut client) = scene();
    stage.put(BELL, east(400));
    ring(&mut stage, 10);
    stage.put(BELL, east(10));
    let hidden = Emitted { layer: Layer(7), ..event(&stage, BELL, 11, 1) };
    stage.view.hear(ObjectId(BELL), hidden, false);
    ring(&mut stage, 12);
    stage.remove(BELL);
    stage.step([&mut client]);
    assert_eq!((heard(&client), client.ids()), (vec![12], vec![AVATAR]));
}

#[test]
fn a_latecomer_gets_nothing() {
    let (mut stage, mut early) = scene();
    ring(&mut stage, 10);
    (0..6).for_each(|_| stage.step([&mut early]));
    let mut latecomer = stage.connect(AVATAR, 0, Set::default());
    (0..2).for_each(|_| stage.step([&mut latecomer]));
    assert_eq!((heard(&early), heard(&latecomer)), (vec![10], vec![]));
}

#[test]
fn nothing_is_heard_of_an_object_that_left_the_mirror_before_the_first_frame() {
    let mut stage = Stage::new();
    furnish(&mut stage);
    ring(&mut stage, 10);
    let (key, bell) = stage.live.remove(&BELL).unwrap();
    stage.view.remove(key, Observation::of(Some(&bell)), stage.source.stamp);
    let mut client = stage.connect(AVATAR, 0, Set::default());
    stage.step([&mut client]);
    assert_eq!((heard(&client), client.ids()), (vec![], vec![AVATAR]));
}

#[test]
fn a_new_view_sends_what_the_last_one_did_not_whichever_mirror_is_ahead() {
    for (in_old, in_new) in [(1, 3), (3, 1), (2, 2), (0, 3)] {
        let (mut old, mut client) = scene();
        let mut new = old.twin();
        furnish(&mut new);
        (10..10 + in_old).for_each(|stamp| ring(&mut old, stamp));
        (10..10 + in_new).for_each(|stamp| ring(&mut new, stamp));
        old.step([&mut client]);
        // The floor is no guide, since another region's feed may be far ahead.
        let held = HeldSet { floor: Stamp(99), ..old.export(&client) };
        new.open(&mut client, &held);
        new.step([&mut client]);
        (10..14).for_each(|stamp| ring(&mut new, stamp));
        new.step([&mut client]);
        assert_eq!(heard(&client), [10, 11, 12, 13], "{in_old}, {in_new}");
    }
}

#[test]
fn a_new_view_passes_over_what_its_mirror_had_long_before_the_last_frame() {
    let (mut old, mut client) = scene();
    old.view.set_passed(RegionId(1), Stamp(99));
    old.step([&mut client]);
    let mut new = old.twin();
    furnish(&mut new);
    ring(&mut new, 10);
    (0..20).for_each(|_| new.step([]));
    let held = HeldSet { floor: Stamp(99), ..old.export(&client) };
    new.open(&mut client, &held);
    new.step([&mut client]);
    assert!(client.heard.is_empty());
}

#[test]
fn but_not_over_what_was_emitted_after_that_frame_however_long_the_move_takes() {
    let (mut old, mut client) = scene();
    let mut new = old.twin();
    furnish(&mut new);
    for stage in [&mut old, &mut new] {
        ring(stage, 10);
        (0..10).for_each(|_| stage.tick_clock());
        stage.put(BELL, east(11));
    }
    (0..10).for_each(|_| new.step([]));
    let held = old.export(&client);
    new.open(&mut client, &held);
    new.step([&mut client]);
    assert_eq!(heard(&client), [10]);
}

#[test]
fn a_crowd_keeps_to_a_quarter_of_the_budget_and_the_farthest_are_dropped() {
    let (mut stage, mut client) = scene();
    // The nearest have the highest ids, and speak last.
    let talkers = 10..90;
    talkers.clone().for_each(|id| stage.put(id, east(90 - id as i32)));
    stage.step([&mut client]);
    for tick in 0..100 {
        for id in talkers.clone() {
            stage.view.hear(ObjectId(id), event(&stage, id, 10 + tick, 98), false);
        }
        (0..4).for_each(|_| stage.step([]));
        stage.step([&mut client]);
    }
    // Ten seconds' share and half a second's, at 100 bytes each.
    assert!((5000..=5251).contains(&client.heard.len()), "{}", client.heard.len());
    assert_eq!(client.heard.len() + client.dropped as usize, 8000);
    let last_frame = client.heard.iter().rev().take(50).map(|(id, _)| *id);
    assert!(last_frame.eq((40..90).rev()));
}

#[test]
fn a_subscribers_event_waits_until_its_new_view_has_named_the_object() {
    let mut old = Stage::new();
    furnish(&mut old);
    subscribe(&mut old, [0, 200]);
    let mut client = old.connect(AVATAR, 0, Set::default());
    old.step([&mut client]);

    // The bell rings and goes. The new mirror can't tell that it has gone without a read.
    let mut new = old.twin();
    new.put(AVATAR, east(0));
    subscribe(&mut new, [0, 200]);
    new.view.hear(ObjectId(BELL), event(&old, BELL, 10, 1), false);
    let held = old.export(&client);
    old.remove(BELL);
    new.open(&mut client, &held);
    new.step([&mut client]);
    assert_eq!((heard(&client), client.ids()), (vec![], vec![AVATAR, BELL]));
    new.answer_reads();
    new.step([&mut client]);
    assert_eq!((heard(&client), client.ids()), (vec![10], vec![AVATAR]));
}

#[test]
fn an_event_that_the_last_view_sent_is_not_sent_again_however_long_its_object_goes_unnamed() {
    let mut old = Stage::new();
    furnish(&mut old);
    subscribe(&mut old, [0, 200]);
    let mut client = old.connect(AVATAR, 0, Set::default());
    old.step([&mut client]);
    ring(&mut old, 10);
    old.step([&mut client]);

    // The new mirror has a later event of another object first, and so forgets that one first.
    let mut new = old.twin();
    new.put(AVATAR, east(0));
    subscribe(&mut new, [0, 200]);
    new.view.hear(ObjectId(9), event(&old, BELL, 11, 1), false);
    (0..25).for_each(|_| new.step([]));
    new.view.hear(ObjectId(BELL), event(&old, BELL, 10, 1), false);
    let held = HeldSet { floor: Stamp(11), ..old.export(&client) };
    new.open(&mut client, &held);
    (0..35).for_each(|_| new.step([&mut client]));
    new.source.stamp = held.floor;
    new.put(BELL, east(10));
    new.step([&mut client]);
    assert_eq!(heard(&client), [10]);
}

#[test]
fn each_event_of_a_crowd_that_enters_at_once_comes_with_its_object_or_after_it() {
    let (mut stage, mut client) = scene();
    subscribe(&mut stage, [0, 200]);
    stage.step([&mut client]);
    ring(&mut stage, 9);
    stage.remove(BELL);
    for id in 10..1010 {
        stage.put(id, east(id as i32 / 10));
        stage.view.hear(ObjectId(id), event(&stage, id, 10, 1), false);
    }
    stage.step([&mut client]);
    assert!(stage.scratch.frames().len() > 1);
    assert_eq!((client.heard.len(), client.dropped), (1001, 0));
}

#[test]
fn a_subscriber_hears_its_own_camera() {
    let (mut stage, mut client) = scene();
    subscribe(&mut stage, [5, 200]);
    let own = Emitted { layer: Layer::CAMERA, ..event(&stage, AVATAR, 10, 1) };
    stage.view.hear(ObjectId(AVATAR), own, false);
    stage.step([&mut client]);
    assert_eq!(heard(&client), [10]);
}

/// Takes a step, and returns each update and leave, and with version 0 each event.
pub fn story_of_a_step(stage: &mut Stage, client: &mut Client) -> Vec<(u64, Option<u64>)> {
    let (mut frames, mut story) = (Vec::new(), Vec::new());
    stage.view.step(&mut [&mut client.viewer]);
    stage.view.write_frame(&mut client.viewer, &mut stage.scratch, &mut frames);
    for (range, digest) in stage.scratch.frames() {
        let note = |event: Event| match event {
            Event::Update(object) => story.push((object.id.0, Some(object.version.0))),
            Event::Leave(id) => story.push((id.0, None)),
            Event::Emitted(id, _) => story.push((id.0, Some(0))),
            _ => {}
        };
        let seen_from = client.set.apply(&frames[range], note).unwrap();
        assert_eq!(client.set.get(client.viewer.avatar()).unwrap().version, seen_from);
        assert_eq!(digest, digest_of(&client.set));
    }
    story
}

#[test]
fn a_subscriber_has_the_state_that_an_event_came_from_though_the_object_leaves_at_once() {
    let ways: [fn(&mut Stage); 2] = [|it| it.remove(BELL), |it| it.put(BELL, east(300))];
    for leave in ways {
        let (mut stage, mut client) = scene();
        subscribe(&mut stage, [0, 200]);
        stage.step([&mut client]);
        stage.edit(BELL, |bell| bell.data = b"cracked"[..].into());
        ring(&mut stage, 10);
        leave(&mut stage);
        subscribe(&mut stage, [0, 100]);
        let expected = [(BELL, Some(2)), (AVATAR, Some(3)), (BELL, None), (BELL, Some(0))];
        assert_eq!(story_of_a_step(&mut stage, &mut client), expected);
    }
}

#[test]
fn and_so_it_has_just_after_its_view_has_moved() {
    for has_changed in [false, true] {
        let (mut stage, mut client) = scene();
        subscribe(&mut stage, [0, 200]);
        stage.step([&mut client]);
        stage.tick_clock();
        has_changed.then(|| stage.edit(BELL, |bell| bell.data = b"cracked"[..].into()));
        ring(&mut stage, 10);
        stage.remove(BELL);
        let held = stage.export(&client);
        stage.open(&mut client, &held);
        let expected = [(BELL, Some(2)), (BELL, None), (BELL, Some(0))];
        assert_eq!(story_of_a_step(&mut stage, &mut client), expected[usize::from(!has_changed)..]);
    }
}

#[test]
fn and_so_it_has_of_a_child_just_after_its_view_has_moved() {
    const CLAPPER: u64 = 3;
    let (mut stage, mut client) = scene();
    subscribe(&mut stage, [0, 200]);
    stage.edit(CLAPPER, |it| {
        (it.pose.place, it.data) =
            (Offset::default().into(), it.data.clone().with_parent(Some(ObjectId(BELL))));
    });
    story_of_a_step(&mut stage, &mut client);
    stage.tick_clock();
    stage.edit(CLAPPER, |it| it.pose.size_mm += 1);
    stage.view.hear(ObjectId(CLAPPER), event(&stage, CLAPPER, 10, 1), false);
    stage.remove(CLAPPER);
    let held = stage.export(&client);
    stage.open(&mut client, &held);
    let story = story_of_a_step(&mut stage, &mut client);
    assert!(story.contains(&(CLAPPER, Some(0))));
    assert!(story.contains(&(CLAPPER, Some(2))));
}

#[test]
fn and_of_what_is_hung_on_a_parent_that_it_never_held_or_is_heard_of_only_as_a_repeat() {
    const CART: u64 = 3;
    for (has_moved, is_repeat) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut stage, mut client) = scene();
        subscribe(&mut stage, [0, 200]);
        stage.step([&mut client]);
        stage.tick_clock();
        stage.put(CART, east(20));
        stage.edit(BELL, |it| {
            (it.pose.place, it.data) =
                (Offset::default().into(), it.data.clone().with_parent(Some(ObjectId(CART))));
        });
        let ringing = event(&stage, BELL, 10, 1);
        (!is_repeat).then(|| stage.view.hear(ObjectId(BELL), ringing.clone(), false));
        stage.put(CART, east(300));
        if has_moved {
            let held = stage.export(&client);
            stage.open(&mut client, &held);
        }
        is_repeat.then(|| stage.view.hear(ObjectId(BELL), ringing, true));
        let story = story_of_a_step(&mut stage, &mut client);
        let of_bell = Vec::from_iter(story.iter().filter(|it| it.0 == BELL).map(|it| it.1));
        assert_eq!((of_bell, client.ids()), (vec![Some(2), None, Some(0)], vec![AVATAR]));
    }
}

#[test]
fn a_state_from_outside_the_area_is_not_shown_for_the_sake_of_a_child_that_has_become_its_parent() {
    const CLAPPER: u64 = 3;
    let (mut stage, mut client) = scene();
    subscribe(&mut stage, [0, 200]);
    let hang = |stage: &mut Stage, id, parent: Option<u64>| {
        stage.edit(id, |it| {
            it.pose.place = if parent.is_some() { Offset::default().into() } else { east(201) };
            it.data = it.data.clone().with_parent(parent.map(ObjectId));
        });
    };
    hang(&mut stage, CLAPPER, Some(BELL));
    story_of_a_step(&mut stage, &mut client);
    hang(&mut stage, CLAPPER, None);
    hang(&mut stage, BELL, Some(CLAPPER));
    assert_a_ringing_shows_nothing(stage, client);
}

fn assert_a_ringing_shows_nothing(mut stage: Stage, mut client: Client) {
    let ringing = event(&stage, BELL, 10, 1);
    let ringing = Emitted { group: Some(ringing.pose.into()), ..ringing };
    stage.view.hear(ObjectId(BELL), ringing, false);
    assert!(story_of_a_step(&mut stage, &mut client).iter().all(|(_, version)| version.is_none()));
}

#[test]
fn nor_for_the_sake_of_a_child_of_an_earlier_life() {
    const CLAPPER: u64 = 3;
    let (mut stage, mut client) = scene();
    subscribe(&mut stage, [0, 200]);
    hang(&mut stage, CLAPPER, BELL, 0);
    story_of_a_step(&mut stage, &mut client);
    [CLAPPER, BELL].into_iter().for_each(|id| stage.remove(id));
    stage.put(BELL, east(201));
    assert_a_ringing_shows_nothing(stage, client);
}

#[test]
fn an_event_that_has_waited_brings_no_parent_back_that_has_come_and_gone_meanwhile() {
    const CART: u64 = 3;
    let (mut stage, mut client) = scene();
    subscribe(&mut stage, [0, 200]);
    stage.step([&mut client]);
    // The event is from the cart, and the mirror has yet to hear that the bell has been hung on that.
    let mut twin = stage.twin();
    [BELL, CART].into_iter().for_each(|id| twin.put(id, east(20)));
    twin.edit(BELL, |it| {
        (it.pose.place, it.data) =
            (Offset::default().into(), it.data.clone().with_parent(Some(ObjectId(CART))));
    });
    stage.put(CART, east(20));
    stage.view.hear(ObjectId(BELL), event(&twin, BELL, 10, 1), false);
    stage.source.stamp = Stamp(11);
    stage.put(CART, east(21));
    story_of_a_step(&mut stage, &mut client);
    stage.remove(CART);
    story_of_a_step(&mut stage, &mut client);
    stage.remove(BELL);
    assert_eq!(story_of_a_step(&mut stage, &mut client), [(BELL, None)]);
}

#[test]
fn an_event_waits_for_a_state_that_the_mirror_has_yet_to_get() {
    let (mut stage, mut client) = scene();
    subscribe(&mut stage, [0, 200]);
    stage.step([&mut client]);
    let mut early = event(&stage, BELL, 10, 1);
    early.origin.version = early.origin.version.next();
    stage.view.hear(ObjectId(BELL), early, false);
    assert_eq!(story_of_a_step(&mut stage, &mut client), []);
    stage.put(BELL, east(11));
    assert_eq!(story_of_a_step(&mut stage, &mut client), [(BELL, Some(2)), (BELL, Some(0))]);
}

#[test]
fn and_the_state_of_a_child_comes_with_that_of_its_parent() {
    const CLAPPER: u64 = 3;
    for moves_on in [false, true] {
        let (mut stage, mut client) = scene();
        subscribe(&mut stage, [0, 200]);
        stage.edit(CLAPPER, |it| {
            (it.pose.place, it.data) =
                (Offset::default().into(), it.data.clone().with_parent(Some(ObjectId(BELL))));
        });
        story_of_a_step(&mut stage, &mut client);
        stage.put(BELL, east(20));
        stage.edit(CLAPPER, |it| it.pose.size_mm += 1);
        stage.view.hear(ObjectId(CLAPPER), event(&stage, CLAPPER, 10, 1), false);
        stage.remove(CLAPPER);
        moves_on.then(|| stage.put(BELL, east(30)));
        let mut expected = vec![(CLAPPER, Some(2)), (BELL, Some(2)), (CLAPPER, None)];
        expected
            .extend(moves_on.then_some((BELL, Some(3))).into_iter().chain([(CLAPPER, Some(0))]));
        assert_eq!(story_of_a_step(&mut stage, &mut client), expected);
    }
}

#[test]
fn a_subscriber_has_the_state_of_what_is_hung_or_taken_off_and_emits_just_before_its_parent_goes() {
    const CLAPPER: u64 = 3;
    for hangs_at_first in [false, true] {
        let (mut stage, mut client) = scene();
        subscribe(&mut stage, [0, 200]);
        let hang = |stage: &mut Stage, hangs: bool| {
            stage.edit(CLAPPER, |it| {
                it.pose.place = if hangs { Offset::default().into() } else { east(19) };
                it.data = it.data.clone().with_parent(hangs.then_some(ObjectId(BELL)));
            });
        };
        hang(&mut stage, hangs_at_first);
        story_of_a_step(&mut stage, &mut client);
        hang(&mut stage, !hangs_at_first);
        stage.view.hear(ObjectId(CLAPPER), event(&stage, CLAPPER, 10, 1), false);
        [CLAPPER, BELL].into_iter().for_each(|id| stage.remove(id));
        let story = story_of_a_step(&mut stage, &mut client);
        assert_eq!((story[0], story[3]), ((CLAPPER, Some(2)), (CLAPPER, Some(0))));
    }
}

/// A child comes off a parent that is outside the area, emits and goes. Returns the story, and the number of frames.
fn story_of_a_child_that_comes_off() -> (Vec<(u64, Option<u64>)>, usize) {
    const CLAPPER: u64 = 3;
    let (mut stage, mut client) = scene();
    subscribe(&mut stage, [15, 200]);
    stage.edit(CLAPPER, |it| {
        (it.pose.place, it.data) =
            (Offset::new(9000, 0, 0).into(), it.data.clone().with_parent(Some(ObjectId(BELL))));
    });
    story_of_a_step(&mut stage, &mut client);
    stage.edit(CLAPPER, |it| {
        (it.pose.place, it.data) = (east(19), it.data.clone().with_parent(None))
    });
    stage.view.hear(ObjectId(CLAPPER), event(&stage, CLAPPER, 10, 1), false);
    stage.remove(CLAPPER);
    (story_of_a_step(&mut stage, &mut client), stage.scratch.frames().len())
}

#[test]
fn a_parent_from_outside_the_area_is_never_left_in_a_subscribers_set_without_its_child() {
    let (story, frames) = story_of_a_child_that_comes_off();
    // The parent leaves in the first of two frames, which has the child's new state too.
    assert_eq!((&story[..2], frames), (&[(BELL, None), (3, Some(2))][..], 2));
}

#[test]
fn and_the_subscriber_has_the_state_in_which_that_child_came_off() {
    assert_eq!(story_of_a_child_that_comes_off().0[1..], [(3, Some(2)), (3, None), (3, Some(0))]);
}

#[test]
fn nor_is_a_parent_left_without_its_child_if_it_has_emitted_too() {
    const CLAPPER: u64 = 3;
    let (mut stage, mut client) = scene();
    subscribe(&mut stage, [15, 200]);
    stage.edit(CLAPPER, |it| {
        (it.pose.place, it.data) =
            (Offset::new(9000, 0, 0).into(), it.data.clone().with_parent(Some(ObjectId(BELL))));
    });
    story_of_a_step(&mut stage, &mut client);
    let ringing = event(&stage, BELL, 9, 1);
    let group = Bounds { radius_mm: 9000, ..ringing.pose.into() };
    stage.view.hear(ObjectId(BELL), Emitted { group: Some(group), ..ringing }, false);
    stage.edit(CLAPPER, |it| {
        (it.pose.place, it.data) = (east(19), it.data.clone().with_parent(None))
    });
    stage.view.hear(ObjectId(CLAPPER), event(&stage, CLAPPER, 10, 1), false);
    stage.remove(CLAPPER);
    let story = story_of_a_step(&mut stage, &mut client);
    assert!(story.contains(&(BELL, Some(0))) && story.contains(&(CLAPPER, Some(2))));
    assert_eq!(story[0], (BELL, None));
    assert_eq!(story.iter().filter(|it| **it == (BELL, Some(0))).count(), 1);
}

#[test]
fn nor_if_it_is_about_to_have_another() {
    const CLAPPER: u64 = 3;
    const ROPE: u64 = 4;
    let hang = |stage: &mut Stage, id| {
        stage.edit(id, |it| {
            it.pose.place = Offset::new(9000, 0, 0).into();
            it.data = it.data.clone().with_parent(Some(ObjectId(BELL)));
        });
    };
    for (has_view_moved, does_rope_go) in [(false, false), (true, false), (false, true)] {
        let (mut stage, mut client) = scene();
        subscribe(&mut stage, [15, 200]);
        hang(&mut stage, CLAPPER);
        stage.put(ROPE, east(19));
        story_of_a_step(&mut stage, &mut client);
        stage.tick_clock();
        stage.edit(CLAPPER, |it| {
            (it.pose.place, it.data) = (east(19), it.data.clone().with_parent(None))
        });
        stage.view.hear(ObjectId(CLAPPER), event(&stage, CLAPPER, 10, 1), false);
        stage.remove(CLAPPER);
        hang(&mut stage, ROPE);
        stage.view.hear(ObjectId(ROPE), event(&stage, ROPE, 11, 1), false);
        does_rope_go.then(|| stage.remove(ROPE));
        if has_view_moved {
            let held = stage.export(&client);
            stage.open(&mut client, &held);
        }
        let story = story_of_a_step(&mut stage, &mut client);
        assert_eq!(story[..2], [(BELL, None), (CLAPPER, Some(2))]);
        assert!([CLAPPER, ROPE].iter().all(|&id| story.contains(&(id, Some(0)))));
        assert_eq!(client.ids(), [AVATAR, BELL, ROPE][..if does_rope_go { 1 } else { 3 }]);
    }
}

#[test]
fn nor_if_it_is_then_deleted_with_all_that_it_hangs_from() {
    let [clapper, rope, tower] = [3, 4, 5];
    for has_tower in [false, true] {
        let (mut stage, mut client) = scene();
        subscribe(&mut stage, [15, 200]);
        stage.put(tower, east(10));
        has_tower.then(|| hang(&mut stage, BELL, tower, 0));
        hang(&mut stage, clapper, BELL, 9000);
        stage.put(rope, east(19));
        story_of_a_step(&mut stage, &mut client);
        stage.tick_clock();
        stage.edit(clapper, |it| {
            (it.pose.place, it.data) = (east(19), it.data.clone().with_parent(None))
        });
        stage.view.hear(ObjectId(clapper), event(&stage, clapper, 10, 1), false);
        stage.put(clapper, east(18));
        stage.view.hear(ObjectId(clapper), event(&stage, clapper, 11, 1), false);
        hang(&mut stage, rope, BELL, 9000);
        stage.view.hear(ObjectId(rope), event(&stage, rope, 12, 1), false);
        [clapper, rope, BELL, tower].into_iter().for_each(|id| stage.remove(id));
        let story = story_of_a_step(&mut stage, &mut client);
        let at = |what| story.iter().position(|it| *it == what).unwrap();
        assert!(at((BELL, None)) < at((clapper, Some(2))), "{story:?}");
        assert!([clapper, rope].iter().all(|&id| story.contains(&(id, Some(0)))), "{story:?}");
    }
}

#[test]
fn nor_are_its_ancestors_if_the_highest_has_just_been_shown_for_its_own_event() {
    let [clapper, rope, tower] = [3, 4, 5];
    let (mut stage, mut client) = scene();
    subscribe(&mut stage, [15, 200]);
    stage.put(tower, east(10));
    for (id, parent, x_mm) in [(BELL, tower, 0), (rope, BELL, 0), (clapper, rope, 9000)] {
        hang(&mut stage, id, parent, x_mm);
    }
    story_of_a_step(&mut stage, &mut client);
    stage.put(tower, east(11));
    let ringing = event(&stage, tower, 9, 1);
    let group = Bounds { radius_mm: 9000, ..ringing.pose.into() };
    stage.view.hear(ObjectId(tower), Emitted { group: Some(group), ..ringing }, false);
    take_off_and_emit(&mut stage, clapper, 10);
    stage.remove(clapper);
    let story = story_of_a_step(&mut stage, &mut client);
    let at = |what| story.iter().position(|it| *it == what).unwrap();
    assert!(at((tower, Some(2))) < at((tower, None)), "{story:?}");
    assert!([rope, BELL, tower].iter().all(|&id| at((id, None)) < at((clapper, Some(2)))));
}

/// Nothing in the area hung from the bell as it rang. So no set may have that state, and the event is not for this one.
#[test]
fn nor_is_a_child_of_one_that_emits_just_after_it_has_been_hung_on_its_own_grandchild() {
    let [clapper, rope] = [3, 4];
    let (mut stage, mut client) = scene();
    subscribe(&mut stage, [15, 200]);
    hang(&mut stage, rope, BELL, 0);
    hang(&mut stage, clapper, rope, 9000);
    story_of_a_step(&mut stage, &mut client);
    stage.edit(clapper, |it| {
        (it.pose.place, it.data) = (east(9), it.data.clone().with_parent(None))
    });
    hang(&mut stage, BELL, clapper, 0);
    let ringing = event(&stage, BELL, 9, 1);
    let group = Bounds { radius_mm: 9000, ..ringing.pose.into() };
    stage.view.hear(ObjectId(BELL), Emitted { group: Some(group), ..ringing }, false);
    let mut story = story_of_a_step(&mut stage, &mut client);
    story.sort_unstable();
    assert_eq!(story, [BELL, clapper, rope].map(|id| (id, None)));
    assert_eq!(stage.scratch.frames().len(), 1);
}

#[test]
fn but_a_parent_stays_if_it_has_yet_to_be_shown_inside_the_area() {
    const CLAPPER: u64 = 3;
    let (mut stage, mut client) = scene();
    subscribe(&mut stage, [0, 30]);
    hang(&mut stage, CLAPPER, BELL, 0);
    story_of_a_step(&mut stage, &mut client);
    take_off_and_emit(&mut stage, CLAPPER, 10);
    stage.remove(CLAPPER);
    stage.put(BELL, east(20));
    ring(&mut stage, 11);
    stage.put(BELL, east(40));
    let story = story_of_a_step(&mut stage, &mut client);
    let of_bell = Vec::from_iter(story.iter().filter(|it| it.0 == BELL).map(|it| it.1));
    assert_eq!(of_bell, [Some(2), None, Some(0)]);
}

/// The label's newest state is outside the area, and carries the crate, which must stay on the bus until the event.
#[test]
fn a_former_child_that_has_been_out_of_reach_leaves_ahead_of_its_parents_event_and_comes_back() {
    let ((mut stage, mut client), [bus, cargo, label]) = (scene(), [3, 4, 5]);
    subscribe(&mut stage, [0, 200]);
    stage.put(bus, east(300));
    [cargo, label].into_iter().for_each(|id| hang(&mut stage, id, bus, -200_000));
    story_of_a_step(&mut stage, &mut client);
    assert_eq!(client.ids(), [AVATAR, BELL, bus, cargo, label]);

    let (key, mut gone) = stage.live.remove(&label).unwrap();
    (gone.version, gone.pose.place) = (gone.version.next(), east(500));
    stage.versions.insert(label, gone.version);
    gone.data = gone.data.with_parent(None);
    stage.view.remove(key, Observation::of(Some(&gone)), stage.source.stamp);
    stage.put(bus, east(301));
    let group = Some(Bounds { place: east(301), size_mm: 1_800, radius_mm: 200_000 });
    stage.view.hear(ObjectId(bus), Emitted { group, ..event(&stage, bus, 10, 1) }, false);
    stage.insert(gone);
    stage.put(label, east(250));
    hang(&mut stage, cargo, label, -150_000);

    let story = story_of_a_step(&mut stage, &mut client);
    assert!(story.starts_with(&[(label, None), (bus, Some(2))]), "{story:?}");
    assert!(story.contains(&(bus, Some(0))), "{story:?}");
    assert_eq!(client.ids(), [AVATAR, BELL, cargo, label]);
}

pub fn hang(stage: &mut Stage, id: u64, parent: u64, x_mm: i32) {
    stage.edit(id, |it| {
        it.pose.place = Offset::new(x_mm, 0, 0).into();
        it.data = it.data.clone().with_parent(Some(ObjectId(parent)));
    });
}

fn take_off_and_emit(stage: &mut Stage, id: u64, stamp: u64) {
    stage.edit(id, |it| (it.pose.place, it.data) = (east(19), it.data.clone().with_parent(None)));
    stage.view.hear(ObjectId(id), event(stage, id, stamp, 1), false);
}

#[test]
fn no_burst_pushes_an_event_out_of_the_log_before_a_subscriber_has_had_its_turn() {
    for (count, data_bytes) in [(70_000, 0), (65_000, 1024)] {
        let (mut stage, mut client) = scene();
        subscribe(&mut stage, [0, 200]);
        stage.edit(BELL, |bell| bell.data = vec![1; data_bytes][..].into());
        stage.step([&mut client]);
        (0..count).for_each(|number| ring(&mut stage, 10 + number));
        (0..4).for_each(|_| stage.step([]));
        stage.step([&mut client]);
        assert_eq!((client.heard.len() as u64, client.dropped), (count, 0));
    }
}

#[test]
fn a_player_is_told_of_the_events_that_a_full_log_pushes_out_but_not_of_hidden_ones() {
    let (mut stage, mut client) = scene();
    stage.edit(BELL, |bell| bell.data = vec![1; 1024][..].into());
    stage.step([&mut client]);
    for stamp in 10..1010 {
        let hidden = Emitted { layer: Layer(7), ..event(&stage, BELL, stamp, 1) };
        stage.view.hear(ObjectId(BELL), hidden, false);
    }
    (2000..602_000).for_each(|stamp| ring(&mut stage, stamp));
    // Another region's feed is a little behind, and a third repeats an event.
    stage.view.hear(ObjectId(AVATAR), event(&stage, AVATAR, 1500, 1), false);
    ring(&mut stage, 2000);
    stage.step([&mut client]);
    stage.step([&mut client]);
    assert_eq!(client.heard.len() as u64 + u64::from(client.dropped), 600_001);
}
