//! What a rollback's plan spares, and how a plan outlasts an interruption.

use std::{
    fs::{self, File},
    path::PathBuf,
    process::{Command, Stdio},
};

use meridian_backup::{Doubt, Export};
use meridian_client::Client;
use meridian_world::{
    Area, Change, Edit, ObjectId, Offset, Parcel, Patch, Pose, Proviso, RulesPatch, Ruling,
    SavedRule, Stake,
};

use crate::{
    one_area::{at, carry_out, left, plan, states},
    rollback::{PLOT, REPLACE, hide, sell},
    stage::{MERIDIAN, Stage, assert_says, eventually, output_of},
    stored_rules::export,
};

pub const RACK: ObjectId = ObjectId(1);
pub const SWORD: ObjectId = ObjectId(2);
pub const JUNK: ObjectId = ObjectId(3);

/// Builds a rack with a sword on it, exports the world, and makes some `edits`.
pub fn edited(edits: impl AsyncFnOnce(&Client)) -> (Stage, Client) {
    let mut stage = Stage::new(1);
    let client = stage.connect();
    stage.runtime.block_on(async {
        let beside = Pose { place: Offset::new(1000, 0, 0).into(), ..at(0) };
        client.create(RACK, at(20), b"").await.unwrap();
        client.create_child(SWORD, RACK, beside, b"").await.unwrap();
        sell(&client, RACK.0, "ada").await;
    });
    stage.run("export world.jsonl").unwrap();
    stage.runtime.block_on(edits(&client));
    (stage, client)
}

#[track_caller]
fn assert_spared(flags: &str, words: &str, edits: impl AsyncFnOnce(&Client)) {
    let (mut stage, client) = edited(edits);
    let before = stage.runtime.block_on(states(&client));
    assert_says(&stage.run(format!("{REPLACE} {flags}").trim_end()).unwrap(), words);
    assert_eq!(stage.runtime.block_on(states(&client)), before);
}

pub async fn fill(client: &Client, id: ObjectId) {
    let private = [(0, [100])].into_iter().collect();
    client.set_rules(id, RulesPatch { private, ..RulesPatch::default() }).await.unwrap();
}

#[test]
fn a_sellers_thing_is_not_hung_on_what_she_has_sold() {
    assert_spared(
        "",
        "changed owner, or are parts of what has, and are left alone: 1, 2",
        async |client| {
            client.update(SWORD, Patch::detach()).await.unwrap();
            sell(client, RACK.0, "bob").await;
            client.move_to(RACK, at(200).place).await.unwrap();
        },
    );
}

#[test]
fn an_id_that_was_created_again_for_another_owner_counts_as_sold() {
    assert_spared(
        "",
        "changed owner, or are parts of what has, and are left alone: 1",
        async |client| {
            client.delete_with_children(RACK).await.unwrap();
            client.create(RACK, at(20), b"").await.unwrap();
            sell(client, RACK.0, "bob").await;
            let beside = Pose { place: Offset::new(1000, 0, 0).into(), ..at(0) };
            client.create_child(SWORD, RACK, beside, b"").await.unwrap();
        },
    );
}

#[test]
fn gold_that_has_been_paid_into_an_old_object_or_a_new_one_stays_there() {
    assert_spared(
        "",
        "as after a deal, or are parts of what has, and are left alone: 2, 3",
        async |client| {
            client.create(JUNK, at(25), b"").await.unwrap();
            fill(client, JUNK).await;
            fill(client, SWORD).await;
            client.move_to(RACK, at(22).place).await.unwrap();
        },
    );
}

#[test]
fn so_does_gold_that_is_paid_in_after_the_plan_was_made_even_if_its_group_is_to_be_fetched() {
    for x_m in [22, 200] {
        let (stage, client) = edited(async |_| ());
        stage.runtime.block_on(async {
            let export = Export::take(&client, |_| ()).await.unwrap();
            client.move_to(RACK, at(x_m).place).await.unwrap();
            let rollback = plan(&client, &export, PLOT).await;
            fill(&client, SWORD).await;
            let before = states(&client).await;
            assert_eq!(
                left(&carry_out(rollback, &client).await),
                [1, 2].map(|id| (id, Doubt::Overtaken))
            );
            assert_eq!(states(&client).await, before);
        });
    }
}

#[test]
fn a_thing_is_not_put_back_without_a_changed_part_that_the_filter_leaves_out() {
    assert_spared(
        "--owner ada",
        "a part that stays as it is, and are left alone: 1, 2",
        async |client| {
            client.update(SWORD, Patch { size_mm: Some(5), ..Patch::default() }).await.unwrap();
            client.move_to(RACK, at(22).place).await.unwrap();
        },
    );
}

#[test]
fn a_file_of_one_area_deletes_only_what_it_shows_to_be_newer() {
    let (mut stage, client) = edited(async |_| ());
    stage.run("export plot.jsonl --area 50000,0,70000,30000").unwrap();
    stage.runtime.block_on(client.move_to(RACK, at(60).place)).unwrap();
    stage.runtime.block_on(client.create(JUNK, at(60), b"")).unwrap();
    // As 0.3.0 wrote it.
    fs::write(
        stage.folder.path().join("undated.jsonl"),
        r#"{"format":4,"area":[50000,0,70000,30000]}"#,
    )
    .unwrap();
    for (file, spared) in [("undated", "1, 2, 3"), ("plot", "1, 2")] {
        let said = stage.run(&format!("import {file}.jsonl --area 50000,0,70000,30000 --replace"));
        assert_says(&said.unwrap(), &format!("left alone: {spared}\n"));
        let ids = stage.runtime.block_on(states(&client)).into_iter().map(|it| it.0.to_string());
        assert_eq!(Vec::from_iter(ids).join(", "), spared);
    }
}

#[test]
fn a_missing_parcel_is_set_and_named_unless_its_land_has_been_given_out_again() {
    let parcel = |max_x, account: &str| Parcel {
        area: Area { max: [max_x, PLOT.max[1]], ..PLOT },
        accounts: Some(vec![account.into()]),
        only_layer: None,
    };
    let (adas, bobs) = (parcel(30_000, "ada"), parcel(20_000, "bob"));
    let (mut stage, client) = edited(async |_| ());
    stage.runtime.block_on(client.rule(Ruling::Parcel(adas.clone()))).unwrap();
    stage.run("export world.jsonl").unwrap();
    stage.runtime.block_on(client.rule(Ruling::Parcel(bobs.clone()))).unwrap();
    for (freed, words, left) in [
        (adas.area, "the parcel 10000,10000,30000,30000 has changed hands", &bobs),
        (bobs.area, "set the parcel 10000,10000,30000,30000\n", &adas),
    ] {
        stage.runtime.block_on(client.free_parcel(freed)).unwrap();
        assert_says(&stage.run(&format!("{REPLACE} --layer 0")).unwrap(), words);
        assert!(export(&stage).rules.iter().eq([&SavedRule::Ruling(Ruling::Parcel(left.clone()))]));
    }
}

#[test]
fn a_file_of_one_area_sets_a_parcel_again_beside_a_neighbour_and_within_an_older_one() {
    let parcel = |min, max, account: &str| Parcel {
        area: Area { min, max },
        accounts: Some(vec![account.into()]),
        only_layer: None,
    };
    let (adas, district) = (parcel(PLOT.min, PLOT.max, "ada"), [[0; 2], [90_000; 2]]);
    let (mut stage, client) = edited(async |_| ());
    let set = |stage: &Stage, it| stage.runtime.block_on(client.rule(Ruling::Parcel(it))).unwrap();
    set(&stage, adas.clone());
    set(&stage, parcel(district[0], district[1], "ada"));
    stage.run("export world.jsonl --area 10000,10000,30000,30000").unwrap();
    set(&stage, parcel([30_000, 10_000], [40_000, 30_000], "bob"));
    let before = export(&stage);
    stage.runtime.block_on(client.free_parcel(PLOT)).unwrap();
    stage.run(REPLACE).unwrap();
    assert_eq!(export(&stage), before);

    set(&stage, parcel(district[0], district[1], "bob"));
    stage.runtime.block_on(client.free_parcel(PLOT)).unwrap();
    assert_says(&stage.run(REPLACE).unwrap(), "has changed hands");

    let mut empty = Stage::new(1);
    empty.run(&format!("import {}", stage.folder.path().join("world.jsonl").display())).unwrap();
    assert!(export(&empty).rules.iter().eq([&SavedRule::Ruling(Ruling::Parcel(adas))]));
}

#[test]
fn a_file_that_may_have_been_salvaged_deletes_nothing_older_than_its_newest_object() {
    let (mut stage, client) = edited(async |client| {
        client.create(JUNK, at(25), b"").await.unwrap();
    });
    stage.run("export world.jsonl").unwrap();
    stage.runtime.block_on(client.create(ObjectId(4), at(25), b"")).unwrap();
    let path = stage.folder.path().join("world.jsonl");
    let whole = fs::read_to_string(&path).unwrap();
    let lines = Vec::from_iter(whole.lines());
    // The first is as 0.3.0 salvaged a log that had lost the rack.
    for (header, left) in [(r#"{"format":4}"#, &[1, 2, 3][..]), (lines[0], &[3])] {
        let header = header.replace(r#""objects":3"#, r#""objects":1"#);
        fs::write(&path, [&header, lines[3]].join("\n")).unwrap();
        stage.run(REPLACE).unwrap();
        assert_eq!(Vec::from_iter(export(&stage).items.into_keys().map(|it| it.0)), left);
    }
}

fn plans_in(folder: PathBuf) -> usize {
    let files = folder.read_dir().into_iter().flatten();
    files
        .filter(|it| {
            it.as_ref().unwrap().path().extension().is_some_and(|it| it == "rollback-plan")
        })
        .count()
}

/// Deletes the rack and its sword to put them back, unless a run has done that.
async fn delete_as_a_rollback(client: &Client) {
    let items = Export::take(client, |_| ()).await.unwrap().load().unwrap().items;
    let stakes = items.iter().map(|(&id, it)| (id, Stake::of(&it.object, it.life))).collect();
    let proviso = Proviso::Untraded { stakes, likeness: None, owed: items.into_keys().collect() };
    let deletion = Change { id: RACK, edit: Edit::DeleteInArea(PLOT), expected: None };
    _ = client.write_with(deletion, proviso).await;
}

/// The rack has been hidden on layer 7, so it passes that filter only as it is in the world.
fn check_a_repeat_finishes_the_plan(is_piped: bool) {
    let (mut stage, client) = edited(async |client| hide(client, RACK.0).await);
    let (folder, url) = (stage.folder.path().to_owned(), stage.cluster.urls()[0].clone());
    let command = |layer| {
        let mut command = Command::new(MERIDIAN);
        let words = if is_piped { REPLACE.replace("world.jsonl", "-") } else { REPLACE.to_owned() };
        command.args(words.split(' ')).args(["--layer", layer, "--server", &url]);
        command.current_dir(&folder).env("XDG_STATE_HOME", folder.join("state"));
        command.stdin(File::open(folder.join("world.jsonl")).unwrap());
        command
    };
    let shelf = if is_piped { folder.join("state/meridian") } else { folder.clone() };
    // A run is killed once it has saved its plan. It may have ended by then, on a busy machine.
    eventually("an interrupted run", || {
        stage.runtime.block_on(hide(&client, RACK.0));
        let mut run = command("7").stdout(Stdio::null()).spawn().unwrap();
        while plans_in(shelf.clone()) == 0 && run.try_wait().unwrap().is_none() {
            std::thread::yield_now();
        }
        run.kill().and_then(|()| run.wait()).unwrap();
        plans_in(shelf.clone()) == 1
    });
    // However far it got, its deletions are now made.
    stage.runtime.block_on(async {
        delete_as_a_rollback(&client).await;
        client.create(JUNK, at(25), b"").await.unwrap();
        hide(&client, JUNK.0).await;
    });

    let said = output_of(&mut command("8")).unwrap();
    assert_says(&said, "unfinished plan of a rollback for another file, area or filter");
    assert_says(&said, "missing, but don't pass the filter, and are left alone: 1, 2");
    let mut other = Stage::new(1);
    let words = format!("{REPLACE} --layer 7")
        .replace("world.jsonl", &folder.join("world.jsonl").display().to_string());
    let env = vec![("XDG_STATE_HOME".to_owned(), folder.join("state").display().to_string())];
    assert_says(
        &other.run_with(env, &words).unwrap(),
        "unfinished plan of a rollback for the world at",
    );
    assert_eq!(export(&other).items.len(), 0);

    assert_says(&output_of(&mut command("7")).unwrap(), "what is left of the interrupted plan");
    let layers = export(&stage).items.into_values().map(|it| (it.object.id, it.layer.0));
    assert_eq!(Vec::from_iter(layers), [(RACK, 0), (SWORD, 0), (JUNK, 7)]);
    assert_eq!(plans_in(shelf), 0);
    assert_says(
        &stage.run(&format!("{REPLACE} --layer 7")).unwrap(),
        "delete 3: at 25000,20000 on layer 7",
    );
}

#[test]
fn only_the_same_command_for_the_same_world_finishes_an_interrupted_plan() {
    check_a_repeat_finishes_the_plan(false);
}

#[test]
fn the_plan_for_a_piped_file_is_kept_in_the_users_folder() {
    check_a_repeat_finishes_the_plan(true);
}

/// Otherwise a repeat that first hears from other servers would take the plan for another world's.
#[test]
fn a_plan_names_all_of_its_worlds_servers_and_not_only_those_that_were_just_heard() {
    let mut stage = Stage::new(3);
    stage.settle();
    let (urls, folder) = (stage.cluster.urls(), stage.folder.path().to_owned());
    stage.run("export world.jsonl").unwrap();
    stage.cluster.kill(2);
    let (client, mut plan) = (stage.connect(), String::new());
    eventually("a saved plan", || {
        _ = stage.runtime.block_on(client.create(JUNK, at(25), b""));
        let mut command = Command::new(MERIDIAN);
        command.args(REPLACE.split(' ')).current_dir(&folder).stdout(Stdio::null());
        command.env("MERIDIAN_DIRECTORY", stage.cluster.directory().address());
        let mut run = command.spawn().unwrap();
        while plans_in(folder.clone()) == 0 && run.try_wait().unwrap().is_none() {
            std::thread::yield_now();
        }
        run.kill().and_then(|()| run.wait()).unwrap();
        let paths = folder.read_dir().unwrap().map(|it| it.unwrap().path());
        let saved = paths.filter(|it| it.extension().is_some_and(|it| it == "rollback-plan"));
        plan.extend(saved.map(|it| fs::read_to_string(it).unwrap()));
        !plan.is_empty()
    });
    urls.iter().for_each(|url| assert_says(&plan, url));
}

#[test]
fn a_rollback_that_cannot_save_its_plan_changes_nothing() {
    let (stage, client) = edited(async |client| hide(client, RACK.0).await);
    let (before, file) =
        (stage.runtime.block_on(states(&client)), stage.folder.path().join("world.jsonl"));
    let mut command = Command::new(MERIDIAN);
    command
        .args(REPLACE.replace("world.jsonl", "-").split(' '))
        .args(["--server", &stage.cluster.urls()[0]]);
    command.env("XDG_STATE_HOME", &file).stdin(File::open(&file).unwrap());
    assert_says(&output_of(&mut command).unwrap_err(), "can't save the plan");
    assert_eq!(stage.runtime.block_on(states(&client)), before);
}
