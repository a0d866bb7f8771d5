//! Packets to and from other servers. Any of them may be lost.
//!
//! A server dials a peer when it has something to say and no link. It reads from every link, and
//! sends on the newest, so a link that the other end has given up is simply overtaken. Two servers that
//! dial each other at once may disagree on which is newest. The one with the higher id then follows the
//! other, since TCP's acknowledgements can ride only on data of the same connection. `gate.rs` says who gets a link.

mod address;
#[cfg(test)]
mod fuzz;
mod gate;
mod greeting;
mod handshake;
mod inlet;
mod link;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind::ConnectionRefused},
    mem,
    net::{SocketAddr, TcpListener},
    sync::{Arc, Mutex, mpsc::sync_channel},
    time::Duration,
};

use bytes::Bytes;
use meridian_node::LinkEvent;
use meridian_placement::{Halt, Identity, Map};
use meridian_socket::{Authority, Buffer, ClientTls, Ended, ServerTls, TlsChannel};
use meridian_world::{HashMap, Moment, ServerId, Workers, limits};
use mio::{Registry, Token, event::Event, net::TcpStream};
use slab::Slab;

pub use self::greeting::{FORMAT as LINK_FORMAT, Greeting};
use self::{
    address::Address,
    gate::Gate,
    greeting::{Control, Mismatch},
    inlet::{Inlet, Lane},
    link::{Batch, Link, MAX_PACKET_BYTES, Stage},
};
use crate::{forks::ForkNotice, listener::Listener, open_files::OpenFiles};

const LISTENER: Token = Token(usize::MAX);
/// So are those that have waited this long for a link.
const MAX_WAIT: Duration = Duration::from_secs(1);
const FIRST_REDIAL: Duration = Duration::from_millis(25);
/// The longest that a healed partition goes unnoticed.
const SLOWEST_REDIAL: Duration = Duration::from_millis(250);
/// A peer that is turned away needs an operator, or a newer map at one end.
const REDIAL_AFTER_REFUSAL: Duration = Duration::from_secs(1);
const OPENING_TIME: Duration = Duration::from_secs(5);
/// Servers that are short of CPU and begin hundreds of handshakes at once finish none in time, and so begin them
/// all again, for ever. One that is older than [`MAX_WAIT`] isn't counted, since its peer may be frozen.
const MAX_HANDSHAKES: usize = 16;
const SWEEP_PERIOD: Duration = Duration::from_millis(250);
/// What a connection gets to prove who it is, while others wait for its place.
const CROWDED_OPENING_TIME: Duration = Duration::from_millis(250);
const MAX_QUEUED_HANDOVERS: usize = 1024;
const MAX_LINKS_A_PEER: usize = 2;
/// A link counts as congested for a while after it is given so much at once, or has a backlog.
/// The kernels at its ends may hold megabytes, and there is no telling how fast those go.
const BURST_BYTES: usize = 128 << 10;
const CONGESTED_FOR: Duration = Duration::from_secs(3);
/// A front owes each link one read for so much time away, which is 64 MB a second. A fixed number for each
/// step would leave a late front ever further behind its frames (journal/full-size.md).
const TIME_A_READ: Duration = Duration::from_millis(2);
const MOST_READS: u32 = 128;
/// A host stops far sooner, so that a snapshot delays no heartbeat.
const MOST_HOST_READS: u32 = 16;

pub struct Peers {
    registry: Registry,
    inlet: Inlet,
    tls: (ServerTls, ClientTls),
    gate: Gate,
    /// The last peer of a later recovery that any lane has found. The hosts' lane acts for all.
    later_peer: Arc<Mutex<Option<Greeting>>>,
    routes: BTreeMap<ServerId, String>,
    peers: HashMap<ServerId, Peer>,
    links: Slab<Link>,
    /// How many accepted links may have yet to say who they are.
    max_strangers: usize,
    /// Links with bytes to read.
    unread: Vec<usize>,
    read_at: Moment,
    /// Peers with packets to send.
    unsent: Vec<ServerId>,
    /// Peers whose links didn't take all that they were last given. Only those can be [lagging](Self::lagging).
    backed_up: BTreeSet<ServerId>,
    buffer: Buffer,
    next_sweep: Moment,
    /// A server that has dialled this one and isn't in its map, with the revision of its own.
    unlisted: Option<(ServerId, u64)>,
    forks: Vec<(ServerId, ForkNotice)>,
    /// Only the hosts' lane has any.
    events: Vec<LinkEvent>,
}

#[derive(Default)]
struct Peer {
    address: Address,
    /// Its open links. The last is the one to send on.
    links: Vec<usize>,
    batch: Batch,
    batch_began: Moment,
    congested_until: Moment,
    next_dial: Moment,
    redial: Duration,
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Ended(#[from] Ended),
    #[error(transparent)]
    Mismatch(#[from] Mismatch),
}

impl Peers {
    pub fn new(
        greeting: Greeting,
        secret: &[u8; 32],
        listener: TcpListener,
        routes: BTreeMap<ServerId, String>,
        map: &Map,
        registry: &Registry,
    ) -> anyhow::Result<Self> {
        let inlet = Inlet::Listener(Listener::new(listener, registry, LISTENER)?, Vec::new());
        let tls = Authority::derive(secret, "peers")?.mutual()?;
        Ok(Self::with(inlet, (tls, greeting), routes, map, registry)?)
    }

    /// The links between this server's front and the others', which `registry` is to watch.
    pub fn open_front_lane(&mut self, map: &Map, registry: &Registry) -> io::Result<Self> {
        self.open_lane(Lane::Fronts, map, registry)
    }

    /// The links on which small packets pass whatever is waiting on these.
    pub fn open_express_lane(&mut self, map: &Map, registry: &Registry) -> io::Result<Self> {
        self.open_lane(Lane::Express, map, registry)
    }

    fn open_lane(&mut self, lane: Lane, map: &Map, registry: &Registry) -> io::Result<Self> {
        let (way, handed) = sync_channel(MAX_QUEUED_HANDOVERS);
        if let Inlet::Listener(_, ways) = &mut self.inlet {
            ways.push((lane, way));
        }
        let credentials = (self.tls.clone(), Greeting { lane, ..self.gate.own().clone() });
        let lane =
            Self::with(Inlet::Handed(handed), credentials, self.routes.clone(), map, registry)?;
        Ok(Self { later_peer: self.later_peer.clone(), ..lane })
    }

    fn with(
        inlet: Inlet,
        (tls, greeting): ((ServerTls, ClientTls), Greeting),
        routes: BTreeMap<ServerId, String>,
        map: &Map,
        registry: &Registry,
    ) -> io::Result<Self> {
        let mut peers = Self {
            registry: registry.try_clone()?,
            inlet,
            tls,
            gate: Gate::new(greeting),
            later_peer: Arc::default(),
            routes,
            peers: HashMap::default(),
            links: Slab::new(),
            max_strangers: OpenFiles::of_this_process().for_strangers(),
            unread: Vec::new(),
            read_at: Moment(0),
            unsent: Vec::new(),
            backed_up: BTreeSet::new(),
            buffer: Buffer::default(),
            next_sweep: Moment(0),
            unlisted: None,
            forks: Vec::new(),
            events: Vec::new(),
        };
        peers.handle_map(map);
        Ok(peers)
    }

    /// Addresses are never forgotten: a server that has left the map may still hold a replica.
    pub fn handle_map(&mut self, map: &Map) {
        for (&id, member) in &map.members {
            let address = self.routes.get(&id).unwrap_or(&member.peer_address);
            if self.peers.entry(id).or_default().address.set(address) {
                self.dial_afresh(id);
            }
        }
        if self.gate.handle_map(map) {
            let update =
                Control::Update(map.history.identity(), map.history.last_recovery(), map.contact);
            for (_, link) in &mut self.links {
                link.at_odds_since = None;
                link.send_control(&update);
            }
            self.peers.values_mut().for_each(|peer| peer.next_dial = Moment(0));
        }
        self.next_sweep = Moment(0);
    }

    /// Why this server must halt, by what its peers have said.
    pub fn poll_halt(&mut self, now: Moment) -> Option<Halt> {
        if let Some(theirs) = self.later_peer.lock().expect("no holder panics").take() {
            self.gate.compare_recoveries(now, &theirs);
        }
        self.gate.poll_halt(now)
    }

    pub fn unlisted_recovery(&self) -> Option<(ServerId, Identity)> {
        self.gate.unlisted_recovery()
    }

    /// Whether it will halt unless its directory speaks first. Its host must say nothing meanwhile.
    pub fn is_in_doubt(&self) -> bool {
        self.gate.is_in_doubt()
    }

    /// A sign that the map in this server's data folder is an old one: a caller that it lacks, and
    /// the revision of that one's map.
    pub fn poll_unlisted(&mut self) -> Option<(ServerId, u64)> {
        self.unlisted.take()
    }

    /// The notice may be lost, but then the fork is found again.
    pub fn tell_of_fork(&mut self, to: ServerId, notice: ForkNotice) {
        if let Some(&key) = self.peers.get(&to).and_then(|peer| peer.links.last()) {
            self.links[key].send_control(&Control::Fork(notice));
        }
    }

    /// What a peer has told of a fork.
    pub fn poll_fork(&mut self) -> Option<(ServerId, ForkNotice)> {
        self.forks.pop()
    }

    pub fn take_events(&mut self) -> Vec<LinkEvent> {
        mem::take(&mut self.events)
    }

    /// Takes an event, which need not be of a link.
    pub fn handle_event(&mut self, event: &Event) {
        if let (LISTENER, Inlet::Listener(listener, _)) = (event.token(), &mut self.inlet) {
            listener.handle_event();
        } else if let Some(key) = event.token().0.checked_sub(self.gate.own().lane.first_token())
            && let Some(link) = self.links.get_mut(key)
        {
            link.stream.handle_event(event);
            link.is_connected = true;
            self.unread.push(key);
        }
    }

    /// Whether [`Self::receive`] has more to do without any further event.
    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Reads from each link that has something. A thread that has been away for long has more to catch up on. Otherwise a
    /// busy host's work would queue in its sockets, and pass for a slow network.
    pub fn receive(&mut self, now: Moment, mut deliver: impl FnMut(ServerId, Bytes)) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_PERIOD;
            self.sweep(now);
        }
        while let Some(taken) = self.take_link(now) {
            if let Err(error) = taken {
                tracing::debug!(%error, "a peer's connection could not be taken");
            }
        }
        let owed = (now - mem::replace(&mut self.read_at, now)).div_duration_f32(TIME_A_READ);
        let most = if self.gate.own().lane == Lane::Fronts { MOST_READS } else { MOST_HOST_READS };
        for _ in 0..(owed as u32).clamp(1, most) {
            self.read_each(now, &mut deliver);
        }
    }

    fn read_each(&mut self, now: Moment, deliver: &mut impl FnMut(ServerId, Bytes)) {
        let mut unread = mem::take(&mut self.unread);
        unread.sort_unstable();
        unread.dedup();
        for key in unread {
            if let Err(failure) = self.read(now, key, deliver) {
                self.report(now, key, &failure);
                let Link { stage, has_spoken, dialled_at, .. } = self.links[key];
                self.remove(key);
                if self.gate.own().lane == Lane::Hosts {
                    self.look_for_death(now, stage, dialled_at.filter(|_| !has_spoken));
                }
            }
        }
    }

    /// A process that dies closes its links, and refuses the next. Behind a proxy, that refusal is a
    /// connection which ends before its first byte.
    fn look_for_death(&mut self, now: Moment, ended: Stage, refused_at: Option<SocketAddr>) {
        let is_unlinked = |id| self.peers.get(&id).is_some_and(|peer| peer.links.is_empty());
        let refuser = match ended {
            Stage::Open(id) if is_unlinked(id) => {
                self.peers.entry(id).or_default().address.rewind();
                self.dial(now, id).is_err_and(|it| it.kind() == ConnectionRefused).then_some(id)
            }
            Stage::Opening { dialled: Some(id), .. } if is_unlinked(id) => {
                refused_at.is_some_and(|it| self.peers[&id].address.is_the_peers(it)).then_some(id)
            }
            _ => None,
        };
        self.events.extend(refuser.map(LinkEvent::Refused));
    }

    /// Writes a small packet without a flush, if the peer has a link with room for it.
    pub fn send_at_once(&mut self, to: ServerId, packet: Bytes) {
        let key = self.peers.get(&to).and_then(|peer| peer.links.last());
        if let Some(link) = key.map(|&key| &mut self.links[key])
            && link.stream.backlog_bytes() == 0
        {
            let mut batch = Batch::default();
            batch.push(packet);
            link.stream.send(&batch.parts());
        }
    }

    /// Adds a packet to the peer's batch, or drops it if the peer is far behind.
    pub fn send(&mut self, now: Moment, to: ServerId, packet: Bytes) {
        let Some(peer) = self.peers.get_mut(&to) else { return };
        let backlog = peer.links.last().map_or(0, |&key| self.links[key].stream.backlog_bytes());
        if backlog > 0 || peer.batch.size_bytes() + packet.len() >= BURST_BYTES {
            peer.congested_until = now + CONGESTED_FOR;
        }
        if backlog + peer.batch.size_bytes() > limits::MAX_PEER_BACKLOG_BYTES
            || packet.len() > MAX_PACKET_BYTES
        {
            return;
        }
        if peer.batch.size_bytes() == 0 {
            peer.batch_began = now;
            self.unsent.push(to);
        }
        peer.batch.push(packet);
    }

    /// The peers to which a packet may take long, behind all that was sent before it.
    pub fn congested(&self, now: Moment) -> Vec<ServerId> {
        self.peers
            .iter()
            .filter(|(_, peer)| now < peer.congested_until)
            .map(|(&id, _)| id)
            .collect()
    }

    /// The peers for which so much is waiting that packets may soon be dropped.
    pub fn lagging(&self) -> impl Iterator<Item = ServerId> {
        let lags = |id: &ServerId| self.backlog_bytes(*id) > limits::LAGGING_PEER_BYTES;
        self.backed_up.iter().copied().filter(lags)
    }

    fn backlog_bytes(&self, id: ServerId) -> usize {
        self.peers[&id].links.last().map_or(0, |&key| self.links[key].stream.backlog_bytes())
    }

    /// Writes each peer's batch with one system call, and dials those that have no link.
    pub fn flush(&mut self, now: Moment, workers: &impl Workers) {
        let (mut batches, mut undialled) = (Vec::new(), Vec::new());
        for id in mem::take(&mut self.unsent) {
            let peer = self.peers.get_mut(&id).expect("peers are never forgotten");
            if let Some(&key) = peer.links.last() {
                batches.push((key, mem::take(&mut peer.batch)));
                self.backed_up.insert(id);
            } else if now - peer.batch_began > MAX_WAIT {
                peer.batch = Batch::default();
            } else {
                self.unsent.push(id);
                undialled.extend((now >= peer.next_dial).then_some(id));
            }
        }
        if !undialled.is_empty() {
            self.dial_some(now, undialled);
        }
        self.write(batches, workers);
        let mut backed_up = mem::take(&mut self.backed_up);
        backed_up.retain(|&id| self.backlog_bytes(id) > 0);
        self.backed_up = backed_up;
    }

    /// Writes each batch to the link with its key.
    fn write(&mut self, batches: Vec<(usize, Batch)>, workers: &impl Workers) {
        let size_bytes = batches.iter().map(|(_, batch)| batch.size_bytes()).sum::<usize>();
        if size_bytes < BURST_BYTES || workers.count() == 1 {
            // Lending the links to other threads takes a pass over all of them, and a large cluster has hundreds.
            return batches.iter().for_each(|(key, it)| self.links[*key].stream.send(&it.parts()));
        }
        // A crowd's first frames are megabytes in each step, and all of it has to be encrypted.
        let (links, mut batches) = (self.links.iter_mut(), BTreeMap::from_iter(batches));
        let mut sends =
            Vec::from_iter(links.filter_map(|(key, link)| Some((link, batches.remove(&key)?))));
        workers.share(
            &mut sends,
            &mut vec![(); workers.count()],
            |_| 1,
            |(), sends| {
                sends.iter_mut().for_each(|(link, batch)| link.stream.send(&batch.parts()));
            },
        );
    }

    /// Dials as many of these peers as there is room for. Those that have waited longest come first.
    fn dial_some(&mut self, now: Moment, mut ids: Vec<ServerId>) {
        let is_under_way = |link: &Link| match link.stage {
            Stage::Opening { dialled: Some(_), deadline } => {
                link.is_connected && deadline - now > OPENING_TIME - MAX_WAIT
            }
            _ => false,
        };
        let under_way = self.links.iter().filter(|(_, link)| is_under_way(link)).count();
        // Two servers come to each other at the same turn, so no server is dialled by all at once.
        let me = self.gate.own().from;
        ids.sort_by_cached_key(|id| (self.peers[id].next_dial, id.0 ^ me.0));
        for id in ids.into_iter().take(MAX_HANDSHAKES.saturating_sub(under_way)) {
            if let Err(error) = self.dial(now, id) {
                tracing::debug!(peer = %id, %error, "a peer could not be dialled");
            }
        }
    }

    /// Takes the next link that another server has dialled, if there is one.
    fn take_link(&mut self, now: Moment) -> Option<io::Result<()>> {
        // In a large cluster, looking for room takes a pass over hundreds of links.
        let is_called = matches!(&self.inlet, Inlet::Listener(it, _) if !it.is_drained());
        let has_room = is_called && self.make_room(now);
        match &mut self.inlet {
            Inlet::Listener(..) if !has_room => None,
            Inlet::Listener(listener, _) => listener.accept().map(|tcp| self.accept(now, tcp)),
            Inlet::Handed(from_host) => from_host
                .try_recv()
                .ok()
                .map(|(link, id)| self.insert(*link).map(|key| self.open(key, id))),
        }
    }

    /// Whether another connection can be accepted. If the oldest stranger never had to go, idle
    /// connections could keep real peers out. Newcomers wait in the kernel meanwhile.
    fn make_room(&mut self, now: Moment) -> bool {
        if self.links.len() < self.max_strangers {
            return true;
        }
        let strangers = self.links.iter().filter_map(|(key, link)| match link.stage {
            Stage::Opening { dialled: None, deadline } => Some((deadline, key)),
            _ => None,
        });
        let strangers = Vec::from_iter(strangers);
        match strangers.iter().min().filter(|_| strangers.len() >= self.max_strangers) {
            None => true,
            Some(&(deadline, _)) if deadline - now > OPENING_TIME - CROWDED_OPENING_TIME => false,
            Some(&(_, oldest)) => self.links.try_remove(oldest).is_some(),
        }
    }

    fn accept(&mut self, now: Moment, tcp: TcpStream) -> io::Result<()> {
        let stage = Stage::Opening { dialled: None, deadline: now + OPENING_TIME };
        let link =
            Link::new(tcp, TlsChannel::accept(&self.tls.0)?, stage, &self.gate.own().encode())?;
        self.insert(link).map(drop)
    }

    fn dial(&mut self, now: Moment, id: ServerId) -> io::Result<()> {
        let peer = self.peers.entry(id).or_default();
        peer.redial = (peer.redial * 2).clamp(FIRST_REDIAL, SLOWEST_REDIAL);
        peer.next_dial = now + peer.redial;
        // A dial that nothing has answered may be lost in a partition, so it is overtaken, and left
        // to run in case the way is merely long. One that got through only waits on a busy peer.
        if self.links.iter().any(|(_, link)| link.is_dial_to(id) && link.is_connected) {
            return Ok(());
        }
        let stage = Stage::Opening { dialled: Some(id), deadline: now + OPENING_TIME };
        self.connect(id, stage, self.gate.own().lane)
    }

    fn connect(&mut self, id: ServerId, stage: Stage, lane: Lane) -> io::Result<()> {
        let address = self.peers.get_mut(&id).and_then(|peer| peer.address.next());
        let tcp = TcpStream::connect(address.ok_or(io::ErrorKind::AddrNotAvailable)?)?;
        let tls = TlsChannel::connect(&self.tls.1, Authority::MEMBER)?;
        let greeting = Greeting { lane, ..self.gate.own().clone() };
        let mut link = Link::new(tcp, tls, stage, &greeting.encode())?;
        link.dialled_at = address;
        self.insert(link).map(drop)
    }

    fn insert(&mut self, mut link: Link) -> io::Result<usize> {
        link.stream.register(
            &self.registry,
            Token(self.gate.own().lane.first_token() + self.links.vacant_key()),
        )?;
        Ok(self.links.insert(link))
    }

    fn read(
        &mut self,
        now: Moment,
        key: usize,
        deliver: &mut impl FnMut(ServerId, Bytes),
    ) -> Result<(), Failure> {
        let Some(link) = self.links.get_mut(key).filter(|link| link.stream.is_readable()) else {
            return Ok(());
        };
        let packets = link.receive(now, &mut self.buffer)?;
        if link.stream.is_readable() {
            self.unread.push(key);
        }
        if let Stage::Open(id) = link.stage {
            let Greeting { from: me, lane, .. } = *self.gate.own();
            if packets.is_empty() && link.has_more_of_a_packet && lane == Lane::Hosts {
                self.events.push(LinkEvent::Receiving(id));
            }
            if id < me && !packets.is_empty() {
                self.peers.entry(id).or_default().links.sort_by_key(|&it| it == key);
            }
        }
        for packet in packets {
            let Some(link) = self.links.get_mut(key) else { break };
            match link.stage {
                _ if mem::take(&mut link.expects_control) => {
                    self.take_control(now, key, &packet)?
                }
                _ if packet.is_empty() => link.expects_control = true,
                Stage::Open(id) => deliver(id, packet),
                _ => self.take_greeting(now, key, &packet)?,
            }
        }
        Ok(())
    }

    /// Gives up on whoever was at the peer's old address. A process that hangs there takes a dial,
    /// and never answers it.
    fn dial_afresh(&mut self, id: ServerId) {
        self.links.retain(|_, link| !link.is_dial_to(id) && !link.is_probe_of(id));
        let peer = self.peers.entry(id).or_default();
        (peer.next_dial, peer.redial) = (Moment(0), Duration::ZERO);
    }

    fn remove(&mut self, key: usize) {
        if let Stage::Open(id) = self.links.remove(key).stage {
            self.peers.entry(id).or_default().links.retain(|&other| other != key);
        }
    }

    /// Only the end that dialled warns of a refusal, so that a stranger can't fill the log.
    fn report(&mut self, now: Moment, key: usize, failure: &Failure) {
        match (self.links[key].stage, failure) {
            (Stage::Open(id), _) => tracing::info!(peer = %id, %failure, "a link ended"),
            (
                Stage::Opening { dialled: Some(id), .. },
                Failure::Mismatch(_) | Failure::Ended(Ended::Tls(_)),
            ) => {
                tracing::warn!(peer = %id, %failure, "no link with a peer: is it of this cluster, with its secret?");
                self.peers.entry(id).or_default().next_dial = now + REDIAL_AFTER_REFUSAL;
            }
            _ => tracing::debug!(%failure, "a link failed to open"),
        }
    }
}
