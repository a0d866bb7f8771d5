//! A game's rules bind its players after an import, whatever the world held before it.

use meridian_client::{Area, Extras, ObjectId, Patch, Place, Refusal};
use meridian_world::{Access, ExtrasPatch, Layer, Parcel, RulesPatch, Ruling};

use crate::{
    rules::{ADA, Game, SIGN},
    town::*,
};

#[tokio::test(flavor = "multi_thread")]
async fn an_import_completes_a_parcel_that_only_some_of_its_regions_have() {
    let mut game = Game::start(6);
    let map = game.cluster.map().unwrap();
    let land = map.world.land;
    let first = land.region_at(Place::new(0, 0, 0));
    let others = |region| {
        let servers = map.servers_of(region).iter();
        Vec::from_iter(servers.filter(|it| !map.servers_of(first).contains(it)).map(|it| it.0))
    };
    let stopped = land.regions().find(|&it| others(it).len() >= 2).unwrap();
    let victims = [0, 1].map(|nth| others(stopped)[nth] as usize);
    let urls = game.cluster.urls();
    let servers = vec![urls[map.servers_of(first)[0].0 as usize].clone()];
    let config = meridian_client::Config { servers, ..game.config("service game") };
    let service = soon(meridian_client::Client::connect(config)).await.unwrap();
    // A connection's first parcel needs every region.
    soon(service.rule(Ruling::Parcel(Parcel {
        area: land.area(),
        accounts: None,
        only_layer: None,
    })))
    .await
    .unwrap();
    victims.iter().for_each(|&it| game.cluster.kill(it));

    // From now on no former owner takes anything into its log.
    soon(service.scan(stopped)).await.unwrap_err();
    drop(service.rule(Ruling::Parcel(Parcel {
        area: land.area(),
        accounts: Some(Vec::new()),
        only_layer: None,
    })));
    while soon(service.scan(first)).await.unwrap().rules.is_empty() {}
    drop(service);
    // By then the server has given up on the ruling too.
    soon(game.service().await.scan(stopped)).await.unwrap_err();
    victims.iter().for_each(|&it| game.cluster.restart(it).unwrap());
    game.cluster.wait_until_ready().unwrap();

    game.operate("export world.jsonl");
    game.operate("import world.jsonl");
    let ada = game.log_in(ADA, Extras::NONE).await.unwrap();
    let Area { min: [x, y], .. } = land.area_of(stopped);
    let built = soon(ada.create(SIGN, person(Place::new(x + 100_000, y + 100_000, 0)), b"")).await;
    assert_eq!(built, Err(Refusal::OnParcel.into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_visitor_held_or_drove_on_a_parcel_is_imported_where_a_logout_leaves_it() {
    let (old, new, [car, wheel]) = (Game::start(1), Game::start(1), [12, 13].map(ObjectId));
    let (service, ada) = (old.service().await, old.log_in(ADA, Extras::NONE).await.unwrap());
    let parcel = Parcel {
        area: Area::under(FAR).widened(5000),
        accounts: Some(Vec::new()),
        only_layer: None,
    };
    soon(service.rule(Ruling::Parcel(parcel))).await.unwrap();
    for id in [SIGN, car, wheel] {
        soon(ada.create(id, person(HERE), b"")).await.unwrap();
    }
    for (child, parent) in [(SIGN, ADA), (wheel, car), (ADA, car)] {
        soon(ada.update(child, Patch::attach(parent))).await.unwrap();
    }
    soon(ada.move_to(car, FAR)).await.unwrap();
    let file = old.folder.path().join("world.jsonl").display().to_string();
    old.operate(&format!("export {file}"));
    soon(ada.log_out()).await.unwrap();

    let restored = new.service().await;
    for _ in 0..2 {
        new.operate(&format!("import {file}"));
        for id in [SIGN, car, wheel] {
            let [left, imported] =
                [service.read(id).await.unwrap(), restored.read(id).await.unwrap()];
            assert_eq!((imported.pose, imported.data), (left.pose, left.data));
        }
    }
}

const CHEST: ObjectId = ObjectId(12);

/// Ada has left her sign on a chest that is now Bob's, and that is far away on his layer.
async fn sell_and_hide_a_chest(game: &Game) -> meridian_client::Client {
    let ada = game.log_in(ADA, Extras::NONE).await.unwrap();
    for id in [SIGN, CHEST] {
        soon(ada.create(id, person(HERE), b"")).await.unwrap();
    }
    soon(ada.update(SIGN, Patch::attach(CHEST))).await.unwrap();
    let rules = RulesPatch { owner: Some(Some("bob".into())), ..RulesPatch::default() };
    let sale = ExtrasPatch { rules, layer: Some(Layer(7)), ..ExtrasPatch::default() };
    let service = game.service().await;
    soon(service.update(CHEST, Patch { place: Some(FAR), ..sale.into() })).await.unwrap();
    ada
}

#[tokio::test(flavor = "multi_thread")]
async fn no_import_shows_a_seller_where_her_part_fell_off_a_hidden_thing() {
    for falls_in_the_import in [false, true] {
        let (old, new) = (Game::start(1), Game::start(1));
        sell_and_hide_a_chest(&old).await;
        if !falls_in_the_import {
            soon(old.service().await.delete(CHEST)).await.unwrap();
        }
        let file = old.folder.path().join("world.jsonl").display().to_string();
        old.operate(&format!("export {file}"));
        let lines = std::fs::read_to_string(&file).unwrap();
        let sign = lines.lines().find(|it| it.starts_with(&format!("{{\"id\":{SIGN},"))).unwrap();
        std::fs::write(&file, format!("{{\"format\":3}}\n{sign}")).unwrap();
        new.operate(&format!("import {file}"));
        let ada = new.log_in(ADA, Extras::NONE).await.unwrap();
        assert_eq!(soon(ada.read(SIGN)).await, Err(Refusal::Forbidden.into()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_imported_part_is_still_one_that_its_player_hung_there() {
    let (old, new, stall) = (Game::start(1), Game::start(1), ObjectId(9000));
    let (service, ada) = (old.service().await, old.log_in(ADA, Extras::NONE).await.unwrap());
    let set_owner = |owner: Option<&str>| {
        let rules = RulesPatch { owner: Some(owner.map(Into::into)), ..RulesPatch::default() };
        soon(service.update(stall, ExtrasPatch { rules, ..ExtrasPatch::default() }.into()))
    };
    soon(service.create(stall, person(HERE), b"")).await.unwrap();
    set_owner(Some("ada")).await.unwrap();
    soon(ada.create(SIGN, person(HERE), b"")).await.unwrap();
    soon(ada.update(SIGN, Patch::attach(stall))).await.unwrap();
    set_owner(None).await.unwrap();
    let file = old.folder.path().join("world.jsonl").display().to_string();
    old.operate(&format!("export {file}"));
    new.operate(&format!("import {file}"));
    for ada in [ada, new.log_in(ADA, Extras::NONE).await.unwrap()] {
        assert_eq!(soon(ada.update(SIGN, Patch::detach())).await, Err(Refusal::NotOwner.into()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seller_who_has_its_layer_fetches_a_fallen_part_from_across_a_border() {
    let game = Game::start(1);
    let (service, ada) = (game.service().await, sell_and_hide_a_chest(&game).await);
    soon(service.delete(CHEST)).await.unwrap();
    let mut listener = ada.listen();
    let version = soon(service.set_access(ADA, Access::Grant(Layer(7)))).await.unwrap();
    until_version(&mut listener, ADA, version.0).await;
    soon(ada.move_to(SIGN, HERE)).await.unwrap();
}
