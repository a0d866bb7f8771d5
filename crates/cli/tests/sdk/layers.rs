//! Layers, cameras, a viewer's own threshold and control, across servers and their failures.

use meridian_client::{
    Access, Change, Client, Edit, Layer, News, ObjectId, Patch, Place, Pose, Refusal, Tenure,
    Threshold,
};

use crate::town::*;

const ADA: ObjectId = ObjectId(1);
const SECRET: ObjectId = ObjectId(2);
const BUSH: ObjectId = ObjectId(3);
const TOWER: ObjectId = ObjectId(4);
const ROOM: Layer = Layer(7);

#[tokio::test]
async fn a_viewers_layers_and_threshold_outlast_a_teleport_and_its_servers_death() {
    let mut town = Town::start(3);
    let service = town.connect().await;
    // Both are seen from everywhere by the world's threshold, and the bush only by that.
    let giant = |size_mm| Pose { size_mm, ..person(Place::new(512_000, 512_000, 0)) };
    service.create(SECRET, giant(200_000), b"").await.unwrap();
    service.set_layer(SECRET, ROOM).await.unwrap();
    service.create(BUSH, giant(20_000), b"").await.unwrap();
    let (ada, mut listener) = town.log_in(ADA, HERE).await;
    let threshold: Option<Threshold> = "0.08".parse().ok();
    ada.set_threshold(threshold).await.unwrap();
    service.set_access(ADA, Access::Grant(ROOM)).await.unwrap();
    until(&mut listener, |it| matches!(it, News::Settings(it) if it.layers.contains(ROOM))).await;

    ada.move_to(ADA, FAR).await.unwrap();
    let owner = town.owner_of(FAR);
    let view_server = town.cluster.urls().iter().position(|url| *url == owner).unwrap();
    town.cluster.kill(view_server);
    let version = soon(ada.move_to(ADA, FAR)).await.unwrap();
    let heard = until_version(&mut listener, ADA, version.0).await;
    assert!(comings_and_goings(&heard).is_empty(), "{heard:?}");
    assert!(!heard.iter().any(|it| matches!(it, News::Settings(_))), "{heard:?}");
    let has = |id| ada.with_set(|set| set.get(id).is_some());
    assert_eq!([SECRET, BUSH].map(has), [true, false]);

    soon(service.set_access(ADA, Access::Revoke(ROOM))).await.unwrap();
    until_leave(&mut listener, SECRET).await;
    soon(ada.set_threshold(None)).await.unwrap();
    until_enter(&mut listener, BUSH).await;
}

#[tokio::test]
async fn a_camera_sees_and_is_not_seen() {
    let town = Town::start(3);
    let (ada, mut adas_news) = town.log_in(ADA, FAR).await;
    let camera = soon(Client::camera(town.config(), SECRET, HERE)).await.unwrap();
    let mut listener = camera.listen();
    camera.move_to(SECRET, FAR).await.unwrap();
    until_enter(&mut listener, ADA).await;
    ada.create(TOWER, person(FAR), b"").await.unwrap();
    assert_eq!(comings_and_goings(&until_enter(&mut adas_news, TOWER).await).len(), 1);
}

#[tokio::test]
async fn control_crosses_borders_and_ends_with_its_holders_grace() {
    let town = Town::with_grace(3, GRACE);
    let service = town.connect().await;
    service.create(BUSH, person(HERE), b"").await.unwrap();
    let offered = service.set_control(BUSH, None, true).await.unwrap();
    let (ada, mut listener) = town.log_in(ADA, HERE).await;
    if ada.with_set(|set| set.get(BUSH).is_none()) {
        until_version(&mut listener, BUSH, offered.0).await;
    }
    let term = ada.claim(BUSH).await.unwrap();
    let go = |place| Patch { place: Some(place), ..Patch::default() };
    ada.update_in_term(BUSH, term, go(FAR)).await.unwrap();
    assert_eq!(
        ada.update_in_term(BUSH, offered, go(HERE)).await,
        Err(Refusal::NotInControl.into())
    );

    // It lasts while she stays, though she is far from it and does nothing.
    tokio::time::sleep(GRACE * 3 / 2).await;
    let version = ada.update_in_term(BUSH, term, go(FAR)).await.unwrap();
    let (bob, mut listener) = town.log_in(TOWER, FAR).await;
    drop(ada);
    until_version(&mut listener, BUSH, version.next().0).await;
    assert_eq!(service.read(ADA).await, Err(Refusal::UnknownId.into()));
    bob.claim(BUSH).await.unwrap();
}

#[tokio::test]
async fn a_deletion_that_names_a_term_is_made_only_in_that_term() {
    let town = Town::start(1);
    let (service, _ada) = (town.connect().await, town.log_in(ADA, HERE).await);
    service.create(BUSH, person(HERE), b"").await.unwrap();
    service.create_child(SECRET, BUSH, person(Place::default()), b"").await.unwrap();
    let ended = service.set_control(BUSH, Some(ADA), false).await.unwrap();
    let current = service.set_control(BUSH, Some(ADA), true).await.unwrap();
    let delete = |term, with_children| {
        let edit = Edit::deletion(with_children, Some(Tenure { avatar: ADA, term }));
        service.write(Change { id: BUSH, edit, expected: None })
    };
    for with_children in [false, true] {
        assert_eq!(delete(ended, with_children).await, Err(Refusal::NotInControl.into()));
    }
    assert_eq!(delete(current, true).await, Ok(current.next()));
    assert_eq!(service.read(SECRET).await, Err(Refusal::UnknownId.into()));
}
