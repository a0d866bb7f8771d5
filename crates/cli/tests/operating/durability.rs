//! What a command or a server has reported as saved would outlast a power cut, name and all.

use std::{
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    process::Command,
};

use meridian_launcher::{ClusterPlan, LocalCluster};
use meridian_world::{ObjectId, Pose, World};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::stage::{MERIDIAN, Stage, TOWN, output_of};

/// The fsyncs of the processes that are given its environment.
pub struct Fsyncs(TempDir);

impl Fsyncs {
    pub fn new() -> Self {
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operating/noted_fsync.c");
        let (folder, mut compile) = (TempDir::new().unwrap(), Command::new("cc"));
        compile.args(["-shared", "-fPIC", source, "-o", "library.so"]).current_dir(&folder);
        output_of(&mut compile).unwrap();
        Self(folder)
    }

    pub fn env(&self) -> Vec<(String, String)> {
        let path = |name| self.0.path().join(name).display().to_string();
        vec![("LD_PRELOAD".into(), path("library.so")), ("FSYNC_NOTES".into(), path("notes"))]
    }

    /// Each name on the way from `top` to `path` is durable.
    #[track_caller]
    fn assert_named(&self, top: &Path, path: &Path) {
        let inode = |path: &Path| fs::metadata(path).unwrap().ino();
        for path in path.ancestors().take_while(|path| *path != top) {
            let (folder, name) = (path.parent().unwrap(), path.file_name().unwrap().display());
            let note = format!("name {} {} {name}", inode(folder), inode(path));
            assert!(self.has(&note), "the name of {path:?} was never synced");
        }
    }

    #[track_caller]
    pub fn assert_saved(&self, top: &Path, name: impl AsRef<Path>) {
        let path = top.join(name);
        let file = fs::metadata(&path).unwrap();
        assert!(self.has(&format!("file {} {}", file.ino(), file.len())), "{path:?} is unsynced");
        self.assert_named(top, &path);
    }

    fn has(&self, note: &str) -> bool {
        let notes = fs::read_to_string(self.0.path().join("notes")).unwrap_or_default();
        notes.lines().any(|line| line == note)
    }
}

#[test]
fn a_new_servers_files_are_durable_before_it_acknowledges_a_change() {
    let (folder, fsyncs) = (TempDir::new().unwrap(), Fsyncs::new());
    let mut plan = ClusterPlan::new(MERIDIAN, folder.path(), World::from_toml(TOWN).unwrap(), 1);
    plan.servers[0].env = fsyncs.env();
    let cluster = LocalCluster::start(plan).unwrap();
    let mut stage = Stage { cluster, folder, runtime: Runtime::new().unwrap() };
    let pose = Pose { size_mm: 100, ..Pose::default() };
    stage.runtime.block_on(stage.connect().create(ObjectId(1), pose, b"")).unwrap();
    stage.cluster.kill(0);

    let (top, data) = (stage.folder.path(), stage.cluster.data_dir(0));
    fsyncs.assert_saved(top, data.join("identity.toml"));
    let files = fs::read_dir(data.join("log")).unwrap().map(|file| file.unwrap().path());
    let files: Vec<PathBuf> = files.collect();
    assert!(files.len() > 2);
    files.iter().for_each(|file| fsyncs.assert_named(top, file));
}

#[test]
fn keys_and_exports_are_durable_once_reported_and_an_export_stays_private() {
    let (mut stage, fsyncs) = (Stage::new(1), Fsyncs::new());
    let top = stage.folder.path().to_owned();
    stage.run_with(fsyncs.env(), "keys etc/meridian").unwrap();
    for key in ["secret", "token.key", "authority.pem"] {
        fsyncs.assert_saved(&top, format!("etc/meridian/{key}"));
    }
    let export = top.join("world.jsonl");
    fs::write(&export, "yesterday's").unwrap();
    fs::set_permissions(&export, fs::Permissions::from_mode(0o600)).unwrap();
    stage.run_with(fsyncs.env(), "export world.jsonl").unwrap();
    fsyncs.assert_saved(&top, "world.jsonl");
    assert_eq!(fs::metadata(export).unwrap().mode() & 0o777, 0o600);
}
