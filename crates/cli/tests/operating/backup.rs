//! Export and import.

use std::{fs, os::unix::fs::PermissionsExt, path::Path, process::Command};

use meridian_backup::Backup;
use meridian_client::Client;
use meridian_world::{Access, Layer, ObjectId, Version};

use crate::stage::{MERIDIAN, Stage, Traffic, assert_says, output_of};

#[test]
fn an_export_has_each_object_once_and_fresh_though_all_are_crossing_borders() {
    let stage = Stage::new(3);
    let (traffic, client) = (Traffic::start(&stage), stage.connect());
    for _ in 0..10 {
        let newest = stage.runtime.block_on(client.read(ObjectId(1))).unwrap().version;
        let backup = stage.runtime.block_on(meridian_backup::export(&client, |_| ())).unwrap();
        assert!(backup.items.keys().map(|id| id.0).eq(Traffic::IDS));
        for (&id, item) in &backup.items {
            // All the objects reach one version before any of them gets the next.
            assert!(item.object.version.next() >= newest);
            assert_eq!(item.object.pose, Traffic::pose(id, item.object.version));
        }
    }
    traffic.stop(&stage);
}

#[test]
fn a_backup_restores_in_a_new_world_and_a_bad_file_loads_nothing() {
    let mut old = Stage::new(1);
    let version = Traffic::start(&old).stop(&old);
    let (avatar, pose) = (ObjectId(500), Traffic::pose(ObjectId(500), Version(1)));
    let _viewer = old.runtime.block_on(Client::log_in(old.config(), avatar, pose, b"")).unwrap();
    assert_says(&old.run("export world.jsonl").unwrap(), "101 objects");
    assert_says(&old.run("object 7").unwrap(), &format!("version   {version}"));
    let file = fs::read_to_string(old.folder.path().join("world.jsonl")).unwrap();

    let mut new = Stage::new(3);
    let mut import = |text: String| {
        fs::write(new.folder.path().join("world.jsonl"), text).unwrap();
        new.run("import world.jsonl")
    };
    assert_says(&import(file.replace(r#""id":90,"#, r#""id":0,"#)).unwrap_err(), "line 91");
    assert_says(
        &import(file.clone()).unwrap(),
        "Created 100 objects. 0 were there already; 1 avatars",
    );
    assert_says(&import(file.clone()).unwrap(), "Created 0 objects. 100 were there already");
    let clash = file.replace(r#""id":1,"#, r#""id":777,"#).replace("50000", "40000");
    assert_says(&import(clash).unwrap_err(), "another object with the id 2");
    assert_says(&new.run("object 777").unwrap_err(), "no object has this id");

    let client = new.connect();
    let restored = new.runtime.block_on(meridian_backup::export(&client, |_| ())).unwrap();
    let original = Backup::read(file.as_bytes(), &client.world().land).unwrap();
    let states = |backup: Backup| {
        let objects = backup.items.into_values().filter(|item| !item.is_avatar);
        Vec::from_iter(objects.map(|it| (it.object.id, it.object.pose, it.object.data)))
    };
    assert_eq!(states(restored), states(original));
}

#[test]
fn layers_offers_and_revocations_survive_an_export_and_an_import() {
    let (mut old, mut new) = (Stage::new(1), Stage::new(1));
    let [cup, ada, bob, camera] = [1, 2, 3, 4].map(ObjectId);
    let (pose, service) = (Traffic::pose(cup, Version(1)), old.connect());
    let _viewers = old.runtime.block_on(async {
        let viewers = [
            Client::log_in(old.config(), ada, pose, b"").await,
            Client::camera(old.config(), camera, pose.place).await,
        ];
        service.create(cup, pose, b"").await.unwrap();
        service.set_layer(cup, Layer(7)).await.unwrap();
        service.set_control(cup, Some(ada), true).await.unwrap();
        for avatar in [ada, bob] {
            service.set_access(avatar, Access::Revoke(Layer(7))).await.unwrap();
        }
        viewers.map(Result::unwrap)
    });
    assert_says(&old.run("object 1").unwrap(), "layer     7\ncontrol   avatar 2 since version 3");
    old.run("export world.jsonl").unwrap();
    let [from, to] = [&old, &new].map(|stage| stage.folder.path().join("world.jsonl"));
    fs::copy(from, to).unwrap();
    assert_says(&new.run("import world.jsonl").unwrap(), "Created 1 objects");
    assert_says(&new.run("import world.jsonl").unwrap(), "1 were there already");

    assert_says(
        &new.run("object 1").unwrap(),
        "layer     7\ncontrol   nobody since version 1, claimable",
    );
    let restored = new.runtime.block_on(meridian_backup::export(&new.connect(), |_| ())).unwrap();
    assert_eq!(
        restored.revoked,
        [ada, bob].map(|id| (id, [Layer(7)].into_iter().collect())).into()
    );
}

#[test]
fn an_export_has_the_revocations_of_avatars_that_never_stop_crossing_borders() {
    let mut stage = Stage::new(3);
    let (service, avatars) = (stage.connect(), (1..=16).map(ObjectId));
    for avatar in avatars.clone() {
        let log_in = Client::log_in(stage.config(), avatar, Traffic::pose(avatar, Version(0)), b"");
        let client = stage.runtime.block_on(log_in).unwrap();
        stage.runtime.block_on(service.set_access(avatar, Access::Revoke(Layer(7)))).unwrap();
        stage.runtime.spawn(async move {
            for turn in (1..).map(Version) {
                _ = client.move_to(avatar, Traffic::pose(avatar, turn).place).await;
            }
        });
    }
    for _ in 0..10 {
        stage.run("export world.jsonl").unwrap();
        let file = fs::read(stage.folder.path().join("world.jsonl")).unwrap();
        let backup = Backup::read(&file[..], &service.world().land).unwrap();
        assert_eq!(Vec::from_iter(backup.revoked.into_keys()), Vec::from_iter(avatars.clone()));
    }

    let logged_out = ObjectId(99);
    stage.runtime.block_on(service.set_access(logged_out, Access::Revoke(Layer(8)))).unwrap();
    let revoked = stage.runtime.block_on(service.revocations(logged_out));
    assert_eq!(revoked, Ok([Layer(8)].into_iter().collect()));
}

#[test]
fn an_export_to_a_pipe_is_nothing_but_the_backup() {
    let mut stage = Stage::new(1);
    Traffic::start(&stage).stop(&stage);
    let mut export = Command::new(MERIDIAN);
    export.env("MERIDIAN_DIRECTORY", stage.cluster.directory().address());
    let piped = export.args(["export", "/dev/stdout"]).output().unwrap().stdout;
    let backup = Backup::read(&piped[..], &stage.connect().world().land).unwrap();
    assert!(backup.items.keys().map(|id| id.0).eq(Traffic::IDS));
}

/// Runs a line of shell in which `$0` is the program.
fn shell(stage: &mut Stage, line: &str) -> Result<String, String> {
    let mut shell = Command::new("sh");
    shell.env("MERIDIAN_DIRECTORY", stage.cluster.directory().address());
    output_of(shell.args(["-c", line, MERIDIAN]).current_dir(stage.folder.path()))
}

#[test]
fn only_their_owner_can_read_the_files_that_export_and_salvage_write() {
    let mut stage = Stage::new(1);
    shell(&mut stage, "umask 022; $0 export world.jsonl").unwrap();
    stage.stop(0);
    let data = stage.cluster.data_dir(0).display().to_string();
    shell(&mut stage, &format!("umask 022; $0 salvage --all {data} saved.jsonl")).unwrap();
    for name in ["world.jsonl", "saved.jsonl"] {
        let mode = fs::metadata(stage.folder.path().join(name)).unwrap().permissions().mode();
        assert_eq!(format!("{name} {:o}", mode & 0o777), format!("{name} 600"));
    }
}

#[test]
fn an_export_of_format_1_imports_whole_and_a_failed_export_replaces_no_file() {
    let mut stage = Stage::new(1);
    let old = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/operating/format7/recovered/objects.jsonl");
    let (old, file) = (fs::read(old).unwrap(), stage.folder.path().join("world.jsonl"));
    fs::write(&file, &old).unwrap();
    shell(&mut stage, "sort -r world.jsonl | $0 import -").unwrap();

    let full_disk = shell(&mut stage, "ulimit -f 1; $0 export world.jsonl");
    assert_says(&full_disk.unwrap_err(), "can't write world.jsonl");
    assert_eq!(fs::read(&file).unwrap(), old);

    shell(&mut stage, "$0 export - > world.jsonl").unwrap();
    let land = stage.connect().world().land;
    let [old, new] =
        [old, fs::read(&file).unwrap()].map(|it| Backup::read(&it[..], &land).unwrap());
    assert_eq!(new.revoked, old.revoked);
    let wanted = Vec::from_iter(old.items.values().filter(|item| !item.is_avatar));
    assert_eq!(new.items.len(), wanted.len());
    for (found, wanted) in new.items.values().zip(wanted) {
        let mut data = wanted.object.data.clone();
        if data.parent().is_some_and(|parent| old.items[&parent].is_avatar) {
            data.edit_extras(|extras| (extras.parent, extras.layer) = (None, wanted.layer));
        }
        assert_eq!((found.object.id, &found.object.data), (wanted.object.id, &data));
        assert_eq!((found.world, found.layer), (wanted.world, wanted.layer));
    }
}
