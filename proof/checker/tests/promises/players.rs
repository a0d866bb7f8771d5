//! The witness is a player, with one object of its own. The cart is free to claim.

use meridian_checker::{Player, Promise::*};
use meridian_world::{
    ControlChange, Edit, Emission, ExtrasPatch, ObjectId, Offset, Patch, Refusal, Reserved,
    Rotation, RulesPatch, Tenure, Version,
};

use crate::{
    groups::{CART, LAMP, POST, attach, child_of, put_on, street},
    story::*,
};

const BAG: u64 = 10;
const HAT: u64 = 11;
const OWN_LAYER: u32 = 5;

fn control(change: ControlChange) -> Edit {
    Edit::Update(ExtrasPatch { control: Some(change), ..ExtrasPatch::default() }.into())
}

fn in_term(term: u64) -> Tenure {
    Tenure { avatar: ObjectId(AVATAR), term: Version(term) }
}

fn market() -> Story {
    let mut story = street();
    let objects = Some(ObjectId(BAG)..=ObjectId(HAT));
    let player = Player {
        avatar: ObjectId(AVATAR),
        objects,
        may_be_camera: false,
        layers: [].into(),
        account: "ada".into(),
    };
    story.players.insert(AVATAR, player);
    story.write(700, CART, control(ControlChange::Set { holder: None, is_claimable: true }));
    story.write(2000, BAG, create(101_000)).session = AVATAR;
    story
}

#[test]
fn a_claim_or_a_boarding_may_be_refused_only_for_what_is_out_of_sight() {
    let claim = control(ControlChange::Claim(in_term(2)));
    for (id, edit, refusal) in
        [(CART, claim, Refusal::NotInControl), (AVATAR, attach(CART), Refusal::UnknownParent)]
    {
        for (cause, broken) in
            [(move_to(111_000), &[Refused][..]), (move_to(200_000), &[]), (put_on(7), &[])]
        {
            let mut story = market();
            story.write(2000, CART, cause);
            story.submit(5000, id, edit.clone(), Some(Err(refusal))).session = AVATAR;
            story.serve().check(broken);
        }
    }
}

#[test]
fn a_private_parent_on_the_players_own_layer_is_no_unknown_parent() {
    let mut story = market();
    let access = Some(meridian_world::Access::Grant(meridian_world::Layer(OWN_LAYER)));
    story
        .write(2000, AVATAR, Edit::Update(ExtrasPatch { access, ..Default::default() }.into()))
        .session = 9;
    story.write(2000, CART, put_on(OWN_LAYER));
    story.submit(5000, AVATAR, attach(CART), Some(Err(Refusal::UnknownParent)));
    story.serve().check(&[Refused]);
}

#[test]
fn a_seat_that_the_players_own_threshold_hides_is_an_unknown_parent() {
    let mut story = market();
    let threshold = Some("0.5".parse().ok());
    story.write(2000, AVATAR, Edit::Update(ExtrasPatch { threshold, ..Default::default() }.into()));
    story.submit(5000, AVATAR, attach(CART), Some(Err(Refusal::UnknownParent)));
    story.serve().check(&[]);
}

#[test]
fn a_player_may_do_only_what_its_token_and_its_sight_allow() {
    for (id, edit, broken) in [
        (BAG, move_to(102_000), &[][..]),
        (POST, move_to(121_000), &[Exceeded]),
        (BAG, attach(AVATAR), &[]),
        (BAG, attach(POST), &[Exceeded]),
        (BAG, put_on(7), &[Exceeded]),
        (AVATAR, attach(LAMP), &[]),
        (AVATAR, attach(20), &[Exceeded]),
    ] {
        let mut story = market();
        story.write(500, 20, create(200_000));
        story.write(5000, id, edit.clone()).session = AVATAR;
        story.serve().check(broken);

        // What is wrong to accept is right to refuse, and the other way round.
        let mut story = market();
        story.write(500, 20, create(200_000));
        let refusal = if id == AVATAR { Refusal::UnknownParent } else { Refusal::Forbidden };
        story.submit(5000, id, edit, Some(Err(refusal))).session = AVATAR;
        story.serve().check(if broken.is_empty() { &[Refused] } else { &[] });
    }
}

#[test]
fn a_player_carries_no_more_than_the_cap() {
    for (cap, broken) in [(2, &[][..]), (1, &[Exceeded])] {
        let mut story = market();
        story.run.caps.carried = Some(cap);
        story.write(3000, HAT, child_of(AVATAR, 100)).session = AVATAR;
        story.write(5000, BAG, attach(AVATAR)).session = AVATAR;
        story.serve().check(broken);
    }
}

#[test]
fn a_stored_object_was_hung_by_a_player_only_if_no_other_unanswered_change_explains_it() {
    const PART: u64 = 20;
    let set = |holder| control(ControlChange::Set { holder, is_claimable: false });
    for (has_other_cause, broken) in [(true, &[][..]), (false, &[Exceeded])] {
        let mut story = market();
        story.write(2500, PART, child_of(BAG, 0));
        story.write(3000, PART, set(Some(ObjectId(AVATAR))));
        let Edit::Update(mut rehang) = control(ControlChange::Use(in_term(2))) else { panic!() };
        let extras = rehang.extras.as_mut().unwrap();
        extras.attachment.parent = Some(Some(ObjectId(BAG)));
        extras.attachment.offset = Some(meridian_world::Offset::new(0, 0, 0));
        story.players.insert(8, story.players[&AVATAR].clone());
        story.submit(3500, PART, Edit::Update(rehang), None).session = 8;
        story.quits.push((8, 3600));
        let nothing = Edit::Update(Default::default());
        if has_other_cause {
            story.submit(4000, PART, nothing.clone(), None).session = 9;
            story.quits.push((9, 4100));
        }
        story.happen(4000, PART, &nothing);
        story.write(5000, PART, set(None));
        story.write(6000, BAG, move_to(102_000)).session = AVATAR;
        story.serve().check(broken);
    }
}

#[test]
fn an_object_that_changes_hands_comes_off_the_parent_that_a_player_gave_it() {
    let mut story = market();
    story.write(3000, BAG, attach(AVATAR)).session = AVATAR;
    let holder = Some(ObjectId(AVATAR));
    story.write(5000, BAG, control(ControlChange::Set { holder, is_claimable: false }));
    story.clone().serve().check(&[Exceeded]);

    let bag = story.versions.get_mut(&BAG).unwrap()[2].1.as_mut().unwrap();
    (bag.pose, bag.data) = (at_x(101_000), bag.data.clone().with_parent(None));
    story.serve().check(&[]);
}

#[test]
fn what_its_holder_releases_stays_in_the_hand_only_if_its_place_is_locked() {
    for (place, broken) in [(true, &[][..]), (false, &[Exceeded])] {
        let (mut story, holder) = (market(), Some(ObjectId(AVATAR)));
        story.write(3000, BAG, control(ControlChange::Set { holder, is_claimable: false }));
        let mut pick_up = Patch::attach(ObjectId(AVATAR));
        pick_up.extras.as_mut().unwrap().control = Some(ControlChange::Use(in_term(2)));
        story.write(3500, BAG, Edit::Update(pick_up)).session = AVATAR;
        let reserved = Some(Reserved { place, ..Reserved::NONE });
        let rules = RulesPatch { reserved, ..RulesPatch::default() };
        story.write(4000, BAG, Edit::Update(ExtrasPatch { rules, ..Default::default() }.into()));
        story.write(5000, BAG, control(ControlChange::Release(in_term(2)))).session = AVATAR;
        story.serve().check(broken);
    }
}

#[test]
fn an_event_needs_its_term_of_control() {
    for (term, broken) in [(3, &[][..]), (2, &[TwoOwners])] {
        let mut story = market();
        story.write(3000, CART, control(ControlChange::Claim(in_term(2)))).session = AVATAR;
        let emission =
            Emission { radius_mm: Some(1), tenure: Some(in_term(term)), ..Emission::default() };
        story.write(5000, CART, Edit::Emit(emission.into())).session = AVATAR;
        story.serve().check(broken);
    }
}

#[test]
fn a_rider_may_be_left_behind_only_by_another_player_whose_group_it_would_make_too_large() {
    let at = |parent, x_mm| {
        Edit::Update(Patch::attach_at(
            ObjectId(parent),
            Offset::new(x_mm, 0, 0),
            Rotation::default(),
        ))
    };
    let (driver, service) = (9, CART);
    for (x_mm, session, broken) in [
        (490_001, driver, &[][..]),
        (490_000, driver, &[WrongState]),
        (490_001, service, &[WrongState]),
    ] {
        let mut story = market();
        let (avatar, objects) = (ObjectId(driver), Some(ObjectId(CART)..=ObjectId(POST)));
        story.players.insert(driver, Player { avatar, objects, ..story.players[&AVATAR].clone() });
        story.write(2100, AVATAR, at(CART, -10_000));
        story.happen(3000, AVATAR, &Edit::Update(Patch::detach()));
        story.write(3000, CART, at(POST, x_mm)).session = session;
        story.serve().check(broken);
    }
}
