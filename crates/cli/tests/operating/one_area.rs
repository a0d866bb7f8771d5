//! Putting one area back from a backup, while the world runs.

use std::time::Duration;

use meridian_backup::{Baseline, Doubt, Export, Rollback, RolledBack, Scope, Target};
use meridian_client::Client;
use meridian_world::{Area, Data, ObjectId, Offset, Patch, Place, Pose, Version};

use crate::stage::{Stage, assert_says};

const PLOT: &str = "--area 10000,10000,30000,30000";

pub fn at(x_m: u32) -> Pose {
    Pose { place: Place::new(1000 * x_m, 20_000, 0), size_mm: 1000, ..Pose::default() }
}

pub async fn states(client: &Client) -> Vec<(u64, Pose, Data)> {
    let items = meridian_backup::export(client, |_| ()).await.unwrap().items.into_values();
    items.map(|it| (it.object.id.0, it.object.pose, it.object.data)).collect()
}

/// Plans a rollback with no filter.
pub async fn plan(client: &Client, export: &Export, area: Area) -> Rollback {
    let target = Target::new(export, area, Scope::default(), &client.world().land).await.unwrap();
    target.plan(Baseline::read(client).await.unwrap(), None).await.unwrap()
}

/// What it returns as spared includes what the plan spares.
pub async fn carry_out(rollback: Rollback, client: &Client) -> RolledBack {
    let spared = rollback.plan().spared.clone();
    let mut done = rollback.carry_out(client, |_| ()).await.unwrap();
    done.spared.extend(spared);
    done
}

pub fn left(done: &RolledBack) -> Vec<(u64, Doubt)> {
    done.spared.iter().map(|(id, &doubt)| (id.0, doubt)).collect()
}

#[test]
fn a_griefed_plot_is_put_back_and_nothing_else_changes() {
    let [house, porch, bell, chair, tree, lamp, vase, shed, junk, nail, thief] =
        [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11].map(ObjectId);
    let far_out = Pose { place: Offset::new(15_000, 0, 0).into(), ..at(0) };
    let mut stage = Stage::new(1);
    let client = stage.connect();
    let _thief =
        stage.runtime.block_on(Client::log_in(stage.config(), thief, at(25), b"")).unwrap();
    let mut expected = stage.runtime.block_on(async {
        for (id, x_m) in [(house, 20), (chair, 21), (tree, 22), (lamp, 23), (vase, 24), (shed, 50)]
        {
            client.create(id, at(x_m), b"").await.unwrap();
        }
        client.create_child(porch, house, far_out, b"").await.unwrap();
        client.create_child(bell, porch, far_out, b"").await.unwrap();
        states(&client).await
    });
    stage.run("export world.jsonl").unwrap();
    assert_says(&stage.run(&format!("export plot.jsonl {PLOT}")).unwrap(), "7 objects");

    stage.runtime.block_on(async {
        client.move_to(house, at(11).place).await.unwrap();
        client.delete(chair).await.unwrap();
        client.update(lamp, Patch::attach(thief)).await.unwrap();
        client.create(junk, at(29), b"").await.unwrap();
        client.create_child(nail, junk, far_out, b"").await.unwrap();
        client.move_to(shed, at(60).place).await.unwrap();
        client.delete(vase).await.unwrap();
        client.create(vase, at(70), b"a boat").await.unwrap();
    });
    (expected[6].1, expected[6].2, expected[7].1) = (at(70), b"a boat"[..].into(), at(60));

    for (flags, complaint) in [
        ("--replace", "--area"),
        ("--replace --area 0,0,90000,90000", "only the area"),
        ("--replace --area 5,5,1,1", "lowest corner first"),
        ("--area 900000000,0,900000001,1", "off the land"),
        ("--replace --area 1,2,3", "four whole numbers"),
    ] {
        assert_says(&stage.run(&format!("import plot.jsonl {flags}")).unwrap_err(), complaint);
    }
    for (file, deleted) in [("plot", 6), ("world", 0)] {
        let report = stage.run(&format!("import {file}.jsonl {PLOT} --replace")).unwrap();
        assert_says(&report, &format!("Deleted {deleted} objects"));
        assert_says(&report, "left alone: 7");
        assert_eq!(stage.runtime.block_on(states(&client)), expected);
    }
    assert_eq!(stage.runtime.block_on(client.read(tree)).unwrap().version, Version(1));
}

#[test]
fn what_passes_through_or_leaves_meanwhile_is_not_deleted() {
    let [bus, cart, wheel, cup, junk, nail, vase, driver] = [1, 2, 3, 4, 5, 6, 7, 8].map(ObjectId);
    let area = Area { min: [10_000; 2], max: [30_000; 2] };
    let beside = Pose { place: Offset::new(1000, 0, 0).into(), ..at(0) };
    let stage = Stage::new(1);
    let client = stage.connect();
    stage.runtime.block_on(async {
        let _driver = Client::log_in(stage.config(), driver, at(25), b"").await.unwrap();
        client.create(vase, at(20), b"").await.unwrap();
        let export = Export::take(&client, |_| ()).await.unwrap();
        for id in [bus, cart, cup, junk] {
            client.create(id, at(25), b"").await.unwrap();
        }
        client.create_child(wheel, cart, beside, b"").await.unwrap();
        client.create_child(nail, junk, beside, b"").await.unwrap();
        client.update(driver, Patch::attach(bus)).await.unwrap();
        client.move_to(vase, at(21).place).await.unwrap();

        let replacement = plan(&client, &export, area).await;
        client.move_to(cart, at(40).place).await.unwrap();
        client.update(cup, Patch::attach(driver)).await.unwrap();
        client.move_to(junk, at(26).place).await.unwrap();
        client.delete(vase).await.unwrap();
        client.create(vase, at(70), b"a boat").await.unwrap();
        let mut expected = states(&client).await;
        expected.retain(|(id, ..)| ![junk.0, nail.0].contains(id));

        let done = carry_out(replacement, &client).await;
        assert_eq!(states(&client).await, expected);
        let overtaken = [cart, wheel, cup, vase].map(|id| (id.0, Doubt::Overtaken));
        assert_eq!(
            (done.deleted, left(&done)),
            (2, [&[(bus.0, Doubt::Ridden)][..], &overtaken].concat())
        );
    });
}

#[test]
fn nor_is_what_never_stands_still_and_leaves_at_any_moment() {
    const STEPS: u64 = 150;
    let area = Area { min: [10_000; 2], max: [30_000; 2] };
    let stage = Stage::new(1);
    let client = stage.connect();
    stage.runtime.block_on(async {
        let export = Export::take(&client, |_| ()).await.unwrap();
        let carts = (1..=STEPS).map(ObjectId);
        for created in Vec::from_iter(carts.clone().map(|id| client.create(id, at(20), b""))) {
            created.await.unwrap();
        }
        let replacement = plan(&client, &export, area).await;

        // One leaves at each step, and all that remain are shaken.
        let drive = async {
            let mut departures = Vec::new();
            for leaver in carts.clone() {
                departures.push((leaver.0, client.move_to(leaver, at(40).place)));
                for id in carts.clone().filter(|&id| id > leaver) {
                    drop(client.move_to(id, at(21).place));
                }
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            departures
        };
        let (departures, done) = tokio::join!(drive, replacement.carry_out(&client, |_| ()));
        done.unwrap();
        let mut escaped = Vec::new();
        for (id, answer) in departures {
            escaped.extend(answer.await.ok().map(|_| id));
        }
        assert_eq!(Vec::from_iter(states(&client).await.into_iter().map(|it| it.0)), escaped);
    });
}

#[test]
fn files_that_name_no_lives_fetch_only_what_was_imported_from_the_same_line() {
    let (mut stage, [chest, chair]) = (Stage::new(1), [7, 8].map(ObjectId));
    let client = stage.connect();
    // In between, the chest was deleted, and another was made with its id.
    for (name, version, x) in [("early", 1, 20_000), ("late", 3, 70_000)] {
        let lines = format!(
            r#"{{"format":2}}
            {{"id":7,"version":{version},"place":[{x},0,0],"size_mm":9}}
            {{"id":8,"version":4,"place":[20000,0,0],"size_mm":9}}"#
        );
        std::fs::write(stage.folder.path().join(name), lines).unwrap();
    }
    stage.run("import late").unwrap();
    stage.runtime.block_on(client.move_to(chair, at(70).place)).unwrap();
    let said = stage.run("import early --area 0,0,30000,30000 --replace").unwrap();
    let x_of = |id| stage.runtime.block_on(client.read(id)).unwrap().pose.place.x;
    assert_eq!([chest, chair].map(x_of), [70_000, 20_000]);
    assert_says(&said, "may be its own or others that look the same, and are left alone: 7\n");
}

#[test]
fn a_salvaged_file_deletes_nothing_in_the_regions_that_its_folder_never_held() {
    let mut stage = Stage::new(5);
    let (client, map) = (stage.connect(), stage.cluster.map().unwrap());
    let land = map.world.land;
    let is_held = |region| map.servers_of(region).contains(&meridian_world::ServerId(0));
    stage.cluster.kill(0);
    let data = stage.cluster.data_dir(0).display().to_string();
    stage.run(&format!("salvage --all {data} sound.jsonl")).unwrap();
    for (id, held) in [(ObjectId(1), false), (ObjectId(2), true)] {
        let region = land.regions().find(|&it| is_held(it) == held).unwrap();
        let Area { min: [x, y], max: [far_x, far_y] } = land.area_of(region);
        let pose = Pose { place: Place::new(x, y, 0), ..at(0) };
        stage.runtime.block_on(client.create(id, pose, b"")).unwrap();
        let said =
            stage.run(&format!("import sound.jsonl --replace --area {x},{y},{far_x},{far_y}"));
        assert_eq!(stage.runtime.block_on(client.read(id)).is_err(), held, "{said:?}");
        assert_eq!(said.is_err_and(|it| it.contains(&format!("lacks region {region}"))), !held);
    }
}
