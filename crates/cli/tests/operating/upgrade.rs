//! Opening a world that an earlier release wrote.

use std::{fs, path::Path, process::Command};

use meridian_backup::Backup;
use meridian_launcher::{ClusterPlan, LocalCluster};
use meridian_world::{ObjectId, Version, World};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::stage::{MERIDIAN, Stage, Traffic, output_of};

#[test]
fn a_world_in_format_1_opens_with_nothing_lost_and_goes_on() {
    check(1);
}

#[test]
fn a_world_in_format_2_opens_with_nothing_lost_and_goes_on() {
    check(2);
}

fn check(format: u32) {
    let fixture =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/operating/format{format}"));
    let read = |name| fs::read_to_string(fixture.join(name)).unwrap();
    let (folder, world) = (TempDir::new().unwrap(), World::from_toml(&read("world.toml")).unwrap());
    let mut unpack = Command::new("tar");
    output_of(unpack.arg("-xzmf").arg(fixture.join("data.tar.gz")).current_dir(&folder)).unwrap();
    let mut expected = Backup::read(read("objects.jsonl").as_bytes(), &world.land).unwrap();
    // The old release gave a child of a public root its own layer, where it is now given the root's.
    let objects = Vec::from_iter(expected.items.values().map(|it| it.object.clone()));
    let mut regrouped = Backup::default();
    regrouped.add_groups(&objects, &world.land);
    for (id, item) in expected.items.iter_mut().filter(|it| it.1.object.data.parent().is_some()) {
        item.layer = regrouped.items[id].layer;
    }
    let cluster = LocalCluster::start(ClusterPlan::new(MERIDIAN, folder.path(), world, 3)).unwrap();
    let mut stage = Stage { cluster, folder, runtime: Runtime::new().unwrap() };
    let export = |stage: &Stage| {
        let client = stage.connect();
        stage.runtime.block_on(meridian_backup::export(&client, |_| ())).unwrap().items
    };
    assert_eq!(export(&stage), expected.items);

    // Each object is found, and can be handed off. A deleted id goes on from its last version.
    let client = stage.connect();
    let pose = Traffic::pose(ObjectId(9), Version(0));
    for (&id, item) in expected.items.iter().filter(|(_, it)| it.object.data.parent().is_none()) {
        let moved = stage.runtime.block_on(client.move_to(id, pose.place));
        assert_eq!(moved, Ok(item.object.version.next()));
    }
    for line in read("deleted.txt").lines() {
        let (id, version) = line.split_once(' ').unwrap();
        let created =
            stage.runtime.block_on(client.create(ObjectId(id.parse().unwrap()), pose, b""));
        assert_eq!(created, Ok(Version(version.parse().unwrap()).next()));
    }

    // The logs now have entries of both formats.
    let before = export(&stage);
    (0..3).for_each(|server| stage.cluster.kill(server));
    (0..3).for_each(|server| stage.cluster.restart(server).unwrap());
    stage.cluster.wait_until_ready().unwrap();
    assert_eq!(export(&stage), before);
    let label = fs::read_to_string(stage.cluster.data_dir(0).join("identity.toml")).unwrap();
    assert!(
        !label.contains(&format!("format = {format}\n")),
        "the old release would open this folder"
    );
}
