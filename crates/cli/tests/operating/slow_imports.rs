//! An import undoes nothing that was done while it waited for its file or for the world.

use std::{fs, io::Write, process::Command, thread};

use meridian_backup::{Backup, Baseline, Export, Import};
use meridian_world::{
    Access, Layer, Movement, ObjectId, Offset, Pose, Refusal, Reserved, RulesPatch, SavedRule,
    Verdict,
};

use crate::{
    one_area::{at, states},
    stage::{MERIDIAN, Stage, assert_says, output_of},
    stored_rules::{ADA, PLOT, decree, export, for_avatar},
};

const LAMP: ObjectId = ObjectId(1);

async fn lift_all(client: &meridian_client::Client) {
    client.set_access(ADA, Access::Grant(Layer(1))).await.unwrap();
    client.update(ADA, for_avatar(Default::default(), Some(Reserved::NONE))).await.unwrap();
    client.free_parcel(PLOT).await.unwrap();
    client.ban("eve 1", 0, "").await.unwrap();
}

/// Imports `file` through a named pipe, and does something once the command has opened that.
fn import_slowly(stage: &Stage, file: &Backup, options: &[&str], meanwhile: impl FnOnce()) {
    try_slowly(stage, file, options, meanwhile).unwrap();
}

pub fn try_slowly(
    stage: &Stage,
    file: &Backup,
    options: &[&str],
    meanwhile: impl FnOnce(),
) -> Result<String, String> {
    let path = stage.folder.path().join("pipe");
    output_of(Command::new("mkfifo").arg(&path)).unwrap();
    let mut command = Command::new(MERIDIAN);
    command.arg("import").arg(&path).args(options).args(["--server", &stage.cluster.urls()[0]]);
    command.env("XDG_STATE_HOME", stage.folder.path());
    let import = thread::spawn(move || output_of(&mut command));
    let mut pipe = fs::OpenOptions::new().write(true).open(&path).unwrap();
    meanwhile();
    file.write(&stage.connect().world(), pipe.by_ref()).unwrap();
    drop(pipe);
    let said = import.join().unwrap();
    fs::remove_file(path).unwrap();
    said
}

#[test]
fn what_is_lifted_while_the_file_is_being_read_stays_lifted() {
    let (old, new) = (Stage::new(1), Stage::new(1));
    old.runtime.block_on(decree(&old.connect(), 1));
    let file = export(&old);
    for stage in [&old, &new] {
        let mut lifted = Backup::default();
        let said = try_slowly(stage, &file, &[], || {
            stage.runtime.block_on(lift_all(&stage.connect()));
            lifted = export(stage);
        });
        assert_eq!(export(stage), lifted);
        if std::ptr::eq(stage, &old) {
            // It had all of it when the import began, so nothing is skipped.
            said.unwrap();
        } else {
            let said = said.unwrap_err();
            for what in [
                "rules or saved values of avatar 71000",
                "revocation of layer 1",
                "parcel 0,0,16000,16000",
                "ban of \"eve 1\"",
            ] {
                assert_says(&said, &format!("Skipped the {what}"));
            }
        }
    }
    import_slowly(&new, &file, &[], || ());
    assert_eq!(export(&new), file);
}

#[test]
fn nor_does_a_replacement_bring_back_a_parcel_or_an_object_that_goes_meanwhile() {
    let stage = Stage::new(1);
    let client = stage.connect();
    stage.runtime.block_on(decree(&client, 1));
    stage.runtime.block_on(client.create(LAMP, at(5), b"")).unwrap();
    let mut lifted = Backup::default();
    import_slowly(&stage, &export(&stage), &["--area", "0,0,90000,90000", "--replace"], || {
        stage.runtime.block_on(lift_all(&client));
        stage.runtime.block_on(client.delete(LAMP)).unwrap();
        lifted = export(&stage);
    });
    assert_eq!(export(&stage), lifted);
}

#[test]
fn what_is_lifted_before_the_world_can_be_read_stays_lifted_too() {
    let stage = Stage::new(1);
    let service = stage.connect();
    stage.runtime.block_on(decree(&service, 1));
    let file = stage.runtime.block_on(Export::take(&service, |_| ())).unwrap();
    let importer = stage.connect();
    stage.runtime.block_on(lift_all(&service));
    let lifted = export(&stage);
    stage.runtime.block_on(async {
        let baseline = Baseline::read_since_connecting(&importer).await.unwrap();
        Import::new(&file, baseline).carry_out(&importer, |_| ()).await.unwrap();
    });
    assert_eq!(export(&stage), lifted);
}

#[test]
fn a_child_is_not_hung_on_another_object_that_takes_its_parents_id_meanwhile() {
    let (stage, [table, cup, shelf, book]) = (Stage::new(1), [1, 2, 3, 4].map(ObjectId));
    let client = stage.connect();
    let on_top = Pose { place: Offset::new(0, 0, 900).into(), ..at(0) };
    let file = stage.runtime.block_on(async {
        for (parent, child) in [(table, cup), (shelf, book)] {
            client.create(parent, at(5), b"").await.unwrap();
            client.create_child(child, parent, on_top, b"").await.unwrap();
        }
        meridian_backup::export(&client, |_| ()).await.unwrap()
    });
    [cup, book].into_iter().for_each(|id| _ = stage.runtime.block_on(client.delete(id)).unwrap());
    let said = try_slowly(&stage, &file, &[], || {
        stage.runtime.block_on(async {
            client.delete(table).await.unwrap();
            client.create(table, at(250), b"").await.unwrap();
            client.move_to(shelf, at(250).place).await.unwrap();
        })
    });
    let [cup_now, book_now] =
        [cup, book].map(|id| stage.runtime.block_on(client.read(id)).unwrap());
    assert_eq!((cup_now.data.parent(), cup_now.pose), (None, file.items[&cup].world));
    assert_eq!(book_now.data.parent(), Some(shelf));
    assert_says(&said.unwrap_err(), "other objects took these ids meanwhile: 1;");
}

#[test]
fn a_replacement_names_what_is_deleted_or_changed_meanwhile_and_a_second_run_puts_that_back() {
    let (stage, ids) = (Stage::new(1), [1, 2, 3].map(ObjectId));
    let (client, options) = (stage.connect(), ["--area", "0,0,90000,90000", "--replace"]);
    for id in ids {
        stage.runtime.block_on(client.create(id, at(5), b"")).unwrap();
    }
    let (file, before) = (export(&stage), stage.runtime.block_on(states(&client)));
    let said = try_slowly(&stage, &file, &options, || {
        stage.runtime.block_on(client.delete(ids[0])).unwrap();
        stage.runtime.block_on(client.move_to(ids[1], at(6).place)).unwrap();
    });
    assert_says(said.as_ref().unwrap(), "are left alone: 1, 2\n");
    assert_says(&said.unwrap(), "Created 0 objects. 1 were there already");
    import_slowly(&stage, &file, &options, || ());
    assert_eq!(stage.runtime.block_on(states(&client)), before);
}

#[test]
fn a_run_that_overlaps_another_brings_nothing_back_that_was_deleted_meanwhile() {
    let (old, mut new, [gem, glint]) = (Stage::new(1), Stage::new(1), [1, 2].map(ObjectId));
    let (source, client) = (old.connect(), new.connect());
    let on_top = Pose { place: Offset::new(0, 0, 900).into(), ..at(0) };
    old.runtime.block_on(source.create(gem, at(250), b"")).unwrap();
    old.runtime.block_on(source.create_child(glint, gem, on_top, b"")).unwrap();
    let path = old.folder.path().join("world.jsonl");
    export(&old).write(&source.world(), fs::File::create(&path).unwrap()).unwrap();
    let said = try_slowly(&new, &export(&old), &[], || {
        new.runtime.block_on(async {
            let file = Export::read(fs::File::open(&path).unwrap(), &client.world().land).unwrap();
            meridian_backup::import(&client, &file, |_| ()).await.unwrap();
            client.delete_with_children(gem).await.unwrap();
        })
    });
    assert_says(&said.unwrap_err(), "Skipped object 2, which was deleted while this ran");
    assert_eq!(export(&new).items.len(), 0);
    assert_says(&new.run(&format!("import {}", path.display())).unwrap(), "Created 2 objects");
}

#[test]
fn an_import_neither_pins_to_a_layer_that_is_withdrawn_meanwhile_nor_ends_a_new_pin() {
    let (pin, layer) = (Access::Pin(Layer(7)), Layer(7));
    for (in_file, meanwhile, words) in [
        (pin, Access::Withdraw(layer), "Skipped the pin of avatar"),
        (Access::Revoke(layer), pin, "Skipped the revocation of layer 7"),
    ] {
        let (old, new) = (Stage::new(1), Stage::new(1));
        old.runtime.block_on(old.connect().set_access(ADA, in_file)).unwrap();
        let mut expected = Backup::default();
        let said = try_slowly(&new, &export(&old), &[], || {
            new.runtime.block_on(new.connect().set_access(ADA, meanwhile)).unwrap();
            expected = export(&new);
        });
        assert_says(&said.unwrap_err(), words);
        assert_eq!(export(&new), expected);
    }
}

#[test]
fn an_outcome_that_a_deal_is_given_meanwhile_is_named() {
    let (mut file, stage) = (Backup::default(), Stage::new(1));
    let verdict = |outcome| Verdict { deal: "order-17".into(), outcome, owed: Vec::new() };
    file.rules.insert(SavedRule::Verdict(verdict(Ok(1))));
    let said = try_slowly(&stage, &file, &[], || {
        let refusal = verdict(Err(Refusal::WrongValue.into()));
        stage.runtime.block_on(stage.connect().restore_verdict(refusal)).unwrap();
    });
    assert_says(&said.unwrap_err(), "Skipped the outcome of the deal \"order-17\"");
}

#[test]
fn a_top_speed_that_the_new_world_has_set_costs_a_player_no_reserved_value() {
    let (old, new) = (Stage::new(1), Stage::new(1));
    old.runtime.block_on(decree(&old.connect(), 1));
    let movement = Movement { top_speed_mm_per_s: Some(8000), ..Movement::NONE };
    let cap = RulesPatch { movement: Some(movement), is_for_avatar: true, ..RulesPatch::default() };
    new.runtime.block_on(new.connect().set_rules(ADA, cap)).unwrap();
    import_slowly(&new, &export(&old), &[], || ());
    let ada = new.runtime.block_on(new.connect().read_avatar(ADA)).unwrap();
    assert_eq!(
        (ada.data.extras().properties.get(0), ada.data.extras().rules.movement),
        (&[1][..], movement)
    );
}
