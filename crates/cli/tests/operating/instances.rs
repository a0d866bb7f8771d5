//! Pins and parcels on one layer, in exports, imports and salvage.

use meridian_backup::{Backup, Export, Import};
use meridian_client::Client;
use meridian_launcher::DirectoryPlan;
use meridian_world::{Area, Layer, ObjectId, Ruling, SavedRule};

use crate::{
    one_area::{at, states},
    stage::{Stage, TOWN, Traffic},
    stored_rules::{export, salvage},
};

/// Ada is logged in, and Bob is not.
const ADA: ObjectId = ObjectId(71_000);
const BOB: ObjectId = ObjectId(72_000);
const PLOT: Area = Area { min: [0, 0], max: [9000, 9000] };

/// Returns Ada's client.
fn build_homes(stage: &Stage) -> Client {
    let service = stage.connect();
    stage.runtime.block_on(async {
        let ada = Client::log_in(stage.config(), ADA, at(10), b"").await.unwrap();
        for (id, name, layer) in [(ADA, "ada", Layer(7)), (BOB, "bob", Layer(8))] {
            service.pin(id, layer).await.unwrap();
            service.set_parcel_on(layer, PLOT, &[name]).await.unwrap();
        }
        ada
    })
}

/// The layers of the parcels, and then those of the pins.
fn layers_in(backup: &Backup) -> Vec<u32> {
    let layer = |rule: &SavedRule| match rule {
        SavedRule::Ruling(Ruling::Parcel(it)) => it.only_layer,
        SavedRule::Pin(_, layer) => Some(*layer),
        _ => None,
    };
    backup.rules.iter().filter_map(layer).map(|it| it.0).collect()
}

#[test]
fn a_file_and_a_salvage_have_them() {
    let (mut old, mut new) = (Stage::new(1), Stage::new(1));
    let _ada = build_homes(&old);
    let file = old.folder.path().join("world.jsonl").display().to_string();
    old.run(&format!("export {file}")).unwrap();
    for _twice in 0..2 {
        new.run(&format!("import {file}")).unwrap();
        assert_eq!(layers_in(&export(&new)), [7, 8, 7, 8]);
    }
    assert_eq!(layers_in(&salvage(&mut old, 0)), [7, 8, 7, 8]);
}

#[test]
fn an_import_undoes_no_pin_that_is_made_or_ended_while_it_runs() {
    let (old, new) = (Stage::new(1), Stage::new(1));
    let (_ada, service) = (build_homes(&old), new.connect());
    let file = old.runtime.block_on(Export::take(&old.connect(), |_| ())).unwrap();
    new.runtime.block_on(async {
        let import = Import::plan(&service, &file).await.unwrap();
        service.pin(ADA, Layer(9)).await.unwrap();
        service.pin(BOB, Layer::PUBLIC).await.unwrap();
        import.carry_out(&service, |_| ()).await.unwrap();
    });
    assert_eq!(layers_in(&export(&new)), [7, 8, 9]);
}

#[test]
fn a_world_grows_by_an_export_and_an_import_as_the_guide_says() {
    let guide = include_str!("../../../../docs/operating/backups.md");
    let recipe = guide.split("## ").find(|it| it.starts_with("Growing the land")).unwrap();
    let commands = Vec::from_iter(recipe.lines().filter_map(|it| it.strip_prefix("    meridian ")));
    // The launcher does as the second does.
    let [export_it, _create, import_it] = commands[..] else { panic!("{commands:?}") };
    let mut old = Stage::new(1);
    let _ada = build_homes(&old);
    Traffic::start(&old).stop(&old);
    old.run(export_it).unwrap();

    let larger = TOWN.replace("[3, 3]", "[5, 4]");
    let mut new = Stage::of(&larger, DirectoryPlan::Embedded { port: None }, 1);
    let [from, to] = [&old, &new].map(|it| it.folder.path().join("world.jsonl"));
    std::fs::copy(from, to).unwrap();
    new.run(import_it).unwrap();
    let [mut then, now] = [&old, &new].map(|it| it.runtime.block_on(states(&it.connect())));
    then.retain(|it| it.0 != ADA.0);
    assert_eq!((then, layers_in(&export(&old))), (now, layers_in(&export(&new))));
    new.runtime.block_on(new.connect().move_to(ObjectId(1), at(450).place)).unwrap();
}
