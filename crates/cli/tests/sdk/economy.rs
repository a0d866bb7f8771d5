//! Private properties, conditions on values, deals, and players who are logged out.

use std::time::Duration;

use meridian_client::{
    Change, Client, Config, DealPart, DealRefusal, Edit, Emission, Error, Expected, News, ObjectId,
    Patch, Place, Properties, Refusal, Version,
};

use crate::town::*;

const ADA: ObjectId = ObjectId(1);
const BOB: ObjectId = ObjectId(2);
const SWORD: ObjectId = ObjectId(10);
const GOLD: u8 = 63;

fn purse(gold: u8) -> Properties {
    [(GOLD, [gold])].into_iter().collect()
}

fn having(gold: u8) -> Expected {
    Expected { private: purse(gold), ..Expected::default() }
}

fn giving(gold: u8) -> Patch {
    let mut patch = Patch::of_private([(GOLD, [gold])]);
    patch.extras.get_or_insert_default().rules.is_for_avatar = true;
    patch
}

async fn gold_of(service: &Client, avatar: ObjectId) -> Option<u8> {
    let avatar = service.read_avatar(avatar).await.unwrap();
    avatar.data.extras().rules.private.get(GOLD).first().copied()
}

fn player(town: &Town, name: &str, ObjectId(id): ObjectId) -> Config {
    Config {
        token: format!(r#"{{"sub":"{name}","role":"player","avatar":{id}}}"#),
        ..town.config()
    }
}

#[tokio::test]
async fn a_hundred_purchases_succeed_while_their_player_walks_over_a_border() {
    let town = Town::start(3);
    let service = town.connect().await;
    service.update(ADA, giving(200)).await.unwrap();
    let start = Place::new(255_000, 100_000, 0);
    let (ada, mut news) = town.log_in_with(player(&town, "ada", ADA), ADA, start).await;
    let (bob, mut bobs_news) = town.log_in_with(player(&town, "bob", BOB), BOB, start).await;
    let walk = async {
        for step in (0..20).cycle() {
            drop(ada.move_latest(ADA, Place { x: start.x + step * 100, ..start }, None));
            tokio::time::sleep(Duration::from_millis(33)).await;
        }
    };
    let shop = async {
        for gold in (101..=200).rev() {
            service.update_if(ADA, having(gold), giving(gold - 1)).await.unwrap();
        }
    };
    tokio::select! { () = walk => {}, () = soon(shop) => {} }

    until(&mut news, |it| *it == News::PrivateProperties(purse(100))).await;
    assert_eq!(ada.private_properties(), purse(100));
    until(&mut ada.listen(), |it| *it == News::PrivateProperties(purse(100))).await;
    let Version(last) = ada.move_to(ADA, start).await.unwrap();
    for heard in until_version(&mut bobs_news, ADA, last).await {
        match heard {
            News::Enter(it) | News::Update(it) => {
                assert!(it.data.extras().rules.private.is_empty())
            }
            other => assert!(!matches!(other, News::PrivateProperties(_))),
        }
    }
    assert!(bob.read(ADA).await.unwrap().data.extras().rules.private.is_empty());
}

#[tokio::test]
async fn a_range_of_objects_that_covers_anothers_avatar_shows_nothing_private() {
    let town = Town::start(1);
    town.connect().await.update(BOB, giving(200)).await.unwrap();
    let place = Place::new(100_000, 100_000, 0);
    let token = r#"{"sub":"ada","role":"player","avatar":1,"objects":[2,999]}"#.to_owned();
    let (ada, _news) = town.log_in_with(Config { token, ..town.config() }, ADA, place).await;
    let (bob, _news) = town.log_in_with(player(&town, "bob", BOB), BOB, place).await;

    assert_eq!(bob.read(BOB).await.unwrap().data.extras().rules.private, purse(200));
    assert!(ada.read(BOB).await.unwrap().data.extras().rules.private.is_empty());
}

#[tokio::test]
async fn a_service_reads_and_pays_a_player_who_is_logged_out() {
    let town = Town::start(1);
    let service = town.connect().await;
    assert_eq!(gold_of(&service, ADA).await, None);
    let (ada, _) = town.log_in_with(player(&town, "ada", ADA), ADA, HERE).await;
    service.update(ADA, giving(5)).await.unwrap();
    ada.log_out().await.unwrap();

    assert_eq!(service.update_if(ADA, having(4), giving(9)).await, Err(Refusal::WrongValue.into()));
    service.update_if(ADA, having(5), giving(6)).await.unwrap();
    assert_eq!(gold_of(&service, ADA).await, Some(6));
    assert_eq!(service.read_avatar(ADA).await.unwrap().version, Version(0));
}

#[tokio::test]
async fn a_request_that_makes_no_sense_is_refused_by_name_and_the_session_goes_on() {
    let town = Town::start(1);
    let service = town.connect().await;
    service.create(SWORD, person(HERE), b"").await.unwrap();
    let away = soon(Client::connect(player(&town, "bob", BOB))).await.unwrap();
    let emission = Emission { payload: [][..].into(), radius_mm: None, tenure: None };
    let event = Change { id: SWORD, edit: Edit::Emit(emission.into()), expected: None };
    for (outcome, refusal) in [
        (service.write_if(event, having(1)).await.err(), Refusal::BadCondition),
        (service.read_avatar(SWORD).await.err(), Refusal::WrongKind),
        (service.read_avatar(ObjectId(0)).await.err(), Refusal::BadId),
        (away.read_avatar(BOB).await.err(), Refusal::Forbidden),
    ] {
        assert_eq!(outcome, Some(refusal.into()));
    }
    assert_eq!(service.read(SWORD).await.unwrap().version, Version(1));
}

#[tokio::test]
async fn a_sword_is_sold_out_of_a_players_hand_to_one_who_is_logged_out() {
    let town = Town::start(3);
    let service = town.connect().await;
    let (_ada, mut news) = town.log_in_with(player(&town, "ada", ADA), ADA, FAR).await;
    service.create_child(SWORD, ADA, person(Place::new(0, 0, 500)), b"").await.unwrap();
    for id in [ADA, BOB] {
        service.update(id, giving(10)).await.unwrap();
    }
    let mut patch = Patch::detach();
    patch.extras.get_or_insert_default().rules.owner = Some(Some("bob".into()));
    let parts = |bobs_gold| {
        vec![
            DealPart { id: ADA, expected: having(10), patch: giving(13) },
            DealPart { id: BOB, expected: having(bobs_gold), patch: giving(7) },
            DealPart { id: SWORD, expected: Expected::default(), patch: patch.clone() },
        ]
    };
    let why = DealRefusal { refusal: Refusal::WrongValue, part: Some(BOB) };
    assert_eq!(service.transact("first", parts(9)).await, Err(Error::Deal(why)));
    assert_eq!(gold_of(&service, ADA).await, Some(10));

    let other = town.connect().await;
    let both =
        tokio::join!(service.transact("second", parts(10)), other.transact("second", parts(10)));
    assert_eq!(both, (Ok(()), Ok(())));
    assert_eq!([gold_of(&service, ADA).await, gold_of(&service, BOB).await], [Some(13), Some(7)]);
    let sword = service.read(SWORD).await.unwrap();
    assert_eq!((sword.version, sword.data.parent()), (Version(2), None));
    assert_eq!(sword.data.extras().rules.owner, Some("bob".into()));
    until(&mut news, |it| *it == News::PrivateProperties(purse(13))).await;
}
