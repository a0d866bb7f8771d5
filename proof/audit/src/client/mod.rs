//! A client that follows `docs/protocol.md`, and records all that it sends and receives.

mod distance;
mod link;
mod search;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use foldhash::HashMap;
use rand::rngs::StdRng;

pub use self::{distance::Links, link::Access};
use self::{link::Link, search::Search};
use crate::record::{Ending, Entry, Log, MS, now_us};
use crate::sight::Sight;
use crate::wire::{self, Change, Close, Hello, Notice, Place, Submit, Watch, request::Kind};

const SILENCE_US: u64 = 1500 * MS;
const CHANGES_PER_SUBMIT: usize = 1000;
/// Half of what the protocol allows.
const MAX_QUESTIONS: usize = 128;

struct Connection {
    url: String,
    link: Link,
    heard_us: u64,
    is_silent: bool,
    window: u64,
    changes_sent: u64,
    answers_read: u64,
    /// The lowest sequence number that has yet to be put on it.
    next_sequence: u64,
    /// From this moment it looks for another connection. Until it has one, it mislays answers.
    forget_until_us: Option<u64>,
}

pub(crate) struct Session {
    /// The last outcome for each id, or version read.
    pub outcomes: HashMap<u64, i64>,
    pub world: Option<wire::World>,
    pub close: Option<Close>,
    /// Signs of life since the last frame, or the last change of connection.
    pub quiet_messages: u32,
    log: Log,
    search: Search,
    connection: Option<Connection>,
    ticket: Bytes,
    floor: Bytes,
    near: Option<Place>,
    sight: Sight,
    next_sequence: u64,
    /// One more than the highest sequence number that has been put on a connection.
    next_unsent: u64,
    changes: BTreeMap<u64, Change>,
    /// Each timestamp that was read, by the first sequence number that had not been sent by then.
    timestamps: BTreeMap<u64, Bytes>,
    next_request: u64,
    questions: BTreeMap<u64, Bytes>,
}

impl Session {
    pub fn new(access: Access, avatar: u64, rng: StdRng) -> Self {
        Self {
            outcomes: HashMap::default(),
            world: None,
            close: None,
            quiet_messages: 0,
            log: Log { avatar, ..Log::default() },
            search: Search::new(access, rng),
            connection: None,
            ticket: Bytes::new(),
            floor: Bytes::new(),
            near: None,
            sight: Sight::default(),
            next_sequence: 1,
            next_unsent: 1,
            changes: BTreeMap::new(),
            timestamps: BTreeMap::new(),
            next_request: 0,
            questions: BTreeMap::new(),
        }
    }

    /// Tells the check how far away it is, before its first request.
    pub fn note_round_trip(&mut self, round_trip_us: u64) {
        self.note(Entry::RoundTripUs(round_trip_us));
    }

    pub fn submit(&mut self, mut changes: Vec<Change>) {
        for change in &mut changes {
            change.sequence = self.next_sequence;
            self.next_sequence += 1;
            self.changes.insert(change.sequence, change.clone());
            if change.id == self.log.avatar {
                self.near = change.place.or(self.near);
            }
        }
        self.note(Entry::Scheduled(wire::encode(Kind::Submit(Submit {
            changes,
            ..Submit::default()
        }))));
        self.send_changes();
    }

    /// Asks a Read or a Scan, which `question` makes from its number.
    pub fn ask(&mut self, question: impl FnOnce(u64) -> Kind) {
        self.next_request += 1;
        let message = wire::encode(question(self.next_request));
        self.questions.insert(self.next_request, message.clone());
        self.note(Entry::Scheduled(message.clone()));
        self.send(message);
    }

    /// Whether it may be asked for more. Changes beyond the window wait here.
    pub fn has_room(&self) -> bool {
        self.questions.len() < MAX_QUESTIONS && self.changes.len() < 100_000
    }

    pub fn is_answered(&self) -> bool {
        self.changes.is_empty() && self.questions.is_empty()
    }

    /// Acts as if the next answers were lost with the connection. So their changes are sent again,
    /// and the record shows whether both answers agree.
    pub fn mislay_answers(&mut self) {
        if let Some(connection) = &mut self.connection {
            connection.forget_until_us.get_or_insert(now_us() + 300 * MS);
        }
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
                Some(Ok((url, greeting))) = self.search.attempts.join_next() => {
                    self.handle_greeting(url, greeting);
                }
                () = tokio::time::sleep(pause) => self.search_if_due(),
            }
        }
        self.log.ticks += 1;
        self.log.late_ticks += u64::from(now_us() > until_us + 20 * MS);
    }

    fn search_due_us(&self) -> u64 {
        let needed_us = self.connection.as_ref().map_or(0, |connection| {
            (connection.heard_us + SILENCE_US).min(connection.forget_until_us.unwrap_or(u64::MAX))
        });
        needed_us.max(self.search.due_us())
    }

    fn search_if_due(&mut self) {
        if now_us() < self.search_due_us() {
            return;
        }
        if let Some(connection) = &mut self.connection
            && now_us() >= connection.heard_us + SILENCE_US
            && !std::mem::replace(&mut connection.is_silent, true)
        {
            self.search.shun(connection.url.clone(), 0);
            self.note(Entry::Lost);
        }
        if let Some(url) = self.search.choose() {
            self.search.attempt(url, self.hello(), true);
        }
    }

    fn hello(&self) -> Bytes {
        wire::encode(Kind::Hello(Hello {
            protocol: 1,
            token: self.search.access.token.clone(),
            ticket: self.ticket.clone(),
            avatar: self.log.avatar,
            near: self.near,
            detours: self.search.detours,
            next_sequence: self.next_unsent,
        }))
    }

    fn handle_greeting(&mut self, url: String, greeting: Result<(Link, Bytes)>) {
        self.search.trying.remove(&url);
        let Ok((link, message)) = greeting else {
            self.search.shun(url, 0);
            return self.search.turn_back();
        };
        self.note(Entry::Greeted { url: url.clone(), message: message.clone() });
        let notice = wire::split(message).unwrap_or_default().0;
        if let Some(welcome) = &notice.welcome {
            (self.ticket, self.world) = (welcome.ticket.clone(), welcome.world.clone());
            self.move_to(url, link, welcome.window);
            return self.handle_notice(notice);
        }
        match (notice.redirect, notice.close) {
            (_, Some(close)) if close.is_final() => self.close = Some(close),
            (Some(redirect), _) if !self.search.is_shunned(&redirect.url) => {
                self.search.detours += 1;
                self.search.attempt(redirect.url, self.hello(), false);
            }
            (Some(_), _) => self.search.turn_back(),
            (None, close) => {
                self.search.shun(url, close.unwrap_or_default().retry_after_ms);
                self.search.turn_back();
            }
        }
    }

    /// Steps 2 to 4 of "Changing server".
    fn move_to(&mut self, url: String, link: Link, window: u32) {
        self.search.finish();
        self.quiet_messages = 0;
        self.connection = Some(Connection {
            url,
            link,
            heard_us: now_us(),
            is_silent: false,
            window: window.into(),
            changes_sent: 0,
            answers_read: 0,
            next_sequence: 0,
            forget_until_us: None,
        });
        let (held_ids, held_versions): (Vec<_>, _) =
            self.sight.set.iter().map(|(&id, state)| (id, state.version)).unzip();
        self.sight.watch(&held_ids);
        self.send(wire::encode(Kind::Watch(Watch {
            floor: self.floor.clone(),
            held_ids,
            held_versions,
            budget_bytes_per_s: 0,
            next_sequence: self.next_unsent,
        })));
        for question in self.questions.clone().into_values() {
            self.send(question);
        }
    }

    fn handle_message(&mut self, message: Option<Bytes>) {
        let (Some(message), Some(connection)) = (message, &mut self.connection) else {
            return self.hang_up(0);
        };
        (connection.heard_us, connection.is_silent) = (now_us(), false);
        self.note(Entry::Received(message.clone()));
        // Whatever is malformed is in the record by now, for the check to report.
        let (notice, frame) = wire::split(message).unwrap_or_default();
        self.quiet_messages += 1;
        if !frame.is_empty() {
            self.quiet_messages = 0;
            self.sight.apply(&frame, |_, _, _| ()).ok();
        }
        self.handle_notice(notice);
    }

    fn handle_notice(&mut self, notice: Notice) {
        self.take_answers(&notice);
        if !notice.timestamp.is_empty() {
            self.timestamps.insert(self.next_unsent, notice.timestamp);
        }
        self.send_changes();
        if !notice.floor.is_empty() {
            self.floor = notice.floor;
        }
        if !notice.servers.is_empty() {
            let urls = &mut self.search.access.urls;
            urls.extend(notice.servers);
            urls.sort();
            urls.dedup();
        }
        match (notice.redirect, notice.close) {
            (_, Some(close)) if close.is_final() => self.close = Some(close),
            (_, Some(close)) => self.hang_up(close.retry_after_ms),
            (Some(redirect), _) => self.search.attempt(redirect.url, self.hello(), false),
            _ => {}
        }
    }

    fn take_answers(&mut self, notice: &Notice) {
        let Some(connection) = &mut self.connection else { return };
        let is_mislaying = connection.forget_until_us.is_some();
        for (sequence, &outcome) in notice.answered.iter().zip(&notice.outcomes) {
            connection.answers_read += u64::from(!is_mislaying);
            // No region has heard of such a change, so to send it again would be to make it anew.
            let is_unavailable = outcome == -(wire::Refusal::Unavailable as i64);
            if (is_unavailable || !is_mislaying)
                && let Some(change) = self.changes.remove(sequence)
            {
                self.outcomes.insert(change.id, outcome);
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

    fn hang_up(&mut self, retry_after_ms: u32) {
        if let Some(connection) = self.connection.take() {
            self.search.shun(connection.url, retry_after_ms);
            self.quiet_messages = 0;
            self.note(Entry::Lost);
        }
    }

    /// Sends as many as the window has room for.
    fn send_changes(&mut self) {
        let Some(connection) = &mut self.connection else { return };
        let answers_read = connection.answers_read;
        let room = (connection.window + answers_read).saturating_sub(connection.changes_sent);
        let unsent = self.changes.range(connection.next_sequence..).map(|(_, it)| it.clone());
        let changes: Vec<_> = unsent.take(room as usize).collect();
        let Some(last) = changes.last() else { return };
        connection.changes_sent += changes.len() as u64;
        connection.next_sequence = last.sequence + 1;
        self.next_unsent = self.next_unsent.max(connection.next_sequence);
        let timestamp = |it: &Change| self.timestamps.range(..=it.sequence).next_back();
        let runs = changes.chunk_by(|one, next| timestamp(one) == timestamp(next));
        let submits = runs.flat_map(|run| run.chunks(CHANGES_PER_SUBMIT)).map(|changes| Submit {
            answers_read,
            timestamp: timestamp(&changes[0]).map(|it| it.1.clone()).unwrap_or_default(),
            changes: changes.to_vec(),
        });
        for submit in Vec::from_iter(submits) {
            self.send(wire::encode(Kind::Submit(submit)));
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
        None => std::future::pending().await,
    }
}
