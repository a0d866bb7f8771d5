//! A network between the servers that can be cut or slowed, with no root and with no help from them.
//!
//! A server dials each peer at a loopback address that names them both, so one listener takes every
//! link and knows its way. The links of a large cluster need more sockets than a process may have,
//! so each few servers dial through a process of their own.

mod carrier;

use std::{
    io::{BufRead, BufReader, Write},
    net::SocketAddr,
    path::Path,
    process::{Child, ChildStdin, ChildStdout, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result};
use meridian_launcher::Port;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use self::carrier::carry_links;

/// A server dials up to three links to each peer, and a link takes two sockets here. With these
/// numbers that is 12,300, of the 20,000 that a process may have.
const SERVERS_A_PROCESS: usize = 4;
pub const MAX_SERVERS: usize = 512;

/// From one server to another, by their positions in the cluster.
pub type Way = (usize, usize);

/// What is wrong with a way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Hindrance {
    /// Every byte takes this much longer, however many are on their way.
    Delay(Duration),
    /// It holds its bytes and closes nothing, as a broken network does: neither end is told, and
    /// whatever was sent arrives after the healing.
    Cut,
}

/// The processes that carry a local cluster's links. They end with this.
pub struct Proxy {
    /// Where each server really listens.
    servers: Vec<Port>,
    carriers: Vec<Carrier>,
}

impl Proxy {
    /// Starts the processes, which run the `meridian` program at `binary`.
    pub fn start(binary: &Path, servers: usize) -> Result<Self> {
        let servers: Vec<_> = (0..servers).map(|_| Port::reserve()).collect::<Result<_>>()?;
        let addresses = Vec::from_iter(servers.iter().map(Port::address));
        let carriers =
            servers.chunks(SERVERS_A_PROCESS).map(|_| Carrier::start(binary, &addresses));
        let carriers = carriers.collect::<Result<_>>().context("can't start the proxy")?;
        Ok(Self { servers, carriers })
    }

    /// Where server `from` must dial to reach each of the others.
    pub fn routes(&self, from: usize) -> impl Iterator<Item = (usize, SocketAddr)> {
        let port = self.carriers[from / SERVERS_A_PROCESS].port;
        let others = (0..self.servers.len()).filter(move |&to| to != from);
        others.map(move |to| (to, (carrier::address_of((from, to)), port).into()))
    }

    /// Where a server must listen for its peers.
    pub fn address_of(&self, server: usize) -> SocketAddr {
        self.servers[server].address()
    }

    /// Hinders exactly these ways, and heals the rest. That holds by the time that this returns.
    pub fn hinder(&mut self, ways: &[(Way, Hindrance)]) -> Result<()> {
        let mut told = Vec::new();
        for (number, carrier) in self.carriers.iter_mut().enumerate() {
            let carries =
                |(from, to): Way| [from, to].map(|it| it / SERVERS_A_PROCESS).contains(&number);
            let own = Vec::from_iter(ways.iter().copied().filter(|&(way, _)| carries(way)));
            if own != carrier.hindered {
                carrier.tell(&own)?;
                carrier.hindered = own;
                told.push(carrier);
            }
        }
        told.into_iter().try_for_each(Carrier::hear)
    }
}

/// One `meridian proxy`. [`carry_links`] is its side of the conversation.
struct Carrier {
    process: Child,
    orders: ChildStdin,
    answers: BufReader<ChildStdout>,
    port: u16,
    hindered: Vec<(Way, Hindrance)>,
}

impl Carrier {
    fn start(binary: &Path, servers: &[SocketAddr]) -> Result<Self> {
        let mut command = Command::new(binary);
        let mut process =
            command.arg("proxy").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let orders = process.stdin.take().expect("it was piped");
        let answers = BufReader::new(process.stdout.take().expect("it was piped"));
        let mut carrier = Self { process, orders, answers, port: 0, hindered: Vec::new() };
        carrier.tell(&servers)?;
        carrier.port = carrier.hear()?;
        Ok(carrier)
    }

    fn tell(&mut self, order: &impl Serialize) -> Result<()> {
        writeln!(self.orders, "{}", serde_json::to_string(order)?).context("the proxy has ended")
    }

    fn hear<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut line = String::new();
        self.answers.read_line(&mut line)?;
        serde_json::from_str(&line).context("the proxy has ended")
    }
}

impl Drop for Carrier {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
