//! Ports that stay free while their server is down.

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    ops::Range,
};

use anyhow::Context;
use socket2::{Domain, Socket, Type};

/// Below the ports that most systems give to outgoing connections.
const PORTS: Range<u16> = 10_000..32_000;

/// Those of [`PORTS`] that no outgoing connection can take, unless that leaves too few.
fn safe_ports() -> Range<u16> {
    let outgoing = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    match outgoing.split_whitespace().next().and_then(|first| first.parse().ok()) {
        Some(first) if first > PORTS.start + 2000 => PORTS.start..PORTS.end.min(first),
        _ => PORTS,
    }
}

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
        let ports = safe_ports();
        (0..1000)
            .find_map(|_| reserve(rand::random_range(ports.clone())))
            .context("no port is free")
    }

    pub(crate) fn given_or_free(given: Option<u16>) -> anyhow::Result<Self> {
        given.map_or_else(Self::reserve, |number| Ok(Self { number, _lock: None }))
    }

    /// Whether nothing listens at `address`.
    pub fn is_free(address: SocketAddr) -> bool {
        probe(address).is_ok()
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
