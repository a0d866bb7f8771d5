//! A real server's disk fails: the kernel refuses a write, or an fsync reports that one was lost.

use std::{
    fs,
    process::{Command, Stdio},
};

use meridian_world::{ObjectId, Version};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::stage::{MERIDIAN, Stage, Traffic, assert_says, eventually, output_of};

const TRIGGER: &str = "fail-now";
const STALL: &str = "stall-now";

#[derive(Clone, Copy)]
enum Failure {
    Full,
    Fsync,
}

impl Failure {
    /// A cluster whose first server can be made to fail so.
    fn stage(self, servers: usize) -> Stage {
        let mut stage = Stage::new(servers);
        if let Self::Fsync = self {
            let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operating/failing_fsync.c");
            let path = |name| stage.folder.path().join(name).display().to_string();
            let (library, trigger) = (path("failing_fsync.so"), path(TRIGGER));
            output_of(Command::new("cc").args(["-shared", "-fPIC", source, "-o", &library]))
                .unwrap();
            let env = [
                ("LD_PRELOAD", library),
                ("FAILURE_TRIGGER", trigger),
                ("STALL_TRIGGER", path(STALL)),
            ];
            stage.cluster.plan_mut(0).env = env.map(|(name, value)| (name.into(), value)).into();
            stage.cluster.restart(0).unwrap();
            stage.settle();
        }
        stage
    }

    /// Fails the first server's disk, and waits for it to end with an error that says why.
    fn strike(self, stage: &mut Stage) {
        let cause = match self {
            Self::Full => {
                limit_files(stage);
                "file too large"
            }
            Self::Fsync => {
                fs::write(stage.folder.path().join(TRIGGER), "").unwrap();
                "an fsync failed"
            }
        };
        let mut ending = Ok(());
        eventually("its end", || {
            ending = stage.cluster.check();
            ending.is_err()
        });
        let last_words = ending.unwrap_err().to_string();
        for words in ["exit status: 1", "can't save changes", cause, "check the disk"] {
            assert_says(&last_words, words);
        }
    }
}

/// Lets no file of the first server's grow far.
fn limit_files(stage: &Stage) {
    // What it prints goes to a file too, and needs room.
    let room_bytes = Some(fs::metadata(stage.cluster.log_file(0)).unwrap().len() + (64 << 10));
    let pid = Pid::from_raw(stage.cluster.pids()[0].unwrap() as i32).unwrap();
    prlimit(Some(pid), Resource::Fsize, Rlimit { current: room_bytes, maximum: room_bytes })
        .unwrap();
}

/// With no other copy, an answer given for a write that failed would cost the traffic a version.
fn check_lone_server(failure: Failure) {
    let mut stage = failure.stage(1);
    let traffic = Traffic::start(&stage);
    failure.strike(&mut stage);
    stage.cluster.restart(0).unwrap();
    traffic.stop(&stage);
}

fn check_cluster(failure: Failure) {
    let mut stage = failure.stage(3);
    let traffic = Traffic::start(&stage);
    failure.strike(&mut stage);
    let (client, id) = (stage.connect(), ObjectId(500));
    stage.runtime.block_on(client.create(id, Traffic::pose(id, Version(1)), b"")).unwrap();
    stage.cluster.restart(0).unwrap();
    stage.settle();
    // Now nothing commits without it.
    stage.cluster.kill(1);
    stage.runtime.block_on(client.delete(id)).unwrap();
    traffic.stop(&stage);
}

#[test]
fn a_lone_server_that_cannot_write_stops_and_has_saved_all_that_it_acknowledged() {
    check_lone_server(Failure::Full);
}

#[test]
fn a_lone_server_whose_fsync_fails_stops_and_has_saved_all_that_it_acknowledged() {
    check_lone_server(Failure::Fsync);
}

#[test]
fn a_cluster_goes_on_without_a_server_that_cannot_write_and_takes_it_back() {
    check_cluster(Failure::Full);
}

#[test]
fn a_cluster_goes_on_without_a_server_whose_fsync_fails_and_takes_it_back() {
    check_cluster(Failure::Fsync);
}

#[test]
fn a_server_whose_fsync_never_returns_says_that_it_is_stuck_and_counts_as_no_copy() {
    let mut stage = Failure::Fsync.stage(3);
    let traffic = Traffic::start(&stage);
    let stall = stage.folder.path().join(STALL);
    fs::write(&stall, "").unwrap();
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let health = format!("{}/health", stage.cluster.admin_url(0));
    eventually("its health to fail", || agent.get(&health).call().is_err());
    eventually("the status to say so", || {
        stage.run("status").is_ok_and(|said| said.contains("regions short of a copy: [0, 1, 2,"))
    });
    fs::remove_file(stall).unwrap();
    eventually("it to carry on", || agent.get(&health).call().is_ok());
    traffic.stop(&stage);
}

#[test]
fn the_only_copy_after_a_forced_recovery_is_not_set_aside_when_it_is_damaged() {
    let mut stage = Stage::new(3);
    stage.settle();
    (1..3).for_each(|server| stage.destroy(server));
    eventually("a recovery", || stage.run("recover --accept-loss").is_ok());
    stage.cluster.kill(0);
    let log = stage.cluster.data_dir(0).join("log");
    let file = log.join("0000000000000001.raftlog");
    let mut bytes = fs::read(&file).unwrap();
    bytes.truncate(1_000);
    fs::write(&file, &bytes).unwrap();

    stage.cluster.restart(0).unwrap();
    let mut ending = Ok(());
    eventually("its verdict", || {
        assert!(!log.with_extension("damaged").exists(), "it was set aside");
        ending = stage.cluster.check();
        ending.is_err()
    });
    assert_says(&ending.unwrap_err().to_string(), "may hold the only copy");
    assert!(fs::read(&file).unwrap() == bytes);
}

#[test]
fn a_recovery_that_was_never_saved_needs_no_operator_once_every_disk_is_back() {
    let mut stage = Failure::Fsync.stage(3);
    (1..3).for_each(|server| stage.cluster.kill(server));
    let offers_a_copy = |said: String| said.contains("has its log") && !said.contains("no running");
    eventually("a copy to recover from", || stage.run("recover").is_err_and(offers_a_copy));
    // The server takes the order up, and ends before its first fsync.
    fs::write(stage.folder.path().join(TRIGGER), "").unwrap();
    let mut recover = Command::new(MERIDIAN);
    recover.env("MERIDIAN_DIRECTORY", stage.cluster.directory().address());
    let mut recover =
        recover.args(["recover", "--accept-loss"]).stdout(Stdio::null()).spawn().unwrap();
    eventually("its end", || stage.cluster.check().is_err());
    _ = (recover.kill(), recover.wait());

    (0..3).for_each(|server| stage.cluster.restart(server).unwrap());
    eventually("the regions to run", || stage.cluster.is_ready());
}
