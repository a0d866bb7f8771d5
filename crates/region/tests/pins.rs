//! A pinned avatar is never seen in public, whoever changes it or what it rides.

mod kit;

use kit::town::*;
use meridian_region::Player;
use meridian_world::{
    Access, Edit, Extras, Layer, Layers, MAX_LAYERS, ObjectId, Patch, Refusal, RegionId,
    ViewSettings,
};

const HOME: Layer = Layer(7);
const BUS: u64 = 50;
const FAR_FERRY: u64 = 51;
const PORTER: u64 = 52;

fn put_on(layer: Layer) -> Edit {
    extras(|it| it.layer = Some(layer))
}

fn access(access: Access) -> Edit {
    let mut edit = extras(|it| it.access = Some(access));
    edit.spell_out_pin();
    edit
}

/// Ada is pinned, and has boarded a bus on her layer. The gem and the ferry are public.
fn town_with_a_rider() -> Town {
    let mut town = Town::new();
    town.service(ADA, access(Access::Pin(HOME)));
    town.service(FAR_FERRY, create(2500));
    town.service(BUS, create(100));
    town.service(BUS, put_on(HOME));
    town.by(ADA, ADA, hang(BUS, 1)).unwrap();
    town
}

/// The layer of the object's root.
fn seen_layer(town: &Town, id: u64) -> Layer {
    let data = town.read(id).data;
    data.parent().map_or(data.extras().layer, |it| seen_layer(town, it.0))
}

#[track_caller]
fn assert_left_behind(town: &Town, vehicle: u64) {
    assert_eq!([ADA, vehicle].map(|it| seen_layer(town, it)), [HOME, Layer::PUBLIC]);
    assert_eq!(town.read(ADA).data.parent(), None);
}

#[test]
fn a_service_may_not_make_a_pinned_avatar_public_or_seat_it_on_what_is() {
    let town = &mut town_with_a_rider();
    for _riding_and_then_on_foot in 0..2 {
        for edit in [put_on(Layer::PUBLIC), hang(GEM, 1), hang(FAR_FERRY, 1)] {
            let before = town.read(ADA);
            assert_eq!(town.edit(ADA, edit.clone()), Err(Refusal::Reserved), "{edit:?}");
            assert_eq!(town.read(ADA), before);
        }
        town.service(ADA, Edit::Update(Patch::detach()));
    }
}

#[test]
fn a_service_may_move_it_to_another_private_layer_or_end_the_pin_in_the_same_change() {
    let town = &mut town_with_a_rider();
    town.service(BUS, put_on(Layer(8)));
    assert_eq!(seen_layer(town, ADA), Layer(8));
    let thrown_out = extras(|it| {
        (it.access, it.layer) = (Some(Access::Revoke(HOME)), Some(Layer::PUBLIC));
        it.attachment.parent = Some(None);
    });
    town.service(ADA, thrown_out);
    assert_eq!(seen_layer(town, ADA), Layer::PUBLIC);
}

#[test]
fn a_vehicle_that_a_service_makes_public_leaves_a_pinned_rider_behind() {
    for edit in [put_on(Layer::PUBLIC), hang(GEM, 1), hang(FAR_FERRY, 1)] {
        let town = &mut town_with_a_rider();
        town.service(BOB, hang(BUS, 2));
        town.service(BUS, edit);
        assert_left_behind(town, BUS);
        assert_eq!(town.x_m(ADA), 101);
        assert_eq!(town.read(BOB).data.parent(), Some(ObjectId(BUS)));
    }
}

#[test]
fn a_carrier_that_falls_back_into_public_leaves_a_pinned_rider_behind() {
    let town = &mut town_with_a_rider();
    town.service(PORTER, login(100));
    town.service(PORTER, hang(BUS, 2));
    town.service(ADA, hang(PORTER, 1));
    town.service(BUS, Edit::Delete);
    assert_left_behind(town, PORTER);
}

#[test]
fn a_service_that_logs_in_as_a_pinned_avatar_is_on_its_layer() {
    let town = &mut town_with_a_rider();
    town.service(ADA, login(100));
    assert_eq!(seen_layer(town, ADA), HOME);
}

#[test]
fn a_pin_is_seen_besides_all_the_layers_that_a_token_may_name() {
    let layers = Layers::from_iter((100..).take(MAX_LAYERS).map(Layer));
    let settings = ViewSettings { layers: layers.clone(), ..ViewSettings::NONE };
    let login = login_with(Extras { settings, ..Extras::NONE });
    let sees = |town: &Town| town.read(ADA).data.extras().settings.layers.clone();
    let town = &mut town_with_a_rider();

    town.by(ADA, ADA, login).unwrap();
    assert_eq!(sees(town), layers.iter().chain([HOME]).collect());
    town.by(ADA, ADA, property(1, b"at home")).unwrap();
    assert_eq!(town.edit(ADA, access(Access::Grant(Layer(9)))), Err(Refusal::TooManyLayers));

    town.service(ADA, access(Access::Pin(Layer(8))));
    assert_eq!(sees(town), layers.iter().chain([Layer(8)]).collect());
    town.service(ADA, access(Access::Pin(Layer::PUBLIC)));
    assert_eq!(sees(town), layers);
}

fn layer_of(town: &Town, id: u64) -> Layer {
    town.read(id).data.extras().layer
}

#[test]
fn a_creation_goes_by_the_pin_that_its_region_has_or_else_by_the_one_that_was_read() {
    let id = |home| (ADA + 1..ADA + 20).find(|&it| WIDE.home_of(ObjectId(it)) == home).unwrap();
    for pin in [Layer(8), Layer::PUBLIC] {
        let town = &mut town_with_a_rider();
        town.service(ADA, access(Access::Pin(pin)));
        town.stage.player = Some(Player { pin: Some(HOME), ..town.player(ADA) });
        let (near, far) = (id(RegionId(0)), id(RegionId(1)));
        town.edit(near, create(100)).and(town.edit(far, create(100))).unwrap();
        assert_eq!([near, far].map(|it| layer_of(town, it)), [pin, HOME]);
    }
}

#[test]
fn a_pinned_player_uses_its_layer_before_its_login_is_made() {
    let town = &mut town_with_a_rider();
    for id in [ADA + 1, ADA + 2] {
        town.service(id, create(100));
        town.service(id, put_on(HOME));
    }
    town.service(ADA, login(100));
    town.by(ADA, ADA + 1, hang(ADA + 2, 1)).unwrap();
}

#[test]
fn a_camera_is_pinned_and_let_go_and_stays_a_camera() {
    let town = &mut town_with_a_rider();
    town.by(ADA, ADA, login_with(Extras { layer: Layer::CAMERA, ..Extras::NONE })).unwrap();
    for (pin, sees) in [(Layer(8), vec![Layer(8)]), (Layer::PUBLIC, Vec::new())] {
        town.service(ADA, access(Access::Pin(pin)));
        assert_eq!(town.read(ADA).data.extras().settings.layers, sees.into());
        assert_eq!(layer_of(town, ADA), Layer::CAMERA);
    }
}
