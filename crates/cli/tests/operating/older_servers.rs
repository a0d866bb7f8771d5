//! This release's commands, before the servers have been upgraded.

use std::process::Command;

use futures_util::{SinkExt, StreamExt, TryStreamExt};
use meridian_protocol::{
    Features,
    wire::{Request, request::Kind},
};
use prost::Message as _;
use tokio::net::TcpListener;
use tokio_tungstenite::{accept_async, connect_async, tungstenite::Message};

use crate::{
    one_area::states,
    rollback::REPLACE,
    rollback_plans::{RACK, edited},
    stage::{MERIDIAN, assert_says, output_of},
};

/// A server welcomes a client with the features that both know, so this one seems to be 0.3.0's.
async fn pose_as_older(listener: TcpListener, server: String) {
    let without_whole_cuts = |message: Message| {
        let Message::Binary(bytes) = &message else { return message };
        let Ok(Request { kind: Some(Kind::Hello(mut hello)) }) = Request::decode(&bytes[..]) else {
            return message;
        };
        hello.features &= !Features::WHOLE_CUTS.bits();
        Message::binary(Request { kind: Some(Kind::Hello(hello)) }.encode_to_vec())
    };
    while let Ok((stream, _)) = listener.accept().await {
        let (mut to_client, from_client) = accept_async(stream).await.unwrap().split();
        let (to_server, mut from_server) = connect_async(&server).await.unwrap().0.split();
        tokio::spawn(from_client.map_ok(without_whole_cuts).forward(to_server));
        tokio::spawn(async move { to_client.send_all(&mut from_server).await });
    }
}

#[test]
fn an_import_refuses_servers_that_lack_its_provisos_and_leaves_no_plan() {
    let (stage, client) = edited(async |client| {
        client.delete_with_children(RACK).await.unwrap();
    });
    let listener = stage.runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("ws://{}", listener.local_addr().unwrap());
    stage.runtime.spawn(pose_as_older(listener, stage.cluster.urls()[0].clone()));
    let files = || stage.folder.path().read_dir().unwrap().count();
    let before = files();
    for words in ["import world.jsonl", REPLACE] {
        let mut command = Command::new(MERIDIAN);
        command.args(words.split(' ')).args(["--server", &url]).current_dir(stage.folder.path());
        assert_says(&output_of(&mut command).unwrap_err(), "servers are of an earlier release");
    }
    assert_eq!((stage.runtime.block_on(states(&client)), files()), (Vec::new(), before));
}
