//! What a session tells its user, and what it asks of its shell.

use std::time::Duration;

use meridian_protocol::{Malformed, wire};
use meridian_world::{
    CutAnswer, DealRefusal, JournalEntry, Layers, Object, ObjectId, Outcome, Properties, Refusal,
    RegionId, SavedRule,
};

use crate::{Call, CloseReason, Error, Failure};

/// One of a session's connections. A session never uses an id twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u32);

/// What the shell must do to its sockets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Open a WebSocket to this address, and report its messages and its end.
    Open(ConnectionId, String),
    /// Send one binary message.
    Send(ConnectionId, Vec<u8>),
    /// Close it after what has been sent, or at once if it is still opening. Whatever is still reported about it is ignored.
    Close(ConnectionId),
}

/// News other than frames.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// A change has its final answer.
    Answered {
        /// What [`Session::submit`](crate::Session::submit) returned.
        sequence: u64,
        /// The object that it was for.
        id: ObjectId,
        /// The version that it made, or why it made none.
        outcome: Outcome,
    },
    /// A read has its answer.
    Read {
        /// What [`Session::read`](crate::Session::read) returned.
        request: u64,
        /// The object.
        result: Result<Object, Refusal>,
        /// For a service or an operator: the layers that are revoked for the id, even if it has no
        /// object now.
        revoked: Option<Layers>,
        /// For the same clients, if the id is an avatar's that is logged out: what a scan would list for it.
        saved: Vec<SavedRule>,
    },
    /// A scan has its answer.
    Scanned {
        /// What [`Session::scan`](crate::Session::scan) returned.
        request: u64,
        /// What the region stores.
        result: Result<Box<Scan>, Refusal>,
    },
    /// A deal has its one outcome.
    Dealt {
        /// What [`Session::transact`](crate::Session::transact) returned.
        request: u64,
        /// Whether all its parts have been made, or else why none will be.
        outcome: Result<(), DealRefusal>,
    },
    /// A request to a journal has its answer.
    Journal {
        /// What [`Session::journal`](crate::Session::journal) returned.
        request: u64,
        /// The next entries, if it was a read.
        result: Result<Vec<JournalEntry>, Refusal>,
    },
    /// A call or a send has its outcome.
    Talked {
        /// What [`Session::call`](crate::Session::call) or [`Session::send_message`](crate::Session::send_message) returned.
        request: u64,
        /// The service's reply. A send has an empty one.
        result: Result<Vec<u8>, Failure>,
    },
    /// A player calls this service, and awaits [a reply](crate::Session::reply).
    Called(Box<Call>),
    /// A service has sent this player a message.
    Message(Vec<u8>),
    /// The avatar's private properties are now these.
    PrivateProperties(Properties),
    /// Something changed about the service.
    Status(Status),
    /// The session is over. This is its last event.
    Ended(Error),
}

/// How the session is being served. None of these needs a reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    /// A server took the session: at first, after a redirect, or after a loss.
    Connected {
        /// Its address.
        url: String,
    },
    /// The server is gone or silent. The set is kept, and grows old until the next `Connected`.
    Lost,
    /// A server would not serve the session for now. Another try will follow.
    TurnedAway {
        /// Why not.
        reason: CloseReason,
        /// How long the client waits before it.
        retry_after: Duration,
    },
    /// Whether distant objects are being slowed to fit the budget.
    Throttled(bool),
    /// Whether the server has stopped reading this session's changes for now.
    PushedBack(bool),
    /// These regions have lost their majority. Changes wait for them.
    RegionsStopped(Vec<RegionId>),
    /// A service has moved the avatar, which is now so. Move on from there: the moves that were made
    /// before this was read are refused as [`Refusal::Moved`].
    Moved(Object),
    /// Comes just before each answer that is [`Refusal::OverLimit`].
    OverLimit {
        /// The object that the change was for.
        id: ObjectId,
        /// The cap, its value and the flag that sets it, for a person.
        cap: String,
    },
}

/// All that one region stores.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Scan {
    /// The objects that it owns.
    pub owned: Vec<Object>,
    /// Objects that it has handed off, and that their new owner has yet to confirm.
    pub departed: Vec<Object>,
    /// Ids whose home it is, and that were last heard of in another region.
    pub away: Vec<ObjectId>,
    /// Which of the owned and departed objects are avatars.
    pub avatars: Vec<ObjectId>,
    /// The layers that are revoked for each avatar that is here, or is logged out and has its home here.
    pub revoked: Vec<(ObjectId, Layers)>,
    /// The parcels whose lowest corner is in it, the bans if it is region 0, and the rules of the avatars that
    /// are logged out and have their home here.
    pub rules: Vec<SavedRule>,
    /// In place of all those, the answer to a request about a cut.
    pub cut: Option<CutAnswer>,
}

impl Event {
    pub(crate) fn of_journal(scanned: wire::Scanned) -> Result<Self, Malformed> {
        let (request, refusal) = (scanned.request, scanned.refusal().meaning());
        let entries =
            scanned.journal.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?;
        Ok(Self::Journal { request, result: refusal.map_or(Ok(entries), Err) })
    }
}

impl From<wire::Reading> for Event {
    fn from(reading: wire::Reading) -> Self {
        let result = match reading.refusal().meaning() {
            Some(refusal) => Err(refusal),
            None => reading.object.map(Into::into).ok_or(Refusal::UnknownId),
        };
        let revoked = reading.revoked.map(|it| <(ObjectId, Layers)>::from(it).1);
        Self::Read {
            request: reading.request,
            result,
            revoked,
            saved: wire::Rule::known(reading.saved),
        }
    }
}

impl From<wire::Scanned> for Event {
    fn from(scanned: wire::Scanned) -> Self {
        let result = match scanned.refusal().meaning() {
            Some(refusal) => Err(refusal),
            None => Ok(Box::new(Scan {
                owned: scanned.owned.into_iter().map(Into::into).collect(),
                departed: scanned.departed.into_iter().map(Into::into).collect(),
                away: scanned.away.into_iter().map(ObjectId).collect(),
                avatars: scanned.avatars.into_iter().map(ObjectId).collect(),
                revoked: scanned.revoked.into_iter().map(Into::into).collect(),
                rules: wire::Rule::known(scanned.rules),
                cut: scanned.cut.map(Into::into),
            })),
        };
        Self::Scanned { request: scanned.request, result }
    }
}
