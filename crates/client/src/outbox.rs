//! Requests that are kept until they are answered, to be sent again on each new connection.

use std::collections::BTreeMap;

use meridian_protocol::{
    Malformed,
    wire::{self, request::Kind},
};
use meridian_world::{Change, ObjectId};

use crate::timestamps::Timestamps;

/// A Submit is cut at about this size, well under any server's limit on a message.
const SUBMIT_BYTES: usize = 32 * 1024;
/// The most that a change takes on the wire, without its data.
const CHANGE_BYTES: usize = 80;
/// A client with nothing to submit reports its answers read once it has read this many.
const REPORT_EVERY_ANSWERS: u64 = 256;
/// The most reads and scans that are on a connection at once.
const QUERY_WINDOW: usize = 64;

/// Every change, read and scan that has no answer yet.
#[derive(Debug, Default)]
pub(crate) struct Outbox {
    changes: BTreeMap<u64, Change>,
    last_sequence: u64,
    highest_sent: u64,
    timestamps: Timestamps,
    queries: BTreeMap<u64, Kind>,
    last_request: u64,
    progress: Progress,
}

/// How far the current connection has got.
#[derive(Debug, Default)]
struct Progress {
    window: usize,
    last_change_sent: u64,
    named_timestamp: Vec<u8>,
    changes_in_flight: usize,
    last_query_sent: u64,
    queries_in_flight: usize,
    answers_read: u64,
    answers_reported: u64,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.changes.len() + self.queries.len()
    }

    /// One more than the highest sequence number that was ever put on a connection.
    pub fn next_sequence(&self) -> u64 {
        self.highest_sent + 1
    }

    /// Takes a server's timestamp, for the changes that have yet to be put on any connection.
    pub fn take_timestamp(&mut self, timestamp: Vec<u8>) {
        let oldest_unanswered = self.changes.keys().next().copied().unwrap_or(u64::MAX);
        self.timestamps.push(self.next_sequence(), timestamp, oldest_unanswered);
    }

    pub fn push_change(&mut self, change: Change) -> u64 {
        self.last_sequence += 1;
        self.changes.insert(self.last_sequence, change);
        self.last_sequence
    }

    /// Keeps the read or scan that `query` makes from a fresh request number.
    pub fn push_query(&mut self, query: impl FnOnce(u64) -> Kind) -> u64 {
        self.last_request += 1;
        self.queries.insert(self.last_request, query(self.last_request));
        self.last_request
    }

    /// Starts again from the oldest unanswered request, for a new connection.
    pub fn rewind(&mut self, window: u32) {
        self.progress = Progress { window: window as usize, ..Progress::default() };
    }

    /// Forgets an answered change, and says which object it was for.
    pub fn answer_change(&mut self, sequence: u64) -> Result<ObjectId, Malformed> {
        let was_sent = sequence <= self.progress.last_change_sent;
        let change = self.changes.remove(&sequence).filter(|_| was_sent);
        let change = change.ok_or("an answer names a change that is not waiting for one")?;
        self.progress.changes_in_flight -= 1;
        self.progress.answers_read += 1;
        Ok(change.id)
    }

    /// Forgets an answered read or scan.
    pub fn answer_query(&mut self, request: u64) -> Result<(), Malformed> {
        let was_sent = request <= self.progress.last_query_sent;
        let query = self.queries.remove(&request).filter(|_| was_sent);
        query.ok_or("an answer names a read or scan that is not waiting for one")?;
        self.progress.queries_in_flight -= 1;
        Ok(())
    }

    /// The next message for the current connection.
    pub fn poll_request(&mut self) -> Option<Kind> {
        self.poll_submit().or_else(|| self.poll_query())
    }

    fn poll_submit(&mut self) -> Option<Kind> {
        let progress = &mut self.progress;
        let room = progress.window - progress.changes_in_flight;
        let unsent = self.changes.len() - progress.changes_in_flight;
        let mut changes = Vec::new();
        let mut bytes = 0;
        let next = self.changes.range(progress.last_change_sent + 1..);
        let first = next.clone().next().map_or(u64::MAX, |(sequence, _)| *sequence);
        let (timestamp, end) = self.timestamps.of(first);
        for (&sequence, change) in next.take(room.min(unsent)).take_while(|it| *it.0 < end) {
            changes.push(wire::Change::new(sequence, change));
            progress.last_change_sent = sequence;
            bytes += CHANGE_BYTES + change.edit.data().map_or(0, |data| data.len());
            if bytes >= SUBMIT_BYTES {
                break;
            }
        }
        let unreported = progress.answers_read - progress.answers_reported;
        if changes.is_empty() && unreported < REPORT_EVERY_ANSWERS {
            return None;
        }
        progress.changes_in_flight += changes.len();
        progress.answers_reported = progress.answers_read;
        self.highest_sent = self.highest_sent.max(progress.last_change_sent);
        let mut submit =
            wire::Submit { answers_read: progress.answers_read, changes, timestamp: Vec::new() };
        if !submit.changes.is_empty() && progress.named_timestamp != timestamp {
            (submit.timestamp, progress.named_timestamp) = (timestamp.into(), timestamp.into());
        }
        Some(Kind::Submit(submit))
    }

    fn poll_query(&mut self) -> Option<Kind> {
        let progress = &mut self.progress;
        if progress.queries_in_flight == QUERY_WINDOW {
            return None;
        }
        let (&request, query) = self.queries.range(progress.last_query_sent + 1..).next()?;
        progress.last_query_sent = request;
        progress.queries_in_flight += 1;
        Some(query.clone())
    }
}
