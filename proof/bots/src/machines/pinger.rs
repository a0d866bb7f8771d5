//! Timing round trips between machines.
//!
//! Pings are UDP, so they wait in the network's queues as all other packets do, but never behind a
//! connection's own data, and one that is dropped is not sent again.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    time::Duration,
};

use meridian_world::Moment;
use serde::{Deserialize, Serialize};

use crate::clock::Clock;

/// With the answers, and the others' pings, that is 160 packets a second on a machine.
const PING_EVERY: Duration = Duration::from_millis(25);
/// With more machines than this, each pings less often, so as not to fill the conductor's network.
const MACHINES_AT_FULL_RATE: usize = 130;

/// One round trip.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ping {
    /// The machine that was asked. The conductor's is 0.
    pub to: usize,
    pub sent: Moment,
    /// `None` if no answer came.
    pub took: Option<Duration>,
}

/// Each holds the ping's position in its sender's list.
#[derive(Serialize, Deserialize)]
enum Datagram {
    Ping(usize),
    Answer(usize),
}

/// Pings the conductor's machine and each of the others by turns, and answers their pings.
pub struct Pinger {
    socket: UdpSocket,
    clock: Clock,
    machines: Vec<SocketAddr>,
    /// Whom to ask, over and over.
    round: Vec<usize>,
    pings: Vec<Ping>,
}

impl Pinger {
    /// `socket` is the one that the others know as `machines[here]`.
    pub fn new(socket: UdpSocket, machines: Vec<SocketAddr>, here: usize, clock: Clock) -> Self {
        let others = (here + 1..machines.len()).chain(0..here);
        let round = others.flat_map(|other| [other, 0]).filter(|&to| to != here).collect();
        Self { socket, clock, machines, round, pings: Vec::new() }
    }

    /// Sends a ping if one is due, and then waits a moment for a datagram.
    pub fn turn(&mut self) -> io::Result<()> {
        let now = self.clock.now();
        let every = PING_EVERY * self.machines.len().div_ceil(MACHINES_AT_FULL_RATE) as u32;
        let mut wait = self.pings.last().map_or(Duration::ZERO, |it| it.sent + every - now);
        if wait.is_zero() {
            self.ping(now);
            wait = every;
        }
        self.socket.set_read_timeout(Some(wait))?;
        let mut room = [0; 16];
        let Ok((length, from)) = self.socket.recv_from(&mut room) else { return Ok(()) };
        match postcard::from_bytes(&room[..length]) {
            Ok(Datagram::Ping(number)) => self.send(&Datagram::Answer(number), from),
            Ok(Datagram::Answer(number)) => {
                if let Some(ping) = self.pings.get_mut(number) {
                    ping.took.get_or_insert(self.clock.now() - ping.sent);
                }
            }
            Err(_) => {}
        }
        Ok(())
    }

    fn ping(&mut self, sent: Moment) {
        if let Some(turn) = self.pings.len().checked_rem(self.round.len()) {
            let to = self.round[turn];
            self.send(&Datagram::Ping(self.pings.len()), self.machines[to]);
            self.pings.push(Ping { to, sent, took: None });
        }
    }

    /// One that can't be sent is lost, like any other.
    fn send(&self, datagram: &Datagram, to: SocketAddr) {
        _ = self.socket.send_to(&postcard::to_stdvec(datagram).expect("it is plain data"), to);
    }

    pub fn finish(self) -> Vec<Ping> {
        self.pings
    }
}
