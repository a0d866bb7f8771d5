//! `meridian bench`: plays bots against a cluster, checks every promise, and measures.

use std::{
    env, fs,
    net::SocketAddr,
    num::NonZeroU32,
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgGroup, value_parser};
use meridian_access::Caps;
use meridian_bots::{
    Bench, ClusterOptions, Credentials, Distances, FaultPlan, Hiring, LinkProfile, Page,
    RigOptions, ServerCores, TargetCluster, Witnesses,
};
use meridian_workloads::{Motion, Recipe, Script, Wobble, Workload};
use tempfile::TempDir;

use crate::{caps, directory::Location, progress::ProgressLine, rig};

#[derive(clap::Args)]
#[command(group(ArgGroup::new("what").args(["workload", "script"]).required(true)))]
#[command(group(ArgGroup::new("where").args(["servers", "join"]).required(true)))]
pub struct Args {
    /// A built-in workload.
    workload: Option<Workload>,
    /// Play this script folder instead.
    #[arg(long, value_name = "DIR", conflicts_with_all = ["side", "scale", "seconds", "fans", "fan_logins_per_s", "chatters", "subscribers", "own_threshold", "riders", "motion", "outfits", "garments", "owners"])]
    script: Option<PathBuf>,
    /// The land's side, in regions [default: 8 for city, otherwise 4]
    #[arg(long, value_name = "N")]
    side: Option<u32>,
    /// Multiplies the population.
    #[arg(long, value_name = "F", default_value_t = 1.0)]
    scale: f64,
    /// Decides the workload, the witnesses and the faults' targets [default: a fresh one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// How long to run after the warm-up [default: 150 for surge, otherwise 60]
    #[arg(long, value_name = "N")]
    seconds: Option<u32>,
    /// The avatars in a concert or crowd [default: 20,000 times the scale, or 40,000 in the arena]
    #[arg(long, value_name = "N")]
    fans: Option<u32>,
    /// Log so many of those fans in each second of the timed part, and none before it.
    #[arg(long, value_name = "N")]
    fan_logins_per_s: Option<NonZeroU32>,
    /// How many avatars each chat once a second. In a concert or crowd they are fans.
    #[arg(long, value_name = "N", default_value_t = 0)]
    chatters: u32,
    /// Adds a service for each region, which subscribes to it.
    #[arg(long)]
    subscribers: bool,
    /// A coarser threshold for every avatar to ask for.
    #[arg(long, value_name = "DECIMAL")]
    own_threshold: Option<meridian_world::Threshold>,
    /// The most riders that a vehicle of the fleet has.
    #[arg(long, value_name = "N", default_value_t = 4)]
    riders: u8,
    /// How everything moves.
    #[arg(long, value_enum, default_value_t)]
    motion: Motion,
    /// Four avatars in five wear this many things.
    #[arg(long, value_name = "N", default_value_t = 0)]
    outfits: u8,
    /// Every avatar logs in with this many garments on.
    #[arg(long, value_name = "N", default_value_t = 0)]
    garments: u8,
    /// Gives an owner to every object that a service makes.
    #[arg(long)]
    owners: bool,
    /// Spreads this many parcels over the land, which cover a quarter of it. No bot may build on them.
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "outfits")]
    parcels: u32,
    /// Add noise of up to this many millimetres to each coordinate of each move, and 2° to its yaw.
    #[arg(long, value_name = "MM", default_value_t = 0)]
    wobble: u16,
    /// Delay every avatar's connection: `local` for not at all, a round trip in milliseconds, or
    /// `internet` for a mix from 20 to 200. `80,5%@300kbit` also gives 5% of them a narrow link.
    #[arg(long, value_name = "PROFILE", default_value_t)]
    links: LinkProfile,
    /// Keep every client on the server that it first reached, as behind a load balancer. Its frames
    /// are then relayed from the server that computes them.
    #[arg(long)]
    stay: bool,
    /// Have a player whose login is refused stay away. It still counts as `refused`, and every other
    /// miss is then one of a player who was let in.
    #[arg(long)]
    give_up: bool,
    /// Have every viewer ask for less detail at a distance, and hold it to those limits.
    #[arg(long)]
    less_detail: bool,
    /// Have every player call the game once a second. Four services answer, and one freezes half way through.
    #[arg(long)]
    calls: bool,
    /// Keep the bots connected, and still, for this many seconds after the timed part.
    #[arg(long, value_name = "N", default_value_t = 0)]
    idle_seconds: u16,
    /// How many avatars to check in full [default: 200, and at least four a server]
    #[arg(long, value_name = "N|all")]
    witnesses: Option<Witnesses>,
    /// Keep the history in this new folder, for `meridian check`.
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
    /// Write the figures to this file too.
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Write a page of HTML that plots lag and load over time, and explains the worst misses.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Keep every server's metrics, read each second, in this new folder.
    #[arg(long, value_name = "DIR")]
    metrics: Option<PathBuf>,
    #[command(flatten)]
    local: Local,
    #[command(flatten)]
    on_rig: OnRig,
    #[command(flatten)]
    elsewhere: Elsewhere,
    #[command(flatten)]
    directory: Location,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Servers on this machine")]
#[group(conflicts_with = "join")]
struct Local {
    /// Start this many.
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    servers: Option<u16>,
    /// A file, or kill, pause, partition, wipe, rollback, blackout, mixed, lifetime, no-directory,
    /// squeeze, squeeze-third, slow, slow-disk, kill-domain, reconnect or hiccups.
    /// `squeeze:0.5:30` leaves the servers half of their CPU for 30 s.
    #[arg(long, value_name = "PLAN")]
    faults: Option<String>,
    /// Have every third one work at half speed, as beside a busy neighbour.
    #[arg(long)]
    uneven: bool,
    /// The `meridian` program that they run, such as an older release [default: this one]
    #[arg(long, value_name = "FILE")]
    server_binary: Option<PathBuf>,
    /// Turn on TLS everywhere. With or without it, each avatar is a player with a token.
    #[arg(long)]
    tls: bool,
    /// Add this many hostile players, who attack during the timed part.
    #[arg(long, value_name = "N", default_value_t = 0, requires = "tls")]
    attackers: u16,
    /// Confine them all to this many cores, and the bots to the others.
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    server_cores: Option<u16>,
    /// The same, with as many cores as the warm-up's load keeps about this busy.
    #[arg(long, value_name = "PERCENT", value_parser = value_parser!(u8).range(1..=100))]
    #[arg(conflicts_with = "server_cores")]
    server_load: Option<u8>,
    /// Slow every clock and their threads this many times, so that one machine can rehearse a world that needs more
    /// cores than it has.
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1000))]
    #[arg(conflicts_with = "listen")]
    slow_time: Option<u16>,
    /// One more argument for each `meridian serve`. May be repeated.
    #[arg(long, value_name = "ARG", allow_hyphen_values = true)]
    serve_arg: Vec<String>,
    /// Keep their data and logs in this new folder [default: a temporary one, in /var/tmp]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Servers on a rig")]
struct OnRig {
    /// Run each of the --servers on a machine of its own, with the bots of its land. The machines come
    /// here, by `meridian rig join`. The next two ports are used too.
    #[arg(long, value_name = "ADDRESS", requires_all = ["servers", "machines", "tls"])]
    #[arg(conflicts_with_all = ["join", "listen", "workers", "uneven", "server_binary", "attackers", "server_cores", "server_load", "slow_time"])]
    rig: Option<SocketAddr>,
    /// How many will come, spares included. `meridian rig size` tells how many to start.
    #[arg(long, value_name = "N", requires = "rig")]
    machines: Option<usize>,
    /// For how long to watch them for neighbours that take their CPU, before the best are chosen.
    #[arg(long, value_name = "N", default_value_t = 20, requires = "rig", value_parser = value_parser!(u16).range(2..))]
    probe_seconds: u16,
    #[command(flatten)]
    limits: rig::MachineLimits,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Other machines")]
struct Elsewhere {
    /// Use a running cluster, whose world is still empty. Name all its servers, with commas, or
    /// none to ask its directory.
    #[arg(long, value_name = "URL", value_delimiter = ',', num_args = 0..=1)]
    join: Vec<String>,
    /// First wait for this many servers at the directory, and create the script's world on them.
    #[arg(long, value_name = "N", requires = "join")]
    create_on: Option<usize>,
    /// The shared secret with which to make that cluster's login tokens.
    #[arg(long, value_name = "FILE", conflicts_with = "servers")]
    token_key: Option<PathBuf>,
    /// For wss://, the certificates to trust.
    #[arg(long, value_name = "PEM", conflicts_with = "servers")]
    trust: Option<PathBuf>,
    /// A log of the faults that are injected into that cluster. It is read after the run.
    #[arg(long, value_name = "FILE", conflicts_with = "servers")]
    fault_log: Option<PathBuf>,
    /// The round trip that the real network has between the avatars' workers and the servers. It
    /// is not added, but the checker allows for it.
    #[arg(long, value_name = "MS", default_value_t = 0, conflicts_with = "servers")]
    real_round_trip: u16,
    /// Start no workers, and wait here for those of `meridian bots`.
    #[arg(long, value_name = "ADDRESS", requires = "workers")]
    listen: Option<SocketAddr>,
    /// How many processes play the bots [default: as many as the load needs]
    #[arg(long, value_name = "N")]
    workers: Option<usize>,
    /// Play each bot on the machine of the server whose land it is mostly on, so that little but the
    /// servers' own traffic crosses the network. Each such machine needs three workers or more.
    #[arg(long, requires = "listen")]
    beside_servers: bool,
    /// How many more measure the joined servers, one on each of their machines.
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "servers")]
    meters: usize,
}

pub fn run(mut args: Args) -> Result<()> {
    if let Some(factor) = args.local.slow_time.filter(|&it| it != meridian_bots::slowdown()) {
        meridian_bots::restart_in_slowed_time(factor)?;
    }
    // Short enough to type, and to survive any JSON reader.
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let (script, overload_ms) = args.script(seed)?;
    let caps = args.fit_caps_to(&script)?;
    // Logs from elsewhere come when the run is over, and the check needs the memory.
    let history = match args.elsewhere.listen.or(args.on_rig.rig) {
        Some(_) => Folder::new(args.record.as_deref(), folder_on_a_real_disk)?,
        None => Folder::new(args.record.as_deref(), meridian_bots::history_folder)?,
    };
    let data = Folder::new(args.local.data.as_deref(), folder_on_a_real_disk)?;
    let Elsewhere { listen, workers, meters, beside_servers, real_round_trip, .. } = args.elsewhere;
    let beside_servers = beside_servers || args.on_rig.rig.is_some();
    let real_round_trip = Duration::from_millis(real_round_trip.into());
    if let Some(servers) = args.elsewhere.create_on {
        eprintln!("waiting for {servers} servers");
        meridian_bots::create_world(&args.directory.open()?, &script.world, servers, || Ok(()))?;
    }
    let target = args.target(&data.path)?;
    let expects_faults = target.faults().is_some_and(FaultPlan::has_steps);
    let LinkProfile { links, narrow } = args.links;
    let bench = Bench {
        binary: env::current_exe()?,
        target,
        caps,
        hiring: Hiring { listen, workers, meters, expects_faults, beside_servers },
        distances: Distances { links, narrow, seed, real_round_trip },
        stays: args.stay,
        parcels: args.parcels,
        gives_up: args.give_up,
        less_detail: args.less_detail,
        makes_calls: args.calls,
        wobble: Wobble { mm: args.wobble, seed },
        witnesses: args.witnesses,
        seed,
        overload_ms,
        idle: Duration::from_secs(args.idle_seconds.into()),
        history: history.path.clone(),
        metrics: args.metrics.as_deref().map(empty_folder).transpose()?,
    };
    eprintln!("{}, seed {seed}", script.world.name);
    let mut line = ProgressLine::new()?;
    let figures = bench.run(script, &mut |progress| line.show(&progress));
    drop(line);

    let figures = figures?;
    print!("{figures}");
    let write = |path: &Path, text: String| {
        fs::write(path, text).with_context(|| format!("can't write {}", path.display()))
    };
    if let Some(path) = &args.json {
        write(path, serde_json::to_string_pretty(&figures)? + "\n")?;
    }
    if let Some(path) = &args.report {
        write(path, Page(&figures).to_string())?;
    }
    figures.failure().map_or(Ok(()), |failure| bail!(failure))
}

impl Args {
    /// The script, and when it means to overload the servers.
    fn script(&self, seed: u64) -> Result<(Script, Option<Range<u32>>)> {
        if let Some(folder) = &self.script {
            return Ok((Script::read(folder)?, None));
        }
        let Self {
            workload,
            side,
            scale,
            seconds,
            fans,
            fan_logins_per_s,
            chatters,
            subscribers,
            own_threshold,
            riders,
            motion,
            outfits,
            garments,
            owners,
            ..
        } = *self;
        let workload = workload.context("name a workload")?;
        let recipe = Recipe {
            workload,
            side,
            scale,
            seed,
            seconds,
            fans,
            fan_logins_per_s,
            chatters,
            subscribers,
            own_threshold,
            riders,
            motion,
            outfits,
            garments,
            owners,
        };
        Ok((recipe.generate()?, recipe.surge_ms()))
    }

    /// Adds the flags that a script folder needs to the servers' arguments, unless the user has set those caps.
    /// Returns the caps for the checker.
    fn fit_caps_to(&mut self, script: &Script) -> Result<Caps> {
        let needed = self.script.as_ref().map(|_| meridian_bots::caps_for(script));
        let mut flags = needed.map(caps::flags_for).unwrap_or_default();
        let given = &mut self.local.serve_arg;
        if self.local.attackers > 0 {
            ensure!(
                flags.is_empty(),
                "attackers test the default caps, and this script needs {}; play it without them",
                flags.join(" ")
            );
            meridian_bots::check_outfits(script, &Caps::default())?;
            return Ok(Caps::default());
        }
        let is_given = |name: &str| given.iter().any(|it| caps::name_of(it) == name);
        flags.retain(|flag| !is_given("--no-caps") && !is_given(caps::name_of(flag)));
        if !flags.is_empty() {
            let who = if self.local.servers.is_some() { "get" } else { "with token keys need" };
            eprintln!("For this script's avatars, the servers {who} {}", flags.join(" "));
        }
        given.extend(flags);
        let caps = caps::caps_among(given).context("a --serve-arg is wrong")?;
        meridian_bots::check_outfits(script, &caps).map(|()| caps)
    }

    fn joined_target(&self) -> Result<TargetCluster> {
        let Elsewhere { join, fault_log, token_key, trust, .. } = &self.elsewhere;
        let (mut urls, mut admin_urls, mut map) = (join.clone(), Vec::new(), None);
        let mut names = Vec::new();
        ensure!(
            urls.is_empty() || !self.elsewhere.beside_servers,
            "--beside-servers must know who owns each region; give --join no URLs, and name the --directory"
        );
        if urls.is_empty() {
            let ledger = self.directory.open()?.ledger()?;
            for (id, member) in &map.insert(Box::new(ledger.map())).members {
                urls.push(member.client_url.clone());
                admin_urls.push(ledger.listings[id].profile.admin_url.clone());
                names.push(ledger.listings[id].profile.name.clone());
            }
        }
        let scheme = if trust.is_some() { "wss://" } else { "ws://" };
        ensure!(
            urls.iter().all(|url| url.starts_with(scheme)),
            "--join takes URLs such as ws://127.0.0.1:7400, or with --trust wss://"
        );
        let credentials = Credentials::read(token_key.as_deref(), trust.as_deref())?;
        Ok(TargetCluster::Joined {
            urls,
            admin_urls,
            names,
            map,
            fault_log: fault_log.clone(),
            credentials,
        })
    }

    fn target(&self, folder: &Path) -> Result<TargetCluster> {
        let local = &self.local;
        let Some(servers) = local.servers.map(usize::from) else { return self.joined_target() };
        let faults =
            local.faults.as_ref().map(|name| FaultPlan::load(name, servers)).transpose()?;
        if let OnRig { rig: Some(listen), machines: Some(machines), probe_seconds, limits } =
            self.on_rig
        {
            return Ok(TargetCluster::Rig(RigOptions {
                listen,
                machines,
                servers,
                probe: Duration::from_secs(probe_seconds.into()),
                limits: limits.into(),
                folder: folder.to_owned(),
                serve_args: local.serve_arg.clone(),
                faults: faults.unwrap_or_default(),
            }));
        }
        Ok(TargetCluster::Local(ClusterOptions {
            binary: local.server_binary.clone().map_or_else(env::current_exe, Ok)?,
            servers,
            is_uneven: local.uneven,
            folder: folder.to_owned(),
            serve_args: local.serve_arg.clone(),
            cores: match (local.server_cores, local.server_load) {
                (Some(count), _) => ServerCores::Count(count.into()),
                (_, Some(percent)) => ServerCores::Load(f64::from(percent) / 100.0),
                (None, None) => ServerCores::Shared,
            },
            is_secure: local.tls,
            attackers: local.attackers.into(),
            faults: faults.unwrap_or_default(),
        }))
    }
}

/// An empty folder: the one that the user named, or else one that is removed with this.
struct Folder {
    path: PathBuf,
    _temporary: Option<TempDir>,
}

impl Folder {
    fn new(named: Option<&Path>, temporary: fn() -> std::io::Result<TempDir>) -> Result<Self> {
        let Some(path) = named else {
            let folder = temporary().context("can't make a temporary folder")?;
            return Ok(Self { path: folder.path().to_owned(), _temporary: Some(folder) });
        };
        Ok(Self { path: empty_folder(path)?, _temporary: None })
    }
}

fn empty_folder(path: &Path) -> Result<PathBuf> {
    let entries = fs::create_dir_all(path).and_then(|()| fs::read_dir(path));
    let mut entries = entries.with_context(|| format!("can't use {}", path.display()))?;
    ensure!(entries.next().is_none(), "{} is not empty; name a new folder", path.display());
    Ok(path.to_owned())
}

/// /tmp is often in memory, where an fsync costs nothing and the figures would flatter.
pub fn folder_on_a_real_disk() -> std::io::Result<TempDir> {
    let mut folder = tempfile::Builder::new();
    folder.prefix("meridian-bench-").tempdir_in("/var/tmp").or_else(|_| folder.tempdir())
}
