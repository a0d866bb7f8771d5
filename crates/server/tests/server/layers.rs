//! What a player can learn of hidden objects, and do to objects that are not its own.

use meridian_access::{Caps, Grant, Role};
use meridian_protocol::wire;
use meridian_world::{
    Access, Change, Control, ControlChange, Data, Edit, Extras, ExtrasPatch, Layer, Object,
    ObjectId, Patch, Pose, Refusal, Tenure, Version,
};

use crate::{forbidden::*, kit::*};

pub const ROOM: Layer = Layer(7);
pub const SECRET: u64 = 4;

pub fn patch(id: u64, extras: ExtrasPatch) -> Change {
    change(id, Edit::Update(extras.into()))
}

pub fn access(avatar: u64, access: Access) -> Change {
    patch(avatar, ExtrasPatch { access: Some(access), ..ExtrasPatch::default() })
}

pub fn put_on(id: u64, layer: Layer) -> Change {
    patch(id, ExtrasPatch { layer: Some(layer), ..ExtrasPatch::default() })
}

pub fn control(id: u64, control: ControlChange) -> Change {
    patch(id, ExtrasPatch { control: Some(control), ..ExtrasPatch::default() })
}

pub fn give(id: u64, avatar: u64) -> Change {
    control(id, ControlChange::Set { holder: Some(ObjectId(avatar)), is_claimable: false })
}

pub fn offer(id: u64) -> Change {
    control(id, ControlChange::Set { holder: None, is_claimable: true })
}

pub fn tenure(avatar: u64, term: Version) -> Tenure {
    Tenure { avatar: ObjectId(avatar), term }
}

pub fn on(layer: Layer) -> Data {
    Data::default().with_extras(Extras { layer, ..Extras::NONE })
}

fn bearing(grant: Grant) -> wire::Hello {
    let hello = hello(grant.avatar.unwrap_or_default().0);
    wire::Hello { token: token(grant, 3600), ..hello }
}

/// Bob's token grants the room.
fn guest() -> wire::Hello {
    bearing(Grant { layers: [ROOM].into_iter().collect(), ..player_grant(BOB) })
}

/// The town, with a secret in the room. Returns Ada, Bob and a service.
pub fn town_with_a_room() -> (Cluster, [Client; 3]) {
    with_a_room(town(unhurried()))
}

pub fn unhurried() -> Caps {
    Caps { messages_per_s: None, ..Caps::default() }
}

pub fn with_a_room((cluster, ada): (Cluster, Client)) -> (Cluster, [Client; 3]) {
    let (mut service, mut bob) = (cluster.join(staff(Role::Service)), cluster.join(guest()));
    service.write(change(SECRET, Edit::Create(pose(5), on(ROOM)))).unwrap();
    bob.write(login(BOB, 1)).unwrap();
    bob.see(&[ADA, BOB, NEAR, SECRET]);
    (cluster, [ada, bob, service])
}

#[test]
fn a_hidden_object_gets_the_same_answers_as_one_that_does_not_exist() {
    let (_cluster, [mut ada, _bob, mut service]) = town_with_a_room();
    let term = service.write(offer(SECRET)).unwrap();
    let mut probe = |id| {
        let acts = [ControlChange::Claim, ControlChange::Use, ControlChange::Release];
        let changes = acts.map(|act| control(id, act(tenure(ADA, term))));
        let guesses = (0..3).map(|it| Change { expected: Some(Version(it)), ..changes[0].clone() });
        let others = [go(id, 1), create(id, 1), change(id, Edit::Delete), offer(id)];
        let all = changes.iter().cloned().chain(guesses).chain(others);
        (Vec::from_iter(all.map(|it| ada.write(it).unwrap_err())), ada.read(id))
    };
    assert_eq!(probe(SECRET), probe(NOTHING));
    ada.see(&[ADA, BOB, NEAR]);
    assert!(ada.frames.iter().all(|set| !set.contains(&SECRET)));
}

#[test]
fn a_revocation_takes_effect_and_an_old_token_does_not_undo_it() {
    let (cluster, [_ada, mut bob, mut service]) = town_with_a_room();
    assert_eq!(bob.read(SECRET).refusal(), wire::Refusal::None);
    service.write(access(BOB, Access::Revoke(ROOM))).unwrap();
    bob.see(&[ADA, BOB, NEAR]);
    assert_eq!(bob.read(SECRET).refusal(), wire::Refusal::Forbidden);
    bob.write(change(BOB, Edit::Delete)).unwrap();

    let mut bob = cluster.join(guest());
    let in_the_room = change(BOB, Edit::Login(pose(1), on(ROOM)));
    assert_eq!(cluster.join(guest()).write(in_the_room), Err(Refusal::Forbidden));
    bob.write(login(BOB, 1)).unwrap();
    bob.see(&[ADA, BOB, NEAR]);
    assert!(bob.frames.iter().all(|set| !set.contains(&SECRET)));
    assert_eq!(bob.write(access(BOB, Access::Grant(ROOM))), Err(Refusal::Forbidden));
    service.write(access(BOB, Access::Grant(ROOM))).unwrap();
    bob.see(&[ADA, BOB, NEAR, SECRET]);
}

#[test]
fn a_login_gets_the_layers_of_its_token_and_not_those_that_it_names() {
    let (cluster, _others) = town_with_a_room();
    let mut data = Data::default();
    data.edit_extras(|extras| extras.settings.layers.set(ROOM, true));
    let mut ada = cluster.join(bearing(player_grant(ADA)));
    ada.write(change(ADA, Edit::Login(pose(0), data))).unwrap();
    ada.see(&[ADA, BOB, NEAR]);
    assert!(ada.set.settings().layers.is_empty());
    assert!(ada.read(BOB).object.unwrap().layers.is_empty());
}

#[test]
fn a_player_puts_things_only_on_layers_that_it_may_see() {
    let (_cluster, [mut ada, mut bob, mut service]) = town_with_a_room();
    let draft = |id| change(id, Edit::Create(pose(2), on(ROOM)));
    assert_eq!(ada.write(draft(ADAS_CUP)), Err(Refusal::Forbidden));
    assert_eq!(ada.write(put_on(ADA, ROOM)), Err(Refusal::Forbidden));
    // The move must not overtake the creation, which waits for the view's word.
    bob.submit([draft(BOBS_CUP), go(BOBS_CUP, 3), put_on(BOB, ROOM)]);
    bob.see(&[ADA, BOB, NEAR, SECRET, BOBS_CUP]);
    ada.see(&[ADA, NEAR]);
    assert_eq!(bob.read(BOBS_CUP).object.unwrap().version, 2);

    // It still has its own avatar, on a layer that it may no longer see.
    service.write(access(BOB, Access::Withdraw(ROOM))).unwrap();
    bob.see(&[ADA, BOB, NEAR]);
}

#[test]
fn only_a_token_that_allows_it_makes_a_camera_and_nobody_sees_one() {
    let (cluster, mut ada) = town(Caps::default());
    let camera = change(BOB, Edit::Login(Pose { size_mm: 1, ..pose(0) }, on(Layer::CAMERA)));
    assert_eq!(cluster.join(guest()).write(camera.clone()), Err(Refusal::Forbidden));
    let mut bob = cluster.join(bearing(Grant { camera: true, ..player_grant(BOB) }));
    bob.write(camera).unwrap();
    bob.see(&[ADA, BOB, NEAR]);
    assert_eq!(bob.write(put_on(BOB, Layer::PUBLIC)), Err(Refusal::BadLayer));
    assert_eq!(ada.read(BOB).refusal(), wire::Refusal::Forbidden);
    bob.write(go(BOB, 100)).unwrap();
    bob.see(&[BOB, FAR]);
    ada.write(create(ADAS_CUP, 0)).unwrap();
    ada.see(&[ADA, ADAS_CUP, NEAR]);
    assert!(ada.frames.iter().all(|set| !set.contains(&BOB)));
}

#[test]
fn a_holder_moves_an_object_until_control_is_taken_back() {
    let (_cluster, [mut ada, mut bob, mut service]) = town_with_a_room();
    let term = service.write(give(NEAR, ADA)).unwrap();
    let in_term = |avatar, patch: Patch| {
        let control = Some(ControlChange::Use(tenure(avatar, term)));
        let layer = patch.extras.as_ref().and_then(|it| it.layer);
        let extras = ExtrasPatch { control, layer, ..ExtrasPatch::default() }.boxed();
        change(NEAR, Edit::Update(Patch { extras, ..patch }))
    };
    let step = Patch { place: Some(pose(11).place), ..Patch::default() };
    assert!(ada.write(in_term(ADA, step.clone())).is_ok());
    assert_eq!(bob.write(in_term(BOB, step.clone())), Err(Refusal::NotInControl));
    assert_eq!(bob.write(in_term(ADA, step.clone())), Err(Refusal::Forbidden));
    let hide = ExtrasPatch { layer: Some(Layer::PUBLIC), ..ExtrasPatch::default() };
    for patch in [hide.into(), Patch { size_mm: Some(1), ..Patch::default() }] {
        assert_eq!(ada.write(in_term(ADA, patch)), Err(Refusal::Forbidden));
    }
    assert_eq!(ada.write(change(NEAR, Edit::Delete)), Err(Refusal::Forbidden));

    // Only the holder is told who that is.
    let holder = |object: &Object| object.data.extras().control.holder;
    let mut read = |client: &mut Client| holder(&client.read(NEAR).object.unwrap().into());
    assert_eq!(
        [&mut ada, &mut bob].map(&mut read),
        [ObjectId(ADA), Control::SOMEONE_ELSE].map(Some)
    );
    service.write(create(NOTHING, 1)).unwrap();
    bob.see(&[ADA, BOB, NEAR, SECRET, NOTHING]);
    assert_eq!(holder(bob.set.get(ObjectId(NEAR)).unwrap()), Some(Control::SOMEONE_ELSE));

    // A change from an earlier term is refused even when the same player has control again.
    service.write(give(NEAR, BOB)).unwrap();
    service.write(give(NEAR, ADA)).unwrap();
    assert_eq!(ada.write(in_term(ADA, step)), Err(Refusal::NotInControl));
}

#[test]
fn an_owner_cannot_change_its_object_while_another_player_has_control() {
    let (_cluster, [mut ada, _bob, mut service]) = town_with_a_room();
    ada.write(create(ADAS_CUP, 1)).unwrap();
    assert_eq!(ada.write(give(ADAS_CUP, BOB)), Err(Refusal::Forbidden));
    service.write(give(ADAS_CUP, BOB)).unwrap();
    assert_eq!(ada.write(go(ADAS_CUP, 2)), Err(Refusal::NotInControl));
    assert_eq!(service.write(give(ADA, BOB)), Err(Refusal::WrongKind));
}

#[test]
fn the_first_player_that_sees_a_free_object_claims_it() {
    let (_cluster, [mut ada, mut bob, mut service]) = town_with_a_room();
    let claim = |id, avatar, term| control(id, ControlChange::Claim(tenure(avatar, term)));
    let [near, far, secret] = [NEAR, FAR, SECRET].map(|id| service.write(offer(id)).unwrap());
    assert_eq!(ada.write(claim(FAR, ADA, far)), Err(Refusal::NotInControl));
    assert_eq!(ada.write(claim(SECRET, ADA, secret)), Err(Refusal::NotInControl));
    assert!(bob.write(claim(SECRET, BOB, secret)).is_ok());
    service.write(create(NOTHING, 1)).unwrap();
    bob.see(&[ADA, BOB, NEAR, SECRET, NOTHING]);
    let held = bob.set.get(ObjectId(SECRET)).unwrap().data.extras().control;
    assert_eq!(held.holder, Some(ObjectId(BOB)));
    let term = ada.write(claim(NEAR, ADA, near)).unwrap();
    assert_eq!(bob.write(claim(NEAR, BOB, near)), Err(Refusal::NotInControl));
    assert_eq!(bob.write(claim(NEAR, BOB, term)), Err(Refusal::NotInControl));
    let term = ada.write(control(NEAR, ControlChange::Release(tenure(ADA, term)))).unwrap();
    assert!(bob.write(claim(NEAR, BOB, term)).is_ok());
}

#[test]
fn a_threshold_finer_than_the_worlds_is_refused() {
    let (_cluster, mut ada) = town(Caps::default());
    let mut ask = |text: &str| {
        let threshold = Some(text.parse().ok());
        ada.write(patch(ADA, ExtrasPatch { threshold, ..ExtrasPatch::default() }))
    };
    assert_eq!(ask("0.019999999999"), Err(Refusal::BadThreshold));
    // The one thing in sight is exactly on this threshold.
    ask("0.1").unwrap();
    ada.see(&[ADA]);
}
