//! Views that move from one server to the other.

use std::time::Duration;

use meridian_world::{Data, Edit, ObjectId, Place, ServerId};

use super::script::{grant_of, move_to};
use crate::town::{Town, fan, pose};

/// A corner of the town whose views this `server` computes.
fn corner_of(town: &Town, server: u32) -> Place {
    let routes = town.fronts[0].balancer().routes();
    let corners = [[5, 5], [195, 5], [5, 195], [195, 195]].map(|[x, y]| pose(x, y, 1).place);
    corners.into_iter().find(|&it| routes.server_for(it, 0) == Some(ServerId(server))).unwrap()
}

#[test]
fn a_crowds_views_keep_their_frames_while_their_helper_has_a_line_and_move_once_it_has_none() {
    let mut town = Town::with(|it| (it.seats, it.caps.speed_mm_per_s) = (33, None));
    town.guests.truncate(1);
    town.time_of_a_view = Duration::from_micros(300);
    let usual = town.fronts[0].balancer().routes().server_for(pose(90, 90, 1).place, 0).unwrap().0;
    let (helper, traveller) = (1 - usual, ObjectId(300));
    let player = town.invite(grant_of(traveller));
    town.submit(player, traveller, Edit::Login(pose(90, 90, 1800), Data::default()));
    town.run(50);
    town.lacks_time = Some(helper as usize);
    town.submit(player, traveller, move_to(corner_of(&town, helper)));
    town.run(20);
    // The views that the helper has, and the viewers that have no frames.
    let stand = |town: &Town| {
        let unplaced = town.fronts.iter().map(|it| it.counters().sessions.unplaced).sum::<usize>();
        (town.views[helper as usize].counters().views.views, unplaced)
    };

    (200..260).for_each(|id| town.admit(fan(ObjectId(id), town.now)));
    town.run(200);
    assert_eq!(stand(&town), (1, 1));
    town.lacks_time = None;
    let has_moved = (0..400).any(|_| {
        town.step();
        matches!(stand(&town), (15.., 0))
    });
    assert!(has_moved, "{:?}", stand(&town));
}
