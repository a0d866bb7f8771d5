//! A change that only another region can judge, since it knows the parcels there.

mod kit;

use kit::{town::*, *};
use meridian_region::{Answer, Command, Lead};
use meridian_world::{Edit, ObjectId, Patch, Refusal, RegionId};

const CART: u64 = ADA + 1;
const LAMP: u64 = ADA + 2;
const NEAR: RegionId = RegionId(0);
const FAR: RegionId = RegionId(1);

fn town() -> Town {
    let mut town = Town::new();
    town.give_bob(500);
    town.by(ADA, CART, create(100)).unwrap();
    town
}

/// Gives a change to the near region. Handoffs pass only between that and the far one.
fn send(town: &mut Town, id: u64, edit: Edit, lead: Lead) -> Answer {
    let (writer, change) = town.stage.request(id, edit, lead);
    let regions = &mut town.stage.regions;
    let answer = serve_now(&mut regions[NEAR.index()], writer, change);
    for (from, to) in [(NEAR, FAR), (FAR, NEAR)] {
        let Some(shipment) = regions[from.index()].ship(to, 0) else { continue };
        commit(&mut regions[to.index()], &Command::Admit(shipment));
        confirm(regions, from, to);
    }
    answer
}

#[test]
fn it_waits_at_home_while_that_region_has_no_owner_and_is_refused_once_it_has_stopped() {
    let town = &mut town();
    town.stage.player = Some(town.player(ADA));
    town.stage.sequence += 1;
    assert_eq!(send(town, CART, go(1900), Lead::Ownerless), Answer::Elsewhere(NEAR));
    let answer = send(town, CART, go(1900), Lead::Refused(Refusal::Unavailable));
    assert_eq!(answer, Answer::Changed(Err(Refusal::Unavailable), NEAR));
    town.by(ADA, CART, go(101)).unwrap();
}

#[test]
fn its_gateway_is_told_of_an_overdue_child_on_which_the_outcome_depends() {
    let town = &mut town();
    town.has_caps = false;
    town.by(ADA, LAMP, create(100)).and(town.by(ADA, LAMP, hang(CART, 0))).unwrap();
    town.service(LAMP, limit(WALKING));
    town.service(GEM, go(2500));
    town.stage.sequence += 1;
    let (stopped, hang_on_gem) = (RegionId(2), Edit::Update(Patch::attach(ObjectId(GEM))));
    assert_eq!(send(town, LAMP, hang_on_gem, Lead::In(stopped)), Answer::Forwarded(stopped));

    town.stage.regions.iter_mut().for_each(|it| wait(it, 1));
    town.stage.player = Some(town.player(ADA));
    town.stage.sequence += 1;
    let answers = [(); 4].map(|()| send(town, CART, go(1900), Lead::Unknown));
    assert!(answers.iter().any(|it| matches!(it, Answer::ChildrenOverdue(_))), "{answers:?}");
}
