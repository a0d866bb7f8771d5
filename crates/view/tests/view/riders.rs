//! What a viewer is told of groups while the mirror has some of their news and lacks the rest.

use meridian_feed::Scene;
use meridian_protocol::frame::{Event, Set};
use meridian_region::Emitted;
use meridian_view::{HeldSet, Observation, Reading, Source, Viewer};
use meridian_world::{Layer, Object, ObjectId, Offset, Place, RegionId, Stamp, Version};

use crate::stage::{AVATAR, Client, Stage, digest_of, east};

pub const VAN: u64 = 2;
pub const FRIEND: u64 = 3;
pub const ROOM: Layer = Layer(7);

/// The avatar and a friend, who both ride a van on this layer.
pub fn ride(layer: Layer) -> (Stage, Viewer) {
    let mut stage = Stage::new();
    stage.tick_clock();
    stage.edit(VAN, |van| van.data.edit_extras(|extras| extras.layer = layer));
    for rider in [AVATAR, FRIEND] {
        stage.edit(rider, |it| {
            it.pose.place = Offset::new(rider as i32 * 100, 0, 0).into();
            it.data = it.data.clone().with_parent(Some(ObjectId(VAN)));
        });
    }
    let viewer = stage.connect(AVATAR, 0, Set::default()).viewer;
    (stage, viewer)
}

/// Takes a step, and returns the objects that the viewer is sent and how many events it hears.
pub fn step(stage: &mut Stage, viewer: &mut Viewer, set: &mut Set) -> (Vec<Object>, usize) {
    stage.view.step(&mut [viewer]);
    stage.view.check_invariants();
    let (mut frame, mut sent, mut heard) = (Vec::new(), Vec::new(), 0);
    stage.view.write_frame(viewer, &mut stage.scratch, &mut frame);
    for (range, digest) in stage.scratch.frames() {
        let note = |event: Event| match event {
            Event::Enter(object) | Event::Update(object) => sent.push(object.clone()),
            Event::Emitted(..) => heard += 1,
            _ => {}
        };
        set.apply(&frame[range], note).unwrap();
        assert_eq!(digest, digest_of(set));
    }
    (sent, heard)
}

fn whisper_of(stage: &Stage, id: u64) -> Emitted {
    stage.emission(id, 5, Some(3000))
}

#[test]
fn a_former_rider_is_sent_no_hidden_version_of_the_vehicle_however_late_its_own_news_is() {
    for layer in [Layer::PUBLIC, ROOM] {
        let ((mut stage, mut viewer), mut set) = (ride(layer), Set::default());
        assert!(step(&mut stage, &mut viewer, &mut set).0.iter().any(|it| it.id.0 == VAN));
        // The feed that would say that the avatar has stepped off is late.
        stage.parted.extend([AVATAR, FRIEND]);
        stage.source = Source { region: Some(RegionId(1)), stamp: Stamp(9) };
        stage.view.set_passed(RegionId(1), Stamp(9));
        stage.edit(VAN, |van| {
            van.data = b"secret"[..].into();
            van.data.edit_extras(|extras| extras.layer = ROOM);
        });
        assert_eq!(step(&mut stage, &mut viewer, &mut set).0, [], "it rode on layer {layer}");
        assert_eq!(stage.view.sight_of(ObjectId(AVATAR), ObjectId(FRIEND)), None);
    }
}

#[test]
fn fellow_riders_hear_a_whisper_between_a_jump_and_a_jump_back() {
    assert_eq!(whispers_heard(300), 1);
}

#[test]
fn but_not_one_from_the_far_end_of_the_van_though_the_speaker_comes_near_at_once() {
    assert_eq!(whispers_heard(9000), 0);
}

#[test]
fn an_event_that_is_repeated_later_is_for_a_fellow_rider_only_if_that_was_near_at_the_time() {
    for (offset_mm, heard) in [(300, 1), (9000, 0)] {
        let ((mut stage, mut viewer), mut set) = (ride(Layer::PUBLIC), Set::default());
        stage.put(FRIEND, Offset::new(offset_mm, 0, 0).into());
        stage.put(VAN, east(200));
        let whisper = whisper_of(&stage, FRIEND);
        stage.put(VAN, east(0));
        stage.source.stamp = whisper.order.stamp.next();
        stage.view.set_passed(RegionId(0), stage.source.stamp);
        if offset_mm != 300 {
            stage.put(FRIEND, Offset::new(300, 0, 0).into());
        }
        (0..3).for_each(|_| _ = step(&mut stage, &mut viewer, &mut set));
        stage.view.hear(ObjectId(FRIEND), whisper, true);
        assert_eq!(step(&mut stage, &mut viewer, &mut set).1, heard, "from {offset_mm} mm");
    }
}

/// Both riders are avatars. The van jumps, the friend whispers from this offset, and the van comes back.
/// Returns how many events the viewer hears if `then` follows before its next frame.
fn heard_in_spite_of(offset_mm: i32, then: impl FnOnce(&mut Stage)) -> usize {
    let ((mut stage, mut viewer), mut set) = (ride(Layer::PUBLIC), Set::default());
    stage.edit(AVATAR, |it| it.data.edit_extras(|extras| extras.is_avatar = true));
    stage.put(FRIEND, Offset::new(offset_mm, 0, 0).into());
    (0..3).for_each(|_| _ = step(&mut stage, &mut viewer, &mut set));
    stage.put(VAN, east(200));
    let whisper = whisper_of(&stage, FRIEND);
    stage.source.stamp = whisper.order.stamp;
    stage.view.hear(ObjectId(FRIEND), whisper, false);
    stage.put(VAN, east(0));
    then(&mut stage);
    step(&mut stage, &mut viewer, &mut set).1
}

#[test]
fn a_rider_that_was_in_range_hears_a_whisper_though_it_shifts_in_its_seat() {
    for (offset_mm, heard) in [(300, 1), (9000, 0)] {
        let shift = |it: &mut Stage| it.put(AVATAR, Offset::new(offset_mm, 50, 0).into());
        assert_eq!(heard_in_spite_of(offset_mm, shift), heard, "from {offset_mm} mm");
    }
}

#[test]
fn and_though_it_takes_a_threshold_by_which_it_would_not_have_seen_the_speaker() {
    let squint_and_lean_in = |stage: &mut Stage| {
        let threshold = Some("1.0".parse().unwrap());
        stage.edit(AVATAR, |it| it.data.edit_extras(|it| it.settings.threshold = threshold));
        stage.put(FRIEND, Offset::new(300, 0, 0).into());
    };
    assert_eq!(heard_in_spite_of(2900, squint_and_lean_in), 1);
}

#[test]
fn a_new_life_of_the_speaker_brings_no_whisper_from_afar() {
    let respawn = |stage: &mut Stage| {
        stage.remove(FRIEND);
        crate::events::hang(stage, FRIEND, VAN, 0);
    };
    assert_eq!(heard_in_spite_of(300, respawn), 0);
}

#[test]
fn a_viewer_that_was_in_range_hears_a_whisper_though_it_boards_and_squints_as_the_van_jumps() {
    for (metres, heard) in [(60, 1), (95, 0)] {
        let ((mut stage, _), mut set) = (ride(Layer::PUBLIC), Set::default());
        stage.edit(VAN, |van| van.pose.size_mm = 20_000);
        stage.put(4, east(metres));
        let mut viewer = stage.connect(4, 0, Set::default()).viewer;
        (0..3).for_each(|_| _ = step(&mut stage, &mut viewer, &mut set));
        stage.view.hear(ObjectId(FRIEND), stage.emission(FRIEND, 5, None), false);
        stage.put(VAN, east(metres + 5));
        stage.edit(4, |it| {
            (it.pose.place, it.data) =
                (Offset::default().into(), it.data.clone().with_parent(Some(ObjectId(VAN))));
            it.data.edit_extras(|it| it.settings.threshold = Some("1.0".parse().unwrap()));
        });
        assert_eq!(step(&mut stage, &mut viewer, &mut set).1, heard, "from {metres} m");
    }
}

#[test]
fn a_rider_whose_view_has_followed_the_van_hears_what_was_said_on_the_way() {
    assert_eq!(heard_after_following_the_van(|_| {}), 1);
}

#[test]
fn and_so_it_does_if_it_has_shifted_in_its_seat_too() {
    assert_eq!(heard_after_following_the_van(|it| it.put(AVATAR, Offset::new(0, 50, 0).into())), 1);
}

/// The new mirror has the whisper only as a repeat, and the riders as they are after what follows it `then`.
fn heard_after_following_the_van(then: impl FnOnce(&mut Stage)) -> usize {
    let (mut old, _) = ride(Layer::PUBLIC);
    let mut client = old.connect(AVATAR, 0, Set::default());
    step(&mut old, &mut client.viewer, &mut client.set);
    old.put(VAN, east(-400));
    let whisper = whisper_of(&old, FRIEND);
    then(&mut old);
    old.put(VAN, east(100));

    let mut new = Stage::new().fed_by(Source { region: Some(RegionId(0)), stamp: Stamp(9) });
    for id in [VAN, AVATAR, FRIEND] {
        new.insert(old.live[&id].1.clone());
    }
    new.view.hear(ObjectId(FRIEND), whisper, true);
    for id in [FRIEND, AVATAR] {
        let last = old.view.observe(ObjectId(id)).unwrap();
        old.view.remove(old.live[&id].0, last, old.source.stamp);
    }
    let held = old.export(&client);
    new.open(&mut client, &held);
    step(&mut new, &mut client.viewer, &mut client.set).1
}

/// What is carried off the land counts as being at its edge, so a turn can bring two riders nearer.
#[test]
fn a_whisper_is_not_for_a_rider_whom_only_the_edge_of_the_land_has_brought_near() {
    let ((mut stage, mut viewer), mut set) = (ride(Layer::PUBLIC), Set::default());
    stage.put(VAN, Place::new(1000, 50_000, 0));
    stage.put(AVATAR, Offset::default().into());
    stage.put(FRIEND, Offset::new(9000, 0, 0).into());
    (0..3).for_each(|_| _ = step(&mut stage, &mut viewer, &mut set));
    let whisper = whisper_of(&stage, FRIEND);
    stage.source.stamp = whisper.order.stamp;
    stage.view.hear(ObjectId(FRIEND), whisper, false);
    stage.edit(VAN, |van| van.pose.rotation.yaw = 1 << 15);
    assert_eq!(step(&mut stage, &mut viewer, &mut set).1, 0);
}

/// The friend whispers from this offset, and is then at 300 mm.
fn whispers_heard(offset_mm: i32) -> usize {
    let ((mut stage, mut viewer), mut set) = (ride(Layer::PUBLIC), Set::default());
    stage.put(FRIEND, Offset::new(offset_mm, 0, 0).into());
    (0..3).for_each(|_| _ = step(&mut stage, &mut viewer, &mut set));
    stage.put(VAN, east(200));
    let whisper = whisper_of(&stage, FRIEND);
    stage.source.stamp = whisper.order.stamp;
    stage.view.hear(ObjectId(FRIEND), whisper, false);
    stage.put(VAN, east(0));
    if offset_mm != 300 {
        stage.put(FRIEND, Offset::new(300, 0, 0).into());
    }
    step(&mut stage, &mut viewer, &mut set).1
}

#[test]
fn a_tiny_root_is_in_sight_of_whoever_sees_what_hangs_from_it() {
    let (mut stage, _) = ride(Layer::PUBLIC);
    stage.edit(VAN, |van| van.pose.size_mm = 1);
    for (place, is_seen) in [(east(50), true), (east(100), false)] {
        stage.put(4, place);
        assert_eq!(stage.view.sight_of(ObjectId(4), ObjectId(VAN)).unwrap().1, is_seen);
    }
}

/// A client brings an object that is gone. Its avatar comes after `wait` steps, and each read takes
/// `delay` steps. Returns in which of the frames from then on the object is dropped.
fn frame_of_the_drop(wait: u64, delay: u64) -> Option<u64> {
    let (mut stage, mut reads) = (Stage::new(), Vec::new());
    let held = HeldSet { is_replayable: true, ..HeldSet::claimed(Stamp(0), (vec![VAN], vec![1])) };
    let mut viewer = stage.view.add_viewer(ObjectId(AVATAR), &held);
    (0..wait).for_each(|_| stage.view.step(&mut [&mut viewer]));
    stage.put(AVATAR, Place::new(0, 0, 0));
    (0..30).find(|_| {
        stage.view.step(&mut [&mut viewer]);
        stage.view.write_frame(&mut viewer, &mut stage.scratch, &mut Vec::new());
        let now = stage.view.steps();
        // As a server does, it has one read of an id under way at a time.
        reads.extend(stage.missing().pop().filter(|_| reads.is_empty()).map(|_| now));
        if let Some(asked) = reads.pop_if(|asked| now >= *asked + delay) {
            let found = Observation { version: Version(2), ..Observation::of(None) };
            stage.view.handle_reading(
                ObjectId(VAN),
                Reading { found, load: None, asked, clock: Stamp(1) },
            );
        }
        viewer.set_size() == 1
    })
}

#[test]
fn the_moment_of_a_drop_does_not_show_how_long_its_read_took() {
    for wait in [0, 20] {
        let frames = [0, 1, 3, 6].map(|delay| frame_of_the_drop(wait, delay));
        assert!(frames.iter().all(|it| it.is_some() && *it == frames[0]), "{frames:?}");
    }
}

#[test]
fn last_words_are_not_heard_by_way_of_a_hidden_place_or_of_a_size_from_before_them() {
    for (layer, size_mm, is_heard) in
        [(Layer::PUBLIC, 1800, true), (ROOM, 1800, false), (Layer::PUBLIC, 1, false)]
    {
        let (mut stage, mut set) = (Stage::new(), Set::default());
        [AVATAR, FRIEND].into_iter().for_each(|id| stage.put(id, east(0)));
        let mut viewer = stage.connect(AVATAR, 0, Set::default()).viewer;
        (0..3).for_each(|_| _ = step(&mut stage, &mut viewer, &mut set));
        let mut words = whisper_of(&stage, FRIEND);
        words.pose.size_mm = size_mm;
        stage.view.hear(ObjectId(FRIEND), words, false);
        // Both jump, and the friend is deleted at once.
        [AVATAR, FRIEND].into_iter().for_each(|id| stage.put(id, east(200)));
        stage.edit(FRIEND, |it| it.data.edit_extras(|extras| extras.layer = layer));
        stage.remove(FRIEND);
        assert_eq!(
            step(&mut stage, &mut viewer, &mut set).1,
            usize::from(is_heard),
            "{layer}, {size_mm}"
        );
    }
}

#[test]
fn a_child_whose_news_is_late_stays_in_the_set_when_its_former_parent_is_deleted() {
    let (mut stage, _) = ride(Layer::PUBLIC);
    stage.put(4, east(1));
    let mut client = stage.connect(4, 0, Set::default());
    let mut ids_after_a_step = |stage: &mut Stage| {
        size_after_a_step(stage, &mut client);
        [AVATAR, VAN, FRIEND].map(|id| client.ids().contains(&id))
    };
    assert_eq!(ids_after_a_step(&mut stage), [true; 3]);
    // Both riders have stepped off into other regions, whose feeds have yet to say so.
    stage.remove(VAN);
    assert_eq!(ids_after_a_step(&mut stage), [true; 3]);
    stage.tick_clock();
    stage.remove(AVATAR);
    assert_eq!(ids_after_a_step(&mut stage), [false, true, true]);
    stage
        .edit(FRIEND, |it| (it.pose.place, it.data) = (east(2), it.data.clone().with_parent(None)));
    assert_eq!(ids_after_a_step(&mut stage), [false, false, true]);
}

#[test]
fn nobody_sees_from_a_deleted_avatar_that_stays_for_a_late_child() {
    let (mut stage, _) = ride(Layer::PUBLIC);
    let mut viewer = stage.connect(VAN, 0, Set::default()).viewer;
    stage.remove(VAN);
    assert_eq!(step(&mut stage, &mut viewer, &mut Set::default()).0, []);
    assert_eq!(stage.view.sight_of(ObjectId(VAN), ObjectId(FRIEND)), None);
}

#[test]
fn deleted_objects_that_the_mirror_has_hanging_from_one_another_all_go() {
    let (mut stage, _) = ride(Layer::PUBLIC);
    stage.edit(VAN, |van| van.data = van.data.clone().with_parent(Some(ObjectId(FRIEND))));
    [VAN, FRIEND, AVATAR].into_iter().for_each(|id| stage.remove(id));
    stage.view.step(&mut []);
    assert!([VAN, FRIEND].iter().all(|&id| stage.view.get(ObjectId(id)).is_none()));
}

#[test]
fn an_event_is_not_judged_by_a_place_that_its_object_may_have_left_before_it() {
    let (mut stage, mut set) = (Stage::new(), Set::default());
    stage.put(AVATAR, east(20));
    stage.put(FRIEND, east(1));
    let mut viewer = stage.connect(AVATAR, 0, Set::default()).viewer;
    (0..3).for_each(|_| _ = step(&mut stage, &mut viewer, &mut set));
    // Another region tells of the whisper, and this one has yet to say that the friend has gone there.
    let mut whisper = whisper_of(&stage, FRIEND);
    whisper.pose.place = east(10);
    stage.view.hear(ObjectId(FRIEND), whisper, false);
    stage.put(AVATAR, east(0));
    assert_eq!(step(&mut stage, &mut viewer, &mut set).1, 0);
}

#[test]
fn a_held_object_waits_for_a_new_parent_that_the_mirror_has_yet_to_get() {
    let mut stage = Stage::new();
    [AVATAR, FRIEND].into_iter().for_each(|id| stage.put(id, east(id as i32)));
    let mut client = stage.connect(AVATAR, 0, Set::default());
    step(&mut stage, &mut client.viewer, &mut client.set);
    stage.edit(FRIEND, |it| {
        it.pose.place = Offset::default().into();
        it.data = it.data.clone().with_parent(Some(ObjectId(VAN)));
    });
    step(&mut stage, &mut client.viewer, &mut client.set);
    assert!(stage.view.is_overdue(&client.viewer));
    let held = stage.export(&client);
    stage.open(&mut client, &held);
    step(&mut stage, &mut client.viewer, &mut client.set);
    assert_eq!(client.viewer.set_size(), 2);
    stage.put(VAN, east(3));
    step(&mut stage, &mut client.viewer, &mut client.set);
    assert!([VAN, FRIEND].iter().all(|&id| stage.view.is_held(&client.viewer, ObjectId(id))));
}

#[test]
fn a_brought_child_is_not_dropped_by_where_the_last_view_placed_it_if_this_one_sees_it() {
    let (mut old, _) = ride(Layer::PUBLIC);
    let mut new = Stage::new();
    [AVATAR, VAN].into_iter().for_each(|id| new.put(id, east(0)));
    old.put(4, east(1));
    new.put(4, east(1));
    let friend = old.live[&FRIEND].1.clone();
    new.edit(FRIEND, |it| *it = friend);
    let mut client = old.connect(4, 0, Set::default());
    step(&mut old, &mut client.viewer, &mut client.set);
    // The old mirror has the van far away. The new one is held back, since its feed is below the floor.
    old.put(VAN, east(500));
    let held = HeldSet { floor: Stamp(9), ..old.export(&client) };
    let objects = held.objects.iter().filter(|it| [FRIEND, 4].contains(&it.0.0)).collect();
    let held = HeldSet { objects, parents: Vec::new(), ..held };
    let mut viewer = new.view.add_viewer(ObjectId(4), &held);
    new.view.step(&mut [&mut viewer]);
    assert_eq!(new.view.write_frame(&mut viewer, &mut new.scratch, &mut Vec::new()).leaves, 0);
}

#[test]
fn a_late_child_stays_when_its_former_parent_goes_from_one_of_the_viewers_layers_to_another() {
    let (mut stage, _) = ride(ROOM);
    stage.edit(4, |it| {
        it.data.edit_extras(|extras| extras.settings.layers = vec![ROOM, Layer(8)].into());
    });
    let mut client = stage.connect(4, 0, Set::default());
    step(&mut stage, &mut client.viewer, &mut client.set);
    assert_eq!(client.viewer.set_size(), 4);
    // The riders have stepped off into another region, so nothing says that they are on the new layer.
    stage.parted.extend([AVATAR, FRIEND]);
    stage.edit(VAN, |van| van.data.edit_extras(|extras| extras.layer = Layer(8)));
    step(&mut stage, &mut client.viewer, &mut client.set);
    assert!(stage.view.is_overdue(&client.viewer));
    let held = stage.export(&client);
    stage.open(&mut client, &held);
    step(&mut stage, &mut client.viewer, &mut client.set);
    assert_eq!(client.viewer.set_size(), 4);
}

#[test]
fn a_late_grandchild_stays_when_its_former_root_goes_to_another_of_the_viewers_layers() {
    let (mut stage, _) = ride(ROOM);
    stage.edit(FRIEND, |it| it.data = it.data.clone().with_parent(Some(ObjectId(AVATAR))));
    stage.edit(4, |it| {
        it.data.edit_extras(|extras| extras.settings.layers = vec![ROOM, Layer(8)].into());
    });
    let mut client = stage.connect(4, 0, Set::default());
    step(&mut stage, &mut client.viewer, &mut client.set);
    // The friend has left for another region, whose feed is late. The van is published.
    stage.parted.insert(FRIEND);
    stage.tell_of_ties(AVATAR);
    stage.edit(VAN, |van| van.data.edit_extras(|extras| extras.layer = Layer::PUBLIC));
    step(&mut stage, &mut client.viewer, &mut client.set);
    assert_eq!(client.viewer.set_size(), 4);
    // Its former parent has left too, and the van goes to another layer.
    stage.parted.insert(AVATAR);
    stage.edit(VAN, |van| van.data.edit_extras(|extras| extras.layer = Layer(8)));
    step(&mut stage, &mut client.viewer, &mut client.set);
    assert_eq!(client.viewer.set_size(), 4);
}

#[test]
fn a_late_child_stays_when_its_former_parent_goes_to_another_layer_while_it_is_brought() {
    let (mut stage, _) = ride(ROOM);
    stage.edit(4, |it| {
        it.data.edit_extras(|extras| extras.settings.layers = vec![ROOM, Layer(8)].into());
    });
    let mut client = stage.connect(4, 0, Set::default());
    step(&mut stage, &mut client.viewer, &mut client.set);
    let held = stage.export(&client);
    stage.parted.extend([AVATAR, FRIEND]);
    stage.edit(VAN, |van| van.data.edit_extras(|extras| extras.layer = Layer(8)));
    stage.open(&mut client, &held);
    step(&mut stage, &mut client.viewer, &mut client.set);
    assert_eq!(client.viewer.set_size(), 4);
}

#[test]
fn a_late_child_stays_when_the_id_of_its_deleted_parent_is_created_again_on_another_layer() {
    let (mut stage, _) = ride(ROOM);
    stage.edit(4, |it| {
        it.data.edit_extras(|extras| extras.settings.layers = vec![ROOM, Layer(8)].into());
    });
    let mut client = stage.connect(4, 0, Set::default());
    step(&mut stage, &mut client.viewer, &mut client.set);
    stage.remove(VAN);
    step(&mut stage, &mut client.viewer, &mut client.set);
    stage.edit(VAN, |van| van.data.edit_extras(|extras| extras.layer = Layer(8)));
    step(&mut stage, &mut client.viewer, &mut client.set);
    assert_eq!(client.viewer.set_size(), 4);
}

#[test]
fn a_former_rider_does_not_see_from_a_new_object_that_has_its_deleted_vehicles_id() {
    let ((mut stage, mut viewer), mut set) = (ride(Layer::PUBLIC), Set::default());
    step(&mut stage, &mut viewer, &mut set);
    stage.remove(VAN);
    stage.source = Source { region: Some(RegionId(1)), stamp: Stamp(9) };
    stage.view.set_passed(RegionId(1), Stamp(9));
    stage.edit(VAN, |van| van.data.edit_extras(|extras| extras.layer = ROOM));
    assert_eq!(step(&mut stage, &mut viewer, &mut set).0, []);
}

/// A bystander stands beside a van that can be seen from much farther away than its riders.
fn watch_a_large_van() -> (Stage, Client) {
    let (mut stage, _) = ride(Layer::PUBLIC);
    stage.edit(VAN, |van| van.pose.size_mm = 20_000);
    stage.put(4, east(1));
    let client = stage.connect(4, 0, Set::default());
    (stage, client)
}

/// The size of the client's set after one step. A view that is overdue is opened afresh.
pub fn size_after_a_step(stage: &mut Stage, client: &mut Client) -> usize {
    step(stage, &mut client.viewer, &mut client.set);
    if stage.view.is_overdue(&client.viewer) {
        let held = stage.export(client);
        stage.open(client, &held);
        step(stage, &mut client.viewer, &mut client.set);
    }
    client.viewer.set_size()
}

#[test]
fn a_late_child_is_not_carried_out_of_sight_by_a_former_parent_that_is_in_another_region() {
    let (mut stage, mut client) = watch_a_large_van();
    assert_eq!(size_after_a_step(&mut stage, &mut client), 4);
    // The riders have stepped off, but their region's feed is late. The van has gone on without them.
    stage.parted.extend([AVATAR, FRIEND]);
    let late = stage.source;
    stage.source = Source { region: Some(RegionId(1)), stamp: Stamp(9) };
    stage.view.set_passed(RegionId(1), Stamp(9));
    stage.put(VAN, east(300));
    assert_eq!(size_after_a_step(&mut stage, &mut client), 4);
    // The late feed first tells of a change from before they stepped off.
    stage.source = late;
    stage.tick_clock();
    stage.edit(FRIEND, |it| it.pose.size_mm += 1);
    assert_eq!(size_after_a_step(&mut stage, &mut client), 4);
    (0..9).for_each(|_| stage.tick_clock());
    for rider in [AVATAR, FRIEND] {
        stage.edit(rider, |it| {
            (it.pose.place, it.data) = (east(2), it.data.clone().with_parent(None))
        });
    }
    assert_eq!(size_after_a_step(&mut stage, &mut client), 4);
    assert_eq!(stage.view.observe(ObjectId(FRIEND)).unwrap().layer, Layer::PUBLIC);
    assert!(stage.view.is_held(&client.viewer, ObjectId(FRIEND)));
}

#[test]
fn a_group_that_arrives_whole_from_another_region_needs_no_new_view() {
    let ((mut stage, mut viewer), mut set) = (ride(Layer::PUBLIC), Set::default());
    step(&mut stage, &mut viewer, &mut set);
    stage.source = Source { region: Some(RegionId(1)), stamp: Stamp(9) };
    stage.view.set_passed(RegionId(1), Stamp(9));
    stage.put(VAN, east(300));
    for rider in [AVATAR, FRIEND] {
        let (key, Object { version, pose, .. }) = stage.live[&rider];
        stage.view.update(key, version, &pose, None, stage.source);
        stage.tell_of_ties(rider);
    }
    assert_eq!(step(&mut stage, &mut viewer, &mut set).0.len(), 1);
    assert!(!stage.view.is_overdue(&viewer));
}

/// A bystander holds the van and its riders. Their region's feed is late, and `source` tells that the
/// van's id has been deleted and created again by `edit`. Returns the size of the bystander's set.
fn set_size_once_the_van_is_made_again(source: Source, edit: impl FnOnce(&mut Object)) -> usize {
    let (mut stage, _) = ride(Layer::PUBLIC);
    stage.edit(VAN, |van| van.pose.size_mm = 20_000);
    stage.put(4, east(1));
    let mut client = stage.connect(4, 0, Set::default());
    step(&mut stage, &mut client.viewer, &mut client.set);
    assert_eq!(client.viewer.set_size(), 4);
    stage.source = source;
    stage.parted.extend([AVATAR, FRIEND]);
    stage.view.set_passed(RegionId(1), source.stamp);
    stage.edit(VAN, edit);
    step(&mut stage, &mut client.viewer, &mut client.set);
    if stage.view.is_overdue(&client.viewer) {
        let held = stage.export(&client);
        stage.open(&mut client, &held);
        step(&mut stage, &mut client.viewer, &mut client.set);
    }
    client.viewer.set_size()
}

/// A new object is first told of by its id's home, as it departs from there.
#[test]
fn a_late_child_is_not_carried_out_of_sight_by_a_former_parent_that_is_in_mid_handoff() {
    let departing = Source { region: None, stamp: Stamp(9) };
    assert_eq!(set_size_once_the_van_is_made_again(departing, |it| it.pose.place = east(300)), 4);
}

/// The feed of the region that the group set out for is late, and the van has come back without its riders.
#[test]
fn a_child_in_mid_handoff_is_not_carried_out_of_sight_by_a_parent_that_has_gone_on_without_it() {
    for region in [Some(RegionId(0)), Some(RegionId(1)), None] {
        let (mut stage, _) = ride(Layer::PUBLIC);
        stage.edit(VAN, |van| van.pose.size_mm = 20_000);
        stage.put(4, east(1));
        let mut client = stage.connect(4, 0, Set::default());
        for id in [VAN, AVATAR, FRIEND] {
            let (key, Object { version, pose, .. }) = stage.live[&id];
            stage.view.update(key, version, &pose, None, Source { region: None, stamp: Stamp(7) });
        }
        step(&mut stage, &mut client.viewer, &mut client.set);
        assert_eq!(client.viewer.set_size(), 4);
        stage.source = Source { region, stamp: Stamp(9) };
        stage.parted.extend([AVATAR, FRIEND]);
        region.into_iter().for_each(|it| stage.view.set_passed(it, Stamp(9)));
        stage.put(VAN, east(300));
        step(&mut stage, &mut client.viewer, &mut client.set);
        if stage.view.is_overdue(&client.viewer) {
            let held = stage.export(&client);
            stage.open(&mut client, &held);
            step(&mut stage, &mut client.viewer, &mut client.set);
        }
        assert_eq!(client.viewer.set_size(), 4, "the van is in {region:?}");
    }
}

#[test]
fn a_late_child_stays_when_its_former_parent_has_become_a_camera_in_another_region() {
    let source = Source { region: Some(RegionId(1)), stamp: Stamp(9) };
    let hide = |it: &mut Object| it.data.edit_extras(|extras| extras.layer = Layer::CAMERA);
    assert_eq!(set_size_once_the_van_is_made_again(source, hide), 4);
}

/// A session's review asks again after the feeds have been taken in, and before the view's step.
#[test]
fn a_former_rider_sees_nothing_from_where_its_vehicle_has_gone_even_before_the_next_step() {
    let ((mut stage, mut viewer), mut set) = (ride(Layer::PUBLIC), Set::default());
    stage.put(4, east(301));
    step(&mut stage, &mut viewer, &mut set);
    let sees = |stage: &Stage, avatar, id| {
        stage.view.sight_of(ObjectId(avatar), ObjectId(id)).is_some_and(|(_, is_seen)| is_seen)
    };
    assert!(!sees(&stage, AVATAR, 4) && !sees(&stage, 4, FRIEND));
    stage.parted.extend([AVATAR, FRIEND]);
    stage.source = Source { region: Some(RegionId(1)), stamp: Stamp(9) };
    stage.put(VAN, east(300));
    stage.view.set_passed(RegionId(1), Stamp(9));
    assert_eq!([sees(&stage, AVATAR, 4), sees(&stage, 4, FRIEND)], [false; 2]);
}

#[test]
fn a_former_rider_is_not_carried_out_of_sight_while_it_waits_for_its_slice_of_a_snapshot() {
    let (mut stage, mut client) = watch_a_large_van();
    assert_eq!(size_after_a_step(&mut stage, &mut client), 4);
    // The feed has missed the riders' stepping off. The first slice has the van, which has gone on.
    stage.parted.extend([AVATAR, FRIEND]);
    stage.source.stamp = Stamp(9);
    stage.put(VAN, east(300));
    assert_eq!(size_after_a_step(&mut stage, &mut client), 4);
    stage.tick_clock();
    for rider in [AVATAR, FRIEND] {
        stage.edit(rider, |it| {
            (it.pose.place, it.data) = (east(2), it.data.clone().with_parent(None))
        });
    }
    assert_eq!(size_after_a_step(&mut stage, &mut client), 4);
    assert!(stage.view.is_held(&client.viewer, ObjectId(FRIEND)));
}

#[test]
fn a_brought_child_stays_when_the_new_mirror_has_its_version_on_an_older_layer() {
    let [mut ahead, mut behind] = [(); 2].map(|()| ride(ROOM).0);
    for stage in [&mut ahead, &mut behind] {
        stage.put(4, east(1));
        stage.tick_clock();
        stage.parted.extend([AVATAR, FRIEND]);
        stage.edit(VAN, |van| van.data.edit_extras(|extras| extras.layer = Layer::PUBLIC));
    }
    let publish_riders = |stage: &mut Stage| {
        stage.parted.clear();
        stage.tell_of_ties(VAN);
        for rider in [AVATAR, FRIEND] {
            let (key, Object { version, pose, .. }) = stage.live[&rider];
            stage.view.update(key, version, &pose, None, stage.source);
            stage.tell_of_ties(rider);
        }
    };
    publish_riders(&mut ahead);
    let mut client = ahead.connect(4, 0, Set::default());
    step(&mut ahead, &mut client.viewer, &mut client.set);
    assert_eq!(client.viewer.set_size(), 4);
    // The other mirror has had the van from a newer source than its riders.
    [AVATAR, FRIEND].into_iter().for_each(|rider| behind.view.orphan(behind.live[&rider].0));
    let held = ahead.export(&client);
    behind.open(&mut client, &held);
    step(&mut behind, &mut client.viewer, &mut client.set);
    assert_eq!(client.viewer.set_size(), 4);
    publish_riders(&mut behind);
    step(&mut behind, &mut client.viewer, &mut client.set);
    assert!(behind.view.is_held(&client.viewer, ObjectId(FRIEND)));
}
