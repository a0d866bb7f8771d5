//! Logging in, travelling, and leaving.

use std::time::{Duration, Instant};

use meridian_client::{
    Change, Client, CloseReason, Config, Edit, News, ObjectId, Place, Pose, Refusal, Status,
    Version,
};

use crate::town::*;

const ADA: ObjectId = ObjectId(1);
const BOB: ObjectId = ObjectId(2);
const TOWER: ObjectId = ObjectId(3);

#[tokio::test]
async fn an_avatar_logs_out_and_comes_back_at_a_higher_version() {
    let town = Town::start(3);
    let (_bob, mut bob_sees) = town.log_in(BOB, HERE).await;
    let (ada, _) = town.log_in(ADA, HERE).await;
    until_version(&mut bob_sees, ADA, 1).await;
    ada.log_out().await.unwrap();
    until_leave(&mut bob_sees, ADA).await;
    let _ada = town.log_in(ADA, HERE).await;
    until_version(&mut bob_sees, ADA, 3).await;
}

#[tokio::test]
async fn a_second_login_takes_the_avatar_over() {
    let town = Town::start(3);
    let (first, mut first_hears) = town.log_in(ADA, HERE).await;
    let (second, _) = town.log_in(ADA, FAR).await;
    assert!(first.move_to(ADA, HERE).await.is_err());
    assert_eq!(close_reason(&mut first_hears).await, CloseReason::Superseded);
    assert_eq!(second.move_to(ADA, FAR).await, Ok(Version(3)));
}

#[tokio::test]
async fn an_avatar_that_another_client_deletes_ends_its_session() {
    let town = Town::start(1);
    let (_ada, mut listener) = town.log_in(ADA, HERE).await;
    town.connect().await.delete(ADA).await.unwrap();
    assert_eq!(close_reason(&mut listener).await, CloseReason::AvatarGone);
}

/// Ada teleports to Bob, and both see one tower. Returns her server before and after.
async fn check_teleport(follows_view: bool) -> [usize; 2] {
    let town = Town::start(3);
    let (bob, _) = town.log_in(BOB, FAR).await;
    let config = Config { follows_view, ..Config::new([town.owner_of(HERE)]) };
    let (ada, mut listener) = town.log_in_with(config, ADA, HERE).await;
    let tower = Pose { size_mm: 100_000, ..person(Place::new(500_000, 500_000, 0)) };
    ada.create(TOWER, tower, b"").await.unwrap();
    until_enter(&mut listener, TOWER).await;
    let first_server = town.server_of(&ada);

    ada.move_to(ADA, FAR).await.unwrap();
    let mut heard = until_enter(&mut listener, BOB).await;
    let is_move = |news: &News| matches!(news, News::Status(Status::Connected { .. }));
    if !follows_view {
        // A server asks a client to follow a view that has been elsewhere for half a second.
        tokio::time::sleep(Duration::from_millis(1500)).await;
    } else if !heard.iter().any(is_move) {
        heard.extend(until(&mut listener, is_move).await);
    }
    bob.move_to(BOB, FAR).await.unwrap();
    heard.extend(until_version(&mut listener, BOB, 2).await);
    assert_eq!(comings_and_goings(&heard).len(), 1, "{heard:?}");
    assert_eq!(ada.with_set(|set| set.len()), 3);
    [first_server, town.server_of(&ada)]
}

#[tokio::test]
async fn a_teleport_brings_only_the_difference_and_the_connection_follows() {
    let [before, after] = check_teleport(true).await;
    assert_ne!(before, after);
}

#[tokio::test]
async fn a_teleport_brings_the_same_to_a_client_that_stays_on_its_server() {
    let [before, after] = check_teleport(false).await;
    assert_eq!(before, after);
}

#[tokio::test]
async fn a_viewer_follows_an_avatar_that_another_client_teleports() {
    let town = Town::start(3);
    let (bob, _) = town.log_in(BOB, FAR).await;
    let (_ada, mut listener) = town.log_in(ADA, HERE).await;
    bob.move_to(ADA, FAR).await.unwrap();
    let heard = until_enter(&mut listener, BOB).await;
    assert_eq!(comings_and_goings(&heard).len(), 1, "{heard:?}");
}

#[tokio::test]
async fn an_avatar_outlives_its_client_by_the_grace_and_an_idle_one_stays() {
    let town = Town::with_grace(3, GRACE);
    let (bob, mut bob_sees) = town.log_in(BOB, HERE).await;
    let (ada, _) = town.log_in(ADA, HERE).await;
    let last_word = Instant::now();
    ada.move_to(ADA, HERE).await.unwrap();
    drop(ada);

    until_leave(&mut bob_sees, ADA).await;
    assert!(last_word.elapsed() >= GRACE);
    assert_eq!(bob.read(ADA).await, Err(Refusal::UnknownId.into()));
    tokio::time::sleep(GRACE / 2).await;
    assert_eq!(bob.move_to(BOB, HERE).await, Ok(Version(2)));
}

#[tokio::test]
async fn a_game_is_not_told_of_a_move_that_its_own_login_replaces() {
    let (town, avatar) = (Town::start(1), ObjectId(1));
    let service = town.connect().await;
    drop(town.log_in(avatar, HERE).await);
    soon(service.move_to(avatar, FAR)).await.unwrap();
    let mut config = town.config();
    config.avatar = Some((avatar, HERE));
    let game = soon(Client::connect(config)).await.unwrap();
    let mut news = game.listen();
    let mut heard = until_enter(&mut news, avatar).await;
    let edit = Edit::Login(person(HERE), Default::default());
    let login = soon(game.write(Change { id: avatar, edit, expected: None })).await.unwrap();
    heard
        .extend(until(&mut news, |it| matches!(it, News::Update(it) if it.version >= login)).await);
    assert!(!heard.iter().any(|it| matches!(it, News::Status(Status::Moved(_)))), "{heard:?}");
}
