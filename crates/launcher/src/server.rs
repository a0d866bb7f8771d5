//! One `meridian serve`, which keeps its name, ports and folder through restarts.

use std::{
    ffi::OsStr,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::bail;
use rustix::process::Signal;

use crate::{
    Port, ServerPlan,
    process::{Process, last_words, on_cores},
};

/// The exit status of a server that has stopped in order, and left regions without a majority.
pub const LEFT_LAST_COPIES: u8 = 3;

pub(crate) struct Server {
    pub name: String,
    pub data: PathBuf,
    pub log: PathBuf,
    pub plan: ServerPlan,
    pub client_port: Port,
    pub admin_port: Port,
    pub peer_port: Port,
    pub exit_code: Option<i32>,
    /// Whether its present process may end with [`LEFT_LAST_COPIES`].
    pub may_leave_last_copies: bool,
    process: Option<Process>,
    last_signal: Option<Signal>,
}

impl Server {
    pub fn new(folder: &Path, index: usize, plan: ServerPlan) -> anyhow::Result<Self> {
        let name = ServerPlan::name_of(plan.number.map_or(index, usize::from));
        Ok(Self {
            data: folder.join(&name),
            log: folder.join(format!("{name}.log")),
            name,
            client_port: Port::given_or_free(plan.client_port)?,
            admin_port: Port::given_or_free(plan.admin_port)?,
            peer_port: Port::given_or_free(plan.peer_port)?,
            plan,
            exit_code: None,
            may_leave_last_copies: false,
            process: None,
            last_signal: None,
        })
    }

    pub fn start(&mut self, binary: &Path, directory: &str, keys: &[&OsStr]) -> anyhow::Result<()> {
        self.kill();
        let mut command = Command::new(binary);
        command.args([
            "serve",
            "--exit-with-stdin",
            "--directory",
            directory,
            "--name",
            &self.name,
        ]);
        command.args(["--domain", self.plan.domain.as_ref().unwrap_or(&self.name)]);
        command.arg("--data").arg(&self.data).args(keys);
        command.args(["--peers", &self.peer_port.address().to_string()]);
        command.args(["--clients", &self.client_port.address().to_string()]);
        command.args(["--admin", &self.admin_port.address().to_string()]);
        command.args(&self.plan.args).envs(self.plan.env.clone());
        let spawn = || Process::spawn(&mut command, &self.log);
        self.process = Some(on_cores(self.plan.cores.unwrap_or(usize::MAX), spawn)??);
        Ok(())
    }

    pub fn kill(&mut self) {
        (self.process, self.last_signal, self.may_leave_last_copies) = (None, None, false);
    }

    pub fn signal(&mut self, signal: Signal) {
        if let Some(process) = &mut self.process {
            process.signal(signal);
            self.last_signal = Some(signal);
        }
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.as_ref().map(Process::pid)
    }

    /// Whether it was started, and has been neither paused nor told to stop.
    pub fn should_be_ready(&self) -> bool {
        self.process.is_some() && self.last_signal.is_none_or(|signal| signal == Signal::CONT)
    }

    /// Notices if it has ended, and fails unless it was told to and did so as expected.
    pub fn check(&mut self) -> anyhow::Result<()> {
        let Some(status) = self.process.as_mut().and_then(Process::exit) else { return Ok(()) };
        let was_told = self.last_signal == Some(Signal::TERM);
        let is_excused =
            self.may_leave_last_copies && status.code() == Some(LEFT_LAST_COPIES.into());
        self.kill();
        self.exit_code = status.code();
        if !(was_told && (status.success() || is_excused)) {
            bail!("{} ended ({status}); {}", self.name, last_words(&self.log));
        }
        Ok(())
    }
}
