//! All that the clients sent and received, byte for byte, and when the faults were.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::str::FromStr;
use std::sync::LazyLock;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};

use crate::wire::{FEATURES, Hello, Request, request::Kind};
use crate::world::World;

pub(crate) const MS: u64 = 1000;
pub(crate) const SECOND: u64 = 1000 * MS;

/// Microseconds since 1970, so that others can say when their faults were. It never jumps.
pub(crate) fn now_us() -> u64 {
    static START: LazyLock<(Instant, SystemTime)> =
        LazyLock::new(|| (Instant::now(), SystemTime::now()));
    let since_1970 = START.1.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    (since_1970 + START.0.elapsed()).as_micros() as u64
}

/// One run.
#[derive(Serialize, Deserialize)]
pub struct Record {
    pub(crate) world: World,
    /// Whether the world was created for this run.
    pub(crate) is_new_world: bool,
    pub(crate) started_us: u64,
    /// By now, writes and faults had stopped and the viewers had fallen quiet.
    pub(crate) settled_us: u64,
    pub(crate) sessions: Vec<Log>,
    /// The faults, in order.
    pub faults: Vec<Fault>,
    /// Servers that stopped unasked, or never became ready again.
    pub casualties: Vec<String>,
}

/// One session, over all its connections.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Log {
    pub avatar: u64,
    /// For a player, the layers in its token. Any other session is a service's.
    pub token_layers: Option<Vec<u32>>,
    /// For a player who is subject to the game's rules.
    pub account: Option<String>,
    pub entries: Vec<(u64, Entry)>,
    pub ending: Ending,
    pub ended_us: u64,
    pub ticks: u64,
    /// Ticks that this program, and not the cluster, was over 20 ms late for.
    pub late_ticks: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Entry {
    /// A request that the workload made, connected or not. Deadlines run from here.
    Scheduled(Bytes),
    /// The Greeting of a connection that the session takes in place of any other.
    Greeted {
        url: String,
        message: Bytes,
    },
    Sent(Bytes),
    Received(Bytes),
    /// The Greeting of the connection on which the session goes on after `moved`.
    Transferred {
        url: String,
        message: Bytes,
    },
    /// A Redirect came to nothing. The messages of its connection are no part of the session.
    Stayed(Vec<Bytes>),
    /// The connection broke, was closed for now, or fell silent.
    Lost {
        url: String,
        why: String,
    },
    /// The client has closed its connection, and every Watch from now on is false in this way.
    Lied(String),
    /// A viewer's first entry: its round trip to the servers, without jitter.
    RoundTripUs(u64),
    /// The viewer's game takes no frames for a while. So it may be paced, and is no witness.
    Dawdled,
}

impl Log {
    pub fn round_trip_us(&self) -> u64 {
        match self.entries.first() {
            Some((_, Entry::RoundTripUs(round_trip_us))) => *round_trip_us,
            _ => 0,
        }
    }

    /// The features that its Hellos name.
    pub fn features(&self) -> u64 {
        self.hello().map_or(FEATURES, |it| it.features)
    }

    /// Whether it shows claims in place of a token, which only a world without keys believes.
    pub fn has_bare_claims(&self) -> bool {
        self.hello().is_some_and(|it| it.token.starts_with('{'))
    }

    fn hello(&self) -> Option<Hello> {
        let in_hello = |(_, entry): &(u64, Entry)| {
            let Entry::Sent(message) = entry else { return None };
            let Kind::Hello(hello) = Request::decode(message.clone()).ok()?.kind? else {
                return None;
            };
            Some(hello)
        };
        self.entries.iter().find_map(in_hello)
    }

    /// When it began to lie about its set, if it did.
    pub fn lied_us(&self) -> Option<u64> {
        self.entries.iter().find(|it| matches!(it.1, Entry::Lied(_))).map(|it| it.0)
    }

    pub fn has_dawdled(&self) -> bool {
        self.entries.iter().any(|it| matches!(it.1, Entry::Dawdled))
    }

    /// What its round trip has over the 120 ms that the deadlines include.
    pub fn excess_us(&self) -> u64 {
        self.round_trip_us().saturating_sub(120 * MS)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Ending {
    /// A server closed it, or it was no longer needed.
    #[default]
    Left,
    /// It went without a word, leaving its avatar to expire.
    Vanished,
    /// It stayed until the stored world had been read.
    Stayed,
    /// It gave up waiting for answers, long after the last fault.
    Stuck,
}

/// A fault excuses lateness from its start until 5 s after its end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub(crate) start_us: u64,
    /// When a majority was back. For a single machine, however long it stays away, the start.
    pub(crate) end_us: u64,
    pub(crate) what: String,
    /// The addresses of the servers that may lose their clients. If it is empty, all may.
    pub(crate) victims: Vec<String>,
    /// A drain lets its server send clients away, and excuses nothing else.
    pub(crate) is_drain: bool,
    /// Whether recovery was forced, after which versions may leap. It must lose nothing.
    pub(crate) has_recovery: bool,
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> Result<Self> {
        let mut words = line.split_whitespace();
        let mut time_us = || Some((words.next()?.parse::<f64>().ok()? * 1e6) as u64);
        let (start_us, end_us) = time_us()
            .zip(time_us())
            .with_context(|| format!("`{line}` is not `START END WHAT`, in seconds since 1970"))?;
        let words: Vec<_> = words.collect();
        let victims = words.iter().filter(|it| it.contains("://")).map(|it| it.to_string());
        let (what, is_drain) = (words.join(" "), words.first() == Some(&"drain"));
        let has_recovery = words.first() == Some(&"recovery");
        Ok(Self { start_us, end_us, what, victims: victims.collect(), is_drain, has_recovery })
    }
}

impl Record {
    /// Writes it to a file.
    pub fn save(&self, path: &Path) -> Result<()> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        Ok(postcard::to_io(self, BufWriter::new(file))?.flush()?)
    }

    /// Reads what [`Record::save`] wrote.
    pub fn load(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
        postcard::from_bytes(&bytes).with_context(|| format!("{} is no record", path.display()))
    }
}
