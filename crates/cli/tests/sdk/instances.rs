//! Finding objects, pinned players, and parcels on one layer.

use futures_util::future::try_join_all;
use meridian_client::{Client, Config, Error, Filter, ObjectId, Patch, Place, Refusal};
use meridian_world::{
    Access, Area, Change, Data, Edit, Extras, ExtrasPatch, Layer, MAX_LAYERS, RulesPatch,
};

use crate::town::*;

const ADA: ObjectId = ObjectId(100);
const BOB: ObjectId = ObjectId(200);
const BUS: ObjectId = ObjectId(10);
const HOME: Layer = Layer(7);

fn player(town: &Town, name: &str, ObjectId(id): ObjectId) -> Config {
    let objects = [id + 1, id + 9];
    let token =
        format!(r#"{{"sub":"{name}","role":"player","avatar":{id},"objects":{objects:?}}}"#);
    Config { token, ..town.config() }
}

fn put_on(layer: Layer) -> Patch {
    ExtrasPatch { layer: Some(layer), ..ExtrasPatch::default() }.into()
}

async fn layer_of(service: &Client, id: u64) -> Layer {
    service.read(ObjectId(id)).await.unwrap().data.extras().layer
}

async fn ids(service: &Client, filter: Filter) -> Vec<u64> {
    soon(service.find(&filter)).await.unwrap().iter().map(|it| it.id.0).collect()
}

fn owned_by(name: &str) -> Filter {
    Filter { owner: Some(name.into()), ..Filter::default() }
}

fn refused<T>(why: Refusal) -> Result<T, Error> {
    Err(why.into())
}

#[tokio::test]
async fn a_pinned_player_creates_and_logs_in_on_its_layer_from_the_moment_of_the_pin() {
    let town = Town::start(3);
    let service = town.connect().await;
    service.create(BUS, person(HERE), b"").await.unwrap();
    let (ada, _news) = town.log_in_with(player(&town, "ada", ADA), ADA, HERE).await;
    ada.create(ObjectId(101), person(HERE), b"").await.unwrap();
    ada.update(ADA, Patch::attach(BUS)).await.unwrap();

    service.pin(ADA, HOME).await.unwrap();
    ada.create(ObjectId(102), person(FAR), b"").await.unwrap();
    assert_eq!(service.read(ADA).await.unwrap().data.parent(), None);
    assert_eq!(ids(&service, Filter { layer: Some(HOME), ..Filter::default() }).await, [100, 102]);
    assert_eq!(ada.update(ADA, put_on(Layer::PUBLIC)).await, refused(Refusal::Reserved));
    let on_a_public_thing =
        ada.create_child(ObjectId(103), ObjectId(101), person(Place::new(0, 0, 9)), b"");
    assert_eq!(on_a_public_thing.await, refused(Refusal::Reserved));

    ada.log_out().await.unwrap();
    assert_eq!(service.read_avatar(ADA).await.unwrap().data.extras().layer, HOME);
    let without_a_view = soon(Client::connect(player(&town, "ada", ADA))).await.unwrap();
    without_a_view.create(ObjectId(104), person(HERE), b"").await.unwrap();
    let (ada, mut news) = town.log_in_with(player(&town, "ada", ADA), ADA, HERE).await;
    ada.create(ObjectId(105), person(HERE), b"").await.unwrap();
    until_enter(&mut news, ObjectId(105)).await;
    for id in [100, 104, 105] {
        assert_eq!(layer_of(&service, id).await, HOME);
    }
    assert_eq!(ada.update(ADA, Patch::attach(BUS)).await, refused(Refusal::Reserved));

    service.pin(ADA, Layer::PUBLIC).await.unwrap();
    ada.create(ObjectId(106), person(HERE), b"").await.unwrap();
    until_leave(&mut news, ObjectId(105)).await;
    assert_eq!([layer_of(&service, 100).await, layer_of(&service, 106).await], [Layer::PUBLIC; 2]);
}

#[tokio::test]
async fn a_pinned_player_whose_token_names_all_the_layers_that_it_may_is_sent_frames() {
    let town = Town::start(1);
    let service = town.connect().await;
    service.pin(ADA, HOME).await.unwrap();
    let layers = Vec::from_iter((100..).take(MAX_LAYERS));
    let token = format!(r#"{{"sub":"ada","role":"player","avatar":{ADA},"layers":{layers:?}}}"#);
    let (_ada, mut news) = town.log_in_with(Config { token, ..town.config() }, ADA, HERE).await;
    for (id, layer) in [(1, HOME), (2, Layer(100)), (3, Layer(163))] {
        service.create(ObjectId(id), person(FAR), b"").await.unwrap();
        service.update(ObjectId(id), Patch { place: Some(HERE), ..put_on(layer) }).await.unwrap();
        until_enter(&mut news, ObjectId(id)).await;
    }
    assert_eq!(service.update(ADA, put_on(Layer::PUBLIC)).await, refused(Refusal::Reserved));
}

#[tokio::test]
async fn a_revocation_ends_a_pin_and_no_pin_undoes_a_revocation() {
    let town = Town::start(1);
    let service = town.connect().await;
    service.pin(ADA, HOME).await.unwrap();
    assert_eq!(service.create(ADA, person(HERE), b"").await, refused(Refusal::WrongKind));
    let revocation = ExtrasPatch { access: Some(Access::Revoke(HOME)), ..ExtrasPatch::default() };
    service.update(ADA, revocation.into()).await.unwrap();
    assert_eq!(service.pin(ADA, HOME).await, refused(Refusal::BadLayer));

    let (ada, _news) = town.log_in_with(player(&town, "ada", ADA), ADA, HERE).await;
    let avatar = service.read(ADA).await.unwrap();
    assert!(avatar.data.extras().settings.layers.is_empty());
    assert_eq!(avatar.data.extras().layer, Layer::PUBLIC);
    assert_eq!(ada.pin(ADA, Layer(8)).await, refused(Refusal::Forbidden));
    assert_eq!(service.pin(ADA, Layer::CAMERA).await, refused(Refusal::BadLayer));
    service.create(BUS, person(HERE), b"").await.unwrap();
    assert_eq!(service.pin(BUS, HOME).await, refused(Refusal::WrongKind));
}

#[tokio::test]
async fn a_parcel_on_one_layer_binds_only_what_is_seen_there_or_brought_there() {
    let town = Town::start(1);
    let service = town.connect().await;
    let plot = Area::under(HERE).widened(10_000);
    service.set_parcel_on(HOME, plot, &["ada"]).await.unwrap();
    service.set_parcel_on(Layer(8), plot, &["bob"]).await.unwrap();
    let (bob, _news) = town.log_in_with(player(&town, "bob", BOB), BOB, HERE).await;
    bob.create(ObjectId(201), person(HERE), b"").await.unwrap();
    service.pin(BOB, Layer(8)).await.unwrap();
    bob.create(ObjectId(202), person(HERE), b"").await.unwrap();

    service.pin(BOB, HOME).await.unwrap();
    assert_eq!(bob.create(ObjectId(203), person(HERE), b"").await, refused(Refusal::OnParcel));
    assert_eq!(bob.update(ObjectId(201), put_on(HOME)).await, refused(Refusal::OnParcel));
    service.free_parcel(plot).await.unwrap();
    assert_eq!(bob.create(ObjectId(203), person(HERE), b"").await, refused(Refusal::OnParcel));
    service.free_parcel_on(HOME, plot).await.unwrap();
    bob.create(ObjectId(203), person(HERE), b"").await.unwrap();
}

#[tokio::test]
async fn a_find_goes_by_owner_ids_layer_and_area_and_places_a_child_by_its_root() {
    let town = Town::start(1);
    let service = town.connect().await;
    for (id, place) in [(1, HERE), (2, FAR), (3, FAR), (4, HERE)] {
        service.create(ObjectId(id), person(place), b"").await.unwrap();
    }
    service.create_child(ObjectId(5), ObjectId(2), person(Place::new(0, 0, 9)), b"").await.unwrap();
    service.update(ObjectId(2), put_on(HOME)).await.unwrap();
    for (id, owner) in [(1, "ada"), (2, "ada"), (3, "bob")] {
        let rules = RulesPatch { owner: Some(Some(owner.into())), ..RulesPatch::default() };
        service.set_rules(ObjectId(id), rules).await.unwrap();
    }
    let (far, made) = (Some(Area::under(FAR)), Some((ObjectId(3), ObjectId(4))));
    assert_eq!(ids(&service, owned_by("ada")).await, [1, 2]);
    assert_eq!(ids(&service, Filter { ids: made, ..owned_by("ada") }).await, [1, 2, 4]);
    assert_eq!(ids(&service, Filter { area: far, ..owned_by("ada") }).await, [2]);
    assert_eq!(ids(&service, Filter { area: far, ..Filter::default() }).await, [2, 3, 5]);
    assert_eq!(ids(&service, Filter { layer: Some(HOME), ..Filter::default() }).await, [2, 5]);

    let backwards = Filter { ids: Some((ObjectId(4), ObjectId(3))), ..Filter::default() };
    for filter in [Filter::default(), owned_by(""), backwards] {
        assert_eq!(service.find(&filter).await, refused(Refusal::BadFilter));
    }
    let ada = soon(Client::connect(player(&town, "ada", ADA))).await.unwrap();
    assert_eq!(ada.find(&owned_by("ada")).await, refused(Refusal::Forbidden));
}

#[tokio::test]
async fn a_find_of_many_pages_has_each_object_once_while_they_change_region_and_a_server_dies() {
    const COUNT: u64 = 3000;
    let mut town = Town::start(3);
    let service = town.connect().await;
    let extras = Extras { layer: HOME, ..Extras::NONE };
    let creation = Edit::Create(person(HERE), Data::from(&[7; 1000][..]).with_extras(extras));
    let create =
        |id| service.write(Change { id: ObjectId(id), edit: creation.clone(), expected: None });
    soon(try_join_all((1..=COUNT).map(create))).await.unwrap();

    let shuttle = async {
        for place in [FAR, HERE].into_iter().cycle() {
            try_join_all((1..=300).map(|id| service.move_to(ObjectId(id), place))).await.unwrap();
        }
    };
    let finder = town.connect().await;
    let finds = async {
        for round in 0..6 {
            let found = finder.find(&Filter { layer: Some(HOME), ..Filter::default() });
            if round == 3 {
                let other = (town.server_of(&finder) + 1) % 3;
                town.cluster.kill(other);
            }
            assert!(soon(found).await.unwrap().iter().map(|it| it.id.0).eq(1..=COUNT));
        }
    };
    tokio::select! { () = shuttle => {}, () = finds => {} }
}
