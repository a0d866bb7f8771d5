//! Logs and answers that can't be written.

use std::{
    fs::{self, File},
    os::unix::fs::symlink,
    process::Command,
};

use crate::stage::{MERIDIAN, Stage, Traffic, assert_says, eventually, output_of};

#[test]
fn a_server_whose_log_is_full_serves_on() {
    let mut stage = Stage::new(3);
    let (traffic, log) = (Traffic::start(&stage), stage.cluster.log_file(0).to_owned());
    stage.cluster.kill(0);
    fs::remove_file(&log).unwrap();
    symlink("/dev/full", &log).unwrap();
    stage.cluster.restart(0).unwrap();
    // Or a failure would be explained by reading that device to its end.
    fs::remove_file(&log).unwrap();
    stage.settle();
    stage.cluster.kill(1);
    eventually("the other two to own every region", || {
        stage.cluster.check().unwrap();
        stage.cluster.status().unwrap().regions.iter().all(|region| region.owner.is_some())
    });
    traffic.stop(&stage);
}

#[test]
fn a_command_that_cannot_print_does_its_work_and_fails_unless_its_reader_has_left() {
    let folder = tempfile::tempdir().unwrap();
    let mut keys = Command::new(MERIDIAN);
    keys.args(["keys", "."]).current_dir(&folder);
    let full = File::create("/dev/full").unwrap();
    assert_says(&output_of(keys.stdout(full)).unwrap_err(), "carried out, but can't print");
    assert!(folder.path().join("token.key").exists());

    let (_, unread) = std::io::pipe().unwrap();
    assert_eq!(output_of(keys.stdout(unread)), Ok(String::new()));
}
