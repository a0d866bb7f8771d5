//! `meridian up`: a cluster on this machine, until Ctrl-C.

use std::{net::SocketAddr, path::PathBuf, thread, time::Duration};

use anyhow::{Context, ensure};
use meridian_access::{Grant, Role};
use meridian_directory::{Ledger, Phase};
use meridian_launcher::{
    ClusterPlan, DirectoryPlan, Keys, LocalCluster, LocalDirectory, Port, ServerPlan,
};
use meridian_world::World;

use crate::{config, create, signals::StopRequest, token};

const DEFAULT_WORLD: &str =
    "name = 'town'\nregions = [4, 4]\nregion_side_m = 256\nthreshold = 0.02";
const DEFAULT_SERVERS: usize = 3;
/// Each server's admin port is this far above its client port.
const ADMIN_OFFSET: u16 = 1000;
const INSPECTOR_TOKEN_HOURS: u32 = 7 * 24;

#[derive(clap::Args)]
pub struct Args {
    /// How many server processes [default: as many as last time, or 3]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=i64::from(ADMIN_OFFSET)))]
    servers: Option<u16>,
    /// The world's config file [default: the stored world, or a town of 4 × 4 regions]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The folder that keeps the world between starts.
    #[arg(long, default_value = "meridian-data", value_name = "DIR")]
    data: PathBuf,
    /// The first server's port for clients, from which the others count up. Each server's admin port
    /// is 1,000 above its own, and its port for peers is its last or any free one. The directory takes the port
    /// below. 0 picks free ones throughout.
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(..60_000))]
    port: u16,
    /// Ask clients for TLS and login tokens, with keys that are made in the data folder.
    #[arg(long)]
    tls: bool,
    /// More arguments for every `meridian serve`.
    #[arg(last = true)]
    serve: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut cluster = LocalCluster::start(args.plan()?)?;
    let stop = StopRequest::listen()?;
    announce(&mut cluster)?;
    println!(
        "Clients connect to any of the servers. Data and logs are in {}.",
        args.data.display()
    );
    println!("Ready. Ctrl-C stops it.");
    while !stop.is_made() {
        look_after(&mut cluster)?;
        thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}

/// Says what runs where.
pub fn announce(cluster: &mut LocalCluster) -> anyhow::Result<()> {
    println!("Running {}\n", create::describe(&cluster.map()?));
    for (server, (url, pid)) in cluster.urls().iter().zip(cluster.pids()).enumerate() {
        let (name, admin) = (cluster.name(server), cluster.admin_url(server));
        println!("  {name:<11} {url}   admin {admin}   pid {}", pid.unwrap_or(0));
    }
    println!("  {:<11} {}\n", "directory", cluster.directory().address());
    println!("Watch it in the inspector:\n  {}\n", inspector_url(cluster, 0)?);
    if cluster.is_secure() {
        let Keys { token_key, authority, secret } = cluster.keys();
        let (key, world) = (token_key.display(), cluster.map()?.world.name);
        println!("Clients trust {}, and log in with a token:", authority.display());
        println!("  meridian token --token-key {key} --world {world:?} player ada --avatar 1\n");
        let (secret, address) = (secret.display().to_string(), cluster.directory().address());
        println!("Commands such as `meridian status` need these:");
        println!("  export MERIDIAN_DIRECTORY={address} MERIDIAN_SECRET_FILE={secret}\n");
    }
    Ok(())
}

/// The inspector's address on one server, with an operator's token.
pub fn inspector_url(cluster: &LocalCluster, server: usize) -> anyhow::Result<String> {
    let (operator, world) = (Grant::new("operator", Role::Operator), cluster.map()?.world.name);
    let token = token::mint(&cluster.keys().token_key, &world, operator, INSPECTOR_TOKEN_HOURS)?;
    Ok(format!("{}/inspector/#{token}", cluster.admin_url(server)))
}

/// Tells of any server that has ended, and fails once all have.
pub fn look_after(cluster: &mut LocalCluster) -> anyhow::Result<()> {
    if let Err(error) = cluster.check() {
        ensure!(cluster.pids().iter().any(Option::is_some), error);
        eprintln!("{error}\nThe other servers go on.");
    }
    Ok(())
}

/// Numbers the servers' ports from `first`, unless that is 0.
pub fn use_ports(plan: &mut ClusterPlan, first: u16) {
    plan.directory = DirectoryPlan::Embedded { port: first.checked_sub(1) };
    for (place, server) in (0..).zip(&mut plan.servers).filter(|_| first != 0) {
        let port = first + server.number.unwrap_or(place);
        (server.client_port, server.admin_port) = (Some(port), Some(port + ADMIN_OFFSET));
    }
}

/// A server at a new address must first wait, in case it is a copy of one that runs. So each gets
/// its last port, unless any of those is taken.
fn reuse_peer_ports(plan: &mut ClusterPlan, stored: &Ledger) {
    let last_port = |server: &ServerPlan| {
        let id = stored.id_of(&ServerPlan::name_of(server.number?.into()))?;
        let address: SocketAddr = stored.listings[&id].profile.peer_address.parse().ok()?;
        Port::is_free(address).then_some(address.port())
    };
    if let Some(ports) = plan.servers.iter().map(last_port).collect::<Option<Vec<_>>>() {
        for (server, port) in plan.servers.iter_mut().zip(ports) {
            server.peer_port = Some(port);
        }
    }
}

impl Args {
    fn plan(&self) -> anyhow::Result<ClusterPlan> {
        let stored = self.stored();
        let read = if stored.is_some() { config::read } else { config::read_new };
        let config = self.config.as_deref().map(read).transpose()?;
        let world = config.or_else(|| Some(stored.as_ref()?.world.clone()));
        let world = world.map_or_else(|| World::from_toml(DEFAULT_WORLD), Ok)?;

        let binary = std::env::current_exe().context("can't find this program's own file")?;
        let mut plan = ClusterPlan::new(binary, &self.data, world, 0);
        let server = |number| ServerPlan { number: Some(number), ..ServerPlan::default() };
        plan.servers = self.numbers(stored.as_ref()).into_iter().map(server).collect();
        use_ports(&mut plan, self.port);
        if let Some(stored) = &stored {
            reuse_peer_ports(&mut plan, stored);
        }
        plan.is_secure = self.tls;
        plan.servers.iter_mut().for_each(|server| server.args.clone_from(&self.serve));
        Ok(plan)
    }

    /// Which servers to start. A drain leaves a gap in the numbers, and a folder that is of no more use.
    fn numbers(&self, stored: Option<&Ledger>) -> Vec<u16> {
        let name = |number: u16| ServerPlan::name_of(number.into());
        let phase = |number| Some(stored?.listings[&stored?.id_of(&name(number))?].phase);
        let (mut numbers, mut unused): (Vec<_>, Vec<_>) =
            (0..ADMIN_OFFSET).partition(|&number| phase(number).is_some());
        numbers.sort_by_key(|&number| phase(number) == Some(Phase::Draining));
        unused.retain(|&number| stored.is_none() || !self.data.join(name(number)).exists());
        let last_time = Some(numbers.len()).filter(|&count| count > 0);
        numbers.extend(unused);
        numbers.truncate(self.servers.map(usize::from).or(last_time).unwrap_or(DEFAULT_SERVERS));
        numbers.sort_unstable();
        numbers
    }

    /// What the last start left. Whatever fails here fails again in the start, which explains it.
    fn stored(&self) -> Option<Ledger> {
        let plan = DirectoryPlan::Embedded { port: None };
        LocalDirectory::start(&self.data, plan, None).ok()?.client().ledger().ok()
    }
}
