//! Where a rollback's plan is kept, from before its first deletion until after its last creation.

use std::{
    env,
    fs::{self, File, TryLockError},
    io::{BufReader, ErrorKind},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail};
use meridian_backup::Plan;
use meridian_world::World;
use serde::{Deserialize, Serialize};

const EXTENSION: &str = "rollback-plan";

/// The folders that may have one rollback's plan.
pub struct Shelf {
    /// The best comes first.
    folders: Vec<PathBuf>,
    label: Label,
}

/// What a plan was made for.
#[derive(Serialize, Deserialize)]
pub struct Label {
    /// The world's config.
    world: String,
    /// A world has no id, and a drill or a staging world may have the same config.
    servers: Vec<String>,
    /// The checksum of the file's part, the area and the filters.
    target: u32,
}

/// A plan's file, which no other run can take up while this exists.
pub struct Saved {
    path: PathBuf,
    _lock: File,
}

impl Label {
    pub fn new(world: &World, servers: Vec<String>, target: u32) -> Self {
        Self { world: world.to_toml(), servers, target }
    }

    /// How this differs from the label of the run at hand.
    fn difference(&self, ours: &Self) -> Option<String> {
        if self.world != ours.world || !self.servers.iter().any(|it| ours.servers.contains(it)) {
            return Some(format!("the world at {}", self.servers.join(", ")));
        }
        (self.target != ours.target).then(|| "another file, area or filter".to_owned())
    }
}

impl Shelf {
    /// The `backup`'s folder comes first, since it may outlast a container. A pipe has none.
    pub fn new(backup: Option<&Path>, label: Label) -> Self {
        let file = backup.and_then(|it| it.canonicalize().ok()).filter(|it| it.is_file());
        let beside = file.and_then(|it| Some(it.parent()?.to_owned()));
        let state = env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
        let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")));
        let folders = beside.into_iter().chain(state.map(|it| it.join("meridian"))).collect();
        Self { folders, label }
    }

    /// The plan that an interrupted run of the same command has left. It warns of any other.
    pub fn find(&self) -> anyhow::Result<Option<(Saved, Plan)>> {
        let files = self.folders.iter().filter_map(|it| it.read_dir().ok()).flatten().flatten();
        let paths = files.map(|it| it.path());
        let mut found = None;
        for path in paths.filter(|it| it.extension().is_some_and(|it| it == EXTENSION)) {
            let name = path.display();
            let unreadable = || {
                format!(
                    "can't read {name}, which an interrupted rollback has left; nothing was changed. \
                     Finish that as the user and with the release that began it, or else delete the file"
                )
            };
            let file = match File::open(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                file => file.with_context(unreadable)?,
            };
            let (label, plan): (Label, Plan) =
                serde_json::from_reader(BufReader::new(&file)).with_context(unreadable)?;
            match label.difference(&self.label) {
                Some(other) => eprintln!(
                    "warning: {name} is the unfinished plan of a rollback for {other}. Objects may \
                     be missing until its command is run again. It is left as it is."
                ),
                None if found.is_none() => found = Some((Saved::lock(path, file)?, plan)),
                None => {}
            }
        }
        Ok(found)
    }

    /// Saves a plan durably, in the first folder that takes it.
    pub fn save(&self, plan: &Plan) -> anyhow::Result<Saved> {
        let name = format!("{:016x}.{EXTENSION}", rand::random::<u64>());
        let mut problems = Vec::new();
        for folder in &self.folders {
            let path = folder.join(&name);
            let saved = meridian_files::create_folder(folder).and_then(|()| {
                meridian_files::replace(&path, |out| {
                    Ok(serde_json::to_writer(out, &(&self.label, plan))?)
                })
            });
            match saved.and_then(|()| File::open(&path)) {
                Ok(file) => return Saved::lock(path, file),
                Err(error) => problems.push(format!("{}: {error}", folder.display())),
            }
        }
        bail!(
            "can't save the plan, which a repeat would need ({}); nothing was changed. Set \
             XDG_STATE_HOME to a folder that this user can write to",
            problems.join("; ")
        )
    }
}

impl Saved {
    fn lock(path: PathBuf, file: File) -> anyhow::Result<Self> {
        // Some network disks have no locks. Two runs at once only repeat each other's work.
        if let Err(TryLockError::WouldBlock) = file.try_lock() {
            bail!(
                "the same rollback is still running, with the plan {}; wait for it",
                path.display()
            );
        }
        Ok(Self { path, _lock: file })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn remove(self) -> anyhow::Result<()> {
        let folder = self.path.parent().expect("it is in one of the folders");
        fs::remove_file(&self.path).and_then(|()| meridian_files::sync_folder(folder)).with_context(
            || {
                format!(
                    "the area was rolled back, but {} is still there; delete it",
                    self.path.display()
                )
            },
        )
    }
}
