//! The kernel refuses a server's writes, as it does when a disk is full.

use std::fs;

use meridian_world::{ObjectId, Version};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::stage::{Stage, Traffic, assert_says, eventually};

/// Lets no file of `server`'s grow far, and waits for it to end with an error that says why.
fn fill_disk(stage: &mut Stage, server: usize) {
    // What it prints goes to a file too, and needs room.
    let room_bytes = Some(fs::metadata(stage.cluster.log_file(server)).unwrap().len() + (64 << 10));
    let pid = Pid::from_raw(stage.cluster.pids()[server].unwrap() as i32).unwrap();
    prlimit(Some(pid), Resource::Fsize, Rlimit { current: room_bytes, maximum: room_bytes })
        .unwrap();
    let mut ending = Ok(());
    eventually("its end", || {
        ending = stage.cluster.check();
        ending.is_err()
    });
    let last_words = ending.unwrap_err().to_string();
    for words in ["exit status: 1", "can't save changes", "file too large", "check the disk"] {
        assert_says(&last_words, words);
    }
}

/// With no other copy, an answer given for a write that failed would cost the traffic a version.
#[test]
fn a_lone_server_that_cannot_write_stops_and_has_saved_all_that_it_acknowledged() {
    let mut stage = Stage::new(1);
    let traffic = Traffic::start(&stage);
    fill_disk(&mut stage, 0);
    stage.cluster.restart(0).unwrap();
    traffic.stop(&stage);
}

#[test]
fn a_cluster_goes_on_without_a_server_that_cannot_write_and_takes_it_back() {
    let mut stage = Stage::new(3);
    let traffic = Traffic::start(&stage);
    fill_disk(&mut stage, 0);
    let (client, id) = (stage.connect(), ObjectId(500));
    stage.runtime.block_on(client.create(id, Traffic::pose(id, Version(1)), b"")).unwrap();
    stage.cluster.restart(0).unwrap();
    stage.settle();
    // Now nothing commits without it.
    stage.cluster.kill(1);
    stage.runtime.block_on(client.delete(id)).unwrap();
    traffic.stop(&stage);
}
