//! Why a client is turned away.

use std::num::NonZeroU32;

use crate::{Rejection, accounts::MAX_CONNECTIONS};

/// Why a connection is refused or ended. Each message is written for the client's developer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its own documentation")]
pub enum Denial {
    #[error(transparent)]
    Token(#[from] Rejection),
    #[error("the token is not for this avatar; use the one that it names")]
    OtherAvatar,
    #[error("a player may have {MAX_CONNECTIONS} connections in all; close some")]
    TooManyConnections,
    #[error("the player has lately sent too much, or connected too often; wait, and try again")]
    AheadOfRate,
    #[error("a player may send {0} messages or changes a second; send fewer")]
    Flood(NonZeroU32),
}
