//! The conductor's side of a rig.

use std::{
    fmt::Write,
    fs, mem,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use meridian_directory::{Directory, EmbeddedService, Status};
use meridian_launcher::{Keys, ServerPlan, read_secret};
use meridian_placement::Map;
use meridian_world::World;

use super::{
    ADMIN_PORT, CLIENT_PORT, Limits, Sizing,
    messages::{Order, Post, ServerPost, Word},
    muster::{self, Volunteer},
};
use crate::{
    Credentials, FaultPlan, Hiring, Progress, Stage, Watcher, faults::proxy::Way,
    figures::Casualties, founding,
};

/// How long after the run a server may take to be ready.
const READY_AGAIN: Duration = Duration::from_secs(60);

/// How to run on other machines.
#[derive(Clone, Debug)]
pub struct RigOptions {
    /// Where they join. Their workers come to the next port, and the directory is on the one after.
    pub listen: SocketAddr,
    /// How many will, spares included.
    pub machines: usize,
    /// How many get a server.
    pub servers: usize,
    /// For how long they are probed.
    pub probe: Duration,
    /// What each one's network carries.
    pub limits: Limits,
    /// A new folder for the keys, the directory's data and the machines' logs.
    pub folder: PathBuf,
    /// More arguments for each `meridian serve`.
    pub serve_args: Vec<String>,
    /// What to do to the servers.
    pub faults: FaultPlan,
}

impl RigOptions {
    /// The user's own `--seats` stands.
    fn serve_args_with(&self, seats: u32) -> Vec<String> {
        let seats =
            Some(seats).filter(|_| !self.serve_args.iter().any(|it| it.starts_with("--seats")));
        self.serve_args.iter().cloned().chain(seats.map(|it| format!("--seats={it}"))).collect()
    }

    fn after_listen(&self, ports: u16) -> Result<SocketAddr> {
        let port =
            self.listen.port().checked_add(ports).context("the rig needs three ports in a row")?;
        Ok(SocketAddr::new(self.listen.ip(), port))
    }
}

/// The machines that have duties, with those of the servers first. All end when this is dropped.
pub struct Rig {
    members: Vec<Member>,
    options: RigOptions,
    keys: Keys,
    directory: Directory,
    _service: EmbeddedService,
    pub players_delay: Duration,
    /// What went wrong on a machine, and no fault accounts for.
    troubles: Vec<String>,
}

struct Member {
    machine: Volunteer,
    name: String,
    cores: usize,
    workers: usize,
    is_lost: bool,
    /// Whether a fault has stopped its server.
    is_out: bool,
    cut_from: Vec<Ipv4Addr>,
}

impl Rig {
    /// Chooses the machines, starts the servers, creates the world, and then starts the workers.
    pub fn start(
        options: &RigOptions,
        sizing: &Sizing,
        world: &World,
        watcher: Watcher,
    ) -> Result<Self> {
        let (needed, expected) = (sizing.duties.len(), options.machines);
        ensure!(
            needed <= expected,
            "this run needs {needed} machines, and not {expected}; see `meridian rig size`"
        );
        let keys = Keys::make(&options.folder)?;
        let (secret, folder) = (read_secret(&keys.secret)?, options.folder.join("directory"));
        let service = EmbeddedService::start(&folder, options.after_listen(2)?, Some(&secret))?;
        let mut rig = Self {
            members: enlist(options, sizing, watcher)?,
            options: options.clone(),
            keys,
            directory: Directory::at(&format!("tls://{}", service.address()), Some(&secret), None)?,
            _service: service,
            players_delay: sizing.players_delay,
            troubles: Vec::new(),
        };
        rig.give_posts(sizing)?;
        founding::create_world(&rig.directory.clone(), world, options.servers, || {
            watcher(Progress::at(Stage::StartingServers))?;
            rig.check()
        })?;
        for member in &mut rig.members {
            member.tell(&Order::Staff { workers: member.workers });
        }
        Ok(rig)
    }

    fn give_posts(&mut self, sizing: &Sizing) -> Result<()> {
        let machines = Vec::from_iter(self.members.iter().map(|it| it.machine.address));
        let (secret, token_key) = (fs::read(&self.keys.secret)?, fs::read(&self.keys.token_key)?);
        let workers_port = self.options.after_listen(1)?.port();
        let directory_port = self.options.after_listen(2)?.port();
        for (here, member) in self.members.iter_mut().enumerate() {
            let server = (here < self.options.servers).then(|| ServerPost {
                name: member.name.clone(),
                directory_port,
                secret: secret.clone(),
                token_key: token_key.clone(),
                more_args: self.options.serve_args_with(sizing.duties[here].seats_on(member.cores)),
            });
            member.tell(&Order::Take(Post {
                machines: machines.clone(),
                here,
                players_delay: self.players_delay,
                expects_cuts: self.options.faults.hinders_links(),
                workers_port,
                server,
            }));
        }
        Ok(())
    }

    /// The workers that will come.
    pub fn hiring(&self) -> Result<Hiring> {
        Ok(Hiring {
            listen: Some(self.options.after_listen(1)?),
            workers: Some(self.members.iter().map(|it| it.workers).sum()),
            meters: self.options.servers,
            expects_faults: self.options.faults.has_steps(),
            beside_servers: true,
        })
    }

    pub fn credentials(&self) -> Result<Credentials> {
        Credentials::read(Some(&self.keys.token_key), Some(&self.keys.authority))
    }

    fn servers(&self) -> &[Member] {
        &self.members[..self.options.servers]
    }

    pub fn urls(&self) -> Vec<String> {
        self.servers()
            .iter()
            .map(|it| format!("wss://{}:{CLIENT_PORT}", it.machine.address))
            .collect()
    }

    pub fn admin_urls(&self) -> Vec<String> {
        self.servers().iter().map(Member::admin_url).collect()
    }

    pub fn map(&self) -> Result<Map> {
        Ok(self.directory.ledger()?.map())
    }

    /// By the last reports of the servers that no fault has stopped.
    pub fn status(&self) -> Result<Status> {
        let mut reports = self.directory.last_reports()?;
        reports.retain(|it| {
            self.servers().iter().any(|member| !member.is_out && member.name == it.profile.name)
        });
        Ok(Status::new(&self.directory.ledger()?, reports, self.directory.coordinator()?))
    }

    pub fn kill(&mut self, server: usize) {
        self.members[server].stop_or_start(&Order::Kill, true);
    }

    pub fn restart(&mut self, server: usize) {
        self.members[server].stop_or_start(&Order::Restart, false);
    }

    pub fn pause(&mut self, server: usize) {
        self.members[server].stop_or_start(&Order::Pause, true);
    }

    pub fn resume(&mut self, server: usize) {
        self.members[server].stop_or_start(&Order::Resume, false);
    }

    /// From now on, exactly these ways between servers are cut.
    pub fn cut(&mut self, ways: impl Iterator<Item = Way>) {
        let mut cut_from = vec![Vec::new(); self.options.servers];
        ways.for_each(|(from, to)| cut_from[from].push(self.members[to].machine.address));
        for (member, mut others) in self.members.iter_mut().zip(cut_from) {
            others.sort_unstable();
            others.dedup();
            if member.cut_from != others {
                member.cut_from.clone_from(&others);
                member.tell(&Order::CutFrom(others));
            }
        }
    }

    /// Takes note of whatever the machines have to say.
    pub fn listen(&mut self) {
        for member in self.members.iter_mut().filter(|it| !it.is_lost) {
            let trouble = match member.machine.link.try_receive() {
                Ok(Some(Word::Trouble(trouble))) => trouble,
                Ok(_) => continue,
                Err(error) => {
                    member.is_lost = true;
                    format!("the machine was lost: {error:#}")
                }
            };
            let trouble = format!("{} on {}: {trouble}", member.name, member.machine.address);
            tracing::warn!("{trouble}");
            self.troubles.push(trouble);
        }
    }

    /// Fails if any machine has had trouble.
    pub fn check(&mut self) -> Result<()> {
        self.listen();
        self.troubles.first().map_or(Ok(()), |first| bail!("{first}"))
    }

    /// Ends the machines. Returns their troubles, and the servers that run but have not become ready again.
    pub fn finish(mut self) -> Casualties {
        self.listen();
        let is_well = |it: &&Member| !it.is_out && !it.is_lost && it.cut_from.is_empty();
        let patience = if self.troubles.is_empty() { READY_AGAIN } else { Duration::ZERO };
        let well = self.servers().iter().filter(is_well);
        let unready = founding::unready(well.map(|it| (it.name.clone(), it.admin_url())), patience);
        // One may have ended meanwhile.
        self.listen();
        Casualties { crashes: mem::take(&mut self.troubles), unready }
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.members.iter_mut().for_each(|it| it.tell(&Order::End));
        crate::map_on_threads(&mut self.members, 1, |member| {
            if let Err(error) = member.keep_log(&self.options.folder) {
                tracing::warn!("there is no log of {}: {error:#}", member.name);
            }
        });
    }
}

impl Member {
    /// If it has gone, [`Rig::listen`] finds that out.
    fn tell(&mut self, order: &Order) {
        _ = self.machine.link.send(order);
    }

    fn stop_or_start(&mut self, order: &Order, is_out: bool) {
        self.is_out = is_out;
        self.tell(order);
    }

    fn admin_url(&self) -> String {
        format!("http://{}:{ADMIN_PORT}", self.machine.address)
    }

    fn keep_log(&mut self, folder: &Path) -> Result<()> {
        loop {
            if let Word::Log(bytes) = self.machine.link.receive()? {
                return Ok(fs::write(folder.join(format!("{}.log", self.name)), bytes)?);
            }
        }
    }
}

/// Gives each duty a machine, sends the others away, and writes down which got what.
fn enlist(options: &RigOptions, sizing: &Sizing, watcher: Watcher) -> Result<Vec<Member>> {
    let (needed, expected) = (sizing.duties.len(), options.machines);
    let came = muster::gather(options.listen, (needed, expected), |count| {
        watcher(Progress {
            done: count as f64 / expected as f64,
            ..Progress::at(Stage::AwaitingMachines)
        })
    })?;
    watcher(Progress::at(Stage::Probing))?;
    let (machines, fitnesses): (Vec<_>, Vec<_>) =
        muster::probe(came, options.probe).into_iter().unzip();
    ensure!(
        needed <= machines.len(),
        "only {} machines answered the probe, of {needed} that are needed",
        machines.len()
    );
    let needs = Vec::from_iter(sizing.duties.iter().map(|duty| duty.cores));
    let mut machines = Vec::from_iter(machines.into_iter().map(Some));
    let (mut members, mut roster) = (Vec::new(), String::new());
    for (number, chosen) in muster::choose(&needs, &fitnesses).into_iter().enumerate() {
        let (machine, fitness) =
            (machines[chosen].take().expect("each is chosen once"), fitnesses[chosen]);
        let name = match number.checked_sub(options.servers) {
            None => ServerPlan::name_of(number),
            Some(number) => format!("crowd-{number}"),
        };
        let line =
            format!("{}: {fitness}: {name}, which needs {:.1}", machine.address, needs[number]);
        if !fitness.has_passed() {
            tracing::warn!("too few machines passed the probe, so one that failed is used: {line}");
        }
        writeln!(roster, "{line}")?;
        let workers = sizing.duties[number].workers;
        members.push(Member {
            machine,
            name,
            cores: fitness.cores,
            workers,
            is_lost: false,
            is_out: false,
            cut_from: Vec::new(),
        });
    }
    for (spare, fitness) in machines.into_iter().zip(fitnesses) {
        let Some(mut spare) = spare else { continue };
        writeln!(roster, "{}: {fitness}: left out", spare.address)?;
        _ = spare.link.send(&Order::End);
    }
    fs::write(options.folder.join("machines.txt"), roster)?;
    Ok(members)
}
