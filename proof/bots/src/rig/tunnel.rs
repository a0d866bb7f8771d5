//! The network device through which a machine's bots reach the servers of other machines.
//!
//! A bot's socket is bound to the device, and so has the device's address, which routes the
//! server's answers into the tunnel too. journal/the-rig.md says what it saves.

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use etherparse::Ipv4HeaderSlice;
use meridian_world::{HashMap, Moment};
use rustix::{
    event::{PollFd, PollFlags, poll},
    net::sockopt,
};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::batches::{Arrivals, Departures, OVERHEAD_BYTES};
use crate::clock::Clock;

/// Packets are taken in and let out this often. That adds about so much to each one's way.
const GRAIN: Duration = Duration::from_millis(1);
/// Some networks take long to find a machine again, once nothing has passed for half a minute.
const GREET_ALL_WITHIN: Duration = Duration::from_secs(10);
/// A crowded viewer's frame fits, and several such packets fill a datagram with little left over.
const MOST_PACKET_BYTES: usize = 9000;
const IP_AND_UDP_BYTES: usize = 28;
/// The kernel's queues hold about a third of a second, in case this thread is held up.
const QUEUED_PACKETS: u32 = 20_000;
const QUEUED_BYTES: usize = 32 << 20;
/// So that a flood one way can't hold up the other.
const READS_A_TURN: usize = 512;
/// It stands for the network, so it must not wait behind the servers and the bots.
const NICENESS: i32 = -10;

/// Whose packets a tunnel carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Distant players', whose delay it takes over from their workers.
    Players,
    /// Those of bots in the datacentre. They wait very little, and that counts against the servers.
    Services,
}

impl Class {
    pub const ALL: [Self; 2] = [Self::Players, Self::Services];

    pub fn device(self) -> &'static str {
        ["rig-players", "rig-services"][self as usize]
    }

    fn port(self) -> u16 {
        7390 + self as u16
    }

    /// The device's address on one machine. RFC 2544 sets these aside for benchmarks.
    fn address(self, machine: usize) -> Ipv4Addr {
        Ipv4Addr::from_bits(Ipv4Addr::new(198, 18 + self as u8, 0, 1).to_bits() + machine as u32)
    }
}

/// One of this machine's tunnels to all the others.
pub struct Tunnel {
    device: SyncDevice,
    socket: UdpSocket,
    /// This machine's device's.
    address: Ipv4Addr,
    ends: Vec<End>,
    /// Each machine's number, by its own address and by its device's.
    numbers: HashMap<Ipv4Addr, usize>,
    clock: Clock,
}

struct End {
    address: SocketAddr,
    device_address: Ipv4Addr,
    departures: Departures,
    arrivals: Arrivals,
}

impl Tunnel {
    /// This machine is `machines[here]`, and its network takes packets of `mtu` bytes.
    pub fn open(
        class: Class,
        delay: Duration,
        machines: &[Ipv4Addr],
        here: usize,
        mtu: usize,
    ) -> Result<Self> {
        let (name, room_bytes) = (class.device(), mtu - IP_AND_UDP_BYTES);
        let device = DeviceBuilder::new()
            .name(name)
            .ipv4(class.address(here), 16, None)
            .mtu(MOST_PACKET_BYTES.min(room_bytes - OVERHEAD_BYTES) as u16)
            .tx_queue_len(QUEUED_PACKETS)
            .build_sync()
            .with_context(|| {
                format!("can't make the device {name}; that needs /dev/net/tun, and root")
            })?;
        device.set_nonblocking(true)?;
        // A server's packets come in here, though the usual way to that server is another.
        fs::write(format!("/proc/sys/net/ipv4/conf/{name}/rp_filter"), "2")
            .with_context(|| format!("can't set the rp_filter of {name}"))?;
        let socket = UdpSocket::bind((machines[here], class.port()))
            .with_context(|| format!("can't listen on UDP port {}", class.port()))?;
        socket.set_nonblocking(true)?;
        sockopt::set_socket_recv_buffer_size_force(&socket, QUEUED_BYTES)
            .or_else(|_| sockopt::set_socket_recv_buffer_size(&socket, QUEUED_BYTES))?;
        sockopt::set_socket_send_buffer_size(&socket, QUEUED_BYTES)?;

        let end = |(number, &ip): (usize, &Ipv4Addr)| End {
            address: (ip, class.port()).into(),
            device_address: class.address(number),
            departures: Departures::new(delay, room_bytes),
            arrivals: Arrivals::default(),
        };
        let both =
            |(number, &ip): (usize, &Ipv4Addr)| [(ip, number), (class.address(number), number)];
        Ok(Self {
            device,
            socket,
            address: class.address(here),
            ends: machines.iter().enumerate().map(end).collect(),
            numbers: machines.iter().enumerate().flat_map(both).collect(),
            clock: Clock::start(),
        })
    }

    /// Carries packets for as long as the process lasts, unless that fails.
    pub fn run(mut self) -> io::Error {
        _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
        let greet_every = GREET_ALL_WITHIN / self.ends.len() as u32;
        let (mut room, mut greeted, mut greeted_at) = (vec![0; 1 << 16], 0, Moment(0));
        loop {
            if self.clock.now() >= greeted_at + greet_every {
                (greeted, greeted_at) = ((greeted + 1) % self.ends.len(), self.clock.now());
                send(&self.socket, &[], self.ends[greeted].address);
            }
            let turn = self.turn(&mut room).and_then(|has_more| match has_more {
                true => Ok(()),
                false => self.wait(greet_every),
            });
            if let Err(error) = turn {
                return error;
            }
        }
    }

    /// Says whether there is more to read.
    fn turn(&mut self, room: &mut [u8]) -> io::Result<bool> {
        let has_more = self.read_device(room)? | self.read_socket(room)?;
        let now = self.clock.now();
        for end in &mut self.ends {
            if let Some(datagram) = end.departures.poll(now) {
                send(&self.socket, &datagram, end.address);
            }
            // One that the kernel won't take is lost, like any other.
            end.arrivals.release(now, |packet| _ = self.device.send(packet));
        }
        Ok(has_more)
    }

    fn read_device(&mut self, room: &mut [u8]) -> io::Result<bool> {
        for _ in 0..READS_A_TURN {
            let Some(length) = if_ready(self.device.recv(room))? else { return Ok(false) };
            let packet = &room[..length];
            if let Some(number) = self.destination(packet) {
                let end = &mut self.ends[number];
                if let Some(datagram) = end.departures.add(self.clock.now(), packet) {
                    send(&self.socket, &datagram, end.address);
                }
            }
        }
        Ok(true)
    }

    /// A packet that is neither from a bot nor for one goes nowhere. Cuts rely on that.
    fn destination(&self, packet: &[u8]) -> Option<usize> {
        let header = Ipv4HeaderSlice::from_slice(packet).ok()?;
        let number = *self.numbers.get(&header.destination_addr())?;
        let is_for_a_bot = header.destination_addr() == self.ends[number].device_address;
        (is_for_a_bot || header.source_addr() == self.address).then_some(number)
    }

    fn read_socket(&mut self, room: &mut [u8]) -> io::Result<bool> {
        for _ in 0..READS_A_TURN {
            let Some((length, from)) = if_ready(self.socket.recv_from(room))? else {
                return Ok(false);
            };
            if let SocketAddr::V4(from) = from
                && let Some(&number) = self.numbers.get(from.ip())
            {
                self.ends[number].arrivals.add(self.clock.now(), &room[..length]);
            }
        }
        Ok(true)
    }

    /// A busy tunnel sleeps, which spares the senders the cost of waking it for each packet.
    fn wait(&self, longest: Duration) -> io::Result<()> {
        if self.ends.iter().any(|it| !it.departures.is_empty() || !it.arrivals.is_empty()) {
            thread::sleep(GRAIN);
            return Ok(());
        }
        let mut both =
            [PollFd::new(&*self.device, PollFlags::IN), PollFd::new(&self.socket, PollFlags::IN)];
        let longest = longest.try_into().map_err(io::Error::other)?;
        if_ready(poll(&mut both, Some(&longest)).map_err(Into::into)).map(drop)
    }
}

/// One that can't be sent is lost, and TCP sends its packets again.
fn send(socket: &UdpSocket, datagram: &[u8], to: SocketAddr) {
    _ = socket.send_to(datagram, to);
}

fn if_ready<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{Interrupted, WouldBlock};
    match outcome {
        Err(error) if matches!(error.kind(), WouldBlock | Interrupted) => Ok(None),
        outcome => outcome.map(Some),
    }
}
