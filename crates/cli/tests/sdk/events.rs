//! Properties, events and area subscriptions, on a real cluster.

use meridian_client::{
    Area, Client, Error, Listener, News, ObjectId, Place, Pose, Refusal, Version,
};

use crate::town::*;

const ADA: ObjectId = ObjectId(1);
const DOOR: ObjectId = ObjectId(2);
const HOST: ObjectId = ObjectId(3);

/// The first byte of each event, up to the one that starts with `last`.
async fn events_until(listener: &mut Listener, last: u8) -> Vec<u8> {
    let first_byte = |news: &News| if let News::Emitted(_, it) = news { Some(it[0]) } else { None };
    let heard = until(listener, |news| first_byte(news) == Some(last)).await;
    heard.iter().filter_map(first_byte).collect()
}

#[tokio::test]
async fn properties_change_one_at_a_time_and_bad_ones_change_nothing() {
    let town = Town::start(3);
    let (ada, mut listener) = town.log_in(ADA, HERE).await;
    ada.create(DOOR, person(HERE), b"oak").await.unwrap();
    ada.set_properties(DOOR, &[(0, b"shut"), (63, &[7; 4000])]).await.unwrap();
    until_version(&mut listener, DOOR, 2).await;

    let refused = |refusal| Err(Error::Refused(refusal));
    let too_much = ada.set_properties(DOOR, &[(0, b""), (1, &[0; 97])]).await;
    assert_eq!(too_much, refused(Refusal::PropertiesTooLong));
    assert_eq!(ada.set_properties(DOOR, &[(64, b"x")]).await, refused(Refusal::BadProperty));
    assert_eq!(ada.set_properties(DOOR, &[(0, b""), (1, b"open")]).await, Ok(Version(3)));
    until_version(&mut listener, DOOR, 3).await;

    let (door, me) = ada.with_set(|set| (set.get(DOOR).cloned(), set.get(ADA).cloned()));
    let (door, me) = (door.unwrap(), me.unwrap());
    assert!(door.data.extras().properties.iter().eq([(1, &b"open"[..]), (63, &[7; 4000])]));
    assert_eq!((door.data.extras().is_avatar, me.data.extras().is_avatar), (false, true));
    assert_eq!(ada.read(DOOR).await, Ok(door));
}

#[tokio::test]
async fn events_follow_their_object_over_borders_and_survive_a_failover() {
    let mut town = Town::start(3);
    let (ada, mut listener) = town.log_in(ADA, HERE).await;
    ada.create(DOOR, Pose { size_mm: 500_000, ..person(HERE) }, b"").await.unwrap();
    until_enter(&mut listener, DOOR).await;
    let hop = |number: u8| {
        drop(ada.move_to(DOOR, [HERE, FAR][usize::from(number % 2)]));
        ada.emit(DOOR, &[number], None)
    };
    for number in 0..20 {
        assert_eq!(hop(number).await, Ok(Version(u64::from(number) + 2)));
    }
    // On a machine that is too busy, the viewer may give its server up and miss some.
    let heard = events_until(&mut listener, 19).await;
    assert!(heard.is_sorted_by(|one, next| one < next), "{heard:?}");

    let unanswered = Vec::from_iter((20..40).map(hop));
    let owner = town.cluster.urls().iter().position(|url| *url == town.owner_of(FAR)).unwrap();
    town.cluster.kill(owner);
    for answer in unanswered {
        soon(answer).await.unwrap();
    }
    let version = ada.move_to(DOOR, HERE).await.unwrap();
    let meanwhile = until_version(&mut listener, DOOR, version.0).await;
    ada.emit(DOOR, &[40], None).await.unwrap();
    let early = meanwhile
        .iter()
        .filter_map(|it| if let News::Emitted(_, it) = it { Some(it[0]) } else { None });
    let heard =
        Vec::from_iter([19].into_iter().chain(early).chain(events_until(&mut listener, 40).await));
    assert!(heard.is_sorted_by(|one, next| one < next), "{heard:?}");
    assert_eq!(ada.emit(HOST, b"", None).await, Err(Error::Refused(Refusal::UnknownId)));
}

#[tokio::test]
async fn a_subscriber_has_the_smallest_things_and_takes_its_area_to_another_server() {
    let town = Town::start(3);
    let service = town.connect().await;
    let speck = |Place { x, y, .. }| Pose {
        place: Place::new(x - 100_000, y, 0),
        size_mm: 1,
        ..Pose::default()
    };
    service.create(ADA, speck(HERE), b"").await.unwrap();
    service.create(DOOR, speck(FAR), b"").await.unwrap();
    let land = service.world().land;
    let region = |place| land.area_of(land.region_at(place));

    let host = soon(Client::subscribe(town.config(), HOST, region(HERE))).await.unwrap();
    let mut listener = host.listen();
    until_enter(&mut listener, ADA).await;
    service.emit(ADA, &[1], Some(0)).await.unwrap();
    assert_eq!(events_until(&mut listener, 1).await, [1]);

    let everything = Area { min: [0; 2], max: land.area().max };
    assert_eq!(host.set_area(everything).await, Err(Error::Refused(Refusal::BadArea)));
    assert_eq!(host.move_to(HOST, FAR).await, Err(Error::Refused(Refusal::BadArea)));
    // Like any request, it is queued when it is called.
    drop(host.set_area(region(FAR)));
    let heard = until_enter(&mut listener, DOOR).await;
    if !heard.contains(&News::Leave(ADA)) {
        until_leave(&mut listener, ADA).await;
    }
    assert_eq!(host.with_set(|set| set.len()), 2);
}
