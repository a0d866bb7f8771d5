//! What a world stores beside its objects has its part in imports, salvage and a recovery's lists.

use std::fs;

use meridian_backup::{Backup, Export, Import};
use meridian_client::{Client, Config};
use meridian_world::{
    Access, Area, Ban, Data, Extras, ExtrasPatch, Garment, Layer, Movement, ObjectId, Outfit,
    Parcel, Patch, Reserved, RulesPatch, Ruling, SavedRule,
};

use crate::{
    one_area::at,
    recovery::preview,
    stage::{Stage, assert_says, eventually},
};

pub const ADA: ObjectId = ObjectId(71_000);
pub const PLOT: Area = Area { min: [0; 2], max: [16_000; 2] };

pub fn gold(amount: u8) -> ExtrasPatch {
    ExtrasPatch { properties: [(0, &[amount][..])].into_iter().collect(), ..Default::default() }
}

fn reserving(values: ExtrasPatch) -> ExtrasPatch {
    let reserved = Some(Reserved { properties: 1, outfit: true, ..Reserved::NONE });
    let rules = RulesPatch { reserved, is_for_avatar: true, ..Default::default() };
    ExtrasPatch { rules, ..values }
}

/// Stores one thing of each kind. Each `round` has other values.
pub async fn decree(client: &Client, round: u8) {
    client.update(ADA, reserving(gold(round)).into()).await.unwrap();
    client.set_access(ADA, Access::Revoke(Layer(round.into()))).await.unwrap();
    let accounts = Some(vec![format!("tenant {round}").as_str().into()]);
    client.rule(Ruling::Parcel(Parcel { area: PLOT, accounts, only_layer: None })).await.unwrap();
    for (banned, until_s) in [(round, Ban::FOR_GOOD_S), (round - 1, 0)] {
        let account = format!("eve {banned}").as_str().into();
        client.rule(Ruling::Ban(Ban { account, until_s, reason: String::new() })).await.unwrap();
    }
}

pub fn export(stage: &Stage) -> Backup {
    stage.runtime.block_on(meridian_backup::export(&stage.connect(), |_| ())).unwrap()
}

/// For comparing worlds that were given the same updates at different times.
fn undated_export(stage: &Stage) -> Backup {
    let mut backup = export(stage);
    for rule in Vec::from_iter(backup.rules.iter().cloned()) {
        if let SavedRule::Avatar(id, mut saved) = rule {
            (saved.lasting.saved_at, saved.lasting.other_dates) = Default::default();
            backup.rules.insert(SavedRule::Avatar(id, saved));
        }
    }
    backup
}

pub fn salvage(stage: &mut Stage, server: usize) -> Backup {
    let land = stage.cluster.map().unwrap().world.land;
    stage.cluster.kill(server);
    let data = stage.cluster.data_dir(server).display().to_string();
    stage.run(&format!("salvage --all {data} sound.jsonl")).unwrap();
    let file = fs::File::open(stage.folder.path().join("sound.jsonl")).unwrap();
    // An export of the whole world has no need of that.
    Backup { newest_life: None, ..Backup::read(file, &land).unwrap() }
}

#[test]
fn a_recovery_lists_a_logged_out_avatar_and_salvage_prefers_what_came_after_it() {
    let mut stage = Stage::new(3);
    stage.runtime.block_on(decree(&stage.connect(), 1));
    stage.settle();
    (0..3).for_each(|server| stage.cluster.kill(server));
    (0..2).for_each(|server| stage.cluster.restart(server).unwrap());
    eventually("a safe recovery", || preview(&mut stage).contains("--if-safe"));
    let said = stage.run("recover --accept-loss").unwrap();

    stage.runtime.block_on(decree(&stage.connect(), 2));
    stage.cluster.restart(2).unwrap();
    stage.settle();
    let truth = export(&stage);
    assert_eq!([salvage(&mut stage, 0), salvage(&mut stage, 1)], [truth.clone(), truth]);
    assert_says(&said, &format!("(1): {ADA}"));
}

#[test]
fn salvage_gives_the_rulings_of_every_keeper_and_a_record_that_is_on_its_way_home() {
    let mut stage = Stage::new(6);
    stage.settle();
    let map = stage.cluster.map().unwrap();
    let (land, keeper) = (map.world.land, Ban::keepers(&map.world.land)[1]);
    let others = |region| {
        let servers = map.servers_of(region).iter();
        Vec::from_iter(servers.filter(|it| !map.servers_of(keeper).contains(it)).map(|it| it.0))
    };
    let id = (1..).map(ObjectId).find(|&id| others(land.home_of(id)).len() >= 2).unwrap();
    let ([x, y], mut pose) = (land.area_of(keeper).min, at(0));
    (pose.place.x, pose.place.y) = (x, y);
    let client = stage.connect();
    let ada = stage.runtime.block_on(async {
        let ada = Client::log_in(stage.config(), id, pose, b"").await.unwrap();
        client.update(id, reserving(gold(9)).into()).await.unwrap();
        client.set_access(id, Access::Revoke(Layer(7))).await.unwrap();
        let ban = Ban { account: "eve".into(), until_s: Ban::FOR_GOOD_S, reason: String::new() };
        client.rule(Ruling::Ban(ban)).await.unwrap();
        let parcel = Parcel { area: land.area(), accounts: Some(Vec::new()), only_layer: None };
        client.rule(Ruling::Parcel(parcel)).await.unwrap();
        ada
    });
    let truth = export(&stage);
    others(land.home_of(id))[..2].iter().for_each(|&it| stage.cluster.kill(it as usize));
    stage.runtime.block_on(ada.log_out()).unwrap();

    for server in map.servers_of(keeper) {
        let found = salvage(&mut stage, server.0 as usize);
        assert_eq!((&found.revoked, &found.rules), (&truth.revoked, &truth.rules));
    }
}

#[test]
fn salvage_takes_the_arrivals_that_follow_a_lost_one() {
    let mut stage = Stage::new(1);
    let client = stage.connect();
    let land = client.world().land;
    let is_far = |id: &ObjectId| land.home_of(*id) == land.regions().last().unwrap();
    let ids = Vec::from_iter((1..).map(ObjectId).filter(is_far).take(5));
    for (nth, &id) in ids.iter().enumerate() {
        stage
            .runtime
            .block_on(client.create(id, at(20), format!("<thing {nth}>").as_bytes()))
            .unwrap();
        stage.runtime.block_on(client.move_to(id, at(21).place)).unwrap();
    }
    stage.cluster.kill(0);
    // The log has its data twice: in its creation at its home, and in its arrival.
    let log = stage.cluster.data_dir(0).join("log/0000000000000001.raftlog");
    let mut bytes = fs::read(&log).unwrap();
    let arrival = bytes.windows(9).rposition(|it| it == b"<thing 1>").unwrap();
    bytes[arrival..][..9].fill(0);
    fs::write(log, bytes).unwrap();

    let found = salvage(&mut stage, 0).items;
    for id in &ids[2..] {
        assert_eq!(found.get(id).map(|it| it.object.pose), Some(at(21)));
    }
}

#[test]
fn an_import_leaves_the_rules_that_were_set_while_it_ran() {
    let (old, new, control) = (Stage::new(1), Stage::new(1), Stage::new(1));
    let (source, client) = (old.connect(), new.connect());
    old.runtime.block_on(decree(&source, 1));
    let file = old.runtime.block_on(Export::take(&source, |_| ())).unwrap();
    let newer = async |client: &Client| {
        decree(client, 1).await;
        decree(client, 3).await;
        let ban = Ban { account: "eve 1".into(), until_s: Ban::FOR_GOOD_S, reason: "spam".into() };
        client.rule(Ruling::Ban(ban)).await.unwrap();
    };
    control.runtime.block_on(newer(&control.connect()));
    new.runtime.block_on(async {
        let import = Import::plan(&client, &file).await.unwrap();
        newer(&client).await;
        import.carry_out(&client, |_| ()).await.unwrap();
    });
    assert_eq!(undated_export(&new), undated_export(&control));
}

#[test]
fn an_id_is_taken_by_a_logged_out_avatar_and_an_object_is_given_no_avatars_rules() {
    let mut stage = Stage::new(1);
    let client = stage.connect();
    stage.runtime.block_on(decree(&client, 1));
    stage.runtime.block_on(client.create(ObjectId(5), at(20), b"")).unwrap();
    let before = export(&stage);
    let tree = |id| format!(r#"{{"id":{id},"place":[0,0,0],"size_mm":9}}"#);
    let rules = r#"{"avatar_rules":{"id":5,"reserved":{"properties":[3]}}}"#;
    for clash in [tree(ADA.0), rules.to_owned()] {
        let file = [r#"{"format":2}"#.to_owned(), tree(1), clash].join("\n");
        fs::write(stage.folder.path().join("trees.jsonl"), file).unwrap();
        assert_says(&stage.run("import trees.jsonl").unwrap_err(), "nothing was loaded");
        assert_eq!(export(&stage), before);
    }
}

#[test]
fn a_player_who_is_back_before_the_import_keeps_nothing_in_a_reserved_field() {
    let (old, new) = (Stage::new(1), Stage::new(1));
    let garment = Garment { size_mm: 300, data: [7; 1200][..].into(), ..Garment::default() };
    let wearing = |slot| Outfit::from_iter([(slot, garment.clone())]);
    let (source, client) = (old.connect(), new.connect());
    let uniform = reserving(ExtrasPatch { outfit: wearing(5), ..Default::default() });
    old.runtime.block_on(source.update(ADA, uniform.into())).unwrap();
    let file = old.runtime.block_on(Export::take(&source, |_| ())).unwrap();

    let named = Extras { outfit: wearing(0), properties: gold(200).properties, ..Extras::NONE };
    let log_in = Client::log_in_with(as_ada(&new), ADA, at(20), Data::default().with_extras(named));
    let _ada = new.runtime.block_on(log_in).unwrap();
    new.runtime.block_on(meridian_backup::import(&client, &file, |_| ())).unwrap();
    let _in_the_old_world = log_in_as_ada(&old);
    assert_eq!(export(&new).rules, export(&old).rules);
}

#[test]
fn a_repeated_import_brings_back_no_ruling_that_is_lifted_while_it_runs() {
    let stage = Stage::new(1);
    let client = &stage.connect();
    stage.runtime.block_on(async {
        let rules = async || meridian_backup::export(client, |_| ()).await.unwrap().rules;
        decree(client, 1).await;
        let (file, whole) = (Export::take(client, |_| ()).await.unwrap(), rules().await);
        // The second time, the world lacks them from the start.
        for _ in 0..2 {
            let import = Import::plan(client, &file).await.unwrap();
            client.free_parcel(PLOT).await.unwrap();
            client.ban("eve 1", 0, "").await.unwrap();
            import.carry_out(client, |_| ()).await.unwrap();
            assert!(rules().await.iter().all(|it| matches!(it, SavedRule::Avatar(..))));
        }
        meridian_backup::import(client, &file, |_| ()).await.unwrap();
        assert_eq!(rules().await, whole);
    });
}

#[test]
fn an_avatar_that_is_paid_while_an_import_runs_keeps_that_and_gets_its_rules() {
    let (old, new) = (Stage::new(1), Stage::new(1));
    let (source, client) = (old.connect(), new.connect());
    let payment = for_avatar(gold(99), None);
    old.runtime.block_on(decree(&source, 1));
    let file = old.runtime.block_on(Export::take(&source, |_| ())).unwrap();
    old.runtime.block_on(source.update(ADA, payment.clone())).unwrap();
    new.runtime.block_on(async {
        let import = Import::plan(&client, &file).await.unwrap();
        client.update(ADA, payment).await.unwrap();
        import.carry_out(&client, |_| ()).await.unwrap();
    });
    assert_eq!(undated_export(&new), undated_export(&old));
}

#[test]
fn what_awaits_a_player_is_exported_and_salvaged_while_a_service_is_its_avatar() {
    let mut stage = Stage::new(1);
    let client = stage.connect();
    stage.runtime.block_on(decree(&client, 1));
    let letter = Patch { data: Some(b"letter"[..].into()), ..reserving(gold(5)).into() };
    stage.runtime.block_on(client.update(ADA, letter)).unwrap();
    let truth = export(&stage).rules;
    let _bot = stage.runtime.block_on(Client::log_in(stage.config(), ADA, at(20), b"")).unwrap();
    assert_eq!(export(&stage).rules, truth);
    stage.runtime.block_on(client.create(ObjectId(1), at(20), b"chair")).unwrap();
    stage.runtime.block_on(client.update(ADA, Patch::attach(ObjectId(1)))).unwrap();
    assert_eq!([export(&stage).rules, salvage(&mut stage, 0).rules], [truth.clone(), truth]);
}

#[test]
fn salvage_prefers_an_object_that_has_come_back_to_the_one_whose_departure_is_lost() {
    let mut stage = Stage::new(1);
    let (client, cart) = (stage.connect(), ObjectId(1));
    stage.runtime.block_on(async {
        client.create(cart, at(20), b"").await.unwrap();
        for (x_m, data) in [(120, "<leaves>"), (121, "is away"), (22, "is back"), (23, "stays")] {
            let (place, data) = (Some(at(x_m).place), Some(data.as_bytes().into()));
            client.update(cart, Patch { place, data, ..Patch::default() }).await.unwrap();
        }
    });
    let truth = export(&stage);
    stage.cluster.kill(0);
    let log = stage.cluster.data_dir(0).join("log/0000000000000001.raftlog");
    crate::damage::flip(&log, b"<leaves>", 0b11);
    let salvaged = salvage(&mut stage, 0);
    assert!(salvaged.lacks_regions.contains(&meridian_world::RegionId(0)));
    assert_eq!(Backup { lacks_regions: [].into(), ..salvaged }, truth);
}

pub fn for_avatar(values: ExtrasPatch, reserved: Option<Reserved>) -> Patch {
    let rules = RulesPatch { reserved, is_for_avatar: true, ..Default::default() };
    ExtrasPatch { rules, ..values }.into()
}

fn as_ada(stage: &Stage) -> Config {
    let token = format!(r#"{{"sub":"ada","role":"player","avatar":{ADA}}}"#);
    Config { token, ..stage.config() }
}

/// Logs Ada in as a player who claims 200 gold.
fn log_in_as_ada(stage: &Stage) -> Client {
    let data =
        Data::default().with_extras(Extras { properties: gold(200).properties, ..Extras::NONE });
    stage.runtime.block_on(Client::log_in_with(as_ada(stage), ADA, at(20), data)).unwrap()
}

fn gold_of(stage: &Stage, ada: &Client) -> u8 {
    stage.runtime.block_on(ada.read(ADA)).unwrap().data.extras().properties.get(0)[0]
}

#[test]
fn a_repeated_import_delivers_no_saved_update_again() {
    let (old, new) = (Stage::new(1), Stage::new(1));
    let (source, client) = (old.connect(), new.connect());
    old.runtime.block_on(source.update(ADA, for_avatar(gold(9), None))).unwrap();
    let file = old.runtime.block_on(Export::take(&source, |_| ())).unwrap();
    let import = || new.runtime.block_on(meridian_backup::import(&client, &file, |_| ())).unwrap();
    import();
    let ada = log_in_as_ada(&new);
    assert_eq!(gold_of(&new, &ada), 9);
    new.runtime.block_on(ada.update(ADA, gold(1).into())).unwrap();
    import();
    assert_eq!(gold_of(&new, &ada), 1);
    new.runtime.block_on(ada.log_out()).unwrap();
    import();
    assert_eq!(gold_of(&new, &log_in_as_ada(&new)), 200);
}

#[test]
fn an_imported_value_outlasts_its_rule_only_if_it_was_set_after_the_logout() {
    for (is_paid_while_away, expected) in [(false, 200), (true, 7)] {
        let (old, new) = (Stage::new(1), Stage::new(1));
        let (source, client, ada) = (old.connect(), new.connect(), log_in_as_ada(&old));
        old.runtime.block_on(async {
            source.update(ADA, reserving(gold(9)).into()).await.unwrap();
            ada.log_out().await.unwrap();
            if is_paid_while_away {
                source.update(ADA, for_avatar(gold(7), None)).await.unwrap();
            }
        });
        let mut file = Vec::new();
        export(&old).write(&source.world(), &mut file).unwrap();
        let file = Export::read(&file[..], &source.world().land).unwrap();
        new.runtime.block_on(meridian_backup::import(&client, &file, |_| ())).unwrap();
        for (stage, client) in [(&old, &source), (&new, &client)] {
            let lifting = for_avatar(ExtrasPatch::default(), Some(Reserved::NONE));
            stage.runtime.block_on(client.update(ADA, lifting)).unwrap();
            assert_eq!(gold_of(stage, &log_in_as_ada(stage)), expected);
        }
    }
}

#[test]
fn an_import_brings_back_no_avatars_rule_that_is_lifted_while_it_runs() {
    let stage = Stage::new(1);
    let (client, ada) = (stage.connect(), log_in_as_ada(&stage));
    stage.runtime.block_on(async {
        client.update(ADA, reserving(gold(10)).into()).await.unwrap();
        let file = Export::take(&client, |_| ()).await.unwrap();
        client.update(ADA, gold(99).into()).await.unwrap();
        let import = Import::plan(&client, &file).await.unwrap();
        client.update(ADA, for_avatar(gold(99), Some(Reserved::NONE))).await.unwrap();
        import.carry_out(&client, |_| ()).await.unwrap();
    });
    assert_eq!(gold_of(&stage, &ada), 99);
}

#[test]
fn an_import_replays_no_update_to_a_player_who_may_have_had_it_and_says_so() {
    let mut stage = Stage::new(1);
    let client = stage.connect();
    stage.runtime.block_on(client.update(ADA, for_avatar(gold(9), None))).unwrap();
    stage.run("export world.jsonl").unwrap();
    let ada = log_in_as_ada(&stage);
    stage.runtime.block_on(ada.update(ADA, gold(1).into())).unwrap();
    let said = stage.run("import world.jsonl").unwrap();
    assert_eq!(gold_of(&stage, &ada), 1);
    assert_says(&said, &format!("left out: {ADA}"));
}

#[test]
fn nor_does_it_replay_one_after_her_logout_even_in_a_world_that_was_restored_since() {
    let (mut old, mut new) = (Stage::new(1), Stage::new(1));
    let [early, late] = ["early", "late"].map(|it| old.folder.path().join(it));
    old.runtime.block_on(old.connect().update(ADA, for_avatar(gold(9), None))).unwrap();
    old.run(&format!("export {}", early.display())).unwrap();
    old.runtime.block_on(log_in_as_ada(&old).log_out()).unwrap();
    old.run(&format!("export {}", late.display())).unwrap();
    new.run(&format!("import {}", late.display())).unwrap();
    for stage in [&mut old, &mut new] {
        let said = stage.run(&format!("import {}", early.display())).unwrap();
        let ada = log_in_as_ada(stage);
        assert_eq!(gold_of(stage, &ada), 200);
        assert_says(&said, &format!("left out: {ADA}"));
        stage.runtime.block_on(ada.log_out()).unwrap();
    }

    old.runtime.block_on(old.connect().update(ADA, for_avatar(gold(8), None))).unwrap();
    old.run(&format!("export {}", late.display())).unwrap();
    new.run(&format!("import {}", late.display())).unwrap();
    assert_eq!(gold_of(&new, &log_in_as_ada(&new)), 8);
}

fn large(number: u8) -> ExtrasPatch {
    ExtrasPatch { properties: [(number, [7; 3900])].into_iter().collect(), ..Default::default() }
}

#[test]
fn a_player_cannot_keep_her_rules_out_by_filling_her_own_properties() {
    let (mut old, mut new) = (Stage::new(1), Stage::new(1));
    old.runtime.block_on(old.connect().update(ADA, reserving(large(0)).into())).unwrap();
    let file = old.folder.path().join("world.jsonl").display().to_string();
    old.run(&format!("export {file}")).unwrap();
    let ada = log_in_as_ada(&new);
    new.runtime.block_on(ada.set_properties(ADA, &[(5, &[1; 900])])).unwrap();
    let said = new.run(&format!("import {file}")).unwrap();
    assert_eq!(gold_of(&new, &ada), 7);
    assert_says(&said, &format!("to make room: {ADA}"));
}

#[test]
fn an_import_names_each_id_that_it_could_not_load_whatever_the_reason() {
    let (old, new, [lamp, bob]) = (Stage::new(1), Stage::new(1), [555, 666].map(ObjectId));
    let (source, client) = (old.connect(), new.connect());
    let file = old.runtime.block_on(async {
        for id in [ADA, bob] {
            source.update(id, reserving(large(0)).into()).await.unwrap();
        }
        source.create(lamp, at(20), b"").await.unwrap();
        Export::take(&source, |_| ()).await.unwrap()
    });
    new.runtime.block_on(async {
        client.update(ADA, for_avatar(large(5), None)).await.unwrap();
        let import = Import::plan(&client, &file).await.unwrap();
        for id in [lamp, bob] {
            client.create(id, at(30), b"another").await.unwrap();
        }
        let error = import.carry_out(&client, |_| ()).await.unwrap_err().to_string();
        [ADA, lamp, bob].iter().for_each(|id| assert_says(&error, &id.to_string()));
    });
}

#[test]
fn an_avatar_that_has_no_room_is_named_and_all_else_is_loaded() {
    let (old, new) = (Stage::new(1), Stage::new(1));
    let (source, client) = (old.connect(), new.connect());
    old.runtime.block_on(source.update(ADA, reserving(large(0)).into())).unwrap();
    old.runtime.block_on(source.create(ObjectId(1), at(20), b"")).unwrap();
    let file = old.runtime.block_on(Export::take(&source, |_| ())).unwrap();
    new.runtime.block_on(async {
        client.update(ADA, for_avatar(large(5), None)).await.unwrap();
        let error = meridian_backup::import(&client, &file, |_| ()).await.unwrap_err();
        assert_says(&error.to_string(), &ADA.to_string());
        client.read(ObjectId(1)).await.unwrap();
    });
}

#[test]
fn an_import_undoes_no_grant_and_no_release_that_is_made_while_it_runs() {
    let (old, new) = (Stage::new(1), Stage::new(1));
    let (source, client) = (old.connect(), new.connect());
    (1..=3).for_each(|round| old.runtime.block_on(decree(&source, round)));
    let file = old.runtime.block_on(Export::take(&source, |_| ())).unwrap();
    new.runtime.block_on(async {
        client.set_access(ADA, Access::Grant(Layer(1))).await.unwrap();
        let import = Import::plan(&client, &file).await.unwrap();
        for access in [Access::Grant(Layer(2)), Access::Withdraw(Layer(3))] {
            client.set_access(ADA, access).await.unwrap();
        }
        let release = for_avatar(ExtrasPatch::default(), Some(Reserved::NONE));
        client.update(ADA, release).await.unwrap();
        import.carry_out(&client, |_| ()).await.unwrap();
    });
    let Backup { revoked, rules, .. } = export(&new);
    assert_eq!(Vec::from_iter(revoked[&ADA].iter()), [Layer(1)]);
    assert!(rules.iter().all(|it| matches!(it, SavedRule::Ruling(_))));
}

#[test]
fn a_release_from_jail_while_it_runs_costs_the_player_no_gold() {
    let (old, new) = (Stage::new(1), Stage::new(1));
    let (source, client) = (old.connect(), new.connect());
    let (mut jail, mut release) = (reserving(gold(7)), ExtrasPatch::default());
    release.rules.is_for_avatar = true;
    jail.rules.movement = Some(Movement { forbids_teleports: true, ..Movement::NONE });
    release.rules.movement = Some(Movement::NONE);
    old.runtime.block_on(source.update(ADA, jail.into())).unwrap();
    let file = old.runtime.block_on(Export::take(&source, |_| ())).unwrap();
    new.runtime.block_on(async {
        let import = Import::plan(&client, &file).await.unwrap();
        client.update(ADA, release.into()).await.unwrap();
        import.carry_out(&client, |_| ()).await.unwrap();
    });
    let rules = export(&new).rules;
    let Some(SavedRule::Avatar(_, saved)) = rules.iter().next() else { panic!("her gold is lost") };
    assert_eq!((saved.properties.get(0), saved.movement), (&[7][..], Movement::NONE));
}

#[test]
fn a_world_that_was_imported_still_tells_an_object_from_its_lookalike() {
    let (mut old, mut new, [chest, chair]) = (Stage::new(1), Stage::new(1), [7, 8].map(ObjectId));
    let (source, client) = (old.connect(), new.connect());
    let [early, late] = ["early", "late"].map(|it| old.folder.path().join(it));
    for id in [chest, chair] {
        old.runtime.block_on(source.create(id, at(20), b"")).unwrap();
    }
    old.run(&format!("export {}", early.display())).unwrap();
    old.runtime.block_on(async {
        source.delete(chest).await.unwrap();
        source.create(chest, at(70), b"").await.unwrap();
        source.move_to(chair, at(70).place).await.unwrap();
    });
    old.run(&format!("export {}", late.display())).unwrap();
    new.run(&format!("import {}", late.display())).unwrap();
    new.run(&format!("import {} --area 0,0,30000,30000 --replace", early.display())).unwrap();
    let poses = [chest, chair].map(|id| new.runtime.block_on(client.read(id)).unwrap().pose);
    assert_eq!(poses, [at(70), at(20)]);
}

#[test]
fn a_later_file_brings_no_value_that_an_earlier_one_has_delivered() {
    let (mut old, mut new) = (Stage::new(1), Stage::new(1));
    let (source, files) = (old.connect(), ["early", "late"].map(|it| old.folder.path().join(it)));
    let growth = Patch { size_mm: Some(2000), ..for_avatar(ExtrasPatch::default(), None) };
    for (update, file) in [for_avatar(gold(9), None), growth].into_iter().zip(&files) {
        old.runtime.block_on(source.update(ADA, update)).unwrap();
        old.run(&format!("export {}", file.display())).unwrap();
    }
    let [first, second] = files.map(|file| {
        new.run(&format!("import {}", file.display())).unwrap();
        let ada = log_in_as_ada(&new);
        let avatar = new.runtime.block_on(ada.read(ADA)).unwrap();
        new.runtime.block_on(ada.log_out()).unwrap();
        (avatar.data.extras().properties.get(0).to_vec(), avatar.pose.size_mm)
    });
    assert_eq!([first, second], [(vec![9], at(20).size_mm), (vec![200], 2000)]);
}

#[test]
fn each_saved_value_keeps_its_date_through_a_third_world_and_is_new_once_it_is_saved_again() {
    let (mut old, mut between, mut new) = (Stage::new(1), Stage::new(1), Stage::new(1));
    let (source, file) = (old.connect(), old.folder.path().join("file").display().to_string());
    let save = |numbers: &[u8]| {
        let properties = numbers.iter().map(|&it| (it, [9])).collect();
        source.update(ADA, for_avatar(ExtrasPatch { properties, ..Default::default() }, None))
    };
    let copy = |from: &mut Stage, to: &mut Stage| {
        from.run(&format!("export {file}")).and(to.run(&format!("import {file}"))).unwrap()
    };
    old.runtime.block_on(save(&[0, 1])).unwrap();
    copy(&mut old, &mut new);
    new.runtime.block_on(log_in_as_ada(&new).log_out()).unwrap();
    old.runtime.block_on(save(&[1])).and(old.runtime.block_on(save(&[2]))).unwrap();
    copy(&mut old, &mut between);
    let said = copy(&mut between, &mut new);
    let avatar = new.runtime.block_on(log_in_as_ada(&new).read(ADA)).unwrap();
    assert_eq!([0, 1, 2].map(|it| avatar.data.extras().properties.get(it)), [[200], [9], [9]]);
    assert_says(&said, &format!("left out: {ADA}"));
}

#[test]
fn a_player_who_has_had_a_saved_update_must_make_room_for_her_rules_too() {
    let (mut old, mut new) = (Stage::new(1), Stage::new(1));
    old.runtime.block_on(old.connect().update(ADA, reserving(large(0)).into())).unwrap();
    let file = old.folder.path().join("world.jsonl").display().to_string();
    old.run(&format!("export {file}")).unwrap();
    new.runtime.block_on(new.connect().update(ADA, for_avatar(gold(1), None))).unwrap();
    let ada = log_in_as_ada(&new);
    new.runtime.block_on(ada.set_properties(ADA, &[(5, &[1; 900])])).unwrap();
    new.run(&format!("import {file}")).unwrap();
    assert_eq!(gold_of(&new, &ada), 7);
}
