//! One list of codes for all that can go wrong.

use std::ffi::CStr;

use meridian_client::{CloseReason, Error, Failure, Refusal};

/// How a call, a request or a session ended. Codes under 100 are the refusals of docs/reference/protocol.md,
/// and those from 100 to 199 are 100 more than its reasons for closing.
#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Ok = 0,
    BadId = 1,
    OffLand = 2,
    BadSize = 3,
    DataTooLong = 4,
    UnknownId = 5,
    DuplicateId = 6,
    WrongVersion = 7,
    Superseded = 8,
    Unavailable = 9,
    Forbidden = 10,
    OverLimit = 11,
    /// The only refusal after which the change may have taken effect. Read the object.
    Forgotten = 12,
    UnknownParent = 13,
    WrongParent = 14,
    Cycle = 15,
    GroupTooLarge = 16,
    BadLayer = 18,
    TooManyLayers = 19,
    BadThreshold = 20,
    WrongKind = 21,
    NotInControl = 22,
    BadProperty = 23,
    PropertiesTooLong = 24,
    BadArea = 25,
    BadOutfit = 30,
    BadRule = 31,
    NotOwner = 32,
    Reserved = 33,
    TooFast = 34,
    Moved = 35,
    OnParcel = 36,
    WrongValue = 37,
    BadCondition = 38,
    BadFilter = 39,
    BadDeal = 50,
    InDeal = 51,
    DuplicateDeal = 52,
    NoJournal = 60,
    BadCursor = 61,
    BadJournalSize = 62,
    /// For a reason that is newer than this library.
    Closed = 100,
    ClosedMalformed = 101,
    ClosedWrongProtocol = 102,
    ClosedUnauthenticated = 103,
    ClosedTokenExpired = 104,
    ClosedForbidden = 105,
    ClosedBadTicket = 106,
    ClosedSuperseded = 107,
    /// This is also how a logout ends.
    ClosedAvatarGone = 108,
    ClosedOverLimit = 109,
    ClosedBanned = 110,
    ClosedTooSlow = 120,
    ClosedBusy = 121,
    ClosedUnavailable = 122,
    /// The call was wrong, and did nothing. `meridian_last_problem` says how.
    InvalidArgument = 200,
    /// There is no such object in the set, or no server has described the world yet.
    NotFound = 201,
    /// Too many requests await their answers, so this one was not taken. Poll, and try again.
    Full = 202,
    /// A later `meridian_move_latest` took this move's place.
    Replaced = 203,
    /// The session is over. A call that returns this did nothing. But a change that was taken
    /// earlier, and has no answer, may or may not have been made.
    Ended = 204,
    /// No server could be reached within the patience.
    Unreachable = 205,
    /// A server broke the protocol.
    Malformed = 206,
    /// The library hit a bug, and printed it to standard error. Close this client.
    Panicked = 207,
    /// The system refused a thread or a file.
    CannotStart = 208,
    /// No service answers calls, or the player that a message was for is not connected.
    NoListener = 301,
    /// A call or a message will get no answer, and may or may not have been delivered.
    Interrupted = 302,
    /// A call or a message was not delivered, since its receiver is too far behind.
    Congested = 303,
    /// Only a service sends messages, and an operator makes no calls.
    NotAllowed = 304,
    /// A call, a reply or a message carries at most 4,096 bytes.
    TooLong = 305,
}

/// Why a call did nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Problem(pub Status, pub &'static CStr);

impl Problem {
    pub fn invalid(why: &'static CStr) -> Self {
        Self(Status::InvalidArgument, why)
    }
}

macro_rules! by_name {
    ($from:expr, $kind:ident: $($name:ident),*) => {
        match $from { $($kind::$name => Status::$name),* }
    };
}

impl From<Refusal> for Status {
    fn from(refusal: Refusal) -> Self {
        by_name!(refusal, Refusal: BadId, OffLand, BadSize, DataTooLong, UnknownId, DuplicateId,
            WrongVersion, Superseded, Unavailable, Forbidden, OverLimit, Forgotten, UnknownParent,
            WrongParent, Cycle, GroupTooLarge, BadLayer, TooManyLayers, BadThreshold, WrongKind,
            NotInControl, BadProperty, PropertiesTooLong, BadArea, BadOutfit, BadRule, NotOwner,
            Reserved, TooFast, Moved, OnParcel, WrongValue, BadCondition, BadFilter, BadDeal, InDeal, DuplicateDeal,
            NoJournal, BadCursor, BadJournalSize)
    }
}

impl From<CloseReason> for Status {
    fn from(reason: CloseReason) -> Self {
        match reason {
            CloseReason::Unspecified => Self::Closed,
            CloseReason::Malformed => Self::ClosedMalformed,
            CloseReason::WrongProtocol => Self::ClosedWrongProtocol,
            CloseReason::Unauthenticated => Self::ClosedUnauthenticated,
            CloseReason::TokenExpired => Self::ClosedTokenExpired,
            CloseReason::Forbidden => Self::ClosedForbidden,
            CloseReason::BadTicket => Self::ClosedBadTicket,
            CloseReason::Superseded => Self::ClosedSuperseded,
            CloseReason::AvatarGone => Self::ClosedAvatarGone,
            CloseReason::OverLimit => Self::ClosedOverLimit,
            CloseReason::Banned => Self::ClosedBanned,
            CloseReason::TooSlow => Self::ClosedTooSlow,
            CloseReason::Busy => Self::ClosedBusy,
            CloseReason::Unavailable => Self::ClosedUnavailable,
        }
    }
}

impl From<&Error> for Status {
    fn from(error: &Error) -> Self {
        match *error {
            Error::Refused(refusal) => refusal.into(),
            Error::Deal(why) => why.refusal.into(),
            Error::Talk(Failure::NoListener) => Self::NoListener,
            Error::Talk(Failure::Interrupted | Failure::Delivered) => Self::Interrupted,
            Error::Talk(Failure::Congested) => Self::Congested,
            Error::Talk(Failure::NotAllowed) => Self::NotAllowed,
            Error::Talk(Failure::TooLong) => Self::TooLong,
            Error::Full => Self::Full,
            Error::Closed { reason, .. } => reason.into(),
            Error::Unreachable { .. } => Self::Unreachable,
            Error::Malformed(_) => Self::Malformed,
            Error::Panicked => Self::Panicked,
            Error::Lagged | Error::Stopped => Self::Ended,
        }
    }
}
