//! One machine of a rig: its tunnels, its server and its workers.

use std::{
    fs,
    io::{Read, Seek, SeekFrom},
    net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket},
    path::{Path, PathBuf},
    process::Command,
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use meridian_launcher::{Process, last_words};
use rustix::process::Signal;

use super::{
    ADMIN_PORT, CLIENT_PORT, Class, PEER_PORT,
    crossings::SERVICES_DELAY,
    cuts::Cuts,
    messages::{Order, Post, ServerPost, Word},
    probe::Fitness,
    tunnel::Tunnel,
};
use crate::link::{GREETING, Link};

const CHECK_EVERY: Duration = Duration::from_millis(200);
const MOST_LOG_BYTES: u64 = 1 << 20;

/// Takes part in the run of the conductor at `address`, until that is over.
///
/// `binary` is the `meridian` program, and `folder` an empty one for the server's data and log.
pub fn join(address: &str, binary: &Path, folder: &Path) -> Result<()> {
    let mut link = Link::dial(address, "--rig")?;
    link.send(&Word::Hello { greeting: GREETING.to_owned() })?;
    let mut machine = Machine::new(link.addresses()?[1], binary, folder);
    let (sender, orders) = mpsc::channel();
    let mut reading = link.try_clone()?;
    thread::spawn(move || {
        while let Ok(order) = reading.receive::<Order>()
            && sender.send(order).is_ok()
        {}
    });
    loop {
        let outcome = match orders.recv_timeout(CHECK_EVERY) {
            Ok(Order::Probe(length)) => link.send(&Word::Probed(Fitness::measure(length))),
            Ok(Order::End) => return link.send(&Word::Log(machine.end())),
            Ok(order) => machine.obey(order),
            Err(RecvTimeoutError::Timeout) => machine.check(),
            Err(RecvTimeoutError::Disconnected) => bail!("the conductor at {address} has gone"),
        };
        if let Err(error) = outcome {
            tracing::error!("{error:#}");
            link.send(&Word::Trouble(format!("{error:#}")))?;
        }
    }
}

/// Its processes are killed when it is dropped.
struct Machine {
    conductor: IpAddr,
    binary: PathBuf,
    folder: PathBuf,
    log: PathBuf,
    workers_port: u16,
    tunnels: Vec<JoinHandle<std::io::Error>>,
    cuts: Option<Cuts>,
    serve: Option<Command>,
    server: Option<Process>,
    workers: Vec<Process>,
}

impl Machine {
    fn new(conductor: IpAddr, binary: &Path, folder: &Path) -> Self {
        Self {
            conductor,
            binary: binary.to_owned(),
            folder: folder.to_owned(),
            log: folder.join("machine.log"),
            workers_port: 0,
            tunnels: Vec::new(),
            cuts: None,
            serve: None,
            server: None,
            workers: Vec::new(),
        }
    }

    fn obey(&mut self, order: Order) -> Result<()> {
        match order {
            Order::Take(post) => self.take(post)?,
            Order::Staff { workers } => self.staff(workers)?,
            Order::Kill => self.server = None,
            Order::Restart => self.start_server()?,
            Order::Pause => self.server.iter_mut().for_each(|it| it.signal(Signal::STOP)),
            Order::Resume => self.server.iter_mut().for_each(|it| it.signal(Signal::CONT)),
            Order::CutFrom(others) => {
                self.cuts.as_mut().context("no cut was planned")?.set(others)?
            }
            Order::Probe(_) | Order::End => {}
        }
        Ok(())
    }

    fn take(&mut self, post: Post) -> Result<()> {
        let Post { machines, here, players_delay, expects_cuts, workers_port, server } = post;
        let mtu = self.mtu()?;
        for (class, delay) in Class::ALL.into_iter().zip([players_delay, SERVICES_DELAY]) {
            let tunnel = Tunnel::open(class, delay, &machines, here, mtu)?;
            self.tunnels
                .push(thread::Builder::new().name(class.device().into()).spawn(|| tunnel.run())?);
        }
        self.workers_port = workers_port;
        let Some(server) = server else { return Ok(()) };
        self.cuts = expects_cuts.then(|| Cuts::prepare(machines[here])).transpose()?;
        self.serve = Some(self.serve_command(&server, machines[here])?);
        self.start_server()
    }

    /// The largest packet that gets to the conductor, and so presumably to any machine.
    fn mtu(&self) -> Result<usize> {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
        socket.connect((self.conductor, PEER_PORT))?;
        Ok(rustix::net::sockopt::ip_mtu(&socket)?.min(u16::MAX.into()) as usize)
    }

    fn serve_command(&self, post: &ServerPost, host: Ipv4Addr) -> Result<Command> {
        let [secret, token_key] = ["secret", "token.key"].map(|name| self.folder.join(name));
        meridian_files::write_secret(&secret, &post.secret)?;
        meridian_files::write_secret(&token_key, &post.token_key)?;
        let directory = format!("tls://{}", SocketAddr::new(self.conductor, post.directory_port));
        let mut command = Command::new(&self.binary);
        command.args(["serve", "--exit-with-stdin", "--tls", "--directory", &directory]);
        command.args(["--name", &post.name, "--domain", &post.name, "--host", &host.to_string()]);
        for (flag, port) in
            [("--peers", PEER_PORT), ("--clients", CLIENT_PORT), ("--admin", ADMIN_PORT)]
        {
            command.args([flag, &port.to_string()]);
        }
        command.arg("--data").arg(self.folder.join("data"));
        command.arg("--secret-file").arg(secret).arg("--token-key").arg(token_key);
        command.args(&post.more_args);
        Ok(command)
    }

    fn start_server(&mut self) -> Result<()> {
        self.server = None;
        let command = self.serve.as_mut().context("this machine has no server")?;
        self.server = Some(Process::spawn(command, &self.log)?);
        Ok(())
    }

    fn staff(&mut self, workers: usize) -> Result<()> {
        let conductor = SocketAddr::new(self.conductor, self.workers_port).to_string();
        for number in 0..workers + usize::from(self.serve.is_some()) {
            let mut command = Command::new(&self.binary);
            command.args(["bots", &conductor]).args((number == workers).then_some("--meter"));
            self.workers.push(Process::spawn(&mut command, &self.log)?);
        }
        Ok(())
    }

    /// Fails once for each part that has ended unasked.
    fn check(&mut self) -> Result<()> {
        if let Some(status) = self.server.as_mut().and_then(Process::exit) {
            self.server = None;
            bail!("its server ended ({status}); {}", last_words(&self.log));
        }
        if let Some(tunnel) = self.tunnels.extract_if(.., |it| it.is_finished()).next() {
            bail!("a tunnel failed: {:?}", tunnel.join().ok());
        }
        let has_failed = |it: &mut Process| it.exit().is_some_and(|status| !status.success());
        if self.workers.extract_if(.., has_failed).count() > 0 {
            bail!("a worker failed; {}", last_words(&self.log));
        }
        Ok(())
    }

    fn end(self) -> Vec<u8> {
        let (log, mut bytes) = (self.log.clone(), Vec::new());
        drop(self);
        // A machine that was not needed has none.
        _ = fs::File::open(log).and_then(|mut file| {
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(MOST_LOG_BYTES)))?;
            file.read_to_end(&mut bytes)
        });
        bytes
    }
}
