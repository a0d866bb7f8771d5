//! What a session learns from a read of its avatar, before its view has said anything.

use meridian_world::{Access, Data, Edit, ExtrasPatch, Layer, ObjectId, Patch, Refusal};

use super::script::{SERVICE, create_on, grant_of, on_layer};
use crate::town::{ADA, Town, pose};

const ROOM: Layer = Layer(7);

#[test]
fn a_weaker_token_builds_nothing_on_the_layer_of_an_avatar_that_a_stronger_one_has_left() {
    let (town, mut strong) = (&mut Town::quiet(), grant_of(ADA));
    strong.layers = [ROOM].into_iter().collect();
    let earlier = town.invite(strong);
    town.submit(earlier, ADA, Edit::Login(pose(50, 50, 1000), on_layer(ROOM)));
    town.run(20);
    let weak = town.invite(grant_of(ADA));
    town.submit(weak, ObjectId(ADA.0 + 1), create_on(ADA));
    town.run(100);
    assert_eq!(town.answers(weak), [Err(Refusal::Forbidden)]);
}

#[test]
fn a_pinned_player_with_no_layers_attaches_her_own_things_right_behind_her_login() {
    let (town, [table, lamp]) = (&mut Town::quiet(), [1, 2].map(|it| ObjectId(ADA.0 + it)));
    let pin = ExtrasPatch { access: Some(Access::Pin(ROOM)), ..ExtrasPatch::default() };
    town.submit(SERVICE, ADA, Edit::Update(pin.into()));
    for id in [table, lamp] {
        town.submit(SERVICE, id, Edit::Create(pose(150, 150, 1000), on_layer(ROOM)));
    }
    town.run(20);
    let ada = town.invite(grant_of(ADA));
    town.submit(ada, ADA, Edit::Login(pose(50, 50, 1000), Data::default()));
    town.submit(ada, lamp, Edit::Update(Patch::attach(table)));
    town.run(100);
    assert!(matches!(town.answers(ada)[..], [Ok(_), Ok(_)]));
}
