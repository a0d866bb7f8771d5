//! What the demo's buttons do. Only the demo can do it, since the servers are its child processes.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use meridian_launcher::LocalCluster;
use serde::Serialize;
use tokio::sync::watch;

use super::walkers;
use crate::up;

/// Long enough to see the world go on without a server, and short enough to try it again.
const DOWN_FOR: Duration = Duration::from_secs(10);
/// With fewer, the others would have no majority.
const FEWEST_TO_KILL_ONE: usize = 3;
const MAX_WAITING_ORDERS: usize = 8;

/// The press of a button.
pub enum Order {
    /// Kills the server with this number.
    Kill(usize),
    StartCrowd,
}

/// All that the demo's panel shows.
#[derive(Clone, Default, Serialize)]
pub struct Report {
    pub servers: Vec<ServerReport>,
    can_kill: bool,
    crowd_size: u32,
    has_crowd: bool,
}

#[derive(Clone, Serialize)]
pub struct ServerReport {
    name: String,
    pub url: String,
    inspector: String,
    is_running: bool,
}

/// The web site's end of a [`Control`].
#[derive(Clone)]
pub struct Remote {
    pub orders: mpsc::SyncSender<Order>,
    pub report: watch::Receiver<Report>,
}

/// Looks after the demo's cluster, and carries out orders.
pub struct Control {
    /// Before the cluster, so that it is dropped while its servers still run.
    crowd: Option<Crowd>,
    cluster: LocalCluster,
    binary: PathBuf,
    orders: mpsc::Receiver<Order>,
    report: watch::Sender<Report>,
    health: Health,
}

#[derive(Clone, Copy, PartialEq)]
enum Health {
    Whole,
    DownSince(Instant),
    CatchingUp,
}

impl Control {
    pub fn new(cluster: LocalCluster, binary: &Path, crowd_size: u32) -> Result<(Self, Remote)> {
        let describe = |(server, url)| {
            let (name, inspector) =
                (cluster.name(server).into(), up::inspector_url(&cluster, server)?);
            Ok(ServerReport { name, url, inspector, is_running: true })
        };
        let servers =
            cluster.urls().into_iter().enumerate().map(describe).collect::<Result<_>>()?;
        let (report, reader) = watch::channel(Report { servers, crowd_size, ..Report::default() });
        let (sender, orders) = mpsc::sync_channel(MAX_WAITING_ORDERS);
        let (binary, health) = (binary.to_owned(), Health::Whole);
        let control = Self { crowd: None, cluster, binary, orders, report, health };
        control.publish();
        Ok((control, Remote { orders: sender, report: reader }))
    }

    pub fn cluster(&self) -> &LocalCluster {
        &self.cluster
    }

    /// Call it several times a second.
    pub fn step(&mut self) -> Result<()> {
        up::look_after(&mut self.cluster)?;
        self.crowd.take_if(|crowd| crowd.is_over());
        self.heal()?;
        match self.orders.try_recv() {
            Ok(Order::Kill(server)) if self.can_kill() && server < self.cluster.len() => {
                println!("Killing {}.", self.cluster.name(server));
                self.cluster.kill(server);
                self.health = Health::DownSince(Instant::now());
            }
            Ok(Order::StartCrowd) if self.crowd.is_none() => {
                let size = self.report.borrow().crowd_size;
                println!(
                    "{size} more bots are coming. Of these figures, only the cores count them."
                );
                self.crowd = Some(Crowd::start(&self.cluster, &self.binary, size)?);
            }
            _ => {}
        }
        self.publish();
        Ok(())
    }

    /// Starts dead servers again after a while, whether a button killed them or a signal.
    fn heal(&mut self) -> Result<()> {
        let pids = self.cluster.pids();
        let dead: Vec<_> = (0..pids.len()).filter(|&server| pids[server].is_none()).collect();
        self.health = match self.health {
            Health::DownSince(since) if since.elapsed() < DOWN_FOR => self.health,
            Health::DownSince(_) => {
                for server in dead {
                    self.cluster.restart(server)?;
                    let pid = self.cluster.pids()[server].unwrap_or(0);
                    println!("Started {} again, as pid {pid}.", self.cluster.name(server));
                }
                Health::CatchingUp
            }
            _ if !dead.is_empty() => Health::DownSince(Instant::now()),
            Health::CatchingUp if !self.cluster.is_ready() => Health::CatchingUp,
            _ => Health::Whole,
        };
        Ok(())
    }

    fn can_kill(&self) -> bool {
        self.health == Health::Whole && self.cluster.len() >= FEWEST_TO_KILL_ONE
    }

    fn publish(&self) {
        self.report.send_modify(|report| {
            for (server, pid) in report.servers.iter_mut().zip(self.cluster.pids()) {
                server.is_running = pid.is_some();
            }
            (report.can_kill, report.has_crowd) = (self.can_kill(), self.crowd.is_some());
        });
    }
}

/// A thread that plays a crowd's script. Dropping it ends the bots' processes.
struct Crowd {
    thread: Option<JoinHandle<()>>,
    is_dropped: Arc<AtomicBool>,
}

impl Crowd {
    fn start(cluster: &LocalCluster, binary: &Path, size: u32) -> Result<Self> {
        let (map, binary) = (cluster.map()?, binary.to_owned());
        let is_dropped = Arc::new(AtomicBool::new(false));
        let must_end = is_dropped.clone();
        let thread = thread::Builder::new().name("crowd".into()).spawn(move || {
            let script = walkers::crowd(map.world.clone(), size);
            let outcome = meridian_bots::play(&binary, &script, &map, &mut |_| {
                ensure!(!must_end.load(Ordering::Relaxed), "interrupted");
                Ok(())
            });
            if let Some(error) = outcome.err().filter(|_| !must_end.load(Ordering::Relaxed)) {
                eprintln!("The crowd has stopped: {error:#}");
            }
        })?;
        Ok(Self { thread: Some(thread), is_dropped })
    }

    fn is_over(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }
}

impl Drop for Crowd {
    fn drop(&mut self) {
        self.is_dropped.store(true, Ordering::Relaxed);
        _ = self.thread.take().map(JoinHandle::join);
    }
}
