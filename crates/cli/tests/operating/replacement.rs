//! What an orchestrator sees as it replaces servers: `/ready`, an exit status, and last words.

use std::fs;

use meridian_directory::Phase;
use meridian_launcher::ServerPlan;
use meridian_world::{ObjectId, ServerId};

use crate::{
    monitoring::get,
    stage::{Stage, Traffic, assert_says, eventually},
};

fn is_ready(stage: &Stage, server: usize) -> bool {
    get(stage, server, "/ready").is_ok()
}

/// Stops a server, and returns its exit status and its log.
fn stop(stage: &mut Stage, server: usize) -> (Option<i32>, String) {
    stage.stop(server);
    (stage.cluster.exit_code(server), fs::read_to_string(stage.cluster.log_file(server)).unwrap())
}

#[test]
fn servers_that_are_replaced_with_their_disks_whenever_a_new_one_is_ready_lose_nothing() {
    let mut stage = Stage::new(3);
    let version = Traffic::start(&stage).stop(&stage);
    for old in 0..3 {
        let new = stage.cluster.add(ServerPlan::default()).unwrap();
        eventually("the newcomer", || is_ready(&stage, new));
        let plan = stage.cluster.map().unwrap().placement;
        let is_gone = |id: &ServerId| (id.0 as usize) < old;
        assert!(!plan.iter().flatten().any(is_gone), "regions count on deleted disks: {plan:?}");
        assert!((old..new).all(|server| is_ready(&stage, server)));

        let (code, log) = stop(&mut stage, old);
        assert_eq!(code, Some(0), "{log}");
        stage.destroy(old);
    }
    let client = stage.connect();
    for id in Traffic::IDS.map(ObjectId) {
        assert_eq!(stage.runtime.block_on(client.read(id)).unwrap().version, version);
    }
}

#[test]
fn while_a_domain_is_down_a_restarted_server_is_ready_and_a_new_one_says_why_it_is_not() {
    let mut stage = Stage::new(3);
    stage.settle();
    stage.cluster.kill(0);
    let domain = Some("server-1".to_owned());
    let new = stage.cluster.add(ServerPlan { domain, ..ServerPlan::default() }).unwrap();
    let is_serving = |stage: &Stage| {
        let listings = stage.cluster.ledger().unwrap().listings;
        listings.get(&ServerId(3)).is_some_and(|it| it.phase == Phase::Serving)
    };
    eventually("the newcomer's share", || is_serving(&stage));
    stage.cluster.wait_until_ready().unwrap();
    assert!(!is_ready(&stage, new));
    eventually("the reason", || stage.run("status").unwrap().contains("server-3 is new"));

    stage.cluster.allow_last_copies(2);
    stage.stop(2);
    stage.cluster.restart(2).unwrap();
    eventually("the old servers", || is_ready(&stage, 1) && is_ready(&stage, 2));
    stage.cluster.restart(0).unwrap();
    eventually("the newcomer", || is_ready(&stage, new));
}

#[test]
fn a_stop_that_leaves_regions_without_a_majority_is_not_reported_as_clean() {
    let mut stage = Stage::new(3);
    stage.settle();
    stage.destroy(0);
    stage.cluster.allow_last_copies(1);
    let (code, log) = stop(&mut stage, 1);
    assert_says(&log, "9 regions have too few other copies");
    assert_eq!(code, Some(3));
}

#[test]
fn a_stop_that_leaves_last_copies_fails_a_launched_cluster_that_does_not_expect_it() {
    let mut stage = Stage::new(3);
    stage.settle();
    stage.destroy(0);
    stage.cluster.terminate(1);
    let mut outcome = Ok(());
    eventually("its end", || {
        outcome = stage.cluster.check();
        stage.cluster.pids()[1].is_none()
    });
    assert_says(&outcome.unwrap_err().to_string(), "exit status: 3");
}

#[test]
fn only_a_drained_servers_folder_is_said_to_be_free_to_delete() {
    let mut stage = Stage::new(4);
    stage.settle();
    assert_says(&stage.run("status").unwrap(), "Keep every data folder");
    assert_says(&stage.run("drain server-0").unwrap(), "may be deleted: server-0.");
    assert_says(&stage.run("status").unwrap(), "may be deleted: server-0.");
    let (code, log) = stop(&mut stage, 0);
    assert_says(&log, "drained: its data folder may be deleted");
    assert_eq!(code, Some(0));
    assert_says(&stop(&mut stage, 1).1, "keep its data folder");
}

#[test]
fn a_silent_servers_folder_is_not_said_to_be_free_to_delete_as_it_may_have_old_copies() {
    let mut stage = Stage::new(4);
    stage.settle();
    stage.cluster.kill(0);
    eventually("its silence", || stage.run("status").unwrap().contains("silent"));
    let said = stage.run("drain server-0").unwrap();
    assert!(!said.contains("may be deleted"), "{said}");
}
