//! What a cluster waits for, and what ends each wait.

use std::fs;

use futures_util::future::try_join_all;
use meridian_launcher::{ClusterPlan, LocalCluster, ServerPlan};
use meridian_protocol::{
    PROTOCOL, split_message,
    wire::{self, Notice, request::Kind},
};
use meridian_world::{ObjectId, ServerId, Version, World};
use prost::Message as _;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tokio_tungstenite::tungstenite::{self, Message};

use crate::{
    monitoring::get,
    stage::{MERIDIAN, Stage, TOWN, Traffic, assert_says, eventually},
};

/// The answer to one Hello. An SDK would try again.
fn say_hello(url: &str, token: String) -> Notice {
    let (mut socket, _) = tungstenite::connect(url).unwrap();
    let (first, _) = split_message(&socket.read().unwrap().into_data()).unwrap();
    let ticket = first.greeting.unwrap().ticket;
    let hello = wire::Hello { protocol: PROTOCOL, ticket, token, ..Default::default() };
    let request = wire::Request { kind: Some(Kind::Hello(hello)) };
    socket.send(Message::binary(request.encode_to_vec())).unwrap();
    split_message(&socket.read().unwrap().into_data()).unwrap().0
}

#[test]
fn a_server_is_ready_only_once_it_has_read_the_bans_and_lets_players_in() {
    let mut stage = Stage::new(1);
    let service = stage.connect();
    for batch in 0..100 {
        let ban = |n| service.ban(&format!("bot {batch} {n}"), u64::MAX, "");
        stage.runtime.block_on(try_join_all((0..500).map(ban))).unwrap();
    }
    let key = stage.cluster.keys().token_key_flag();
    let args = vec!["--token-key".into(), key.as_str().into()];
    let server = stage.cluster.add(ServerPlan { args, ..ServerPlan::default() }).unwrap();
    let mint = format!("token --token-key {key} --world town player ada --avatar 1");
    let token = stage.run(&mint).unwrap().lines().next().unwrap().to_owned();
    stage.settle();
    stage.cluster.restart(server).unwrap();
    eventually("its readiness", || get(&stage, server, "/ready").is_ok());
    let answer = say_hello(&stage.cluster.urls()[server], token);
    assert!(answer.welcome.is_some(), "{:?}", answer.close);
}

#[test]
fn a_region_whose_servers_have_all_gone_is_started_empty_on_another_if_it_is_named() {
    let mut stage = Stage::new(5);
    stage.settle();
    let placement = stage.cluster.map().unwrap().placement;
    placement[0].iter().for_each(|&ServerId(server)| stage.destroy(server as usize));
    let recover = "recover 0 1 2 3 4 5 6 7 8";
    eventually("a warning", || {
        let said = stage.run(&format!("{recover} --if-safe")).unwrap_err();
        said.contains("Region 0: no running server has a copy. It WILL LOSE")
            && !said.contains("electing")
    });
    assert_says(&stage.run("status").unwrap(), "run `meridian recover` if they are gone");
    assert_eq!(stage.cluster.map().unwrap().placement, placement);
    stage.run(&format!("{recover} --accept-loss")).unwrap();
    let client = stage.connect();
    let create = |id| client.create(id, Traffic::pose(id, Version(1)), b"");
    stage.runtime.block_on(try_join_all(Traffic::IDS.map(ObjectId).map(create))).unwrap();
}

#[test]
fn a_halted_server_starts_again_by_itself_though_its_programs_file_has_been_replaced() {
    let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [program, directory, backup] =
        ["meridian", "directory", "backup"].map(|name| folder.path().join(name));
    fs::hard_link(MERIDIAN, &program).unwrap();
    let plan = ClusterPlan::new(&program, folder.path(), World::from_toml(TOWN).unwrap(), 1);
    let cluster = LocalCluster::start(plan).unwrap();
    let mut stage = Stage { cluster, folder, runtime: Runtime::new().unwrap() };
    let restore =
        |stage: &mut Stage| eventually("a restore", || stage.run("restore-directory").is_ok());

    stage.cluster.directory().kill_all();
    fs::rename(&directory, &backup).unwrap();
    stage.cluster.directory().restart_all().unwrap();
    restore(&mut stage);
    stage.settle();
    stage.cluster.kill(0);
    stage.cluster.directory().kill_all();
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(&backup, &directory).unwrap();
    stage.cluster.directory().restart_all().unwrap();
    stage.cluster.restart(0).unwrap();
    eventually("its halt", || stage.run("status").unwrap().contains("server-0 has halted"));

    fs::remove_file(&program).unwrap();
    assert!(stage.run("restore-directory").unwrap_err().contains("empty it first"));
    stage.cluster.directory().kill_all();
    fs::remove_dir_all(&directory).unwrap();
    stage.cluster.directory().restart_all().unwrap();
    restore(&mut stage);
    eventually("its readiness", || {
        stage.cluster.check().unwrap();
        get(&stage, 0, "/ready").is_ok()
    });
}

#[test]
fn a_server_that_is_asked_to_stop_does_not_wait_to_hand_regions_to_a_dead_one() {
    let mut stage = Stage::new(3);
    stage.settle();
    let servers = stage.cluster.map().unwrap().placement.remove(0);
    let [owner, successor] = [0, 1].map(|rank| servers[rank].0 as usize);
    stage.cluster.kill(successor);
    stage.cluster.allow_last_copies(owner);
    stage.stop(owner);
    let log = fs::read_to_string(stage.folder.path().join(format!("server-{owner}.log"))).unwrap();
    assert_says(&log, "since the servers that should take the rest are silent");
}
