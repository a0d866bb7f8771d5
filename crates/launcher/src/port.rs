//! Ports that stay free while their server is down.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    ops::Range,
};

use anyhow::Context;
use socket2::{Domain, Socket, Type};

/// Below the ports that systems give to outgoing connections.
const PORTS: Range<u16> = 10_000..32_000;

/// A TCP port on loopback that no other local cluster will choose while this lives.
#[derive(Debug)]
pub struct Port {
    number: u16,
    /// The UDP port of the same number serves as a lock between processes.
    _lock: Option<UdpSocket>,
}

impl Port {
    /// Any free port.
    pub fn reserve() -> anyhow::Result<Self> {
        let reserve = |number| {
            let lock = UdpSocket::bind((Ipv4Addr::LOCALHOST, number)).ok()?;
            probe((Ipv4Addr::LOCALHOST, number).into()).ok()?;
            Some(Self { number, _lock: Some(lock) })
        };
        (0..1000).find_map(|_| reserve(rand::random_range(PORTS))).context("no port is free")
    }

    pub(crate) fn given_or_free(given: Option<u16>) -> anyhow::Result<Self> {
        given.map_or_else(Self::reserve, |number| Ok(Self { number, _lock: None }))
    }

    /// The port on loopback.
    pub fn address(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.number).into()
    }
}

/// Fails if the address is taken. It never listens: a child that another thread is starting keeps a
/// copy of the socket until its exec, and a listening copy would shut the port's own server out.
fn probe(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_probe_that_lingers_shuts_no_server_out_and_a_server_shuts_a_probe_out() {
        let port = Port::reserve().unwrap();
        let _lingering = probe(port.address()).unwrap();
        let _server = TcpListener::bind(port.address()).unwrap();
        assert!(probe(port.address()).is_err());
    }
}
