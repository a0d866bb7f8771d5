//! Both benchmarks, run small. Each checks its own answers.

use std::process::Command;

fn check(arguments: &str, expected: &str) {
    let binary = env!("CARGO_BIN_EXE_meridian-benchmarks");
    let output = Command::new(binary).args(arguments.split(' ')).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && printed.contains(expected), "{arguments}:\n{printed}");
}

#[test]
fn every_index_gives_the_same_enters_and_leaves() {
    for workload in ["city", "storm", "border", "concert", "churn", "crowd-spot", "crowd-stacked"] {
        check(&format!("index {workload} --side 3 --scale 0.03 --ticks 45"), "all agree");
    }
}

#[test]
fn a_mirror_takes_in_all_that_its_region_publishes() {
    check("intake fleet --side 2 --scale 0.03 --seconds 1", "a mirror");
}

#[test]
fn views_that_move_keep_their_sets_exact() {
    for way in ["export", "watch", "login"] {
        let moves = format!("--seconds 4 --moves-per-s 400 --by {way}");
        check(&format!("view concert --scale 0.02 --servers 1 {moves}"), "a move took");
    }
}

#[test]
fn the_floors_clients_get_every_byte() {
    check("floor --clients 30 --seconds 1", "frames/s");
}
