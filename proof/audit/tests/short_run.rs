//! The audit at a size that two busy cores can bear, with no timing goals.

use std::path::PathBuf;

use meridian_audit::check::{Report, Scope, check};
use meridian_audit::client::Links;
use meridian_audit::cluster::{self, Mishap, Plan};
use meridian_audit::workload::Load;

/// `cargo test --workspace` builds it, one folder above this test's own program.
fn meridian() -> PathBuf {
    let beside = || std::env::current_exe().unwrap().parent().unwrap().with_file_name("meridian");
    let path = std::env::var_os("MERIDIAN_BIN").map_or_else(beside, PathBuf::from);
    assert!(path.exists(), "{} is missing: run `cargo build -p meridian-cli`", path.display());
    path
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_gives_no_wrong_answer_while_its_servers_fail() {
    use Mishap::{Blackout, Isolate, Pause, Rollback, Wipe};
    check_faults(None, vec![Pause, Rollback, Isolate, Wipe, Blackout]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_when_it_has_grown_from_one_server_and_old_things_come_back() {
    check_faults(Some(1), vec![Mishap::Relic, Mishap::Woken, Mishap::LostDirectory]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_when_an_operator_recovers_its_regions() {
    let report = check_faults(None, vec![Mishap::SafeRecovery]).await;
    assert!(report.count_of("leaps of versions") > 0, "{report}");
}

async fn check_faults(founders: Option<u8>, faults: Vec<Mishap>) -> Report {
    let plan = Plan {
        meridian: meridian(),
        servers: 4,
        founders,
        domains: None,
        world: "regions = [3, 2]\nregion_side_m = 256\nthreshold = 0.02".into(),
        tls: false,
        faults,
        fault_s: 2,
        calm_s: 1,
    };
    let load = Load {
        viewers: 30,
        objects: 600,
        crowd: 0,
        crowd_offset_m: 0,
        fans: 0,
        builders: 2,
        links: Links::Fixed(0),
        real_round_trip: 0,
        relayed: 25,
        plain: 25,
        keep_connections: false,
        seed: 1,
    };

    let (record, _logs) = cluster::run(plan, load).await.unwrap();
    let report = check(&record, Scope { safety_only: true, witnesses: 0 });

    assert!(report.has_passed(), "{report}");
    for what in [
        "border crossings",
        "answers given twice",
        "enters, updates and leaves",
        "predicted updates",
        "plain frames",
        "merges",
        "settled sets",
        "transfers",
        "new views without a Watch",
        "false Watches",
        "events received",
        "states on private layers",
        "states of attached objects",
        "changes allowed by rules",
        "refusals by an owner",
        "calls received",
        "messages received",
    ] {
        assert!(report.count_of(what) > 0, "there were no {what}: {report}");
    }
    report
}
