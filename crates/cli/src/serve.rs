//! `meridian serve`: one server, from joining the cluster to handing its work over.

use std::{
    net::{IpAddr, SocketAddr, TcpListener, ToSocketAddrs},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use boot_time::Instant;
use meridian_admin::{Admin, Door, Monitor, cluster_routes};
use meridian_directory::{
    Error, Health, KeptCopy, Membership, ORDERS_LAPSE_AFTER, Permit, Profile,
    ledger_format_of_folder, lock_folder, name_of_folder, world_of_folder,
};
use meridian_inspector::Inspector;
use meridian_placement::{Halt, Map, Standing};
use meridian_replication::Disk;
use meridian_server::{Config, Server, exit_on_failed_fsync, is_local_host};
use meridian_world::ServerId;
use rustix::process::{Signal, set_parent_process_death_signal};
use ureq::http::Uri;

use crate::{
    create,
    directory::Location,
    farewell::Farewell,
    kernel,
    reload::Reloader,
    security::Security,
    signals::{self, StopRequest},
    switch,
};

const PULSE: Duration = Duration::from_millis(250);
/// Shorter than the time after which a silent server is replaced, or systemd loses patience.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(20);
/// A client that stays longer has a call open, which a service has 30 s to answer.
const CALLS_PATIENCE: Duration = Duration::from_secs(35);
/// Time enough for an election, and for the new leader to find a voter silent.
const VOTERS_PATIENCE: Duration = Duration::from_secs(6);
/// Time enough for the last two writes of any disk that isn't crawling.
const DISK_PATIENCE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// The folder for this server's data.
    #[arg(long, env = "MERIDIAN_DATA", value_name = "DIR")]
    data: PathBuf,
    /// This machine's address, as other servers and clients reach it.
    #[arg(long, env = "MERIDIAN_HOST", default_value = "127.0.0.1")]
    host: String,
    /// Servers that may fail together share a domain, and hold no two copies [default: one for
    /// each machine, which its containers share. In LXC, nspawn or gVisor there is none]
    #[arg(long, env = "MERIDIAN_DOMAIN")]
    domain: Option<String>,
    /// Unique in the cluster, and the same after a restart [default: the one in the data folder, or
    /// else HOST:PORT for peers]
    #[arg(long, env = "MERIDIAN_NAME")]
    name: Option<String>,
    /// Where to listen for other servers: PORT on HOST, or IP:PORT.
    #[arg(long, default_value = "6400", value_name = "ADDRESS")]
    peers: String,
    /// Where to listen for clients.
    #[arg(long, default_value = "7400", value_name = "ADDRESS")]
    clients: String,
    /// Where to show health and metrics, which ask for no token, and to serve operators, who need one.
    #[arg(
        long,
        env = "MERIDIAN_ADMIN_ADDRESS",
        default_value = "127.0.0.1:8400",
        value_name = "ADDRESS"
    )]
    admin: String,
    /// The address to give clients, if they come another way. Behind a load balancer, give every
    /// server that one's address [default: ws[s]://HOST:PORT]
    #[arg(long, env = "MERIDIAN_CLIENT_URL", value_name = "URL")]
    client_url: Option<String>,
    /// Dial one peer at this address, and not at its own. ID is that peer's number in the first
    /// column of `meridian status`, and not its name. It can be repeated.
    #[arg(long, value_name = "ID=HOST:PORT", value_parser = parse_route)]
    route: Vec<(ServerId, String)>,
    /// The most threads that may write frames at once, and the most that may serve sockets. 0 means one for each
    /// core, up to 4. A server uses fewer while its cores are busy, so a shared machine needs no other value.
    #[arg(long, default_value_t = 0)]
    threads: usize,
    /// How many viewers of a city this server is planned to hold, when crowds are shared out. A fan in a dense crowd counts
    /// as 1.5. By default the server rates its machine, at up to 4,000. Give fewer if its network is the limit.
    #[arg(long)]
    seats: Option<std::num::NonZeroU32>,
    /// To how many servers this one writes a crowd's changes. Those pass them on to the rest.
    #[arg(long, default_value_t = 8, value_name = "SERVERS", value_parser = clap::value_parser!(u16).range(1..))]
    feed_fan_out: u16,
    /// Send every viewer in a crowd all that its budget allows, so that distant objects are fresher.
    #[arg(long, env = "MERIDIAN_SPEND_BUDGETS", value_parser = switch::parse)]
    spend_budgets: bool,
    /// Update all but each viewer's 50 nearest and the featured objects only twice a second.
    ///
    /// That halves a city's bytes, and lets those objects be 750 ms old. Give it to every server of a world.
    // Why it is off: journal/less-detail.md.
    #[arg(long, env = "MERIDIAN_LESS_DETAIL", value_parser = switch::parse)]
    less_detail: bool,
    /// Convert an older release's data folder without waiting for most servers, or for the directory.
    ///
    /// That release can't open it afterwards, so use this only if the others are gone for good.
    // Why it is off: journal/upgrades.md.
    #[arg(long)]
    force_upgrade: bool,
    /// Stop at once when stdin closes, so as not to outlive a parent process.
    #[arg(long)]
    exit_with_stdin: bool,
    #[command(flatten)]
    directory: Location,
    #[command(flatten)]
    security: Security,
}

pub fn run(args: Args) -> Result<()> {
    let request = signals::ReloadRequest::listen()?;
    exit_on_failed_fsync(args.data.clone());
    if args.exit_with_stdin {
        exit_with_stdin()?;
    }
    let secret =
        args.directory.secret()?.context("a server needs --secret-file; see `meridian keys`")?;
    let _lock = lock_folder(&args.data)?;
    Disk::make_room(&args.data)?;
    check_log_without_ledger(&args.data)?;
    let marks = meridian_server::find_marks(&args.data, ledger_format_of_folder(&args.data))?;
    let peers = args.listen("--peers", &args.peers)?;
    let clients = args.listen("--clients", &args.clients)?;
    let admin = args.listen("--admin", &args.admin)?;
    args.check_reach(&peers)?;
    args.security.check_exposure(&clients, &args.host, &args.names()?)?;
    let origins = args.security.origins(&args.names()?);
    let token_keys = args.security.token_keys()?;
    let (client_tls, certificate) = args.security.client_tls(&secret, args.names()?)?;
    let scheme = if client_tls.is_some() { "wss" } else { "ws" };
    let profile = args.profile(&peers, (scheme, &clients), &admin)?;
    let directory = args.directory.open()?;
    let door = Door::new(args.security.operator_keys()?, directory.clone());
    let inspector = Inspector::new(!token_keys.is_empty());
    let for_operators = inspector.routes(&door).merge(cluster_routes(directory.clone(), &door));
    let admin = Admin::start(admin, profile.clone(), for_operators, args.security.operators())?;

    meridian_directory::await_upgrade(&directory, &args.data, &profile.name, args.force_upgrade)?;
    meridian_server::save_marks(&args.data, marks)?;
    let (incarnation, peer_address) = (rand::random(), profile.peer_address.clone());
    let membership = Membership::join(directory, &args.data, profile, incarnation)?;
    let (id, map) = match wait_for_map(&membership) {
        Err(Error::Halted(_)) => {
            // Or clients and peers would wait for an answer, rather than try another server.
            drop((peers, clients));
            return stand_by(&membership, &admin, &StopRequest::listen()?);
        }
        first => first?,
    };
    tracing::info!(%id, "serving {}", create::describe(&map).replace('\n', " "));
    let mut config = Config::new(id, incarnation, args.data, secret, peers, clients);
    config.routes = args.route.into_iter().collect();
    (config.threads, config.seats) = (args.threads, args.seats);
    config.settings.feed.fan_out = args.feed_fan_out.into();
    config.settings.view.spends_budgets = args.spend_budgets;
    config.settings.view.less_detail = args.less_detail;
    config.client_tls = client_tls;
    config.origins = origins;
    config.settings.token_keys = token_keys;
    config.settings.caps = args.security.caps();
    config.peer_address = Some(peer_address);
    let take_note = membership.note_taker();
    config.take_seats = Box::new(|| take_note().unwrap_or_default());
    config.remember_recovery = Box::new(membership.recovery_keeper());
    let server = Server::start(config, map.clone())?;
    membership.give_way_to(server.precedence());
    inspector.attach(id, map.world.clone(), server.probe().clone());
    door.open(&map.world.name);
    let reloader = Reloader { request, security: args.security, certificate, door };
    let monitor = Monitor::new(id);
    Running { id, map, server, membership, admin, inspector, monitor, reloader }.serve()
}

/// A log that has been through a forced recovery overrules other copies, and only the folder's own
/// ledger says which recovery that was. So this must come before the folder is given another ledger.
fn check_log_without_ledger(data: &Path) -> Result<()> {
    if world_of_folder(data).is_some() || !data.join("log").is_dir() {
        return Ok(());
    }
    // A log that can't be read is set aside or refused when it is opened.
    let Ok((stored, _)) = Disk::read(data) else { return Ok(()) };
    ensure!(
        stored.last_recoveries().all(|(_, number)| number == 0),
        "the membership.json in {} is missing or damaged, so its log may have been through a forced \
         recovery that the world doesn't know of, and could undo acknowledged changes. Move this \
         folder aside, and start with an empty one; `meridian salvage --all` reads it",
        data.display()
    );
    Ok(())
}

fn exit_with_stdin() -> Result<()> {
    // A paused process must be woken to see that its parent has gone.
    set_parent_process_death_signal(Some(Signal::CONT))?;
    std::thread::spawn(|| {
        _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        std::process::exit(0);
    });
    Ok(())
}

fn wait_for_map(membership: &Membership) -> Result<(ServerId, Arc<Map>), Error> {
    let (began, mut tell_after) = (Instant::now(), Duration::from_secs(2));
    loop {
        let wait = tell_after.saturating_sub(began.elapsed());
        if let Some(first) = membership.next_map(wait)? {
            return Ok(first);
        } else if began.elapsed() < tell_after {
            continue;
        }
        tracing::info!(
            "waiting to be admitted; if there is no world yet, run `meridian create`, and \
             otherwise see `meridian status`"
        );
        tell_after = began.elapsed() + Duration::from_secs(60);
    }
}

/// A halted server stays up, so that the status and the metrics can say what is wrong with it. Once
/// the directory would let it in, it starts afresh in the same process, which needs no supervisor.
fn stand_by(membership: &Membership, admin: &Admin, stop: &StopRequest) -> Result<()> {
    let mut told = None;
    while let Some(why) = membership.halted() {
        if told.as_ref() != Some(&why) {
            tracing::error!("{}", Error::Halted(why.clone()));
            admin.publish_halt(told.insert(why).clone());
        }
        std::thread::sleep(PULSE);
        if stop.is_made() {
            return Ok(());
        }
    }
    tracing::info!("the directory accepts this data folder; starting again");
    // If the program's file has been replaced, the kernel still has the one that runs.
    let program = std::env::current_exe().ok().filter(|path| path.exists());
    let program = program.unwrap_or_else(|| "/proc/self/exe".into());
    let problem = Command::new(program).args(std::env::args_os().skip(1)).exec();
    Err(problem).context("this server can't restart itself; start it again")
}

struct Running {
    id: ServerId,
    map: Arc<Map>,
    server: Server,
    membership: Membership,
    admin: Admin,
    inspector: Inspector,
    monitor: Monitor,
    reloader: Reloader,
}

impl Running {
    fn serve(mut self) -> Result<()> {
        let stop = StopRequest::listen()?;
        let outcome = self.work_until(&stop);
        match (outcome, self.server.stop()) {
            (Err(Error::Halted(_)), _) => {}
            (Err(refusal), _) => return Err(refusal.into()),
            (Ok(_), Err(failure)) => self.membership.halt(failure.downcast::<Halt>()?),
            (Ok(farewell), Ok(())) => return farewell.say(),
        }
        stand_by(&self.membership, &self.admin, &stop)
    }

    fn work_until(&mut self, stop: &StopRequest) -> Result<Farewell, Error> {
        while self.server.is_running() && !stop.is_made() {
            self.pulse()?;
        }
        let mut farewell = None;
        if self.server.is_running() {
            self.hand_over()?;
            self.wait_for_silent_voters_to_be_dropped();
            farewell = self.farewell();
            self.leave_seats();
        }
        // That may be what has stopped it.
        self.membership.next_map(Duration::ZERO)?;
        Ok(farewell.unwrap_or(Farewell::Copies))
    }

    /// Carries the directory's word to the server, and the server's health to those who ask.
    fn pulse(&mut self) -> Result<Option<Health>, Error> {
        if let Some((_, map)) = self.membership.next_map(PULSE)? {
            self.server.set_map(map.clone());
            self.map = map;
        }
        self.reloader.poll(&self.server);
        let vitals = self.monitor.examine(&self.server, &self.map, self.membership.is_new());
        let Some(mut vitals) = vitals else { return Ok(None) };
        if let Some(clock) = self.server.agreed_clock() {
            vitals.health.certificate =
                self.reloader.certificate.as_mut().map(|it| it.poll(clock()));
            self.reloader.door.set_clock(clock);
        }
        let health = vitals.health.clone();
        self.membership.set_health(Health { affected: vitals.affected.clone(), ..health.clone() });
        let has_directory = self.membership.is_directory_reachable();
        self.admin.publish(self.id, self.map.clone(), vitals, has_directory);
        self.inspector.publish(self.membership.listings(), health.clone());
        self.follow_orders();
        Ok(Some(health))
    }

    /// Does what `meridian recover` has asked of this server, or had begun when the power failed.
    fn follow_orders(&self) {
        let probe = self.server.probe();
        let began = Instant::now();
        if let Some(Permit { number, regions }) = self.membership.claim_recoveries() {
            // All at once, so that the other regions hear of them together and take one census.
            probe.with_host(move |host| {
                if began.elapsed() >= ORDERS_LAPSE_AFTER {
                    return tracing::warn!(
                        "an order to recover lapsed while this server was held up"
                    );
                }
                for region in regions {
                    let forced = host.force_recovery(region, number.into());
                    tracing::warn!(%region, ?forced, "recovering from this copy");
                }
            });
        }
        for KeptCopy { region, lineage, last_entry } in self.membership.dropped_copies() {
            let copy = meridian_replication::KeptCopy { region, lineage, last_entry };
            probe.with_host(move |host| host.drop_kept_copy(copy));
            tracing::warn!(%region, "an operator has had a copy deleted that was set aside");
        }
    }

    /// Stopping without this costs the cluster a short pause, and no more.
    fn hand_over(&mut self) -> Result<(), Error> {
        tracing::info!("handing regions and clients over; a second signal stops at once");
        self.membership.leave();
        self.server.probe().with_host(|host| host.prepare_to_stop());
        let began = Instant::now();
        loop {
            // A view that is still here counts as a client, wherever its session is.
            let views = self.server.probe().with_views(|it| it.counters().views.views).unwrap_or(0);
            let health = self.pulse()?.map(|it| Health { clients: it.clients.max(views), ..it });
            let left = health.as_ref().map(|health| (health.owned.len(), health.clients));
            let is_serving = |id: &ServerId| self.map.members[id].standing == Standing::Serving;
            let patience = if let Some((0, _)) = left { CALLS_PATIENCE } else { HANDOVER_PATIENCE };
            let obstacle = if left == Some((0, 0)) && !is_serving(&self.id) {
                tracing::info!("other servers have taken over its regions and clients");
                return Ok(());
            } else if !self.do_others_serve() {
                "no other server takes work"
            } else if !is_serving(&self.id)
                && health.is_some_and(|it| self.awaits_only_the_silent(&it))
            {
                "the servers that should take the rest are silent"
            } else if self.membership.is_directory_down() {
                "the directory is down"
            } else if began.elapsed() > patience {
                "it takes too long"
            } else {
                continue;
            };
            let (regions, clients) = left.unzip();
            tracing::warn!(regions, clients, "stopping without a full hand-over, since {obstacle}");
            return Ok(());
        }
    }

    fn farewell(&self) -> Option<Farewell> {
        let (me, map, is_drained) = (self.id, self.map.clone(), self.membership.is_drained());
        self.server.probe().with_host(move |host| Farewell::of(me, &map, host, is_drained))
    }

    /// A seat may name entries that were committed without this disk, and only a log that has them can fill it.
    fn leave_seats(&self) {
        let probe = self.server.probe();
        let vacate = || probe.with_host(|host| host.vacate()).unwrap_or_default();
        self.membership.leave_note(vacate);
        // With the directory down nothing has asked for the seats, and the writes would go on.
        vacate();
        let deadline = Instant::now() + DISK_PATIENCE;
        while probe.with_host(|host| host.replicas().has_saved_all()) == Some(false)
            && Instant::now() < deadline
        {
            std::thread::sleep(PULSE / 25);
        }
    }

    fn awaits_only_the_silent(&self, health: &Health) -> bool {
        let is_silent = |id: &ServerId| health.unreached.contains(id);
        let mut serving =
            self.map.members.iter().filter(|(_, it)| it.standing == Standing::Serving);
        health.owned.iter().all(|owned| is_silent(&self.map.servers_of(owned.region)[0]))
            && (health.clients == 0 || serving.all(|(id, _)| is_silent(id)))
    }

    fn do_others_serve(&self) -> bool {
        self.map.members.iter().any(|(id, it)| *id != self.id && it.standing == Standing::Serving)
    }

    /// A region that still counts on a dead server would wait for it, once this one has restarted.
    fn wait_for_silent_voters_to_be_dropped(&self) {
        let deadline = Instant::now() + VOTERS_PATIENCE;
        while self.do_others_serve()
            && self.server.probe().with_host(|host| host.is_ready_to_stop()) == Some(false)
        {
            if Instant::now() > deadline {
                tracing::warn!(
                    "some regions will wait for a silent server, after this one is back"
                );
                return;
            }
            std::thread::sleep(PULSE / 5);
        }
    }
}

impl Args {
    /// The names by which clients may know this server.
    fn names(&self) -> Result<Vec<String>> {
        let Some(url) = &self.client_url else { return Ok(vec![self.host.clone()]) };
        let uri =
            url.parse::<Uri>().ok().filter(|it| matches!(it.scheme_str(), Some("ws" | "wss")));
        let host = uri.as_ref().and_then(Uri::host);
        let host = host.context("--client-url must be like wss://play.example.com:7400")?;
        Ok(vec![self.host.clone(), host.trim_matches(['[', ']']).to_owned()])
    }

    fn listen(&self, flag: &str, address: &str) -> Result<TcpListener> {
        let listener = match address.parse::<u16>() {
            Ok(port) => (self.host.as_str(), port).to_socket_addrs().and_then(|all| {
                // A machine may list its own name under loopback as well as its true address.
                let mut all = Vec::from_iter(all);
                all.sort_by_key(|it| it.ip().is_loopback());
                TcpListener::bind(&all[..])
            }),
            Err(_) => TcpListener::bind(address),
        };
        listener.with_context(|| format!("can't listen at {address} (see {flag} and --host)"))
    }

    /// Debian gives a machine's own name an address of loopback, though on other machines that name leads to its true one.
    fn check_reach(&self, peers: &TcpListener) -> Result<()> {
        let (host, ip) = (&self.host, peers.local_addr()?.ip());
        if ip.is_loopback() && self.peers.parse::<u16>().is_ok() && !is_local_host(host) {
            let problem = format!(
                "--host {host} stands for the loopback address {ip} here, where no other machine can reach this \
                 server; mend /etc/hosts, or give --host an address"
            );
            ensure!(self.directory.is_on_loopback(), problem);
            tracing::warn!("{problem}");
        }
        Ok(())
    }

    fn profile(
        &self,
        peers: &TcpListener,
        (scheme, clients): (&str, &TcpListener),
        admin: &TcpListener,
    ) -> Result<Profile> {
        let address = |listener: &TcpListener| {
            let port = listener.local_addr()?.port();
            anyhow::Ok(match self.host.parse::<IpAddr>() {
                Ok(ip) => {
                    ensure!(!ip.is_unspecified(), "--host must be an address that others can dial");
                    SocketAddr::new(ip, port).to_string()
                }
                Err(_) => format!("{}:{port}", self.host),
            })
        };
        Ok(Profile {
            name: self
                .name
                .clone()
                .or_else(|| name_of_folder(&self.data))
                .unwrap_or(address(peers)?),
            peer_address: address(peers)?,
            client_url: self
                .client_url
                .clone()
                .unwrap_or(format!("{scheme}://{}", address(clients)?)),
            admin_url: match admin.local_addr()? {
                local if local.ip().is_loopback() => format!("http://{local}"),
                _ => format!("http://{}", address(admin)?),
            },
            domain: self.domain.as_ref().unwrap_or(&self.host).clone(),
            kernel: self.domain.is_none().then(kernel::id).transpose()?,
        })
    }
}

fn parse_route(text: &str) -> Result<(ServerId, String)> {
    let (id, address) = text.split_once('=').context("write ID=HOST:PORT")?;
    Ok((ServerId(id.parse()?), address.to_owned()))
}
