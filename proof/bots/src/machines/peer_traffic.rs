//! What servers send each other, by the kernel's own counters, so that any release can be measured.

use std::io;

use meridian_world::HashMap;
use netlink_packet_core::{NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::{
    AF_INET, AF_INET6, IPPROTO_TCP, SockDiagMessage,
    inet::{ExtensionFlags, InetRequest, InetResponse, SocketId, StateFlags, nlas::Nla},
};
use netlink_sys::{Socket, protocols::NETLINK_SOCK_DIAG};
use serde::{Deserialize, Serialize};

use super::Machine;

/// What some connections carried, in both directions together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// TCP's segments, bare acknowledgements included.
    pub packets: u64,
    /// TCP's payload.
    pub bytes: u64,
}

impl Traffic {
    /// What all the links between so many `servers` carried, if every server's were counted.
    pub fn of_cluster(machines: &[Machine], servers: usize) -> Option<Self> {
        let (mut sum, mut counted) = (Self::default(), 0);
        for machine in machines.iter().filter(|it| !it.servers.is_empty()) {
            let Self { packets, bytes } = machine.log.peer_traffic?;
            sum = Self { packets: sum.packets + packets, bytes: sum.bytes + bytes };
            counted += machine.servers.len();
        }
        (counted == servers).then_some(sum)
    }
}

/// Adds up the traffic of the connections that were accepted on some of this machine's ports.
///
/// Each link between two servers was accepted by one of them, so it counts once in the cluster.
pub struct TrafficCounter {
    ports: Vec<u16>,
    /// By the kernel's cookie for each connection.
    last: HashMap<[u8; 8], Traffic>,
    total: Traffic,
}

impl TrafficCounter {
    /// Counts from now on.
    pub fn start(ports: Vec<u16>) -> io::Result<Self> {
        Ok(Self { last: read_connections(&ports)?, ports, total: Traffic::default() })
    }

    /// The total so far. What a connection carried between the last call and its end is lost.
    pub fn read(&mut self) -> io::Result<Traffic> {
        let connections = read_connections(&self.ports)?;
        for (cookie, now) in connections {
            let before = self.last.insert(cookie, now).unwrap_or_default();
            self.total.packets += now.packets.saturating_sub(before.packets);
            self.total.bytes += now.bytes.saturating_sub(before.bytes);
        }
        Ok(self.total)
    }
}

/// It asks for one port at a time, so that the kernel skips the clients' many connections.
fn read_connections(ports: &[u16]) -> io::Result<HashMap<[u8; 8], Traffic>> {
    let (kernel, mut connections) = (Socket::new(NETLINK_SOCK_DIAG)?, HashMap::default());
    for &source_port in ports {
        for (family, any) in [(AF_INET, SocketId::new_v4()), (AF_INET6, SocketId::new_v6())] {
            let request = InetRequest {
                family,
                protocol: IPPROTO_TCP,
                extensions: ExtensionFlags::INFO,
                states: StateFlags::ESTABLISHED,
                socket_id: SocketId { source_port, ..any },
            };
            let found = dump(&kernel, request)?;
            connections.extend(found.iter().map(|it| (it.header.socket_id.cookie, traffic(it))));
            // A server has one listener for its peers, and so one family.
            if !found.is_empty() {
                break;
            }
        }
    }
    Ok(connections)
}

fn traffic(connection: &InetResponse) -> Traffic {
    let of_attribute = |attribute: &Nla| match attribute {
        Nla::TcpInfo(info) => Some(Traffic {
            packets: u64::from(info.segs_in) + u64::from(info.segs_out),
            bytes: info.bytes_received + info.bytes_acked,
        }),
        _ => None,
    };
    connection.nlas.iter().find_map(of_attribute).unwrap_or_default()
}

fn dump(kernel: &Socket, request: InetRequest) -> io::Result<Vec<InetResponse>> {
    let mut message = NetlinkMessage::from(SockDiagMessage::InetRequest(request));
    message.header.flags = NLM_F_REQUEST | NLM_F_DUMP;
    message.finalize();
    let mut bytes = vec![0; message.buffer_len()];
    message.serialize(&mut bytes);
    kernel.send(&bytes, 0)?;

    let mut responses = Vec::new();
    loop {
        let (datagram, _) = kernel.recv_from_full()?;
        let mut rest = &datagram[..];
        while !rest.is_empty() {
            let message = NetlinkMessage::deserialize(rest).map_err(io::Error::other)?;
            rest = &rest[message.header.length as usize..];
            match message.payload {
                NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response)) => {
                    responses.push(*response);
                }
                NetlinkPayload::Error(error) => return Err(error.to_io()),
                _ => return Ok(responses),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
    };

    use super::*;

    fn connect(listener: &TcpListener) -> [TcpStream; 2] {
        let caller = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        [caller, listener.accept().unwrap().0]
    }

    fn carry(mut from: &TcpStream, mut to: &TcpStream, bytes: usize) {
        from.write_all(&vec![0; bytes]).unwrap();
        to.read_exact(&mut vec![0; bytes]).unwrap();
    }

    #[test]
    fn a_link_counts_once_both_ways_and_neither_its_past_nor_a_client_counts() {
        let [peers, clients] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let ([caller, callee], [client, server]) = (connect(&peers), connect(&clients));
        carry(&caller, &callee, 7);
        let mut counter = TrafficCounter::start(vec![peers.local_addr().unwrap().port()]).unwrap();

        carry(&callee, &caller, 200);
        carry(&caller, &callee, 30);
        carry(&client, &server, 5000);
        let [newcomer, host] = connect(&peers);
        carry(&newcomer, &host, 1000);
        let Traffic { packets, bytes } = counter.read().unwrap();
        assert_eq!(bytes, 1230);
        assert!((3..12).contains(&packets), "{packets}");
    }
}
