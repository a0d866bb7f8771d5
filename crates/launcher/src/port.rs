//! Ports that stay free while their server is down.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::Range,
};

use anyhow::Context;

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
            TcpListener::bind((Ipv4Addr::LOCALHOST, number)).ok()?;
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
