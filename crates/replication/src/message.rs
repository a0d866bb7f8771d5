//! What replicas say to each other. Any message may be lost, repeated or overtaken.

use bytes::Bytes;
use meridian_world::RegionId;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use crate::{
    entry::{Entry, Position, Snapshot},
    parts::{Part, Receipt},
    past::Past,
    replica::{AfterSave, Claim},
    roster::Sender,
    survey::{Fence, Report},
    voters::ReplicaId,
};

/// From one of a region's replicas to another. Only authenticated peers may supply one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub(crate) region: RegionId,
    pub(crate) lineage: u64,
    /// How far its sender has committed, which shows whether the two logs have forked.
    pub(crate) committed: Position,
    pub(crate) from: ReplicaId,
    pub(crate) to: ReplicaId,
    pub(crate) sender: Sender,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    Raft(RaftMessage),
    /// "This is what I hold; what do you?"
    Ask(Report),
    Answer(Report),
    /// "Retire, and follow my log under a new id."
    Fence(Fence),
    /// "I have. This message comes from the new id."
    Promise(AfterSave),
    Refusal,
    /// "As of this committed position your server isn't needed: delete your copy."
    Dismissal(Position),
    SnapshotPart(Part),
    PartReceipt(Receipt),
    /// "I am still here, in this term." Between a leader and its follower, when heartbeats are held up or too slow.
    /// The follower echoes the leader's `probe`.
    SignOfLife {
        term: u64,
        probe: Bytes,
    },
    /// "I hold the seat of this voter. Can the group have gone on without it?"
    SeatClaim(Claim),
    /// "Not without me too, and I know of nothing that has replaced it." To a claimant that
    /// has already taken the seat: "I know."
    SeatKept(Claim),
}

impl Message {
    /// The region that it concerns.
    pub fn region(&self) -> RegionId {
        self.region
    }

    /// Whether it is part of choosing a new leader, while the region waits.
    pub fn is_electoral(&self) -> bool {
        let Body::Raft(raft) = &self.body else { return false };
        let kinds = [MessageType::MsgRequestVote, MessageType::MsgTimeoutNow];
        kinds.iter().any(|&kind| kind as u8 == raft.kind)
    }

    /// Whether it is a leader's heartbeat, or the answer to one.
    pub fn is_heartbeat(&self) -> bool {
        let kinds = [MessageType::MsgHeartbeat, MessageType::MsgHeartbeatResponse];
        matches!(&self.body, Body::Raft(raft) if kinds.iter().any(|&kind| kind as u8 == raft.kind))
    }

    /// Whether it should pass entries that are on their way, lest a leader be lost or not be found.
    pub fn is_urgent(&self) -> bool {
        use MessageType::*;
        let votes =
            [MsgRequestPreVote, MsgRequestPreVoteResponse, MsgRequestVote, MsgRequestVoteResponse];
        match &self.body {
            Body::Raft(raft) => votes.iter().any(|&kind| kind as u8 == raft.kind),
            body => matches!(body, Body::SignOfLife { .. }),
        }
    }

    #[cfg(test)]
    pub(crate) fn is_snapshot(&self) -> bool {
        matches!(&self.body, Body::Raft(raft) if raft.snapshot.is_some())
    }

    /// About how many bytes of entries or snapshot it carries.
    pub fn payload_bytes(&self) -> usize {
        match &self.body {
            Body::Raft(raft) => {
                raft.snapshot_bytes() + raft.entries.iter().map(Entry::size_bytes).sum::<usize>()
            }
            Body::SnapshotPart(part) => part.bytes.len(),
            _ => 0,
        }
    }
}

/// The library's message in our own format, so that no peer's bytes reach its Protobuf parser.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    kind: u8,
    term: u64,
    position: Position,
    commit: Position,
    /// If this is a rejection, where to try next.
    rejection: Option<u64>,
    context: Bytes,
    entries: Vec<Entry>,
    snapshot: Option<Box<Snapshot>>,
    /// The snapshot's, for which the library has no place.
    pub past: Option<Box<Past>>,
}

/// The kinds that travel. The rest are local commands, or features that we don't use.
const KINDS: [MessageType; 10] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

impl From<eraftpb::Message> for RaftMessage {
    fn from(message: eraftpb::Message) -> Self {
        Self {
            kind: message.msg_type as u8,
            term: message.term,
            position: Position { term: message.log_term, index: message.index },
            commit: Position { term: message.commit_term, index: message.commit },
            rejection: message.reject.then_some(message.reject_hint),
            entries: message.entries.iter().map(Entry::from).collect(),
            snapshot: message.snapshot.as_ref().map(|snapshot| Box::new(snapshot.into())),
            past: None,
            context: message.context,
        }
    }
}

impl RaftMessage {
    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn snapshot_bytes(&self) -> usize {
        self.snapshot.as_ref().map_or(0, |snapshot| snapshot.state.len())
    }

    /// Puts `state` in its snapshot, if it has one, and returns what was there.
    pub fn swap_state(&mut self, state: Bytes) -> Bytes {
        let swap = |snapshot: &mut Box<Snapshot>| std::mem::replace(&mut snapshot.state, state);
        self.snapshot.as_mut().map(swap).unwrap_or_default()
    }

    /// None if no replica could have sent this.
    pub fn unpack(self, from: ReplicaId, to: ReplicaId) -> Option<eraftpb::Message> {
        let msg_type = KINDS.into_iter().find(|kind| *kind as u8 == self.kind)?;
        let indexes = self.entries.iter().map(|entry| entry.position.index);
        let in_order = indexes.zip(1..).all(|(i, n)| i.checked_sub(n) == Some(self.position.index));
        let is_whole = (msg_type == MessageType::MsgSnapshot) == self.snapshot.is_some();
        (in_order && is_whole && self.term > 0).then(|| eraftpb::Message {
            msg_type,
            from: from.0,
            to: to.0,
            term: self.term,
            log_term: self.position.term,
            index: self.position.index,
            commit_term: self.commit.term,
            commit: self.commit.index,
            reject: self.rejection.is_some(),
            reject_hint: self.rejection.unwrap_or(0),
            context: self.context,
            entries: self.entries.into_iter().map(Into::into).collect(),
            snapshot: self.snapshot.map(|snapshot| snapshot.for_reader(to)).into(),
            ..Default::default()
        })
    }
}
