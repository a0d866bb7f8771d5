//! Writing and reading.

use meridian_client::{
    Change, Edit, Object, ObjectId, Patch, Place, Pose, Refusal, Rotation, Version,
};

use crate::town::*;

const CUP: ObjectId = ObjectId(1);

#[tokio::test]
async fn an_object_is_created_changed_deleted_and_created_again() {
    let town = Town::start(3);
    let client = town.connect().await;
    assert_eq!(client.create(CUP, person(HERE), b"cup").await, Ok(Version(1)));
    let patch = Patch { place: Some(FAR), size_mm: Some(90), ..Patch::default() };
    assert_eq!(client.update(CUP, patch).await, Ok(Version(2)));

    let pose = Pose { size_mm: 90, ..person(FAR) };
    let cup = Object { id: CUP, version: Version(2), pose, data: b"cup"[..].into() };
    assert_eq!(town.connect().await.read(CUP).await, Ok(cup.clone()));
    let region = client.world().land.region_at(FAR);
    assert_eq!(client.scan(region).await.unwrap().owned, [cup]);

    assert_eq!(client.delete(CUP).await, Ok(Version(3)));
    assert_eq!(client.read(CUP).await, Err(Refusal::UnknownId.into()));
    assert_eq!(client.create(CUP, person(HERE), b"").await, Ok(Version(4)));
}

#[tokio::test]
async fn moves_that_pile_up_are_replaced_by_the_latest_and_keep_their_order() {
    let town = Town::start(3);
    let client = town.connect().await;
    client.create(CUP, person(HERE), b"").await.unwrap();
    // Nothing is awaited meanwhile, and this runtime has one thread, so nothing is answered.
    let turned = Rotation { yaw: 7, ..Rotation::default() };
    let step = |x| client.move_latest(CUP, Place { x, ..HERE }, (x == 50).then_some(turned));
    let mut versions = Vec::new();
    for answer in Vec::from_iter((1..=100).map(step)) {
        versions.push(answer.await.unwrap().map(|version| version.0));
    }
    let expected = (2..=17).map(Some).chain([None; 83]).chain([Some(18)]);
    assert_eq!(versions, Vec::from_iter(expected));
    let pose = client.read(CUP).await.unwrap().pose;
    assert_eq!((pose.place.x, pose.rotation), (100, turned));

    let last = (1..=20).map(step).collect::<Vec<_>>().pop().unwrap();
    assert_eq!(client.delete(CUP).await, Ok(Version(36)));
    assert_eq!(last.await, Ok(Some(Version(35))));
}

#[tokio::test]
async fn of_two_writers_who_expect_one_version_exactly_one_wins() {
    let town = Town::start(3);
    let writers = [town.connect().await, town.connect().await];
    let mut version = writers[0].create(CUP, person(HERE), b"").await.unwrap();
    for _ in 0..10 {
        let grab = |place| {
            let edit = Edit::Update(Patch { place: Some(place), ..Patch::default() });
            Change { id: CUP, edit, expected: Some(version) }
        };
        let (first, second) =
            tokio::join!(writers[0].write(grab(HERE)), writers[1].write(grab(FAR)));
        version = version.next();
        let outcomes = [first, second];
        assert!(outcomes.contains(&Ok(version)), "{outcomes:?}");
        assert!(outcomes.contains(&Err(Refusal::WrongVersion.into())), "{outcomes:?}");
    }
}

#[tokio::test]
async fn changes_that_nobody_waits_between_keep_their_order_across_borders() {
    let town = Town::start(3);
    let client = town.connect().await;
    let creation = client.create(CUP, person(HERE), b"");
    let zigzag = |step: u32| Place::new(step * 30_000 % 1_024_000, step * 7_000 % 1_024_000, 0);
    let moves: Vec<_> = (0..200).map(|step| client.move_to(CUP, zigzag(step))).collect();
    assert_eq!(creation.await, Ok(Version(1)));
    for (version, write) in (2..).zip(moves) {
        assert_eq!(soon(write).await, Ok(Version(version)));
    }
}

#[tokio::test]
async fn a_viewer_sees_exactly_what_is_over_the_threshold() {
    let town = Town::start(3);
    let (client, mut listener) = town.log_in(ObjectId(7), HERE).await;
    let at = |mm| Place { z: mm, ..HERE };
    client.create(CUP, person(at(90_000)), b"cup").await.unwrap();
    client.move_to(ObjectId(7), HERE).await.unwrap();
    assert!(comings_and_goings(&until_version(&mut listener, ObjectId(7), 2).await).is_empty());

    client.move_to(CUP, at(89_999)).await.unwrap();
    until_enter(&mut listener, CUP).await;
    let stored = client.read(CUP).await.ok();
    assert_eq!(client.with_set(|set| set.get(CUP).cloned()), stored);
    client.move_to(CUP, at(90_000)).await.unwrap();
    until_leave(&mut listener, CUP).await;
}
