//! What a cluster waits for, and what ends each wait.

use futures_util::future::try_join_all;
use meridian_launcher::ServerPlan;
use meridian_protocol::{
    PROTOCOL, split_message,
    wire::{self, Notice, request::Kind},
};
use meridian_world::{ObjectId, ServerId, Version};
use prost::Message as _;
use tokio_tungstenite::tungstenite::{self, Message};

use crate::{
    monitoring::get,
    stage::{Stage, Traffic, assert_says, eventually},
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
