//! The recipe of docs/operating/drill.md beside a live world, and the loss of the live directory.

use std::{
    fs,
    process::{Child, Command, Stdio},
};

use meridian_directory::{Ledger, Phase};
use meridian_launcher::{DirectoryPlan, LocalDirectory, Port};
use meridian_world::ObjectId;
use tempfile::TempDir;

use crate::{
    monitoring::scrape,
    stage::{MERIDIAN, Stage, Traffic, assert_says, eventually, output_of},
};

/// Copies of a stage's folders, with the same names and secret, on other ports.
struct Drill {
    servers: Vec<(Child, [Port; 3])>,
    directory: LocalDirectory,
    folder: TempDir,
}

impl Drill {
    fn new(live: &mut Stage, folders: &[&str]) -> Self {
        let folder = TempDir::new().unwrap();
        (0..live.cluster.len()).for_each(|server| live.cluster.pause(server));
        let mut copy = Command::new("cp");
        copy.arg("-a").args(folders).arg(folder.path()).current_dir(&live.folder);
        eventually("a copy", || output_of(&mut copy).is_ok());
        (0..live.cluster.len()).for_each(|server| live.cluster.resume(server));

        let plan = DirectoryPlan::Embedded { port: None };
        let directory = LocalDirectory::start(folder.path(), plan, None).unwrap();
        let mut drill = Self { servers: Vec::new(), directory, folder };
        for name in folders.iter().filter(|name| name.starts_with("server")) {
            let (mut serve, ports) = (drill.command(), [(); 3].map(|()| Port::reserve().unwrap()));
            serve.args([
                "serve",
                "--exit-with-stdin",
                "--data",
                name,
                "--name",
                name,
                "--domain",
                name,
            ]);
            for (flag, port) in ["--peers", "--clients", "--admin"].into_iter().zip(&ports) {
                serve.args([flag, &port.address().to_string()]);
            }
            serve.arg("--secret-file").arg(&live.cluster.keys().secret);
            serve.stdin(Stdio::piped()).stderr(Stdio::null());
            drill.servers.push((serve.spawn().unwrap(), ports));
        }
        drill
    }

    fn command(&self) -> Command {
        let mut command = Command::new(MERIDIAN);
        command.env("MERIDIAN_DIRECTORY", self.directory.address()).current_dir(&self.folder);
        command
    }

    fn run(&self, words: &str) -> Result<String, String> {
        output_of(self.command().args(words.split(' ')))
    }

    /// Deletes all of the live world's objects here, which must change nothing there.
    fn delete_traffic(&self, live: &Stage) {
        let mut config = live.config();
        config.servers = self.directory.client().client_urls(config.patience).unwrap();
        live.runtime.block_on(async {
            let client = meridian_client::Client::connect(config).await.unwrap();
            let deletions = Traffic::IDS.map(|id| client.delete(ObjectId(id)));
            futures_util::future::try_join_all(deletions).await.unwrap();
        });
    }
}

impl Drop for Drill {
    fn drop(&mut self) {
        for (server, _) in &mut self.servers {
            _ = server.kill();
            _ = server.wait();
        }
    }
}

#[test]
fn a_drill_changes_nothing_in_the_live_world_with_or_without_a_copy_of_the_directory() {
    let mut live = Stage::new(3);
    let traffic = Traffic::start(&live);

    let drill = Drill::new(&mut live, &["server-0", "server-1", "server-2"]);
    eventually("the restore", || drill.run("restore-directory").is_ok());
    eventually("an export", || drill.run("export drill.jsonl").is_ok());
    drill.delete_traffic(&live);
    drop(drill);

    let drill = Drill::new(&mut live, &["directory", "server-0", "server-1"]);
    eventually("a recovery", || drill.run("recover --accept-loss").is_ok());
    drill.delete_traffic(&live);

    traffic.stop(&live);
    live.settle();
}

#[test]
fn a_copy_of_one_server_is_restored_only_if_the_others_are_given_up() {
    let mut live = Stage::new(3);
    let drill = Drill::new(&mut live, &["server-0"]);
    eventually("its report", || !drill.directory.client().last_reports().unwrap().is_empty());
    assert_says(&drill.run("restore-directory").unwrap_err(), "server-1, server-2");
    drill.run("restore-directory --without-missing").unwrap();
}

#[test]
fn an_old_copy_cannot_replace_a_server_that_has_been_off_since_the_directory_restarted() {
    let mut live = Stage::new(1);
    let copy = live.folder.path().join("copy");
    live.cluster.pause(0);
    output_of(Command::new("cp").arg("-a").arg(live.cluster.data_dir(0)).arg(&copy)).unwrap();
    live.cluster.resume(0);
    let reports = live.folder.path().join("directory/reports.json");
    for _ in 0..2 {
        let before = fs::read(&reports).ok();
        eventually("a saved report", || fs::read(&reports).ok() != before);
    }
    live.cluster.kill(0);
    for _ in 0..2 {
        live.cluster.directory().kill_all();
        live.cluster.directory().restart(0).unwrap();
    }

    let mut serve = Command::new(MERIDIAN);
    serve
        .args("serve --exit-with-stdin --name server-0 --peers 0 --clients 0 --admin 0".split(' '));
    serve.arg("--data").arg(copy).arg("--secret-file").arg(&live.cluster.keys().secret);
    serve.env("MERIDIAN_DIRECTORY", live.cluster.directory().address());
    let mut server = serve.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    eventually("its refusal", || server.try_wait().unwrap().is_some());
    let said = server.wait_with_output().unwrap().stderr;
    assert_says(&String::from_utf8_lossy(&said), "an older copy");
}

#[test]
fn the_world_runs_on_without_its_directory_and_one_command_restores_that() {
    let mut live = Stage::new(3);
    let traffic = Traffic::start(&live);
    live.cluster.directory().kill_all();
    fs::remove_dir_all(live.folder.path().join("directory")).unwrap();
    live.cluster.directory().restart_all().unwrap();
    eventually("all to miss it", || {
        (0..3).all(|it| scrape(&live, it)["directory_reachable"] == 0.0)
    });
    live.cluster.restart(2).unwrap();
    assert_says(&live.run("status").unwrap_err(), "restore-directory");
    eventually("the restore", || live.run("restore-directory").is_ok());
    live.settle();
    traffic.stop(&live);
}

#[test]
fn a_command_for_a_drill_does_not_go_to_the_live_server_that_the_shell_names() {
    let mut live = Stage::new(4);
    let drill = Drill::new(&mut live, &["server-0", "server-1", "server-2", "server-3"]);
    eventually("the restore", || drill.run("restore-directory").is_ok());
    let token = live.run("token --token-key token.key --world town operator olga").unwrap();
    let shell =
        [("MERIDIAN_ADMIN", live.cluster.admin_url(0)), ("MERIDIAN_TOKEN", token.trim().into())];
    let run = |words: &str| output_of(drill.command().envs(shell.clone()).args(words.split(' ')));

    assert_says(&run("drain server-3").unwrap_err(), "give just the one that you mean");
    run(&format!("drain server-3 --directory {}", drill.directory.address())).unwrap();
    let drains = |ledger: Ledger| ledger.listings.values().any(|it| it.phase == Phase::Draining);
    assert!(drains(drill.directory.client().ledger().unwrap()));
    assert!(!drains(live.cluster.ledger().unwrap()));

    let shell = shell.map(|(name, value)| (name.to_owned(), value));
    eventually("a status by both ways", || live.run_with(shell.to_vec(), "status").is_ok());
}
