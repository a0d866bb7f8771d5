//! A cluster on this machine, started by the commands of `docs/operating/operations.md`.

mod disk;
mod faults;
mod network;
mod recoveries;
mod relics;

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rand::{SeedableRng, rngs::StdRng};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout};

pub use self::faults::Mishap;
use self::network::Network;
use crate::client::Access;
use crate::record::{Fault, Record, now_us};
use crate::workload::{self, Load};

/// Below the ports that systems give to outgoing connections, which start at 16,384 on some.
const DIRECTORY_PORT: usize = 12_399;
const PEER_PORTS: usize = 11_400;
const CLIENT_PORTS: usize = 12_400;
const ADMIN_PORTS: usize = 13_400;
const RECOVERY_LIMIT: Duration = Duration::from_secs(90);

/// What to start, and what to do to it.
#[derive(Clone, Debug, clap::Args)]
pub struct Plan {
    /// The `meridian` program
    #[arg(long, env = "MERIDIAN_BIN")]
    pub meridian: PathBuf,
    /// How many servers
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(3..100))]
    pub servers: u8,
    /// How many of them found the world. The rest join under load [default: all]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    pub founders: Option<u8>,
    /// Into how many failure domains they are dealt [default: one for each]
    #[arg(long, value_parser = clap::value_parser!(u8).range(3..))]
    pub domains: Option<u8>,
    /// The world's config, but for its name
    #[arg(long, default_value = "regions = [4, 3]\nregion_side_m = 256\nthreshold = 0.02")]
    pub world: String,
    /// Serve clients over TLS, and ask them for tokens
    #[arg(long)]
    pub tls: bool,
    /// The faults to inject, one after another [default: one of each]
    #[arg(long, value_delimiter = ',')]
    pub faults: Vec<Mishap>,
    /// How long each fault lasts. Over 5, the promises must be kept again while it does
    #[arg(long, default_value_t = 7)]
    pub fault_s: u64,
    /// How long all is well before, between and after the faults
    #[arg(long, default_value_t = 4)]
    pub calm_s: u64,
}

/// Starts a cluster, and plays the load on it through the faults. Returns the servers' folder too,
/// which has their logs.
pub async fn run(plan: Plan, load: Load) -> Result<(Record, TempDir)> {
    let mut cluster = Cluster::start(plan, load.seed).await?;
    let mut record = workload::play(cluster.access().await?, load, cluster.suffer_plan()).await?;
    cluster.note_crashes();
    record.is_new_world = true;
    (record.faults, record.casualties) = (cluster.faults, cluster.casualties);
    Ok((record, cluster.folder))
}

struct Cluster {
    plan: Plan,
    /// An address on loopback that is this cluster's alone, so that its ports are always free.
    host: String,
    directory: Option<Child>,
    servers: Vec<Option<Child>>,
    /// How many of them have been started so far.
    members: usize,
    founded_us: u64,
    routes: Vec<Vec<String>>,
    network: Network,
    faults: Vec<Fault>,
    casualties: Vec<String>,
    /// Whether an empty folder has taken the place of the one that the first server was founded with.
    is_relic_replaced: bool,
    rng: StdRng,
    folder: TempDir,
}

impl Cluster {
    async fn start(plan: Plan, seed: u64) -> Result<Self> {
        let count = usize::from(plan.servers);
        let founders = plan.founders.map_or(count, usize::from).min(count);
        let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
        let mut cluster = Self {
            plan: Plan { meridian: std::path::absolute(&plan.meridian)?, ..plan },
            host: format!("127.{a}.{b}.{c}"),
            directory: None,
            servers: (0..count).map(|_| None).collect(),
            members: founders,
            founded_us: now_us(),
            routes: vec![Vec::new(); count],
            network: Network::default(),
            faults: Vec::new(),
            casualties: Vec::new(),
            is_relic_replaced: false,
            rng: StdRng::seed_from_u64(seed),
            folder: TempDir::with_prefix("meridian-audit-")?,
        };
        cluster.call("keys .").await?;
        cluster.start_directory()?;
        for from in 0..count {
            for to in (0..count).filter(|&to| to != from) {
                let target = cluster.address(PEER_PORTS + to);
                let proxy = cluster.network.add_link(&cluster.host, (from, to), target).await?;
                cluster.routes[from].push(format!("--route={to}={proxy}"));
            }
        }
        (0..founders).try_for_each(|server| cluster.start_server(server))?;
        let config = format!("name = \"audit\"\n{}\n", cluster.plan.world);
        fs::write(cluster.folder.path().join("world.toml"), config)?;
        cluster.await_directory().await;
        cluster.call(&format!("create --config world.toml --servers {founders}")).await?;
        cluster.await_ready().await?;
        cluster.keep_relics()?;
        Ok(cluster)
    }

    async fn access(&self) -> Result<Access> {
        let urls = (0..self.servers.len()).map(|server| self.url(server)).collect();
        if !self.plan.tls {
            return Access::new(urls, String::new(), None);
        }
        let authority = self.folder.path().join("authority.pem");
        Access::new(urls, self.token("service").await?, Some(&authority))?
            .with_token_key(&self.folder.path().join("token.key"))
    }

    fn url(&self, server: usize) -> String {
        let scheme = if self.plan.tls { "wss" } else { "ws" };
        format!("{scheme}://{}", self.address(CLIENT_PORTS + server))
    }

    async fn token(&self, role: &str) -> Result<String> {
        self.call(&format!("token --token-key token.key --world audit {role} audit")).await
    }

    fn address(&self, port: usize) -> String {
        format!("{}:{port}", self.host)
    }

    fn data(&self, server: usize) -> PathBuf {
        self.folder.path().join(name(server))
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(&self.plan.meridian);
        command.args(words.split(' ')).current_dir(self.folder.path()).kill_on_drop(true);
        command.env("MERIDIAN_DIRECTORY", self.address(DIRECTORY_PORT));
        command
    }

    async fn call(&self, words: &str) -> Result<String> {
        let output = self.command(words).output().await;
        let output = output.with_context(|| format!("running {}", self.plan.meridian.display()))?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`meridian {words}` failed: {complaint}");
        Ok(String::from_utf8(output.stdout)?.trim().to_owned())
    }

    fn spawn(&self, name: &str, command: &mut Command) -> Result<Child> {
        let path = self.folder.path().join(format!("{name}.log"));
        let log = File::options().create(true).append(true).open(path)?;
        Ok(command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log).spawn()?)
    }

    fn start_directory(&mut self) -> Result<()> {
        let words = format!("directory --data directory --listen {}", self.address(DIRECTORY_PORT));
        self.directory = Some(self.spawn("directory", &mut self.command(&words))?);
        Ok(())
    }

    fn start_server(&mut self, server: usize) -> Result<()> {
        self.servers[server] = Some(self.spawn_server(server, &name(server), server)?);
        Ok(())
    }

    fn domain(&self, server: usize) -> usize {
        server % usize::from(self.plan.domains.unwrap_or(self.plan.servers))
    }

    /// Starts a process as `server`, on the folder `data` and on the ports of this `machine`.
    fn spawn_server(&self, server: usize, data: &str, machine: usize) -> Result<Child> {
        let (name, domain, host) = (name(server), self.domain(server), &self.host);
        let [peers, clients, admin] =
            [PEER_PORTS, CLIENT_PORTS, ADMIN_PORTS].map(|first| self.address(first + machine));
        let mut command = self.command(&format!(
            "serve --name {name} --domain d{domain} --data {data} --host {host} --peers {peers} \
             --clients {clients} --admin {admin} --secret-file secret --operator-key token.key \
             --threads 2 --exit-with-stdin"
        ));
        command.args(&self.routes[server]);
        if self.plan.tls {
            command.args(["--tls", "--token-key", "token.key"]);
        }
        self.spawn(data, &mut command)
    }

    fn signal(&self, server: usize, signal: Signal) -> Result<()> {
        send_signal(self.servers[server].as_ref().context("the server isn't running")?, signal)
    }

    /// Signals them all at once, and then waits for them to end.
    async fn stop(&mut self, servers: &[usize], signal: Signal) -> Result<()> {
        servers.iter().try_for_each(|&server| self.signal(server, signal))?;
        for &server in servers {
            if let Some(mut process) = self.servers[server].take() {
                timeout(RECOVERY_LIMIT, process.wait()).await.context("a server won't stop")??;
            }
        }
        Ok(())
    }

    /// Notes each server that has stopped unasked, with the end of its log.
    fn note_crashes(&mut self) {
        for (server, slot) in self.servers.iter_mut().enumerate() {
            if let Some(Ok(Some(status))) = slot.as_mut().map(Child::try_wait) {
                *slot = None;
                let log = self.folder.path().join(format!("{}.log", name(server)));
                let log = fs::read_to_string(log).unwrap_or_default();
                let last_words: Vec<_> = log.lines().rev().take(4).collect();
                self.casualties.push(format!("{} ended, {status}: {last_words:?}", name(server)));
            }
        }
    }

    async fn await_directory(&self) {
        let give_up = Instant::now() + RECOVERY_LIMIT;
        while TcpStream::connect(self.address(DIRECTORY_PORT)).await.is_err()
            && Instant::now() < give_up
        {
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// Starts whichever servers are down, and waits until all say that they are ready.
    async fn await_ready(&mut self) -> Result<()> {
        let give_up = Instant::now() + RECOVERY_LIMIT;
        self.note_crashes();
        for server in 0..self.members {
            if self.servers[server].is_none() {
                self.start_server(server)?;
            }
        }
        for server in 0..self.members {
            while !matches!(
                timeout(Duration::from_secs(2), self.is_ready(server)).await,
                Ok(Ok(true))
            ) {
                self.note_crashes();
                if self.servers[server].is_none() || Instant::now() > give_up {
                    bail!("{} did not become ready. {}", name(server), self.call("status").await?);
                }
                sleep(Duration::from_millis(100)).await;
            }
        }
        Ok(())
    }

    async fn is_ready(&self, server: usize) -> Result<bool> {
        // `/ready` stays true on a server that goes on working, even if some region doesn't.
        Ok(self.get(server, "/ready").await?.starts_with("HTTP/1.1 200")
            && self.get(server, "/status").await?.contains(r#""is_ready":true"#))
    }

    async fn get(&self, server: usize, path: &str) -> Result<String> {
        let mut admin = TcpStream::connect(self.address(ADMIN_PORTS + server)).await?;
        let request = format!("GET {path} HTTP/1.1\r\nHost: audit\r\nConnection: close\r\n\r\n");
        admin.write_all(request.as_bytes()).await?;
        let mut response = String::new();
        admin.read_to_string(&mut response).await?;
        Ok(response)
    }
}

fn send_signal(process: &Child, signal: Signal) -> Result<()> {
    let pid = process.id().and_then(|id| Pid::from_raw(id as i32));
    Ok(kill_process(pid.context("the server isn't running")?, signal)?)
}

/// The founders of a world get their ids in the order of their names, which `--route` relies on.
fn name(server: usize) -> String {
    format!("s{server:02}")
}
