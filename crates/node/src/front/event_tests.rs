//! Events of emitters that are on the move.

use meridian_access::{Grant, Role};
use meridian_world::{Area, Data, Edit, Emission, Land, Layer, ObjectId, Patch};

use super::script::{SERVICE, create_on, grant_of, move_to, on_layer};
use crate::town::{Town, pose};

const BUS: ObjectId = ObjectId(50);
const HORN: ObjectId = ObjectId(51);
const SPEAKER: ObjectId = ObjectId(200);
const LISTENER: ObjectId = ObjectId(300);

fn emit(number: u8, radius_mm: Option<u32>) -> Edit {
    Edit::Emit(Box::new(Emission { payload: [number][..].into(), radius_mm, tenure: None }))
}

fn log_in(town: &mut Town, avatar: ObjectId, [x_m, y_m]: [u64; 2]) -> usize {
    let guest = town.invite(grant_of(avatar));
    town.submit(guest, avatar, Edit::Login(pose(x_m, y_m, 1000), Data::default()));
    guest
}

/// A town with a bus, and the guests who are its two riders.
fn town_with_riders() -> (Town, [usize; 2]) {
    let mut town = Town::quiet();
    town.submit(SERVICE, BUS, Edit::Create(pose(10, 10, 1000), Data::default()));
    let riders = [SPEAKER, LISTENER].map(|avatar| log_in(&mut town, avatar, [10, 11]));
    town.run(20);
    for avatar in [SPEAKER, LISTENER] {
        town.submit(SERVICE, avatar, Edit::Update(Patch::attach(BUS)));
    }
    town.run(50);
    (town, riders)
}

fn heard(town: &Town, guest: usize) -> Vec<u8> {
    town.guests[guest].events.concat()
}

#[test]
fn riders_hear_each_other_and_themselves_at_speed_and_across_borders() {
    let (mut town, riders) = town_with_riders();
    for step in 0..90 {
        if step % 3 == 0 {
            town.submit(riders[0], SPEAKER, emit(step / 3, Some(1000)));
        }
        town.submit(SERVICE, BUS, move_to(pose(10 + 2 * u64::from(step), 10, 1).place));
        town.step();
    }
    town.run(30);
    assert_eq!(riders.map(|it| heard(&town, it)), [(); 2].map(|()| Vec::from_iter(0..30)));
}

#[test]
fn and_when_their_vehicle_jumps_just_afterwards() {
    let (mut town, riders) = town_with_riders();
    let stops = [[190, 10], [190, 190], [110, 110], [10, 190], [10, 10]];
    for (number, [x_m, y_m]) in (0..20).zip(stops.into_iter().cycle()) {
        town.submit(riders[0], SPEAKER, emit(number, (number % 2 == 0).then_some(1000)));
        town.run(usize::from(number / 5));
        town.submit(SERVICE, BUS, move_to(pose(x_m, y_m, 1).place));
        town.run(21);
    }
    assert_eq!(riders.map(|it| heard(&town, it)), [(); 2].map(|()| Vec::from_iter(0..20)));
}

#[test]
fn and_hear_the_last_word_of_a_part_that_is_deleted() {
    let (mut town, riders) = town_with_riders();
    for number in 0..5 {
        town.submit(SERVICE, HORN, create_on(BUS));
        town.run(16);
        town.submit(SERVICE, HORN, emit(number, Some(2000)));
        town.submit(SERVICE, HORN, Edit::Delete);
        town.step();
        town.submit(SERVICE, BUS, move_to(pose(20 + 10 * u64::from(number), 10, 1).place));
        town.run(20);
    }
    assert_eq!(riders.map(|it| heard(&town, it)), [(); 2].map(|()| Vec::from_iter(0..5)));
}

#[test]
fn but_nobody_hears_who_only_sees_the_emitter_arrive() {
    let (mut town, _) = town_with_riders();
    let stranger = log_in(&mut town, ObjectId(400), [90, 10]);
    town.run(20);
    town.submit(SERVICE, SPEAKER, emit(0, Some(5000)));
    town.step();
    town.submit(SERVICE, BUS, move_to(pose(90, 10, 1).place));
    town.run(20);
    assert!(town.guests[stranger].session.set().get(SPEAKER).is_some());
    assert!(heard(&town, stranger).is_empty());
}

#[test]
fn a_moving_camera_hears_itself() {
    let mut town = Town::quiet();
    let camera = town.invite(Grant { camera: true, ..grant_of(SPEAKER) });
    town.submit(camera, SPEAKER, Edit::Login(pose(10, 10, 1), on_layer(Layer::CAMERA)));
    town.run(20);
    for number in 0..10 {
        town.submit(camera, SPEAKER, emit(number, None));
        town.submit(camera, SPEAKER, move_to(pose(11 + u64::from(number), 10, 1).place));
        town.run(6);
    }
    town.run(10);
    assert_eq!(heard(&town, camera), Vec::from_iter(0..10));
}

#[test]
fn a_speaker_hears_what_it_said_on_both_sides_of_a_jump_in_one_entry() {
    let mut town = Town::quiet();
    let speaker = log_in(&mut town, SPEAKER, [10, 10]);
    town.run(20);
    let stops = [[190, 190], [10, 190], [190, 10], [10, 10]];
    for (number, [x_m, y_m]) in (0..16).step_by(2).zip(stops.into_iter().cycle()) {
        town.submit(speaker, SPEAKER, emit(number, None));
        town.submit(speaker, SPEAKER, move_to(pose(x_m, y_m, 1).place));
        town.submit(speaker, SPEAKER, emit(number + 1, None));
        town.run(60);
    }
    assert_eq!(heard(&town, speaker), Vec::from_iter(0..16));
}

#[test]
fn a_rider_whose_data_changes_still_hears_its_vehicle_between_two_jumps() {
    let (mut town, riders) = town_with_riders();
    for number in 0..10 {
        town.submit(SERVICE, BUS, move_to(pose(40, 10, 1).place));
        town.submit(SERVICE, BUS, emit(number, Some(5000)));
        town.submit(SERVICE, BUS, move_to(pose(10, 10, 1).place));
        let patch = Patch { data: Some([number][..].into()), ..Patch::default() };
        town.submit(SERVICE, LISTENER, Edit::Update(patch));
        town.run(21);
    }
    assert_eq!(riders.map(|it| heard(&town, it)), [(); 2].map(|()| Vec::from_iter(0..10)));
}

#[test]
fn a_subscriber_has_the_state_of_last_words_though_one_entry_makes_and_deletes_it() {
    let (mut town, middle) = (Town::quiet(), pose(50, 50, 1));
    let service = town.invite(Grant { avatar: Some(LISTENER), ..Grant::new("map", Role::Service) });
    let mut camera = on_layer(Layer::CAMERA);
    camera.edit_extras(|it| it.area = Some(Area { min: [0; 2], max: [99_999; 2] }));
    town.submit(service, LISTENER, Edit::Login(middle, camera));
    town.submit(SERVICE, HORN, Edit::Create(middle, b"old"[..].into()));
    town.run(50);
    let renewal = Edit::Update(Patch { data: Some(b"new"[..].into()), ..Patch::default() });
    for edit in [renewal, emit(1, None), Edit::Delete] {
        town.submit(SERVICE, HORN, edit);
    }
    let sent_so_far = town.guests[service].heard.len();
    town.run(20);
    let mut messages = town.guests[service].heard[sent_so_far..].iter();
    assert!(messages.any(|(.., message)| message.windows(3).any(|it| it == b"new")));
    assert_eq!(heard(&town, service), [1]);
}

#[test]
fn and_of_an_object_that_leaves_and_then_comes_back_only_to_emit() {
    let (mut town, middle) = (Town::quiet(), pose(50, 50, 1));
    let service = town.invite(Grant { avatar: Some(LISTENER), ..Grant::new("map", Role::Service) });
    let mut camera = on_layer(Layer::CAMERA);
    camera.edit_extras(|it| it.area = Some(Area { min: [0; 2], max: [99_999; 2] }));
    town.submit(service, LISTENER, Edit::Login(middle, camera));
    // Its home is under the camera, so each of its changes is made there with no handoff.
    let land = Land { columns: 2, rows: 2, region_side_mm: 100_000 };
    let horn = (1000..)
        .map(ObjectId)
        .find(|&it| land.home_of(it) == land.region_at(middle.place))
        .unwrap();
    for number in 0..5 {
        town.submit(SERVICE, horn, Edit::Create(middle, Data::default()));
        town.run(21);
        town.submit(SERVICE, horn, Edit::Delete);
        town.step();
        let sent_so_far = town.guests[service].heard.len();
        for edit in [Edit::Create(middle, b"new"[..].into()), emit(number, None), Edit::Delete] {
            town.submit(SERVICE, horn, edit);
        }
        town.run(20);
        let mut messages = town.guests[service].heard[sent_so_far..].iter();
        let has_state = messages.any(|(.., message)| message.windows(3).any(|it| it == b"new"));
        assert_eq!(has_state, heard(&town, service).contains(&number));
    }
    // In some rounds, a frame falls between the deletion and the event.
    assert!(!heard(&town, service).is_empty());
}

#[test]
fn events_do_not_each_take_their_emitters_state_to_other_servers() {
    let mut town = Town::quiet();
    // Both servers mirror a giant.
    town.submit(SERVICE, BUS, Edit::Create(pose(10, 10, 100_000), [7; 1000][..].into()));
    town.submit(SERVICE, HORN, create_on(BUS));
    town.run(50);
    (0..200).for_each(|number| town.submit(SERVICE, HORN, emit(number, None)));
    let bytes_of_a_step = |_| {
        town.step();
        town.packets.iter().map(|(_, packet)| packet.len()).sum::<usize>()
    };
    let bytes: usize = (0..20).map(bytes_of_a_step).sum();
    assert!((4000..40_000).contains(&bytes), "{bytes} bytes");
}
