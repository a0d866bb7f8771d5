//! How soon a viewer that reconnects drops what has gone, and that the moment tells nothing hidden. And that
//! its avatar waits for it.

use std::time::Duration;

use meridian_access::Grant;
use meridian_world::{Access, Data, Edit, ExtrasPatch, Layer, ObjectId, Patch, timing};

use super::script::{SERVICE, grant_of, move_to, on_layer};
use crate::{
    Front,
    town::{Town, pose},
};

const EVE: ObjectId = ObjectId(500);
const GEM: ObjectId = ObjectId(50);
/// The player may see this layer, and not the other.
const VAULT: Layer = Layer(3);
const SECRET: Layer = Layer(7);
/// A reconnection and a move of the view take no longer. A fixed wait would add eight steps.
const SOON: usize = 7;
const GRACE_STEPS: usize = 1500;

/// What becomes of the viewer while it is away.
#[derive(Clone, Copy, Debug)]
enum Meanwhile {
    Nothing,
    /// It goes to land that its last mirror doesn't cover, and whose mirror never had the gem.
    Teleport,
    /// It loses the gem's layer.
    Revocation,
}

/// The viewer reads nothing while the gem meets its `fate`, and for so many steps `later`. Its connection then
/// breaks. Returns how many steps it takes from there until the gem has left.
fn steps_until_dropped(layer: Layer, meanwhile: Meanwhile, fate: &Edit, later: usize) -> usize {
    let mut town = Town::quiet();
    town.submit(SERVICE, GEM, Edit::Create(pose(10, 10, 500), on_layer(layer)));
    let guest = town.invite(Grant { layers: vec![VAULT].into(), ..grant_of(EVE) });
    town.submit(guest, EVE, Edit::Login(pose(11, 10, 1800), Data::default()));
    // Its last frame is then long past.
    town.run(400);
    assert!(town.guests[guest].session.set().get(GEM).is_some());

    town.guests[guest].is_asleep = true;
    let revocation = ExtrasPatch { access: Some(Access::Revoke(VAULT)), ..ExtrasPatch::default() };
    match meanwhile {
        Meanwhile::Nothing => {}
        Meanwhile::Teleport => town.submit(SERVICE, EVE, move_to(pose(190, 190, 1).place)),
        Meanwhile::Revocation => town.submit(SERVICE, EVE, Edit::Update(revocation.into())),
    }
    town.run(1);
    town.submit(SERVICE, GEM, fate.clone());
    town.run(later);
    town.hang_up(guest);
    town.guests[guest].is_asleep = false;
    let is_dropped = |_: &usize| {
        town.step();
        town.guests[guest].session.set().get(GEM).is_none()
    };
    (1..100).find(is_dropped).expect("it must be dropped")
}

fn hiding() -> Edit {
    Edit::Update(Patch::from(ExtrasPatch { layer: Some(SECRET), ..ExtrasPatch::default() }))
}

#[test]
fn what_is_deleted_on_a_private_layer_is_dropped_as_soon_as_a_public_object() {
    let [public, private] = [Layer::PUBLIC, VAULT]
        .map(|it| steps_until_dropped(it, Meanwhile::Nothing, &Edit::Delete, 8));
    assert!(public == private && public <= SOON, "{public} and {private} steps");
}

#[test]
fn nothing_is_waited_for_after_a_teleport_or_a_revocation_either() {
    for meanwhile in [Meanwhile::Teleport, Meanwhile::Revocation] {
        let steps = steps_until_dropped(VAULT, meanwhile, &Edit::Delete, 8);
        assert!(steps <= SOON, "{steps} steps after a {meanwhile:?}");
    }
}

#[test]
fn a_hidden_object_is_dropped_just_when_a_deleted_one_is_however_long_the_viewer_was_away() {
    for meanwhile in [Meanwhile::Nothing, Meanwhile::Teleport, Meanwhile::Revocation] {
        for later in [8, 110, 125, 140, 300] {
            let [hidden, deleted] = [hiding(), Edit::Delete]
                .map(|it| steps_until_dropped(VAULT, meanwhile, &it, later));
            assert_eq!(hidden, deleted, "{meanwhile:?}, {later} steps later");
        }
    }
}

/// Whether an avatar outlasts three graces without its player, if the servers have this `trouble` at every step.
/// It must go once they are well again.
fn outlasts_its_grace(trouble: fn(&mut Town)) -> bool {
    let mut town = Town::quiet();
    let [witness, guest] = [ObjectId(400), EVE].map(|avatar| {
        let guest = town.invite(grant_of(avatar));
        town.submit(guest, avatar, Edit::Login(pose(11, 10, 1800), Data::default()));
        guest
    });
    let is_there = |town: &Town| town.guests[witness].session.set().get(EVE).is_some();
    town.run(100);
    town.guests[guest].is_asleep = true;
    town.hang_up(guest);
    for _ in 0..3 * GRACE_STEPS {
        trouble(&mut town);
        town.step();
    }
    let has_stayed = is_there(&town);
    for _ in 0..GRACE_STEPS * 5 / 4 {
        take_steps_of(timing::HOP, &mut town);
        town.step();
    }
    assert!(!is_there(&town));
    has_stayed
}

fn take_steps_of(length: Duration, town: &mut Town) {
    town.fronts.iter_mut().for_each(|front| front.handle_step_time(town.now, length, length));
}

#[test]
fn an_avatar_stays_while_most_servers_could_not_let_its_player_back_in() {
    assert!(outlasts_its_grace(|town| take_steps_of(timing::TICK + timing::STEP, town)));
    assert!(outlasts_its_grace(|town| town
        .fronts
        .iter_mut()
        .for_each(Front::handle_waiting_callers)));
    assert!(!outlasts_its_grace(|town| town.fronts[0].handle_waiting_callers()));
}
