//! Packets of messages between two servers' fronts.
//!
//! They have connections of their own, so that no frame sits in front of a heartbeat. Where the mesh
//! has found that two servers can reach each other only through a third, these packets go that way too.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use bytes::Bytes;
use meridian_mesh::{Arrival, DuplicateFilter};
use meridian_talk::Letter;
use meridian_world::{HashMap, Land, Moment, ServerId};
use serde::{Deserialize, Serialize};

use crate::{
    Message,
    packet::{Item, Packet, read_message},
};

/// Every peer is sent a packet now and then, so that no teleport waits for a handshake. That is once in this
/// time for each peer, within these bounds.
const KEEP_WARM_A_PEER: Duration = Duration::from_millis(400);
const KEEP_WARM: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(30)];

/// Comes before a packet's messages.
#[derive(Serialize, Deserialize)]
struct Header {
    from: ServerId,
    to: ServerId,
    incarnation: u64,
    number: u64,
}

/// One front's links to all the others.
pub struct Relay {
    me: ServerId,
    land: Land,
    incarnation: u64,
    last_number: u64,
    /// Each peer that can be reached, with the first hop toward it and when it is owed a packet.
    routes: BTreeMap<ServerId, (ServerId, Moment)>,
    /// The packets that are being filled.
    outgoing: BTreeMap<ServerId, Packet>,
    /// Other servers' packets, to be passed on.
    forwarded: VecDeque<(ServerId, Bytes)>,
    /// For each sender, the process last heard from and the packets that have come.
    senders: HashMap<ServerId, (u64, DuplicateFilter)>,
}

/// What one packet brought.
#[derive(Debug)]
pub struct Received {
    /// Who wrote it.
    pub from: ServerId,
    /// Whether that is another process than the last one heard from, whose views are then gone.
    pub has_restarted: bool,
    /// In order.
    pub messages: Vec<Message>,
    /// For the exchange, in order.
    pub letters: Vec<Letter>,
}

impl Relay {
    /// `incarnation` is random for each process.
    pub fn new(me: ServerId, incarnation: u64, land: Land) -> Self {
        Self {
            me,
            land,
            incarnation,
            last_number: 0,
            routes: BTreeMap::new(),
            outgoing: BTreeMap::new(),
            forwarded: VecDeque::new(),
            senders: HashMap::default(),
        }
    }

    /// These are all the peers that can be reached, each with the first hop toward it.
    pub fn set_routes(&mut self, now: Moment, routes: impl Iterator<Item = (ServerId, ServerId)>) {
        let old = mem::take(&mut self.routes);
        let keep_warm = (KEEP_WARM_A_PEER * old.len() as u32).clamp(KEEP_WARM[0], KEEP_WARM[1]);
        for (peer, first_hop) in routes {
            let mut owed_at = old.get(&peer).map_or(now, |(_, owed_at)| *owed_at);
            if now >= owed_at {
                owed_at = now + keep_warm;
                self.packet_for(peer);
            }
            self.routes.insert(peer, (first_hop, owed_at));
        }
    }

    /// Adds a message to the next packet for `to`.
    pub fn send(&mut self, to: ServerId, message: Message) {
        self.packet_for(to).push(Item::Message(message));
    }

    /// The same for a letter to that server's exchange.
    pub fn post(&mut self, to: ServerId, letter: Letter) {
        self.packet_for(to).push(Item::Letter(letter));
    }

    fn packet_for(&mut self, to: ServerId) -> &mut Packet {
        self.outgoing.entry(to).or_insert_with(|| {
            self.last_number += 1;
            let (from, incarnation, number) = (self.me, self.incarnation, self.last_number);
            Packet::new(&Header { from, to, incarnation, number })
        })
    }

    /// The next packet to send, and to whom. One for a peer that can't be reached is tried anyway.
    pub fn poll_packet(&mut self) -> Option<(ServerId, Bytes)> {
        self.forwarded.pop_front().or_else(|| {
            let (to, packet) = self.outgoing.pop_first()?;
            Some((self.routes.get(&to).map_or(to, |(first_hop, _)| *first_hop), packet.finish()))
        })
    }

    /// Takes a packet that `neighbour` has sent, and returns what it has for this server.
    pub fn handle_packet(&mut self, neighbour: ServerId, packet: Bytes) -> Option<Received> {
        let (Header { from, to, incarnation, number }, mut rest) =
            postcard::take_from_bytes(&packet).ok()?;
        if to != self.me {
            // Only once, so that no packet can go round in a circle.
            self.forwarded.extend((from == neighbour).then_some((to, packet)));
            return None;
        }
        let (last_heard, filter) =
            self.senders.entry(from).or_insert((incarnation, Default::default()));
        if from == self.me || filter.note(incarnation, number) != Arrival::InOrder {
            return None;
        }
        let has_restarted = mem::replace(last_heard, incarnation) != incarnation;
        let (mut messages, mut letters) = (Vec::new(), Vec::new());
        while !rest.is_empty() {
            let (item, after) = read_message(&packet, rest).unzip();
            match item {
                Some(Item::Message(it)) if it.is_sound(&self.land) => messages.push(it),
                Some(Item::Letter(it)) => letters.push(it),
                _ => {
                    tracing::warn!(server = %from, "dropped a relayed message that makes no sense");
                    break;
                }
            }
            rest = after.unwrap_or_default();
        }
        Some(Received { from, has_restarted, messages, letters })
    }
}

#[cfg(test)]
mod tests {
    use meridian_gateway::ConnectionId;

    use super::*;
    use crate::{Body, ToView, ViewId};

    fn relay(id: u32, incarnation: u64) -> Relay {
        Relay::new(ServerId(id), incarnation, Land { columns: 1, rows: 1, region_side_mm: 1000 })
    }

    fn packet(from: &mut Relay, to: u32) -> (ServerId, Bytes) {
        let view = ViewId { connection: ConnectionId::new(1, 1), number: 1 };
        from.send(ServerId(to), Message { view, body: Body::ToView(ToView::Stop) });
        from.poll_packet().unwrap()
    }

    #[test]
    fn no_message_comes_twice_or_out_of_order_and_a_restart_shows() {
        let (mut sender, mut receiver) = (relay(0, 7), relay(1, 8));
        let [first, second] = [(); 2].map(|()| packet(&mut sender, 1).1);
        let after_restart = packet(&mut relay(0, 9), 1).1;
        let arrivals = [second.clone(), first, after_restart, second];
        let received =
            arrivals.map(|it| Some(receiver.handle_packet(ServerId(0), it)?.has_restarted));
        assert_eq!(received, [Some(false), None, Some(true), None]);
    }

    #[test]
    fn a_packet_goes_round_a_broken_link_through_one_other_server() {
        let [mut sender, mut third, mut receiver] = [0, 1, 2].map(|id| relay(id, 7));
        sender.set_routes(Moment(0), [(ServerId(2), ServerId(1))].into_iter());
        let (first_hop, packet) = packet(&mut sender, 2);
        assert!(first_hop == ServerId(1) && third.handle_packet(ServerId(0), packet).is_none());
        let (last_hop, packet) = third.poll_packet().unwrap();
        let received = receiver.handle_packet(ServerId(1), packet).unwrap();
        assert_eq!(
            (last_hop, received.from, received.messages.len()),
            (ServerId(2), ServerId(0), 1)
        );
    }
}
