//! Sets that are too heavy to enter in one turn.

use meridian_feed::Scene;
use meridian_protocol::frame::Set;
use meridian_world::{Data, ObjectId, Offset};

use crate::{
    riders::step,
    stage::{AVATAR, Stage, east},
};

const LAST: u64 = 3001;

/// 3 MB of objects in groups of so many `members`, of which the last is the farthest.
fn square(members: u64) -> Stage {
    let mut stage = Stage::new();
    stage.put(AVATAR, east(0));
    for id in 2..=LAST {
        let root = id - (id - 2) % members;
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
    let mut stage = square(1);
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
    let mut stage = square(3);
    let mut client = stage.connect(AVATAR, 0, Set::default());
    client.viewer.set_short_of_memory(true);
    for turn in 0..14 {
        if turn == 2 {
            let event = stage.emission(LAST, 1 << 20, None);
            stage.view.hear(ObjectId(LAST), event, false);
        }
        let (sent, heard) = step(&mut stage, &mut client.viewer, &mut client.set);
        assert!(sent.len() < 300 && client.set.len() % 3 == 1);
        assert_eq!(client.set.get(ObjectId(LAST)).is_some(), turn >= 2);
        assert_eq!(heard, usize::from(turn == 2));
    }
    assert_eq!(client.set.len(), LAST as usize);
}
