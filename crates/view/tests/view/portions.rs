//! Sets that are too heavy to enter in one turn.

use meridian_feed::Scene;
use meridian_protocol::frame::Set;
use meridian_world::{Data, ObjectId, Offset};

use crate::stage::{AVATAR, Stage, east};

const LAST: u64 = 3001;

/// 3 MB of objects in groups of three, of which the last is the farthest.
fn square() -> Stage {
    let mut stage = Stage::new();
    stage.put(AVATAR, east(0));
    for id in 2..=LAST {
        let root = id - (id - 2) % 3;
        stage.put(id, east(1 + root as i32 / 100));
        stage.edit(id, |object| {
            object.data = Data::from(&[7; 1000][..]);
            if id != root {
                object.data = object.data.clone().with_parent(Some(ObjectId(root)));
                object.pose.place = Offset::new(1, 0, 0).into();
            }
        });
    }
    stage
}

#[test]
fn one_step_writes_a_bounded_amount_however_many_sets_begin_in_it() {
    let mut stage = square();
    let mut clients = Vec::from_iter((0..40).map(|_| stage.connect(AVATAR, 0, Set::default())));
    for _ in 0..6 {
        stage.step(&mut clients);
        assert!(clients.iter().all(|it| it.set.len() >= 200));
        assert!(clients.iter().map(|it| it.written.bytes).sum::<usize>() < 48 << 20);
    }
    clients.iter().for_each(|it| stage.assert_exact(it));
}

#[test]
fn small_portions_have_whole_groups_and_lose_no_event() {
    let mut stage = square();
    let mut client = stage.connect(AVATAR, 0, Set::default());
    client.viewer.set_short_of_memory(true);
    for turn in 0..14 {
        if turn == 2 {
            let event = stage.emission(LAST, 1 << 20, None);
            stage.view.hear(ObjectId(LAST), event, false);
        }
        stage.step([&mut client]);
        assert!(client.written.bytes < 300_000 && client.set.len() % 3 == 1);
        assert_eq!(client.set.get(ObjectId(LAST)).is_some(), turn >= 2);
        assert!(turn != 2 || client.heard.len() == 1);
    }
    stage.assert_exact(&client);
}
