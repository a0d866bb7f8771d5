//! What a crowd's attached objects cost a viewer, counted in searches of the set that it has brought.

use meridian_protocol::frame::Set;
use meridian_world::{ObjectId, Offset, Place};

use crate::{
    riders::step,
    stage::{AVATAR, Stage, east},
};

const WEARERS: u64 = 50;
const THINGS_EACH: u64 = 10;

/// A wearer's things have the ids after its own.
fn add_crowd(stage: &mut Stage, place: Place) {
    for wearer in (1..=WEARERS).map(|it| 100 * it) {
        stage.put(wearer, place);
        for thing in 1..=THINGS_EACH {
            stage.edit(wearer + thing, |it| {
                (it.pose.place, it.pose.size_mm) = (Offset::new(0, 0, 100).into(), 250);
                it.data = it.data.clone().with_parent(Some(ObjectId(wearer)));
            });
        }
    }
}

#[test]
fn a_view_that_takes_over_a_dressed_crowd_searches_it_once_for_each_wearer_and_not_for_what_they_wear()
 {
    let mut stage = Stage::new();
    stage.tick_clock();
    stage.put(AVATAR, east(0));
    add_crowd(&mut stage, east(3));
    let mut client = stage.connect(AVATAR, 0, Set::default());
    step(&mut stage, &mut client.viewer, &mut client.set);
    let held = stage.export(&client);
    assert_eq!(held.parents.len() as u64, WEARERS * THINGS_EACH);

    stage.open(&mut client, &held);
    step(&mut stage, &mut client.viewer, &mut client.set);
    assert!(client.viewer.has_arrived());
    assert!(client.viewer.searches() <= 2 * WEARERS + 2, "{}", client.viewer.searches());
}

#[test]
fn a_dressed_crowd_that_comes_into_the_mirror_costs_a_distant_viewer_nothing() {
    let mut stage = Stage::new();
    stage.tick_clock();
    stage.put(AVATAR, east(0));
    let mut client = stage.connect(AVATAR, 0, Set::default());
    step(&mut stage, &mut client.viewer, &mut client.set);
    let before = client.viewer.searches();

    add_crowd(&mut stage, east(400));
    step(&mut stage, &mut client.viewer, &mut client.set);
    assert_eq!(client.viewer.searches(), before);
}
