//! Locks on an object's deletion, place and layer.

mod kit;

use kit::{GRACE_MS, commit, stage::*, town::*};
use meridian_region::{Command, Roll};
use meridian_world::{
    ControlChange, Edit, Extras, Layer, ObjectId, Patch, Refusal, Reserved, Tenure, ViewSettings,
};

const DELETION: Reserved = Reserved { deletion: true, ..Reserved::NONE };
const PLACE: Reserved = Reserved { place: true, ..Reserved::NONE };
const LAYER: Reserved = Reserved { layer: true, ..Reserved::NONE };
const CELLAR: Layer = Layer(7);
/// Both are Ada's.
const SWORD: u64 = ADA + 1;
const CART: u64 = ADA + 2;

fn lock(reserved: Reserved) -> Edit {
    extras(|it| it.rules.reserved = Some(reserved))
}

fn put_on(layer: Layer) -> Edit {
    extras(|it| it.layer = Some(layer))
}

fn login_seeing_the_cellar(layer: Layer) -> Edit {
    let settings = ViewSettings { layers: [CELLAR].into_iter().collect(), ..ViewSettings::NONE };
    login_with(Extras { settings, layer, ..Extras::NONE })
}

/// The sword hangs from `parent`, if that is given, and then gets its `locks`.
fn town_with(locks: Reserved, parent: Option<u64>) -> Town {
    let mut town = Town::new();
    town.by(ADA, ADA, login_seeing_the_cellar(Layer::PUBLIC)).unwrap();
    town.by(ADA, SWORD, create(100)).and(town.by(ADA, CART, create(100))).unwrap();
    if let Some(parent) = parent {
        town.by(ADA, SWORD, hang(parent, 2)).unwrap();
    }
    town.service(SWORD, lock(locks));
    town
}

#[track_caller]
fn assert_refused(town: &mut Town, id: u64, edits: impl IntoIterator<Item = Edit>) {
    let before = [SWORD, CART, ADA].map(|it| town.read(it));
    for edit in edits {
        assert_eq!(town.by(ADA, id, edit.clone()), Err(Refusal::Reserved), "{edit:?}");
    }
    assert_eq!([SWORD, CART, ADA].map(|it| town.read(it)), before);
}

fn turn() -> Edit {
    Edit::Update(Patch { rotation: Some(NORTH), ..Patch::default() })
}

#[test]
fn a_lock_binds_its_own_field_and_deletion_and_only_players_and_only_until_it_is_lifted() {
    let kinds = [(DELETION, Edit::Delete), (PLACE, go(101)), (LAYER, put_on(CELLAR))];
    for (locks, _) in &kinds {
        for (needs, edit) in &kinds {
            let town = &mut town_with(*locks, None);
            if locks == needs || edit.is_deletion() {
                assert_refused(town, SWORD, [edit.clone()]);
                town_with(*locks, None).service(SWORD, edit.clone());
                town.service(SWORD, lock(Reserved::NONE));
            }
            town.by(ADA, SWORD, edit.clone()).unwrap();
        }
    }
}

#[test]
fn no_avatar_has_a_lock_since_it_must_be_able_to_log_in_and_out() {
    let town = &mut Town::new();
    for locks in [DELETION, PLACE, LAYER] {
        assert_eq!(town.edit(ADA, lock(locks)), Err(Refusal::WrongKind));
    }
}

#[test]
fn a_deletion_with_children_puts_a_locked_one_down_with_what_hangs_from_that() {
    for parent in [CART, ADA] {
        let town = &mut town_with(DELETION, Some(parent));
        town.by(ADA, ADA + 3, create(100)).and(town.by(ADA, ADA + 3, hang(SWORD, 1))).unwrap();
        assert_refused(town, SWORD, [Edit::DeleteWithChildren]);
        town.by(ADA, parent, Edit::DeleteWithChildren).unwrap();
        assert_eq!(
            (town.x_m(SWORD), town.read(ADA + 3).data.parent()),
            (102, Some(ObjectId(SWORD)))
        );
    }
}

#[test]
fn what_is_locked_in_place_is_not_turned_picked_up_or_taken_off_even_by_a_holder() {
    let town = &mut town_with(PLACE, None);
    assert_refused(
        town,
        SWORD,
        [turn(), hang(ADA, 1), Edit::Update(Patch::attach(ObjectId(CART)))],
    );
    town.service(SWORD, lend_to(BOB));
    assert_eq!(town.as_holder(SWORD, to(101)), Err(Refusal::Reserved));
    assert_refused(&mut town_with(PLACE, Some(CART)), SWORD, [Edit::Update(Patch::detach())]);
}

#[test]
fn nor_is_it_carried_by_a_vehicle_or_an_avatar() {
    assert_refused(
        &mut town_with(PLACE, Some(CART)),
        CART,
        [go(101), go(2500), turn(), hang(ADA, 1)],
    );
    let town = &mut town_with(Reserved::NONE, Some(ADA));
    town.by(ADA, ADA, go(100)).unwrap();
    town.service(SWORD, lock(PLACE));
    assert_refused(town, ADA, [go(101), turn(), hang(GEM, 1)]);
    town.by(ADA, ADA, property(1, b"stuck")).unwrap();
}

#[test]
fn a_login_leaves_it_behind() {
    let town = &mut town_with(PLACE, Some(ADA));
    town.by(ADA, ADA, login(2500)).unwrap();
    assert_eq!([ADA, SWORD].map(|it| town.x_m(it)), [2500, 102]);
}

#[test]
fn a_guest_that_carries_it_is_left_behind_and_stops_nobody() {
    let town = &mut town_with(Reserved::NONE, Some(ADA));
    town.by(BOB, BOB + 1, create(100)).and(town.by(ADA, ADA, hang(BOB + 1, 1))).unwrap();
    town.service(SWORD, lock(PLACE));
    town.by(BOB, BOB + 1, go(105)).unwrap();
    assert_eq!([ADA, BOB + 1].map(|it| town.x_m(it)), [101, 105]);
}

#[test]
fn it_is_not_put_back_from_a_parcel() {
    for part in [SWORD, ADA + 3] {
        let town = &mut Town::new();
        town.give_bob(110);
        town.by(ADA, SWORD, create(100)).and(town.by(ADA, ADA + 3, create(100))).unwrap();
        town.by(ADA, ADA + 3, hang(SWORD, 1)).and(town.by(ADA, SWORD, hang(ADA, 1))).unwrap();
        town.by(ADA, ADA, go(115)).unwrap();
        town.service(part, lock(PLACE));
        town.by(ADA, ADA, Edit::Delete).unwrap();
        assert_eq!(town.x_m(part), if part == SWORD { 116 } else { 117 });
    }
}

#[test]
fn what_is_locked_on_its_layer_goes_to_no_other_with_a_parent_or_by_hanging_on_one() {
    assert_refused(&mut town_with(LAYER, Some(CART)), CART, [put_on(CELLAR)]);
    assert_refused(&mut town_with(LAYER, Some(ADA)), ADA, [put_on(CELLAR)]);
    let town = &mut town_with(LAYER, None);
    town.by(ADA, CART, put_on(CELLAR)).unwrap();
    assert_refused(town, SWORD, [hang(CART, 1)]);
    town.by(ADA, SWORD, hang(ADA, 1)).and(town.by(ADA, ADA, go(101))).unwrap();
    assert_refused(town, ADA, [hang(CART, 1)]);
}

#[test]
fn nor_does_a_login_or_a_step_off_a_vehicle_reveal_it() {
    let town = &mut town_with(Reserved::NONE, Some(ADA));
    town.by(ADA, CART, put_on(CELLAR)).and(town.by(ADA, ADA, hang(CART, 1))).unwrap();
    town.service(SWORD, lock(LAYER));
    for edit in [Edit::Update(Patch::detach()), login_seeing_the_cellar(Layer::PUBLIC)] {
        town.by(ADA, ADA, edit).unwrap();
        assert_eq!(town.read(ADA).data.extras().layer, CELLAR);
    }
}

#[test]
fn a_thing_with_any_lock_is_put_down_when_a_player_deletes_its_parent_with_the_children() {
    for locks in [DELETION, PLACE, LAYER] {
        let town = &mut town_with(locks, Some(CART));
        town.by(ADA, CART, Edit::DeleteWithChildren).unwrap();
        assert_eq!(town.x_m(SWORD), 102);
    }
}

#[test]
fn a_holders_release_leaves_a_locked_thing_on_its_parent_and_no_longer_hers_to_hide() {
    let town = &mut town_with(Reserved::NONE, None);
    town.service(GEM, lend_to(ADA));
    town.as_holder(GEM, Patch::attach(ObjectId(CART))).unwrap();
    town.service(GEM, lock(PLACE));
    let tenure = Tenure { avatar: ObjectId(ADA), term: town.read(GEM).data.extras().control.term };
    town.by(ADA, GEM, extras(|it| it.control = Some(ControlChange::Release(tenure)))).unwrap();
    assert_eq!(town.read(GEM).data.parent(), Some(ObjectId(CART)));
    assert_eq!(town.by(ADA, CART, put_on(CELLAR)), Err(Refusal::Forbidden));
}

#[test]
fn a_login_on_another_layer_leaves_behind_whatever_may_not_follow() {
    let town = &mut town_with(LAYER, Some(ADA));
    town.by(ADA, CART, hang(ADA, 1)).unwrap();
    town.service(GEM, lend_to(ADA));
    town.as_holder(GEM, Patch::attach(ObjectId(ADA))).unwrap();
    town.by(ADA, ADA, login_seeing_the_cellar(CELLAR)).unwrap();
    let state = |id| (town.read(id).data.parent(), town.read(id).data.extras().layer);
    assert_eq!(
        [SWORD, GEM, ADA].map(state),
        [Layer::PUBLIC, Layer::PUBLIC, CELLAR].map(|it| (None, it))
    );
    assert_eq!(state(CART).0, Some(ObjectId(ADA)));
}

#[test]
fn a_holders_logout_leaves_a_locked_thing_on_its_parent() {
    let town = &mut town_with(Reserved::NONE, None);
    town.service(GEM, lend_to(ADA));
    town.as_holder(GEM, Patch::attach(ObjectId(CART))).unwrap();
    town.service(GEM, lock(PLACE));
    town.by(ADA, ADA, Edit::Delete).unwrap();
    let call = Command::RollCall { roll: Roll::new(Vec::new(), GRACE_MS), checks_holders: true };
    let mut due = Vec::from_iter(town.stage.regions.iter().map(|it| (it.id(), call.clone())));
    while let Some((to, command)) = due.pop() {
        due.extend(commit(&mut town.stage.regions[to.index()], &command).passed_on);
    }
    let gem = town.read(GEM).data;
    assert_eq!((gem.extras().control.holder, gem.parent()), (None, Some(ObjectId(CART))));
}
