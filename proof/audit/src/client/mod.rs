//! A client that follows `docs/reference/protocol.md`, and records all that it sends and receives.

mod changes;
mod distance;
mod lie;
mod link;
mod merging;
mod redirection;
mod reports;
mod search;

use std::collections::BTreeMap;
use std::future::pending;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use rand::rngs::StdRng;

pub(crate) use self::lie::Lie;
use self::link::{Greeted, Link};
use self::redirection::{Outcome, Redirection};
use self::{changes::Changes, merging::Merging, reports::Reports, search::Search};
pub use self::{distance::Links, link::Access};
use crate::record::{Ending, Entry, Log, MS, now_us};
use crate::sight::Sight;
use crate::wire::{self, Change, Close, Hello, Notice, Pong, Redirect, Submit, Watch};
use crate::wire::{FEATURES, MERGES, MIN_WINDOW, PROTOCOL, request::Kind};
use crate::wire::{Offer, Reply, Say, say, talk};
use crate::world::{State, World};

const SILENCE_US: u64 = 1500 * MS;
/// Half of what the protocol allows.
const MAX_QUESTIONS: usize = 128;

struct Connection {
    url: String,
    link: Link,
    /// When it counts as silent, unless it speaks first.
    silent_us: u64,
    max_silence_us: u64,
    is_silent: bool,
    has_spoken: bool,
    window: u64,
    changes_sent: u64,
    answers_read: u64,
    /// The lowest sequence number that has yet to be put on it.
    next_sequence: u64,
    /// Unless this is 0, the server has read only the changes below it.
    credit: u64,
    reports: Reports,
    /// From this moment it looks for another connection. Until it has one, it mislays answers.
    forget_until_us: Option<u64>,
    /// Where the last Redirect with a transfer pointed.
    transfer_urls: Vec<String>,
}

pub(crate) struct Session {
    /// The last outcome for each id, or version read.
    pub outcomes: HashMap<u64, i64>,
    /// The highest sequence number that has been answered, and its outcome.
    pub last_answer: (u64, i64),
    pub world: Option<wire::World>,
    pub close: Option<Close>,
    /// Signs of life since the last frame, or the last change of connection.
    pub quiet_messages: u32,
    pub follows_transfers: bool,
    /// Whether it offers to take calls on each new connection.
    pub takes_calls: bool,
    log: Log,
    search: Search,
    connection: Option<Connection>,
    redirection: Option<Redirection>,
    /// How long a connection may be silent after its Hello.
    first_silence_us: u64,
    /// What the next connection will say first.
    hello: Hello,
    floor: Bytes,
    sight: Sight,
    lie: Option<Lie>,
    changes: Changes,
    merging: Option<Merging>,
    /// Until then its game takes no frames.
    dawdle_until_us: u64,
    next_request: u64,
    questions: BTreeMap<u64, Kind>,
}

impl Session {
    pub fn new(access: Access, avatar: u64, rng: StdRng) -> Self {
        let (token, token_layers) = (access.token.clone(), access.token_layers.clone());
        Self {
            outcomes: HashMap::default(),
            last_answer: (0, 0),
            world: None,
            close: None,
            quiet_messages: 0,
            follows_transfers: true,
            takes_calls: false,
            log: Log { avatar, token_layers, account: access.account.clone(), ..Log::default() },
            search: Search::new(access, rng),
            connection: None,
            redirection: None,
            first_silence_us: SILENCE_US,
            hello: Hello {
                protocol: PROTOCOL,
                token,
                avatar,
                features: FEATURES,
                ..Hello::default()
            },
            floor: Bytes::new(),
            sight: Sight::default(),
            lie: None,
            changes: Changes::default(),
            merging: None,
            dawdle_until_us: 0,
            next_request: 0,
            questions: BTreeMap::new(),
        }
    }

    /// Tells the check how far away it is, before its first request.
    pub fn note_round_trip(&mut self, round_trip_us: u64) {
        self.note(Entry::RoundTripUs(round_trip_us));
    }

    /// Names optional features, before its first connection.
    pub fn ask_for(&mut self, features: u64) {
        self.hello.features |= features;
    }

    pub fn submit(&mut self, mut changes: Vec<Change>) {
        for change in &mut changes {
            self.changes.add(change);
            if change.id == self.log.avatar {
                self.hello.near = change.place.or(self.hello.near);
            }
        }
        let submit = Submit { changes, ..Submit::default() };
        self.note(Entry::Scheduled(wire::encode(Kind::Submit(submit))));
        self.send_changes();
    }

    /// Asks a Read, a Scan or a SetRule, which `question` makes from its number.
    pub fn ask(&mut self, question: impl FnOnce(u64) -> Kind) {
        self.next_request += 1;
        let question = question(self.next_request);
        let message = wire::encode(question.clone());
        self.questions.insert(self.next_request, question);
        self.note(Entry::Scheduled(message.clone()));
        self.send(message);
    }

    /// Makes a call or sends a message, if its connection seems to work. Neither is ever sent again.
    pub fn say(&mut self, saying: impl FnOnce(u64) -> say::Kind) {
        if self.connection.as_ref().is_some_and(|it| !it.is_silent) {
            self.next_request += 1;
            self.send(wire::encode(Kind::Say(Say { kind: Some(saying(self.next_request)) })));
        }
    }

    /// Whether it may be asked for more. Changes beyond the window wait here.
    pub fn has_room(&self) -> bool {
        self.questions.len() < MAX_QUESTIONS && self.changes.count() < 100_000
    }

    pub fn is_answered(&self) -> bool {
        self.changes.count() == 0 && self.questions.is_empty()
    }

    pub fn count_unanswered(&self) -> usize {
        self.changes.count() + self.questions.len()
    }

    pub fn held(&self, id: u64) -> Option<&State> {
        self.sight.set.get(&id)
    }

    pub fn avatar(&self) -> u64 {
        self.log.avatar
    }

    pub fn is_viewer(&self) -> bool {
        self.log.avatar != 0
    }

    pub fn holds_anything(&self) -> bool {
        !self.sight.set.is_empty()
    }

    /// Acts as if the next answers were lost with the connection. So their changes are sent again,
    /// and the record shows whether both answers agree.
    pub fn mislay_answers(&mut self) {
        if let Some(connection) = &mut self.connection {
            connection.forget_until_us.get_or_insert(now_us() + 300 * MS);
        }
    }

    /// Acts as a game that hangs for a while, though its connection is still read.
    pub fn dawdle(&mut self, period_us: u64) {
        self.dawdle_until_us = now_us() + period_us;
        self.note(Entry::Dawdled);
    }

    /// Closes its connection, and sends a false Watch on every later one. It must hold something.
    pub fn start_lying(&mut self, lie: Lie) {
        (self.connection, self.redirection, self.lie) = (None, None, Some(lie));
        self.quiet_messages = 0;
        self.note(Entry::Lied(format!("{lie:?}")));
    }

    pub fn end(self, ending: Ending) -> Log {
        let ending = if self.close.is_some() { Ending::Left } else { ending };
        Log { ending, ended_us: now_us(), ..self.log }
    }

    /// Keeps the session going for a while. It is safe to cancel.
    pub async fn run_for(&mut self, period_us: u64) {
        let until_us = now_us() + period_us;
        while self.close.is_none() && now_us() < until_us {
            let wake_us = until_us.min(self.search_due_us());
            let pause = Duration::from_micros(wake_us.saturating_sub(now_us()));
            tokio::select! {
                biased;
                message = receive(&mut self.connection) => self.handle_message(message),
                outcome = follow(&mut self.redirection, &self.hello) => match outcome {
                    Outcome::Arrived(greeted) => self.start_on(greeted),
                    Outcome::Failed(unread) => {
                        self.redirection = None;
                        self.note(Entry::Stayed(unread));
                    }
                },
                greeted = self.search.outcome() => {
                    if let Some(greeted) = greeted {
                        self.start_on(greeted);
                    }
                }
                () = tokio::time::sleep(pause) => self.search_if_due(),
            }
        }
        self.send_changes();
        self.log.ticks += 1;
        self.log.late_ticks += u64::from(now_us() > until_us + 20 * MS);
    }

    fn search_due_us(&self) -> u64 {
        let needed_us = |it: &Connection| it.silent_us.min(it.forget_until_us.unwrap_or(u64::MAX));
        self.connection.as_ref().map_or(0, needed_us).max(self.search.due_us())
    }

    fn search_if_due(&mut self) {
        if now_us() < self.search_due_us() {
            return;
        }
        if let Some(connection) = &mut self.connection
            && now_us() >= connection.silent_us
            && !std::mem::replace(&mut connection.is_silent, true)
        {
            let url = connection.url.clone();
            self.search.rest(url.clone(), 0);
            self.note(Entry::Lost { url, why: "fell silent".into() });
        }
        self.search.dial();
    }

    /// Steps 2 to 4 of "Finding a server".
    fn start_on(&mut self, Greeted { url, link, greeting }: Greeted) {
        self.note(Entry::Greeted { url: url.clone(), message: greeting.clone() });
        let notice = wire::split(greeting).unwrap_or_default().0;
        if self.hello.ticket.is_empty() {
            self.hello.ticket = notice.greeting.clone().unwrap_or_default().ticket;
        }
        self.take(url, link);
        self.send(wire::encode(Kind::Hello(self.hello.clone())));
        if self.is_viewer() {
            let held_ids = self.sight.ids();
            let held_versions = held_ids.iter().map(|id| self.sight.set[id].version).collect();
            let floor = self.floor.clone();
            let mut watch = Watch { floor, held_ids, held_versions, held_parents: Vec::new() };
            if let Some(lie) = self.lie {
                lie.tell(&mut watch);
            }
            if self.sight.set.values().any(|it| it.parent != 0) {
                let parent = |&id| self.held(id).map_or(0, |it| it.parent);
                watch.held_parents = watch.held_ids.iter().map(parent).collect();
            }
            self.send(wire::encode(Kind::Watch(watch)));
        }
        self.ask_again(notice);
    }

    /// Steps 3 and 4 of following a transfer.
    fn handle_moved(&mut self) {
        let Some(Greeted { url, link, greeting }) =
            self.redirection.take().and_then(Redirection::into_connection)
        else {
            // The fault is the new server's, if the old one has named one.
            if let Some(connection) = &mut self.connection
                && let Some(url) = connection.transfer_urls.pop()
            {
                connection.url = url;
            }
            return self.hang_up("was gone when `moved` came".into(), 0);
        };
        self.note(Entry::Transferred { url: url.clone(), message: greeting.clone() });
        self.take(url, link);
        self.ask_again(wire::split(greeting).unwrap_or_default().0);
    }

    /// Makes a connection the session's only one.
    fn take(&mut self, url: String, link: Link) {
        self.search.finish();
        (self.redirection, self.quiet_messages) = (None, 0);
        let was_mute = self.connection.as_ref().is_some_and(|it| it.is_silent && !it.has_spoken);
        self.first_silence_us = if was_mute { self.first_silence_us * 2 } else { SILENCE_US };
        self.connection = Some(Connection {
            url,
            link,
            silent_us: now_us() + self.first_silence_us,
            max_silence_us: SILENCE_US,
            is_silent: false,
            has_spoken: false,
            window: MIN_WINDOW.into(),
            changes_sent: 0,
            answers_read: 0,
            next_sequence: 0,
            credit: 0,
            reports: Reports::default(),
            forget_until_us: None,
            transfer_urls: Vec::new(),
        });
    }

    fn ask_again(&mut self, greeting: Notice) {
        self.handle_notice(greeting);
        for question in self.questions.values_mut() {
            if let Kind::SetRule(ruling) = question {
                ruling.attempt += 1;
            }
        }
        for question in self.questions.clone().into_values() {
            self.send(wire::encode(question));
        }
        if self.takes_calls {
            self.handle_talk(talk::Kind::Probe(true));
        }
    }

    fn handle_message(&mut self, message: Option<Bytes>) {
        let (Some(message), Some(connection)) = (message, &mut self.connection) else {
            return self.hang_up("broke".into(), 0);
        };
        // Whatever is malformed goes into the record, for the check to report.
        let (notice, frame) = wire::split(message.clone()).unwrap_or_default();
        if notice.max_silence_ms != 0 {
            connection.max_silence_us = u64::from(notice.max_silence_ms) * MS;
        }
        (connection.silent_us, connection.has_spoken) =
            (now_us() + connection.max_silence_us, true);
        connection.reports.note_message(!frame.is_empty(), notice.report);
        connection.credit = notice.credit.unwrap_or(connection.credit);
        if std::mem::take(&mut connection.is_silent) {
            self.search.finish();
        }
        self.note(Entry::Received(message));
        self.quiet_messages += 1;
        if notice.renumber {
            self.sight.renumber();
        }
        if !frame.is_empty() {
            (self.quiet_messages, self.floor) = (0, notice.floor.clone());
            self.sight.apply(&frame, |_, _, _| ()).ok();
        }
        self.handle_notice(notice);
    }

    fn handle_notice(&mut self, notice: Notice) {
        if let (Some(welcome), Some(connection)) = (&notice.welcome, &mut self.connection) {
            (self.hello.ticket, self.world) = (welcome.ticket.clone(), welcome.world.clone());
            connection.window = welcome.window.into();
            connection.reports.is_on = welcome.features & wire::REPORTS != 0;
            let world = welcome.world.as_ref().filter(|_| welcome.features & MERGES != 0);
            self.merging = world
                .and_then(|world| World::parse(world).ok())
                .map(|world| Merging { world, stride_mm: welcome.stride_mm });
        }
        self.take_answers(&notice);
        if !notice.timestamp.is_empty() {
            self.changes.note_timestamp(notice.timestamp);
        }
        if notice.ping != 0 {
            self.send(wire::encode(Kind::Pong(Pong { ping: notice.ping })));
        }
        if let Some(talk) = notice.talk.and_then(|it| it.kind) {
            self.handle_talk(talk);
        }
        self.send_changes();
        if !notice.servers.is_empty() {
            self.search.learn(notice.servers);
        }
        match (notice.redirect, notice.close) {
            (_, Some(close)) if close.is_final() => self.close = Some(close),
            (_, Some(close)) => self.hang_up(format!("sent {close:?}"), close.retry_after_ms),
            _ if notice.moved => self.handle_moved(),
            (Some(redirect), _) => self.handle_redirect(redirect),
            _ => {}
        }
    }

    fn handle_talk(&mut self, talk: talk::Kind) {
        match talk {
            talk::Kind::Probe(_) => {
                self.say(|_| say::Kind::Offer(Offer { takes_calls: true, last_call: None }))
            }
            talk::Kind::Called(called) => {
                let payload = Some(wire::reply_to(&called.payload));
                self.say(|_| say::Kind::Reply(Reply { call: called.call, payload }));
            }
            talk::Kind::Outcome(_) | talk::Kind::Message(_) => {}
        }
    }

    fn handle_redirect(&mut self, redirect: Redirect) {
        let is_repeat =
            self.redirection.as_ref().map(Redirection::transfer) == Some(&redirect.transfer);
        let is_transfer = !redirect.transfer.is_empty();
        if is_repeat || is_transfer && !self.follows_transfers && !redirect.leaving {
            return;
        }
        if is_transfer && let Some(connection) = &mut self.connection {
            connection.transfer_urls = redirect.urls.clone();
        }
        self.redirection = Some(Redirection::new(redirect, self.search.access()));
    }

    fn take_answers(&mut self, notice: &Notice) {
        let Some(connection) = &mut self.connection else { return };
        let is_mislaying = connection.forget_until_us.is_some();
        for (&sequence, &outcome) in notice.answered.iter().zip(&notice.outcomes) {
            connection.answers_read += u64::from(!is_mislaying);
            // No region has heard of such a change, so to send it again would be to make it anew.
            let is_unavailable = outcome == -(wire::Refusal::Unavailable as i64);
            if (is_unavailable || !is_mislaying)
                && let Some(change) = self.changes.remove(sequence)
            {
                self.outcomes.insert(change.id, outcome);
                self.last_answer = self.last_answer.max((sequence, outcome));
            }
        }
        for reading in &notice.readings {
            self.questions.remove(&reading.request);
            self.outcomes.extend(reading.object.as_ref().map(|it| (it.id, it.version as i64)));
        }
        for scan in &notice.scans {
            self.questions.remove(&scan.request);
        }
    }

    fn hang_up(&mut self, why: String, retry_after_ms: u32) {
        if let Some(Connection { url, .. }) = self.connection.take() {
            self.search.rest(url.clone(), retry_after_ms);
            self.redirection.take_if(|it| !it.transfer().is_empty() || retry_after_ms > 0);
            self.quiet_messages = 0;
            self.note(Entry::Lost { url, why });
        }
    }

    /// Sends as many as the window and the credit have room for, and any report that is due.
    fn send_changes(&mut self) {
        let Some(connection) = &mut self.connection else { return };
        let answers_read = connection.answers_read;
        let room = (connection.window + answers_read).saturating_sub(connection.changes_sent);
        let is_held = (1..connection.next_sequence).contains(&connection.credit);
        let room = if is_held { 0 } else { room as usize };
        let mut submits = self.changes.pack(connection.next_sequence, room, self.merging);
        for change in submits.iter().flat_map(|submit| &submit.changes) {
            connection.changes_sent += 1;
            connection.next_sequence = change.sequence + 1;
        }
        for merge in submits.iter().flat_map(|submit| &submit.merges) {
            connection.changes_sent += merge.replaced.len() as u64;
        }
        if now_us() >= self.dawdle_until_us {
            connection.reports.add_to(&mut submits);
        }
        for submit in submits {
            self.send(wire::encode(Kind::Submit(Submit { answers_read, ..submit })));
        }
    }

    fn send(&mut self, message: Bytes) {
        if let Some(connection) = &mut self.connection {
            connection.link.send(message.clone());
            self.note(Entry::Sent(message));
        }
    }

    fn note(&mut self, entry: Entry) {
        self.log.entries.push((now_us(), entry));
    }
}

async fn receive(connection: &mut Option<Connection>) -> Option<Bytes> {
    match connection {
        Some(connection) => connection.link.receive().await,
        None => pending().await,
    }
}

async fn follow(redirection: &mut Option<Redirection>, hello: &Hello) -> Outcome {
    let hello = |transfer| wire::encode(Kind::Hello(Hello { transfer, ..hello.clone() }));
    match redirection {
        Some(redirection) => redirection.outcome(hello).await,
        None => pending().await,
    }
}
