//! Requests that are kept until they are answered, to be sent again on each new connection.

use std::collections::BTreeMap;

use meridian_protocol::{
    Malformed,
    wire::{self, request::Kind},
};
use meridian_world::{Change, Land, ObjectId, RegionId};

use crate::{
    timestamps::{Timestamp, Timestamps},
    unanswered::Unanswered,
};

/// A Submit is cut at about this size, well under any server's limit on a message.
const SUBMIT_BYTES: usize = 32 * 1024;
/// The most that a change takes on the wire, without its data.
const CHANGE_BYTES: usize = 80;
/// A client with nothing to submit reports its answers read once it has read this many.
const REPORT_EVERY_ANSWERS: u64 = 256;
/// No server's window is smaller, so this holds until the Welcome says more.
const LEAST_WINDOW: usize = 1024;
/// The most reads and scans that are on a connection at once.
const QUERY_WINDOW: usize = 64;

/// Every change, read and scan that has no answer yet.
#[derive(Debug, Default)]
pub(crate) struct Outbox {
    changes: Unanswered,
    highest_sent: u64,
    timestamps: Timestamps,
    queries: BTreeMap<u64, Kind>,
    last_request: u64,
    knows_land: bool,
    progress: Progress,
}

/// How far the current connection has got.
#[derive(Debug, Default)]
struct Progress {
    window: usize,
    /// Changes up to this one have been on an earlier connection.
    resent_through: u64,
    named_timestamp: Timestamp,
    last_change_sent: u64,
    changes_in_flight: usize,
    last_query_sent: u64,
    queries_in_flight: usize,
    answers_read: u64,
    answers_reported: u64,
}

impl Progress {
    fn unreported_answers(&self) -> u64 {
        self.answers_read - self.answers_reported
    }
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.changes.len() + self.queries.len()
    }

    /// Takes a server's timestamp, for the changes that have yet to be put on any connection.
    pub fn set_timestamp(&mut self, timestamp: Vec<u8>) {
        let oldest_unanswered = self.changes.oldest_sequence().unwrap_or(u64::MAX);
        self.timestamps.push(self.highest_sent + 1, &timestamp, oldest_unanswered);
    }

    pub fn set_window(&mut self, window: u32) {
        self.progress.window = window as usize;
    }

    /// Lets scans be sent. Removes those of regions that are not on `land`, and returns their numbers.
    pub fn set_land(&mut self, land: Land) -> Vec<u64> {
        if std::mem::replace(&mut self.knows_land, true) {
            return Vec::new();
        }
        let is_off = |_: &u64, query: &mut Kind| matches!(query, Kind::Scan(scan) if !land.has(RegionId(scan.region)));
        self.queries.extract_if(.., is_off).map(|(request, _)| request).collect()
    }

    pub fn push_change(&mut self, change: Change) -> u64 {
        self.changes.push(change)
    }

    /// Keeps the read or scan that `query` makes from a fresh request number.
    pub fn push_query(&mut self, query: impl FnOnce(u64) -> Kind) -> u64 {
        self.last_request += 1;
        self.queries.insert(self.last_request, query(self.last_request));
        self.last_request
    }

    /// Starts again from the oldest unanswered request, for a new connection.
    pub fn rewind(&mut self) {
        let resent_through = self.highest_sent;
        self.progress = Progress { window: LEAST_WINDOW, resent_through, ..Progress::default() };
    }

    /// Forgets an answered change, and says which object it was for.
    pub fn answer_change(&mut self, sequence: u64) -> Result<ObjectId, Malformed> {
        let was_sent = sequence <= self.progress.last_change_sent;
        let change = self.changes.remove(sequence).filter(|_| was_sent);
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

    /// The next message for the current connection. If it `must_submit`, that may have no changes.
    pub fn poll_request(&mut self, must_submit: bool) -> Option<Kind> {
        self.poll_submit(must_submit).or_else(|| self.poll_query())
    }

    fn poll_submit(&mut self, must_submit: bool) -> Option<Kind> {
        let Progress { window, changes_in_flight, last_change_sent, .. } = self.progress;
        let count = window.min(self.changes.len()).saturating_sub(changes_in_flight);
        let unsent = (count > 0).then(|| self.changes.from(last_change_sent + 1).next()).flatten();
        let mut submit = match unsent {
            Some((first, _)) => self.take_changes(first, count),
            None if must_submit || self.progress.unreported_answers() >= REPORT_EVERY_ANSWERS => {
                Default::default()
            }
            None => return None,
        };
        submit.answers_read = self.progress.answers_read;
        self.progress.answers_reported = submit.answers_read;
        Some(Kind::Submit(submit))
    }

    /// Up to `count` changes from `first` on, that share a timestamp and are all new or all resent.
    fn take_changes(&mut self, first: u64, count: usize) -> wire::Submit {
        let resent = first <= self.progress.resent_through;
        let (timestamp, next_date) = self.timestamps.of(first);
        let progress = &mut self.progress;
        let end = if resent { next_date.min(progress.resent_through + 1) } else { next_date };

        let (mut submit, mut bytes) = (wire::Submit { resent, ..Default::default() }, 0);
        submit.changes.reserve_exact(count.min(SUBMIT_BYTES.div_ceil(CHANGE_BYTES)));
        for (sequence, change) in self.changes.from(first).take_while(|it| it.0 < end).take(count) {
            submit.changes.push(wire::Change::new(sequence, change));
            progress.last_change_sent = sequence;
            bytes += CHANGE_BYTES + change.edit.carried_bytes();
            if bytes >= SUBMIT_BYTES {
                break;
            }
        }
        if *progress.named_timestamp != *timestamp {
            (submit.timestamp, progress.named_timestamp) =
                (timestamp.into(), Timestamp::from_slice(timestamp));
        }
        progress.changes_in_flight += submit.changes.len();
        self.highest_sent = self.highest_sent.max(progress.last_change_sent);
        submit
    }

    fn poll_query(&mut self) -> Option<Kind> {
        let progress = &mut self.progress;
        if progress.queries_in_flight == QUERY_WINDOW {
            return None;
        }
        let (&request, query) = self.queries.range(progress.last_query_sent + 1..).next()?;
        if matches!(query, Kind::Scan(_)) && !self.knows_land {
            return None;
        }
        progress.last_query_sent = request;
        progress.queries_in_flight += 1;
        Some(query.clone())
    }
}
