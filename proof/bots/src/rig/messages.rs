//! What a rig's conductor and its machines tell each other.

use std::{net::Ipv4Addr, time::Duration};

use serde::{Deserialize, Serialize};

use super::probe::Fitness;

/// From the conductor to a machine. One that is not needed is only told to end.
#[derive(Serialize, Deserialize)]
pub enum Order {
    /// All machines do so at once, since some may share a host.
    Probe(Duration),
    /// Open the tunnels, and start the server if the post has one.
    Take(Post),
    /// Start so many workers, and a meter if there is a server.
    Staff {
        workers: usize,
    },
    Kill,
    Restart,
    Pause,
    Resume,
    /// From now on, the server gets nothing through to exactly these machines' servers.
    CutFrom(Vec<Ipv4Addr>),
    /// Stop everything, and hand in the log.
    End,
}

/// From a machine to the conductor.
#[derive(Serialize, Deserialize)]
pub enum Word {
    Hello {
        greeting: String,
    },
    Probed(Fitness),
    /// Something went wrong that no fault accounts for.
    Trouble(String),
    /// The end of all that its server and its workers have said.
    Log(Vec<u8>),
}

/// One machine's part in a run.
#[derive(Serialize, Deserialize)]
pub struct Post {
    /// All that have a part.
    pub machines: Vec<Ipv4Addr>,
    /// Which of those this one is.
    pub here: usize,
    pub players_delay: Duration,
    pub expects_cuts: bool,
    /// On the conductor's machine.
    pub workers_port: u16,
    pub server: Option<ServerPost>,
}

/// How to start a server. The keys are made for this run, and open nothing else.
#[derive(Serialize, Deserialize)]
pub struct ServerPost {
    pub name: String,
    /// On the conductor's machine.
    pub directory_port: u16,
    pub secret: Vec<u8>,
    pub token_key: Vec<u8>,
    pub more_args: Vec<String>,
}
