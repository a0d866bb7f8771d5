//! Connections that have not been welcomed yet: following a redirect, or looking for any server.

use std::{collections::VecDeque, time::Duration};

use meridian_world::Moment;

use crate::{Action, ConnectionId, Error, roster::Roster};

/// An attempt that has taken this long gets a rival. It may still win: the network may be slow.
const HEAD_START: Duration = Duration::from_millis(300);
/// Less, for a server that was only a guess and has not even opened the socket. It may have been
/// dead for long, and a new session's first changes are due in 250 ms like any others.
const FIRST_SIGN: Duration = Duration::from_millis(50);
/// An attempt that has taken this long has failed.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
/// How soon to look again when no server is worth trying.
const PAUSE: Duration = Duration::from_millis(60);
const MAX_ATTEMPTS: usize = 4;
/// Redirects in a row beyond this many are a loop.
const MAX_HOPS: u32 = 5;

/// Opens connections until one is welcomed.
#[derive(Debug)]
pub(crate) struct Dialer {
    pub roster: Roster,
    /// Sockets to open and close, and greetings to send on them, in order.
    pub actions: VecDeque<Action>,
    attempts: Vec<Attempt>,
    /// Without a search, the session has a server, and a failed attempt is just dropped.
    search: Option<Search>,
    patience: Duration,
    detours: u32,
    last_id: u32,
    last_problem: String,
}

#[derive(Debug)]
struct Attempt {
    id: ConnectionId,
    url: String,
    hops: u32,
    began: Moment,
}

#[derive(Debug)]
struct Search {
    began: Moment,
    next_attempt: Moment,
    /// An overloaded server that is to be asked next, and how long it goes without a rival.
    busy: Option<(String, Duration)>,
}

impl Dialer {
    pub fn new(roster: Roster, patience: Duration) -> Self {
        Self {
            roster,
            actions: VecDeque::new(),
            attempts: Vec::new(),
            search: None,
            patience,
            detours: 0,
            last_id: 0,
            last_problem: "none was given".to_owned(),
        }
    }

    pub fn is_searching(&self) -> bool {
        self.search.is_some()
    }

    /// Starts to look for any server. A move that is under way keeps its head start.
    pub fn search(&mut self, now: Moment) {
        let next_attempt = self.attempts.last().map_or(now, |last| last.began + HEAD_START);
        self.search.get_or_insert(Search { began: now, next_attempt, busy: None });
    }

    /// Drops every attempt, and stops looking.
    pub fn stop(&mut self) {
        self.actions.extend(self.attempts.drain(..).map(|attempt| Action::Close(attempt.id)));
        self.search = None;
        self.detours = 0;
    }

    /// Follows a redirect from the session's own server, in place of any earlier one.
    pub fn start_move(&mut self, now: Moment, url: String) {
        if !self.is_trying(&url) {
            self.stop();
            self.detours = 1;
            self.open(now, url, 1);
        }
    }

    /// Redirects and failed attempts since the last welcome.
    pub fn detours(&self) -> u32 {
        self.detours
    }

    /// An attempt's socket is open, so its server is alive and gets the whole head start.
    pub fn handle_opened(&mut self, id: ConnectionId) {
        let attempt = self.attempts.iter().find(|attempt| attempt.id == id);
        if let (Some(attempt), Some(search)) = (attempt, &mut self.search) {
            search.next_attempt = search.next_attempt.max(attempt.began + HEAD_START);
        }
    }

    pub fn has(&self, id: ConnectionId) -> bool {
        self.attempts.iter().any(|attempt| attempt.id == id)
    }

    /// Ends the race, and returns the winner's address.
    pub fn handle_welcome(&mut self, id: ConnectionId) -> Option<String> {
        let winner = self.take(id)?;
        self.roster.forgive(&winner.url);
        self.stop();
        Some(winner.url)
    }

    /// Follows a redirect that answered an attempt's Hello, if it leads anywhere new.
    pub fn handle_redirect(&mut self, now: Moment, id: ConnectionId, url: String) {
        let Some(attempt) = self.take(id) else { return };
        self.actions.push_back(Action::Close(id));
        self.detours = self.detours.saturating_add(1);
        if attempt.hops >= MAX_HOPS {
            self.blame(now, &attempt.url, "its redirects lead in a circle", Duration::ZERO);
        } else if self.is_trying(&url) || self.roster.is_suspect(now, &url) {
            // The cluster has yet to notice what this client has. Ask again in a moment: after
            // enough detours, a server keeps the viewer itself.
            let pause = self.roster.jittered(PAUSE);
            self.attempt_by(now + pause);
        } else {
            self.open(now, url, attempt.hops + 1);
        }
    }

    /// Gives an attempt up.
    pub fn fail(&mut self, now: Moment, id: ConnectionId, problem: &str, retry_after: Duration) {
        let Some(attempt) = self.take(id) else { return };
        self.actions.push_back(Action::Close(id));
        self.detours = self.detours.saturating_add(1);
        self.blame(now, &attempt.url, problem, retry_after);
        self.attempt_by(now);
    }

    /// A login was refused for overload. Other servers would only send it back here, and racing
    /// them would add to the load. So it waits, and then asks this one again, alone.
    pub fn wait_for_turn(&mut self, now: Moment, id: ConnectionId, problem: &str, wait: Duration) {
        let Some(Attempt { url, .. }) = self.attempts.iter().find(|it| it.id == id) else { return };
        let (url, began) = (url.clone(), self.search.as_ref().map_or(now, |search| search.began));
        self.stop();
        self.blame(now, &url, problem, wait);
        let next_attempt = now + self.roster.jittered(wait.max(PAUSE));
        self.search = Some(Search { began, next_attempt, busy: Some((url, wait.max(HEAD_START))) });
    }

    /// Notes that a server failed, so that others are preferred.
    pub fn blame(&mut self, now: Moment, url: &str, problem: &str, retry_after: Duration) {
        self.last_problem = format!("{url}: {problem}");
        self.roster.blame(now, url, retry_after);
    }

    pub fn next_timeout(&self) -> Option<Moment> {
        let expiry = self.attempts.first().map(|oldest| oldest.began + ATTEMPT_TIMEOUT);
        expiry.into_iter().chain(self.search.as_ref().map(|search| search.next_attempt)).min()
    }

    pub fn handle_timeout(&mut self, now: Moment) -> Result<(), Error> {
        while let Some(oldest) = self.attempts.first()
            && now - oldest.began >= ATTEMPT_TIMEOUT
        {
            self.fail(now, oldest.id, "it did not answer", Duration::ZERO);
        }
        let Some(search) = self.search.as_mut().filter(|it| it.next_attempt <= now) else {
            return Ok(());
        };
        if now - search.began > self.patience {
            let unanswered = self.attempts.first().map(|it| format!("{}: no answer", it.url));
            let last_problem = unanswered.unwrap_or_else(|| self.last_problem.clone());
            return Err(Error::Unreachable { last_problem });
        }
        if let Some((url, head_start)) = search.busy.take() {
            self.open(now, url, 1);
            self.search.iter_mut().for_each(|search| search.next_attempt = now + head_start);
            return Ok(());
        }
        search.next_attempt = now + PAUSE;
        if self.attempts.len() < MAX_ATTEMPTS
            && let Some(url) = self.roster.choose(now, |url| !self.is_trying(url))
        {
            self.open(now, url, 0);
        }
        Ok(())
    }

    fn open(&mut self, now: Moment, url: String, hops: u32) {
        self.last_id += 1;
        let id = ConnectionId(self.last_id);
        self.actions.push_back(Action::Open(id, url.clone()));
        self.attempts.push(Attempt { id, url, hops, began: now });
        if let Some(search) = &mut self.search {
            search.next_attempt = now + if hops == 0 { FIRST_SIGN } else { HEAD_START };
        }
    }

    fn attempt_by(&mut self, moment: Moment) {
        if let Some(search) = &mut self.search {
            search.next_attempt = search.next_attempt.min(moment);
        }
    }

    fn is_trying(&self, url: &str) -> bool {
        self.attempts.iter().any(|attempt| attempt.url == url)
    }

    fn take(&mut self, id: ConnectionId) -> Option<Attempt> {
        let position = self.attempts.iter().position(|attempt| attempt.id == id)?;
        Some(self.attempts.remove(position))
    }
}
