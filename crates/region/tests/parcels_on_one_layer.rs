//! A parcel that only one layer has is judged where a thing ends, however it came to that layer.

mod kit;

use kit::town::*;
use meridian_world::{
    Access, Edit, Extras, Layer, Movement, ObjectId, Parcel, Patch, Refusal, Reserved, Ruling,
    ViewSettings,
};

const HOME: Layer = Layer(7);
/// Both are Ada's.
const CRATE: u64 = ADA + 1;
const STOOL: u64 = ADA + 2;
const BOBS_CART: u64 = BOB + 1;

fn put_on(layer: Layer) -> Edit {
    extras(|it| it.layer = Some(layer))
}

fn login_on(layer: Layer) -> Edit {
    let settings = ViewSettings { layers: [HOME].into_iter().collect(), ..ViewSettings::NONE };
    login_with(Extras { settings, layer, ..Extras::NONE })
}

/// Bob has the ground on which everybody stands, on `layer`.
fn town_with_a_parcel_on(layer: Layer) -> Town {
    let mut town = Town { has_caps: false, ..Town::new() };
    let Ruling::Parcel(parcel) = parcel(90, Some(&["bob"])) else { unreachable!() };
    assert!(town.rule(2, 1, Ruling::Parcel(Parcel { only_layer: Some(layer), ..parcel })));
    [ADA, BOB].into_iter().for_each(|it| town.by(it, it, login_on(Layer::PUBLIC)).unwrap());
    town
}

fn pick_up_a_crate(town: &mut Town) {
    town.by(ADA, CRATE, create(100)).and(town.by(ADA, CRATE, hang(ADA, 1))).unwrap();
}

fn rest_of(town: &Town, id: u64) -> (u32, Layer) {
    (town.x_m(id), town.read(id).data.extras().layer)
}

#[test]
fn a_guests_crate_goes_back_to_its_layer_whichever_way_she_came_onto_the_parcel() {
    let sit = |town: &mut Town| {
        town.by(ADA, STOOL, create(100)).and(town.by(ADA, ADA, hang(STOOL, 0))).unwrap();
        town.by(ADA, ADA, put_on(HOME)).unwrap();
    };
    let ways: [&dyn Fn(&mut Town); 7] = [
        &|town| town.by(ADA, ADA, put_on(HOME)).unwrap(),
        &|town| town.by(ADA, ADA, login_on(HOME)).unwrap(),
        &|town| {
            sit(town);
            town.by(ADA, ADA, Edit::Update(Patch::detach())).unwrap();
        },
        &|town| {
            sit(town);
            town.by(ADA, STOOL, Edit::Delete).unwrap();
        },
        &|town| {
            town.by(BOB, BOBS_CART, create(100)).unwrap();
            town.by(ADA, ADA, hang(BOBS_CART, 0)).unwrap();
            town.by(BOB, BOBS_CART, put_on(HOME)).unwrap();
        },
        &|town| {
            let mut pin = extras(|it| it.access = Some(Access::Pin(HOME)));
            pin.spell_out_pin();
            town.service(ADA, pin);
        },
        &|town| {
            for edit in [go(2500), put_on(HOME), go(100)] {
                town.by(ADA, ADA, edit).unwrap();
            }
        },
    ];
    for (number, way) in ways.into_iter().enumerate() {
        let town = &mut town_with_a_parcel_on(HOME);
        pick_up_a_crate(town);
        way(town);
        assert_eq!(town.read(CRATE).data.parent(), Some(ObjectId(ADA)), "way {number}");
        town.by(ADA, ADA, Edit::Delete).unwrap();
        assert_eq!(rest_of(town, CRATE), (101, Layer::PUBLIC), "way {number}");
    }
}

#[test]
fn a_crate_keeps_its_new_layer_if_it_may_stand_there_where_it_is_left_or_where_it_came_from() {
    for (picked_up_m, left_m, rests_m) in [(100, 200, 201), (200, 100, 201)] {
        let town = &mut town_with_a_parcel_on(HOME);
        town.by(ADA, ADA, go(picked_up_m)).unwrap();
        pick_up_a_crate(town);
        for edit in [put_on(HOME), go(left_m), Edit::Delete] {
            town.by(ADA, ADA, edit).unwrap();
        }
        assert_eq!(rest_of(town, CRATE), (rests_m, HOME));
    }
}

#[test]
fn going_back_reveals_nothing_that_its_player_could_not() {
    const SECRET: u64 = 6;
    let lock = extras(|it| it.rules.reserved = Some(Reserved { layer: true, ..Reserved::NONE }));
    let town = &mut town_with_a_parcel_on(HOME);
    pick_up_a_crate(town);
    town.by(ADA, STOOL, create(100)).and(town.by(ADA, STOOL, hang(ADA, 2))).unwrap();
    town.by(ADA, ADA, put_on(HOME)).unwrap();
    town.service(STOOL, lock);
    town.service(SECRET, create(100));
    town.service(SECRET, hang(CRATE, 1));
    town.by(ADA, ADA, Edit::Delete).unwrap();
    assert_eq!([CRATE, STOOL, SECRET].map(|it| rest_of(town, it).1), [Layer::PUBLIC, HOME, HOME]);
}

#[test]
fn a_vehicle_goes_back_on_the_layer_that_its_driver_has_named_or_the_change_is_refused() {
    let town = &mut town_with_a_parcel_on(HOME);
    town.by(ADA, STOOL, create(100)).unwrap();
    assert_eq!(town.by(ADA, STOOL, put_on(HOME)), Err(Refusal::OnParcel));
    town.by(ADA, ADA, hang(STOOL, 0)).unwrap();
    assert_eq!(town.by(ADA, STOOL, put_on(HOME)), Err(Refusal::OnParcel));
    town.by(ADA, STOOL, go(200)).unwrap();
    let portal = Patch { extras: put_on(HOME).extras_patch().cloned().map(Box::new), ..to(100) };
    town.by(ADA, STOOL, Edit::Update(portal)).unwrap();
    town.by(ADA, ADA, Edit::Delete).unwrap();
    assert_eq!(rest_of(town, STOOL), (200, HOME));
}

#[test]
fn a_held_thing_goes_back_to_its_layer_without_its_riders() {
    let town = &mut town_with_a_parcel_on(HOME);
    town.by(ADA, CRATE, create(100)).and(town.by(BOB, BOB, hang(CRATE, 0))).unwrap();
    town.by(ADA, CRATE, hang(ADA, 1)).and(town.by(BOB, BOB, put_on(HOME))).unwrap();
    town.by(ADA, ADA, put_on(HOME)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
    assert_eq!([CRATE, BOB].map(|it| rest_of(town, it)), [(101, Layer::PUBLIC), (101, HOME)]);
}

#[test]
fn where_a_held_thing_came_from_refuses_no_login_and_no_drivers_change_of_layer() {
    let town = &mut town_with_a_parcel_on(Layer::PUBLIC);
    town.by(ADA, ADA, put_on(HOME)).unwrap();
    town.service(CRATE, create(100));
    town.service(CRATE, put_on(HOME));
    town.by(ADA, CRATE, hang(ADA, 1)).unwrap();
    town.by(ADA, ADA, login_on(Layer::PUBLIC)).unwrap();

    let town = &mut town_with_a_parcel_on(HOME);
    town.by(BOB, BOBS_CART, create(100)).and(town.by(BOB, BOBS_CART, hang(BOB, 1))).unwrap();
    town.by(ADA, STOOL, create(200)).and(town.by(BOB, BOB, hang(STOOL, 0))).unwrap();
    town.by(ADA, STOOL, put_on(HOME)).unwrap();
}

#[test]
fn a_part_that_keeps_its_layer_is_not_left_where_the_crate_was() {
    let town = &mut town_with_a_parcel_on(HOME);
    pick_up_a_crate(town);
    town.by(ADA, ADA, put_on(HOME)).unwrap();
    town.service(GEM, hang(CRATE, 1));
    town.by(ADA, ADA, go(105)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
    assert_eq!([CRATE, GEM].map(|it| rest_of(town, it)), [(101, Layer::PUBLIC), (102, HOME)]);
}

#[test]
fn a_hat_of_her_own_that_a_service_has_handed_her_goes_back_to_its_layer() {
    let town = &mut town_with_a_parcel_on(HOME);
    town.service(CRATE, create(100));
    town.service(CRATE, hang(ADA, 1));
    town.by(ADA, STOOL, create(100)).and(town.by(ADA, STOOL, hang(CRATE, 0))).unwrap();
    town.by(ADA, ADA, put_on(HOME)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
    assert_eq!(rest_of(town, CRATE).1, Layer::PUBLIC);
    assert_eq!(town.read(STOOL).data.parent(), Some(ObjectId(CRATE)));
}

#[test]
fn nothing_is_added_to_a_thing_that_would_go_back_to_a_layer_which_its_player_has_lost() {
    let town = &mut town_with_a_parcel_on(Layer::PUBLIC);
    town.by(ADA, ADA, go(200)).unwrap();
    town.by(ADA, STOOL, create(200)).and(town.by(ADA, CRATE, create(200))).unwrap();
    town.by(ADA, CRATE, put_on(HOME)).and(town.by(ADA, CRATE, go(100))).unwrap();
    town.by(ADA, ADA, put_on(HOME)).and(town.by(ADA, ADA, go(100))).unwrap();
    town.by(ADA, CRATE, hang(ADA, 1)).unwrap();
    town.by(ADA, ADA, login(100)).unwrap();
    assert_eq!(town.by(ADA, STOOL, hang(CRATE, 0)), Err(Refusal::OnParcel));
    town.by(ADA, ADA, go(300)).and(town.by(ADA, STOOL, hang(CRATE, 0))).unwrap();
    town.by(ADA, ADA, go(100)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
    assert_eq!(rest_of(town, CRATE), (301, Layer::PUBLIC));
}

#[test]
fn going_back_does_not_reveal_a_slow_part_that_a_service_has_hung_on_the_crate() {
    const SECRET: u64 = 6;
    let town = &mut town_with_a_parcel_on(HOME);
    pick_up_a_crate(town);
    town.service(SECRET, create(100));
    town.service(SECRET, hang(CRATE, 1));
    let halted = Movement { top_speed_mm_per_s: Some(0), ..Movement::default() };
    town.service(SECRET, limit(halted));
    town.service(ADA, put_on(HOME));
    town.by(ADA, ADA, Edit::Delete).unwrap();
    assert_eq!(rest_of(town, SECRET).1, HOME);
}

#[test]
fn a_gift_with_one_of_her_ids_goes_back_with_the_bag_that_a_service_has_hung_it_on() {
    const GIFT: u64 = ADA + 3;
    let town = &mut town_with_a_parcel_on(HOME);
    pick_up_a_crate(town);
    town.service(GIFT, create(100));
    town.service(GIFT, hang(CRATE, 1));
    town.by(ADA, STOOL, create(100)).and(town.by(ADA, STOOL, hang(GIFT, 0))).unwrap();
    town.by(ADA, ADA, put_on(HOME)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
    assert_eq!(rest_of(town, CRATE).1, Layer::PUBLIC);
    let parents = [GIFT, STOOL].map(|it| town.read(it).data.parent());
    assert_eq!(parents, [CRATE, GIFT].map(|it| Some(ObjectId(it))));
}

#[test]
fn no_change_of_a_thing_or_its_part_goes_back_to_a_layer_which_its_player_has_lost() {
    let graffiti = || Patch { data: Some(b"graffiti"[..].into()), ..Patch::default() };
    let picked_off = Patch { data: graffiti().data, ..Patch::attach(ObjectId(ADA)) };
    let changes = [
        (CRATE, graffiti()),
        (CRATE, Patch { size_mm: Some(4000), ..Patch::default() }),
        (CRATE, Patch::of_properties([(0, b"graffiti")])),
        (STOOL, graffiti()),
        (STOOL, picked_off),
    ];
    for (id, patch) in changes {
        let town = &mut town_with_a_parcel_on(Layer::PUBLIC);
        town.by(ADA, ADA, go(200)).unwrap();
        for it in [CRATE, STOOL] {
            town.by(ADA, it, create(200)).and(town.by(ADA, it, put_on(HOME))).unwrap();
        }
        town.by(ADA, STOOL, hang(CRATE, 0)).and(town.by(ADA, CRATE, go(100))).unwrap();
        town.by(ADA, ADA, put_on(HOME)).and(town.by(ADA, ADA, go(100))).unwrap();
        town.by(ADA, CRATE, hang(ADA, 1)).and(town.by(ADA, ADA, login(100))).unwrap();
        let change = || Edit::Update(patch.clone());
        assert_eq!(town.by(ADA, id, change()), Err(Refusal::OnParcel), "{patch:?}");
        town.by(ADA, CRATE, hang(ADA, 2)).unwrap();
        town.by(ADA, ADA, go(300)).and(town.by(ADA, id, change())).unwrap();
        town.by(ADA, ADA, go(100)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
        let whole = town.read(id).data.parent().map_or(id, |it| it.0);
        assert_eq!(rest_of(town, whole), (302, Layer::PUBLIC), "{patch:?}");
    }
}
