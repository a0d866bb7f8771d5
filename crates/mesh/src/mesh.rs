//! Which servers can be reached, and how.
//!
//! A server watches closely only the few that it works with, so its packets don't follow the cluster's
//! size. The rest get a heartbeat now and then, and at once when there is news. A server whose partner
//! falls silent tells everyone, and each then asks that partner for itself.
//! journal/liveness.md has the rivals.
//!
//! Two servers that have lost each other, in either direction, talk through a third that has lost neither.
//! So everything above sees a partial partition as no partition at all, and a peer is either there or gone.
//! They do the same if their link is too narrow for their traffic.

#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use bytes::Bytes;
use meridian_world::{Moment, ServerId, Stamp, TimeoutClock, timing};

use crate::{
    Envelope, Health, Load, Pacemaker, Packet, PacketCounts, Payload, Presence,
    announcements::{Announcements, News},
    backlog::LONGEST_WAIT,
    detector::Liveness,
    pacemaker::longest_stall,
    packet::Beat,
    peer::{Clocks, Peer},
    server_set::ServerSet,
    starvation,
};

/// With each heartbeat, a server speaks to about so many peers that it has nothing else for.
const IDLE_PEERS_A_BEAT: usize = 8;
/// With more peers than this, those that it works with say well enough how the cluster is, unless it shares a crowd.
const MANY_PEERS: usize = 32;
/// A team of no more members has only a part of a city, whose views seldom open from afar.
const SMALL_TEAM: usize = 3;
/// Each is due after so many heartbeats all the same, which tries their link and compares their clocks.
const MOST_IDLE_BEATS: usize = 40;
/// With many peers, it speaks to no more than so many of them with one heartbeat. The rest wait.
const MOST_IDLE_PEERS_A_BEAT: usize = 7;
/// It also tries so many peers that are gone, and each within so many heartbeats.
const GONE_PEERS_A_BEAT: usize = 64;
const MOST_GONE_BEATS: usize = 10;
/// A server that has given all its work away goes on comparing itself with so many peers.
const WITNESSES: usize = 5;
/// A peer that has been found slow by its pulses counts as that for so long, whatever its host said before it knew.
const TIME_TO_OWN_UP: Duration = Duration::from_secs(1);

/// Messages that have arrived, with their sender and its clock.
pub type Mail<M> = (ServerId, Stamp, Vec<M>);

/// What a link shows of a peer, besides its packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkEvent {
    /// More has come of a long packet, behind which its heartbeats may be waiting.
    Receiving(ServerId),
    /// It has no link left, and nothing took a dial to its address.
    Refused(ServerId),
}

/// One server's links to all the others.
pub struct Mesh<M> {
    me: ServerId,
    incarnation: u64,
    now: Clocks,
    /// What the clock for timeouts read at the last tick, and its stretch.
    ticked_at: Moment,
    stretch: f32,
    peers: BTreeMap<ServerId, Peer<M>>,
    partners: Vec<ServerId>,
    /// The last heartbeat, and a number that rises whenever that changes.
    beat: Beat,
    beat_number: u64,
    announcements: Announcements,
    owed_an_envelope: BTreeSet<ServerId>,
    /// The peers whose messages wait for a packet to share, each with until when by the steady clock.
    waiting: BTreeMap<ServerId, Moment>,
    has_news: bool,
    fallen_silent: Vec<ServerId>,
    unlisted: Option<(ServerId, u64)>,
    packets: VecDeque<(ServerId, Bytes)>,
    congested: Vec<ServerId>,
    express_packets: VecDeque<(ServerId, Bytes)>,
    /// Packets carried between two servers that had lost each other.
    pub relayed: u64,
    sent: PacketCounts,
}

impl<M: Payload> Mesh<M> {
    /// A mesh with no peers yet. `incarnation` is random for each process.
    pub fn new(me: ServerId, incarnation: u64) -> Self {
        Self {
            me,
            incarnation,
            now: Clocks::default(),
            ticked_at: Moment(0),
            stretch: 1.0,
            peers: BTreeMap::new(),
            partners: Vec::new(),
            beat: Beat::default(),
            beat_number: 0,
            announcements: Announcements::default(),
            owed_an_envelope: BTreeSet::new(),
            waiting: BTreeMap::new(),
            has_news: false,
            fallen_silent: Vec::new(),
            unlisted: None,
            packets: VecDeque::new(),
            congested: Vec::new(),
            express_packets: VecDeque::new(),
            relayed: 0,
            sent: PacketCounts::default(),
        }
    }

    /// Says which servers the cluster has.
    pub fn set_members(&mut self, members: &BTreeSet<ServerId>) {
        self.peers.retain(|server, _| members.contains(server));
        for &server in members.iter().filter(|&&server| server != self.me) {
            self.peers.entry(server).or_insert_with(|| Peer::new(server));
        }
    }

    /// Names the servers that lead a region which this one follows, or follow one that it leads.
    pub fn set_partners(&mut self, partners: impl IntoIterator<Item = ServerId>) {
        let partners = BTreeSet::from_iter(partners);
        for server in self.partners.iter().chain(&partners) {
            if let Some(peer) = self.peers.get_mut(server) {
                peer.detector.set_partner(partners.contains(server));
            }
        }
        self.partners = partners.into_iter().filter(|it| self.peers.contains_key(it)).collect();
    }

    /// The host has ended a turn, and has sent all its packets. It `has_caught_up` unless it has left some input for the next.
    pub fn reset_pacemaker(&self, now: Moment, has_caught_up: bool, pacemaker: &mut Pacemaker) {
        pacemaker.note_turn((now, has_caught_up), &self.partners, self.stretch);
    }

    /// Gives the revision of the map that the members are from, which heartbeats pass on.
    pub fn set_revision(&mut self, revision: u64) {
        self.beat.revision = revision;
    }

    /// A server that is no member and has sent a heartbeat since the last call, and the revision of
    /// its map. All else that such a server sends is dropped.
    pub fn take_unlisted(&mut self) -> Option<(ServerId, u64)> {
        self.unlisted.take()
    }

    /// Names the peers for which [`Mesh::poll_express_packet`] is to have copies of what is urgent.
    /// It adds those that get their envelopes late, since a kernel may hold seconds of them unseen.
    pub fn set_congested(&mut self, servers: &[ServerId]) {
        let late = self.peers.iter().filter(|(_, it)| it.backlog.wants_express(self.now.attentive));
        self.congested = late.map(|(id, _)| id).chain(servers).copied().collect();
    }

    /// Says what the steady clock reads, which times the round trips.
    pub fn set_time(&mut self, now: Moment) {
        if mem::replace(&mut self.now.steady, now) != now {
            let due = self.waiting.extract_if(.., |_, until| now >= *until);
            self.owed_an_envelope.extend(due.map(|(server, _)| server));
        }
    }

    /// When a message will have waited long enough, so that [`Mesh::set_time`] makes a packet due.
    pub fn next_timeout(&self) -> Option<Moment> {
        self.waiting.values().min().copied()
    }

    /// Queues a message, which may be lost on the way.
    pub fn send(&mut self, to: ServerId, message: M) {
        if let Some(peer) = self.peers.get_mut(&to) {
            // A host that is behind may not have its next turn for long.
            let are_on_time = self.beat.presence.load.max(peer.beat.presence.load) < Load::BEHIND;
            if peer.push(self.now, message) && are_on_time {
                self.waiting.entry(to).or_insert(self.now.steady + timing::WAIT_FOR_PACKET);
            } else {
                self.owed_an_envelope.insert(to);
            }
        }
    }

    /// Says `presence` from now on. Call it once a heartbeat.
    pub fn beat(&mut self, presence: Presence) {
        if presence.is_news_after(&self.beat.presence) {
            self.announcements.add(News::Routine);
        }
        self.beat.presence = presence;
        self.renew_beat();
        self.judge_starved_peers();
        let [idle_beats, gone_beats] =
            [(IDLE_PEERS_A_BEAT, MOST_IDLE_BEATS), (GONE_PEERS_A_BEAT, MOST_GONE_BEATS)]
                .map(|(each, most)| (self.peers.len() / each).clamp(1, most) as u64);
        let is_aloof = self.is_aloof();
        let idle_beats = if is_aloof { MOST_IDLE_BEATS as u64 } else { idle_beats };
        let mut in_line = Vec::new();
        for peer in self.peers.values_mut() {
            let behind = peer.beats_behind(self.beat_number);
            let is_due = behind >= if peer.is_gone() { gone_beats } else { idle_beats };
            if is_due && is_aloof && !peer.is_gone() {
                in_line.push((behind, peer));
            } else if is_due {
                peer.ask();
            }
        }
        // An announcement makes them all due together. Each server begins with other ones.
        let first = self.me.0 as usize % in_line.len().max(1);
        in_line.rotate_left(first);
        in_line.sort_by_key(|(behind, _)| Reverse(*behind));
        in_line.into_iter().take(MOST_IDLE_PEERS_A_BEAT).for_each(|(_, peer)| peer.ask());
        if self.beat.presence.sheds_copies {
            // It works with nobody, and must still be able to tell when it is well again.
            let heard = self.peers.values_mut().filter(|peer| !peer.is_gone());
            heard.take(WITNESSES).for_each(Peer::ask);
        }
    }

    /// Takes only the regions that `presence` offers to serve. Viewers may be waiting for those, so
    /// they can't wait for a heartbeat.
    pub fn offer(&mut self, presence: &Presence) {
        if presence.has_other_offer(&self.beat.presence) {
            self.beat.presence.copy_offer(presence);
            self.renew_beat();
            self.announcements.add(News::Routine);
        }
    }

    /// Judges the peers' silence. Call it once a step, and after all input that is waiting.
    pub fn tick(&mut self, timeouts: &TimeoutClock) {
        let elapsed = timeouts.now() - mem::replace(&mut self.ticked_at, timeouts.now());
        self.now.attentive = self.now.attentive + elapsed.min(timing::PARTNER_HEARTBEAT);
        self.stretch = timeouts.stretch();
        let now = self.now.attentive;
        let watched = self.peers.iter().filter(|(_, peer)| peer.detector.is_waiting());
        for server in Vec::from_iter(watched.map(|(id, _)| *id)) {
            self.update(server, |peer| peer.detector.review(now, peer.round_trip.allowance()));
        }
        for peer in self.peers.values_mut() {
            let load = self.beat.presence.load.max(peer.beat.presence.load);
            peer.review_backlog(now, load < Load::BEHIND);
            peer.review_promise(now);
            peer.beat.presence.is_old =
                !(peer.is_gone() || peer.round_trip.is_fresh(self.now.steady));
        }
        self.suspect_all_if_alone();
    }

    /// Settles whom the next packets go to. Call it once a step, after any [`Mesh::beat`].
    pub fn speak(&mut self) {
        let now = self.now.attentive;
        if self.announcements.take_turn(now, self.peers.len()) {
            self.renew_beat();
            self.peers.values_mut().for_each(Peer::ask);
        }
        let due = self.peers.iter().filter(|(id, peer)| {
            peer.is_due(now) || peer.has_messages() && !self.waiting.contains_key(id)
        });
        self.owed_an_envelope.extend(due.map(|(id, _)| *id));
    }

    /// Takes what a link shows of a peer.
    pub fn handle_link(&mut self, event: LinkEvent) {
        let now = self.now.attentive;
        match event {
            LinkEvent::Refused(server) => self.update(server, |peer| peer.detector.note_refusal()),
            LinkEvent::Receiving(server) => self.update(server, |peer| {
                peer.detector.note_word_on_link(now);
                peer.hear(now, true);
            }),
        }
    }

    /// Whether a peer has come, gone, or said anything that can't wait, since the last call.
    pub fn take_has_news(&mut self) -> bool {
        mem::take(&mut self.has_news)
    }

    /// Whether [`Mesh::poll_silent`] has any.
    pub fn has_silent(&self) -> bool {
        !self.fallen_silent.is_empty()
    }

    /// A server that has fallen silent or died since the last call. Its regions need other owners.
    pub fn poll_silent(&mut self) -> Option<ServerId> {
        self.fallen_silent.pop()
    }

    /// The servers that can be reached, each with the first hop toward it and what it last announced.
    pub fn reachable(&self) -> impl Iterator<Item = (ServerId, ServerId, &Presence)> {
        let heard = self.peers.iter().filter(|(_, peer)| !peer.is_gone());
        heard.filter_map(|(&id, peer)| Some((id, self.path(id, peer)?, &peer.beat.presence)))
    }

    /// Whether at least half of the servers that are heard have a newer map than this one.
    pub fn is_map_behind(&self) -> bool {
        let heard = self.peers.values().filter(|peer| !peer.is_gone());
        let ahead = heard.clone().filter(|peer| peer.beat.revision > self.beat.revision).count();
        ahead > 0 && 2 * ahead >= heard.count()
    }

    /// What each server that is heard has last said.
    pub fn heard(&self) -> impl Iterator<Item = &Presence> {
        self.peers.values().filter(|peer| !peer.is_gone()).map(|peer| &peer.beat.presence)
    }

    /// What `server` has last said, if it is heard. There may be no path to it.
    pub fn heard_from(&self, server: ServerId) -> Option<&Presence> {
        self.peers.get(&server).filter(|peer| !peer.is_gone()).map(|peer| &peer.beat.presence)
    }

    /// What each peer that this server speaks with often has last said. The others' words may be seconds old.
    pub fn close(&self) -> impl Iterator<Item = &Presence> {
        let heard = self.peers.values().filter(|peer| !peer.is_gone());
        heard.filter(|it| it.round_trip.is_fresh(self.now.steady)).map(|it| &it.beat.presence)
    }

    /// The round trip to each peer that this server speaks with often, and what that peer has last said.
    pub fn round_trips(&self) -> impl Iterator<Item = (Duration, &Presence)> {
        let heard = self.peers.values().filter(|peer| !peer.is_gone());
        heard.filter_map(|it| Some((it.round_trip.measured(self.now.steady)?, &it.beat.presence)))
    }

    /// The least that packets wait for this server's own network, if that is full. It is if several of its links are,
    /// and the servers at their other ends have far less such trouble.
    pub fn wait_for_own_network(&self) -> Option<Duration> {
        let own = self.beat.troubled_links();
        let full = self.peers.values().filter(|peer| peer.has_full_link());
        let witnesses = full.filter(|peer| 2 * peer.beat.troubled_links() <= own);
        (witnesses.count() > 1).then_some(LONGEST_WAIT)
    }

    /// The median load of those that are at work, and of this server's `own`.
    pub fn median_load(&self, own: Load) -> Load {
        Load::median(self.heard().filter_map(Presence::working_load).chain([own]))
    }

    /// The servers that are heard, but that no path leads to.
    pub fn deaf(&self) -> impl Iterator<Item = ServerId> {
        let heard = self.peers.iter().filter(|(_, peer)| !peer.is_gone());
        heard.filter(|(id, peer)| self.path(**id, peer).is_none()).map(|(id, _)| *id)
    }

    /// The servers that can be reached, but to or from which an envelope has lately been lost.
    pub fn lossy(&self) -> impl Iterator<Item = ServerId> {
        let lossy = self.peers.iter().filter(|(_, peer)| peer.is_lossy(self.now.attentive));
        lossy.filter(|(id, it)| !it.is_gone() && self.path(**id, it).is_some()).map(|(id, _)| *id)
    }

    /// The packets that it has sent.
    pub fn sent(&self) -> PacketCounts {
        self.sent
    }

    /// Takes a packet off the link from `neighbour`.
    pub fn handle_packet(&mut self, neighbour: ServerId, bytes: &[u8]) -> Option<Mail<M>> {
        let packet: Packet<M> = postcard::from_bytes(bytes)
            .inspect_err(|error| tracing::warn!(%neighbour, %error, "dropped a malformed packet"))
            .ok()?;
        let (now, me) = (self.now, self.incarnation);
        let Some(link) = self.peers.get_mut(&neighbour) else {
            if let Packet::Direct(Envelope { beat: Some((beat, _)), .. }) = packet {
                self.unlisted = Some((neighbour, beat.revision));
            }
            return None;
        };
        if let Packet::Pulse { stalled_ms, is_starved } = packet {
            link.is_stalled |= stalled_ms > 0;
            link.is_starved |= is_starved;
            if Duration::from_millis(stalled_ms.into()) > longest_stall(self.stretch) {
                return None;
            }
        }
        link.round_trip.note_bytes(bytes.len());
        let is_copy = matches!(packet, Packet::Express(_));
        if !is_copy {
            self.update(neighbour, |link| link.detector.note_word_on_link(now.attentive));
        } else if !link.detector.is_link_stuck(now.attentive) || self.relay(neighbour).is_none() {
            self.update(neighbour, |link| link.detector.excuse_link(now.attentive));
        }
        let (from, mut envelope) = match packet {
            Packet::Pulse { .. } => {
                self.update(neighbour, |peer| peer.hear_pulse(now.attentive));
                return None;
            }
            Packet::Express(envelope) | Packet::Direct(envelope) => (neighbour, envelope),
            Packet::Relayed { from, envelope } => (from, envelope),
            Packet::Relay { to, envelope } => {
                self.relayed += 1;
                self.post(to, &Packet::Relayed { from: neighbour, envelope });
                return None;
            }
        };
        let was_gone = self.peers.get(&from)?.is_gone();
        self.update(from, |peer| match is_copy {
            true => peer.open_copy(now.attentive, me, &mut envelope),
            false => peer.open(now, me, &mut envelope),
        });
        if let Some((beat, _)) = envelope.beat {
            // One that was cut off itself has missed many, through no fault of theirs.
            if !was_gone && 2 * beat.silent.len() <= self.peers.len() {
                self.suspect_newly_silent(from, &beat);
            }
            self.take_beat(from, beat);
        }
        Some((from, envelope.header.clock, envelope.messages))
    }

    /// Everything for one server goes in one packet.
    pub fn poll_packet(&mut self, clock: Stamp) -> Option<(ServerId, Bytes)> {
        while self.packets.is_empty() {
            let to = self.owed_an_envelope.pop_first()?;
            self.waiting.remove(&to);
            if self.peers.get(&to).is_none_or(|peer| peer.is_held(self.now.attentive)) {
                continue;
            }
            self.try_next_relay(to);
            let is_aloof = self.is_aloof();
            let peer = self.peers.get_mut(&to).expect("it is a peer");
            // A host that is behind would break its promises, or be too late to notice that.
            let may_promise =
                is_aloof && self.beat.presence.load.max(peer.beat.presence.load) < Load::BEHIND;
            let beat = (self.beat_number, &self.beat);
            let envelope = peer.seal(self.now, (self.incarnation, clock), beat, may_promise);
            self.sent.add(envelope.kind());
            match self.path(to, &self.peers[&to]).filter(|&first_hop| first_hop != to) {
                None => {
                    self.post_express_copy(to, &envelope);
                    self.post(to, &Packet::Direct(envelope));
                }
                Some(relay) => {
                    if envelope.beat.is_some() || self.peers[&to].detector.is_partner() {
                        // How we learn that the link is back.
                        self.post(to, &Packet::Pulse { stalled_ms: 0, is_starved: false });
                    }
                    self.post(relay, &Packet::Relay { to, envelope });
                }
            }
        }
        self.packets.pop_front()
    }

    /// The next packet that should take a way of its own to a congested peer.
    pub fn poll_express_packet(&mut self) -> Option<(ServerId, Bytes)> {
        self.express_packets.pop_front()
    }

    /// Whether it can do with old news of the peers that it doesn't work with.
    fn is_aloof(&self) -> bool {
        let teams = &self.beat.presence.teams;
        self.peers.len() > MANY_PEERS && teams.iter().all(|(_, team)| team.len() <= SMALL_TEAM)
    }

    /// Makes a `change` to what is known of a peer, and draws the consequences.
    fn update(&mut self, server: ServerId, change: impl FnOnce(&mut Peer<M>)) {
        let Some(peer) = self.peers.get_mut(&server) else { return };
        let (before, was_linked) = (peer.detector.liveness(), peer.is_linked());
        let was_told = peer.detector.is_suspect();
        change(peer);
        let after = peer.detector.liveness();
        self.has_news |=
            peer.is_linked() != was_linked || peer.is_gone() != (before == Liveness::Gone);
        if peer.is_gone() && before != Liveness::Gone {
            peer.note_gone();
        }
        if before == Liveness::Heard && after != Liveness::Heard {
            self.fallen_silent.push(server);
            // Everyone finds a refusal for itself, and a suspect has been announced already.
            if !was_told && peer.detector.overdue(self.now.attentive) > timing::LEADER_SILENCE {
                self.announcements.add(News::Silence);
            }
        }
    }

    fn renew_beat(&mut self) {
        let those = |is_meant: fn(&Peer<M>) -> bool| {
            ServerSet::from_rising(
                self.peers.iter().filter(|(_, it)| is_meant(it)).map(|(id, _)| *id),
            )
        };
        let silent = those(|peer| peer.detector.liveness() != Liveness::Heard);
        (self.beat.cut_from, self.beat.silent) = (those(|peer| !peer.is_well_linked()), silent);
        self.beat_number += 1;
    }

    fn take_beat(&mut self, from: ServerId, mut beat: Beat) {
        if self.peers[&from].was_lost {
            self.doubt_if_lost_to_slowness(from, &mut beat.presence);
        }
        let peer = self.peers.get_mut(&from).expect("its envelope was opened");
        if self.now.attentive < peer.slow_until {
            beat.presence.count_as_starved();
        }
        self.has_news |= beat.presence.is_news_after(&peer.beat.presence);
        peer.beat = beat;
    }

    /// Whether the others had better take the work of `server`, whose host is starved. It may be this one.
    pub fn stands_out_as_starved(&self, server: ServerId) -> bool {
        let has_say = |it: &Peer<M>| it.is_stalled || !(it.is_gone() || it.beat.presence.is_old);
        let heard = self.peers.iter().filter(|(id, peer)| **id != server && has_say(peer));
        let own = (server != self.me).then_some((&self.beat.presence, false));
        starvation::stands_out(heard.map(|(_, it)| (&it.beat.presence, it.is_stalled)).chain(own))
    }

    /// A starved host would say that it is slow only once its next turn had ended.
    pub fn judge_starved_peers(&mut self) {
        let take = |(id, peer): (&ServerId, &mut Peer<M>)| {
            (mem::take(&mut peer.is_starved) && !peer.is_gone()).then_some(*id)
        };
        for server in Vec::from_iter(self.peers.iter_mut().filter_map(take)) {
            if self.stands_out_as_starved(server) {
                let peer = self.peers.get_mut(&server).expect("it was just listed");
                peer.slow_until = self.now.attentive + TIME_TO_OWN_UP;
                self.has_news |= peer.beat.presence.health != Health::Slow;
                peer.beat.presence.count_as_starved();
            }
        }
    }

    fn suspect_newly_silent(&mut self, from: ServerId, beat: &Beat) {
        for server in Vec::from_iter(beat.silent.without(&self.peers[&from].beat.silent)) {
            self.suspect(server);
        }
    }

    /// A server that hears none of its partners is likely cut off, and its clients are waiting to be told.
    fn suspect_all_if_alone(&mut self) {
        let is_silent =
            |id| self.peers.get(id).is_none_or(|it| it.detector.liveness() != Liveness::Heard);
        if !self.fallen_silent.is_empty() && self.partners.iter().all(is_silent) {
            Vec::from_iter(self.peers.keys().copied()).into_iter().for_each(|it| self.suspect(it));
        }
    }

    fn suspect(&mut self, server: ServerId) {
        if let Some(peer) = self.peers.get_mut(&server)
            && peer.detector.suspect(self.now.attentive)
        {
            peer.ask();
            self.owed_an_envelope.insert(server);
        }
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

    /// A relay's word that it reaches a peer may be seconds old. So one that brings no answer makes way.
    fn try_next_relay(&mut self, to: ServerId) {
        if let Some(peer) = self.peers.get(&to)
            && peer.detector.overdue(self.now.attentive)
                > timing::LEADER_SILENCE + peer.round_trip.allowance()
            && let Some(relay) = self.path(to, peer).filter(|&relay| relay != to)
        {
            self.peers.get_mut(&to).expect("it is a peer").first_relay =
                ServerId(relay.0.wrapping_add(1));
        }
    }

    fn post_express_copy(&mut self, to: ServerId, envelope: &Envelope<M>) {
        if !self.congested.contains(&to) {
            return;
        }
        let messages = Vec::from_iter(envelope.messages.iter().filter(|it| it.is_urgent()));
        let peer = self.peers.get_mut(&to).expect("it is sent an envelope");
        if peer.take_turn_for_express(self.now.attentive)
            || !messages.is_empty()
            || envelope.beat.is_some()
        {
            let Envelope { header, number, .. } = *envelope;
            let copy = Envelope { header, number, beat: envelope.beat.clone(), messages };
            let bytes =
                postcard::to_stdvec(&Packet::Express(copy)).expect("a packet is plain data");
            self.express_packets.push_back((to, bytes.into()));
        }
    }

    fn post(&mut self, to: ServerId, packet: &Packet<M>) {
        let bytes = packet.encode();
        if let Some(link) = self.peers.get_mut(&to) {
            link.round_trip.note_bytes(bytes.len());
        }
        self.packets.push_back((to, bytes));
    }

    /// The first hop toward the `peer` called `to`.
    fn path(&self, to: ServerId, peer: &Peer<M>) -> Option<ServerId> {
        if peer.is_well_linked() {
            Some(to)
        } else {
            self.relay(to).or(peer.is_linked().then_some(to))
        }
    }

    /// A third server that reaches the peer `to`. Each peer's search starts elsewhere, which spreads relaying around.
    fn relay(&self, to: ServerId) -> Option<ServerId> {
        let first = self.peers[&to].first_relay;
        let mut hops = self.peers.range(first..).chain(self.peers.range(..first));
        let leads_there = |hop: &Peer<M>| hop.is_well_linked() && !hop.beat.cut_from.contains(to);
        hops.find(|(id, hop)| **id != to && leads_there(hop)).map(|(hop, _)| *hop)
    }
}
