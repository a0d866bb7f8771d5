//! A state, an event and a child each belong to one life of an id.

use meridian_feed::{Observation, Scene};
use meridian_protocol::frame::Event;
use meridian_region::Emitted;
use meridian_world::{Object, ObjectId, Pose, Version};

use crate::{
    events::hang,
    late_children::{reconnect, watch},
    stage::{AVATAR, Client, Stage, digest_of, east},
    subscriptions::subscribe,
};

const CART: u64 = 2;
const CRATE: u64 = 3;
const LID: u64 = 4;
const DECK: u64 = 5;

/// Creates an object whose data is its `name`.
fn create(stage: &mut Stage, id: u64, name: &str) {
    stage.edit(id, |it| (it.pose.place, it.data) = (east(5), name.as_bytes().into()));
}

fn respawn(stage: &mut Stage, name: &str) {
    stage.remove(CART);
    create(stage, CART, name);
}

/// Has the cart emit its own name.
fn speak(stage: &mut Stage) {
    stage.tick_clock();
    let payload = stage.live[&CART].1.data.bytes().clone();
    let event = Emitted { payload, ..stage.emission(CART, stage.source.stamp.0, None) };
    stage.view.hear(ObjectId(CART), event, false);
}

fn put_down(stage: &mut Stage, id: u64, metres: i32) {
    stage.edit(id, |it| {
        (it.pose.place, it.data) = (east(metres), it.data.clone().with_parent(None))
    });
}

/// A viewer holds the first cart, and these objects, each on its parent.
fn scene(is_subscriber: bool, load: &[(u64, u64)]) -> (Stage, Client) {
    let mut stage = Stage::new();
    stage.put(AVATAR, east(0));
    if is_subscriber {
        subscribe(&mut stage, [-9, 200]);
    }
    create(&mut stage, CART, "first");
    for &(id, parent) in load {
        create(&mut stage, id, "load");
        hang(&mut stage, id, parent, 0);
    }
    let client = watch(&mut stage, AVATAR);
    stage.tick_clock();
    (stage, client)
}

/// What a step's frames say of the cart. None may leave the crate on any cart but the first.
fn story(stage: &mut Stage, client: &mut Client) -> Vec<String> {
    let (mut frames, mut story) = (Vec::new(), Vec::new());
    stage.view.step(&mut [&mut client.viewer]);
    stage.view.write_frame(&mut client.viewer, &mut stage.scratch, &mut frames);
    let name = |object: &Object| String::from_utf8_lossy(object.data.bytes()).into_owned();
    for (range, digest) in stage.scratch.frames() {
        let note = |event: Event| {
            story.push(match event {
                Event::Enter(it) if it.id.0 == CART => format!("enter {}", name(it)),
                Event::Update(it) if it.id.0 == CART => format!("update {}", name(it)),
                Event::Leave(ObjectId(CART)) => "leave".to_owned(),
                Event::Emitted(_, payload) => format!("hear {}", String::from_utf8_lossy(payload)),
                Event::Dropped(count) => format!("drop {count}"),
                _ => return,
            })
        };
        client.set.apply(&frames[range], note).unwrap();
        assert_eq!(digest, digest_of(&client.set));
        if let Some(parent) = client.set.get(ObjectId(CRATE)).and_then(|it| it.data.parent()) {
            assert_eq!(name(client.set.get(parent).unwrap()), "first");
        }
    }
    if stage.view.is_overdue(&client.viewer) {
        stage.open(client, &stage.export(client));
    }
    story
}

#[test]
fn a_new_life_enters_though_the_last_view_heard_only_that_the_id_was_out_of_reach() {
    let (mut stage, mut client) = scene(false, &[]);
    let (key, cart) = stage.live.remove(&CART).unwrap();
    let pose = Some(Pose { place: east(400), ..cart.pose });
    let last = Observation { version: Version(3), pose, ..Observation::of(None) };
    stage.view.remove(key, last, stage.source.stamp);

    let mut next = stage.twin();
    next.put(AVATAR, east(0));
    create(&mut next, CART, "first");
    (0..2).for_each(|_| next.tick_clock());
    respawn(&mut next, "second");
    [CART, AVATAR].into_iter().for_each(|id| next.put(id, east(400)));
    let held = stage.export(&client);
    next.open(&mut client, &held);
    assert_eq!(story(&mut next, &mut client), ["leave", "enter second"]);
}

#[test]
fn a_subscriber_gets_each_short_life_as_an_enter_with_its_own_events() {
    for has_view_moved in [false, true] {
        let (mut stage, mut client) = scene(true, &[]);
        for name in ["second", "third", "fourth"] {
            speak(&mut stage);
            respawn(&mut stage, name);
        }
        speak(&mut stage);
        if has_view_moved {
            let held = stage.export(&client);
            stage.open(&mut client, &held);
        }
        let expected = "hear first, leave, enter second, hear second, leave, enter third, \
            hear third, leave, enter fourth, hear fourth";
        assert_eq!(story(&mut stage, &mut client).join(", "), expected);

        respawn(&mut stage, "fifth");
        speak(&mut stage);
        stage.remove(CART);
        assert_eq!(story(&mut stage, &mut client), ["leave", "enter fifth", "leave", "hear fifth"]);
    }
}

#[test]
fn what_hung_from_the_old_life_has_gone_or_come_off_by_then() {
    let fates: [fn(&mut Stage); 2] = [|it| it.remove(CRATE), |it| put_down(it, CRATE, 9)];
    for fate in fates {
        let (mut stage, mut client) = scene(true, &[(CRATE, CART)]);
        fate(&mut stage);
        respawn(&mut stage, "second");
        speak(&mut stage);
        stage.remove(CART);
        assert_eq!(
            story(&mut stage, &mut client),
            ["leave", "enter second", "leave", "hear second"]
        );
        assert!(client.ids().iter().eq(stage.live.keys()));
    }
}

#[test]
fn no_event_hangs_a_late_child_on_a_subscribers_new_life() {
    let (mut stage, mut client) = scene(true, &[(CRATE, CART)]);
    stage.tell_of_trip(stage.live[&CRATE].1.clone());
    stage.view.set_cut_off(true);
    (0..30).for_each(|_| assert_eq!(story(&mut stage, &mut client), [""; 0]));
    stage.tick_clock();
    respawn(&mut stage, "second");
    speak(&mut stage);
    stage.put(CART, east(300));
    let told = Vec::from_iter((0..5).flat_map(|_| story(&mut stage, &mut client)));
    assert_eq!(told, ["leave", "enter second", "leave", "hear second"]);
}

#[test]
fn a_child_that_stays_only_for_its_own_child_is_not_hung_on_the_new_life() {
    let (mut stage, mut client) = scene(false, &[(CRATE, CART), (LID, CRATE), (DECK, CART)]);
    stage.remove(LID);
    put_down(&mut stage, CRATE, 300);
    put_down(&mut stage, DECK, 5);
    respawn(&mut stage, "second");
    hang(&mut stage, DECK, CART, 0);
    let floor = stage.source.stamp;
    reconnect(&mut stage, &mut client, floor);
    let mut told = Vec::new();
    for _ in 0..12 {
        told.extend(story(&mut stage, &mut client));
        stage.answer_reads();
    }
    assert_eq!(told, ["leave", "enter second"]);
    assert_eq!(client.ids(), [AVATAR, CART, DECK]);
}

#[test]
fn a_player_is_shown_a_life_that_begins_and_ends_between_two_frames_for_its_event() {
    let (mut stage, mut client) = scene(false, &[]);
    respawn(&mut stage, "second");
    speak(&mut stage);
    stage.remove(CART);
    assert_eq!(story(&mut stage, &mut client), ["leave", "enter second", "leave", "hear second"]);

    create(&mut stage, CART, "third");
    speak(&mut stage);
    respawn(&mut stage, "fourth");
    assert_eq!(
        story(&mut stage, &mut client),
        ["enter third", "hear third", "leave", "enter fourth"]
    );
}

#[test]
fn last_words_come_before_the_next_life_enters() {
    for has_view_moved in [false, true] {
        let (mut stage, mut client) = scene(false, &[]);
        for name in ["second", "third"] {
            speak(&mut stage);
            respawn(&mut stage, name);
        }
        speak(&mut stage);
        if has_view_moved {
            let held = stage.export(&client);
            stage.open(&mut client, &held);
        }
        assert_eq!(
            story(&mut stage, &mut client).join(", "),
            "hear first, leave, enter second, hear second, leave, enter third, hear third"
        );
    }
}
