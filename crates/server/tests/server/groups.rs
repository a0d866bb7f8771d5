//! A player who tries to do by attaching what it may not do directly.

use meridian_protocol::wire;
use meridian_world::{
    Access, Change, ControlChange, Data, Edit, ExtrasPatch, ObjectId, Offset, Patch, Pose, Refusal,
    Version,
};

use crate::{forbidden::*, kit::*, layers::*};

const TWO_REGIONS: &str = "name = 'town'\nregions = [2, 1]\nregion_side_m = 1000\nthreshold = 0.02";

fn attach(id: u64, parent: u64) -> Change {
    change(id, Edit::Update(Patch::attach(ObjectId(parent))))
}

/// An attachment by the object's holder.
fn hang_held(id: u64, parent: u64, holder: u64, term: Version) -> Change {
    let attachment = attach(id, parent).edit.attachment();
    let control = Some(ControlChange::Use(tenure(holder, term)));
    patch(id, ExtrasPatch { attachment, control, ..ExtrasPatch::default() })
}

fn child(id: u64, parent: u64) -> Change {
    let pose = Pose { place: Offset::default().into(), ..pose(0) };
    change(id, Edit::Create(pose, Data::default().with_parent(Some(ObjectId(parent)))))
}

#[test]
fn a_claimed_cup_is_not_hidden_by_hanging_it_on_a_private_object() {
    let (_cluster, [_ada, mut bob, mut service]) = town_with_a_room();
    let offered = service.write(offer(NEAR)).unwrap();
    let term = bob.write(control(NEAR, ControlChange::Claim(tenure(BOB, offered)))).unwrap();
    bob.write(change(BOBS_CUP, Edit::Create(pose(2), on(ROOM)))).unwrap();
    assert_eq!(bob.write(hang_held(NEAR, BOBS_CUP, BOB, term)), Err(Refusal::Forbidden));
    bob.write(hang_held(NEAR, BOB, BOB, term)).unwrap();
}

#[test]
fn a_held_secret_is_not_shown_by_hanging_it_on_an_avatar() {
    let (_cluster, [mut ada, _bob, mut service]) = town_with_a_room();
    let term = service.write(give(SECRET, ADA)).unwrap();
    assert_eq!(ada.write(hang_held(SECRET, ADA, ADA, term)), Err(Refusal::Forbidden));
}

#[test]
fn a_former_holder_neither_moves_nor_deletes_an_object_by_its_parent() {
    let (_cluster, [mut ada, _bob, mut service]) = town_with_a_room();
    let (tray, spoon) = (ADAS_CUP, ADAS_CUP + 1);
    ada.write(create(tray, 2)).unwrap();
    let term = service.write(give(NEAR, ADA)).unwrap();
    ada.write(hang_held(NEAR, tray, ADA, term)).unwrap();
    service.write(give(NEAR, BOB)).unwrap();
    ada.write(go(tray, 3)).unwrap();
    assert_eq!(service.read(NEAR).object.unwrap().parent, 0);

    // One of her own ids, which a service has put there and has given to Bob.
    service.write(child(spoon, tray)).and_then(|_| service.write(give(spoon, BOB))).unwrap();
    ada.write(change(tray, Edit::DeleteWithChildren)).unwrap();
    assert_eq!(service.read(spoon).refusal(), wire::Refusal::None);
}

#[test]
fn an_old_private_object_is_no_way_back_onto_a_revoked_layer() {
    let (_cluster, [_ada, mut bob, mut service]) = with_a_room(town_on(TWO_REGIONS, unhurried()));
    // It is in another region than he is, which must go by his view's word.
    bob.write(change(BOBS_CUP, Edit::Create(pose(1020), on(ROOM)))).unwrap();
    bob.write(child(BOBS_CUP + 1, BOBS_CUP)).unwrap();
    bob.write(create(BOBS_CUP + 2, 1050)).unwrap();
    service.write(access(BOB, Access::Revoke(ROOM))).unwrap();
    bob.see(&[ADA, BOB, NEAR]);
    for attempt in
        [child(BOBS_CUP + 3, BOBS_CUP), attach(BOBS_CUP + 2, BOBS_CUP), attach(BOB, BOBS_CUP)]
    {
        assert_eq!(bob.write(attempt), Err(Refusal::Forbidden));
    }
}

#[test]
fn a_claim_that_is_over_a_cap_does_not_show_that_a_hidden_object_is_there() {
    let (_cluster, [mut ada, _bob, mut service]) = town_with_a_room();
    let control = Some(ControlChange::Claim(tenure(ADA, service.write(offer(SECRET)).unwrap())));
    let properties = [(1, [7; 1000]), (2, [7; 1000])].into_iter().collect();
    let claim = ExtrasPatch { control, properties, ..ExtrasPatch::default() };
    let answers = [SECRET, NOTHING].map(|id| ada.write(patch(id, claim.clone())));
    assert_eq!(answers, [Err(Refusal::NotInControl); 2]);
}
