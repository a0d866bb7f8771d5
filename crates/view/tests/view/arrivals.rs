//! Logins, and clients that bring a floor and a set from another server.

use meridian_feed::Scene;
use meridian_protocol::frame::Set;
use meridian_view::{HeldSet, Source};
use meridian_world::{ObjectId, Place, RegionId, Stamp, Version, limits};

use crate::stage::{AVATAR, Stage, east};

const FLOOR: u64 = 100;
const CURRENT: Source = Source { region: Some(RegionId(0)), stamp: Stamp(FLOOR) };
const LAGGING: Source = Source { region: Some(RegionId(5)), stamp: Stamp(FLOOR - 1) };

/// The set of a client that saw the avatar and these objects, all at version 1.
fn set_of(ids: &[u64]) -> Set {
    let mut stage = Stage::new();
    [AVATAR].iter().chain(ids).for_each(|&id| stage.put(id, east(0)));
    let mut client = stage.connect(AVATAR, 0, Set::default());
    stage.step([&mut client]);
    client.set
}

/// A mirror with a current avatar, whose further objects come from `source`.
fn mirror(source: Source) -> Stage {
    let mut stage = Stage::new().fed_by(CURRENT);
    stage.put(AVATAR, east(0));
    stage.fed_by(source)
}

#[test]
fn a_login_gets_its_whole_set_at_once_nearest_first() {
    let mut stage = mirror(CURRENT);
    (2..=89).rev().for_each(|id| stage.put(id, east(id as i32)));
    let mut client = stage.connect(AVATAR, FLOOR, Set::default());
    stage.step([&mut client]);
    assert!(client.entered.into_iter().eq(1..=89));
}

#[test]
fn a_large_set_comes_in_one_step_as_growing_frames_with_the_nearest_in_the_first() {
    let mut stage = mirror(CURRENT);
    let from = east(0);
    (2..=1000).rev().for_each(|id| stage.put(id, Place { x: from.x + 50 * id as u32, ..from }));
    let mut client = stage.connect(AVATAR, FLOOR, Set::default());
    stage.step([&mut client]);
    assert!(client.entered.into_iter().eq(1..=1000));
    let sizes = Vec::from_iter(stage.scratch.frames().map(|(frame, _)| frame.len()));
    assert!(matches!(sizes[..], [..12_000, _, _]), "{sizes:?}");
}

#[test]
fn objects_with_much_data_enter_in_frames_of_a_bounded_size_however_full_the_set_is() {
    let mut stage = mirror(CURRENT);
    let mut client = stage.connect(AVATAR, FLOOR, Set::default());
    for ids in [2..2002, 2002..3002] {
        for id in ids {
            stage.put(id, east(1));
            stage.edit(id, |object| object.data = [7; 1000][..].into());
        }
        stage.step([&mut client]);
        let longest = stage.scratch.frames().map(|(frame, _)| frame.len()).max().unwrap();
        assert!(longest < limits::MAX_ENTERING_BYTES * 9 / 8, "{longest}");
    }
    assert_eq!(client.set.len(), 3001);
}

#[test]
fn the_avatar_is_in_the_first_frame_however_many_share_its_place() {
    let mut stage = Stage::new().fed_by(CURRENT);
    (1..=1000).rev().for_each(|id| stage.put(id, east(0)));
    let mut client = stage.connect(AVATAR, FLOOR, Set::default());
    stage.step([&mut client]);
    assert_eq!(client.entered[0], AVATAR);
}

#[test]
fn there_is_no_frame_until_the_avatar_is_here_and_current() {
    let mut stage = Stage::new().fed_by(LAGGING);
    let mut client = stage.connect(AVATAR, FLOOR, set_of(&[2]));
    stage.step([&mut client]);
    stage.put(AVATAR, east(0));
    stage.step([&mut client]);
    assert_eq!(client.ids(), [1, 2]);
    assert!(stage.view.is_due(&client.viewer));
    stage.put(2, east(0));
    stage.remove(2);
    stage.view.set_passed(RegionId(5), Stamp(FLOOR));
    stage.step([&mut client]);
    stage.answer_reads();
    stage.step([&mut client]);
    stage.assert_exact(&client);
}

#[test]
fn a_lagging_feed_holds_back_only_its_own_objects() {
    let mut stage = mirror(LAGGING);
    stage.put(2, east(1));
    stage.source = Source { region: None, ..LAGGING };
    stage.put(3, east(1));
    let mut client = stage.connect(AVATAR, FLOOR, Set::default());
    stage.step([&mut client]);
    assert_eq!(client.ids(), [1]);
    assert!(stage.scratch.drain_awaited().eq([(RegionId(5), Stamp(FLOOR))]));

    stage.view.set_passed(RegionId(5), Stamp(FLOOR));
    stage.step([&mut client]);
    assert_eq!(client.ids(), [1, 2]);

    // The handoff ends, at the same version.
    let (key, object) = stage.live[&3].clone();
    stage.view.update(key, object.version, &object.pose, None, CURRENT);
    stage.step([&mut client]);
    stage.assert_exact(&client);
    assert!(client.viewer.has_arrived());
}

#[test]
fn a_client_that_moves_here_is_sent_only_the_difference() {
    let mut stage = mirror(CURRENT);
    (2..=6).for_each(|id| stage.put(id, east(0)));
    stage.put(3, east(1));
    stage.edit(4, |object| object.data = b"new"[..].into());
    stage.put(5, east(200));
    let mut client = stage.connect(AVATAR, FLOOR, set_of(&[2, 3, 4, 5]));
    stage.step([&mut client]);
    stage.assert_exact(&client);
    assert_eq!((client.left, client.entered), (vec![5], vec![6]));
}

#[test]
fn what_a_client_brings_stays_until_the_mirror_can_be_believed() {
    let mut stage = mirror(LAGGING);
    (0..2).for_each(|_| stage.put(2, east(1)));
    stage.put(3, east(200));
    let mut client = stage.connect(AVATAR, FLOOR, set_of(&[2, 3, 4]));
    stage.step([&mut client]);
    assert_eq!(client.ids(), [1, 2, 3, 4]);
    assert_eq!(stage.missing(), [ObjectId(4)]);

    stage.put(4, east(0));
    stage.remove(4);
    stage.view.handle_reading(ObjectId(4), stage.reading(ObjectId(4), stage.view.steps()));
    stage.step([&mut client]);
    assert_eq!(client.ids(), [1, 2, 3]);
    assert_eq!(client.set.get(ObjectId(2)).unwrap().pose.place, east(0));

    stage.view.set_passed(RegionId(5), Stamp(FLOOR));
    stage.step([&mut client]);
    stage.assert_exact(&client);
}

#[test]
fn after_a_forced_recovery_old_and_new_connections_follow_an_object_back() {
    let mut stage = mirror(CURRENT);
    (0..100).for_each(|_| stage.put(2, east(1)));
    let [mut stayer, mut leaver] = [(); 2].map(|()| stage.connect(AVATAR, FLOOR, Set::default()));
    stage.step([&mut stayer, &mut leaver]);

    stage.source.stamp = Stamp(FLOOR + 1);
    stage.versions.insert(2, Version(90));
    stage.put(2, east(2));
    let mut mover = stage.connect(AVATAR, FLOOR, leaver.set);
    stayer.reached.clear();
    stage.step([&mut stayer, &mut mover]);
    stage.assert_exact(&stayer);
    stage.assert_exact(&mover);
}

#[test]
fn a_claimed_version_does_not_change_when_an_unseen_object_is_dropped() {
    let answer = |claimed: u64| {
        let mut stage = mirror(CURRENT);
        (0..5).for_each(|_| stage.put(2, east(200)));
        let held = HeldSet::claimed(Stamp(FLOOR), (vec![2], vec![claimed]));
        let mut viewer = stage.view.add_viewer(ObjectId(AVATAR), &held);
        [(); 2].map(|()| {
            stage.view.step(&mut [&mut viewer]);
            let mut frame = Vec::new();
            stage.view.write_frame(&mut viewer, &mut stage.scratch, &mut frame);
            frame
        })
    };
    [0, 5, u64::MAX].into_iter().for_each(|claimed| assert_eq!(answer(claimed), answer(1)));
}
