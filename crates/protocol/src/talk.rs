//! The limits on calls and messages, and what each failure means.

use std::{fmt, time::Duration};

use crate::wire::Failure;

/// The most that a call, a reply or a message carries.
pub const MAX_TALK_BYTES: usize = 4096;
/// The most calls and sends that one connection may await.
pub const TALK_WINDOW: usize = 1024;
/// How long a service has to answer a call.
pub const CALL_LIFE: Duration = Duration::from_secs(30);

impl fmt::Display for Failure {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str(match self {
            Self::Delivered => "it was delivered",
            Self::NoListener => "no service answers calls, or that player is not connected",
            Self::Interrupted => "no answer will come, so it may or may not have been delivered",
            Self::Congested => "its receiver is too far behind; try again later",
            Self::NotAllowed => "only a service sends messages, and an operator makes no calls",
            Self::TooLong => "a call, a reply or a message carries at most 4,096 bytes",
        })
    }
}
