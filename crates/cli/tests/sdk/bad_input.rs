//! Bad input gets an error that names the problem, changes nothing, and harms no other client.

use futures_util::{SinkExt, StreamExt};
use meridian_client::{
    Change, Client, CloseReason, Edit, Listener, News, ObjectId, Patch, Place, Pose, Refusal,
    Version,
};
use meridian_protocol::{
    PROTOCOL, split_message,
    wire::{self, Notice, request::Kind},
};
use prost::Message as _;
use tokio_tungstenite::{connect_async, tungstenite::Message};

use crate::town::*;

const BYSTANDER: ObjectId = ObjectId(1);
const CUP: ObjectId = ObjectId(2);
const NOTHING: ObjectId = ObjectId(3);

/// A town with a cup in it, and a bystander who looks on.
struct Scene {
    town: Town,
    bystander: Client,
    listener: Listener,
}

impl Scene {
    async fn new() -> Self {
        let town = Town::start(1);
        let (bystander, mut listener) = town.log_in(BYSTANDER, HERE).await;
        bystander.create(CUP, person(HERE), b"").await.unwrap();
        until_enter(&mut listener, CUP).await;
        Self { town, bystander, listener }
    }

    /// Says these things on a new connection, and returns the first notice that `is_awaited`.
    async fn say(&self, messages: Vec<Saying>, is_awaited: fn(&Notice) -> bool) -> Notice {
        let (mut socket, _) = connect_async(&self.town.cluster.urls()[0]).await.unwrap();
        let (first, _) = split_message(&socket.next().await.unwrap().unwrap().into_data()).unwrap();
        for message in messages {
            socket.send(message.after(&first)).await.unwrap();
        }
        loop {
            let message = socket.next().await.expect("it hung up unexplained").unwrap().into_data();
            let (notice, _) = split_message(&message).unwrap();
            if is_awaited(&notice) {
                return notice;
            }
        }
    }

    /// The bystander's next change is the first thing that it hears of.
    async fn assert_unharmed(mut self) {
        assert_eq!(self.bystander.read(NOTHING).await, Err(Refusal::UnknownId.into()));
        assert_eq!(self.bystander.move_to(CUP, HERE).await, Ok(Version(2)));
        let heard = until_version(&mut self.listener, CUP, 2).await;
        assert!(matches!(heard[..], [News::Update(_)]), "{heard:?}");
    }
}

/// A message, which may need the ticket or the timestamp that comes with the Greeting.
#[derive(Clone)]
enum Saying {
    Raw(Message),
    /// A good Hello, once this has been done to it.
    Hello(fn(&mut wire::Hello)),
    Submit(wire::Submit),
}

impl Saying {
    fn after(self, first: &Notice) -> Message {
        match self {
            Self::Raw(message) => message,
            Self::Hello(edit) => {
                let ticket = first.greeting.clone().unwrap().ticket;
                let mut hello = wire::Hello { protocol: PROTOCOL, ticket, ..Default::default() };
                edit(&mut hello);
                encode(Kind::Hello(hello))
            }
            Self::Submit(submit) => {
                encode(Kind::Submit(wire::Submit { timestamp: first.timestamp.clone(), ..submit }))
            }
        }
    }
}

fn encode(kind: Kind) -> Message {
    Message::binary(wire::Request { kind: Some(kind) }.encode_to_vec())
}

fn request(kind: Kind) -> Saying {
    Saying::Raw(encode(kind))
}

fn binary(bytes: Vec<u8>) -> Saying {
    Saying::Raw(Message::binary(bytes))
}

fn hello(edit: fn(&mut wire::Hello)) -> Saying {
    Saying::Hello(edit)
}

fn watching(watch: wire::Watch) -> Vec<Saying> {
    vec![hello(|it| it.avatar = NOTHING.0), request(Kind::Watch(watch))]
}

fn holding(held_ids: Vec<u64>) -> Vec<Saying> {
    watching(wire::Watch { held_versions: vec![1; held_ids.len()], held_ids, ..Default::default() })
}

fn after_hello(message: Saying) -> Vec<Saying> {
    vec![hello(|_| {}), message]
}

fn submitting(answers_read: u64, changes: Vec<wire::Change>) -> Vec<Saying> {
    after_hello(Saying::Submit(wire::Submit { answers_read, changes, ..Default::default() }))
}

/// A good change with a timestamp that no server gave.
fn timestamped(timestamp: Vec<u8>) -> Vec<Saying> {
    let change = Change { id: NOTHING, edit: create(person(HERE)), expected: None };
    let changes = vec![wire::Change::new(1, &change)];
    after_hello(request(Kind::Submit(wire::Submit { changes, timestamp, ..Default::default() })))
}

/// A good change, and then a bad one in the same message.
fn spoiled(spoil: fn(&mut wire::Change)) -> Vec<Saying> {
    let change = Change { id: NOTHING, edit: create(person(HERE)), expected: None };
    let mut changes = vec![wire::Change::new(1, &change), wire::Change::new(2, &change)];
    spoil(&mut changes[1]);
    submitting(0, changes)
}

fn create(pose: Pose) -> Edit {
    Edit::Create(pose, Default::default())
}

#[tokio::test]
async fn an_illegal_change_is_refused_by_name() {
    let scene = Scene::new().await;
    let moved = |x, z| Edit::Update(Patch { place: Some(Place::new(x, 0, z)), ..Patch::default() });
    let sized = |size_mm| create(Pose { size_mm, ..person(HERE) });
    for (id, edit, refusal) in [
        (CUP, moved(1_024_000, 0), Refusal::OffLand),
        (CUP, moved(0, 4_096_001), Refusal::OffLand),
        (NOTHING, sized(0), Refusal::BadSize),
        (NOTHING, sized(500_001), Refusal::BadSize),
        (NOTHING, Edit::Create(person(HERE), [0; 1025][..].into()), Refusal::DataTooLong),
        (ObjectId(0), sized(1), Refusal::BadId),
        (ObjectId(1 << 53), sized(1), Refusal::BadId),
        (NOTHING, moved(0, 0), Refusal::UnknownId),
        (NOTHING, Edit::Delete, Refusal::UnknownId),
        (CUP, sized(1), Refusal::DuplicateId),
        (BYSTANDER, sized(1), Refusal::DuplicateId),
        (BYSTANDER, Edit::Login(person(FAR), Default::default()), Refusal::Forbidden),
    ] {
        let change = Change { id, edit, expected: None };
        let messages = submitting(0, vec![wire::Change::new(1, &change)]);
        let notice = soon(scene.say(messages, |notice| !notice.answered.is_empty())).await;
        assert_eq!(notice.answers().next(), Some(Ok((1, Err(refusal)))), "{change:?}");
    }
    let login = |id, place| Client::log_in(scene.town.config(), id, person(place), b"");
    assert_eq!(login(CUP, HERE).await.err(), Some(Refusal::DuplicateId.into()));
    let off_land = Place::new(u32::MAX, 0, 0);
    assert_eq!(login(NOTHING, off_land).await.err(), Some(Refusal::OffLand.into()));
    scene.assert_unharmed().await;
}

#[tokio::test]
async fn a_message_that_breaks_the_protocol_ends_only_its_own_connection() {
    use CloseReason::{BadTicket, Malformed, OverLimit, WrongProtocol};
    let scene = Scene::new().await;
    let scan = request(Kind::Scan(wire::Scan { request: 1, region: 16, cut: None, filter: None }));
    let watch = request(Kind::Watch(wire::Watch::default()));
    for (messages, reason, words) in [
        (vec![Saying::Raw(Message::text("hello"))], Malformed, "binary"),
        (vec![binary(vec![0xFF; 9])], Malformed, "decode"),
        (vec![binary(Vec::new())], Malformed, "starts with a Hello"),
        (after_hello(binary(Vec::new())), Malformed, "empty"),
        (vec![scan.clone()], Malformed, "starts with a Hello"),
        (after_hello(hello(|_| {})), Malformed, "has one Hello"),
        (vec![hello(|it| it.protocol = 99)], WrongProtocol, "not 99"),
        (vec![hello(|it| it.avatar = u64::MAX)], Malformed, "avatar's id"),
        (vec![hello(|it| it.ticket = vec![7; 40])], BadTicket, "ticket"),
        (vec![hello(|it| it.token = "x".repeat(20_000))], OverLimit, "16384"),
        (watching(wire::Watch { floor: vec![7; 20], ..Default::default() }), BadTicket, "floor"),
        (
            watching(wire::Watch { held_ids: vec![1], ..Default::default() }),
            Malformed,
            "a version for each",
        ),
        (vec![hello(|it| it.ticket.clear())], BadTicket, "ticket"),
        (vec![hello(|it| it.transfer = vec![0, 1])], Malformed, "transfer"),
        (after_hello(watch.clone()), Malformed, "with an avatar"),
        ([holding(Vec::new()), vec![watch]].concat(), Malformed, "one Watch"),
        (holding(vec![2, 1]), Malformed, "rising order"),
        (holding(vec![1, 2]), BadTicket, "floor"),
        (holding((1..=250_001).collect()), OverLimit, "250000"),
        (timestamped(Vec::new()), Malformed, "timestamp"),
        (timestamped(vec![7; 18]), BadTicket, "timestamp"),
        (after_hello(scan), Malformed, "not on the land"),
        (after_hello(binary(vec![0; 5 << 20])), OverLimit, "bytes"),
        (submitting(1, Vec::new()), Malformed, "more answers"),
        (spoiled(|it| it.sequence = 1), Malformed, "must rise"),
        (spoiled(|it| it.verb = 9), Malformed, "verb"),
        (spoiled(|it| it.place = None), Malformed, "and a place"),
    ] {
        let notice = soon(scene.say(messages, |notice| notice.close.is_some())).await;
        let close = notice.close.unwrap();
        assert!(close.reason() == reason && close.message.contains(words), "{words}: {close:?}");
    }
    scene.assert_unharmed().await;
}
