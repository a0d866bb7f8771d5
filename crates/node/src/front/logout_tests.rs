//! A logout's answer comes before its session is closed, also on another connection.

use meridian_client::CloseReason;
use meridian_world::{Data, Edit, ObjectId, Patch};

use super::script::{SERVICE, grant_of, move_to};
use crate::town::{Town, pose};

const ADA: ObjectId = ObjectId(200);
const CART: ObjectId = ObjectId(50);

fn town_with_ada() -> (Town, usize) {
    let mut town = Town::quiet();
    town.submit(SERVICE, CART, Edit::Create(pose(10, 10, 4000), Data::default()));
    let ada = town.invite(grant_of(ADA));
    town.submit(ada, ADA, Edit::Login(pose(11, 10, 1800), Data::default()));
    town.run(100);
    town.answers(ada);
    (town, ada)
}

#[track_caller]
fn check_both_are_answered(mut town: Town, ada: usize) {
    for _ in 0..50 {
        if town.farewells.is_empty() {
            town.step();
        }
    }
    assert_eq!(town.answers(ada).iter().flatten().count() + last_answers(&town), 2);
    let closes = town.farewells.iter().filter_map(|it| Some(it.last_notice()?.close?.reason()));
    assert_eq!(Vec::from_iter(closes), [CloseReason::AvatarGone]);
}

/// How many changes were said to be made in what the last connection was sent as it was closed.
fn last_answers(town: &Town) -> usize {
    let notices = town.farewells.last().unwrap().notices();
    notices.map(|it| it.answers().flatten().filter(|(_, outcome)| outcome.is_ok()).count()).sum()
}

#[test]
fn a_logout_that_is_resent_behind_a_boarding_is_answered() {
    let (mut town, ada) = town_with_ada();
    town.guests[ada].is_deaf = true;
    town.submit(ada, ADA, Edit::Update(Patch::attach(CART)));
    town.submit(ada, ADA, Edit::Delete);
    town.run(30);
    town.farewells.clear();
    town.guests[ada].is_deaf = false;
    check_both_are_answered(town, ada);
}

#[test]
fn a_logout_during_a_transfer_is_answered() {
    let (mut town, ada) = town_with_ada();
    let lines = town.guests[ada].lines.len();
    town.submit(ada, ADA, move_to(pose(190, 190, 1).place));
    while town.guests[ada].lines.values().nth(lines).is_none_or(|it| it.requests.is_empty()) {
        town.step();
    }
    town.guests[ada].is_deaf = true;
    town.run(10);
    town.submit(ada, ADA, Edit::Delete);
    town.run(25);
    town.guests[ada].is_deaf = false;
    check_both_are_answered(town, ada);
}
