//! A region that lacks a player's avatar goes by the layers that the player's session knows of.

use meridian_world::{Data, Edit, ExtrasPatch, Layer, ObjectId, Patch, Refusal, RulesPatch};

use super::script::{SERVICE, grant_of};
use crate::town::{ADA, Town, pose};

/// Ada's lid has fallen off Bob's chest in another region, on a layer that she has.
fn may_touch_her_lid(steps_after_login: usize) -> bool {
    let (town, mut grant, [chest, lid]) =
        (&mut Town::quiet(), grant_of(ADA), [101, 102].map(ObjectId));
    grant.layers = [Layer(7)].into_iter().collect();
    let ada = town.invite(grant);
    let rules = RulesPatch { owner: Some(Some("bob".into())), ..RulesPatch::default() };
    let sale = ExtrasPatch { rules, layer: Some(Layer(7)), ..ExtrasPatch::default() };
    let create = || Edit::Create(pose(150, 150, 1000), Data::default());
    for (id, edit) in [
        (chest, create()),
        (lid, create()),
        (lid, Edit::Update(Patch::attach(chest))),
        (chest, Edit::Update(sale.into())),
        (chest, Edit::Delete),
    ] {
        town.submit(SERVICE, id, edit);
        town.run(20);
    }
    town.submit(ada, ADA, Edit::Login(pose(50, 50, 1000), Data::default()));
    town.run(steps_after_login);
    town.submit(ada, lid, Edit::Update(Patch::default()));
    town.run(100);
    let answers = town.answers(ada);
    assert!(matches!(
        answers[..],
        [Ok(_), Ok(_) | Err(Refusal::NotOwner)] | [Err(Refusal::NotOwner), Ok(_)]
    ));
    answers.iter().all(Result::is_ok)
}

#[test]
fn a_player_who_has_its_layer_reaches_a_fallen_part_across_a_border() {
    assert!(may_touch_her_lid(50));
}

#[test]
fn and_does_before_a_new_connections_first_frame() {
    assert!(may_touch_her_lid(0));
}
