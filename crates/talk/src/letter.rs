//! What two servers' exchanges tell each other. A letter may be lost, but none comes twice or out of order.

use meridian_gateway::ConnectionId;
use meridian_protocol::wire::{Failure, send::To};
use meridian_world::{ObjectId, ServerId};
use serde::{Deserialize, Serialize};

/// One connection, anywhere in the cluster.
pub(crate) type Address = (ServerId, ConnectionId);

/// A call or a send, by its connection and its client's number for it.
pub(crate) type RequestId = (ConnectionId, u64);

/// Who makes a call, as its token has it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Caller {
    /// Empty in a world without tokens.
    pub account: String,
    /// The avatar that its session views from.
    pub avatar: Option<ObjectId>,
}

/// Whom a message is for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Addressee {
    /// The player with this account.
    Account(String),
    /// The player who views from this avatar.
    Avatar(ObjectId),
}

impl From<To> for Addressee {
    fn from(to: To) -> Self {
        match to {
            To::Account(account) => Self::Account(account),
            To::Avatar(id) => Self::Avatar(ObjectId(id)),
        }
    }
}

/// From one server's exchange to another's.
#[derive(Debug, Serialize, Deserialize)]
pub struct Letter(pub(crate) Content);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Content {
    /// All the sender's services that are alive, each with whether it takes new calls.
    Services(Vec<(ConnectionId, bool)>),
    Call {
        service: ConnectionId,
        number: u64,
        caller: Caller,
        payload: Vec<u8>,
    },
    Reply {
        number: u64,
        result: Result<Vec<u8>, Failure>,
    },
    /// A call whose service's connection had gone or moved, so that nobody has had it.
    Returned(u64),
    /// Answered by [`Content::Found`].
    Seek {
        search: u64,
        players: Vec<Addressee>,
    },
    /// Those that are connected to the sender, each with its newest connection and that one's age in milliseconds.
    Found {
        search: u64,
        players: Vec<(Addressee, ConnectionId, u64)>,
    },
    /// Answered by [`Content::Receipt`].
    Deliver {
        to: (Addressee, ConnectionId),
        parcel: u64,
        messages: Vec<Vec<u8>>,
    },
    /// With [`Failure::NoListener`] the connection has gone or is about to, and the parcel may be sent again.
    Receipt {
        of: Addressee,
        parcel: u64,
        result: Result<(), Failure>,
    },
}
