//! A game's rules bind its players after an import, whatever the world held before it.

use meridian_client::{Area, Extras, Place, Refusal};
use meridian_world::{Parcel, Ruling};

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
    soon(service.rule(Ruling::Parcel(Parcel { area: land.area(), accounts: None }))).await.unwrap();
    victims.iter().for_each(|&it| game.cluster.kill(it));

    // From now on no former owner takes anything into its log.
    soon(service.scan(stopped)).await.unwrap_err();
    drop(service.rule(Ruling::Parcel(Parcel { area: land.area(), accounts: Some(Vec::new()) })));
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
