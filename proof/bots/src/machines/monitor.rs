//! Watching one machine's network through a run.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    ops::Range,
    sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, TryRecvError},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result};
use meridian_placement::Map;
use meridian_world::Moment;
use serde::{Deserialize, Serialize};

use super::{
    counters::Counters,
    peer_traffic::{Traffic, TrafficCounter},
    pinger::{Ping, Pinger},
};
use crate::clock::Clock;

/// The name of a monitor's threads.
pub const THREAD: &str = "monitor";
pub const SAMPLE_EVERY: Duration = Duration::from_secs(2);

/// What one machine's monitor must know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MonitorPlan {
    /// Where each machine answers pings. The conductor's is the first.
    pub machines: Vec<SocketAddr>,
    /// Which of those this one is.
    pub here: usize,
    /// All of the cluster's.
    pub servers: Vec<ServerAddress>,
}

/// Where one server listens.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerAddress {
    /// For clients.
    pub url: String,
    /// For other servers, if that is known.
    pub peer_port: Option<u16>,
}

impl ServerAddress {
    /// The server that clients reach at `url`.
    pub fn new(url: &str, map: Option<&Map>) -> Self {
        let member = map.and_then(|map| map.members.values().find(|it| it.client_url == url));
        let peer_port = member.and_then(|it| it.peer_address.rsplit_once(':')?.1.parse().ok());
        Self { url: url.to_owned(), peer_port }
    }
}

impl MonitorPlan {
    /// The numbers of the servers on this machine. Only its own addresses can be bound.
    pub fn servers_here(&self) -> Vec<usize> {
        let is_here = |url: &str| {
            let host = url.split_once("://").and_then(|(_, address)| address.rsplit_once(':'));
            host.is_some_and(|(host, _)| UdpSocket::bind(format!("{host}:0")).is_ok())
        };
        (0..self.servers.len()).filter(|&server| is_here(&self.servers[server].url)).collect()
    }
}

/// What one machine's monitor saw.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct MachineLog {
    /// From before set-up, when the network is still quiet, until the end.
    pub pings: Vec<Ping>,
    /// From the start of the timed part to its end.
    pub counters: Vec<Counters>,
    /// What the links that its servers accepted carried in the timed part, if the kernel tells.
    pub peer_traffic: Option<Traffic>,
}

type Counts = (Vec<Counters>, Option<Traffic>);

/// Two threads, so that counting never delays a ping. Both end when this is dropped.
pub struct Monitor {
    pinging: (Sender<()>, JoinHandle<io::Result<Vec<Ping>>>),
    counting: (Sender<Range<Moment>>, JoinHandle<Counts>),
}

impl Monitor {
    /// `socket` is where this machine answers pings.
    pub fn start(plan: MonitorPlan, socket: UdpSocket, clock: Clock) -> io::Result<Self> {
        let servers = plan.servers_here().into_iter();
        let ports = servers.map(|server| plan.servers[server].peer_port).collect();
        let mut pinger = Pinger::new(socket, plan.machines, plan.here, clock);
        let pinging = spawn(move |owner| {
            while owner.try_recv() == Err(TryRecvError::Empty) {
                pinger.turn()?;
            }
            Ok(pinger.finish())
        })?;
        let counting = spawn(move |owner| {
            let counts = owner.recv().map(|timed| count(ports, &timed, clock, &owner));
            // The meter leaves out only the time of threads that are still there.
            _ = owner.recv();
            counts.unwrap_or_default()
        })?;
        Ok(Self { pinging, counting })
    }

    /// Says when the timed part will be.
    pub fn count_during(&self, timed: Range<Moment>) {
        self.counting.0.send(timed).expect("its thread lasts as long as the sender");
    }

    pub fn finish(self) -> Result<MachineLog> {
        let pings = join(self.pinging).context("can't ping the other machines")?;
        let (counters, peer_traffic) = join(self.counting);
        Ok(MachineLog { pings, counters, peer_traffic })
    }
}

fn spawn<M: Send + 'static, T: Send + 'static>(
    work: impl FnOnce(Receiver<M>) -> T + Send + 'static,
) -> io::Result<(Sender<M>, JoinHandle<T>)> {
    let (sender, owner) = mpsc::channel();
    Ok((sender, thread::Builder::new().name(THREAD.into()).spawn(|| work(owner))?))
}

fn join<M, T>((sender, thread): (Sender<M>, JoinHandle<T>)) -> T {
    drop(sender);
    thread.join().expect("a monitor doesn't panic")
}

fn count<M>(
    ports: Option<Vec<u16>>,
    timed: &Range<Moment>,
    clock: Clock,
    owner: &Receiver<M>,
) -> Counts {
    let wait_until =
        |due| matches!(owner.recv_timeout(due - clock.now()), Err(RecvTimeoutError::Timeout));
    let warn = |error: &io::Error| tracing::warn!("can't count what the servers exchange: {error}");
    let (mut due, mut traffic) = (timed.start, None);
    wait_until(due);
    let mut counters = vec![Counters::read(clock.now())];
    let mut counter = ports.and_then(|it| TrafficCounter::start(it).inspect_err(warn).ok());
    while due < timed.end {
        due = timed.end.min(due + SAMPLE_EVERY);
        if !wait_until(due) {
            break;
        }
        counters.push(Counters::read(clock.now()));
        traffic = counter.as_mut().and_then(|it| it.read().inspect_err(warn).ok());
    }
    (counters, traffic)
}
