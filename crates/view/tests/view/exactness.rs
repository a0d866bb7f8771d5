//! Whatever happens, a viewer that is within its budget holds exactly what it sees.

use meridian_protocol::frame::Set;
use meridian_world::{Object, Place};
use proptest::{collection::vec, prelude::*, sample::select};

use crate::stage::{AVATAR, Client, Stage, east};

const VIEWERS: u64 = 3;

#[derive(Clone, Debug)]
enum Act {
    Move { id: u64, by: [i32; 3] },
    Turn { id: u64, yaw: u16, roll: u16 },
    Resize { id: u64, size_mm: u32 },
    Rewrite { id: u64, byte: u8, length: usize },
    Remove { id: u64 },
    Reinsert { id: u64 },
    Reconnect { viewer: usize },
    Steps { count: u32, awake: u8 },
}

fn act() -> impl Strategy<Value = Act> {
    let id = || prop_oneof![1..=VIEWERS, 1..25u64, 1..25u64];
    let stride = (any::<[i32; 3]>(), 13..32u32, any::<bool>())
        .prop_map(|([x, y, z], shift, climbs)| [x, y, z * i32::from(climbs)].map(|n| n >> shift));
    prop_oneof![
        12 => (id(), stride).prop_map(|(id, by)| Act::Move { id, by }),
        2 => (id(), any::<u16>(), 0..2u16).prop_map(|(id, yaw, roll)| Act::Turn { id, yaw, roll }),
        2 => (id(), select(vec![1, 400, 1_800, 9_000, 500_000])).prop_map(|(id, size_mm)| Act::Resize { id, size_mm }),
        2 => (id(), 0..2u8, select(vec![0, 3, 1024])).prop_map(|(id, byte, length)| Act::Rewrite { id, byte, length }),
        2 => id().prop_map(|id| Act::Remove { id }),
        1 => id().prop_map(|id| Act::Reinsert { id }),
        1 => (0..VIEWERS as usize).prop_map(|viewer| Act::Reconnect { viewer }),
        6 => (select(vec![1, 1, 1, 1, 2, 4, 5, 40, 130]), any::<u8>()).prop_map(|(count, awake)| Act::Steps { count, awake }),
    ]
}

fn play(stage: &mut Stage, clients: &mut [Client], act: Act) {
    match act {
        Act::Move { id, by } => stage.edit(id, |Object { pose, .. }| {
            let along =
                |from: u32, axis: usize| from.saturating_add_signed(by[axis]).min(1_000_000);
            pose.place =
                Place::new(along(pose.place.x, 0), along(pose.place.y, 1), along(pose.place.z, 2));
        }),
        Act::Turn { id, yaw, roll } => stage.edit(id, |Object { pose, .. }| {
            (pose.rotation.yaw, pose.rotation.roll) = (yaw, roll);
        }),
        Act::Resize { id, size_mm } => stage.edit(id, |object| object.pose.size_mm = size_mm),
        Act::Rewrite { id, byte, length } => {
            stage.edit(id, |object| object.data = vec![byte; length][..].into())
        }
        Act::Remove { id } => drop(stage.remove(id)),
        Act::Reinsert { id } => {
            stage.remove(id).into_iter().for_each(|object| stage.insert(object))
        }
        Act::Reconnect { viewer } => {
            let set = std::mem::take(&mut clients[viewer].set);
            let new = stage.connect(viewer as u64 + 1, 0, set);
            stage.view.remove_viewer(std::mem::replace(&mut clients[viewer], new).viewer);
            clients[viewer].viewer.settle();
        }
        Act::Steps { count, awake } => {
            let is_awake = |client: &Client| awake >> client.viewer.avatar().0 & 1 == 1;
            for _ in 0..count {
                stage.step(clients.iter_mut().filter(|client| is_awake(client)));
            }
            let is_present = |client: &Client| stage.live.contains_key(&client.viewer.avatar().0);
            let served = clients.iter().filter(|client| is_awake(client) && is_present(client));
            served.for_each(|client| stage.assert_exact(client));
        }
    }
}

proptest! {
    #[test]
    fn any_history_leaves_every_served_viewer_exact(acts in vec(act(), 600)) {
        let mut stage = Stage::new();
        let mut clients: Vec<_> = (1..=VIEWERS).map(|id| stage.connect(id, 0, Set::default())).collect();
        acts.into_iter().for_each(|act| play(&mut stage, &mut clients, act));
    }
}

/// An avatar and object 2 beside it, and a client that holds both.
fn pair() -> (Stage, Client) {
    let mut stage = Stage::new();
    stage.put(AVATAR, east(0));
    stage.put(2, east(5));
    let mut client = stage.connect(AVATAR, 0, Set::default());
    stage.step([&mut client]);
    (stage, client)
}

#[test]
fn an_object_that_is_removed_and_put_back_between_frames_does_not_flicker() {
    let (mut stage, mut client) = pair();
    for steps_away in [0, 1, 4, 100] {
        stage.remove(2);
        (0..steps_away).for_each(|_| stage.step([]));
        stage.put(2, east(6));
        stage.step([&mut client]);
        assert_eq!(
            (client.written.enters, client.written.updates, client.written.leaves),
            (0, 1, 0)
        );
    }
}

#[test]
fn a_sleeper_is_not_fooled_by_a_handle_that_has_changed_hands() {
    let (mut stage, mut client) = pair();
    let old_key = stage.live[&2].0;
    stage.remove(2);
    (0..1_000).for_each(|_| stage.step([]));
    stage.put(3, east(5));
    assert_eq!(stage.live[&3].0, old_key);
    stage.step([&mut client]);
    assert_eq!((client.left, client.entered), (vec![2], vec![3]));
}

#[test]
fn a_walk_costs_seven_bytes_a_step_and_data_is_sent_only_when_it_changes() {
    const HEADER_BYTES: usize = 6;
    let (mut stage, mut client) = pair();
    let mut bytes = Vec::new();
    for tick in 0..4 {
        stage.edit(2, |object| {
            object.pose.place.x += 150;
            object.data = [u8::from(tick >= 1) + 7; 24][..].into();
        });
        (0..4).for_each(|_| stage.step([]));
        stage.step([&mut client]);
        bytes.push(client.written.bytes - HEADER_BYTES);
    }
    assert_eq!(bytes, [7, 9 + 25, 7, 7]);
    stage.step([&mut client]);
    assert_eq!(client.written.bytes, 0);
}

#[test]
fn a_rider_whose_cargo_always_arrives_late_is_never_without_it_for_long() {
    for phase in 0..5 {
        let mut stage = Stage::new();
        stage.edit(2, |cup| cup.pose.size_mm = 20);
        [1, 2].into_iter().for_each(|id| stage.put(id, east(0)));
        let mut client = stage.connect(1, 0, Set::default());
        let mut steps_without = 0;
        for step in 0..100 {
            match (step + phase) % 5 {
                0 => stage.put(1, east((step + phase) / 5 * 3)),
                2 => stage.put(2, east((step + phase) / 5 * 3)),
                _ => {}
            }
            stage.step(stage.view.is_due(&client.viewer).then_some(&mut client));
            steps_without = if client.ids() == [1, 2] { 0 } else { steps_without + 1 };
            assert!(steps_without < 15, "phase {phase}, step {step}");
        }
    }
}

#[test]
fn a_viewer_is_due_at_least_once_a_tick_and_a_crowd_is_spread_over_the_tick() {
    let mut stage = Stage::new();
    (1..=1_000).for_each(|id| stage.edit(id, |object| object.pose.size_mm = 1));
    (1..=1_000).for_each(|id| stage.put(id, Place::new(id as u32 * 60, 0, 0)));
    let mut clients: Vec<_> = (1..=1_000).map(|id| stage.connect(id, 0, Set::default())).collect();
    stage.step(&mut clients);
    let mut served = Vec::new();
    for _ in 0..5 {
        let due: Vec<_> =
            clients.iter_mut().filter(|client| stage.view.is_due(&client.viewer)).collect();
        assert!((190..=210).contains(&due.len()), "{}", due.len());
        served.extend(due.iter().map(|client| client.viewer.avatar().0));
        stage.step(due);
    }
    served.sort_unstable();
    assert!(served.into_iter().eq(1..=1_000));
}

#[test]
fn a_view_with_no_objects_gives_its_keys_up_once_it_has_no_viewers_and_then_works_as_before() {
    let mut stage = Stage::new();
    (1..100).for_each(|id| stage.put(id, east(0)));
    let mut client = stage.connect(AVATAR, 0, Set::default());
    (0..10).for_each(|_| stage.step([&mut client]));
    (1..100).for_each(|id| _ = stage.remove(id));
    (0..300).for_each(|_| stage.step([]));
    assert_eq!(stage.view.objects_from(0).count(), 99);
    stage.view.remove_viewer(client.viewer);
    stage.step([]);
    assert_eq!(stage.view.objects_from(0).count(), 0);

    (1..10).for_each(|id| stage.put(id, east(0)));
    let mut client = stage.connect(AVATAR, 0, Set::default());
    (0..10).for_each(|_| stage.step([&mut client]));
    stage.assert_exact(&client);
    assert_eq!(stage.visible(&client).len(), 9);
}
