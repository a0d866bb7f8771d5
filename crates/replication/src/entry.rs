//! What a log is made of, and the same things as the Raft library spells them.

use bytes::Bytes;
use raft::eraftpb::{self, EntryType};
use serde::{Deserialize, Serialize};

use crate::{
    past::Past,
    voters::{ReplicaId, Voters},
};

/// A place in a log. Of two logs, the one whose last position is greater is the better.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct Position {
    pub term: u64,
    pub index: u64,
}

impl Position {
    /// The end of a log that holds nothing.
    pub const NONE: Self = Self { term: 0, index: 0 };
    /// Where the founders' snapshot stands.
    pub const GENESIS: Self = Self { term: 1, index: 1 };

    /// Whether no log can have both. Within one, an index has one term, and terms never fall.
    pub fn conflicts_with(self, other: Self) -> bool {
        let (earlier, later) = (self.min(other), self.max(other));
        earlier.term < later.term && earlier.index >= later.index
    }
}

/// A restart of the group leaps at least this many terms. A voter that was just being removed isn't
/// surveyed, and it and the lying disk may have held elections of which nobody else knows.
pub(crate) const MIN_LEAP: u64 = 1000;

/// The last position before a restart of the group, and the first after it.
pub(crate) type Leap = [Position; 2];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub position: Position,
    pub payload: Payload,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Payload {
    /// The entry with which a leader opens its term, or shows that it still leads.
    Opening,
    /// What the caller proposed.
    Data(Bytes),
    /// Who votes, from when this entry is known to be committed.
    Voters(Voters),
}

/// Everything up to a committed position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub position: Position,
    pub voters: Voters,
    pub state: Bytes,
    /// Records and messages add it at their ends.
    #[serde(skip)]
    pub past: Past,
}

/// Tells a caller's entry, which may be empty, from the library's own empty one.
const DATA_MARK: Bytes = Bytes::from_static(b"d");

impl Entry {
    /// About what it takes in memory, so that a flood of tiny entries counts too.
    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + if let Payload::Data(data) = &self.payload { data.len() } else { 0 }
    }
}

impl From<Payload> for eraftpb::Entry {
    fn from(payload: Payload) -> Self {
        match payload {
            Payload::Opening => Self::default(),
            Payload::Data(data) => Self { data, context: DATA_MARK, ..Self::default() },
            Payload::Voters(voters) => Self {
                entry_type: EntryType::EntryConfChangeV2,
                data: voters.iter().flat_map(|voter| voter.0.to_le_bytes()).collect(),
                ..Self::default()
            },
        }
    }
}

impl From<Entry> for eraftpb::Entry {
    fn from(Entry { position, payload }: Entry) -> Self {
        Self { term: position.term, index: position.index, ..payload.into() }
    }
}

impl From<&eraftpb::Entry> for Entry {
    fn from(entry: &eraftpb::Entry) -> Self {
        let payload = if entry.entry_type == EntryType::EntryConfChangeV2 {
            let ids = entry.data.as_chunks().0.iter();
            Payload::Voters(ids.map(|id| ReplicaId(u64::from_le_bytes(*id))).collect())
        } else if entry.context == DATA_MARK {
            Payload::Data(entry.data.clone())
        } else {
            Payload::Opening
        };
        Self { position: Position { term: entry.term, index: entry.index }, payload }
    }
}

impl Snapshot {
    /// The start of a log.
    pub fn genesis(voters: Voters, state: Bytes) -> Self {
        Self { position: Position::GENESIS, voters, state, past: Past::default() }
    }

    /// The library refuses a snapshot that doesn't name its reader, so a stranger is named as a
    /// learner. Learners are otherwise known to their leader alone.
    pub fn for_reader(&self, reader: ReplicaId) -> eraftpb::Snapshot {
        let mut snapshot = eraftpb::Snapshot { data: self.state.clone(), ..Default::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (self.position.term, self.position.index);
        let members = metadata.mut_conf_state();
        members.voters = self.voters.iter().map(|voter| voter.0).collect();
        if !self.voters.contains(&reader) {
            members.learners.push(reader.0);
        }
        snapshot
    }
}

impl From<&eraftpb::Snapshot> for Snapshot {
    fn from(snapshot: &eraftpb::Snapshot) -> Self {
        let metadata = snapshot.get_metadata();
        Self {
            position: Position { term: metadata.term, index: metadata.index },
            voters: metadata.get_conf_state().voters.iter().copied().map(ReplicaId).collect(),
            state: snapshot.data.clone(),
            past: Past::default(),
        }
    }
}
