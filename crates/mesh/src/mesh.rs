//! Which servers can be reached, and how.
//!
//! Heartbeats tell everyone whom each server has lost. Two servers that have lost each other, in
//! either direction, talk through a third that has lost neither. So everything above sees a
//! partial partition as no partition at all, and a peer is either there or gone.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use meridian_world::{ServerId, Stamp, timing};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Arrival, DuplicateFilter, Health, Load, Presence};

/// A lost envelope is reported for this many heartbeats, since the report may be lost too.
const LOSS_BEATS: u32 = 3;
/// However far apart heartbeats are, a link must miss so many to count as silent, and a server so many.
const LEAST_LINK_BEATS: u32 = 2;
const LEAST_PEER_BEATS: u32 = 3;

/// Room for an envelope, or for what a message has besides its bulk.
const USUAL_BYTES: usize = 256;

/// The time between heartbeats. It grows with the cluster, so that their cost to a server doesn't.
pub fn beat_interval(servers: usize) -> Duration {
    Duration::from_micros(1500 * servers as u64).max(timing::HEARTBEAT)
}

/// A message that the mesh can carry.
pub trait Payload: Serialize + DeserializeOwned {
    /// Whether it is better lost than delivered after one that was sent later.
    fn needs_order(&self) -> bool;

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
    /// Copies of an envelope's urgent messages, and a sign of life, sent past a congested link.
    Express(Envelope<M>),
}

/// All that one server has for another at one moment.
#[derive(Serialize, Deserialize)]
pub struct Envelope<M> {
    incarnation: u64,
    /// The process that it is for, so that a copy can't be read again after a restart.
    addressee: Option<u64>,
    /// Rises, so that copies and latecomers are known, whichever path they took.
    pub number: u64,
    /// The number of the last envelope to the same server, so that a loss shows.
    previous: u64,
    clock: Stamp,
    beat: Option<Beat>,
    /// In the order in which they were sent.
    pub messages: Vec<M>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Beat {
    /// Servers that the sender doesn't hear directly.
    deaf_to: Vec<ServerId>,
    /// Servers with which it has no direct link that works both ways, in rising order.
    cut_from: Vec<ServerId>,
    /// Servers from which an envelope has lately gone missing.
    missed: Vec<ServerId>,
    /// The revision of the sender's map.
    revision: u64,
    presence: Presence,
}

struct Peer<M> {
    /// Heartbeats left until the link, and the server, count as silent. Counting our own beats
    /// rather than time means that our own pause isn't blamed on others.
    link_credit: u32,
    credit: u32,
    /// Heartbeats left for which a lost envelope from it is reported.
    loss_credit: u32,
    /// The numbers of the last envelopes that were sent to it, and that came from it.
    last_sent: u64,
    last_received: u64,
    beat: Beat,
    /// Whether that says that it doesn't hear this server directly.
    is_deaf_to_me: bool,
    /// Whether it has been silent, and has been overloaded ever since.
    was_lost: bool,
    /// The process last heard from.
    incarnation: Option<u64>,
    duplicates: DuplicateFilter,
    outbox: Vec<M>,
}

impl<M> Peer<M> {
    fn is_linked(&self) -> bool {
        self.link_credit > 0 && !self.is_deaf_to_me
    }
}

impl<M> Default for Peer<M> {
    fn default() -> Self {
        Self {
            link_credit: 0,
            credit: 0,
            loss_credit: 0,
            last_sent: 0,
            last_received: 0,
            beat: Beat::default(),
            is_deaf_to_me: false,
            was_lost: false,
            incarnation: None,
            duplicates: DuplicateFilter::default(),
            outbox: Vec::new(),
        }
    }
}

/// Messages that have arrived, with their sender and its clock.
pub type Mail<M> = (ServerId, Stamp, Vec<M>);

/// One server's links to all the others.
pub struct Mesh<M> {
    me: ServerId,
    incarnation: u64,
    next_number: u64,
    peers: BTreeMap<ServerId, Peer<M>>,
    /// The last heartbeat, and who has yet to be sent it.
    beat: Beat,
    owed_a_beat: BTreeSet<ServerId>,
    owed_an_envelope: BTreeSet<ServerId>,
    has_heard_of_teams: bool,
    revision: u64,
    unlisted: Option<(ServerId, u64)>,
    packets: VecDeque<(ServerId, Bytes)>,
    congested: Vec<ServerId>,
    express_packets: VecDeque<(ServerId, Bytes)>,
    /// Packets carried between two servers that had lost each other.
    pub relayed: u64,
}

impl<M: Payload> Mesh<M> {
    /// A mesh with no peers yet. `incarnation` is random for each process.
    pub fn new(me: ServerId, incarnation: u64) -> Self {
        let next_number = 1;
        Self {
            me,
            incarnation,
            next_number,
            peers: BTreeMap::new(),
            beat: Beat::default(),
            owed_a_beat: BTreeSet::new(),
            owed_an_envelope: BTreeSet::new(),
            has_heard_of_teams: false,
            revision: 0,
            unlisted: None,
            packets: VecDeque::new(),
            congested: Vec::new(),
            express_packets: VecDeque::new(),
            relayed: 0,
        }
    }

    /// Says which servers the cluster has.
    pub fn set_members(&mut self, members: &BTreeSet<ServerId>) {
        self.peers.retain(|server, _| members.contains(server));
        for &server in members.iter().filter(|&&server| server != self.me) {
            self.peers.entry(server).or_default();
        }
    }

    /// Gives the revision of the map that the members are from, which heartbeats pass on.
    pub fn set_revision(&mut self, revision: u64) {
        self.revision = revision;
    }

    /// A server that is no member and has sent a heartbeat since the last call, and the revision of
    /// its map. All else that such a server sends is dropped.
    pub fn take_unlisted(&mut self) -> Option<(ServerId, u64)> {
        self.unlisted.take()
    }

    /// Names the peers for which [`Mesh::poll_express_packet`] is to have copies of what is urgent.
    pub fn set_congested(&mut self, servers: &[ServerId]) {
        servers.clone_into(&mut self.congested);
    }

    /// How often to call [`Mesh::beat`].
    pub fn beat_interval(&self) -> Duration {
        beat_interval(self.peers.len() + 1)
    }

    /// A server that has died is out of reach after this long, at the latest.
    pub fn time_to_notice_a_death(&self) -> Duration {
        self.beat_interval() * (self.credit_for(timing::PEER_SILENCE, LEAST_PEER_BEATS) + 1)
    }

    /// How many of this server's heartbeats outlast a `silence`, or else the `least` number of them.
    fn credit_for(&self, silence: Duration, least: u32) -> u32 {
        (silence.div_duration_f32(self.beat_interval()).ceil() as u32).max(least) + 1
    }

    /// Queues a message, which may be lost on the way.
    pub fn send(&mut self, to: ServerId, message: M) {
        if let Some(peer) = self.peers.get_mut(&to) {
            peer.outbox.push(message);
            self.owed_an_envelope.insert(to);
        }
    }

    /// Owes every peer a heartbeat that says `presence`, and counts their silence.
    pub fn beat(&mut self, presence: Presence) {
        for peer in self.peers.values_mut() {
            peer.link_credit = peer.link_credit.saturating_sub(1);
            peer.credit = peer.credit.saturating_sub(1);
            peer.loss_credit = peer.loss_credit.saturating_sub(1);
            if peer.credit == 0 {
                // The first packet after its absence may have no heartbeat. Its old offer would
                // then draw views to a mirror that is seconds behind.
                (peer.beat.presence, peer.was_lost) = (Presence::default(), true);
            }
        }
        let those = |is_lost: &dyn Fn(&Peer<M>) -> bool| {
            self.peers.iter().filter(|(_, peer)| is_lost(peer)).map(|(id, _)| *id).collect()
        };
        let deaf_to = those(&|peer| peer.link_credit == 0);
        let cut_from = those(&|peer| !peer.is_linked());
        let missed = those(&|peer| peer.loss_credit > 0);
        self.beat = Beat { deaf_to, cut_from, missed, revision: self.revision, presence };
        self.tell_all();
    }

    /// If `presence` has other teams than the last heartbeat had, repeats that heartbeat with them.
    pub fn announce_teams(&mut self, presence: &Presence) {
        if presence.has_other_teams(&self.beat.presence) {
            self.beat.presence.teams.clone_from(&presence.teams);
            self.beat.presence.helping.clone_from(&presence.helping);
            self.tell_all();
        }
    }

    fn tell_all(&mut self) {
        self.owed_a_beat.extend(self.peers.keys());
        self.owed_an_envelope.extend(self.peers.keys());
    }

    /// Whether a peer has told of other teams since the last call.
    pub fn take_has_heard_of_teams(&mut self) -> bool {
        std::mem::take(&mut self.has_heard_of_teams)
    }

    /// The servers that can be reached, each with the first hop toward it and what it last announced.
    pub fn reachable(&self) -> impl Iterator<Item = (ServerId, ServerId, &Presence)> {
        let heard = self.peers.iter().filter(|(_, peer)| peer.credit > 0);
        heard.filter_map(|(&id, peer)| Some((id, self.path(id)?, &peer.beat.presence)))
    }

    /// What each server that is heard has last said.
    pub fn heard(&self) -> impl Iterator<Item = &Presence> {
        self.peers.values().filter(|peer| peer.credit > 0).map(|peer| &peer.beat.presence)
    }

    /// What `server` has last said, if it is heard. There may be no path to it.
    pub fn heard_from(&self, server: ServerId) -> Option<&Presence> {
        self.peers.get(&server).filter(|peer| peer.credit > 0).map(|peer| &peer.beat.presence)
    }

    /// The median load of those that are at work, and of this server's `own`.
    pub fn median_load(&self, own: Load) -> Load {
        Load::median(self.heard().filter_map(Presence::working_load).chain([own]))
    }

    /// The servers that are heard, but that no path leads to.
    pub fn deaf(&self) -> impl Iterator<Item = ServerId> {
        let is_deaf = |id: &ServerId| self.peers[id].credit > 0 && self.path(*id).is_none();
        self.peers.keys().copied().filter(is_deaf)
    }

    /// The servers that can be reached, but to or from which an envelope has lately been lost.
    pub fn lossy(&self) -> impl Iterator<Item = ServerId> {
        let has_lost = |peer: &Peer<M>| peer.loss_credit > 0 || peer.beat.missed.contains(&self.me);
        self.reachable().map(|(id, ..)| id).filter(move |id| has_lost(&self.peers[id]))
    }

    /// Takes a packet off the link from `neighbour`.
    pub fn handle_packet(&mut self, neighbour: ServerId, packet: &[u8]) -> Option<Mail<M>> {
        let packet: Packet<M> = postcard::from_bytes(packet)
            .inspect_err(|error| tracing::warn!(%neighbour, %error, "dropped a malformed packet"))
            .ok()?;
        let link_credit = self.credit_for(timing::LINK_SILENCE, LEAST_LINK_BEATS);
        let credit = self.credit_for(timing::PEER_SILENCE, LEAST_PEER_BEATS);
        let Some(link) = self.peers.get_mut(&neighbour) else {
            if let Packet::Direct(Envelope { beat: Some(beat), .. }) = packet {
                self.unlisted = Some((neighbour, beat.revision));
            }
            return None;
        };
        link.link_credit = link_credit;
        let (from, mut envelope) = match packet {
            Packet::Express(envelope) => {
                link.credit = credit;
                return Some((neighbour, envelope.clock, envelope.messages));
            }
            Packet::Direct(envelope) => (neighbour, envelope),
            Packet::Relayed { from, envelope } => (from, envelope),
            Packet::Relay { to, envelope } => {
                self.relayed += 1;
                self.post(to, &Packet::Relayed { from: neighbour, envelope });
                return None;
            }
        };
        if let Some(beat) = &mut envelope.beat {
            self.doubt_if_lost_to_slowness(from, &mut beat.presence);
        }
        let peer = self.peers.get_mut(&from)?;
        peer.credit = credit;
        if envelope.previous > std::mem::replace(&mut peer.last_received, envelope.number) {
            peer.loss_credit = LOSS_BEATS + 1;
        }
        if let Some(beat) = envelope.beat {
            self.has_heard_of_teams |= beat.presence.has_other_teams(&peer.beat.presence);
            peer.is_deaf_to_me = beat.deaf_to.contains(&self.me);
            peer.beat = beat;
        }
        peer.incarnation = Some(envelope.incarnation);
        if envelope.addressee.is_some_and(|addressee| addressee != self.incarnation) {
            envelope.messages.clear();
        } else if !envelope.messages.is_empty() {
            match peer.duplicates.note(envelope.incarnation, envelope.number) {
                Arrival::InOrder => {}
                // That happens whenever a path changes, and dropping all would cost a timeout.
                Arrival::Overtaken => envelope.messages.retain(|message| !message.needs_order()),
                Arrival::Repeat => envelope.messages.clear(),
            }
        }
        Some((from, envelope.clock, envelope.messages))
    }

    /// A server that is too slow to keep in touch needs several heartbeats to find that out, and they
    /// may be seconds apart. Meanwhile each would draw back the views that have left it.
    fn doubt_if_lost_to_slowness(&mut self, server: ServerId, said: &mut Presence) {
        let own = self.beat.presence.load;
        let stands_out =
            said.load >= Load::OVERLOADED && own.max(self.median_load(own)) < Load::BEHIND;
        let Some(peer) = self.peers.get_mut(&server) else { return };
        peer.was_lost &= stands_out;
        if peer.was_lost {
            said.health = said.health.min(Health::Unavailable);
        }
    }

    /// Everything for one server goes in one packet.
    pub fn poll_packet(&mut self, clock: Stamp) -> Option<(ServerId, Bytes)> {
        while self.packets.is_empty() {
            let to = self.owed_an_envelope.pop_first()?;
            let Some(peer) = self.peers.get_mut(&to) else { continue };
            let messages = std::mem::take(&mut peer.outbox);
            let beat = self.owed_a_beat.remove(&to).then(|| self.beat.clone());
            let (incarnation, addressee, number) =
                (self.incarnation, peer.incarnation, self.next_number);
            self.next_number += 1;
            let previous = std::mem::replace(&mut peer.last_sent, number);
            let envelope = |beat, messages| Envelope {
                incarnation,
                addressee,
                number,
                previous,
                clock,
                beat,
                messages,
            };
            match self.path(to).filter(|&first_hop| first_hop != to) {
                None => {
                    let envelope = envelope(beat, messages);
                    self.post_express_copy(to, &envelope);
                    self.post(to, &Packet::Direct(envelope));
                }
                Some(relay) => {
                    if beat.is_some() {
                        // How we learn that the link is back.
                        self.post(to, &Packet::Direct(envelope(beat.clone(), Vec::new())));
                    }
                    self.post(relay, &Packet::Relay { to, envelope: envelope(beat, messages) });
                }
            }
        }
        self.packets.pop_front()
    }

    /// The next packet that should take a way of its own to a congested peer.
    pub fn poll_express_packet(&mut self) -> Option<(ServerId, Bytes)> {
        self.express_packets.pop_front()
    }

    fn post_express_copy(&mut self, to: ServerId, envelope: &Envelope<M>) {
        if !self.congested.contains(&to) {
            return;
        }
        let messages = Vec::from_iter(envelope.messages.iter().filter(|it| it.is_urgent()));
        if envelope.beat.is_some() || !messages.is_empty() {
            let Envelope { incarnation, addressee, number, previous, clock, .. } = *envelope;
            let copy =
                Envelope { incarnation, addressee, number, previous, clock, beat: None, messages };
            let bytes =
                postcard::to_stdvec(&Packet::Express(copy)).expect("a packet is plain data");
            self.express_packets.push_back((to, bytes.into()));
        }
    }

    fn post(&mut self, to: ServerId, packet: &Packet<M>) {
        let (Packet::Direct(envelope)
        | Packet::Express(envelope)
        | Packet::Relay { envelope, .. }
        | Packet::Relayed { envelope, .. }) = packet;
        let room = envelope.messages.iter().map(|message| message.bulk_bytes() + USUAL_BYTES);
        let bytes = Vec::with_capacity(USUAL_BYTES + room.sum::<usize>());
        let bytes = postcard::to_io(packet, bytes).expect("a packet is plain data");
        self.packets.push_back((to, bytes.into()));
    }

    /// The first hop toward `to`. The search starts there, which spreads relaying around.
    fn path(&self, to: ServerId) -> Option<ServerId> {
        let mut hops = self.peers.range(to..).chain(self.peers.range(..to));
        let leads_there =
            |peer: &Peer<M>| peer.is_linked() && peer.beat.cut_from.binary_search(&to).is_err();
        hops.find(|(_, peer)| leads_there(peer)).map(|(hop, _)| *hop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Payload for () {
        fn needs_order(&self) -> bool {
            false
        }
    }

    /// Runs three servers for a while with these links down, and says whom server 0 can reach and
    /// how many copies of one message from it reach server 1, on a network that sends all twice.
    fn check(down: &[(u32, u32)], reachable: &[u32], copies: usize) {
        let members: BTreeSet<_> = (0..3).map(ServerId).collect();
        let mut meshes: Vec<_> = members.iter().map(|&id| Mesh::new(id, 7)).collect();
        meshes.iter_mut().for_each(|mesh| mesh.set_members(&members));
        let mut received = 0;
        for round in 0..30 {
            meshes.iter_mut().for_each(|mesh| mesh.beat(Presence::default()));
            if round == 25 {
                meshes[0].send(ServerId(1), ());
            }
            for from in [0, 1, 2, 0, 1] {
                while let Some((to, packet)) = meshes[from].poll_packet(Stamp(0)) {
                    let is_down = round >= 10 && down.contains(&(from as u32, to.0));
                    for _ in 0..if is_down { 0 } else { 2 } {
                        let mail =
                            meshes[to.0 as usize].handle_packet(ServerId(from as u32), &packet);
                        received += mail.map_or(0, |(_, _, messages)| messages.len());
                    }
                }
            }
        }
        let reached: Vec<_> = meshes[0].reachable().map(|(id, ..)| id.0).collect();
        assert_eq!((&reached[..], received), (reachable, copies));
    }

    #[test]
    fn a_link_that_fails_in_either_direction_is_bypassed() {
        check(&[], &[1, 2], 1);
        check(&[(0, 1)], &[1, 2], 1);
        check(&[(1, 0)], &[1, 2], 1);
        check(&[(0, 1), (1, 0)], &[1, 2], 1);
    }

    #[test]
    fn both_ends_soon_know_of_a_lost_envelope_and_later_forget_it() {
        let members: BTreeSet<_> = (0..2).map(ServerId).collect();
        let mut meshes = [0, 1].map(|id| Mesh::<()>::new(ServerId(id), 7));
        meshes.iter_mut().for_each(|mesh| mesh.set_members(&members));
        let mut worried_by_round = Vec::new();
        for round in 0..10 {
            for from in [0, 1] {
                meshes[from].beat(Presence::default());
                let (_, packet) = meshes[from].poll_packet(Stamp(0)).unwrap();
                if (round, from) != (2, 0) {
                    meshes[1 - from].handle_packet(ServerId(from as u32), &packet);
                }
            }
            worried_by_round.push(meshes.iter().flat_map(Mesh::lossy).count());
        }
        assert_eq!(worried_by_round, [0, 0, 0, 2, 2, 2, 0, 0, 0, 0]);
    }

    #[test]
    fn a_server_that_comes_back_offers_nothing_until_its_next_heartbeat() {
        let members: BTreeSet<_> = (0..2).map(ServerId).collect();
        let [mut here, mut there] = [0, 1].map(|id| Mesh::<()>::new(ServerId(id), 7));
        [&mut here, &mut there].into_iter().for_each(|mesh| mesh.set_members(&members));
        here.beat(Presence::default());
        there.handle_packet(ServerId(0), &here.poll_packet(Stamp(0)).unwrap().1);
        there.beat(Presence { health: Health::Healthy, ..Presence::default() });
        here.handle_packet(ServerId(1), &there.poll_packet(Stamp(0)).unwrap().1);
        (0..20).for_each(|_| here.beat(Presence::default()));
        there.send(ServerId(0), ());
        here.handle_packet(ServerId(1), &there.poll_packet(Stamp(0)).unwrap().1);
        assert_eq!(Vec::from_iter(here.reachable().map(|(.., said)| said)), [&Presence::default()]);
    }

    /// The health with which a server is heard at each of these loads, after a silence.
    fn healths_after_silence(own: Load, loads: [u16; 3]) -> [Health; 3] {
        let members: BTreeSet<_> = (0..2).map(ServerId).collect();
        let [mut here, mut there] = [0, 1].map(|id| Mesh::<()>::new(ServerId(id), 7));
        [&mut here, &mut there].into_iter().for_each(|mesh| mesh.set_members(&members));
        (0..20).for_each(|_| here.beat(Presence { load: own, ..Presence::default() }));
        loads.map(|load| {
            there.beat(Presence {
                health: Health::Healthy,
                load: Load(load),
                ..Presence::default()
            });
            here.handle_packet(ServerId(1), &there.poll_packet(Stamp(0)).unwrap().1);
            here.heard_from(ServerId(1)).unwrap().health
        })
    }

    #[test]
    fn a_server_that_comes_back_overloaded_is_unavailable_unless_this_one_is_behind_too() {
        use Health::{Healthy, Unavailable};
        assert_eq!(
            healths_after_silence(Load(20), [900, 20, 900]),
            [Unavailable, Healthy, Healthy]
        );
        assert_eq!(healths_after_silence(Load(900), [900; 3]), [Healthy; 3]);
    }

    #[test]
    fn a_server_behind_a_congested_link_is_still_heard() {
        let members: BTreeSet<_> = (0..2).map(ServerId).collect();
        let [mut here, mut there] = [0, 1].map(|id| Mesh::<()>::new(ServerId(id), 7));
        [&mut here, &mut there].into_iter().for_each(|mesh| mesh.set_members(&members));
        there.set_congested(&[ServerId(0)]);
        for _ in 0..20 {
            [&mut here, &mut there].into_iter().for_each(|mesh| mesh.beat(Presence::default()));
            there.handle_packet(ServerId(0), &here.poll_packet(Stamp(0)).unwrap().1);
            let _still_on_its_way = there.poll_packet(Stamp(0)).unwrap();
            here.handle_packet(ServerId(1), &there.poll_express_packet().unwrap().1);
        }
        assert_eq!((here.reachable().count(), here.poll_express_packet()), (1, None));
    }

    #[test]
    fn a_server_that_nobody_hears_knows_that_it_is_alone() {
        check(&[(0, 1), (0, 2)], &[], 0);
        check(&[(0, 1), (2, 1)], &[2], 0);
    }
}
