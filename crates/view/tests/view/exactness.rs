//! Whatever happens, a viewer that is within its budget holds exactly what it sees. On the way,
//! [`Stage`] holds every frame to the promises of order and flicker.

use std::collections::VecDeque;

use meridian_protocol::frame::Set;
use meridian_view::HeldSet;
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
    // With the set that the last view hands on, or with what the client itself can say of it.
    Reopen { viewer: usize, on: usize, is_exported: bool },
    SetTick { viewer: usize, steps: u32 },
    CatchUp { changes: usize },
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
        3 => (0..VIEWERS as usize, 0..2usize, any::<bool>()).prop_map(|(viewer, on, is_exported)| Act::Reopen { viewer, on, is_exported }),
        1 => (0..VIEWERS as usize, 1..=5u32).prop_map(|(viewer, steps)| Act::SetTick { viewer, steps }),
        3 => select(vec![1, 3, 10, usize::MAX]).prop_map(|changes| Act::CatchUp { changes }),
        6 => (select(vec![1, 1, 1, 1, 2, 4, 5, 40, 130]), any::<u8>()).prop_map(|(count, awake)| Act::Steps { count, awake }),
    ]
}

fn change(stage: &mut Stage, act: Act) {
    stage.tick_clock();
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
        Act::Remove { id } => stage.remove(id),
        Act::Reinsert { id } => stage.reinsert(id),
        _ => unreachable!("{act:?} is no change"),
    }
}

/// Two mirrors of one world. The first has every change at once, and the second lags.
struct Cluster {
    stages: [Stage; 2],
    backlog: VecDeque<Act>,
    /// Each with the mirror that its view is on.
    clients: Vec<(usize, Client)>,
}

impl Cluster {
    fn new() -> Self {
        let mut first = Stage::new();
        let clients = (1..=VIEWERS).map(|id| (0, first.connect(id, 0, Set::default()))).collect();
        let second = first.twin();
        Self { stages: [first, second], backlog: VecDeque::new(), clients }
    }

    fn play(&mut self, act: Act) {
        match act {
            Act::Reopen { viewer, on, is_exported } => self.reopen(viewer, on, is_exported),
            Act::SetTick { viewer, steps } => {
                self.clients[viewer].1.viewer.set_steps_per_tick(steps)
            }
            Act::CatchUp { changes } => {
                let due = self.backlog.drain(..changes.min(self.backlog.len()));
                due.for_each(|act| change(&mut self.stages[1], act));
            }
            Act::Steps { count, awake } => {
                let is_awake = |client: &Client| awake >> client.viewer.avatar().0 & 1 == 1;
                (0..count).for_each(|_| self.step(is_awake));
                if self.answer_reads() {
                    self.step(is_awake);
                }
                for (on, client) in self.clients.iter().filter(|(_, client)| is_awake(client)) {
                    let stage = &self.stages[*on];
                    let is_current = *on == 0 || self.backlog.is_empty();
                    if is_current && stage.live.contains_key(&client.viewer.avatar().0) {
                        stage.assert_exact(client);
                    }
                }
            }
            act => {
                change(&mut self.stages[0], act.clone());
                self.backlog.push_back(act);
            }
        }
    }

    fn reopen(&mut self, viewer: usize, to: usize, is_exported: bool) {
        let (on, client) = &mut self.clients[viewer];
        let held = match is_exported {
            true => self.stages[*on].export(client),
            false => HeldSet::claimed(client.floor, client.set.renumber()),
        };
        let old = self.stages[to].open(client, &held);
        self.stages[std::mem::replace(on, to)].view.remove_viewer(old);
    }

    /// A sleeper's view is replaced when it is overdue, as a server would replace it.
    fn step(&mut self, is_awake: impl Fn(&Client) -> bool) {
        for viewer in 0..self.clients.len() {
            let (on, client) = &self.clients[viewer];
            if self.stages[*on].view.is_overdue(&client.viewer) {
                self.reopen(viewer, *on, true);
            }
        }
        for (at, stage) in self.stages.iter_mut().enumerate() {
            let due = self.clients.iter_mut().filter(|(on, client)| *on == at && is_awake(client));
            stage.step(due.map(|(_, client)| client));
        }
    }

    /// Returns whether there were any.
    fn answer_reads(&mut self) -> bool {
        let missing = self.stages.each_mut().map(Stage::missing);
        for (at, ids) in missing.iter().enumerate() {
            for &id in ids {
                let reading = self.stages[0].reading(id, self.stages[at].view.steps());
                self.stages[at].view.handle_reading(id, reading);
            }
        }
        missing.iter().any(|ids| !ids.is_empty())
    }
}

proptest! {
    #[test]
    fn any_history_leaves_every_served_viewer_exact(acts in vec(act(), 750)) {
        let mut cluster = Cluster::new();
        acts.into_iter().for_each(|act| cluster.play(act));
    }
}

#[test]
fn a_held_object_that_was_read_alive_leaves_as_soon_as_the_mirror_sees_it_deleted() {
    let (steps, catch_up) = (|count| Act::Steps { count, awake: !0 }, Act::CatchUp { changes: 9 });
    let mut cluster = Cluster::new();
    for act in [
        Act::Move { id: 2, by: [0; 3] },
        Act::Move { id: 3, by: [0; 3] },
        steps(1),
        Act::Reopen { viewer: 2, on: 1, is_exported: false },
        Act::Remove { id: 2 },
        catch_up.clone(),
        Act::Move { id: 2, by: [0; 3] },
        steps(40),
        Act::Remove { id: 2 },
        catch_up,
        steps(1),
    ] {
        cluster.play(act);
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
fn an_object_that_is_deleted_and_created_between_frames_leaves_and_enters_in_one() {
    let (mut stage, mut client) = pair();
    for steps_away in [0, 1, 4, 100] {
        stage.remove(2);
        (0..steps_away).for_each(|_| stage.step([]));
        stage.put(2, east(6));
        stage.step([&mut client]);
        assert_eq!(
            (client.written.enters, client.written.updates, client.written.leaves),
            (1, 0, 1)
        );
    }
}

#[test]
fn an_object_that_comes_back_unchanged_is_not_sent_again() {
    let (mut stage, mut client) = pair();
    stage.put(2, east(6));
    stage.step([&mut client]);
    stage.reinsert(2);
    stage.step([&mut client]);
    assert_eq!(client.written.bytes, 0);

    stage.put(2, east(7));
    stage.reinsert(2);
    stage.step([&mut client]);
    stage.assert_exact(&client);
}

#[test]
fn a_sleeper_is_overdue_long_before_its_handles_change_hands_and_is_not_exported_after() {
    let (mut stage, client) = pair();
    stage.remove(2);
    while !stage.view.is_overdue(&client.viewer) {
        assert!(stage.view.steps() < 1_000);
        stage.step([]);
    }
    // A server counts up to so many missed steps before it looks.
    (0..100).for_each(|_| stage.step([]));
    stage.put(3, east(5));
    assert!(stage.view.export(&client.viewer, client.floor).is_some());
    (0..1_000).for_each(|_| stage.step([]));
    stage.put(4, east(5));
    assert_eq!(stage.view.export(&client.viewer, client.floor), None);
}

#[test]
fn a_viewer_with_a_shorter_tick_is_due_that_often() {
    let (mut stage, mut client) = pair();
    for steps in [3, 1, 4, 2, 5] {
        client.viewer.set_steps_per_tick(steps);
        client.viewer.hurry();
        let mut served = Vec::new();
        for step in 0..30 {
            let is_due = stage.view.is_due(&client.viewer);
            stage.step(is_due.then_some(&mut client));
            served.extend(is_due.then_some(step));
        }
        let gaps: Vec<u32> = served.windows(2).map(|pair| pair[1] - pair[0]).collect();
        assert!(gaps[0] <= steps && gaps[1..].iter().all(|&gap| gap == steps), "{served:?}");
    }
}

#[test]
fn a_sleeper_is_not_fooled_by_a_handle_that_has_changed_hands() {
    let (mut stage, mut client) = pair();
    let old_key = stage.live[&2].0;
    stage.remove(2);
    while !stage.view.is_overdue(&client.viewer) {
        stage.step([]);
    }
    let held = stage.export(&client);
    (0..1_000).for_each(|_| stage.step([]));
    stage.put(3, east(5));
    assert_eq!(stage.live[&3].0, old_key);
    stage.open(&mut client, &held);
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
    (1..100).for_each(|id| stage.remove(id));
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
