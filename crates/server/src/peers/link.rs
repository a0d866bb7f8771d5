//! One connection between two servers: packets with their lengths in front, under mutual TLS.

use std::{
    io::{self, IoSlice},
    time::Duration,
};

use bytes::Bytes;
use meridian_socket::{Buffer, Ended, Stream, TlsChannel};
use meridian_world::{Moment, ServerId, timing};
use mio::net::TcpStream;

use super::greeting::{Control, Greeting};
use crate::listener::give_up_after;

/// Far above the snapshot of the fullest region.
pub const MAX_PACKET_BYTES: usize = 1 << 30;
/// No read brings so much.
const LONG_PACKET_BYTES: usize = 256 << 10;
/// No more room is made for a packet than this, before its bytes have come.
const MOST_ROOM_BYTES: usize = 16 << 20;
/// Longer than the kernel waits for a reply, and than the gaps in a distant ship's deliveries.
const QUIET_AFTER: Duration = Duration::from_millis(150);

pub struct Link {
    pub stream: Stream,
    pub stage: Stage,
    /// The address that this end dialled, if it did.
    pub dialled_at: Option<std::net::SocketAddr>,
    /// Whether the other machine has answered at all.
    pub is_connected: bool,
    /// Whether a process there has sent anything.
    pub has_spoken: bool,
    /// Whether the last read brought bytes of a packet that is still not whole.
    pub has_more_of_a_packet: bool,
    /// What the other end has said of itself.
    pub greeting: Option<Greeting>,
    /// Since when the two ends have had different identities.
    pub at_odds_since: Option<Moment>,
    /// Whether the last packet was empty, which announces a [`Control`].
    pub expects_control: bool,
    /// When it was last read, unless it has since been found quiet.
    read_at: Option<Moment>,
    /// The start of a packet whose end has yet to arrive.
    partial: Vec<u8>,
}

#[derive(Clone, Copy)]
pub enum Stage {
    /// The other end has yet to prove who it is.
    Opening {
        dialled: Option<ServerId>,
        deadline: Moment,
    },
    /// It was dialled only to learn which process listens at this peer's address.
    Probing {
        peer: ServerId,
        deadline: Moment,
    },
    Open(ServerId),
}

impl Link {
    pub fn new(tcp: TcpStream, tls: TlsChannel, stage: Stage, greeting: &[u8]) -> io::Result<Self> {
        give_up_after(&tcp, timing::LINK_PATIENCE)?;
        let mut stream = Stream::new(tcp, Some(tls))?;
        let mut first = Batch::default();
        first.push(Bytes::copy_from_slice(greeting));
        stream.send(&first.parts());
        Ok(Self {
            stream,
            stage,
            dialled_at: None,
            is_connected: false,
            has_spoken: false,
            has_more_of_a_packet: false,
            greeting: None,
            at_odds_since: None,
            expects_control: false,
            read_at: None,
            partial: Vec::new(),
        })
    }

    pub fn send_control(&mut self, control: &Control) {
        let mut batch = Batch::default();
        batch.push(Bytes::new());
        batch.push(postcard::to_stdvec(control).expect("it is plain data").into());
        self.stream.send(&batch.parts());
    }

    /// The greeting of a peer that has dialled this link, and waits to be welcomed.
    pub fn caller(&self) -> Option<&Greeting> {
        self.greeting
            .as_ref()
            .filter(|_| matches!(self.stage, Stage::Opening { dialled: None, .. }))
    }

    pub fn is_probe_of(&self, id: ServerId) -> bool {
        matches!(self.stage, Stage::Probing { peer, .. } if peer == id)
    }

    pub fn is_dial_to(&self, id: ServerId) -> bool {
        matches!(self.stage, Stage::Opening { dialled, .. } if dialled == Some(id))
    }

    /// What comes on a quiet link is a question, and the answer can carry TCP's acknowledgement. The kernel
    /// forgets that whenever this end has asked, since it doesn't reply to the answer.
    pub fn prepare_for_question(&mut self, now: Moment) {
        if self.read_at.take_if(|then| now - *then >= QUIET_AFTER).is_some() {
            self.stream.expect_to_reply();
        }
    }

    /// Reads once, and returns the packets that this completes.
    pub fn receive(&mut self, now: Moment, buffer: &mut Buffer) -> Result<Vec<Bytes>, Ended> {
        self.read_at = Some(now);
        let bytes = self
            .stream
            .read(buffer)
            .inspect_err(|it| self.has_spoken |= matches!(it, Ended::Tls(_)))?;
        self.has_spoken |= !bytes.is_empty();
        let packets = take_packets(&mut self.partial, bytes)?;
        self.has_more_of_a_packet = !bytes.is_empty() && !self.partial.is_empty();
        // A long packet would otherwise be copied each time that it outgrew its room.
        let length = self.partial.first_chunk().map_or(0, |it| u32::from_le_bytes(*it) as usize);
        if length >= LONG_PACKET_BYTES {
            let room = length.min(MOST_ROOM_BYTES) + LONG_PACKET_BYTES;
            self.partial.reserve(room.saturating_sub(self.partial.len()));
        }
        Ok(packets)
    }
}

/// Returns the packets that a `read` completes. It follows the `partial` one, and any rest of it is left there.
pub fn take_packets(partial: &mut Vec<u8>, read: &[u8]) -> Result<Vec<Bytes>, Ended> {
    if partial.is_empty() {
        let (packets, rest) = split_packets(read)?;
        partial.extend_from_slice(rest);
        return Ok(packets);
    }
    partial.extend_from_slice(read);
    // A long packet took many reads, and is nearly all that is here. So it isn't copied again.
    if let Some((length, body)) = partial.split_first_chunk()
        && let length @ LONG_PACKET_BYTES..=MAX_PACKET_BYTES = u32::from_le_bytes(*length) as usize
        && body.len() >= length
    {
        let all = Bytes::from(std::mem::take(partial));
        let others = take_packets(partial, &all[4 + length..])?;
        return Ok([all.slice(4..4 + length)].into_iter().chain(others).collect());
    }
    let (packets, rest) = split_packets(partial)?;
    if !packets.is_empty() {
        *partial = rest.to_vec();
    }
    Ok(packets)
}

/// The whole packets at the front of `bytes`, and what follows them.
fn split_packets(bytes: &[u8]) -> Result<(Vec<Bytes>, &[u8]), Ended> {
    let (mut packets, mut rest) = (Vec::new(), bytes);
    while let Some((length, body)) = rest.split_first_chunk() {
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_PACKET_BYTES {
            return Err(Ended::TooLong { limit_bytes: MAX_PACKET_BYTES });
        }
        let Some((packet, next)) = body.split_at_checked(length) else { break };
        // Copied, so that one entry kept in a log doesn't keep a whole read alive.
        packets.push(Bytes::copy_from_slice(packet));
        rest = next;
    }
    Ok((packets, rest))
}

/// Packets to be sent together. They aren't joined, since encrypting them makes a copy anyway.
#[derive(Default)]
pub struct Batch {
    /// Each after its length.
    packets: Vec<([u8; 4], Bytes)>,
    size_bytes: usize,
}

impl Batch {
    pub fn push(&mut self, packet: Bytes) {
        let length = (packet.len() as u32).to_le_bytes();
        self.size_bytes += length.len() + packet.len();
        self.packets.push((length, packet));
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn parts(&self) -> Vec<IoSlice<'_>> {
        let parts = self.packets.iter().flat_map(|(length, packet)| [&length[..], &packet[..]]);
        parts.map(IoSlice::new).collect()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use meridian_socket::Authority;
    use socket2::SockRef;

    use super::*;

    #[test]
    fn a_link_that_has_fallen_quiet_has_its_next_acknowledgement_wait_for_the_answer() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let tcp = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        tcp.set_nonblocking(true).unwrap();
        let (tls, _) = Authority::derive(&[1; 32], "peers").unwrap().mutual().unwrap();
        let (own, tls) = (tcp.try_clone().unwrap(), TlsChannel::accept(&tls).unwrap());
        let stage = Stage::Open(ServerId(1));
        let mut link = Link::new(TcpStream::from_std(own), tls, stage, &[]).unwrap();
        link.receive(Moment(0), &mut Buffer::default()).unwrap();
        let acknowledges_at_once = [timing::TICK, QUIET_AFTER].map(|quiet| {
            link.prepare_for_question(Moment(0) + quiet);
            SockRef::from(&tcp).tcp_quickack().unwrap()
        });
        assert_eq!(acknowledges_at_once, [true, false]);
    }
}
