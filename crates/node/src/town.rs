//! Two real servers and a few real sessions in one thread, for tests and fuzzers.
//! Each region has one copy, so no Raft passes between the servers.

use std::{
    collections::BTreeMap,
    mem,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use meridian_access::{Claims, Grant, Role, TokenKey};
use meridian_client::{self as client, Action, Session};
use meridian_host::{News, ToFront};
use meridian_mesh::Load;
use meridian_placement::{Map, Member, Standing};
use meridian_protocol::{
    frame::{Event as Sight, Set},
    split_message,
    wire::{Notice, Request, request::Kind},
};
use meridian_replication::{MemoryDisk, Stored};
use meridian_world::{
    Change, Edit, Moment, ObjectId, Patch, Place, Pose, RegionId, ServerId, Stamp, TimeOfDay, World,
};
use prost::Message;

use crate::{ConnectionId, Front, Host, Inline, Outlet, Settings, StepTimes, Views};

pub const WORLD: &str = "name = 'town'\nregions = [2, 2]\nregion_side_m = 100\nthreshold = 0.02";
const STEP: Duration = Duration::from_millis(20);
pub const ADA: ObjectId = ObjectId(100);
const CARTS: u64 = 5;

#[derive(Default)]
pub struct Pipe(Vec<Vec<u8>>);

impl Outlet for Pipe {
    fn send(&mut self, notice: &[u8], frame: Bytes) {
        self.0.push([notice, &frame].concat());
    }

    fn backlog_bytes(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }
}

impl Pipe {
    /// Reads all that has been sent.
    pub fn take(&mut self) -> Vec<Vec<u8>> {
        mem::take(&mut self.0)
    }

    /// Has so many more bytes wait to be read.
    pub fn stuff(&mut self, bytes: usize) {
        self.0.push(vec![0; bytes]);
    }

    /// Takes those bytes out again.
    #[cfg(test)]
    pub fn unstuff(&mut self) {
        self.0.retain(|message| message.len() < 1000 || message.iter().any(|&byte| byte != 0));
    }

    /// Reads the first bytes of what has been sent, and throws them away.
    pub fn skip(&mut self, mut bytes: usize) {
        for message in &mut self.0 {
            bytes -= message.drain(..bytes.min(message.len())).len();
        }
    }

    pub fn notices(&self) -> impl Iterator<Item = Notice> {
        self.0.iter().map(|message| split_message(message).unwrap().0)
    }

    pub fn last_notice(&self) -> Option<Notice> {
        Some(split_message(self.0.last()?).ok()?.0)
    }
}

/// One connection of a session, and what was said on it.
pub struct Line {
    pub server: usize,
    pub end: ConnectionId,
    pub requests: Vec<Vec<u8>>,
}

pub struct Guest {
    pub session: Session,
    /// It neither reads nor writes.
    pub is_asleep: bool,
    /// It writes, and reads nothing.
    pub is_deaf: bool,
    /// It can reach no other server than this.
    pub stays_on: Option<usize>,
    /// The bits of the features that are taken out of its Hello, as if it were of an earlier release.
    pub lacks: u64,
    pub lines: BTreeMap<u32, Line>,
    pub heard: Vec<(Moment, client::ConnectionId, Vec<u8>)>,
    /// The payloads of the events in its frames.
    pub events: Vec<Vec<u8>>,
}

pub struct Town {
    pub now: Moment,
    /// The time from one step to the next.
    pub stride: Duration,
    /// How far each server's wall clock is ahead of `now`.
    pub clocks_ahead: [Duration; 2],
    pub hosts: [Host; 2],
    /// This server's host does nothing.
    pub stuck_host: Option<usize>,
    /// The views leave their feeds unread.
    pub are_feeds_late: bool,
    late_feeds: [Vec<ToFront>; 2],
    disks: [MemoryDisk; 2],
    pub fronts: [Front<Pipe>; 2],
    pub views: [Views; 2],
    /// How much of each step each view is said to take.
    pub time_of_a_view: Duration,
    /// This server's steps have no time for first frames.
    pub lacks_time: Option<usize>,
    /// The fronts hear that the cluster has this median load.
    pub median_load: Option<Load>,
    /// The service that drives the carts, and then the player.
    pub guests: Vec<Guest>,
    /// Connections that the servers have closed, with what was left unread on them.
    pub farewells: Vec<Pipe>,
    /// Packets on their way, by sender. [`Town::step`] delivers those that are left here.
    pub packets: Vec<(usize, Bytes)>,
    /// The same for the packets between the fronts.
    pub relayed: Vec<(usize, Bytes)>,
}

fn key() -> TokenKey {
    TokenKey::secret(b"thirty-two bytes that stay secret").unwrap()
}

pub fn pose(x_m: u64, y_m: u64, size_mm: u32) -> Pose {
    let [x, y] = [x_m, y_m].map(|metres| metres as u32 % 200 * 1000);
    Pose { place: Place::new(x, y, 0), size_mm, ..Pose::default() }
}

pub fn token(grant: Grant) -> String {
    key().mint("town", &Claims { grant, expires_s: 9999, starts_s: 0 }).unwrap()
}

pub fn session(grant: Grant, now: Moment) -> Session {
    let avatar = grant.avatar.map(|id| (id, pose(90, 90, 1).place));
    let token = token(grant);
    Session::new(client::Config { token, avatar, ..client::Config::new(["0"]) }, 1, now)
}

/// A player who asks for one of everything, and ends up on the other server.
pub fn player(now: Moment) -> Session {
    let (avatar, objects) = (Some(ADA), Some((ObjectId(101), ObjectId(109))));
    let mut session = session(Grant { avatar, objects, ..Grant::new("ada", Role::Player) }, now);
    let patch = Patch { size_mm: Some(900), data: Some(b"hat"[..].into()), ..Patch::default() };
    for (id, edit, expected) in [
        (ADA, Edit::Login(pose(90, 90, 1800), b"ada"[..].into()), None),
        (ObjectId(101), Edit::Create(pose(110, 90, 500), b"cup"[..].into()), None),
        (ObjectId(101), Edit::Update(patch), Some(meridian_world::Version(1))),
        (ObjectId(101), Edit::Delete, None),
    ] {
        session.submit(Change { id, edit, expected }).unwrap();
    }
    session.read(ADA).and(session.scan(RegionId(1))).unwrap();
    session
}

/// A player who only stands there.
pub fn fan(id: ObjectId, now: Moment) -> Session {
    let mut session = session(Grant { avatar: Some(id), ..Grant::new("fan", Role::Service) }, now);
    let edit = Edit::Login(pose(90, 90, 1800), b"fan"[..].into());
    session.submit(Change { id, edit, expected: None }).unwrap();
    session
}

impl Town {
    /// A town whose servers are ready, and whose carts are about to move.
    pub fn new() -> Self {
        Self::with(|_| {})
    }

    pub fn with(adjust: impl Fn(&mut Settings)) -> Self {
        let member = |id: u32| Member {
            peer_address: String::new(),
            client_url: id.to_string(),
            domain: String::new(),
            standing: Standing::Serving,
        };
        let members = (0..2).map(|id| (ServerId(id), member(id))).collect();
        let founders = (0..2).map(|id| (ServerId(id), id.into())).collect();
        let map = Arc::new(Map::found(7, World::from_toml(WORLD).unwrap(), members, founders));
        let settings = [0, 1].map(|id| {
            let mut settings = Settings::new(ServerId(id), id.into(), [7; 32]);
            settings.token_keys.push(key());
            settings.caps.speed_mm_per_s = 10_000.try_into().ok();
            adjust(&mut settings);
            settings
        });
        let now = Moment(0);
        let hosts = settings
            .each_ref()
            .map(|it| Host::new(&it.for_host(), map.clone(), Stored::default(), now));
        let fronts = settings.each_ref().map(|it| Front::new(it, map.clone(), now, Stamp(0)));
        let mut town = Self {
            now,
            stride: STEP,
            clocks_ahead: Default::default(),
            hosts,
            stuck_host: None,
            are_feeds_late: false,
            late_feeds: Default::default(),
            disks: Default::default(),
            fronts,
            views: settings.each_ref().map(|it| Views::new(it, &map, now)),
            time_of_a_view: Duration::ZERO,
            lacks_time: None,
            median_load: None,
            guests: Vec::new(),
            farewells: Vec::new(),
            packets: Vec::new(),
            relayed: Vec::new(),
        };
        while !town.fronts.iter().all(Front::is_ready) {
            town.step();
        }
        let mut service = session(Grant::new("carts", Role::Service), town.now);
        for id in (1..=CARTS).map(ObjectId) {
            let edit = Edit::Create(pose(id.0 * 40, 95, 1500), b"cart"[..].into());
            service.submit(Change { id, edit, expected: None }).unwrap();
        }
        service.read(ObjectId(1)).and(service.scan(RegionId(3))).unwrap();
        town.admit(service);
        town.admit(player(town.now));
        town
    }

    pub fn admit(&mut self, session: Session) {
        self.guests.push(Guest {
            session,
            is_asleep: false,
            is_deaf: false,
            stays_on: None,
            lacks: 0,
            lines: BTreeMap::new(),
            heard: Vec::new(),
            events: Vec::new(),
        });
    }

    /// Moves a cart, often over a border.
    pub fn drive(&mut self, turn: u64) {
        let place = Some(pose(turn * 37, turn * 23, 1).place);
        let edit = Edit::Update(Patch { place, ..Patch::default() });
        let change = Change { id: ObjectId(1 + turn % CARTS), edit, expected: None };
        _ = self.guests[0].session.submit(change);
    }

    /// Has the player go to the far corner.
    pub fn travel(session: &mut Session) {
        let edit = Edit::Update(Patch { place: Some(pose(190, 190, 1).place), ..Patch::default() });
        _ = session.submit(Change { id: ADA, edit, expected: None });
    }

    /// Breaks a guest's connections, as if the network had.
    pub fn hang_up(&mut self, guest: usize) {
        for line in self.guests[guest].lines.values() {
            self.fronts[line.server].handle_disconnect(self.now, line.end);
        }
    }

    /// Takes steps in which nothing gets from one server to the other.
    pub fn step_apart(&mut self, steps: usize) {
        for _ in 0..steps {
            self.packets.clear();
            self.relayed.clear();
            self.step();
        }
    }

    pub fn step(&mut self) {
        for (from, packet) in mem::take(&mut self.relayed) {
            self.fronts[1 - from].handle_packet(self.now, ServerId(from as u32), packet);
        }
        self.packets.retain(|(from, _)| self.stuck_host != Some(1 - from));
        for (from, packet) in mem::take(&mut self.packets) {
            self.hosts[1 - from].handle_packet(self.now, ServerId(from as u32), packet);
        }
        self.now = self.now + self.stride;
        let now = self.now;
        let awake = self.guests.iter_mut().filter(|guest| !guest.is_asleep);
        awake.for_each(|guest| guest.step(now, &mut self.fronts));
        for (at, (host, front)) in self.hosts.iter_mut().zip(&mut self.fronts).enumerate() {
            let views = &mut self.views[at];
            while let Some(mut news) = host.poll_front() {
                if let (News::Peers(peers), Some(load)) = (&mut news.news, self.median_load) {
                    peers.median_load = load;
                }
                if news.is_feed() {
                    self.late_feeds[at].push(news)
                } else {
                    front.handle_host(now, news)
                }
            }
            if !self.are_feeds_late {
                self.late_feeds[at].drain(..).for_each(|news| views.handle_host(news));
            }
            let wall_clock = TimeOfDay((now + self.clocks_ahead[at]).0);
            front.handle_wall_clock(wall_clock);
            front.step(now);
            std::iter::from_fn(|| front.poll_views()).for_each(|it| views.handle_front(now, it));
            views.take_feeds(now);
            let (to_front, ahead) = std::sync::mpsc::channel();
            let to_front = |part| to_front.send(part).expect("the front is there");
            views.step(now, &Inline, to_front);
            while views.catch_up(now, &Inline, to_front) {}
            let (readings, pace) = (AtomicU64::new(0), u64::from(self.lacks_time == Some(at)));
            let clock = || now + Duration::from_secs(readings.fetch_add(pace, Relaxed));
            views.admit(&Inline, Duration::ZERO, clock);
            let frames = self.time_of_a_view * views.server().viewers().count() as u32;
            views.handle_step_times(now, frames, StepTimes { frames, ..StepTimes::default() });
            ahead
                .try_iter()
                .chain(views.poll_front())
                .for_each(|news| front.handle_views(now, news));
            self.farewells.extend(std::iter::from_fn(|| front.poll_closed()));
            let relayed = std::iter::from_fn(|| front.poll_packet());
            self.relayed.extend(relayed.filter(|(to, _)| to.0 < 2).map(|(_, it)| (at, it)));
            if self.stuck_host == Some(at) {
                continue;
            }
            let for_host = std::iter::from_fn(|| front.poll_host().or_else(|| views.poll_host()));
            for_host.for_each(|it| host.handle_front(now, it));
            host.handle_timeout(now, wall_clock);
            while let Some(write) = host.poll_write() {
                host.handle_saved(now, self.disks[at].write(&[write]));
            }
            let packets = std::iter::from_fn(|| host.poll_packet());
            self.packets.extend(packets.filter(|(to, _)| to.0 < 2).map(|(_, it)| (at, it)));
        }
    }
}

impl Guest {
    fn step(&mut self, now: Moment, fronts: &mut [Front<Pipe>; 2]) {
        for (&number, line) in self.lines.iter().filter(|_| !self.is_deaf) {
            let id = client::ConnectionId(number);
            let Some(pipe) = fronts[line.server].outlet_mut(line.end) else {
                self.session.handle_closed(now, id, "it was closed");
                continue;
            };
            for message in pipe.take() {
                let mut note = |sight: Sight| {
                    if let Sight::Emitted(_, payload) = sight {
                        self.events.push(payload.to_vec());
                    }
                };
                let apply = |set: &mut Set, frame: &[u8]| set.apply(frame, &mut note).map(drop);
                self.session.handle_message(now, id, &message, apply);
                self.heard.push((now, id, message));
            }
        }
        while let Some(action) = self.session.poll_action() {
            match action {
                Action::Open(id, url) => {
                    let server = url.parse().unwrap();
                    if self.stays_on.is_some_and(|it| it != server) {
                        self.session.handle_closed(now, id, "it is out of reach");
                        continue;
                    }
                    let front: &mut Front<_> = &mut fronts[server];
                    let end = front.handle_connect(now, Pipe::default());
                    self.lines.insert(id.0, Line { server, end, requests: Vec::new() });
                }
                Action::Send(id, mut request) => {
                    if let Ok(Request { kind: Some(Kind::Hello(mut hello)) }) =
                        Request::decode(&request[..])
                    {
                        hello.features &= !self.lacks;
                        request = Request { kind: Some(Kind::Hello(hello)) }.encode_to_vec();
                    }
                    let line = self.lines.get_mut(&id.0).unwrap();
                    fronts[line.server].handle_message(now, line.end, &request);
                    line.requests.push(request);
                }
                Action::Close(id) => {
                    let Some(&Line { server, end, .. }) = self.lines.get(&id.0) else { continue };
                    fronts[server].handle_disconnect(now, end);
                }
            }
        }
    }
}
