//! `meridian up`, as someone at a terminal uses it.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Child, Command, Stdio},
};

use meridian_client::{Client, Config};
use meridian_world::{ObjectId, Pose};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::stage::{MERIDIAN, TOWN, assert_says, eventually, output_of};

struct Up {
    child: Child,
    said: String,
}

fn command(folder: &Path, words: &str) -> Command {
    let mut command = Command::new(MERIDIAN);
    command.args(["up", "--port", "0"]).args(words.split_whitespace()).current_dir(folder);
    command
}

impl Up {
    fn start(folder: &Path, words: &str) -> Self {
        let mut child = command(folder, words).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        let said: Vec<_> = lines.take_while(|line| !line.starts_with("Ready")).collect();
        Self { child, said: said.join("\n") }
    }

    fn client(&self) -> Config {
        Config::new(self.said.split_whitespace().filter(|word| word.starts_with("ws://")))
    }

    fn server_pids(&self) -> Vec<u32> {
        self.said.lines().filter_map(|line| line.split_once("pid ")?.1.parse().ok()).collect()
    }

    /// Signals it, and waits until nothing that it started is left.
    fn end(mut self, name: &str) {
        signal(name, self.child.id());
        self.child.wait().unwrap();
        for pid in self.server_pids() {
            let state = || fs::read_to_string(format!("/proc/{pid}/status"));
            eventually("a server's end", || state().map_or(true, |it| it.contains("zombie")));
        }
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        _ = self.child.kill();
    }
}

fn signal(name: &str, pid: u32) {
    output_of(Command::new("sh").args(["-c", &format!("kill -{name} {pid}")])).unwrap();
}

#[test]
fn the_world_outlives_the_cluster_and_no_server_outlives_its_parent() {
    let (folder, runtime) = (TempDir::new().unwrap(), Runtime::new().unwrap());
    let pose = Pose { size_mm: 1000, ..Pose::default() };
    let up = Up::start(folder.path(), "--servers 4");
    assert_says(&up.said, "three copies");
    let client = runtime.block_on(Client::connect(up.client())).unwrap();
    runtime.block_on(client.create(ObjectId(7), pose, b"kept")).unwrap();
    drop(client);
    up.end("INT");

    let up = Up::start(folder.path(), "");
    assert_eq!(up.server_pids().len(), 4);
    let client = runtime.block_on(Client::connect(up.client())).unwrap();
    assert_eq!(*runtime.block_on(client.read(ObjectId(7))).unwrap().data, *b"kept");
    signal("STOP", up.server_pids()[0]);
    up.end("KILL");
}

#[test]
fn a_world_whose_first_server_was_drained_and_forgotten_starts_on_the_others() {
    let folder = TempDir::new().unwrap();
    let up = Up::start(folder.path(), "--servers 4");
    let directory = up.said.lines().find_map(|line| line.trim().strip_prefix("directory")).unwrap();
    let run = |words: &[&str]| {
        output_of(Command::new(MERIDIAN).args(words).env("MERIDIAN_DIRECTORY", directory.trim()))
    };
    run(&["drain", "server-0"]).unwrap();
    signal("TERM", up.server_pids()[0]);
    eventually("it to be forgotten", || run(&["status"]).is_ok_and(|it| !it.contains("server-0 ")));
    up.end("INT");

    let up = Up::start(folder.path(), "");
    assert_says(&up.said, "server-3");
    assert!(!up.said.contains("server-0"), "{}", up.said);
}

#[test]
fn a_lost_directory_is_restored_and_a_folder_from_such_a_copy_is_named() {
    let [live, copy] = [(); 2].map(|()| TempDir::new().unwrap());
    let [data, copied] = [&live, &copy].map(|it| it.path().join("meridian-data"));
    Up::start(live.path(), "").end("INT");
    output_of(Command::new("cp").arg("-a").args([&data, &copied])).unwrap();
    fs::remove_dir_all(copied.join("directory")).unwrap();
    Up::start(copy.path(), "").end("INT");

    fs::remove_dir_all(data.join("server-1")).unwrap();
    fs::rename(copied.join("server-1"), data.join("server-1")).unwrap();
    assert_says(&output_of(&mut command(live.path(), "")).unwrap_err(), "server-1 has halted");
}

#[test]
fn mistakes_are_explained() {
    let folder = TempDir::new().unwrap();
    let refusal = |config: &str, words: &str| {
        fs::write(folder.path().join("world.toml"), config).unwrap();
        output_of(&mut command(folder.path(), words)).unwrap_err()
    };
    assert_says(&refusal(&TOWN.replace("0.02", "-1"), "--config world.toml"), "world.toml: line 4");
    assert_says(&refusal(TOWN, "--config nowhere.toml"), "can't read the world's config");
    let up = Up::start(folder.path(), "--config world.toml --servers 2");
    assert_says(&up.said, "only two copies");
    assert_says(&refusal(TOWN, ""), "in use by another process");
    up.end("TERM");
    assert_says(&refusal(&TOWN.replace("0.02", "0.03"), "--config world.toml"), "config differs");
    assert_says(&refusal(TOWN, "--servers 1"), "stored on 2 servers");
}

#[test]
fn a_single_server_says_that_it_keeps_one_copy_and_grows_to_three() {
    let folder = TempDir::new().unwrap();
    let up = Up::start(folder.path(), "--servers 1");
    assert_says(&up.said, "only one copy");
    up.end("INT");
    assert_says(&Up::start(folder.path(), "--servers 3").said, "three copies");
}

#[test]
fn a_first_start_that_was_interrupted_as_it_created_the_world_is_finished_by_the_next() {
    let (folder, runtime) = (TempDir::new().unwrap(), Runtime::new().unwrap());
    let data = folder.path().join("meridian-data");
    let mut first = Up { child: command(folder.path(), "").spawn().unwrap(), said: String::new() };
    let servers = [0, 1, 2].map(|number| data.join(format!("server-{number}")));
    while !servers.iter().any(|server| server.join("membership.json").exists()) {
        assert!(first.child.try_wait().unwrap().is_none());
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    first.child.kill().unwrap();
    first.child.wait().unwrap();
    // As if it had been quicker than every server's first write.
    for server in servers {
        eventually("a server's end", || meridian_directory::lock_folder(&server).is_ok());
        fs::remove_dir_all(server).unwrap();
    }
    let up = Up::start(folder.path(), "");
    assert_says(&up.said, "Running");
    let client = runtime.block_on(Client::connect(up.client())).unwrap();
    let pose = Pose { size_mm: 1000, ..Pose::default() };
    runtime.block_on(client.create(ObjectId(1), pose, b"")).unwrap();
    up.end("INT");
}
