//! A child process with a log file.

use std::{
    fs::{self, File},
    os::unix::{fs::OpenOptionsExt, process::CommandExt},
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
};

use anyhow::Context;
use rustix::{
    process::{Pid, Signal, kill_process},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

/// A child that is killed when this is dropped.
///
/// It must end when its stdin does, which happens however this process ends. It has a process
/// group of its own, so that Ctrl-C reaches only this one.
pub struct Process {
    child: Child,
}

impl Process {
    /// Starts `command`, with all its output added to `log`.
    pub fn spawn(command: &mut Command, log: &Path) -> anyhow::Result<Self> {
        let log = File::options().create(true).append(true).mode(0o600).open(log);
        let log = log.context("can't open a log file")?;
        command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let child = command.spawn().with_context(|| format!("can't run {command:?}"))?;
        Ok(Self { child })
    }

    pub(crate) fn pid(&self) -> u32 {
        self.child.id()
    }

    /// How it ended, if it has.
    pub fn exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Sends it `signal`, unless it has ended.
    pub fn signal(&mut self, signal: Signal) {
        if self.exit().is_none() {
            let _ = kill_process(Pid::from_child(&self.child), signal);
        }
    }

    /// Closes its stdin, and waits for it to end.
    pub fn dismiss(mut self) {
        let _ = self.child.wait();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        let _ = self.child.wait();
    }
}

/// Does `work` with this thread confined to its first `count` cores, which children inherit.
pub(crate) fn on_cores<T>(count: usize, work: impl FnOnce() -> T) -> std::io::Result<T> {
    let (all, mut first) = (sched_getaffinity(None)?, CpuSet::new());
    (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)).take(count).for_each(|it| first.set(it));
    sched_setaffinity(None, &first)?;
    let done = work();
    sched_setaffinity(None, &all)?;
    Ok(done)
}

/// The end of a log, for an error message.
pub fn last_words(log: &Path) -> String {
    let text = fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<_> = text.lines().collect();
    format!("{} ends:\n{}", log.display(), lines[lines.len().saturating_sub(6)..].join("\n"))
}
