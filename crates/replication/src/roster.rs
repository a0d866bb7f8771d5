//! What a server knows of the other servers: from its map, which may be old, and from their own word.

use std::{collections::BTreeMap, time::Duration};

use meridian_world::{Moment, ServerId};
use serde::{Deserialize, Serialize};

use crate::domains::Domains;

/// What every message says of the server that sends it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sender {
    /// The revision of the newest map that it has heard of.
    pub newest_revision: u64,
    /// Whether an operator has asked it to stop.
    pub is_stopping: bool,
}

#[derive(Default)]
pub(crate) struct Roster {
    pub domains: Domains,
    /// Servers that the map gives no work: they are lost, restarting, joining or being drained.
    pub off_duty: Vec<ServerId>,
    /// What this server says of itself.
    pub own: Sender,
    /// The revision of this server's map.
    revision: u64,
    /// Of the servers that have spoken without being in the map, the one with the newest map.
    unlisted: Option<(u64, ServerId)>,
    contacts: BTreeMap<ServerId, Contact>,
}

#[derive(Default)]
struct Contact {
    heard_at: Moment,
    is_stopping: bool,
}

impl Roster {
    pub fn set_revision(&mut self, revision: u64) {
        self.revision = revision;
        self.note_revision(revision);
    }

    /// Notes that a map with this revision exists.
    pub fn note_revision(&mut self, revision: u64) {
        self.own.newest_revision = self.own.newest_revision.max(revision);
    }

    pub fn note_message(&mut self, now: Moment, from: ServerId, sender: Sender) {
        self.note_revision(sender.newest_revision);
        self.contacts.insert(from, Contact { heard_at: now, is_stopping: sender.is_stopping });
    }

    pub fn note_reachable(&mut self, now: Moment, server: ServerId) {
        self.contacts.entry(server).or_default().heard_at = now;
    }

    pub fn note_unlisted(&mut self, server: ServerId, revision: u64) {
        self.note_revision(revision);
        self.unlisted = self.unlisted.max(Some((revision, server)));
    }

    /// Whether some server has had a newer map than this one's.
    pub fn is_map_old(&self) -> bool {
        self.revision < self.own.newest_revision
    }

    /// A server that has joined the cluster since this server's map was made.
    pub fn unlisted_newcomer(&self) -> Option<ServerId> {
        self.unlisted.filter(|(revision, _)| *revision > self.revision).map(|(_, server)| server)
    }

    pub fn is_stopping(&self, server: ServerId) -> bool {
        self.contacts.get(&server).is_some_and(|contact| contact.is_stopping)
    }

    /// The other servers that have been heard within `span`.
    pub fn heard_within(&self, now: Moment, span: Duration) -> impl Iterator<Item = ServerId> {
        let recent = self.contacts.iter().filter(move |(_, contact)| now - contact.heard_at < span);
        recent.map(|(server, _)| *server)
    }
}
