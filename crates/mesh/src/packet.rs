//! What crosses a link between two hosts.

use bytes::Bytes;
use meridian_world::{ServerId, Stamp};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{PacketKind, Presence, backlog::Reception, round_trip::Echo, server_set::ServerSet};

/// Room for an envelope, or for what a message has besides its bulk.
const USUAL_BYTES: usize = 256;

/// A message that the mesh can carry.
pub trait Payload: Serialize + DeserializeOwned {
    /// Whether it is better lost than delivered after one that was sent later.
    fn needs_order(&self) -> bool;

    /// Whether it may wait for up to [a step](meridian_world::timing::WAIT_FOR_PACKET), to share a packet.
    fn can_wait(&self) -> bool {
        false
    }

    /// What a packet that carries it is counted as, unless it carries something that comes earlier in that order.
    fn kind(&self) -> PacketKind {
        PacketKind::Other
    }

    /// Whether it is small, may be delivered twice, and mustn't wait behind large packets.
    fn is_urgent(&self) -> bool {
        false
    }

    /// About how many bytes it takes, if that is many. A packet is then not copied as it grows.
    fn bulk_bytes(&self) -> usize {
        0
    }
}

/// What goes over one link.
#[derive(Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Packet<M> {
    /// For the server at the other end.
    Direct(Envelope<M>),
    /// To be passed on.
    Relay { to: ServerId, envelope: Envelope<M> },
    /// Passed on by the server at the other end.
    Relayed { from: ServerId, envelope: Envelope<M> },
    /// Copies of an envelope's urgent messages and of its heartbeat, sent past a congested link.
    Express(Envelope<M>),
    /// Only a sign of life, from a process whose host has taken no turn for so long, and may be starved of CPU.
    Pulse { stalled_ms: u16, is_starved: bool },
}

/// All that one server has for another at one moment.
#[derive(Serialize, Deserialize)]
pub struct Envelope<M> {
    pub(crate) header: Header,
    /// Rises by one with each envelope to the same server, so that copies, latecomers and losses are
    /// known, whichever path they took.
    pub number: u64,
    pub(crate) beat: Option<(Beat, Echo)>,
    /// In the order in which they were sent.
    pub messages: Vec<M>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Header {
    pub incarnation: u64,
    /// The process that it is for, so that a copy can't be read again after a restart.
    pub addressee: Option<u64>,
    pub clock: Stamp,
    /// The highest number that has come from the addressee.
    pub received: u64,
    /// How often something from the addressee has gone missing. It wraps.
    pub losses: u8,
    /// How well the sender hears on the direct link.
    pub reception: Reception,
    pub wants_answer: bool,
    /// It is of a sparse stream, which the addressee is to watch.
    pub promises_more: bool,
}

/// What a server says to all the others alike.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Beat {
    /// Servers that the sender no longer hears on any path.
    pub silent: ServerSet,
    /// Servers with which it has no direct link that works both ways and has room.
    pub cut_from: ServerSet,
    /// The revision of the sender's map.
    pub revision: u64,
    pub presence: Presence,
}

impl Beat {
    /// How many servers the sender hears, but not over a good direct link.
    pub fn troubled_links(&self) -> usize {
        self.cut_from.without(&self.silent).count()
    }
}

impl<M: Payload> Envelope<M> {
    pub(crate) fn kind(&self) -> PacketKind {
        let bare =
            if self.header.wants_answer { PacketKind::Heartbeat } else { PacketKind::Receipt };
        self.messages.iter().map(M::kind).min().unwrap_or(bare)
    }
}

impl<M> Packet<M> {
    /// The envelope in it, unless it is a pulse.
    pub fn envelope(&self) -> Option<&Envelope<M>> {
        match self {
            Self::Direct(envelope)
            | Self::Express(envelope)
            | Self::Relay { envelope, .. }
            | Self::Relayed { envelope, .. } => Some(envelope),
            Self::Pulse { .. } => None,
        }
    }
}

impl<M: Payload> Packet<M> {
    pub(crate) fn encode(&self) -> Bytes {
        let messages = self.envelope().into_iter().flat_map(|envelope| &envelope.messages);
        let room = messages.map(|message| message.bulk_bytes() + USUAL_BYTES);
        let bytes = Vec::with_capacity(USUAL_BYTES + room.sum::<usize>());
        postcard::to_io(self, bytes).expect("a packet is plain data").into()
    }
}

impl Payload for () {
    fn needs_order(&self) -> bool {
        false
    }
}
