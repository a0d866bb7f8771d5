use std::{
    collections::VecDeque,
    net::{TcpListener, TcpStream},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use meridian_placement::{Map, Member, Standing};
use meridian_protocol::{
    PROTOCOL,
    frame::Set,
    split_message,
    wire::{self, Notice, close::Reason, request::Kind},
};
use meridian_server::{Config, Server};
use meridian_world::{Change, Edit, ObjectId, Outcome, Patch, Place, Pose, ServerId, World};
use prost::Message as _;
use tempfile::TempDir;
use tungstenite::{Message, WebSocket};

const PATIENCE: Duration = Duration::from_secs(60);
/// One region, so that one server has all the viewers. A thing 1 m wide is seen from 50 m.
pub const TOWN: &str = "name = 'town'\nregions = [1, 1]\nregion_side_m = 1000\nthreshold = 0.02";

pub struct Cluster {
    pub servers: Vec<Server>,
    pub map: Arc<Map>,
    _data: TempDir,
    /// Where clients connect to each server. The first computes the views.
    addresses: Vec<String>,
}

impl Cluster {
    pub fn start(count: u32, configure: impl Fn(&mut Config)) -> Self {
        Self::start_on(TOWN, count, configure)
    }

    /// The same in the world with this config.
    pub fn start_on(world: &str, count: u32, configure: impl Fn(&mut Config)) -> Self {
        let data = tempfile::tempdir().unwrap();
        let listener = || TcpListener::bind("127.0.0.1:0").unwrap();
        let config = |id: u32| {
            let folder = data.path().join(id.to_string());
            Config::new(ServerId(id), id.into(), folder, [1; 32], listener(), listener())
        };
        let mut configs: Vec<_> = (0..count).map(config).collect();
        configs.iter_mut().for_each(configure);
        let members = configs.iter().map(|config| (config.settings.me, member(config))).collect();
        let founders = (0..count).map(|id| (ServerId(id), id.into())).collect();
        let map = Arc::new(Map::found(7, World::from_toml(world).unwrap(), members, founders));
        let start = |config| Server::start(config, map.clone()).unwrap();
        let servers: Vec<_> = configs.into_iter().map(start).collect();
        let began = Instant::now();
        while !servers.iter().all(Server::is_ready) {
            assert!(began.elapsed() < PATIENCE, "the cluster never became ready");
            thread::sleep(Duration::from_millis(20));
        }
        let address = |id| map.members[id].client_url.replace("ws://", "");
        let addresses = map.placement[0].iter().map(address).collect();
        Self { servers, map, _data: data, addresses }
    }

    /// A client that has been greeted by the server that computes the views, and has said nothing.
    pub fn connect(&self) -> Client {
        self.connect_to(0)
    }

    /// The same at any server. All but server 0 relay their frames from there.
    pub fn connect_to(&self, server: usize) -> Client {
        let address = &self.addresses[server];
        let tcp = TcpStream::connect(address).unwrap();
        tcp.set_read_timeout(Some(PATIENCE)).unwrap();
        let (socket, _) = tungstenite::client(format!("ws://{address}"), tcp).unwrap();
        let mut client = Client {
            socket,
            ticket: Vec::new(),
            timestamp: Vec::new(),
            floor: Vec::new(),
            set: Set::default(),
            frames: Vec::new(),
            sequence: 0,
            unread: VecDeque::new(),
        };
        let first = client.receive();
        (client.ticket, client.timestamp) = (first.greeting.unwrap().ticket, first.timestamp);
        client
    }

    /// A client that has been welcomed, and has sent its Watch if it is a viewer.
    pub fn join(&self, hello: wire::Hello) -> Client {
        self.join_at(0, hello)
    }

    pub fn join_at(&self, server: usize, hello: wire::Hello) -> Client {
        let (mut client, is_viewer) = (self.connect_to(server), hello.avatar != 0);
        client.greet(hello);
        if is_viewer {
            client.say(Kind::Watch(wire::Watch::default()));
        }
        client
    }
}

fn member(config: &Config) -> Member {
    Member {
        peer_address: config.peer_listener.local_addr().unwrap().to_string(),
        client_url: format!("ws://{}", config.client_listener.local_addr().unwrap()),
        domain: config.settings.me.to_string(),
        standing: Standing::Serving,
    }
}

pub struct Client {
    pub socket: WebSocket<TcpStream>,
    /// From the Greeting, or the Welcome.
    pub ticket: Vec<u8>,
    pub timestamp: Vec<u8>,
    /// What came with the last frame.
    pub floor: Vec<u8>,
    pub set: Set,
    /// The ids in the set after each frame.
    pub frames: Vec<Vec<u64>>,
    sequence: u64,
    /// Notices that came while the test was waiting for frames.
    unread: VecDeque<Notice>,
}

impl Client {
    pub fn say(&mut self, kind: Kind) {
        self.socket.send(message(kind)).unwrap();
    }

    /// A Hello that has no ticket is given the Greeting's.
    pub fn say_hello(&mut self, hello: wire::Hello) {
        let ticket = if hello.ticket.is_empty() { &self.ticket } else { &hello.ticket }.clone();
        self.say(Kind::Hello(wire::Hello { ticket, ..hello }));
    }

    pub fn greet(&mut self, hello: wire::Hello) -> wire::Welcome {
        self.say_hello(hello);
        let welcome = self.expect(|notice| notice.welcome);
        self.ticket.clone_from(&welcome.ticket);
        welcome
    }

    pub fn submit(&mut self, changes: impl IntoIterator<Item = Change>) {
        let number = |change| {
            self.sequence += 1;
            wire::Change::new(self.sequence, &change)
        };
        let changes = changes.into_iter().map(number).collect();
        let timestamp = self.timestamp.clone();
        self.say(Kind::Submit(wire::Submit { changes, timestamp, ..Default::default() }));
    }

    pub fn write(&mut self, change: Change) -> Outcome {
        self.submit([change]);
        self.expect(|notice| notice.answers().next()).unwrap().1
    }

    /// What a Watch on the next connection should say.
    pub fn watch(&mut self) -> wire::Watch {
        let (held_ids, held_versions) = self.set.renumber();
        let held_parents = self.set.parents_of(&held_ids);
        wire::Watch { floor: self.floor.clone(), held_ids, held_versions, held_parents }
    }

    /// Reads until the set holds exactly these objects.
    pub fn see(&mut self, ids: &[u64]) {
        let began = Instant::now();
        while self.set.len() != ids.len()
            || !ids.iter().all(|&id| self.set.get(ObjectId(id)).is_some())
        {
            assert!(began.elapsed() < PATIENCE, "the set never became {ids:?}");
            let notice = self.receive();
            self.unread.push_back(notice);
        }
    }

    /// Reads until `pick` finds something in a notice.
    pub fn expect<T>(&mut self, mut pick: impl FnMut(Notice) -> Option<T>) -> T {
        let began = Instant::now();
        loop {
            assert!(began.elapsed() < PATIENCE, "it never came");
            let notice = self.unread.pop_front().unwrap_or_else(|| self.receive());
            let close = notice.close.clone();
            if let Some(found) = pick(notice) {
                return found;
            }
            assert_eq!(close, None);
        }
    }

    /// Returns how many frames it was ever sent.
    #[track_caller]
    pub fn check_closed(mut self, reason: Reason, words: &str) -> usize {
        let close = self.expect(|notice| notice.close);
        assert!(close.reason() == reason && close.message.contains(words), "{close:?}");
        assert!(self.socket.read().unwrap().is_close());
        self.frames.len()
    }

    fn receive(&mut self) -> Notice {
        let mut messages = std::iter::repeat_with(|| self.socket.read().unwrap());
        let message = messages.find(|message| !message.is_pong()).unwrap().into_data();
        let (notice, frame) = split_message(&message).unwrap();
        if notice.renumber {
            self.set.renumber();
        }
        if !frame.is_empty() {
            self.floor.clone_from(&notice.floor);
            self.set.apply(frame, |_| {}).unwrap();
            self.frames.push(self.set.iter().map(|object| object.id.0).collect());
        }
        notice
    }
}

pub fn message(kind: Kind) -> Message {
    Message::binary(wire::Request { kind: Some(kind) }.encode_to_vec())
}

/// From a client whose avatar is `avatar`, or that has none if that is 0.
pub fn hello(avatar: u64) -> wire::Hello {
    wire::Hello { protocol: PROTOCOL, avatar, near: Some(place(0).into()), ..Default::default() }
}

fn place(x_m: u32) -> Place {
    Place::new(x_m * 1000, 0, 0)
}

pub fn pose(x_m: u32) -> Pose {
    Pose { place: place(x_m), size_mm: 1000, ..Pose::default() }
}

pub fn change(id: u64, edit: Edit) -> Change {
    Change { id: ObjectId(id), edit, expected: None }
}

pub fn create(id: u64, x_m: u32) -> Change {
    change(id, Edit::Create(pose(x_m), Default::default()))
}

pub fn login(id: u64, x_m: u32) -> Change {
    change(id, Edit::Login(pose(x_m), Default::default()))
}

pub fn go(id: u64, x_m: u32) -> Change {
    change(id, Edit::Update(Patch { place: Some(place(x_m)), ..Patch::default() }))
}
