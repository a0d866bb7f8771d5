//! How a worker's bots reach the servers of other machines.

use std::{io, net::SocketAddr, time::Duration};

use meridian_workloads::{Latency, Links};
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};

use super::Class;

/// Two machines then exchange about 120 datagrams a second, unless those are full.
const PLAYERS_DELAY: Duration = Duration::from_millis(16);
/// A service sends this often, so the messages of all its connections share a datagram.
pub(super) const SERVICES_DELAY: Duration = Duration::from_millis(2);

/// What a worker must know of its machine's tunnels.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Crossings {
    /// The server on this machine, if it has one.
    pub url_here: Option<String>,
    /// What the players' tunnel takes, each way.
    pub players_delay: Duration,
}

/// The way of one connection through a tunnel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Crossing {
    class: Class,
    /// The part of its bot's latency, each way, that the tunnel provides.
    pub provided: Duration,
}

impl Crossings {
    /// As long as saves packets, and no longer than the nearest player's way to the servers.
    pub fn players_delay(links: Links) -> Duration {
        PLAYERS_DELAY.min(links.shortest_round_trip() / 2)
    }

    /// `None` if a bot with this `latency` dials `url` directly. A narrow link does, since it has
    /// a socket of its own, with the small packets of the internet.
    pub fn to(&self, url: &str, latency: Latency) -> Option<Crossing> {
        if self.url_here.as_deref() == Some(url) || latency.bytes_per_s().is_some() {
            return None;
        }
        Some(match latency.is_local() {
            true => Crossing { class: Class::Services, provided: Duration::ZERO },
            false => Crossing { class: Class::Players, provided: self.players_delay },
        })
    }
}

impl Crossing {
    pub fn dial(self, server: SocketAddr) -> io::Result<mio::net::TcpStream> {
        let socket = Socket::new(Domain::for_address(server), Type::STREAM.nonblocking(), None)?;
        socket.bind_device(Some(self.class.device().as_bytes()))?;
        match socket.connect(&server.into()) {
            Err(error)
                if error.raw_os_error() != Some(rustix::io::Errno::INPROGRESS.raw_os_error()) =>
            {
                Err(error)
            }
            _ => Ok(mio::net::TcpStream::from_std(socket.into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tunnel_never_provides_more_than_a_players_own_delay_and_nothing_of_a_services() {
        for profile in ["local", "10", "40", "200", "internet"] {
            let links: Links = profile.parse().unwrap();
            let players_delay = Crossings::players_delay(links);
            let crossings = Crossings { url_here: Some("here".into()), players_delay };
            for latency in (0..100).map(|player| links.latency(1, player)) {
                assert!(crossings.to("there", latency).unwrap().provided <= latency.one_way(0));
                assert_eq!(crossings.to("here", latency), None);
            }
            assert!(crossings.to("there", Latency::default()).unwrap().provided.is_zero());
        }
    }
}
