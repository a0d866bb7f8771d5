//! Connections that have not been greeted yet: looking for any server, or following a Redirect.

use std::{collections::VecDeque, time::Duration};

use meridian_world::Moment;

use crate::{Action, ConnectionId, Error, roster::Roster};

/// So many servers are dialled at once. No timer could tell a dead server from a distant one in
/// time for a login, and a cluster has at least this many failure domains.
const RACERS: usize = 3;
/// While nobody answers, another attempt starts this often.
const ANOTHER_AFTER: Duration = Duration::from_secs(1);
/// An attempt that has taken this long has failed.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);

/// Opens connections until one is greeted.
#[derive(Debug)]
pub(crate) struct Dialer {
    roster: Roster,
    /// Sockets to open and close, in order.
    actions: VecDeque<Action>,
    /// Oldest first.
    attempts: Vec<Attempt>,
    /// Without a search, the session has a server, and a failed attempt is not replaced.
    search: Option<Search>,
    /// Since when no server has welcomed the session.
    unserved_since: Option<Moment>,
    patience: Duration,
    last_id: u32,
    last_problem: String,
}

#[derive(Debug)]
struct Attempt {
    id: ConnectionId,
    url: String,
    began: Moment,
}

#[derive(Debug)]
struct Search {
    /// Nothing is dialled before this.
    starts: Moment,
    /// When to look at the roster again.
    next_look: Moment,
}

impl Dialer {
    pub fn new(roster: Roster, patience: Duration) -> Self {
        Self {
            roster,
            actions: VecDeque::new(),
            attempts: Vec::new(),
            search: None,
            unserved_since: None,
            patience,
            last_id: 0,
            last_problem: "none was given".to_owned(),
        }
    }

    pub fn learn(&mut self, servers: Vec<String>) {
        self.roster.learn(servers);
    }

    pub fn is_searching(&self) -> bool {
        self.search.is_some()
    }

    pub fn is_dialling(&self) -> bool {
        !self.attempts.is_empty()
    }

    pub fn has(&self, id: ConnectionId) -> bool {
        self.attempts.iter().any(|attempt| attempt.id == id)
    }

    /// Starts to look for any server, after a `pause` and some jitter.
    pub fn search(&mut self, now: Moment, pause: Duration) {
        self.stop();
        let starts = now + self.roster.jittered(pause);
        self.search = Some(Search { starts, next_look: starts });
        self.unserved_since.get_or_insert(now);
    }

    /// Dials the servers of a Redirect, in place of any earlier attempts.
    pub fn follow(&mut self, now: Moment, urls: Vec<String>) {
        self.stop();
        urls.into_iter().take(RACERS).for_each(|url| self.open(now, url));
    }

    /// Drops every attempt, and stops looking.
    pub fn stop(&mut self) {
        self.actions.extend(self.attempts.drain(..).map(|attempt| Action::Close(attempt.id)));
        self.search = None;
    }

    /// Ends the race, and returns the winner's address.
    pub fn handle_greeting(&mut self, id: ConnectionId) -> Option<String> {
        let winner = self.take(id)?;
        self.stop();
        Some(winner.url)
    }

    /// The server at `url` is serving the session.
    pub fn handle_served(&mut self, url: &str) {
        self.roster.forgive(url);
        self.unserved_since = None;
    }

    /// Gives an attempt up.
    pub fn fail(&mut self, now: Moment, id: ConnectionId, problem: &str) {
        let Some(attempt) = self.take(id) else { return };
        self.actions.push_back(Action::Close(id));
        self.blame(now, &attempt.url, problem);
        self.search.iter_mut().for_each(|search| search.next_look = search.starts.max(now));
    }

    /// Notes that a server failed, so that others are preferred.
    pub fn blame(&mut self, now: Moment, url: &str, problem: &str) {
        self.last_problem = format!("{url}: {problem}");
        self.roster.blame(now, url);
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn next_timeout(&self) -> Option<Moment> {
        let expiry = self.attempts.first().map(|oldest| oldest.began + ATTEMPT_TIMEOUT);
        expiry.into_iter().chain(self.search.as_ref().map(|search| search.next_look)).min()
    }

    pub fn handle_timeout(&mut self, now: Moment) -> Result<(), Error> {
        while let Some(oldest) = self.attempts.first()
            && now - oldest.began >= ATTEMPT_TIMEOUT
        {
            self.fail(now, oldest.id, "it did not answer");
        }
        if self.search.as_ref().is_none_or(|search| now < search.next_look) {
            return Ok(());
        }
        if self.unserved_since.is_some_and(|then| now - then > self.patience) {
            let unanswered = self.attempts.first().map(|it| format!("{}: no answer", it.url));
            let last_problem = unanswered.unwrap_or_else(|| self.last_problem.clone());
            return Err(Error::Unreachable { last_problem });
        }
        while let Some(url) = self.next_address(now) {
            self.open(now, url);
        }
        let another = self.attempts.last().map_or(now, |last| last.began) + ANOTHER_AFTER;
        let next_look = self.roster.next_rested(now).into_iter().chain([another]);
        let next_look = next_look.filter(|&at| at > now).min().unwrap_or(now + ANOTHER_AFTER);
        self.search.iter_mut().for_each(|search| search.next_look = next_look);
        Ok(())
    }

    /// An address is dialled twice only if there is no other: it may be a load balancer's.
    fn next_address(&self, now: Moment) -> Option<String> {
        let is_stuck = self.attempts.last().is_some_and(|last| now - last.began >= ANOTHER_AFTER);
        let dialled = Vec::from_iter(self.attempts.iter().map(|attempt| attempt.url.as_str()));
        let fresh = || self.roster.choose(now, &dialled);
        match is_stuck {
            true => fresh().or_else(|| self.roster.choose(now, &[])),
            false => (self.attempts.len() < RACERS).then(fresh)?,
        }
    }

    fn open(&mut self, now: Moment, url: String) {
        self.last_id += 1;
        let id = ConnectionId(self.last_id);
        self.actions.push_back(Action::Open(id, url.clone()));
        self.attempts.push(Attempt { id, url, began: now });
    }

    fn take(&mut self, id: ConnectionId) -> Option<Attempt> {
        let position = self.attempts.iter().position(|attempt| attempt.id == id)?;
        Some(self.attempts.remove(position))
    }
}
