//! A session, the servers that the test plays for it, and things for them to say.

use std::time::Duration;

use meridian_client::{Action, CloseReason, Config, ConnectionId, Event, Holder, Session};
use meridian_protocol::{
    Features, PROTOCOL, join_notice,
    wire::{self, Notice, request::Kind},
};
use meridian_world::{Change, Edit, Moment, ObjectId, Patch, Place, Version, World};
use prost::Message;

pub const AVATAR: ObjectId = ObjectId(7);
pub const WINDOW: u32 = 300;

/// Stands in for a set: each byte of a frame is an id that enters. Renumbering sorts them.
#[derive(Default)]
pub struct Ids(pub Vec<u64>);

impl Holder for Ids {
    fn parents_of(&self, _: &[u64]) -> Vec<u64> {
        Vec::new()
    }

    fn renumber(&mut self) -> (Vec<u64>, Vec<u64>) {
        self.0.sort_unstable();
        (self.0.clone(), vec![1; self.0.len()])
    }
}

/// A session, and the far end of every connection that it has opened.
pub struct Stage {
    pub session: Session<Ids>,
    pub now: Moment,
    pub ends: Vec<End>,
}

pub struct End {
    pub id: ConnectionId,
    pub url: String,
    pub is_open: bool,
    pub inbox: Vec<Kind>,
}

impl Stage {
    pub fn new(servers: &[&str]) -> Self {
        Self::with(Config::new(servers.to_vec()))
    }

    pub fn with(config: Config) -> Self {
        let avatar = Some((AVATAR, Place::default()));
        let config = Config { avatar, max_unanswered: 2000, ..config };
        Self { session: Session::new(config, 1, Moment(0)), now: Moment(0), ends: Vec::new() }
    }

    /// A session on server `a`, which knows of `b` and `c` too.
    pub fn connected() -> Self {
        let mut stage = Self::new(&["a", "b", "c"]);
        stage.welcome("a");
        stage.inbox("a");
        stage.events();
        stage
    }

    fn obey(&mut self) {
        while let Some(action) = self.session.poll_action() {
            let (Action::Open(id, _) | Action::Send(id, _) | Action::Close(id)) = action;
            match (action, self.ends.iter_mut().find(|end| end.id == id && end.is_open)) {
                (Action::Open(_, url), None) => {
                    self.ends.push(End { id, url, is_open: true, inbox: Vec::new() });
                }
                (Action::Send(_, bytes), Some(end)) => {
                    end.inbox.extend(wire::Request::decode(&bytes[..]).unwrap().kind);
                }
                (Action::Close(_), Some(end)) => end.is_open = false,
                (action, _) => panic!("{action:?} makes no sense"),
            }
        }
    }

    pub fn open(&mut self) -> Vec<&str> {
        self.obey();
        self.ends.iter().filter(|end| end.is_open).map(|end| end.url.as_str()).collect()
    }

    pub fn end(&mut self, url: &str) -> &mut End {
        self.obey();
        self.ends.iter_mut().rfind(|end| end.url == url).expect("it was never dialled")
    }

    pub fn inbox(&mut self, url: &str) -> Vec<Kind> {
        std::mem::take(&mut self.end(url).inbox)
    }

    /// The sequence numbers that a server was sent since it last looked.
    pub fn sequences(&mut self, url: &str) -> Vec<u64> {
        sequences_in(self.inbox(url))
    }

    /// The Submits that a server was sent since it last looked, as in `[1, 2] at "a" resent`.
    pub fn submits(&mut self, url: &str) -> Vec<String> {
        let describe = |kind| {
            let Kind::Submit(wire::Submit { changes, timestamp, resent, .. }) = kind else {
                return None;
            };
            let sequences = Vec::from_iter(changes.iter().map(|change| change.sequence));
            let timestamp = String::from_utf8(timestamp).unwrap();
            Some(format!("{sequences:?} at {timestamp:?}{}", if resent { " resent" } else { "" }))
        };
        self.inbox(url).into_iter().filter_map(describe).collect()
    }

    /// Greets the client with a ticket and a timestamp that are both `url`, and takes its Hello.
    pub fn greet(&mut self, url: &str) -> wire::Hello {
        let greeting = Some(wire::Greeting { protocol: PROTOCOL, ticket: url.into() });
        self.say(url, Notice { greeting, ..timestamp(url) });
        let Kind::Hello(hello) = self.end(url).inbox.remove(0) else { panic!("no Hello") };
        hello
    }

    /// Takes the Watch that must come next.
    pub fn watch(&mut self, url: &str) -> wire::Watch {
        let Kind::Watch(watch) = self.end(url).inbox.remove(0) else { panic!("no Watch") };
        watch
    }

    pub fn welcome(&mut self, url: &str) -> wire::Hello {
        let hello = self.greet(url);
        self.say(url, welcome());
        hello
    }

    pub fn say(&mut self, url: &str, notice: Notice) {
        self.show(url, notice, &[]);
    }

    pub fn show(&mut self, url: &str, notice: Notice, frame: &[u8]) {
        let mut message = Vec::new();
        join_notice(&notice, &mut message);
        message.extend(frame);
        let id = self.end(url).id;
        self.session.handle_message(self.now, id, &message, |set, frame| {
            set.0.extend(frame.iter().map(|&id| u64::from(id)));
            Ok(())
        });
    }

    pub fn hang_up(&mut self, url: &str) {
        let id = self.end(url).id;
        self.session.handle_closed(self.now, id, "connection refused");
    }

    /// Lets time pass, waking the session only when it asks.
    pub fn wait(&mut self, ms: u64) {
        let until = self.now + Duration::from_millis(ms);
        while let Some(due) = self.session.next_timeout().filter(|&due| due <= until) {
            self.now = self.now.max(due);
            self.session.handle_timeout(self.now);
        }
        self.now = until;
    }

    /// The same, while the server at `url` gives signs of life.
    pub fn wait_hearing(&mut self, url: &str, ms: u64) {
        for _ in 0..ms / 250 {
            self.wait(250);
            self.say(url, Notice::default());
        }
        self.wait(ms % 250);
    }

    pub fn walk(&mut self, steps: u32) {
        for x in 1..=steps {
            self.session.submit(step_to(x)).unwrap();
        }
        self.obey();
    }

    pub fn events(&mut self) -> Vec<Event> {
        std::iter::from_fn(|| self.session.poll_event()).collect()
    }
}

pub fn step_to(x: u32) -> Change {
    let patch = Patch { place: Some(Place::new(x, 0, 0)), ..Patch::default() };
    Change { id: AVATAR, edit: Edit::Update(patch), expected: None }
}

pub fn welcome() -> Notice {
    let config = "name = 'town'\nregions = [2, 2]\nregion_side_m = 256\nthreshold = 0.02";
    let world = Some((&World::from_toml(config).unwrap()).into());
    let welcome = wire::Welcome {
        ticket: b"ticket".into(),
        world,
        window: WINDOW,
        copies: 3,
        features: Features::RULES.bits(),
        ..<_>::default()
    };
    Notice { welcome: Some(welcome), ..Notice::default() }
}

pub fn redirect(urls: &[&str]) -> Notice {
    let urls = urls.iter().map(|&url| url.to_owned()).collect();
    Notice { redirect: Some(wire::Redirect { urls, ..<_>::default() }), ..Notice::default() }
}

pub fn transfer(url: &str, key: &str) -> Notice {
    let redirect =
        wire::Redirect { urls: vec![url.to_owned()], transfer: key.into(), leaving: false };
    Notice { redirect: Some(redirect), ..Notice::default() }
}

pub fn moved() -> Notice {
    Notice { moved: true, ..Notice::default() }
}

pub fn timestamp(timestamp: &str) -> Notice {
    Notice { timestamp: timestamp.into(), ..Notice::default() }
}

pub fn close(reason: CloseReason, retry_after_ms: u32) -> Notice {
    let close = wire::Close { reason: reason.into(), message: "why".to_owned(), retry_after_ms };
    Notice { close: Some(close), ..Notice::default() }
}

pub fn floor(floor: &[u8]) -> Notice {
    Notice { floor: floor.into(), ..Notice::default() }
}

pub fn answers(sequences: impl IntoIterator<Item = u64>) -> Notice {
    let mut notice = Notice::default();
    sequences.into_iter().for_each(|it| notice.push_answer(it, Ok(Version(it))));
    notice
}

/// The numbers of the changes among some `requests`.
pub fn sequences_in(requests: Vec<Kind>) -> Vec<u64> {
    let changes = requests.into_iter().flat_map(|kind| match kind {
        Kind::Submit(submit) => submit.changes,
        _ => Vec::new(),
    });
    changes.map(|change| change.sequence).collect()
}
