//! Growing, restarting, shrinking and losing servers.

use std::{fs, process::Command};

use meridian_client::{Client, News};
use meridian_directory::Phase;
use meridian_launcher::{DirectoryPlan, ServerPlan};
use meridian_world::{HashMap, ObjectId, Refusal, ServerId, Version};
use tokio::task::JoinHandle;

use crate::stage::{Stage, Traffic, assert_says, eventually};

/// A viewer who sees all the traffic, and fails on any leave and on any older version.
fn watch(stage: &Stage) -> (Client, JoinHandle<()>) {
    let (avatar, pose) = (ObjectId(500), Traffic::pose(ObjectId(500), Version(1)));
    let viewer = stage.runtime.block_on(Client::log_in(stage.config(), avatar, pose, b"")).unwrap();
    let mut listener = viewer.listen();
    let task = stage.runtime.spawn(async move {
        let mut versions = HashMap::default();
        loop {
            match listener.next().await.unwrap() {
                News::Enter(object) | News::Update(object) => {
                    assert!(versions.insert(object.id, object.version) < Some(object.version));
                }
                News::Leave(id) => panic!("object {id} flickered"),
                _ => {}
            }
        }
    });
    (viewer, task)
}

#[test]
fn a_cluster_on_etcd_grows_restarts_shrinks_and_loses_two_servers_with_nothing_lost() {
    let mut stage = Stage::on(DirectoryPlan::Etcd { members: 3 }, 3);
    let traffic = Traffic::start(&stage);
    let (viewer, watching) = watch(&stage);

    for _ in 3..5 {
        stage.cluster.add(ServerPlan::default()).unwrap();
    }
    stage.settle();
    let status: serde_json::Value =
        serde_json::from_str(&stage.run("status --json").unwrap()).unwrap();
    assert!(status["regions"].as_array().unwrap().iter().any(|region| region["owner"] == 4));

    stage.cluster.directory().kill(0);
    for server in 0..5 {
        stage.stop(server);
        stage.cluster.restart(server).unwrap();
        stage.cluster.wait_until_ready().unwrap();
    }

    assert_says(&stage.run("drain server-0").unwrap(), "Drained");
    stage.destroy(0);
    stage.destroy(1);
    eventually("the loss to be noticed", || {
        stage
            .cluster
            .ledger()
            .is_ok_and(|ledger| ledger.listings[&ServerId(1)].phase == Phase::Lost)
    });
    stage.settle();
    assert_says(&stage.run("status").unwrap(), "server-1 is lost");
    assert_says(&stage.run("drain server-2").unwrap_err(), "add a server first");
    stage.destroy(2);

    let last = traffic.stop(&stage);
    eventually("the viewer to see the last versions", || {
        viewer.with_set(|set| set.iter().filter(|object| object.version == last).count() >= 100)
    });
    assert!(!watching.is_finished());
}

#[test]
fn with_the_directory_down_a_server_fails_over_restarts_and_votes_again() {
    let mut stage = Stage::on(DirectoryPlan::Etcd { members: 3 }, 3);
    let traffic = Traffic::start(&stage);
    stage.cluster.directory().kill_all();
    stage.cluster.kill(0);
    stage.cluster.restart(0).unwrap();
    let ready = format!("{}/ready", stage.cluster.admin_url(0));
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    eventually("it to be ready", || agent.get(&ready).call().is_ok());
    stage.cluster.kill(1);
    let (viewer, _) = watch(&stage);
    traffic.stop(&stage);
    eventually("a full set", || viewer.with_set(|set| set.len() == 101));
}

#[test]
fn a_server_may_be_restarted_just_after_another_has_died() {
    let mut stage = Stage::new(3);
    let version = Traffic::start(&stage).stop(&stage);
    stage.cluster.kill(0);
    stage.cluster.allow_last_copies(1);
    stage.stop(1);
    stage.cluster.restart(1).unwrap();
    let client = stage.connect();
    for id in Traffic::IDS.map(ObjectId) {
        let read = || stage.runtime.block_on(client.read(id));
        eventually("its region to run", || read().is_ok_and(|it| it.version == version));
    }
}

#[test]
fn and_another_may_die_while_it_is_away() {
    let mut stage = Stage::new(3);
    let version = Traffic::start(&stage).stop(&stage);
    stage.settle();
    stage.stop(1);
    stage.cluster.kill(0);
    stage.cluster.restart(1).unwrap();
    let client = stage.connect();
    for id in Traffic::IDS.map(ObjectId) {
        let read = || stage.runtime.block_on(client.read(id));
        eventually("its region to run", || read().is_ok_and(|it| it.version == version));
    }
}

#[test]
fn a_folder_from_when_the_world_had_one_server_serves_nothing_and_harms_no_copy() {
    let mut stage = Stage::new(1);
    let (folder, backup) = (stage.cluster.data_dir(0).to_owned(), stage.folder.path().join("old"));
    stage.cluster.pause(0);
    assert!(Command::new("cp").arg("-a").args([&folder, &backup]).status().unwrap().success());
    stage.cluster.resume(0);
    (0..2).for_each(|_| _ = stage.cluster.add(ServerPlan::default()).unwrap());
    eventually("three copies", || stage.cluster.map().is_ok_and(|map| map.copies() == 3));
    stage.settle();
    let traffic = Traffic::start(&stage);

    stage.cluster.directory().kill_all();
    stage.destroy(0);
    fs::rename(backup, folder).unwrap();
    stage.cluster.restart(0).unwrap();
    let log = stage.cluster.log_file(0).to_owned();
    let has_said =
        || fs::read_to_string(&log).unwrap().contains("this data folder may be an old one");
    eventually("it to find that it is behind", has_said);
    stage.cluster.directory().restart_all().unwrap();
    stage.settle();
    traffic.stop(&stage);
}

#[test]
fn a_server_with_an_empty_disk_keeps_its_id_and_is_filled_again() {
    let mut stage = Stage::new(3);
    let traffic = Traffic::start(&stage);
    let before = stage.cluster.ledger().unwrap();
    for server in 0..3 {
        stage.destroy(server);
        stage.cluster.restart(server).unwrap();
        stage.settle();
    }
    traffic.stop(&stage);
    assert_eq!(stage.cluster.ledger().unwrap().listings, before.listings);
}

#[test]
fn recovery_from_one_survivor_is_forced_only_once_the_loss_is_accepted() {
    let mut stage = Stage::new(3);
    let version = Traffic::start(&stage).stop(&stage);
    assert_says(&stage.run("recover").unwrap_err(), "nothing to recover");
    stage.destroy(0);
    stage.destroy(1);
    stage.cluster.restart(1).unwrap();

    let offers = |said: &str| said.matches("server-2 has its log").count();
    eventually("a copy of each region", || offers(&stage.run("recover").unwrap_err()) == 9);
    assert_says(&stage.run("recover").unwrap_err(), "What may be lost");
    let client = stage.connect();
    let refused = stage.runtime.block_on(client.delete(ObjectId(1)));
    assert_eq!(refused, Err(Refusal::Unavailable.into()));

    assert_says(&stage.run("recover --accept-loss").unwrap(), "Recovered 9 regions");
    stage.cluster.restart(0).unwrap();
    stage.settle();
    // The survivor can't know that it missed nothing, so the version's upper half has leapt.
    let restored = stage.runtime.block_on(stage.connect().read(ObjectId(1))).unwrap();
    assert_eq!(restored.version.0 % (1 << 32), version.0);
    assert_eq!(restored.pose, Traffic::pose(ObjectId(1), version));
    assert!(restored.version.0 >= 1 << 32);
    assert_says(&stage.run("object 1").unwrap(), &format!("version   {}\n", restored.version));
}

#[test]
fn a_start_that_fails_leaves_the_servers_votes_for_the_next() {
    let mut stage = Stage::new(3);
    let version = Traffic::start(&stage).stop(&stage);
    stage.settle();
    stage.stop(1);
    stage.cluster.kill(0);
    let log = std::fs::File::open(stage.folder.path().join("server-1/log")).unwrap();
    log.lock().unwrap();
    stage.cluster.restart(1).unwrap();
    eventually("its start to fail", || stage.cluster.check().is_err());
    log.unlock().unwrap();
    stage.cluster.restart(1).unwrap();
    let client = stage.connect();
    for id in Traffic::IDS.map(ObjectId) {
        let read = || stage.runtime.block_on(client.read(id));
        eventually("its region to run", || read().is_ok_and(|it| it.version == version));
    }
}
