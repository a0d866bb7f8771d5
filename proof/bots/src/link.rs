//! What a run's conductor and its workers tell each other. It is all data: tracks, times and logs.

use std::{
    collections::BTreeMap,
    io::{Read, Write},
    net::{IpAddr, TcpStream},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use meridian_workloads::{Script, Wobble};
use meridian_world::{Moment, ObjectId, Refusal};
use rustix::{
    io::Errno,
    net::{RecvFlags, recv},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Distances, Usage,
    calls::CallLog,
    causes::Whereabouts,
    machines::{MachineLog, MonitorPlan},
    passes::Passes,
    rig::Crossings,
    tally::Tally,
    thread_meter::ThreadUsage,
    worker::Backlog,
};

/// Both ends must be the same release, since these messages have no versions of their own.
pub const GREETING: &str = concat!("meridian bots ", env!("CARGO_PKG_VERSION"));
const MAX_MESSAGE_BYTES: u32 = 1 << 30;
/// How long a process that was started before its conductor waits for it.
const CONNECT_ATTEMPTS: u32 = 600;
const CONNECT_PAUSE: Duration = Duration::from_millis(500);

/// From the conductor to a worker, in the order in which they come.
#[derive(Serialize, Deserialize)]
pub enum Order {
    /// Watch your machine's network, and say which of the servers are there.
    Monitor(MonitorPlan),
    /// Read your clock.
    Ping,
    /// Put your clock forward by this much, and set up this share.
    Take { offset_us: i64, pulse_every: Duration, share: Box<Share> },
    /// The script's time 0 is at this moment.
    Start(Moment),
    /// From now on, exactly these servers are cut off from their clients.
    CutOff(Vec<String>),
    /// Drop every connection to these servers, as a network that had failed would.
    HangUp(Vec<String>),
    /// Read the stored world into the history.
    Scan,
    /// Stop reading, and hand in your totals and logs.
    Finish,
}

/// From a worker to the conductor.
#[derive(Serialize, Deserialize)]
pub(crate) enum Word {
    Hello {
        greeting: String,
        is_meter: bool,
        /// Where it will answer other machines' pings, if it is told to watch its network.
        ping_port: u16,
    },
    ServersHere(Vec<usize>),
    Pong(Moment),
    Pulse(Pulse),
    /// The next piece of one log, from a worker that has no folder in common with the conductor.
    Log {
        name: String,
        bytes: Vec<u8>,
    },
    Finished(Box<Totals>),
    Failed(String),
}

/// One worker's part of a run.
#[derive(Serialize, Deserialize)]
pub struct Share {
    pub role: Role,
    /// Only this worker's tracks.
    pub script: Script,
    pub urls: Vec<String>,
    /// For each track, which of `urls` drives it.
    pub entries: Vec<usize>,
    /// Whether avatars log in at their entries too. Otherwise they choose for themselves.
    pub is_beside_servers: bool,
    /// Set-up is spread evenly over this long, unless the servers answer more slowly.
    pub set_up_span: Duration,
    /// On a rig, the way to the servers of other machines.
    pub crossings: Option<Crossings>,
    /// How many connections to one server drive objects.
    pub lanes: usize,
    /// The name of this worker's part of the history. Without one, nothing is recorded.
    pub part: Option<String>,
    /// The objects of the whole script that are ever attached, and their parents. The history has
    /// their states in full.
    pub described: Vec<ObjectId>,
    pub passes: Passes,
    pub distances: Distances,
    /// Whether clients ignore a server that asks them to follow their views.
    pub stays: bool,
    /// Whether a player whose login is refused stays away.
    pub gives_up: bool,
    /// Whether viewers ask for less detail at a distance.
    pub less_detail: bool,
    /// Whether every player calls the game once a second.
    pub makes_calls: bool,
    pub wobble: Wobble,
}

impl Share {
    /// A share of the same run, with nothing to play.
    pub fn without_tracks(&self, role: Role) -> Self {
        let script = Script { tracks: Vec::new(), world: self.script.world.clone(), ..self.script };
        Self {
            role,
            script,
            urls: self.urls.clone(),
            entries: Vec::new(),
            is_beside_servers: false,
            set_up_span: Duration::ZERO,
            crossings: self.crossings.clone(),
            lanes: 1,
            part: None,
            described: Vec::new(),
            passes: Passes::default(),
            distances: Distances::default(),
            stays: false,
            gives_up: false,
            less_detail: false,
            makes_calls: false,
            wobble: Wobble::default(),
        }
    }
}

/// Each worker does one kind of work, so that decoding never delays reading, nor reading writing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Drives objects over shared connections.
    Writers,
    /// Plays avatars, and only counts what their frames hold.
    Viewers,
    /// Plays avatars, and records all that they are sent.
    Witnesses,
    /// Plays nothing, and measures the servers on its machine.
    Meter,
}

/// How far a worker has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// Whatever spawns at 0 is not all in place.
    #[default]
    SettingUp,
    /// It is.
    InPlace,
    /// The script's last change has been submitted.
    Played,
    /// The stored world has been read.
    Scanned,
}

/// How things stand. A worker that plays sends one ten times a second, unless the crew is large.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pulse {
    /// The phase of the slowest worker.
    pub phase: Phase,
    /// Everything since set-up began.
    pub tally: Tally,
    /// Changes that are waiting for their answers.
    pub unanswered: u64,
    /// How many viewers each server has, by its URL.
    pub viewers: BTreeMap<String, u64>,
    /// The first change that some worker had refused.
    pub first_refusal: Option<FirstRefusal>,
}

/// A refused change, to show as an example.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstRefusal {
    /// Its object.
    pub id: ObjectId,
    /// Its answer.
    pub refusal: Refusal,
    /// The server's words for the cap that it passed, if it passed one.
    pub cap: Option<String>,
}

impl Pulse {
    /// The pulse of several workers together.
    pub fn of_all<'a>(pulses: impl Iterator<Item = &'a Pulse>) -> Self {
        let mut all = Self { phase: Phase::Scanned, ..Self::default() };
        for pulse in pulses {
            all.phase = all.phase.min(pulse.phase);
            all.tally += pulse.tally;
            all.first_refusal = all.first_refusal.or_else(|| pulse.first_refusal.clone());
            all.unanswered += pulse.unanswered;
            for (url, viewers) in &pulse.viewers {
                *all.viewers.entry(url.clone()).or_default() += viewers;
            }
        }
        all
    }
}

/// What a worker counted over the timed part.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub tally: Tally,
    pub busiest_viewer_bytes: u64,
    /// How many changes left how many microseconds behind their schedule.
    pub lateness_us: Vec<(u64, u64)>,
    pub backlog: Backlog,
    pub calls: CallLog,
    /// Why sessions ended that the script did not end, each with its count. Over the whole run.
    pub broken_sessions: BTreeMap<String, u64>,
    /// How many of those were avatars' sessions.
    pub avatars_lost: u64,
    /// The user and kernel time of a worker that plays.
    pub cpu: Duration,
    /// From one worker on each machine but the conductor's.
    pub machine_log: Option<MachineLog>,
    /// What a meter measured.
    pub usage: Option<Usage>,
    pub threads: Vec<ThreadUsage>,
    pub whereabouts: Whereabouts,
    /// Why the conductor lost it, if it did. It then has counted nothing.
    pub loss: Option<String>,
}

/// A connection that carries whole messages. It blocks.
pub struct Link(TcpStream);

impl Link {
    pub fn new(stream: TcpStream) -> Result<Self> {
        stream.set_nonblocking(false)?;
        stream.set_nodelay(true)?;
        Ok(Self(stream))
    }

    /// Waits for the conductor that was given `address` with this `flag`.
    pub fn dial(address: &str, flag: &str) -> Result<Self> {
        let mut stream = TcpStream::connect(address);
        for _ in 0..CONNECT_ATTEMPTS {
            if stream.is_ok() {
                break;
            }
            thread::sleep(CONNECT_PAUSE);
            stream = TcpStream::connect(address);
        }
        Self::new(stream.with_context(|| format!("no `meridian bench {flag}` is at {address}"))?)
    }

    /// The addresses of this end and of the other.
    pub fn addresses(&self) -> Result<[IpAddr; 2]> {
        Ok([self.0.local_addr()?, self.0.peer_addr()?].map(|it| it.ip().to_canonical()))
    }

    /// Makes it an error to hear nothing for this long.
    pub fn give_up_after(&self, silence: Duration) -> Result<()> {
        Ok(self.0.set_read_timeout(Some(silence))?)
    }

    /// A second handle, so that one thread can read while another writes.
    pub fn try_clone(&self) -> Result<Self> {
        Ok(Self(self.0.try_clone()?))
    }

    pub fn send(&mut self, message: &impl Serialize) -> Result<()> {
        let mut bytes = postcard::to_extend(message, vec![0; 4])?;
        let length = u32::try_from(bytes.len() - 4).context("a share is too big; add workers")?;
        bytes[..4].copy_from_slice(&length.to_le_bytes());
        self.0.write_all(&bytes).context("the other process has gone")
    }

    /// The next message, if it has begun to arrive.
    pub fn try_receive<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        match recv(&self.0, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT) {
            Err(Errno::AGAIN) => Ok(None),
            _ => self.receive().map(Some),
        }
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length).context("the other process has gone")?;
        let length = u32::from_le_bytes(length);
        ensure!(length <= MAX_MESSAGE_BYTES, "a message is too long; add workers");
        let mut bytes = Vec::new();
        (&self.0).take(length.into()).read_to_end(&mut bytes)?;
        postcard::from_bytes(&bytes).context("the other process is not this release of meridian")
    }
}
