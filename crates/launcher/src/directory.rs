//! A directory on this machine.

use std::{
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::{bail, ensure};
use meridian_directory::{Directory, EmbeddedService};

use crate::{
    DirectoryPlan, Port,
    process::{Process, last_words},
};

/// etcd doesn't watch its stdin, so a shell does that for it.
const ETCD_WARDEN: &str = r#"etcd "$@" & read -r _; kill -9 $!; wait"#;
const PATIENCE: Duration = Duration::from_secs(30);

/// The embedded directory or a real etcd, whose members can be stopped and started.
pub struct LocalDirectory {
    folder: PathBuf,
    members: Vec<Member>,
    is_etcd: bool,
    secret: Option<[u8; 32]>,
}

struct Member {
    port: Port,
    peer_port: Port,
    service: Option<EmbeddedService>,
    etcd: Option<Process>,
}

impl LocalDirectory {
    /// Starts it with its data under `folder`, and waits until it answers. With a `secret`, the
    /// embedded one serves only those who hold it.
    pub fn start(
        folder: &Path,
        plan: DirectoryPlan,
        secret: Option<[u8; 32]>,
    ) -> anyhow::Result<Self> {
        let (is_etcd, count, port) = match plan {
            DirectoryPlan::Embedded { port } => (false, 1, port),
            DirectoryPlan::Etcd { members } => (true, members, None),
        };
        ensure!(
            !is_etcd || Command::new("etcd").arg("--version").output().is_ok(),
            "can't run `etcd`; install it (on Debian, the package etcd-server)"
        );
        let member = |_| {
            let (port, peer_port) = (Port::given_or_free(port)?, Port::reserve()?);
            Ok(Member { port, peer_port, service: None, etcd: None })
        };
        let members = (0..count).map(member).collect::<anyhow::Result<_>>()?;
        let mut this = Self { folder: folder.join("directory"), members, is_etcd, secret };
        this.restart_all()?;
        this.wait_until_ready()?;
        Ok(this)
    }

    /// What to give `--directory`.
    pub fn address(&self) -> String {
        let members: Vec<_> = self.members.iter().map(|m| m.port.address().to_string()).collect();
        let scheme = if self.is_etcd { "etcd://" } else { self.secret.map_or("", |_| "tls://") };
        format!("{scheme}{}", members.join(","))
    }

    /// A handle on it.
    pub fn client(&self) -> Directory {
        Directory::at(&self.address(), self.secret.as_ref(), None)
            .expect("its own address is well formed")
    }

    /// How many members it has. The embedded directory is one.
    pub fn members(&self) -> usize {
        self.members.len()
    }

    /// Stops a member at once.
    pub fn kill(&mut self, member: usize) {
        self.members[member].service = None;
        if let Some(etcd) = self.members[member].etcd.take() {
            etcd.dismiss();
        }
    }

    /// Starts a member again, on whatever data it has.
    pub fn restart(&mut self, member: usize) -> anyhow::Result<()> {
        self.kill(member);
        if self.is_etcd {
            meridian_files::create_folder(&self.folder)?;
            let etcd = Process::spawn(&mut self.etcd_command(member), &self.log_file(member))?;
            self.members[member].etcd = Some(etcd);
        } else {
            let service = EmbeddedService::start(
                &self.folder,
                self.members[member].port.address(),
                self.secret.as_ref(),
            )?;
            self.members[member].service = Some(service);
        }
        Ok(())
    }

    /// Stops every member at once.
    pub fn kill_all(&mut self) {
        (0..self.members()).for_each(|member| self.kill(member));
    }

    /// Starts every member again.
    pub fn restart_all(&mut self) -> anyhow::Result<()> {
        (0..self.members()).try_for_each(|member| self.restart(member))
    }

    /// Waits until a majority of its members answer.
    pub fn wait_until_ready(&self) -> anyhow::Result<()> {
        let (client, deadline) = (self.client(), Instant::now() + PATIENCE);
        while let Err(error) = client.coordinator() {
            if Instant::now() > deadline {
                bail!("{error}\n{}", last_words(&self.log_file(0)));
            }
            thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }

    fn log_file(&self, member: usize) -> PathBuf {
        self.folder.join(format!("etcd-{member}.log"))
    }

    fn etcd_command(&self, index: usize) -> Command {
        let url = |port: &Port| format!("http://{}", port.address());
        let named = |(n, member): (usize, &Member)| format!("etcd-{n}={}", url(&member.peer_port));
        let all: Vec<_> = self.members.iter().enumerate().map(named).collect();
        let Member { port, peer_port, .. } = &self.members[index];
        let mut command = Command::new("sh");
        command.args(["-c", ETCD_WARDEN, "sh", "--name", &format!("etcd-{index}")]);
        command.arg("--data-dir").arg(self.folder.join(format!("etcd-{index}")));
        command.args(["--listen-client-urls", &url(port), "--advertise-client-urls", &url(port)]);
        command.args(["--listen-peer-urls", &url(peer_port)]);
        command.args(["--initial-advertise-peer-urls", &url(peer_port)]);
        command.args(["--initial-cluster", &all.join(",")]);
        command
    }
}

impl Drop for LocalDirectory {
    fn drop(&mut self) {
        self.kill_all();
    }
}
