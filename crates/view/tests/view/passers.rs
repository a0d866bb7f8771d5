//! An emitter that no main frame has is shown for its event's sake, and only as some commit had it.

use meridian_feed::{Observation, Scene};
use meridian_protocol::frame::Event;
use meridian_region::Emitted;
use meridian_world::{ObjectId, Pose, Stamp, Version};

use crate::{
    events::hang,
    late_children::watch,
    stage::{AVATAR, Client, Stage, digest_of, east},
    subscriptions::subscribe,
};

pub const SHOT: u64 = 2;
pub const BUS: u64 = 3;
pub const CRATE: u64 = 4;
pub const LABEL: u64 = 5;

/// A viewer holds a bus with a crate, which has a label.
pub fn scene(is_subscriber: bool) -> (Stage, Client) {
    let mut stage = Stage::new();
    [AVATAR, BUS].into_iter().for_each(|id| stage.put(id, east(0)));
    is_subscriber.then(|| subscribe(&mut stage, [-9, 200]));
    hang(&mut stage, CRATE, BUS, 0);
    hang(&mut stage, LABEL, CRATE, 0);
    let client = watch(&mut stage, AVATAR);
    (stage, client)
}

pub fn emission(stage: &mut Stage, id: u64) -> Emitted {
    stage.tick_clock();
    stage.emission(id, stage.source.stamp.0, None)
}

pub fn emit(stage: &mut Stage, id: u64) {
    let event = emission(stage, id);
    stage.view.hear(ObjectId(id), event, false);
}

/// What each frame of a step says.
pub fn frames(stage: &mut Stage, client: &mut Client) -> Vec<String> {
    let mut bytes = Vec::new();
    stage.view.step(&mut [&mut client.viewer]);
    stage.view.write_frame(&mut client.viewer, &mut stage.scratch, &mut bytes);
    let read = |(range, digest)| {
        let mut words = Vec::new();
        let note = |event: Event| match event {
            Event::Enter(it) => words.push(format!("+{}v{}", it.id, it.version)),
            Event::Update(it) => words.push(format!("={}v{}", it.id, it.version)),
            Event::Leave(id) => words.push(format!("-{id}")),
            Event::Emitted(id, _) => words.push(format!("!{id}")),
            Event::Dropped(count) => words.push(format!("dropped {count}")),
            Event::Settings(_) => {}
        };
        let seen_from = client.set.apply(&bytes[range], note).unwrap();
        assert_eq!(client.set.get(ObjectId(AVATAR)).unwrap().version, seen_from);
        assert_eq!(digest, digest_of(&client.set));
        words.join(" ")
    };
    stage.scratch.frames().map(read).collect()
}

#[test]
fn an_object_that_lives_for_less_than_a_tick_or_only_passes_by_brings_its_event() {
    let ends: [fn(&mut Stage); 2] = [|it| it.remove(SHOT), |it| it.put(SHOT, east(300))];
    for (is_subscriber, end) in [false, true].into_iter().flat_map(|it| ends.map(|end| (it, end))) {
        let (mut stage, mut client) = scene(is_subscriber);
        stage.put(SHOT, east(10));
        emit(&mut stage, SHOT);
        end(&mut stage);
        assert_eq!(frames(&mut stage, &mut client), ["+2v1", "-2 !2"]);
    }
}

#[test]
fn so_does_one_that_is_created_and_deleted_by_one_entry_and_is_never_in_the_mirror() {
    for is_subscriber in [false, true] {
        let (mut stage, mut client) = scene(is_subscriber);
        let mut region = stage.twin();
        region.put(SHOT, east(10));
        stage.view.hear(ObjectId(SHOT), emission(&mut region, SHOT), false);
        assert_eq!(frames(&mut stage, &mut client), [""; 0]);
        let last = Observation { version: region.versions[&SHOT].next(), ..Observation::of(None) };
        assert!(stage.view.remove_again(ObjectId(SHOT), last, region.source.stamp));
        assert_eq!(frames(&mut stage, &mut client), ["+2v1", "-2 !2"]);
    }
}

#[test]
fn no_late_event_brings_back_a_life_that_a_viewer_has_seen_deleted() {
    let (mut stage, mut client) = scene(false);
    stage.put(SHOT, east(10));
    frames(&mut stage, &mut client);
    let event = emission(&mut stage, SHOT);
    stage.remove(SHOT);
    assert_eq!(frames(&mut stage, &mut client), ["-2"]);
    stage.put(SHOT, east(10));
    stage.view.hear(ObjectId(SHOT), event, true);
    assert_eq!(frames(&mut stage, &mut client), ["+2v3 dropped 1"]);
}

#[test]
fn a_player_is_shown_no_passer_that_was_hidden_or_out_of_range() {
    for (layer, radius_mm) in [(crate::riders::ROOM, None), (Default::default(), Some(9_999))] {
        let (mut stage, mut client) = scene(false);
        stage.put(SHOT, east(10));
        let event = Emitted { layer, radius_mm, ..emission(&mut stage, SHOT) };
        stage.view.hear(ObjectId(SHOT), event, false);
        stage.remove(SHOT);
        assert_eq!(frames(&mut stage, &mut client), [""; 0]);
    }
}

#[test]
fn a_short_lived_child_is_shown_on_the_state_that_its_parent_had_then() {
    for parent in [BUS, AVATAR] {
        let (mut stage, mut client) = scene(false);
        stage.put(parent, east(1));
        hang(&mut stage, SHOT, parent, 0);
        emit(&mut stage, SHOT);
        stage.remove(SHOT);
        stage.put(parent, east(2));
        let expected = [format!("={parent}v2 +2v1"), format!("-2 ={parent}v3 !2")];
        assert_eq!(frames(&mut stage, &mut client), expected);
    }
}

pub fn move_view(stage: &mut Stage, client: &mut Client) {
    let held = stage.export(client);
    stage.open(client, &held);
}

#[test]
fn a_short_lived_child_of_a_moving_parent_is_heard_in_the_first_frame_of_a_new_view_too() {
    for parent in [BUS, AVATAR] {
        let (mut stage, mut client) = scene(false);
        move_view(&mut stage, &mut client);
        hang(&mut stage, SHOT, parent, 0);
        emit(&mut stage, SHOT);
        stage.remove(SHOT);
        stage.put(parent, east(2));
        hang(&mut stage, CRATE, AVATAR, 0);
        let told = frames(&mut stage, &mut client).join(" ");
        assert!(told.contains("!2"), "{told}");
    }
}

#[test]
fn a_short_lived_child_of_an_avatar_that_has_just_moved_its_view_is_heard() {
    let (mut stage, mut client) = scene(false);
    hang(&mut stage, SHOT, AVATAR, 0);
    emit(&mut stage, SHOT);
    stage.remove(SHOT);
    stage.put(AVATAR, east(2));
    move_view(&mut stage, &mut client);
    assert_eq!(frames(&mut stage, &mut client), ["+2v1", "-2 =1v2 !2"]);
}

#[test]
fn so_is_one_on_a_moving_bus_that_the_avatar_rides() {
    let (mut stage, mut client) = scene(false);
    hang(&mut stage, AVATAR, BUS, 0);
    frames(&mut stage, &mut client);
    hang(&mut stage, SHOT, BUS, 0);
    emit(&mut stage, SHOT);
    stage.remove(SHOT);
    stage.put(BUS, east(2));
    move_view(&mut stage, &mut client);
    assert_eq!(frames(&mut stage, &mut client), ["+2v1", "-2 =3v2 !2"]);
}

#[test]
fn a_short_lived_child_of_a_bus_that_only_the_newest_avatar_sees_is_shown_from_that() {
    let (mut stage, mut client) = scene(false);
    [LABEL, CRATE].into_iter().for_each(|id| stage.remove(id));
    frames(&mut stage, &mut client);
    stage.put(AVATAR, east(30));
    stage.put(BUS, east(110));
    hang(&mut stage, SHOT, BUS, 0);
    emit(&mut stage, SHOT);
    stage.remove(SHOT);
    let told = frames(&mut stage, &mut client).join(" ");
    assert!(told.contains("!2"), "{told}");
}

/// The last view's mirror had gone past the event's stamp, by the feed of another region.
#[test]
fn a_new_view_shows_a_passer_from_before_the_last_frame_unless_the_client_has_seen_it_go() {
    for others_gone in [None, Some(0), Some(100)] {
        let (mut stage, mut client) = scene(false);
        let mut next = stage.twin();
        next.put(AVATAR, east(0));
        stage.put(SHOT, east(10));
        others_gone.is_some().then(|| frames(&mut stage, &mut client));
        let event = emission(&mut stage, SHOT);
        stage.tick_clock();
        stage.remove(SHOT);
        let others = 100..100 + others_gone.unwrap_or(0);
        others.clone().for_each(|id| stage.put(id, east(5)));
        frames(&mut stage, &mut client);
        others.for_each(|id| stage.remove(id));
        frames(&mut stage, &mut client);

        next.source.stamp = stage.source.stamp;
        next.tick_clock();
        let held = stage.export(&client);
        next.open(&mut client, &held);
        next.view.hear(ObjectId(SHOT), event, false);
        let last = Observation { version: stage.versions[&SHOT], ..Observation::of(None) };
        assert!(next.view.remove_again(ObjectId(SHOT), last, next.source.stamp));
        let expected =
            if others_gone.is_some() { vec!["dropped 1"] } else { vec!["+2v1", "-2 !2"] };
        assert_eq!(frames(&mut next, &mut client), expected);
    }
}

/// The read finds the id's next life, far away, and says nothing of the deletion.
#[test]
fn no_late_event_brings_back_a_life_that_a_read_has_gone_past() {
    for is_back in [false, true] {
        let (mut stage, mut client) = scene(false);
        stage.put(SHOT, east(10));
        frames(&mut stage, &mut client);
        let event = emission(&mut stage, SHOT);
        let (key, shot) = stage.live.remove(&SHOT).unwrap();
        let found = Observation {
            version: Version(3),
            pose: Some(Pose { place: east(300), ..shot.pose }),
            ..Observation::of(None)
        };
        stage.view.remove_as_read(key, found, stage.source.stamp);
        assert_eq!(frames(&mut stage, &mut client), ["-2"]);
        stage.versions.insert(SHOT, Version(2));
        is_back.then(|| stage.put(SHOT, east(300)));
        stage.view.hear(ObjectId(SHOT), event, true);
        assert_eq!(frames(&mut stage, &mut client), ["dropped 1"]);
    }
}

/// The read finds nothing, and so doesn't say how many versions the mirror has missed.
#[test]
fn no_late_event_brings_back_a_version_between_the_mirrors_last_and_a_deletion_that_was_read() {
    for is_back in [false, true] {
        let (mut stage, mut client) = scene(false);
        let mut region = stage.twin();
        stage.put(SHOT, east(10));
        frames(&mut stage, &mut client);
        (10..13).for_each(|metres| region.put(SHOT, east(metres)));
        let event = emission(&mut region, SHOT);
        stage.source.stamp = region.source.stamp.next();
        let (key, _) = stage.live.remove(&SHOT).unwrap();
        stage.view.remove_as_read(key, Observation::of(None), stage.source.stamp);
        assert_eq!(frames(&mut stage, &mut client), ["-2"]);
        stage.versions.insert(SHOT, Version(4));
        match is_back {
            true => stage.put(SHOT, east(300)),
            false => {
                let last = Observation { version: Version(4), ..Observation::of(None) };
                stage.view.remove_again(ObjectId(SHOT), last, stage.source.stamp);
            }
        }
        stage.view.hear(ObjectId(SHOT), event, true);
        assert_eq!(frames(&mut stage, &mut client), ["dropped 1"]);
    }
}

#[test]
fn a_rationed_player_is_shown_it_too_and_is_sent_no_version_twice() {
    let (mut stage, mut client) = scene(false);
    client.viewer.set_budget(1_000);
    for tick in 0..60 {
        (100..400).for_each(|id| stage.put(id, east(1 + (id as i32 + tick) % 50)));
        (tick % 4 == 0).then(|| stage.put(BUS, east(60 + tick % 8)));
        let has_a_shot = tick >= 20 && tick % 3 == 0;
        if has_a_shot {
            hang(&mut stage, SHOT, BUS, 0);
            emit(&mut stage, SHOT);
            stage.remove(SHOT);
        }
        (0..4).for_each(|_| stage.step([]));
        let before = client.set.get(ObjectId(BUS)).unwrap().version;
        let told = frames(&mut stage, &mut client).join(" ");
        assert_eq!(told.contains("!2"), has_a_shot, "{told}");
        assert!(!told.contains(&format!("={BUS}v{before} ")), "{told}");
        assert!(!has_a_shot || client.set.get(ObjectId(BUS)) == Some(&stage.live[&BUS].1));
    }
}

#[test]
fn an_object_that_enters_brings_a_repeated_event_unless_the_viewer_came_too_late_for_it() {
    for (is_subscriber, age_ms, is_heard) in
        [(false, 35, true), (false, 300, false), (true, 300, true)]
    {
        let (mut stage, mut client) = scene(is_subscriber);
        stage.put(SHOT, east(10));
        let event = emission(&mut stage, SHOT);
        stage.view.set_clock(Stamp(event.order.stamp.0 + 1000 * age_ms));
        stage.view.hear(ObjectId(SHOT), event, true);
        assert_eq!(frames(&mut stage, &mut client), [if is_heard { "+2v1 !2" } else { "+2v1" }]);
    }
}

/// The mirror is told nothing of the parting, and by its own lists the child is still aboard.
#[test]
fn a_child_stays_on_an_older_state_of_its_parent_only_if_the_event_names_its_tie() {
    for first_untied in [CRATE, LABEL, LABEL + 1] {
        let (mut stage, mut client) = scene(true);
        stage.put(BUS, east(40));
        let mut event = emission(&mut stage, BUS);
        event.origin.ties.retain(|it| it.id.0 < first_untied);
        stage.put(BUS, east(300));
        for id in [LABEL, CRATE] {
            let last = stage.view.observe(ObjectId(id)).unwrap();
            stage.view.remove(stage.live[&id].0, last, stage.source.stamp);
        }
        stage.view.hear(ObjectId(BUS), event, true);
        let told = frames(&mut stage, &mut client);
        assert!(told[0].contains("=3v2"), "{told:?}");
        assert_eq!(told[0].contains("-5"), first_untied <= LABEL, "{told:?}");
        assert!(first_untied > CRATE || told[0].contains("-4"), "{told:?}");
        assert!(told[1].ends_with("!3"), "{told:?}");
    }
}

#[test]
fn the_last_event_of_an_object_is_heard_though_a_view_that_lacks_it_has_taken_over_the_news_of_its_deletion()
 {
    let (mut stage, mut client) = scene(false);
    let mut next = stage.twin();
    next.put(AVATAR, east(0));
    stage.put(SHOT, east(10));
    frames(&mut stage, &mut client);
    let event = emission(&mut stage, SHOT);
    stage.view.hear(ObjectId(SHOT), event.clone(), false);
    stage.remove(SHOT);
    next.source.stamp = stage.source.stamp;
    next.tick_clock();
    let held = stage.export(&client);
    next.open(&mut client, &held);
    let mut told = frames(&mut next, &mut client);
    next.view.hear(ObjectId(SHOT), event, false);
    let last = Observation { version: stage.versions[&SHOT], ..Observation::of(None) };
    next.view.remove_again(ObjectId(SHOT), last, stage.source.stamp);
    told.extend(frames(&mut next, &mut client));
    let told = told.join(" ");
    assert_eq!(told.trim(), "-2 !2");
}

#[test]
fn no_passer_at_the_destination_comes_ahead_of_the_first_frame_after_a_login_or_a_teleport() {
    for is_login in [true, false] {
        let (mut stage, mut client) = scene(false);
        stage.put(AVATAR, east(500));
        stage.put(SHOT, east(510));
        emit(&mut stage, SHOT);
        stage.remove(SHOT);
        match is_login {
            true => client = stage.connect(AVATAR, 0, Default::default()),
            false => move_view(&mut stage, &mut client),
        }
        let told = frames(&mut stage, &mut client);
        assert!(told.len() == 1 && !told[0].contains("dropped"), "{is_login}: {told:?}");
    }
}

/// The next frame comes from another view, over a tick after the event.
#[test]
fn a_viewer_that_was_in_range_before_its_view_moved_is_no_latecomer() {
    for (is_subscriber, was_in_range, is_gone) in
        (0..8).map(|bits| (bits & 1 > 0, bits & 2 > 0, bits & 4 > 0))
    {
        let (mut stage, mut client) = scene(is_subscriber);
        let (shot, next) = if was_in_range { (10, 50) } else { (300, 290) };
        stage.put(SHOT, east(shot));
        emit(&mut stage, SHOT);
        is_gone.then(|| stage.remove(SHOT));
        stage.tick_clock();
        match is_subscriber {
            true => subscribe(&mut stage, [shot - 5, 400]),
            false => stage.put(AVATAR, east(next)),
        }
        (0..6).for_each(|_| stage.step([]));
        move_view(&mut stage, &mut client);
        let told = frames(&mut stage, &mut client).join(" ");
        assert_eq!(told.contains("!2"), was_in_range, "{is_subscriber} {is_gone}: {told}");
    }
}

/// Numbers of steps around that for which a removed object keeps its key.
const GAPS: std::ops::Range<u32> = 245..260;

#[test]
fn a_passer_brings_its_event_however_long_ago_its_id_was_last_deleted() {
    for (is_subscriber, gap) in [false, true].into_iter().flat_map(|it| GAPS.map(move |n| (it, n)))
    {
        let (mut stage, mut client) = scene(is_subscriber);
        stage.put(SHOT, east(10));
        frames(&mut stage, &mut client);
        stage.remove(SHOT);
        (0..gap).for_each(|_| drop(frames(&mut stage, &mut client)));
        let mut region = stage.twin();
        region.versions.insert(SHOT, stage.versions[&SHOT]);
        region.put(SHOT, east(10));
        stage.view.hear(ObjectId(SHOT), emission(&mut region, SHOT), false);
        let last = Observation { version: region.versions[&SHOT].next(), ..Observation::of(None) };
        assert!(stage.view.remove_again(ObjectId(SHOT), last, region.source.stamp));
        (0..4).for_each(|_| stage.view.step(&mut []));
        assert_eq!(frames(&mut stage, &mut client), ["+2v3", "-2 !2"], "after {gap} steps");
    }
}

#[test]
fn a_subscriber_has_or_is_told_of_an_event_that_comes_five_seconds_after_its_emitters_deletion() {
    for gap in GAPS {
        let (mut stage, mut client) = scene(true);
        stage.put(SHOT, east(10));
        let event = emission(&mut stage, SHOT);
        stage.remove(SHOT);
        let last = stage.view.observe(ObjectId(SHOT)).unwrap();
        (0..gap).for_each(|_| drop(frames(&mut stage, &mut client)));
        // A feed that was held up brings both.
        stage.view.hear(ObjectId(SHOT), event, false);
        stage.view.remove_again(ObjectId(SHOT), last, stage.source.stamp);
        (0..4).for_each(|_| stage.view.step(&mut []));
        let told = frames(&mut stage, &mut client).join(" ");
        assert!(told.contains("!2") || told.contains("dropped 1"), "after {gap} steps: {told}");
    }
}
