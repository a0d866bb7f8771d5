//! What the manifests and their guide count on. No test has a Kubernetes.

use std::process::Command;

use meridian_world::ObjectId;

use crate::{
    monitoring::get,
    stage::{MERIDIAN, Stage, Traffic, assert_says, eventually, output_of},
};

const MANIFESTS: &str = include_str!("../../../../deploy/kubernetes.yaml");

#[test]
fn a_server_has_every_flag_and_variable_that_the_manifests_name() {
    let help = output_of(Command::new(MERIDIAN).args(["serve", "--help"])).unwrap();
    let words = MANIFESTS.split(|it: char| !it.is_ascii_alphanumeric() && !"_-".contains(it));
    let names = Vec::from_iter(
        words.filter(|it| *it != "---" && it.starts_with("--") || it.starts_with("MERIDIAN_")),
    );
    assert!(names.len() > 10);
    for name in names {
        assert_says(&help, &format!("{name}{}", if name.starts_with("--") { " <" } else { "=" }));
    }
}

/// `scripts/rehearse-kubernetes` shows what each of these does.
#[test]
fn the_manifests_end_pods_only_by_ways_that_are_guarded() {
    assert_says(MANIFESTS, "updateStrategy: { type: OnDelete }");
    assert_says(MANIFESTS, "resources: [statefulsets, statefulsets/scale]");
    assert!(!MANIFESTS.contains("replicas:"), "applying the file would undo a scaling");
}

/// The root is read-only, and the image has no shell with which to set a variable.
#[test]
fn a_rollback_in_a_pod_has_a_place_on_the_volume_for_its_plan() {
    assert_says(MANIFESTS, "{ name: XDG_STATE_HOME, value: /data/");
    assert_says(include_str!("../../../../deploy/Containerfile"), "XDG_STATE_HOME=/data/");
}

#[test]
fn a_drained_server_that_comes_back_on_a_new_disk_takes_its_share_once_the_drain_is_undone() {
    let mut stage = Stage::new(4);
    let version = Traffic::start(&stage).stop(&stage);
    stage.run("drain server-1").unwrap();
    stage.stop(1);
    stage.destroy(1);
    stage.cluster.restart(1).unwrap();
    eventually("the undoing", || stage.run("drain --undo server-1").is_ok());
    eventually("its readiness", || get(&stage, 1, "/ready").is_ok());
    stage.settle();
    stage.cluster.kill(0);
    let client = stage.connect();
    for id in Traffic::IDS.map(ObjectId) {
        assert_eq!(stage.runtime.block_on(client.read(id)).unwrap().version, version);
    }
}
