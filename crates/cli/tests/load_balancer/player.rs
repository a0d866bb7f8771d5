//! A viewer that teleports between four spots, and checks every message that it gets.

use std::{collections::BTreeMap, time::Duration};

use meridian_client::{Action, Config, ConnectionId, Event, Session, Status};
use meridian_protocol::{frame, split_message};
use meridian_socket::{ClientTls, Inbox, Socket};
use meridian_world::{Change, Edit, Moment, ObjectId, Patch, Place, Pose, Version};
use mio::{Events, Poll, Token};

/// It is seen from every spot.
pub const TOWER: ObjectId = ObjectId(10);
/// Each is in a corner of the land, and has a post that is seen from no other.
pub const SPOTS: [Place; 4] = [
    Place::new(128_000, 128_000, 0),
    Place::new(896_000, 896_000, 0),
    Place::new(128_000, 896_000, 0),
    Place::new(896_000, 128_000, 0),
];

pub fn post(spot: usize) -> ObjectId {
    ObjectId(1 + spot as u64)
}

pub struct Player {
    avatar: ObjectId,
    session: Session,
    url: String,
    tls: ClientTls,
    poll: Poll,
    sockets: BTreeMap<ConnectionId, Socket>,
    /// The version that the last change will make.
    submitted: Version,
    /// The version of the avatar that the last frame named.
    shown: Version,
    pub welcomes: usize,
    pub losses: usize,
}

impl Player {
    /// Logs in at the one address in `config`.
    pub fn new(avatar: ObjectId, config: Config, now: Moment) -> Self {
        // So small that players don't see each other.
        let pose = Pose { place: place_of(avatar, Version(1)), size_mm: 1, ..Pose::default() };
        let tls = ClientTls::from_pem(config.trusted_pem.as_ref().unwrap().as_bytes()).unwrap();
        let url = config.servers[0].clone();
        let config = Config { avatar: Some((avatar, pose.place)), ..config };
        let mut session = Session::new(config, avatar.0, now);
        let edit = Edit::Login(pose, Default::default());
        session.submit(Change { id: avatar, edit, expected: None }).unwrap();
        let (poll, sockets) = (Poll::new().unwrap(), BTreeMap::new());
        let (submitted, shown) = (Version(1), Version(0));
        Self { avatar, session, url, tls, poll, sockets, submitted, shown, welcomes: 0, losses: 0 }
    }

    pub fn teleport(&mut self) {
        self.submitted = self.submitted.next();
        let place = Some(place_of(self.avatar, self.submitted));
        let edit = Edit::Update(Patch { place, ..Patch::default() });
        self.session.submit(Change { id: self.avatar, edit, expected: None }).unwrap();
    }

    /// Whether all its changes are answered, and its set is exactly what it should see by now.
    pub fn is_exact(&self) -> bool {
        let mut ids = Vec::from_iter(self.session.set().iter().map(|object| object.id));
        ids.sort();
        (self.session.unanswered(), self.shown) == (0, self.submitted)
            && ids == [post(spot_of(self.avatar, self.submitted)), TOWER, self.avatar]
    }

    /// Reads all that has come, and does what the session asks.
    pub fn turn(&mut self, now: Moment, inbox: &mut Inbox) {
        let mut events = Events::with_capacity(16);
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        for event in &events {
            let id = ConnectionId(event.token().0 as u32);
            self.sockets.get_mut(&id).unwrap().handle_event(event);
            while let Some(socket) = self.sockets.get_mut(&id).filter(|it| it.is_readable()) {
                let received = socket.receive(inbox);
                inbox.messages().for_each(|message| self.take_message(now, id, message));
                if let Err(ended) = received {
                    self.sockets.remove(&id);
                    self.session.handle_closed(now, id, &ended.to_string());
                }
            }
        }
        self.session.handle_timeout(now);
        self.take_events();
        self.take_actions();
    }

    fn take_message(&mut self, now: Moment, id: ConnectionId, message: &[u8]) {
        let (notice, _) = split_message(message).unwrap();
        let redirect = notice.redirect.unwrap_or_default();
        let is_needless = !redirect.transfer.is_empty() && !redirect.leaving;
        assert!(!is_needless, "it was sent a transfer by a server that is staying");
        redirect.urls.iter().chain(&notice.servers).for_each(|url| assert_eq!(*url, self.url));

        self.session.handle_message(now, id, message, |set, frame| {
            let mut leaves = Vec::new();
            let shown = set.apply(frame, |event| {
                if let frame::Event::Leave(id) = event {
                    leaves.push(id);
                }
            })?;
            assert!(shown >= self.shown, "its avatar went back from {:?} to {shown:?}", self.shown);
            self.shown = shown;
            let in_sight = [post(spot_of(self.avatar, shown)), TOWER, self.avatar];
            assert!(leaves.iter().all(|id| !in_sight.contains(id)), "{leaves:?} flickered");
            Ok(())
        });
    }

    fn take_events(&mut self) {
        while let Some(event) = self.session.poll_event() {
            match event {
                Event::Answered { sequence, outcome, .. } => {
                    assert_eq!(outcome, Ok(Version(sequence)));
                }
                Event::Status(Status::Connected { .. }) => self.welcomes += 1,
                Event::Status(Status::Lost) => self.losses += 1,
                Event::Ended(error) => panic!("{error}"),
                _ => {}
            }
        }
    }

    fn take_actions(&mut self) {
        while let Some(action) = self.session.poll_action() {
            match action {
                Action::Open(id, url) => {
                    let mut socket = Socket::connect(&url, Some(&self.tls)).unwrap();
                    socket.register(self.poll.registry(), Token(id.0 as usize)).unwrap();
                    self.sockets.insert(id, socket);
                }
                Action::Send(id, message) => {
                    self.sockets.get_mut(&id).into_iter().for_each(|it| it.send(&message));
                }
                Action::Close(id) => drop(self.sockets.remove(&id)),
            }
        }
    }
}

fn spot_of(avatar: ObjectId, version: Version) -> usize {
    (avatar.0 + version.0) as usize % SPOTS.len()
}

/// Each avatar hovers at its own height.
fn place_of(avatar: ObjectId, version: Version) -> Place {
    Place { z: avatar.0 as u32 * 100, ..SPOTS[spot_of(avatar, version)] }
}
