//! Keeping a server that is older than 0.3.0 from misreading a request.
//!
//! Such a server skips the fields that it doesn't know, and answers with success. Its Welcome is like 0.3.0's. But it
//! closes the connection for a *kind* of request that it doesn't know, and reads nothing after that. So one of those
//! goes ahead of the first request that it would misread. A newer server just refuses it.

use meridian_protocol::wire::{self, request::Kind};
use meridian_world::{Edit, Reserved};

use crate::{CloseReason, Error};

/// No other request has this number.
pub(crate) const GUARD_REQUEST: u64 = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Guard {
    #[default]
    Needless,
    Due,
    Sent,
}

impl Guard {
    /// From now on, each connection needs one.
    pub fn require(&mut self) {
        if *self == Self::Needless {
            *self = Self::Due;
        }
    }

    pub fn rewind(&mut self) {
        if *self != Self::Needless {
            *self = Self::Due;
        }
    }

    pub fn poll_request(&mut self) -> Option<Kind> {
        (*self == Self::Due).then(|| {
            *self = Self::Sent;
            let off_land = u32::MAX;
            Kind::Journal(wire::Journal {
                request: GUARD_REQUEST,
                region: off_land,
                ..<_>::default()
            })
        })
    }

    /// Why the session ends, if that is why its server has closed the connection.
    pub fn explain(self, close: &wire::Close) -> Option<Error> {
        let is_mine = self == Self::Sent && close.message.contains("of an unknown kind");
        let message =
            "the server is older than 0.3.0, and would misread a request; upgrade the servers";
        is_mine
            .then(|| Error::Closed { reason: CloseReason::WrongProtocol, message: message.into() })
    }
}

/// Whether it has private properties, a lock or a pin.
pub(crate) fn needs_guard(edit: &Edit) -> bool {
    let reserved = match edit {
        Edit::Create(_, data) | Edit::Login(_, data) => Some(data.extras().rules.reserved),
        _ => edit.extras_patch().and_then(|it| it.rules.reserved),
    };
    let has_lock = |it: Reserved| it.deletion || it.place || it.layer;
    edit.private().is_some() || edit.pin().is_some() || reserved.is_some_and(has_lock)
}
