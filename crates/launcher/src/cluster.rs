//! The cluster as a whole.

use std::{
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::{bail, ensure};
use meridian_directory::{
    Error, IfMissing, Ledger, ORDERS_LAPSE_AFTER, Order, Phase, ServerStatus, Status,
};
use meridian_placement::Map;
use meridian_world::World;
use rustix::process::Signal;

use crate::{
    ClusterPlan, Keys, LocalDirectory, ServerPlan,
    founding::{Founding, order_for_unstarted_regions},
    process::{Process, last_words},
    read_secret,
    server::Server,
};

const PATIENCE: Duration = Duration::from_secs(120);
/// A halted server that the directory lets in after all has started again by then.
const HALT_PATIENCE: Duration = Duration::from_secs(8);
const POLL: Duration = Duration::from_millis(100);

/// A directory and its servers, all killed when this is dropped. Servers are numbered from 0.
pub struct LocalCluster {
    binary: PathBuf,
    folder: PathBuf,
    servers: Vec<Server>,
    directory: LocalDirectory,
    keys: Keys,
    is_secure: bool,
}

impl LocalCluster {
    /// Starts everything, creates the world if it is new, and waits until every server is ready.
    pub fn start(plan: ClusterPlan) -> anyhow::Result<Self> {
        let ClusterPlan { binary, is_other_release, folder, world, servers, directory, is_secure } =
            plan;
        ensure!(!servers.is_empty(), "a cluster needs at least one server");
        let keys = Keys::make(&folder)?;
        let secret = is_secure.then(|| read_secret(&keys.secret)).transpose()?;
        let directory = LocalDirectory::start(&folder, directory, secret)?;
        let mut cluster = Self { binary, folder, servers: Vec::new(), directory, keys, is_secure };
        if let Ok(stored) = cluster.ledger() {
            cluster.match_stored(&stored, &world, servers.len())?;
        }
        for server in servers {
            cluster.add(server)?;
        }
        let founding = Founding::in_folder(&cluster.folder);
        if cluster.is_new() {
            founding.begin()?;
        }
        match is_other_release {
            true => cluster.create_by_command(&world)?,
            false => cluster.create_if_new(&world)?,
        }
        cluster.match_stored(&cluster.ledger()?, &world, cluster.len())?;
        if founding.is_unfinished() {
            cluster.start_unstarted_regions()?;
            founding.finish()?;
        }
        cluster.wait_until_ready()?;
        Ok(cluster)
    }

    fn is_new(&self) -> bool {
        matches!(self.directory.client().ledger(), Err(Error::NoWorld))
            && (0..self.len()).all(|server| !self.data_dir(server).join("log").exists())
    }

    fn start_unstarted_regions(&mut self) -> anyhow::Result<()> {
        let mut next_order = Instant::now();
        self.wait_until_ready_with(|cluster| {
            if Instant::now() >= next_order
                && let Some(order) =
                    cluster.status().ok().as_ref().and_then(order_for_unstarted_regions)
                && cluster.directory.client().give(&order).is_ok()
            {
                next_order = Instant::now() + ORDERS_LAPSE_AFTER;
            }
        })
    }

    fn match_stored(&self, stored: &Ledger, world: &World, servers: usize) -> anyhow::Result<()> {
        let folder = self.folder.display();
        ensure!(
            stored.world == *world,
            "the config differs from the world stored in {folder}, which can't be changed. \
             Use another folder, or this config:\n\n{}",
            stored.world.to_toml()
        );
        let needed =
            stored.listings.values().filter(|listing| listing.phase != Phase::Draining).count();
        ensure!(
            servers >= needed,
            "the world in {folder} is stored on {needed} servers, so {servers} can't run it; \
             start them all, and then use `meridian drain`"
        );
        Ok(())
    }

    /// Has the servers' own program create the world, which must be new.
    fn create_by_command(&mut self, world: &World) -> anyhow::Result<()> {
        let (config, log) = (self.folder.join("world.toml"), self.folder.join("create.log"));
        fs::write(&config, world.to_toml())?;
        let mut command = Command::new(&self.binary);
        command.args(["create", "--directory", &self.directory.address()]);
        command.args(["--servers", &self.len().to_string()]);
        command.args(["--timeout-s", &PATIENCE.as_secs().to_string()]);
        command.arg("--config").arg(config).arg("--secret-file").arg(&self.keys.secret);
        let mut process = Process::spawn(&mut command, &log)?;
        loop {
            self.check()?;
            match process.exit() {
                Some(status) if status.success() => return Ok(()),
                Some(_) => bail!("can't create the world; {}", last_words(&log)),
                None => thread::sleep(POLL),
            }
        }
    }

    fn create_if_new(&mut self, world: &World) -> anyhow::Result<()> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let directory = self.directory.client();
            let outcome = match directory.create(world, self.len(), Duration::from_secs(2)) {
                // These folders and this directory are one cluster, or they wouldn't lie together.
                Err(Error::LedgerLost { .. }) => directory.restore(IfMissing::Refuse),
                created => created,
            };
            match outcome {
                Ok(_) | Err(Error::WorldExists(_)) => return Ok(()),
                Err(Error::ServersMissing(names))
                    if names.iter().any(|name| self.servers.iter().all(|it| it.name != *name)) =>
                {
                    bail!("the world is also stored on {}; start more servers", names.join(", "))
                }
                Err(error) if Instant::now() > deadline => return Err(error.into()),
                Err(_) => thread::sleep(POLL),
            }
            self.check()?;
        }
    }

    /// Waits until every server that should be running is ready, and has been given its work.
    pub fn wait_until_ready(&mut self) -> anyhow::Result<()> {
        self.wait_until_ready_with(|_| {})
    }

    fn wait_until_ready_with(&mut self, mut help: impl FnMut(&Self)) -> anyhow::Result<()> {
        let deadline = Instant::now() + PATIENCE;
        let mut none_halted_at = Instant::now();
        loop {
            self.check()?;
            help(self);
            match self.halted() {
                None => none_halted_at = Instant::now(),
                Some((name, why)) => {
                    ensure!(none_halted_at.elapsed() < HALT_PATIENCE, "{name} has halted: {why}");
                }
            }
            match self.laggard() {
                None => return Ok(()),
                Some(late) if Instant::now() > deadline => {
                    bail!("{} isn't ready after {PATIENCE:?}; {}", late.name, last_words(&late.log))
                }
                Some(_) => thread::sleep(POLL),
            }
        }
    }

    /// Whether [`Self::wait_until_ready`] would return at once.
    pub fn is_ready(&self) -> bool {
        self.laggard().is_none()
    }

    /// The name of a server that has halted, and why it has.
    fn halted(&self) -> Option<(String, String)> {
        let mut servers = self.status().ok()?.servers.into_iter();
        servers.find_map(|server| Some((server.profile.name, server.halted?)))
    }

    fn laggard(&self) -> Option<&Server> {
        let status = self.status().ok();
        let is_at_work = |server: &Server| {
            let Some(Status { servers, revision, .. }) = &status else { return false };
            servers.iter().any(|ServerStatus { profile, phase, health, .. }| {
                profile.peer_address == server.peer_port.address().to_string()
                    && matches!(phase, Phase::Serving | Phase::Draining)
                    && health.as_ref().is_some_and(|it| it.is_ready && it.revision == *revision)
            })
        };
        self.servers.iter().find(|server| server.should_be_ready() && !is_at_work(server))
    }

    /// The status, by the last reports of the processes that run now. It doesn't wait for new ones.
    pub fn status(&self) -> anyhow::Result<Status> {
        let (directory, pids) = (self.directory.client(), self.pids());
        let mut reports = directory.last_reports()?;
        reports.retain(|report| pids.contains(&Some(report.pid)));
        Ok(Status::new(&directory.ledger()?, reports, directory.coordinator()?))
    }

    /// Starts moving all that these servers have to the others.
    pub fn drain(&self, servers: &[usize]) -> anyhow::Result<()> {
        let names = servers.iter().map(|&server| self.name(server).to_owned()).collect();
        Ok(self.directory.client().give(&Order::Drain(names)).map(drop)?)
    }

    /// Whether nothing needs these servers any more.
    pub fn is_drained(&self, servers: &[usize]) -> bool {
        let names: Vec<_> = servers.iter().map(|&server| self.name(server)).collect();
        self.status().is_ok_and(|status| status.remainder(&names).is_empty())
    }

    /// Fails, once, for a server that has ended without being told to, or not cleanly.
    pub fn check(&mut self) -> anyhow::Result<()> {
        self.servers.iter_mut().try_for_each(Server::check)
    }

    /// The exit status of the last process of this server that [`Self::check`] has found ended.
    pub fn exit_code(&self, server: usize) -> Option<i32> {
        self.servers[server].exit_code
    }

    /// Starts one more server, and returns its number.
    pub fn add(&mut self, plan: ServerPlan) -> anyhow::Result<usize> {
        let server = self.len();
        self.servers.push(Server::new(&self.folder, server, plan)?);
        self.restart(server)?;
        Ok(server)
    }

    /// Starts a server on the same ports and folder, first killing it if it runs.
    pub fn restart(&mut self, server: usize) -> anyhow::Result<()> {
        let mut keys = vec!["--secret-file".as_ref(), self.keys.secret.as_os_str()];
        let token_key = OsString::from(self.keys.token_key_flag());
        keys.extend(["--operator-key".as_ref(), token_key.as_os_str()]);
        if self.is_secure {
            keys.extend(["--tls".as_ref(), "--token-key".as_ref(), token_key.as_os_str()]);
        }
        self.servers[server].start(&self.binary, &self.directory.address(), &keys)
    }

    /// Ends a server with SIGKILL.
    pub fn kill(&mut self, server: usize) {
        self.servers[server].kill();
    }

    /// Sends a server SIGTERM. Once it has handed over and ended, [`Self::check`] clears its pid.
    pub fn terminate(&mut self, server: usize) {
        self.servers[server].signal(Signal::TERM);
    }

    /// Lets this server's process say, as it stops, that regions can't run without it. [`Self::check`] otherwise fails for that.
    pub fn allow_last_copies(&mut self, server: usize) {
        self.servers[server].may_leave_last_copies = true;
    }

    /// Freezes a server.
    pub fn pause(&mut self, server: usize) {
        self.servers[server].signal(Signal::STOP);
    }

    /// Wakes a paused server.
    pub fn resume(&mut self, server: usize) {
        self.servers[server].signal(Signal::CONT);
    }

    /// How many servers there are, running or not.
    #[allow(clippy::len_without_is_empty, reason = "there is always one")]
    pub fn len(&self) -> usize {
        self.servers.len()
    }

    /// Where clients connect to each server.
    pub fn urls(&self) -> Vec<String> {
        let scheme = if self.is_secure { "wss" } else { "ws" };
        self.servers
            .iter()
            .map(|server| format!("{scheme}://{}", server.client_port.address()))
            .collect()
    }

    /// Where operators reach a server.
    pub fn admin_url(&self, server: usize) -> String {
        format!("http://{}", self.servers[server].admin_port.address())
    }

    /// Each server's process, unless it is stopped.
    pub fn pids(&self) -> Vec<Option<u32>> {
        self.servers.iter().map(Server::pid).collect()
    }

    /// A server's name in the ledger.
    pub fn name(&self, server: usize) -> &str {
        &self.servers[server].name
    }

    /// The folder that holds every server's data and log.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// All that a server keeps on disk.
    pub fn data_dir(&self, server: usize) -> &Path {
        &self.servers[server].data
    }

    /// Where a server's output goes, through all its restarts.
    pub fn log_file(&self, server: usize) -> &Path {
        &self.servers[server].log
    }

    /// The plan for a server's next start.
    pub fn plan_mut(&mut self, server: usize) -> &mut ServerPlan {
        &mut self.servers[server].plan
    }

    /// The cluster's keys. Clients need them only if it is secure.
    pub fn keys(&self) -> &Keys {
        &self.keys
    }

    /// Whether clients need tokens and TLS.
    pub fn is_secure(&self) -> bool {
        self.is_secure
    }

    /// The cluster's directory.
    pub fn directory(&mut self) -> &mut LocalDirectory {
        &mut self.directory
    }

    /// The directory's ledger as it is now.
    pub fn ledger(&self) -> anyhow::Result<Ledger> {
        Ok(self.directory.client().ledger()?)
    }

    /// The directory's map as it is now.
    pub fn map(&self) -> anyhow::Result<Map> {
        Ok(self.ledger()?.map())
    }
}
