//! The conductor's side of its workers.

use std::{
    ffi::OsStr,
    fs,
    io::{ErrorKind, Write},
    mem,
    net::{IpAddr, SocketAddr, TcpListener, UdpSocket},
    ops::Range,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use meridian_world::Moment;

use crate::{
    clock::Clock,
    cores::Cores,
    link::{GREETING, Link, Order, Phase, Pulse, Role, Share, Totals, Word},
    machines::{Machine, Monitor, MonitorPlan, ServerAddress},
};

const PINGS: usize = 16;
/// More would queue up behind each other, and so set the clocks badly. A distant worker takes seconds.
const CLOCKS_SET_AT_ONCE: usize = 16;
/// A large crew's pulses come less often, since they would fill the conductor's network.
const PULSE_EVERY: Range<Duration> = Duration::from_millis(100)..Duration::from_millis(1500);
const PULSES_APART: Duration = Duration::from_micros(700);
/// A meter's pulse only shows that it is still there.
const METERS_PULSE_EVERY: Duration = Duration::from_secs(5);
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);
/// A worker whose machine has stopped never closes its connection.
const SILENCE: Duration = Duration::from_secs(120);

/// Where workers come from.
#[derive(Clone, Debug, Default)]
pub struct Hiring {
    /// Wait here for workers that were started by hand. Without it, they are started as children.
    pub listen: Option<SocketAddr>,
    /// How many play. Without it, as many as the load needs.
    pub workers: Option<usize>,
    /// How many more only measure the servers of their machines.
    pub meters: usize,
    /// Whether viewers will lose their connections, which makes more work for a moment.
    pub expects_faults: bool,
    /// Whether each bot is played on the machine of the server whose land it is mostly on.
    pub beside_servers: bool,
}

struct Member {
    link: Link,
    is_meter: bool,
    /// The number of its machine.
    machine: usize,
    ping_port: u16,
    offset: Offset,
    pulse: Pulse,
    totals: Option<Totals>,
}

/// What to add to a worker's clock to get the conductor's.
#[derive(Clone, Copy, Default)]
struct Offset {
    us: i64,
    error_us: u64,
}

/// The workers of one run. Children end when it is dropped, and others when they notice.
pub struct Crew {
    clock: Clock,
    members: Vec<Member>,
    sender: SyncSender<(usize, Word)>,
    words: Receiver<(usize, Word)>,
    children: Vec<Child>,
    history: Option<PathBuf>,
    /// The conductor's own is the first.
    machines: Vec<Machine>,
    monitor: Option<Monitor>,
    /// Whether the run goes on when a worker is lost.
    bears_losses: bool,
}

/// What a crew hands in.
pub struct Returns {
    /// Of each worker.
    pub totals: Vec<Totals>,
    pub machines: Vec<Machine>,
    /// By how much any two clocks may have differed.
    pub clock_error_us: u64,
}

impl Crew {
    /// A crew of nobody yet. With a `history` folder, all that it does is recorded there.
    pub fn new(clock: Clock, history: Option<&Path>) -> Self {
        let (sender, words) = mpsc::sync_channel(1024);
        let history = history.map(Path::to_owned);
        Self {
            clock,
            members: Vec::new(),
            sender,
            words,
            children: Vec::new(),
            history,
            machines: Vec::new(),
            monitor: None,
            bears_losses: false,
        }
    }

    /// Starts or awaits the workers, calling `on_wait` with how many are there so far.
    pub fn hire(
        &mut self,
        binary: &Path,
        hiring: &Hiring,
        workers: usize,
        mut on_wait: impl FnMut(usize) -> Result<()>,
    ) -> Result<()> {
        let address = hiring.listen.unwrap_or(([127, 0, 0, 1], 0).into());
        let listener =
            TcpListener::bind(address).with_context(|| format!("can't listen on {address}"))?;
        listener.set_nonblocking(true)?;
        let wanted = workers + hiring.meters;
        for number in (0..wanted).filter(|_| hiring.listen.is_none()) {
            self.spawn(binary, listener.local_addr()?, number >= workers)?;
        }
        while self.members.len() < wanted {
            match listener.accept() {
                Ok((stream, _)) => self.greet(Link::new(stream)?)?,
                Err(error) if error.kind() == ErrorKind::WouldBlock => thread::sleep(ACCEPT_PAUSE),
                Err(error) => return Err(error.into()),
            }
            for child in &mut self.children {
                ensure!(child.try_wait()?.is_none(), "a worker ended before it began");
            }
            on_wait(self.members.len())?;
        }
        self.members.sort_by_key(|member| member.is_meter);
        let meters = self.members.iter().filter(|member| member.is_meter).count();
        ensure!(meters == hiring.meters, "{meters} meters came, not {}", hiring.meters);
        Ok(())
    }

    fn spawn(&mut self, binary: &Path, address: SocketAddr, is_meter: bool) -> Result<()> {
        let mut command = Command::new(binary);
        // In a group of its own, Ctrl-C reaches only the conductor, which then tidies up.
        command
            .arg("bots")
            .arg(address.to_string())
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .process_group(0);
        command.args(is_meter.then_some("--meter"));
        if let Some(history) = &self.history {
            command.arg("--history").arg(history);
        }
        self.children.push(command.spawn().context("can't start a worker")?);
        Ok(())
    }

    fn greet(&mut self, mut link: Link) -> Result<()> {
        link.give_up_after(SILENCE)?;
        let Word::Hello { greeting, is_meter, ping_port } = link.receive()? else {
            bail!("a worker said no hello")
        };
        ensure!(greeting == GREETING, "a worker is `{greeting}`, and this is `{GREETING}`");
        let (offset, pulse) = (Offset::default(), Pulse::default());
        self.members.push(Member {
            link,
            is_meter,
            machine: 0,
            ping_port,
            offset,
            pulse,
            totals: None,
        });
        Ok(())
    }

    /// Finds out which machines the workers and the `servers` are on, and has each machine's
    /// network watched: here by this process, and elsewhere by the first worker there.
    pub fn monitor_machines(&mut self, servers: Vec<ServerAddress>) -> Result<()> {
        let ends = self.members.iter().map(|it| it.link.addresses()).collect::<Result<Vec<_>>>()?;
        let is_remote = |[ours, theirs]: &[IpAddr; 2]| ours != theirs && !theirs.is_loopback();
        let [own_ip, _] = ends.iter().find(|it| is_remote(it)).unwrap_or(&ends[0]);
        let socket = UdpSocket::bind((*own_ip, 0))?;
        let mut addresses = vec![socket.local_addr()?];
        for (member, [_, ip]) in self.members.iter_mut().zip(ends).filter(|it| is_remote(&it.1)) {
            member.machine = addresses.iter().position(|it| it.ip() == ip).unwrap_or_else(|| {
                addresses.push((ip, member.ping_port).into());
                addresses.len() - 1
            });
        }
        for (here, address) in addresses.iter().enumerate() {
            let plan = MonitorPlan { machines: addresses.clone(), here, servers: servers.clone() };
            let mut members =
                Vec::from_iter(self.members.iter_mut().filter(|it| it.machine == here));
            let servers = if here == 0 {
                let servers = plan.servers_here();
                self.monitor = Some(Monitor::start(plan, socket.try_clone()?, self.clock)?);
                servers
            } else {
                members[0].link.send(&Order::Monitor(plan))?;
                let Word::ServersHere(servers) = members[0].link.receive()? else {
                    bail!("a worker named no servers")
                };
                servers
            };
            let workers = members.iter().filter(|member| !member.is_meter).count();
            let address = address.ip().to_string();
            self.machines.push(Machine { address, servers, workers, ..Machine::default() });
        }
        Ok(())
    }

    /// Has [`Self::deal`] serve the workers machine by machine, and returns the machines in order.
    pub fn line_up_by_machine(&mut self) -> &[Machine] {
        self.members.sort_by_key(|member| (member.is_meter, member.machine));
        &self.machines
    }

    /// Sets every worker's clock, and has it set up its share.
    pub fn deal(&mut self, mut shares: Vec<Share>) -> Result<()> {
        while shares.len() < self.members.len() {
            shares.push(shares[0].without_tracks(Role::Meter));
        }
        let offsets = self.measure_offsets()?;
        self.members.iter_mut().zip(offsets).for_each(|(member, offset)| member.offset = offset);
        let usual = self.pulse_every();
        for (number, (member, mut share)) in self.members.iter_mut().zip(shares).enumerate() {
            share.part = self.history.as_ref().filter(|_| !member.is_meter).map(|_| part(number));
            let pulse_every = if member.is_meter { METERS_PULSE_EVERY } else { usual };
            let (offset_us, share) = (member.offset.us, Box::new(share));
            member.link.send(&Order::Take { offset_us, pulse_every, share })?;
            let (link, sender) = (member.link.try_clone()?, self.sender.clone());
            thread::spawn(move || listen(number, link, &sender));
        }
        Ok(())
    }

    /// How old a worker's pulse may be.
    pub fn pulse_every(&self) -> Duration {
        (PULSES_APART * self.members.len() as u32).clamp(PULSE_EVERY.start, PULSE_EVERY.end)
    }

    /// Has this machine's traffic counted. Other machines know the time from their shares.
    pub fn count_traffic_during(&self, timed: Range<Moment>) {
        if let Some(monitor) = &self.monitor {
            monitor.count_during(timed);
        }
    }

    /// Moves the workers that are this process's children to `cores`.
    pub fn confine(&self, cores: &Cores) {
        self.children.iter().for_each(|child| cores.confine(child.id()));
    }

    /// Tells all when the script starts. From then on, a run on several machines outlasts the loss of
    /// one, since what the others find is still worth having.
    pub fn start(&mut self, start: Moment) -> Result<()> {
        self.bears_losses = self.children.is_empty();
        self.tell_all(&Order::Start(start))
    }

    pub fn tell_all(&mut self, order: &Order) -> Result<()> {
        (0..self.members.len()).try_for_each(|number| self.tell(number, order))
    }

    fn tell(&mut self, number: usize, order: &Order) -> Result<()> {
        let sent = self.members[number].link.send(order);
        // Its listener reports the loss.
        if self.bears_losses { Ok(()) } else { sent }
    }

    /// Has one writer read the stored world back.
    pub fn scan(&mut self) -> Result<()> {
        self.tell(0, &Order::Scan)
    }

    /// The pulse of the worker that scans.
    pub fn scanner(&self) -> &Pulse {
        &self.members[0].pulse
    }

    /// How things stand with all the workers together.
    pub fn pulse(&mut self) -> Result<Pulse> {
        while let Ok((number, word)) = self.words.try_recv() {
            self.hear(number, word)?;
        }
        Ok(Pulse::of_all(self.members.iter().map(|member| &member.pulse)))
    }

    /// Collects the logs and totals.
    pub fn finish(mut self) -> Result<Returns> {
        if let Some(monitor) = self.monitor.take() {
            self.machines[0].log = monitor.finish()?;
        }
        self.tell_all(&Order::Finish)?;
        while self.members.iter().any(|member| member.totals.is_none()) {
            let (number, word) = self.words.recv()?;
            self.hear(number, word)?;
        }
        let is_lost = |it: &mut Member| it.totals.as_ref().is_some_and(|it| it.loss.is_some());
        let lost = Vec::from_iter(self.members.extract_if(.., is_lost).filter_map(|it| it.totals));
        let mut worst_error_us = 0;
        // The clocks were set at the start, so any offset that one has now is drift.
        for (drift, member) in self.measure_offsets()?.into_iter().zip(&self.members) {
            let error_us = member.offset.error_us.max(drift.us.unsigned_abs() + drift.error_us);
            worst_error_us = worst_error_us.max(error_us);
        }
        self.tell_all(&Order::Finish)?;
        let (mut totals, mut machines) = (lost, mem::take(&mut self.machines));
        for member in &mut self.members {
            let mut own = member.totals.take().expect("all have finished");
            own.whereabouts.machine = member.machine;
            let machine = &mut machines[member.machine];
            machine.time_behind = machine.time_behind.max(own.backlog.time_behind);
            machine.server_cores = machine.server_cores.or(own.usage.map(|it| it.cores));
            if let Some(log) = own.machine_log.take() {
                machine.log = log;
            }
            totals.push(own);
        }
        Ok(Returns { totals, machines, clock_error_us: 2 * worst_error_us })
    }

    fn measure_offsets(&mut self) -> Result<Vec<Offset>> {
        let (each, clock) = (self.members.len().div_ceil(CLOCKS_SET_AT_ONCE), self.clock);
        let measure = |member: &mut Member| measure_offset(&mut member.link, clock);
        crate::map_on_threads(&mut self.members, each, measure).into_iter().collect()
    }

    fn lose(&mut self, number: usize, why: &str) -> Result<()> {
        let member = &mut self.members[number];
        let loss =
            format!("worker {number} on {} failed: {why}", self.machines[member.machine].address);
        ensure!(self.bears_losses, loss);
        tracing::warn!("{loss}");
        member.pulse =
            Pulse { phase: Phase::Scanned, tally: member.pulse.tally, ..Pulse::default() };
        member.totals = Some(Totals { loss: Some(loss), ..Totals::default() });
        // Its logs may end in the middle of a line.
        self.history.iter().for_each(|it| _ = fs::remove_dir_all(it.join(part(number))));
        Ok(())
    }

    fn hear(&mut self, number: usize, word: Word) -> Result<()> {
        match word {
            Word::Pulse(pulse) => self.members[number].pulse = pulse,
            Word::Finished(totals) => self.members[number].totals = Some(*totals),
            Word::Log { name, bytes } => self.append_log(number, &name, &bytes)?,
            Word::Failed(why) => self.lose(number, &why)?,
            Word::Hello { .. } | Word::ServersHere(_) | Word::Pong(_) => {
                bail!("worker {number} spoke out of turn")
            }
        }
        Ok(())
    }

    fn append_log(&self, number: usize, name: &str, bytes: &[u8]) -> Result<()> {
        let is_plain = Path::new(name).file_name() == Some(OsStr::new(name));
        ensure!(is_plain, "worker {number} sent a log named {name:?}");
        let folder = self.history.as_ref().context("no logs were asked for")?.join(part(number));
        fs::create_dir_all(&folder)
            .and_then(|()| fs::File::options().create(true).append(true).open(folder.join(name)))
            .and_then(|mut file| file.write_all(bytes))
            .with_context(|| format!("can't write in {}", folder.display()))
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        for child in &mut self.children {
            // Either fails only if the child is gone already.
            _ = child.kill();
            _ = child.wait();
        }
    }
}

fn part(number: usize) -> String {
    format!("worker-{number}")
}

/// A worker reads its clock at some point of a round trip, so the shortest trip tells the most.
fn measure_offset(link: &mut Link, clock: Clock) -> Result<Offset> {
    let mut best = Offset { us: 0, error_us: u64::MAX };
    for _ in 0..PINGS {
        let Moment(asked) = clock.now();
        link.send(&Order::Ping)?;
        let Word::Pong(Moment(theirs)) = link.receive()? else { bail!("a worker ignored a ping") };
        let error_us = (clock.now().0 - asked).div_ceil(2);
        if error_us < best.error_us {
            best = Offset { us: (asked + error_us).wrapping_sub(theirs) as i64, error_us };
        }
    }
    Ok(best)
}

/// Passes a worker's words on, up to and with its last.
fn listen(number: usize, mut link: Link, sender: &SyncSender<(usize, Word)>) {
    loop {
        let word = link.receive().unwrap_or_else(|error| Word::Failed(format!("{error:#}")));
        let is_last = matches!(word, Word::Finished(_) | Word::Failed(_));
        if sender.send((number, word)).is_err() || is_last {
            return;
        }
    }
}
