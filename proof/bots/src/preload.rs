//! Slowed time, slow threads and slow disks, all through the library in proof/preload.

use std::{
    convert::Infallible,
    env,
    fs::{self, File},
    io::{self, Write},
    os::{fd::IntoRawFd, unix::process::CommandExt},
    path::{Path, PathBuf},
    process::{self, Command},
};

use anyhow::{Context, Result};
use rustix::{
    fs::{MemfdFlags, memfd_create},
    time::{ClockId, clock_gettime},
};

#[path = "../../preload/src/settings.rs"]
mod settings;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/preload.so"));
/// A write with its fsync costs a journalling file system about this many operations: the data,
/// the journal's entry, and its commit.
const OPERATIONS_AN_FSYNC: f64 = 3.0;

/// How many times more slowly than real time this process's clocks run. Usually that is 1.
pub fn slowdown() -> u16 {
    let setting = env::var(settings::SLOW_TIME).unwrap_or_default();
    setting.split(' ').next().and_then(|factor| factor.parse().ok()).unwrap_or(1)
}

/// Starts this program again in place, with its clocks and its children's slowed `factor` times.
pub fn restart_in_slowed_time(factor: u16) -> Result<Infallible> {
    let [monotonic_ns, realtime_ns] = [ClockId::Monotonic, ClockId::Realtime]
        .map(clock_gettime)
        .map(|time| i128::from(time.tv_sec) * 1_000_000_000 + i128::from(time.tv_nsec));
    let mut command = Command::new(env::current_exe()?);
    command.args(env::args_os().skip(1)).envs([library()?]);
    command.env(settings::SLOW_TIME, format!("{factor} {monotonic_ns} {realtime_ns}"));
    Err(command.exec()).context("can't start again in slowed time")
}

/// The environment variable that preloads the library. The file is in memory, and lasts as long as
/// this process, so nothing is left behind.
pub(crate) fn library() -> Result<(String, String)> {
    let mut file = File::from(memfd_create("meridian-preload", MemfdFlags::empty())?);
    file.write_all(LIBRARY).context("can't write the library to preload")?;
    Ok(("LD_PRELOAD".to_owned(), format!("/proc/{}/fd/{}", process::id(), file.into_raw_fd())))
}

/// What a server must have in its environment, beside the library, for its threads to work this
/// many times more slowly than usual. In slowed time they are slowed as the clocks are, too.
pub(crate) fn slow_work(slowness: u16) -> (String, String) {
    (settings::SLOW_WORK.to_owned(), (slowness * slowdown()).to_string())
}

/// The speed of the disk of one server into which the library was preloaded.
pub(crate) struct DiskSpeed(PathBuf);

impl DiskSpeed {
    pub fn of(cluster_folder: &Path, server: usize) -> Self {
        Self(cluster_folder.join(format!("server-{server}.fsync-microseconds")))
    }

    /// What the server must have in its environment.
    pub fn variable(&self) -> (String, String) {
        (settings::SLOW_DISK.to_owned(), self.0.display().to_string())
    }

    pub fn limit(&self, operations_per_s: f64) -> io::Result<()> {
        fs::write(&self.0, format!("{:.0}", 1e6 * OPERATIONS_AN_FSYNC / operations_per_s))
    }

    pub fn restore(&self) -> io::Result<()> {
        fs::write(&self.0, "")
    }
}
