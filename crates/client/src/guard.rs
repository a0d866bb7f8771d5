//! Keeping a server that is older than 0.3.0 from misreading a request.
//!
//! Such a server skips the fields that it doesn't know, and answers with success. Its Welcome is like 0.3.0's. But it
//! closes the connection for a *kind* of request that it doesn't know, and reads nothing after that. So one of those
//! goes ahead of the first request that it would misread. A newer server just refuses it.

use meridian_protocol::{
    Features, Malformed,
    wire::{self, request::Kind},
};
use meridian_world::{Edit, Reserved};

use crate::{CloseReason, Error};

/// No request has this number but the guard, and the outbox's probe.
pub(crate) const GUARD_REQUEST: u64 = 0;

#[derive(Debug, Default)]
pub(crate) struct Guard {
    /// Once it is, each connection needs one.
    is_required: bool,
    is_sent: bool,
    /// Rules and outfits came with 0.2.0, whose Welcome says so. They need a guard only if it doesn't.
    uses_rules: bool,
    server_lacks_rules: bool,
}

impl Guard {
    pub fn require(&mut self) {
        self.is_required = true;
    }

    pub fn note_edit(&mut self, edit: &Edit) {
        self.is_required |= needs_guard(edit);
        self.uses_rules |= edit.sets_rules() || edit.outfit().is_some();
    }

    /// Fails if the server may have misread what went right behind the Hello.
    pub fn handle_welcome(&mut self, features: Features) -> Result<(), Malformed> {
        self.server_lacks_rules = !features.has(Features::RULES);
        if self.server_lacks_rules && self.uses_rules {
            return Err("the server's release has no rules or outfits; upgrade the servers".into());
        }
        Ok(())
    }

    /// Starts again, for a new connection.
    pub fn rewind(&mut self) {
        (self.is_sent, self.server_lacks_rules) = (false, false);
    }

    pub fn poll_request(&mut self) -> Option<Kind> {
        let is_needed = self.is_required || self.uses_rules && self.server_lacks_rules;
        (is_needed && !self.is_sent).then(|| {
            self.is_sent = true;
            let off_land = u32::MAX;
            Kind::Journal(wire::Journal {
                request: GUARD_REQUEST,
                region: off_land,
                ..<_>::default()
            })
        })
    }

    /// Why the session ends, if that is why its server has closed the connection.
    pub fn explain(&self, close: &wire::Close) -> Option<Error> {
        let is_mine = self.is_sent && close.message.contains("of an unknown kind");
        let message =
            "the server is older than 0.3.0, and would misread a request; upgrade the servers";
        is_mine
            .then(|| Error::Closed { reason: CloseReason::WrongProtocol, message: message.into() })
    }
}

/// Whether it has private properties, a lock or a pin.
fn needs_guard(edit: &Edit) -> bool {
    let reserved = match edit {
        Edit::Create(_, data) | Edit::Login(_, data) => Some(data.extras().rules.reserved),
        _ => edit.extras_patch().and_then(|it| it.rules.reserved),
    };
    let has_lock = |it: Reserved| it.deletion || it.place || it.layer;
    edit.private().is_some() || edit.pin().is_some() || reserved.is_some_and(has_lock)
}
