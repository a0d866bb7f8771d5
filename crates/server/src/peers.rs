//! Packets to and from other servers. Any of them may be lost.
//!
//! A server dials a peer when it has something to say and no link. It reads from every link, and
//! sends on the newest. So two servers that dial each other at once need no tie-break, and a link
//! that the other end has given up is simply overtaken.

mod address;
#[cfg(test)]
mod fuzz;
mod greeting;
mod inlet;
mod link;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    io, mem,
    net::TcpListener,
    sync::{Arc, mpsc::sync_channel},
    time::Duration,
};

use bytes::Bytes;
use meridian_placement::{Comparison, DataFolder, History, Map};
use meridian_socket::{Authority, Buffer, ClientTls, Ended, ServerTls};
use meridian_world::{HashMap, Moment, ServerId, Workers, limits};
use mio::{Registry, Token, event::Event, net::TcpStream};
use slab::Slab;

use self::{
    address::Address,
    greeting::{Greeting, Mismatch},
    inlet::{Inlet, Lane},
    link::{Batch, Link, MAX_PACKET_BYTES, Stage},
};
use crate::{HistoryKeeper, history_keeper::NoKeeper, listener::Listener, open_files::OpenFiles};

const LISTENER: Token = Token(usize::MAX);
/// So are those that have waited this long for a link.
const MAX_WAIT: Duration = Duration::from_secs(1);
const FIRST_REDIAL: Duration = Duration::from_millis(25);
/// The longest that a healed partition goes unnoticed.
const SLOWEST_REDIAL: Duration = Duration::from_millis(250);
/// A peer that is turned away needs an operator, so there is no hurry.
const REDIAL_AFTER_REFUSAL: Duration = Duration::from_secs(3);
const OPENING_TIME: Duration = Duration::from_secs(5);
const SWEEP_PERIOD: Duration = Duration::from_millis(250);
/// What a connection gets to prove who it is, while others wait for its place.
const CROWDED_OPENING_TIME: Duration = Duration::from_millis(250);
const MAX_QUEUED_HANDOVERS: usize = 1024;
const MAX_LINKS_A_PEER: usize = 2;
/// A link counts as congested for a while after it is given so much at once, or has a backlog.
/// The kernels at its ends may hold megabytes, and there is no telling how fast those go.
const BURST_BYTES: usize = 128 << 10;
const CONGESTED_FOR: Duration = Duration::from_secs(3);

pub struct Peers {
    registry: Registry,
    inlet: Inlet,
    tls: (ServerTls, ClientTls),
    greeting: Greeting,
    routes: BTreeMap<ServerId, String>,
    peers: HashMap<ServerId, Peer>,
    links: Slab<Link>,
    /// How many accepted links may have yet to say who they are.
    max_strangers: usize,
    /// Links with bytes to read.
    unread: Vec<usize>,
    /// Peers with packets to send.
    unsent: Vec<ServerId>,
    buffer: Buffer,
    next_sweep: Moment,
    map_revision: u64,
    is_replaced: bool,
    keeper: Arc<dyn HistoryKeeper>,
    /// The history, if a peer has told of something in it that this server had not heard of.
    news: Option<History>,
    /// A peer's history that the keeper disproves, or that contradicts this server's and doesn't give way.
    rival: Option<History>,
}

#[derive(Default)]
struct Peer {
    address: Address,
    /// The last data folder to have been given its name, by the map or by its own word.
    folder: Option<DataFolder>,
    /// Whether it is in this server's failure domain.
    is_neighbour: bool,
    /// Its open links, oldest first.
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
        me: ServerId,
        secret: &[u8; 32],
        listener: TcpListener,
        routes: BTreeMap<ServerId, String>,
        map: &Map,
        registry: &Registry,
    ) -> anyhow::Result<Self> {
        let inlet = Inlet::Listener(Listener::new(listener, registry, LISTENER)?, Vec::new());
        let greeting = Greeting {
            cluster: map.cluster,
            world: map.world.clone(),
            from: me,
            lane: Lane::Hosts,
            folders: BTreeMap::new(),
            history: History::default(),
            offered: None,
        };
        let tls = Authority::derive(secret, "peers")?.mutual()?;
        Ok(Self::with(inlet, (tls, greeting), routes, map, registry)?)
    }

    /// Sets whom to ask about a peer's forced recoveries, also for the lanes that are opened later.
    pub fn set_keeper(&mut self, keeper: Arc<dyn HistoryKeeper>) {
        self.keeper = keeper;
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
        let credentials = (self.tls.clone(), Greeting { lane, ..self.greeting.clone() });
        let peers =
            Self::with(Inlet::Handed(handed), credentials, self.routes.clone(), map, registry)?;
        Ok(Self { keeper: self.keeper.clone(), ..peers })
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
            greeting,
            routes,
            peers: HashMap::default(),
            links: Slab::new(),
            max_strangers: OpenFiles::of_this_process().for_strangers(),
            unread: Vec::new(),
            unsent: Vec::new(),
            buffer: Buffer::default(),
            next_sweep: Moment(0),
            map_revision: 0,
            is_replaced: false,
            keeper: Arc::new(NoKeeper),
            news: None,
            rival: None,
        };
        peers.handle_map(map);
        Ok(peers)
    }

    /// Addresses are never forgotten: a server that has left the map may still hold a replica.
    pub fn handle_map(&mut self, map: &Map) {
        let own_domain = map.members.get(&self.greeting.from).map(|me| &me.domain);
        for (&id, member) in &map.members {
            self.peers.entry(id).or_default().is_neighbour = Some(&member.domain) == own_domain;
            let address = self.routes.get(&id).unwrap_or(&member.peer_address);
            if self.peers.entry(id).or_default().address.set(address) {
                self.dial_afresh(id);
            }
        }
        self.greeting.folders.clone_from(&map.folders);
        self.map_revision = map.revision;
        for (&id, &folder) in &map.folders {
            let known = self.peers.get(&id).and_then(|peer| peer.folder);
            if known.is_none_or(|known| known.since <= map.revision.max(folder.since)) {
                self.set_folder(id, folder);
                if known.is_some_and(|known| known.id != folder.id) {
                    self.dial_afresh(id);
                }
            }
        }
        match map.history.compare(&self.greeting.history) {
            Comparison::Longer => {
                self.spread_history(map.history.merged_with(&self.greeting.history))
            }
            Comparison::Overruling | Comparison::Disputed => {
                self.spread_history(map.history.clone())
            }
            Comparison::NothingNew | Comparison::Overruled => {}
        }
    }

    /// All that this server has heard of the world's history, and can agree with.
    pub fn history(&self) -> &History {
        &self.greeting.history
    }

    /// The same, with what this server has offered.
    pub fn offered_history(&self) -> &History {
        self.greeting.offered.as_ref().unwrap_or(&self.greeting.history)
    }

    /// Whether it has offered something that no peer has taken yet.
    pub fn is_offering(&self) -> bool {
        self.greeting.offered.is_some()
    }

    /// A peer's history, if it is longer than this server's, or contradicts it and doesn't give way.
    pub fn poll_history(&mut self) -> Option<History> {
        self.news.take().or_else(|| self.rival.take())
    }

    /// Whether a peer has said that this server's name has passed to another data folder.
    pub fn is_replaced(&self) -> bool {
        self.is_replaced
    }

    /// Takes an event, which need not be of a link.
    pub fn handle_event(&mut self, event: &Event) {
        if let (LISTENER, Inlet::Listener(listener, _)) = (event.token(), &mut self.inlet) {
            listener.handle_event();
        } else if let Some(key) = event.token().0.checked_sub(self.greeting.lane.first_token())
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

    /// Reads once from each link that has something, so that a snapshot delays no heartbeat.
    pub fn receive(&mut self, now: Moment, mut deliver: impl FnMut(ServerId, Bytes)) {
        while let Some(taken) = self.take_link(now, &mut deliver) {
            if let Err(error) = taken {
                tracing::debug!(%error, "a peer's connection could not be taken");
            }
        }
        let mut unread = mem::take(&mut self.unread);
        unread.sort_unstable();
        unread.dedup();
        for key in unread {
            if let Err(failure) = self.read(key, &mut deliver) {
                self.report(now, key, &failure);
                self.remove(key);
            }
        }
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_PERIOD;
            self.links.retain(
                |_, link| !matches!(link.stage, Stage::Opening { deadline, .. } if deadline < now),
            );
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

    /// Writes each peer's batch with one system call, and dials those that have no link.
    pub fn flush(&mut self, now: Moment, workers: &impl Workers) {
        let mut batches = BTreeMap::new();
        for id in mem::take(&mut self.unsent) {
            let peer = self.peers.get_mut(&id).expect("peers are never forgotten");
            if let Some(&key) = peer.links.last() {
                batches.insert(key, mem::take(&mut peer.batch));
            } else if now - peer.batch_began > MAX_WAIT {
                peer.batch = Batch::default();
            } else {
                self.unsent.push(id);
                if now >= peer.next_dial
                    && let Err(error) = self.dial(now, id)
                {
                    tracing::debug!(peer = %id, %error, "a peer could not be dialled");
                }
            }
        }
        if batches.is_empty() {
            return;
        }
        // A crowd's first frames are megabytes in each step, and all of it has to be encrypted.
        let links = self.links.iter_mut();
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

    /// Takes the next link that another server has dialled, if there is one.
    fn take_link(
        &mut self,
        now: Moment,
        deliver: &mut impl FnMut(ServerId, Bytes),
    ) -> Option<io::Result<()>> {
        let has_room = self.make_room(now);
        match &mut self.inlet {
            Inlet::Listener(..) if !has_room => None,
            Inlet::Listener(listener, _) => listener.accept().map(|tcp| self.accept(now, tcp)),
            Inlet::Handed(from_host) => from_host.try_recv().ok().map(|(link, id, packets)| {
                packets.into_iter().for_each(|packet| deliver(id, packet));
                self.insert(link).map(|key| self.open(key, id))
            }),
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
        self.add(now, tcp, self.tls.0.accept()?.into(), None)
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
        let address = peer.address.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let tls = self.tls.1.connect(Authority::MEMBER)?;
        self.add(now, TcpStream::connect(address)?, tls.into(), Some(id))
    }

    fn add(
        &mut self,
        now: Moment,
        tcp: TcpStream,
        tls: rustls::Connection,
        dialled: Option<ServerId>,
    ) -> io::Result<()> {
        let stage = Stage::Opening { dialled, deadline: now + OPENING_TIME };
        self.insert(Link::new(tcp, tls, stage, &self.greeting.encode())?).map(drop)
    }

    fn insert(&mut self, mut link: Link) -> io::Result<usize> {
        link.stream.register(
            &self.registry,
            Token(self.greeting.lane.first_token() + self.links.vacant_key()),
        )?;
        Ok(self.links.insert(link))
    }

    /// Gives a link to its lane. If that is too far behind to take it, the peer dials again.
    fn hand_over(&mut self, key: usize, id: ServerId, lane: Lane, packets: Vec<Bytes>) {
        let mut link = self.links.remove(key);
        if let (Ok(()), Inlet::Listener(_, ways)) =
            (link.stream.deregister(&self.registry), &self.inlet)
            && let Some((_, way)) = ways.iter().find(|(to, _)| *to == lane)
        {
            _ = way.try_send((link, id, packets));
        }
    }

    fn read(
        &mut self,
        key: usize,
        deliver: &mut impl FnMut(ServerId, Bytes),
    ) -> Result<(), Failure> {
        let Some(link) = self.links.get_mut(key).filter(|link| link.stream.is_readable()) else {
            return Ok(());
        };
        let mut packets = link.receive(&mut self.buffer)?.into_iter();
        if link.stream.is_readable() {
            self.unread.push(key);
        }
        while let Some(packet) = packets.next() {
            let link = &mut self.links[key];
            match link.stage {
                Stage::Open(id) if mem::take(&mut link.expects_greeting) => {
                    self.take_greeting(key, &packet, Some(id))?;
                }
                Stage::Open(_) if packet.is_empty() => link.expects_greeting = true,
                Stage::Open(id) => deliver(id, packet),
                Stage::Opening { dialled, .. } => {
                    match self.take_greeting(key, &packet, dialled)? {
                        (id, lane) if dialled.is_none() && lane != Lane::Hosts => {
                            self.hand_over(key, id, lane, packets.collect());
                            break;
                        }
                        (id, _) => self.open(key, id),
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns who the peer is and its lane, unless something old is speaking.
    fn take_greeting(
        &mut self,
        key: usize,
        packet: &[u8],
        expected: Option<ServerId>,
    ) -> Result<(ServerId, Lane), Mismatch> {
        let Greeting { from, lane, folders, history, offered, .. } =
            self.greeting.check(packet, expected)?;
        let me = &self.greeting.from;
        if let (Some(own), Some(listed)) = (self.greeting.folders.get(me), folders.get(me))
            && own.id != listed.id
            && own.since < listed.since
        {
            // It may have been replaced only in another past, such as a test of a backup.
            self.is_replaced |=
                !history.contradicts(&self.greeting.history) && !self.keeper.disproves(&history);
        }
        let folder = folders.get(&from).copied();
        let known = self.peers.get(&from).and_then(|peer| peer.folder);
        // This server's map may be the old one, so a folder that is too new for it is believed.
        if let (Some(folder), Some(known)) = (folder, known)
            && folder.id != known.id
            && folder.since <= known.since.max(self.map_revision)
        {
            return Err(Mismatch::Replaced);
        }
        // A change that is only proposed sets no servers against each other. If a recovery has
        // passed it over, it will get no vote here. And neighbours may be cut off together, but
        // can commit nothing by themselves.
        let is_welcome = |offered: &History| {
            [lane, self.greeting.lane] == [Lane::Hosts; 2]
                && self.peers.get(&from).is_none_or(|peer| !peer.is_neighbour)
                && !offered.contradicts(&self.greeting.history)
        };
        let history = offered.filter(is_welcome).unwrap_or(history);
        match history.compare(&self.greeting.history) {
            Comparison::NothingNew => {}
            Comparison::Longer if !self.keeper.disproves(&history) => {
                let history = history.merged_with(&self.greeting.history);
                self.news = Some(history.clone());
                self.spread_history(history);
            }
            Comparison::Longer | Comparison::Overruling | Comparison::Disputed => {
                self.rival = Some(history);
                return Err(Mismatch::History);
            }
            Comparison::Overruled => return Err(Mismatch::History),
        }
        self.links[key].folder = folder;
        if let Some(folder) = folder.filter(|it| known.is_none_or(|known| known.since < it.since)) {
            self.set_folder(from, folder);
        }
        Ok((from, lane))
    }

    /// Gives up on whoever was at the peer's old address. A process that hangs there takes a dial,
    /// and never answers it.
    fn dial_afresh(&mut self, id: ServerId) {
        self.links.retain(|_, link| !link.is_dial_to(id));
        let peer = self.peers.entry(id).or_default();
        (peer.next_dial, peer.redial) = (Moment(0), Duration::ZERO);
    }

    /// Ends the links of any process that runs under this id on another folder.
    fn set_folder(&mut self, id: ServerId, folder: DataFolder) {
        let peer = self.peers.entry(id).or_default();
        peer.folder = Some(folder);
        let is_replaced =
            |key: &mut usize| self.links[*key].folder.is_some_and(|it| it.id != folder.id);
        for key in Vec::from_iter(peer.links.extract_if(.., is_replaced)) {
            self.links.remove(key);
        }
    }

    /// Goes by `history`, and tells the links that are open already. A server that was paused keeps
    /// its links, and may have no way to the directory when it wakes.
    pub fn spread_history(&mut self, history: History) {
        let offered = self.greeting.offered.take();
        let unanswered = offered.filter(|it| it.compare(&history) == Comparison::Longer);
        self.greeting.offered = unanswered.map(|it| it.merged_with(&history));
        self.greeting.history = history;
        self.greet_again();
    }

    /// Tells the peers of a `history` that becomes this server's own only once one of them has taken
    /// it. So a server that is cut off keeps no note of a change that can never be acknowledged.
    pub fn offer_history(&mut self, history: History) {
        self.greeting.offered = Some(history);
        self.greet_again();
    }

    fn greet_again(&mut self) {
        if self.greeting.lane == Lane::Hosts {
            let greeting = self.greeting.encode();
            self.links.iter_mut().for_each(|(_, link)| link.greet_again(&greeting));
        }
    }

    fn open(&mut self, key: usize, id: ServerId) {
        tracing::debug!(peer = %id, "linked");
        self.links[key].stage = Stage::Open(id);
        // A dial that got through may be the other end's newest link by now, so it is left alone.
        self.links.retain(|_, link| !link.is_dial_to(id) || link.is_connected);
        let peer = self.peers.entry(id).or_default();
        peer.redial = Duration::ZERO;
        peer.links.push(key);
        if peer.links.len() > MAX_LINKS_A_PEER {
            self.links.remove(peer.links.remove(0));
        }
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
                tracing::warn!(peer = %id, %failure, "a peer is refused: is it of this cluster, with its secret?");
                self.peers.entry(id).or_default().next_dial = now + REDIAL_AFTER_REFUSAL;
            }
            (Stage::Opening { .. }, _) => tracing::debug!(%failure, "a link failed to open"),
        }
    }
}
