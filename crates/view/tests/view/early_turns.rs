//! An attachment, which has lost time already, doesn't wait out a tick.

use meridian_feed::Scene;
use meridian_protocol::frame::Set;
use meridian_view::Source;
use meridian_world::{Layer, ObjectId, Offset, Place};

use crate::{
    riders,
    stage::{AVATAR, Client, Stage, east},
};

const VAN: u64 = 2;
const CRATE: u64 = 3;

/// A viewer that has just had its turn. A crate stands at `crate_at`, and a van at `van_at` on a `layer`.
fn yard([crate_at, van_at]: [Place; 2], layer: Layer) -> (Stage, Client) {
    let mut stage = Stage::new();
    stage.tick_clock();
    stage.put(AVATAR, east(0));
    stage.put(CRATE, crate_at);
    stage.put(VAN, van_at);
    stage.edit(VAN, |van| van.data.edit_extras(|extras| extras.layer = layer));
    let mut client = stage.connect(AVATAR, 0, Set::default());
    for _ in 0..20 {
        steps_to_next_turn(&mut stage, &mut client);
    }
    (stage, client)
}

fn steps_to_next_turn(stage: &mut Stage, client: &mut Client) -> usize {
    let has_turn = |_: &usize| {
        stage.view.give_early_turns([&mut client.viewer].into_iter());
        let is_due = stage.view.is_due(&client.viewer);
        match is_due {
            true => _ = riders::step(stage, &mut client.viewer, &mut client.set),
            false => stage.step([]),
        }
        is_due
    };
    (1..=5).find(has_turn).unwrap()
}

/// How many steps the viewer waits, once the crate has been put on the van.
fn wait_for_loading(places: [Place; 2], layer: Layer) -> usize {
    let (mut stage, mut client) = yard(places, layer);
    stage.edit(CRATE, |it| {
        it.pose.place = Offset::new(100, 0, 0).into();
        it.data = it.data.clone().with_parent(Some(ObjectId(VAN)));
    });
    let steps = steps_to_next_turn(&mut stage, &mut client);
    let shown = client.set.iter().find(|it| it.id.0 == CRATE).map(|it| it.data.parent());
    let is_in_sight = places[1] == east(2) && layer == Layer::PUBLIC;
    assert_eq!(shown, is_in_sight.then_some(Some(ObjectId(VAN))));
    steps
}

#[test]
fn an_attachment_into_or_out_of_sight_is_shown_early() {
    for metres in [[1, 2], [300, 2], [1, 300]] {
        assert_eq!(wait_for_loading(metres.map(east), Layer::PUBLIC), 2, "{metres:?}");
    }
}

#[test]
fn one_that_is_far_away_or_to_a_hidden_parent_gives_no_early_turn() {
    assert_eq!(wait_for_loading([300, 301].map(east), Layer::PUBLIC), 5);
    assert_eq!(wait_for_loading([1, 2].map(east), Layer(7)), 5);
}

#[test]
fn a_move_is_shown_early_only_if_it_has_waited_behind_a_refused_attachment() {
    let (mut stage, mut client) = yard([1, 300].map(east), Layer::PUBLIC);
    stage.put(CRATE, east(2));
    assert_eq!(steps_to_next_turn(&mut stage, &mut client), 5);

    let ((key, it), away) = (&stage.live[&CRATE], Source { region: None, ..stage.source });
    stage.view.update(*key, it.version, &it.pose, None, away);
    assert_eq!(steps_to_next_turn(&mut stage, &mut client), 5);
    stage.put(CRATE, east(3));
    assert_eq!(steps_to_next_turn(&mut stage, &mut client), 2);
    assert!(client.set.iter().any(|it| it.pose.place == east(3)));
}

#[test]
fn so_is_one_out_of_sight_that_has_waited_behind_an_attachment() {
    let (mut stage, mut client) = yard([1, 300].map(east), Layer::PUBLIC);
    let ((key, it), away) = (&stage.live[&CRATE], Source { region: None, ..stage.source });
    stage.view.update(*key, it.version, &it.pose, None, away);
    assert_eq!(steps_to_next_turn(&mut stage, &mut client), 5);
    stage.put(CRATE, east(300));
    assert_eq!(steps_to_next_turn(&mut stage, &mut client), 2);
    assert_eq!(client.ids(), [AVATAR]);
}

#[test]
fn early_turns_stay_within_a_low_budget() {
    const BUDGET_BYTES_PER_S: usize = 1000;
    let (mut stage, mut client) = yard([1, 2].map(east), Layer::PUBLIC);
    client.viewer.set_budget(BUDGET_BYTES_PER_S as u32);
    let (mut steps, mut bytes) = (0, 0);
    for parent in [Some(ObjectId(VAN)), Some(ObjectId(AVATAR))].repeat(100) {
        stage.edit(CRATE, |it| {
            it.pose.place = Offset::new(100, 0, 0).into();
            it.data = it.data.clone().with_parent(parent);
        });
        steps += steps_to_next_turn(&mut stage, &mut client);
        // That is only its envelope.
        bytes += 64;
    }
    assert!(bytes * 50 / steps <= BUDGET_BYTES_PER_S, "{bytes} bytes in {steps} steps");
}

#[test]
fn a_change_that_comes_just_behind_an_attachment_does_not_wait_out_a_tick_either() {
    let (mut stage, mut client) = yard([east(5), east(9)], Layer::PUBLIC);
    crate::events::hang(&mut stage, CRATE, VAN, 0);
    assert_eq!(steps_to_next_turn(&mut stage, &mut client), 2);
    crate::events::hang(&mut stage, CRATE, VAN, 300);
    assert_eq!(steps_to_next_turn(&mut stage, &mut client), 2);
}
