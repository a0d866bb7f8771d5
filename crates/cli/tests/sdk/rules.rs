//! Outfits and a game's own rules, for players with tokens, across servers, their failures and a backup.

use std::{
    fs,
    process::Command,
    time::{Duration, SystemTime},
};

use meridian_client::{
    Area, Client, CloseReason, Config, Data, Error, Extras, ExtrasPatch, Garment, Layer, Movement,
    News, ObjectId, Offset, Outfit, Patch, Place, Refusal, Reserved, RulesPatch, Status, World,
};
use meridian_launcher::{ClusterPlan, LocalCluster};
use tempfile::TempDir;

use crate::town::*;

const MERIDIAN: &str = env!("CARGO_BIN_EXE_meridian");
pub const ADA: ObjectId = ObjectId(1);
const BOB: ObjectId = ObjectId(2);
/// Two of Ada's ids.
const SWORD: ObjectId = ObjectId(10);
pub const SIGN: ObjectId = ObjectId(11);
pub const HEALTH: u8 = 3;

pub struct Game {
    pub cluster: LocalCluster,
    pub folder: TempDir,
}

impl Game {
    pub fn start(servers: usize) -> Self {
        let config = "name = 'town'\nregions = [4, 4]\nregion_side_m = 256\nthreshold = 0.02";
        let (folder, world) = (TempDir::new().unwrap(), World::from_toml(config).unwrap());
        let plan = ClusterPlan::new(MERIDIAN, folder.path(), world, servers);
        Self {
            cluster: LocalCluster::start(ClusterPlan { is_secure: true, ..plan }).unwrap(),
            folder,
        }
    }

    fn run(&self, words: &str) -> String {
        let output = Command::new(MERIDIAN)
            .current_dir(&self.folder)
            .args(words.split(' '))
            .output()
            .unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    pub fn operate(&self, words: &str) -> String {
        let (token, server) = (
            self.config(if words.starts_with("import") { "service game" } else { "operator olga" })
                .token,
            &self.cluster.urls()[0],
        );
        self.run(&format!("{words} --server {server} --trust authority.pem --token {token}"))
    }

    pub fn config(&self, claims: &str) -> Config {
        let token = self.run(&format!("token --token-key token.key --world town {claims}"));
        let trusted_pem = fs::read_to_string(&self.cluster.keys().authority).ok();
        Config { token, trusted_pem, ..Config::new(self.cluster.urls()) }
    }

    pub async fn service(&self) -> Client {
        soon(Client::connect(self.config("service game"))).await.unwrap()
    }

    pub async fn log_in(&self, avatar: ObjectId, extras: Extras) -> Result<Client, Error> {
        let (name, id) = (if avatar == ADA { "ada" } else { "bob" }, avatar.0);
        let config = self.config(&format!("player {name} --avatar {id} --objects {id}0-{id}9"));
        soon(Client::log_in_with(config, avatar, person(HERE), Data::default().with_extras(extras)))
            .await
    }

    /// Ada has sold her sword to Bob, is wounded and may not teleport. Bob has a parcel around [`FAR`].
    async fn check_rules(&self) {
        let properties = [(HEALTH, &b"full"[..])].into_iter().collect();
        let ada = self.log_in(ADA, Extras { properties, ..Extras::NONE }).await.unwrap();
        let bob = self.log_in(BOB, Extras::NONE).await.unwrap();
        assert_eq!(ada.read(ADA).await.unwrap().data.extras().properties.get(HEALTH), b"low");
        assert_eq!(
            ada.set_properties(ADA, &[(HEALTH, b"full")]).await,
            Err(Refusal::Reserved.into())
        );
        assert_eq!(ada.move_to(ADA, FAR).await, Err(Refusal::TooFast.into()));
        assert_eq!(ada.delete(SWORD).await, Err(Refusal::NotOwner.into()));
        assert_eq!(ada.create(SIGN, person(FAR), b"").await, Err(Refusal::OnParcel.into()));
        bob.move_to(SWORD, FAR).await.unwrap();
        bob.move_to(SWORD, HERE).await.unwrap();
        assert_eq!(bob.move_to(SIGN, HERE).await, Err(Refusal::Forbidden.into()));
        let stranger = Client::connect(self.config("player eve --avatar 3")).await.err();
        assert!(
            matches!(stranger, Some(Error::Closed { reason: CloseReason::Banned, .. })),
            "{stranger:?}"
        );
        ada.log_out().await.and(bob.log_out().await).unwrap();
    }
}

#[tokio::test]
async fn rules_outlast_a_logout_every_servers_death_and_a_backup() {
    let mut game = Game::start(3);
    let (service, ada) = (game.service().await, game.log_in(ADA, Extras::NONE).await.unwrap());
    game.operate("ban eve --for 7d");
    ada.create(SWORD, person(HERE), b"").await.unwrap();
    let sale = RulesPatch { owner: Some(Some("bob".into())), ..RulesPatch::default() };
    service.set_rules(SWORD, sale).await.unwrap();
    let rules = RulesPatch {
        reserved: Some(Reserved { properties: 1 << HEALTH, ..Reserved::NONE }),
        movement: Some(Movement { forbids_teleports: true, ..Movement::NONE }),
        ..RulesPatch::default()
    };
    let properties = [(HEALTH, &b"low"[..])].into_iter().collect();
    service
        .update(ADA, ExtrasPatch { rules, properties, ..ExtrasPatch::default() }.into())
        .await
        .unwrap();
    service.set_parcel(Area::under(FAR).widened(10_000), &["bob"]).await.unwrap();
    drop((service, ada));

    (0..3).for_each(|server| game.cluster.kill(server));
    (0..3).for_each(|server| game.cluster.restart(server).unwrap());
    game.cluster.wait_until_ready().unwrap();
    soon(game.check_rules()).await;
    game.cluster.kill(1);
    soon(game.check_rules()).await;

    game.operate("export world.jsonl");
    let restored = Game::start(1);
    restored.operate(&format!("import {}", game.folder.path().join("world.jsonl").display()));
    assert!(restored.operate("ban").starts_with("\"eve\" for another "));
    soon(async {
        while Client::connect(restored.config("player eve --avatar 3")).await.is_ok() {}
    })
    .await;
    soon(restored.check_rules()).await;
}

#[tokio::test]
async fn no_abuse_gets_through_or_is_shown_while_a_server_fails() {
    let (mut game, [tag, brick]) = (Game::start(3), [12, 13].map(ObjectId));
    let (service, ada) = (game.service().await, game.log_in(ADA, Extras::NONE).await.unwrap());
    let bob = game.log_in(BOB, Extras::NONE).await.unwrap();
    ada.create(SWORD, person(HERE), b"")
        .await
        .and(ada.create(brick, person(HERE), b"").await)
        .unwrap();
    ada.create_child(tag, SWORD, person(Offset::default().into()), b"").await.unwrap();
    let sale = RulesPatch { owner: Some(Some("bob".into())), ..RulesPatch::default() };
    let rules = RulesPatch {
        reserved: Some(Reserved { properties: 1 << HEALTH, ..Reserved::NONE }),
        movement: Some(Movement { forbids_teleports: true, ..Movement::NONE }),
        ..RulesPatch::default()
    };
    service.set_rules(SWORD, sale).await.and(service.set_rules(ADA, rules).await).unwrap();
    service.set_parcel(Area::under(FAR).widened(10_000), &["bob"]).await.unwrap();
    let mut listener = bob.listen();
    until_version(&mut listener, BOB, bob.move_to(BOB, FAR).await.unwrap().0).await;
    until_version(&mut listener, SWORD, service.move_to(SWORD, FAR).await.unwrap().0).await;
    let states = async || {
        let mut states = Vec::new();
        for id in [ADA, SWORD, SIGN, tag, brick] {
            states.push(soon(service.read(id)).await);
        }
        states
    };
    let (before, mut listener) = (states().await, bob.listen());

    for server in 0..3 {
        let mut answers = Vec::new();
        for round in 0..6 {
            answers.extend([
                (tokio::spawn(ada.create(SIGN, person(FAR), b"")), Refusal::OnParcel),
                (tokio::spawn(ada.move_to(brick, FAR)), Refusal::OnParcel),
                (tokio::spawn(ada.delete(SWORD)), Refusal::NotOwner),
                (tokio::spawn(ada.update(tag, Patch::detach())), Refusal::NotOwner),
                (tokio::spawn(ada.update(ADA, Patch::attach(SWORD))), Refusal::Forbidden),
                (tokio::spawn(ada.set_properties(ADA, &[(HEALTH, b"full")])), Refusal::Reserved),
                (tokio::spawn(ada.move_to(ADA, FAR)), Refusal::TooFast),
            ]);
            tokio::time::sleep(Duration::from_millis(15)).await;
            if round == 2 {
                game.cluster.kill(server);
            }
        }
        for (answer, refusal) in answers {
            assert_eq!(soon(answer).await.unwrap(), Err(refusal.into()));
        }
        game.cluster.restart(server).unwrap();
        game.cluster.wait_until_ready().unwrap();
    }
    assert_eq!(states().await, before);
    let heard = until_version(&mut listener, BOB, bob.move_to(BOB, FAR).await.unwrap().0).await;
    let is_hers = |it: &News| matches!(it, News::Enter(it) if [ADA, SIGN, brick].contains(&it.id));
    assert!(!heard.iter().any(is_hers), "{heard:?}");
}

#[tokio::test]
async fn a_ban_ends_a_session_says_why_and_can_be_lifted() {
    let game = Game::start(2);
    let (service, ada) = (game.service().await, game.log_in(ADA, Extras::NONE).await.unwrap());
    let until_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3600;
    assert_eq!(ada.ban("bob", until_s, "spite").await, Err(Refusal::Forbidden.into()));
    assert_eq!(ada.set_parcel(Area::under(HERE), &["ada"]).await, Err(Refusal::Forbidden.into()));
    service.ban("ada", until_s, "cheating").await.unwrap();
    assert_eq!(close_reason(&mut ada.listen()).await, CloseReason::Banned);
    assert!(ada.read(ADA).await.unwrap_err().to_string().contains("cheating"));
    game.operate("ban ada --undo");
    soon(async { while game.log_in(ADA, Extras::NONE).await.is_err() {} }).await;
}

#[tokio::test]
async fn an_outfit_comes_with_its_wearer_and_changes_by_the_garment() {
    let game = Game::start(2);
    let garment = |slot: u8| {
        let offset = Offset::new(-1, 2, 20 * i32::from(slot));
        (slot, Garment { offset, size_mm: 10, data: [slot; 50][..].into(), ..Garment::default() })
    };
    let mut outfit = Outfit::from_iter((0..40).map(garment));
    let ada = game.log_in(ADA, Extras { outfit: outfit.clone(), ..Extras::NONE }).await.unwrap();
    let bob = game.log_in(BOB, Extras::NONE).await.unwrap();
    let mut listener = bob.listen();
    let seen = || bob.with_set(|set| set.get(ADA).unwrap().data.extras().outfit.clone());
    until_enter(&mut listener, ADA).await;
    assert_eq!(seen(), outfit);

    let changes = Outfit::from_iter([(0, Garment::default()), (39, garment(7).1)]);
    outfit.apply(&changes);
    let version = ada.put_on(ADA, changes).await.unwrap();
    until_version(&mut listener, ADA, version.0).await;
    assert_eq!(seen(), outfit);
    bob.move_to(BOB, FAR).await.unwrap();
    let version = ada.move_to(ADA, FAR).await.unwrap();
    until_version(&mut listener, ADA, version.0).await;
    assert_eq!(seen(), outfit);
    assert_eq!(
        ada.put_on(ADA, Outfit::from_iter([garment(40)])).await,
        Err(Refusal::BadOutfit.into())
    );
}

#[tokio::test]
async fn a_move_that_was_on_its_way_does_not_undo_a_services() {
    let game = Game::start(2);
    let (service, ada) = (game.service().await, game.log_in(ADA, Extras::NONE).await.unwrap());
    let mut listener = ada.listen();
    for (layer, from, to) in [(Layer::PUBLIC, HERE, FAR), (Layer(7), FAR, HERE)] {
        let hiding = ExtrasPatch { layer: Some(layer), ..ExtrasPatch::default() };
        service.update(ADA, Patch { place: Some(to), ..hiding.into() }).await.unwrap();
        assert_eq!(ada.move_to(ADA, from).await, Err(Refusal::Moved.into()));
        until(
            &mut listener,
            |it| matches!(it, News::Status(Status::Moved(it)) if it.pose.place == to),
        )
        .await;
        ada.move_to(ADA, Place { z: 1, ..to }).await.unwrap();
    }
}

#[tokio::test]
async fn nor_does_a_step_of_a_game_that_is_slow_to_read_its_news() {
    let game = Game::start(1);
    let (service, ada) = (game.service().await, game.log_in(ADA, Extras::NONE).await.unwrap());
    let _unread = ada.listen();
    service.move_to(ADA, FAR).await.unwrap();
    while ada.world_pose(ADA).is_none_or(|it| it.place != FAR) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(ada.move_to(ADA, HERE).await, Err(Refusal::Moved.into()));
    // A game that has found its new place in the set goes on from there.
    ada.move_to(ADA, Place { z: 1, ..FAR }).await.unwrap();
}

#[tokio::test]
async fn a_game_that_goes_by_world_poses_walks_on_after_it_was_put_one_step_back() {
    let game = Game::start(1);
    let (service, ada) = (game.service().await, game.log_in(ADA, Extras::NONE).await.unwrap());
    let _unread = ada.listen();
    let next = Place { x: HERE.x + 300, ..HERE };
    ada.move_to(ADA, next).await.unwrap();
    service.move_to(ADA, HERE).await.unwrap();
    for _ in 0..200 {
        tokio::time::sleep(Duration::from_millis(100)).await;
        let is_back = ada.world_pose(ADA).is_some_and(|it| it.place == HERE);
        if is_back && ada.move_to(ADA, next).await.is_ok() {
            return;
        }
    }
    panic!("every step was refused");
}
