//! Everything that can go wrong.

pub use meridian_protocol::wire::close::Reason as CloseReason;
use meridian_protocol::{Malformed, wire::Failure};
use meridian_world::{DealRefusal, Refusal};

/// Why a request failed, or why a session ended.
///
/// A change that was unanswered when its session ended may or may not have taken effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The cluster refused this one request. The session goes on.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// This one deal changed nothing. The session goes on.
    #[error("the deal was refused: {0}")]
    Deal(DealRefusal),
    /// This one call or message failed. The session goes on.
    #[error("{0}")]
    Talk(Failure),
    /// This one request was not taken. The session goes on.
    #[error("too many requests are waiting for their answers; let some finish first")]
    Full,
    /// A server ended the session, and no other would decide differently.
    #[error("the server ended the session ({}): {message}", reason.as_str_name())]
    Closed {
        /// The code, for a program.
        reason: CloseReason,
        /// What happened and what to do, for a person.
        message: String,
    },
    /// No server welcomed the client within [`Config::patience`](crate::Config::patience).
    #[error("no server could be reached, so check the address and the cluster ({last_problem})")]
    Unreachable {
        /// What went wrong last, and with which server.
        last_problem: String,
    },
    /// A server broke the protocol, so the set can no longer be trusted.
    #[error("the server sent a {0}")]
    Malformed(#[from] Malformed),
    /// One listener fell too far behind, and was dropped. The session goes on.
    #[error("the news was not read fast enough; listen again, which starts from the whole set")]
    Lagged,
    /// The SDK panicked, so the set can no longer be trusted.
    #[error("the session was ended by a bug in the SDK; please report it, and connect again")]
    Panicked,
    /// The client itself ended the session.
    #[error("the session was ended by its own client")]
    Stopped,
}

// By hand, since a derived one would make the refusal a cause too, and have it printed twice.
impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<DealRefusal> for Error {
    fn from(why: DealRefusal) -> Self {
        Self::Deal(why)
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        Self::Talk(failure)
    }
}
