//! Connections that have not been greeted yet: looking for any server, or following a Redirect.

use std::{collections::VecDeque, time::Duration};

use meridian_world::Moment;

use crate::{Action, ConnectionId, Error, pulse::STALE_AFTER, roster::Roster};

/// So many servers are dialled at once. No timer could tell a dead server from a distant one in
/// time for a login, and a cluster has at least this many failure domains.
const RACERS: usize = 3;
/// When a server ends its connections, all its clients call the others at once, and each call costs those a handshake.
/// So such a client dials one server, and the rest of the racers only after this long.
pub(crate) const HEAD_START: Duration = Duration::from_millis(700);
/// While nobody answers, another attempt starts this often.
const ANOTHER_AFTER: Duration = Duration::from_secs(1);
/// An attempt that has taken this long has failed.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
/// A very slow link needs longer. So each time that the oldest attempt of a search runs out, the next
/// gets twice as long, up to this. The others don't, so that they can't crowd that link.
const LONGEST_ATTEMPT: Duration = Duration::from_secs(16);
/// A session that has no server is never so long between two looks, unless its device sleeps.
const LONGEST_PAUSE: Duration = Duration::from_secs(15);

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
    /// When a search last looked at the roster.
    looked_at: Moment,
    patience: Duration,
    oldest_attempt_timeout: Duration,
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
    /// Before this, one server is dialled at a time.
    race_starts: Moment,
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
            looked_at: Moment(0),
            patience,
            oldest_attempt_timeout: ATTEMPT_TIMEOUT,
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

    /// Starts to look for any server, after a `pause` and some jitter. The first that is dialled has a `head_start`.
    pub fn search(&mut self, now: Moment, pause: Duration, head_start: Duration) {
        self.stop();
        let starts = now + self.roster.jittered(pause);
        self.search = Some(Search { starts, race_starts: starts + head_start, next_look: starts });
        self.unserved_since.get_or_insert(now);
    }

    /// Dials the servers of a Redirect, in place of any earlier attempts.
    pub fn follow(&mut self, now: Moment, urls: Vec<String>) {
        self.stop();
        urls.into_iter().take(RACERS).for_each(|url| self.open(now, url));
    }

    /// Dials one server other than `silent`. If there is none, that address may be a load balancer's.
    pub fn dial_spare(&mut self, now: Moment, silent: &str) {
        let url = self.roster.choose(now, &[silent]).unwrap_or_else(|| silent.to_owned());
        self.follow(now, vec![url]);
    }

    /// Drops every attempt, and stops looking.
    pub fn stop(&mut self) {
        self.actions.extend(self.attempts.drain(..).map(|attempt| Action::Close(attempt.id)));
        self.search = None;
    }

    /// Ends the race and returns the winner's address, unless its Greeting has lain unread through a sleep.
    pub fn accept_greeting(&mut self, now: Moment, id: ConnectionId) -> Option<String> {
        self.attempts.iter().find(|it| it.id == id && now - it.began <= STALE_AFTER)?;
        let winner = self.take(id)?;
        self.stop();
        Some(winner.url)
    }

    /// The server at `url` is serving the session.
    pub fn handle_served(&mut self, url: &str) {
        self.roster.forgive(url);
        (self.unserved_since, self.oldest_attempt_timeout) = (None, ATTEMPT_TIMEOUT);
    }

    /// Notes that an attempt has met a certificate that is not trusted. It is an error once all have.
    pub fn distrust(&mut self, id: ConnectionId, problem: &str) -> Option<Error> {
        let Attempt { url, .. } = self.attempts.iter().find(|attempt| attempt.id == id)?;
        let last_problem = format!("{url}: {problem}");
        self.roster.distrust(url).then_some(Error::Unreachable { last_problem })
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
        let expiry = self.next_expiry().map(|(at, _)| at);
        expiry.into_iter().chain(self.search.as_ref().map(|search| search.next_look)).min()
    }

    pub fn handle_timeout(&mut self, now: Moment) -> Result<(), Error> {
        while let Some((_, id)) = self.next_expiry().filter(|(at, _)| *at <= now) {
            if self.is_searching() && id == self.attempts[0].id {
                self.oldest_attempt_timeout = LONGEST_ATTEMPT.min(2 * self.oldest_attempt_timeout);
            }
            self.fail(now, id, "it did not answer");
        }
        if self.search.as_ref().is_none_or(|search| now < search.next_look) {
            return Ok(());
        }
        if now - std::mem::replace(&mut self.looked_at, now) > LONGEST_PAUSE {
            // A device that wakes needs time to find its network again.
            self.unserved_since = Some(now);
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
        let race_starts = self.search.as_ref().map(|search| search.race_starts);
        let next_look =
            self.roster.next_rested(now).into_iter().chain([another]).chain(race_starts);
        let next_look = next_look.filter(|&at| at > now).min().unwrap_or(now + ANOTHER_AFTER);
        self.search.iter_mut().for_each(|search| search.next_look = next_look);
        Ok(())
    }

    /// When the next attempt runs out of time, and which that is.
    fn next_expiry(&self) -> Option<(Moment, ConnectionId)> {
        let oldest =
            if self.is_searching() { self.oldest_attempt_timeout } else { ATTEMPT_TIMEOUT };
        let timeouts = self.attempts.iter().zip([oldest, ATTEMPT_TIMEOUT]);
        timeouts.map(|(attempt, timeout)| (attempt.began + timeout, attempt.id)).min()
    }

    /// An address is dialled twice only if there is no other: it may be a load balancer's.
    fn next_address(&self, now: Moment) -> Option<String> {
        let is_stuck = self.attempts.last().is_some_and(|last| now - last.began >= ANOTHER_AFTER);
        let dialled = Vec::from_iter(self.attempts.iter().map(|attempt| attempt.url.as_str()));
        let fresh = || self.roster.choose(now, &dialled);
        let is_racing = self.search.as_ref().is_some_and(|search| now >= search.race_starts);
        let most = if is_racing { RACERS } else { 1 };
        match is_stuck {
            true => fresh().or_else(|| self.roster.choose(now, &[])),
            false => (self.attempts.len() < most).then(fresh)?,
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
