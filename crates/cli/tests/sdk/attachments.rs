//! Objects that hang from others.

#[path = "../../../client/examples/ride.rs"]
#[expect(dead_code, reason = "its main is not this one")]
mod ride;

use meridian_backup::{Export, export, import};
use meridian_client::{Error, News, ObjectId, Offset, Patch, Place, Pose, Refusal, Rotation};

use crate::town::*;

const ADA: ObjectId = ObjectId(1);
const CART: ObjectId = ObjectId(2);
const MAST: ObjectId = ObjectId(3);
const HAT: ObjectId = ObjectId(4);

fn at(offset: Offset, size_mm: u32) -> Pose {
    Pose { place: offset.into(), size_mm, ..Pose::default() }
}

#[tokio::test]
async fn the_ride_in_the_guide_runs() {
    let example = include_str!("../../../client/examples/ride.rs");
    assert!(
        include_str!("../../../../docs/building/attachments.md").contains(example),
        "copy it there"
    );
    let town = Town::start(3);
    soon(ride::ride(&town.cluster.urls()[0])).await.unwrap();
}

#[tokio::test]
async fn a_rider_keeps_its_seat_and_its_set_while_its_server_dies() {
    let mut town = Town::start(3);
    let driver = town.connect().await;
    // None of these waits for the one before, whose object it names.
    let made = [
        driver.create(CART, Pose { size_mm: 100, ..person(FAR) }, b""),
        driver.create(HAT, person(HERE), b""),
    ];
    let mast = driver.create_child(MAST, CART, at(Offset::new(20_000, 0, 0), 9000), b"");
    soon(futures_util::future::try_join(mast, futures_util::future::try_join_all(made)))
        .await
        .unwrap();

    let (ada, mut listener) = town.log_in(ADA, HERE).await;
    let seat = Patch::attach_at(MAST, Offset::new(0, 0, 9000), Rotation::default());
    soon(ada.update(ADA, seat)).await.unwrap();
    // The cart is too small to be seen from there, but the mast can't be placed without it.
    until_enter(&mut listener, CART).await;
    let cycle = soon(driver.update(CART, Patch::attach(ADA))).await;
    assert_eq!(cycle, Err(Error::Refused(Refusal::Cycle)));

    town.cluster.kill(town.server_of(&ada));
    let mut heard = Vec::new();
    for step in 1..=7 {
        let place = Place { x: FAR.x - step * 100_000, ..FAR };
        let version = soon(driver.move_to(CART, place)).await.unwrap();
        heard.extend(until_version(&mut listener, CART, version.0).await);
        assert_eq!(ada.world_pose(ADA).unwrap().place, Place::new(place.x + 20_000, place.y, 9000));
    }
    assert!(!heard.iter().any(|it| matches!(it, News::Leave(id) if *id != HAT)), "{heard:?}");

    soon(driver.delete_with_children(CART)).await.unwrap();
    until_leave(&mut listener, MAST).await;
    let left_behind = soon(ada.read(ADA)).await.unwrap();
    assert_eq!(left_behind.pose.place, Place::new(FAR.x - 680_000, FAR.y, 9000));
}

#[tokio::test]
async fn groups_survive_export_and_import_and_what_an_avatar_wore_stays_where_it_was() {
    let (old, new) = (Town::start(1), Town::start(1));
    let (ada, _) = old.log_in(ADA, HERE).await;
    soon(ada.create(MAST, person(FAR), b"")).await.unwrap();
    soon(ada.create_child(CART, MAST, at(Offset::new(-5, 6, 7), 100), b"x")).await.unwrap();
    soon(ada.create_child(HAT, ADA, at(Offset::new(0, 0, 1800), 300), b"")).await.unwrap();
    let (mut file, world) = (Vec::new(), ada.world());
    soon(export(&ada, |_| ())).await.unwrap().write(&world, &mut file).unwrap();

    let (client, backup) = (new.connect().await, Export::read(&file[..], &world.land).unwrap());
    let imported = soon(import(&client, &backup, |_| ())).await.unwrap();
    assert_eq!((imported.created, imported.detached.len()), (3, 1));
    let [cart, hat] = [CART, HAT].map(|id| client.read(id));
    let (cart, hat) = (soon(cart).await.unwrap(), soon(hat).await.unwrap());
    assert_eq!((cart.data.parent(), cart.pose), (Some(MAST), at(Offset::new(-5, 6, 7), 100)));
    assert_eq!((hat.data.parent(), hat.pose.place), (None, Place { z: 1800, ..HERE }));
    assert_eq!(soon(import(&client, &backup, |_| ())).await.unwrap().present, 3);
}
