//! What a subscriber's frame costs grows with what has happened, and not with its set as well.

use meridian_feed::Scene;
use meridian_protocol::frame::Set;
use meridian_world::ObjectId;

use crate::{
    events::{hang, story_of_a_step},
    stage::{AVATAR, Stage, east},
    subscriptions::subscribe,
};

const BULLET: u64 = 7;

/// What becomes of one crate, given its id and that of its lid.
type Fate = fn(&mut Stage, u64, u64);

fn emit(stage: &mut Stage, id: u64) {
    stage.tick_clock();
    stage.view.hear(ObjectId(id), stage.emission(id, stage.source.stamp.0, None), false);
}

fn speak_and_go(stage: &mut Stage, id: u64) {
    stage.edit(id, |it| it.pose.size_mm += 1);
    emit(stage, id);
    stage.remove(id);
}

/// The work of the frame in which so many `crates` meet their `fate`, among so many `props`. Each has a lid, and emits so many `events`.
fn work_of((fate, events): (Fate, usize), props: u64, crates: u64) -> usize {
    let mut stage = Stage::new();
    subscribe(&mut stage, [0, 200]);
    stage.put(BULLET, east(30));
    (0..props).for_each(|it| stage.put(100_000 + it, east(20)));
    for id in 1000..1000 + crates {
        stage.put(id, east(10));
        hang(&mut stage, id + 1000, id, 0);
    }
    let mut client = stage.connect(AVATAR, 0, Set::default());
    story_of_a_step(&mut stage, &mut client);
    (1000..1000 + crates).for_each(|id| fate(&mut stage, id, id + 1000));
    let story = story_of_a_step(&mut stage, &mut client);
    assert_eq!(story.iter().filter(|it| it.1 == Some(0)).count(), events * crates as usize);
    assert_eq!(client.ids(), Vec::from_iter(stage.live.keys().copied()));
    client.viewer.work_for_events()
}

#[test]
fn last_words_cost_the_same_each_however_large_the_set_and_however_many_there_are() {
    let explodes: Fate =
        |stage, id, lid| [lid, id].into_iter().for_each(|it| speak_and_go(stage, it));
    let is_pooled: Fate = |stage, id, lid| {
        stage.remove(lid);
        speak_and_go(stage, id);
        stage.put(id, east(30));
        emit(stage, id);
        speak_and_go(stage, id);
    };
    let shares_one_id: Fate = |stage, _, _| {
        speak_and_go(stage, BULLET);
        stage.put(BULLET, east(30));
    };
    let loses_its_lid: Fate = |stage, id, lid| {
        stage.edit(lid, |it| {
            (it.pose.place, it.data) = (east(5), it.data.clone().with_parent(None))
        });
        speak_and_go(stage, id);
    };
    for fate in [(explodes, 2), (is_pooled, 3), (shares_one_id, 1), (loses_its_lid, 1)] {
        let least = work_of(fate, 10, 20);
        assert!(least > 0);
        assert_eq!(work_of(fate, 1000, 20), least);
        assert!(work_of(fate, 10, 200) <= 11 * least);
    }
}
