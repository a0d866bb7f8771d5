//! Private properties and locks in exports, imports and salvage.

use meridian_backup::{Export, Import, Skipped};
use meridian_client::Client;
use meridian_world::{ExtrasPatch, ObjectId, Patch, Properties, Reserved, RulesPatch, SavedRule};

use crate::{
    one_area::at,
    stage::{Stage, assert_says},
    stored_rules::{export, salvage},
};

/// Ada is logged in, and Bob is not.
const ADA: ObjectId = ObjectId(71_000);
const BOB: ObjectId = ObjectId(72_000);
const CHEST: ObjectId = ObjectId(7);
const LOCKS: Reserved = Reserved { deletion: true, place: true, layer: true, ..Reserved::NONE };

fn purse(gold: &[u8]) -> Properties {
    [(3, gold)].into_iter().collect()
}

async fn pay(service: &Client, id: ObjectId, gold: &[u8]) {
    let rules =
        RulesPatch { private: purse(gold), is_for_avatar: id != CHEST, ..RulesPatch::default() };
    service.update(id, ExtrasPatch { rules, ..ExtrasPatch::default() }.into()).await.unwrap();
}

/// Gives each of the three 100, and returns Ada's client.
fn open_accounts(stage: &Stage) -> Client {
    let service = stage.connect();
    stage.runtime.block_on(async {
        let ada = Client::log_in(stage.config(), ADA, at(10), b"").await.unwrap();
        service.create(CHEST, at(20), b"").await.unwrap();
        let rules = RulesPatch { reserved: Some(LOCKS), ..RulesPatch::default() };
        service
            .update(CHEST, Patch::from(ExtrasPatch { rules, ..ExtrasPatch::default() }))
            .await
            .unwrap();
        for id in [ADA, BOB, CHEST] {
            pay(&service, id, &[100]).await;
        }
        ada
    })
}

/// Ada's, Bob's and the chest's.
fn gold_in(backup: &meridian_backup::Backup) -> [Vec<u8>; 3] {
    let of_avatar = |id| {
        backup.rules.iter().find_map(|rule| match rule {
            SavedRule::Private(of, private) if *of == id => Some(private),
            _ => None,
        })
    };
    let of_chest = &backup.items[&CHEST].object.data.extras().rules.private;
    [of_avatar(ADA), of_avatar(BOB), Some(of_chest)]
        .map(|it| it.map(|it| it.get(3).to_vec()).unwrap_or_default())
}

#[test]
fn a_file_brings_them_to_a_new_world_and_a_second_import_gives_no_spent_gold_back() {
    let (mut old, mut new) = (Stage::new(1), Stage::new(1));
    let _ada = open_accounts(&old);
    let file = old.folder.path().join("world.jsonl").display().to_string();
    old.run(&format!("export {file}")).unwrap();
    new.run(&format!("import {file}")).unwrap();
    let loaded = export(&new);
    assert_eq!(gold_in(&loaded), [[100]; 3]);
    assert_eq!(loaded.items[&CHEST].object.data.extras().rules.reserved, LOCKS);

    let service = new.connect();
    new.runtime.block_on(pay(&service, ADA, &[]));
    new.runtime.block_on(pay(&service, BOB, &[40]));
    let said = new.run(&format!("import {file}")).unwrap_err();
    for id in [ADA, BOB] {
        assert_says(&said, &format!("Skipped private property 3 of avatar {id},"));
    }
    assert_eq!(gold_in(&export(&new)), [vec![], vec![40], vec![100]]);
}

#[test]
fn a_note_that_the_game_has_made_in_the_new_world_costs_nobody_any_gold() {
    let (mut old, mut new) = (Stage::new(1), Stage::new(1));
    let _ada = open_accounts(&old);
    let note = |stage: &Stage, id, text: &[u8]| {
        let private = [(5, text)].into_iter().collect();
        let rules = RulesPatch { private, is_for_avatar: true, ..RulesPatch::default() };
        stage.runtime.block_on(stage.connect().set_rules(id, rules)).unwrap();
    };
    note(&old, BOB, b"seen yesterday");
    [ADA, BOB].into_iter().for_each(|id| note(&new, id, b"seen today"));
    let file = old.folder.path().join("world.jsonl").display().to_string();
    old.run(&format!("export {file}")).unwrap();
    let said = new.run(&format!("import {file}")).unwrap_err();
    assert_says(&said, &format!("Skipped private property 5 of avatar {BOB},"));
    assert_says(&said, "1 of the file's values");
    assert_eq!(gold_in(&export(&new)), [[100]; 3]);
}

#[test]
fn saved_values_that_an_earlier_release_let_outgrow_their_room_cost_only_the_one_that_is_named() {
    let (mut stage, value) = (Stage::new(1), "AAAA".repeat(1000));
    let lines = format!(
        r#"{{"format":4}}
        {{"avatar_rules":{{"id":9,"reserved":{{"properties":[2]}},"properties":{{"1":"{value}","2":"{value}"}}}}}}
        {{"id":7,"place":[0,0,0],"size_mm":9}}"#
    );
    std::fs::write(stage.folder.path().join("world.jsonl"), lines).unwrap();
    assert_says(
        &stage.run("import world.jsonl").unwrap_err(),
        "Skipped saved property 1 of avatar 9,",
    );
    let loaded = export(&stage);
    let Some(SavedRule::Avatar(_, saved)) = loaded.rules.iter().next() else {
        panic!("{loaded:?}")
    };
    assert_eq!((loaded.items.len(), saved.properties.get(2).len()), (1, 3000));
}

#[test]
fn an_import_undoes_no_payment_that_is_made_while_it_runs() {
    let (old, new) = (Stage::new(1), Stage::new(1));
    let (_ada, service) = (open_accounts(&old), new.connect());
    let file = old.runtime.block_on(Export::take(&old.connect(), |_| ())).unwrap();
    new.runtime.block_on(async {
        let import = Import::plan(&service, &file).await.unwrap();
        pay(&service, BOB, &[5]).await;
        let imported = import.carry_out(&service, |_| ()).await.unwrap();
        assert_eq!(imported.skipped, [Skipped::Private(BOB, 3)].into());
    });
    assert_eq!(gold_in(&export(&new)), [[100], [5], [100]]);
}

#[test]
fn salvage_finds_them() {
    let mut stage = Stage::new(1);
    let _ada = open_accounts(&stage);
    assert_eq!(gold_in(&salvage(&mut stage, 0)), [[100]; 3]);
}
