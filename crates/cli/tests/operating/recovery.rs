//! Forced recovery, and the power cut that calls for it.

use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use meridian_client::{Client, Error};
use meridian_launcher::{DirectoryPlan, Port};
use meridian_world::{Land, ObjectId, Offset, Place, Pose, Refusal, RegionId, Version};

use crate::{
    durability::Fsyncs,
    stage::{Stage, Traffic, assert_says, eventually},
};

/// Only a request that is never answered takes this long.
const PATIENCE: Duration = Duration::from_secs(60);

fn pose_in(land: Land, region: RegionId) -> Pose {
    let [x, y] = land.area_of(region).min;
    Pose { place: Place::new(x, y, 0), size_mm: 100, ..Pose::default() }
}

/// How many changes lie behind a version. A recovery raises only its upper half.
fn changes_in(version: Version) -> u64 {
    version.0 % (1 << 32)
}

#[track_caller]
fn answer<T>(stage: &Stage, request: impl Future<Output = T>) -> T {
    let patiently = async { tokio::time::timeout(PATIENCE, request).await };
    stage.runtime.block_on(patiently).expect("a request was never answered")
}

fn holders(stage: &Stage, client: &Client, id: ObjectId) -> Vec<RegionId> {
    let holds = |&region: &RegionId| {
        answer(stage, client.scan(region)).unwrap().owned.iter().any(|object| object.id == id)
    };
    client.world().land.regions().filter(holds).collect()
}

/// Waits until the running servers offer a copy of every stopped region, and returns the preview.
pub fn preview(stage: &mut Stage) -> String {
    let mut said = String::new();
    eventually("a copy of each stopped region", || {
        said = stage.run("recover").unwrap_err();
        said.contains("has its log") && !said.contains("no running server")
    });
    said
}

#[test]
fn after_recovery_from_a_copy_that_missed_a_handoff_each_id_is_in_one_place_and_moves_again() {
    let mut stage = Stage::new(6);
    stage.settle();
    let map = stage.cluster.map().unwrap();
    let (land, source) = (map.world.land, RegionId(4));
    let servers = map.servers_of(source);
    let shared = |region| map.servers_of(region).iter().filter(|id| servers.contains(id)).count();
    let target = land.regions().find(|&region| shared(region) < 2).unwrap();
    let [first, second, laggard] = [0, 1, 2].map(|rank| servers[rank].0 as usize);
    let mut ids = (1..).map(ObjectId).filter(|&id| land.home_of(id) == target);
    let [moved, untouched, changed, unsaved] = [(); 4].map(|()| ids.next().unwrap());
    let forgotten_by_its_home = (1..).map(ObjectId).find(|&id| land.home_of(id) == source).unwrap();
    let [in_source, in_target] = [source, target].map(|region| pose_in(land, region));

    let client = stage.connect();
    for id in [moved, untouched, changed] {
        answer(&stage, client.create(id, in_source, b"")).unwrap();
        answer(&stage, client.read(id)).unwrap();
    }
    // The laggard must have saved all that, and this makes its disk one of only two.
    stage.cluster.kill(second);
    answer(&stage, client.move_to(changed, in_source.place)).unwrap();
    stage.cluster.restart(second).unwrap();
    stage.settle();

    stage.cluster.kill(laggard);
    answer(&stage, client.move_to(moved, in_target.place)).unwrap();
    answer(&stage, client.create(forgotten_by_its_home, in_target, b"")).unwrap();
    answer(&stage, client.create(unsaved, in_source, b"")).unwrap();
    let lost_version = answer(&stage, client.move_to(changed, in_source.place)).unwrap();
    for id in [moved, forgotten_by_its_home, unsaved] {
        answer(&stage, client.read(id)).unwrap();
    }
    // An owner says at once that it has a record, and this gives its word time to be saved.
    eventually("the handoffs to be confirmed", || {
        [source, target]
            .iter()
            .all(|&it| answer(&stage, client.scan(it)).unwrap().departed.is_empty())
    });
    stage.destroy(first);
    stage.destroy(second);
    stage.cluster.restart(laggard).unwrap();

    let warned = preview(&mut stage);
    let said = stage.run("recover --accept-loss").unwrap();
    let client = stage.connect();
    answer(&stage, client.move_to(untouched, in_target.place)).unwrap();
    assert_eq!(answer(&stage, client.read(untouched)).unwrap().pose, in_target);
    for id in [moved, untouched, forgotten_by_its_home] {
        assert_eq!(holders(&stage, &client, id), [target], "object {id}");
    }
    let again = answer(&stage, client.create(forgotten_by_its_home, in_source, b""));
    assert_eq!(again, Err(Refusal::DuplicateId.into()));
    let restored = answer(&stage, client.read(changed)).unwrap().version;
    assert!(restored > lost_version);
    assert_eq!(changes_in(restored), lost_version.0 - 1);
    assert_eq!(answer(&stage, client.read(unsaved)), Err(Error::Refused(Refusal::UnknownId)));
    assert_says(&stage.run("export world.jsonl").unwrap(), "Exported 4 objects");
    assert!(answer(&stage, client.create(unsaved, in_source, b"")).unwrap() > Version(1));

    assert_says(&warned, "CAN LOSE acknowledged changes");
    assert_says(&said, &format!("Gone (1): {unsaved}\n"));
    assert_says(
        &said,
        &format!("Restored from a copy that may be old (2): {untouched} {changed}\n"),
    );
    assert_says(&said, &format!("dropped, with nothing lost (1): {moved}\n"));
}

#[test]
fn after_a_power_cut_that_one_server_never_returns_from_the_rest_are_ready_and_nothing_is_lost() {
    let mut stage = Stage::new(5);
    stage.settle();
    let version = Traffic::start(&stage).stop(&stage);
    (0..5).for_each(|server| stage.cluster.kill(server));
    (1..5).for_each(|server| stage.cluster.restart(server).unwrap());

    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    for server in 1..5 {
        let ready = format!("{}/ready", stage.cluster.admin_url(server));
        eventually("a survivor to be ready", || agent.get(&ready).call().is_ok());
    }
    assert_says(&stage.run("status").unwrap(), "regions stopped");
    // While only one of a region's two survivors has been heard, it would say otherwise.
    eventually("the verdict", || preview(&mut stage).contains("Nothing can be lost"));

    assert_says(&stage.run("recover --if-safe").unwrap(), "No object is known to be gone");
    let client = stage.connect();
    for id in Traffic::IDS.map(ObjectId) {
        assert_eq!(changes_in(answer(&stage, client.read(id)).unwrap().version), version.0);
    }

    // The copies that weren't chosen outlive a restart, and can be read while their server is down.
    let keeper = |stage: &Stage| {
        let servers = stage.cluster.status().unwrap().servers.into_iter();
        let mut keepers =
            servers.filter(|it| it.health.as_ref().is_some_and(|it| !it.kept.is_empty()));
        keepers.next().map(|server| server.id.0 as usize)
    };
    eventually("a copy to be set aside", || keeper(&stage).is_some());
    let server = keeper(&stage).unwrap();
    stage.cluster.kill(server);
    let salvage = format!("salvage {} old.jsonl", stage.cluster.data_dir(server).display());
    let fsyncs = Fsyncs::new();
    assert_says(&stage.run_with(fsyncs.env(), &salvage).unwrap(), "Salvaged");
    fsyncs.assert_saved(stage.folder.path(), "old.jsonl");
    let salvaged = std::fs::read_to_string(stage.folder.path().join("old.jsonl")).unwrap();
    assert_says(&salvaged, "\"size_mm\":50000");
    stage.cluster.restart(server).unwrap();
    eventually("it to keep its copies still", || keeper(&stage) == Some(server));

    stage.run("recover --drop-old-copies").unwrap();
    stage.cluster.kill(server);
    assert_says(&stage.run(&salvage).unwrap_err(), "holds no copy that was set aside");
}

#[test]
fn a_recovery_that_would_undo_an_earlier_one_is_not_called_safe() {
    let mut stage = Stage::new(3);
    stage.settle();
    (1..3).for_each(|server| stage.cluster.kill(server));
    preview(&mut stage);
    stage.run("recover --accept-loss").unwrap();
    let (client, id) = (stage.connect(), ObjectId(7));
    answer(&stage, client.create(id, Traffic::pose(id, Version(1)), b"")).unwrap();

    stage.cluster.kill(0);
    (1..3).for_each(|server| stage.cluster.restart(server).unwrap());
    assert_says(&preview(&mut stage), "an earlier forced recovery chose another copy");
    assert_says(&stage.run("recover --if-safe").unwrap_err(), "nothing was changed");
    stage.cluster.restart(0).unwrap();
    stage.settle();
    answer(&stage, stage.connect().read(id)).unwrap();
}

#[test]
fn a_later_recovery_hides_nothing_from_salvage_that_an_earlier_one_has_set_aside() {
    let mut stage = Stage::of(
        "name = 'one'\nregions = [1, 1]\nregion_side_m = 300\nthreshold = 1",
        DirectoryPlan::Embedded { port: None },
        3,
    );
    let (chest, pose) = (ObjectId(7), Pose { size_mm: 9, ..Pose::default() });
    stage.settle();
    answer(&stage, stage.connect().create(chest, pose, b"100")).unwrap();
    for round in 1..3 {
        stage.settle();
        stage.cluster.kill(2);
        let patch = meridian_world::Patch { size_mm: Some(900 + round), ..Default::default() };
        answer(&stage, stage.connect().update(chest, patch)).unwrap();
        (0..2).for_each(|server| stage.cluster.kill(server));
        stage.cluster.restart(2).unwrap();
        preview(&mut stage);
        stage.run("recover --accept-loss").unwrap();
        (0..2).for_each(|server| stage.cluster.restart(server).unwrap());
    }
    stage.settle();
    stage.cluster.kill(0);
    stage.run(&format!("salvage {} old", stage.cluster.data_dir(0).display())).unwrap();
    for (file, size_mm) in [("old", 901), ("old.2", 902)] {
        let text = std::fs::read_to_string(stage.folder.path().join(file)).unwrap();
        assert_says(&text, &format!("\"size_mm\":{size_mm}"));
    }
}

#[test]
fn no_copy_is_chosen_while_its_server_is_cut_off_from_one_that_runs() {
    let mut stage = Stage::new(3);
    stage.settle();
    (0..3).for_each(|server| stage.cluster.kill(server));
    let nowhere = Port::reserve().unwrap();
    for (server, other) in [(0, 1), (1, 0)] {
        stage.cluster.plan_mut(server).args.push(format!("--route={other}={}", nowhere.address()));
        stage.cluster.restart(server).unwrap();
    }
    eventually("an offer from each side", || {
        let servers = stage.cluster.status().unwrap().servers;
        servers[..2].iter().all(|it| it.health.as_ref().is_some_and(|it| !it.stopped.is_empty()))
    });
    let refusal = stage.run("recover --accept-loss").unwrap_err();
    assert_says(&refusal, "can't hear servers that are running");

    stage.cluster.kill(1);
    preview(&mut stage);
    stage.run("recover --accept-loss").unwrap();
}

#[test]
fn a_recovery_that_says_that_nothing_can_be_lost_leaves_the_wheels_on_moving_cars() {
    let mut stage = Stage::new(5);
    stage.settle();
    let (client, cars) = (stage.connect(), || (1..=64).map(ObjectId));
    let wheels = || (0..256).map(|n| (ObjectId(1000 + n), ObjectId(1 + n % 64)));
    let pose = Pose { place: Offset::new(900, 0, 0).into(), size_mm: 600, ..Pose::default() };
    let start = |car| Traffic::pose(car, Version(0));
    answer(&stage, try_join_all(cars().map(|car| client.create(car, start(car), b"")))).unwrap();
    let fit = |(wheel, car)| client.create_child(wheel, car, pose, b"");
    answer(&stage, try_join_all(wheels().map(fit))).unwrap();
    // Each car changes region with every move, and goes on as soon as it can.
    let driver = stage.connect();
    let traffic = stage.runtime.spawn(async move {
        let drive = async |car| {
            for turn in (1..).map(Version) {
                _ = driver.move_to(car, Traffic::pose(car, turn).place).await;
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        join_all(cars().map(drive)).await
    });
    eventually("traffic", || answer(&stage, client.read(ObjectId(1))).unwrap().version.0 > 5);

    (0..5).for_each(|server| stage.cluster.kill(server));
    (1..5).for_each(|server| stage.cluster.restart(server).unwrap());
    eventually("the verdict", || preview(&mut stage).contains("Nothing can be lost"));
    stage.run("recover --if-safe").unwrap();
    traffic.abort();

    let client = stage.connect();
    let found =
        answer(&stage, try_join_all(wheels().map(|(wheel, _)| client.read(wheel)))).unwrap();
    let is_off = |((_, car), it): &(_, meridian_world::Object)| {
        (it.data.parent(), it.pose) != (Some(*car), pose)
    };
    assert_eq!(wheels().zip(found).filter(is_off).count(), 0, "wheels have come off");
}
