//! What a client's user notices of failures. `meridian bench --faults` tries them under load.

use std::time::Duration;

use meridian_client::{Client, Config, Error, ObjectId, Place, Version};
use meridian_launcher::LocalCluster;

use crate::town::*;

const ADA: ObjectId = ObjectId(1);
const CUP: ObjectId = ObjectId(2);

/// What the server that fails was doing for the viewer.
#[derive(Clone, Copy, PartialEq)]
enum Had {
    Both,
    Connection,
    View,
}

/// Writes are in flight when the viewer's server fails. Each takes effect once, with no flicker.
async fn check_riding_out(fail: fn(&mut LocalCluster, usize), had: Had) {
    let mut town = Town::with_grace(3, GRACE);
    let (urls, owner) = (town.cluster.urls(), town.owner_of(HERE));
    let view_server = urls.iter().position(|url| *url == owner).unwrap();
    let first_server = if had == Had::Both { view_server } else { (view_server + 1) % 3 };
    let config = Config { follows_view: had == Had::Both, ..Config::new([&urls[first_server]]) };
    let (ada, mut listener) = town.log_in_with(config, ADA, HERE).await;
    ada.create(CUP, person(HERE), b"").await.unwrap();
    until_enter(&mut listener, CUP).await;

    let mut writes = Vec::new();
    for step in 0..40 {
        writes.push(ada.move_to(CUP, Place { z: step, ..HERE }));
        tokio::time::sleep(Duration::from_millis(5)).await;
        if step == 20 {
            let server = if had == Had::View { view_server } else { town.server_of(&ada) };
            fail(&mut town.cluster, server);
        }
    }
    for (version, write) in (2..).zip(writes) {
        assert_eq!(soon(write).await, Ok(Version(version)));
    }
    let heard = until_version(&mut listener, CUP, 41).await;
    assert!(comings_and_goings(&heard).is_empty(), "{heard:?}");
    assert_eq!(town.server_of(&ada) == first_server, had == Had::View);
}

#[tokio::test]
async fn a_client_rides_out_the_death_of_its_server() {
    check_riding_out(LocalCluster::kill, Had::Both).await;
}

#[tokio::test]
async fn a_client_leaves_a_server_that_has_frozen() {
    check_riding_out(LocalCluster::pause, Had::Both).await;
}

#[tokio::test]
async fn a_client_rides_out_the_failure_of_a_server_that_only_relays_its_frames() {
    check_riding_out(LocalCluster::kill, Had::Connection).await;
    check_riding_out(LocalCluster::pause, Had::Connection).await;
}

#[tokio::test]
async fn a_client_keeps_its_connection_when_the_server_that_computes_its_view_fails() {
    check_riding_out(LocalCluster::kill, Had::View).await;
    check_riding_out(LocalCluster::pause, Had::View).await;
}

#[tokio::test]
async fn data_and_sessions_outlive_a_restart_of_every_server() {
    for servers in [1, 3] {
        let mut town = Town::with_grace(servers, GRACE);
        let (ada, mut listener) = town.log_in(ADA, HERE).await;
        ada.create(CUP, person(FAR), b"cup").await.unwrap();
        let cup = ada.read(CUP).await.unwrap();

        (0..servers).for_each(|server| town.cluster.kill(server));
        (0..servers).for_each(|server| town.cluster.restart(server).unwrap());
        town.cluster.wait_until_ready().unwrap();
        assert_eq!(town.connect().await.read(CUP).await, Ok(cup));
        assert_eq!(soon(ada.move_to(ADA, FAR)).await, Ok(Version(2)));
        until_enter(&mut listener, CUP).await;
    }
}

#[tokio::test]
async fn a_cluster_that_stays_away_is_an_error_for_everyone_who_waits() {
    let mut town = Town::with_grace(1, GRACE);
    let config = Config { patience: Duration::from_secs(2), ..town.config() };
    // So little patience may run out on a slow machine, even while the server is there.
    let connect = async {
        loop {
            match Client::connect(config.clone()).await {
                Err(Error::Unreachable { .. }) => {}
                outcome => break outcome,
            }
        }
    };
    let client = soon(connect).await.unwrap();
    town.cluster.kill(0);

    let is_unreachable = |error| matches!(error, Some(Error::Unreachable { .. }));
    assert!(is_unreachable(soon(client.delete(CUP)).await.err()));
    assert!(is_unreachable(soon(client.listen().next()).await.err()));
    assert!(is_unreachable(soon(Client::connect(config)).await.err()));
}
