//! A client that takes one step at a time, and waits for each answer.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use meridian_socket::Inbox;
use meridian_world::{Change, Edit, Moment, Object, ObjectId, Outcome, Refusal, Version};
use mio::{Events, Poll, Token};

use super::{
    Targets,
    wire::{Connection, Introduction, News},
};

/// A cluster that takes longer over one step is failing or overloaded, and the round is given up.
const PATIENCE: Duration = Duration::from_secs(10);

pub struct Puppet {
    pub connection: Connection,
    /// From its Welcome.
    pub ticket: Vec<u8>,
    pub is_open: bool,
    poll: Poll,
    inbox: Inbox,
    news: VecDeque<News>,
    sequence: u64,
}

impl Puppet {
    /// Connects, and waits to be welcomed.
    pub fn connect(targets: &Targets, server: usize, introduction: Introduction) -> Result<Self> {
        let poll = Poll::new()?;
        let connection = targets.dial(server, (poll.registry(), Token(0)), introduction);
        let connection = connection.context("can't dial")?;
        let (ticket, inbox, news) = Default::default();
        let mut puppet = Self { connection, ticket, is_open: true, poll, inbox, news, sequence: 0 };
        puppet.ticket = puppet.expect(|news| match news {
            News::Welcome { ticket } => Some(ticket),
            _ => None,
        })?;
        Ok(puppet)
    }

    /// Sends a change, and doesn't wait.
    pub fn send(&mut self, id: ObjectId, edit: Edit) {
        self.sequence += 1;
        self.connection.submit(&[(self.sequence, Change { id, edit, expected: None })]);
    }

    /// Sends a change, and returns its answer. `UNAVAILABLE` says only that the cluster is too slow.
    pub fn attempt(&mut self, id: ObjectId, edit: Edit) -> Result<Outcome> {
        self.send(id, edit);
        let sent = self.sequence;
        let outcome = self.expect(|news| match news {
            News::Answer { sequence, outcome } if sequence == sent => Some(outcome),
            _ => None,
        })?;
        ensure!(outcome != Err(Refusal::Unavailable), "a change was refused as unavailable");
        Ok(outcome)
    }

    /// The same, for a change without which the round can't go on.
    pub fn write(&mut self, id: ObjectId, edit: Edit) -> Result<Version> {
        self.attempt(id, edit)?.map_err(|refusal| anyhow!("a legal change was refused: {refusal}"))
    }

    pub fn read(&mut self, id: ObjectId) -> Result<Option<Object>> {
        self.connection.read(id);
        self.expect(|news| if let News::Reading(it) = news { Some(it) } else { None })?
            .map(Some)
            .or_else(|refusal| {
                (refusal == Refusal::UnknownId).then_some(None).context("a read was refused")
            })
    }

    /// How many answers to reads have come, and are unread.
    pub fn readings(&self) -> usize {
        self.news.iter().filter(|news| matches!(news, News::Reading(_))).count()
    }

    /// Reads until `id` is in its set.
    pub fn see(&mut self, id: ObjectId) -> Result<()> {
        let is_seen = self.wait(PATIENCE, |it| it.connection.holds(id));
        is_seen.then_some(()).context("an object never came into sight")
    }

    /// Reads until it `is_done`, or for so long. Returns whether it was done.
    pub fn wait(&mut self, most: Duration, mut is_done: impl FnMut(&mut Self) -> bool) -> bool {
        let (began, mut events) = (Instant::now(), Events::with_capacity(4));
        loop {
            _ = self.poll.poll(&mut events, Some(most.min(Duration::from_millis(5))));
            events.iter().for_each(|event| self.connection.handle_event(event));
            let tell = |news| self.news.push_back(news);
            self.is_open &= self.connection.receive(Moment(0), &mut self.inbox, tell);
            if is_done(self) {
                return true;
            } else if !self.is_open || began.elapsed() >= most {
                return false;
            }
        }
    }

    fn expect<T>(&mut self, mut pick: impl FnMut(News) -> Option<T>) -> Result<T> {
        let mut found = None;
        self.wait(PATIENCE, |it| {
            found = std::iter::from_fn(|| it.news.pop_front()).find_map(&mut pick);
            found.is_some()
        });
        ensure!(found.is_some() || self.is_open, "the server closed the connection");
        found.context("the server did not answer")
    }
}
