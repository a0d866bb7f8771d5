//! A server whose machine is suspended, so that its monotonic clock stands still.

use std::{
    fs::File,
    net::TcpStream,
    os::unix::fs::FileExt,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use meridian_client::{Client, Config};
use meridian_protocol::{
    PROTOCOL, split_message,
    wire::{self, Notice, change::Verb, request::Kind},
};
use meridian_world::{ObjectId, Place, Pose, ServerId};
use prost::Message as _;
use tokio_tungstenite::tungstenite::{self, Message, WebSocket, stream::MaybeTlsStream};

use crate::stage::Stage;

/// Well over a session's lease.
const SUSPEND: Duration = Duration::from_secs(4);

/// A session that stays with its server. An SDK's would move to another, and learn of the new login.
struct Session {
    socket: WebSocket<MaybeTlsStream<TcpStream>>,
    last: wire::Submit,
}

impl Session {
    fn open(url: &str, avatar: u64) -> Self {
        let (mut socket, _) = tungstenite::connect(url).unwrap();
        let (first, _) = split_message(&socket.read().unwrap().into_data()).unwrap();
        let last = wire::Submit { timestamp: first.timestamp, ..Default::default() };
        let (mut session, ticket) = (Self { socket, last }, first.greeting.unwrap().ticket);
        let hello = wire::Hello { protocol: PROTOCOL, ticket, avatar, ..Default::default() };
        session.send(Kind::Hello(hello));
        session.send(Kind::Watch(wire::Watch::default()));
        session
    }

    fn send(&mut self, kind: Kind) {
        let request = wire::Request { kind: Some(kind) };
        self.socket.send(Message::binary(request.encode_to_vec())).unwrap();
    }

    fn submit(&mut self, change: wire::Change) {
        self.last.changes = vec![change];
        self.send(Kind::Submit(self.last.clone()));
    }

    /// Whether the last change is accepted, before the connection ends.
    fn is_accepted(&mut self) -> bool {
        while let Ok(Message::Binary(message)) = self.socket.read() {
            let (Notice { outcomes, .. }, _) = split_message(&message).unwrap();
            if let [outcome] = outcomes[..] {
                return outcome > 0;
            }
        }
        false
    }
}

#[test]
fn a_session_that_was_superseded_while_its_server_was_suspended_changes_nothing() {
    let mut stage = Stage::new(3);
    let [library, file] = ["suspend.so", "suspended"].map(|it| stage.folder.path().join(it));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operating/suspend.c");
    let mut compiler = Command::new("cc");
    assert!(
        compiler.args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success()
    );
    let suspended_ns = File::create(&file).unwrap();
    suspended_ns.set_len(8).unwrap();
    let env = [("LD_PRELOAD", library), ("SUSPENDED_NS", file)];
    stage.cluster.plan_mut(0).env =
        env.map(|(it, path)| (it.into(), path.display().to_string())).into();
    stage.cluster.restart(0).unwrap();
    stage.settle();

    let placement = stage.cluster.map().unwrap().placement;
    let region = placement.iter().position(|it| it[0] != ServerId(0)).unwrap() as u32;
    let place = Place::new(region % 3 * 100_000 + 50_000, region / 3 * 100_000 + 50_000, 0);
    let (avatar, cup, urls) = (ObjectId(1), ObjectId(2), stage.cluster.urls());
    let make = |sequence, ObjectId(id), verb: Verb| wire::Change {
        sequence,
        id,
        verb: verb.into(),
        place: Some(place.into()),
        size_mm: Some(1000),
        ..Default::default()
    };
    let mut old = Session::open(&urls[0], avatar.0);
    for change in [make(1, avatar, Verb::Login), make(2, cup, Verb::Create)] {
        old.submit(change);
        assert!(old.is_accepted());
    }

    stage.cluster.pause(0);
    let began = Instant::now();
    let config = Config { patience: stage.config().patience, ..Config::new(urls[1..].to_vec()) };
    let pose = Pose { place, size_mm: 1000, ..Pose::default() };
    let new = stage.runtime.block_on(Client::log_in(config, avatar, pose, b"")).unwrap();
    thread::sleep(SUSPEND);
    old.submit(wire::Change { data: Some(b"old"[..].into()), ..make(3, cup, Verb::Update) });
    suspended_ns.write_all_at(&(began.elapsed().as_nanos() as i64).to_ne_bytes(), 0).unwrap();
    stage.cluster.resume(0);

    assert!(!old.is_accepted());
    stage.settle();
    assert_eq!(stage.runtime.block_on(new.read(cup)).unwrap().data[..], *b"");
}
