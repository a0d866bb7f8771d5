//! A cluster, the commands to run against it, and a client that never stops writing.

use std::{
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use futures_util::future::try_join_all;
use meridian_client::{Client, Config};
use meridian_launcher::{ClusterPlan, DirectoryPlan, LocalCluster};
use meridian_world::{ObjectId, Place, Pose, Version, World};
use tempfile::TempDir;
use tokio::{runtime::Runtime, task::JoinHandle};

pub const MERIDIAN: &str = env!("CARGO_BIN_EXE_meridian");
pub const TOWN: &str = "name = 'town'\nregions = [3, 3]\nregion_side_m = 100\nthreshold = 0.02\n";
/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(180);

pub struct Stage {
    pub cluster: LocalCluster,
    pub folder: TempDir,
    pub runtime: Runtime,
}

impl Stage {
    pub fn new(servers: usize) -> Self {
        Self::on(DirectoryPlan::Embedded { port: None }, servers)
    }

    pub fn on(directory: DirectoryPlan, servers: usize) -> Self {
        Self::of(TOWN, directory, servers)
    }

    pub fn of(config: &str, directory: DirectoryPlan, servers: usize) -> Self {
        let (folder, world) = (TempDir::new().unwrap(), World::from_toml(config).unwrap());
        let plan = ClusterPlan::new(MERIDIAN, folder.path(), world, servers);
        let cluster = LocalCluster::start(ClusterPlan { directory, ..plan }).unwrap();
        Self { cluster, folder, runtime: Runtime::new().unwrap() }
    }

    /// Runs a subcommand, and returns all that it printed.
    pub fn run(&mut self, words: &str) -> Result<String, String> {
        self.run_with(Vec::new(), words)
    }

    pub fn run_with(&mut self, env: Vec<(String, String)>, words: &str) -> Result<String, String> {
        let mut command = Command::new(MERIDIAN);
        command.envs(env).env("MERIDIAN_DIRECTORY", self.cluster.directory().address());
        output_of(command.args(words.split(' ')).current_dir(self.folder.path()))
    }

    pub fn config(&self) -> Config {
        Config { patience: PATIENCE, ..Config::new(self.cluster.urls()) }
    }

    pub fn connect(&self) -> Client {
        self.runtime.block_on(Client::connect(self.config())).unwrap()
    }

    /// Waits until every region has its owner and all its copies just where they belong.
    pub fn settle(&mut self) {
        self.cluster.wait_until_ready().unwrap();
        eventually("a settled cluster", || self.cluster.status().is_ok_and(|it| it.is_settled()));
    }

    /// Sends a server SIGTERM, and waits for it to end cleanly.
    pub fn stop(&mut self, server: usize) {
        self.cluster.terminate(server);
        eventually("its end", || {
            self.cluster.check().unwrap();
            self.cluster.pids()[server].is_none()
        });
    }

    /// Kills a server, and throws its disk away.
    pub fn destroy(&mut self, server: usize) {
        self.cluster.kill(server);
        std::fs::remove_dir_all(self.cluster.data_dir(server)).unwrap();
    }
}

pub fn output_of(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(text) } else { Err(text) }
}

#[track_caller]
pub fn eventually(what: &str, mut is_so: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !is_so() {
        assert!(Instant::now() < deadline, "waited in vain for {what}");
        thread::sleep(Duration::from_millis(100));
    }
}

#[track_caller]
pub fn assert_says(text: &str, words: &str) {
    assert!(text.contains(words), "`{words}` is not in:\n{text}");
}

/// Objects that jump to another region with every version, and are seen from everywhere.
pub struct Traffic {
    is_stopping: Arc<AtomicBool>,
    task: JoinHandle<Version>,
}

impl Traffic {
    pub const IDS: std::ops::Range<u64> = 1..101;

    /// Creates the objects, and keeps moving them. Each change must get exactly the next version.
    pub fn start(stage: &Stage) -> Self {
        let (client, ids) = (stage.connect(), Self::IDS.map(ObjectId));
        let create = |id| client.create(id, Self::pose(id, Version(1)), b"traffic");
        stage.runtime.block_on(try_join_all(ids.clone().map(create))).unwrap();
        let is_stopping = Arc::new(AtomicBool::new(false));
        let must_stop = is_stopping.clone();
        let task = stage.runtime.spawn(async move {
            let mut version = Version(1);
            while !must_stop.load(Ordering::Relaxed) {
                version = version.next();
                let jump = |id| client.move_to(id, Self::pose(id, version).place);
                let versions = try_join_all(ids.clone().map(jump)).await.unwrap();
                assert!(versions.iter().all(|given| *given == version), "{versions:?}");
            }
            version
        });
        Self { is_stopping, task }
    }

    pub fn pose(id: ObjectId, version: Version) -> Pose {
        let region = ((id.0 + version.0) % 9) as u32;
        let place = Place::new(region % 3 * 100_000 + id.0 as u32, region / 3 * 100_000, 0);
        Pose { place, size_mm: 50_000, ..Pose::default() }
    }

    /// Returns the last version, which every object must have.
    pub fn stop(self, stage: &Stage) -> Version {
        self.is_stopping.store(true, Ordering::Relaxed);
        let ended =
            stage.runtime.block_on(async { tokio::time::timeout(PATIENCE, self.task).await });
        let (version, client) = (ended.unwrap().unwrap(), stage.connect());
        for id in Self::IDS.map(ObjectId) {
            let stored = stage.runtime.block_on(client.read(id)).unwrap();
            assert_eq!((stored.version, stored.pose), (version, Self::pose(id, version)));
        }
        version
    }
}
