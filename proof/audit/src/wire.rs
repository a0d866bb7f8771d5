//! The messages of `docs/reference/protocol.md`.

use bytes::Bytes;
use prost::{DecodeError, Message};

include!(concat!(env!("OUT_DIR"), "/meridian.v2.rs"));

pub const PROTOCOL: u32 = 2;
/// `EXTRAS` and `EVENTS`.
pub const FEATURES: u64 = 0x21;
pub const PACKED: u64 = 0x80;
pub const REPORTS: u64 = 0x200;
pub const MERGES: u64 = 0x400;
pub const RULES: u64 = 0x1000;
pub const TALK: u64 = 0x10000;
/// The window that holds until the Welcome, and the least that a Welcome may name.
pub const MIN_WINDOW: u32 = 1024;

/// Splits a server's message into its notice and its frame, which may be empty.
pub fn split(mut message: Bytes) -> Result<(Notice, Bytes), DecodeError> {
    let notice = Notice::decode_length_delimited(&mut message)?;
    Ok((notice, message))
}

/// A client's message.
pub fn encode(kind: request::Kind) -> Bytes {
    Request { kind: Some(kind) }.encode_to_vec().into()
}

/// What the audit's services answer to a call.
pub fn reply_to(payload: &[u8]) -> Bytes {
    payload.iter().rev().copied().collect()
}

impl Change {
    /// A change with no fields set.
    pub fn new(verb: change::Verb, id: u64) -> Self {
        Self { id, verb: verb.into(), ..Self::default() }
    }

    /// Whether it needs the term of control that it names.
    pub fn names_term(&self) -> bool {
        self.control.is_some_and(|it| it.verb() != control_change::Verb::Set)
    }
}

impl Refusal {
    pub fn is_about_groups(self) -> bool {
        matches!(self, Self::UnknownParent | Self::WrongParent | Self::Cycle | Self::GroupTooLarge)
    }
}

impl Close {
    /// Whether it ends the session, and not just the connection.
    pub fn is_final(&self) -> bool {
        self.reason < 20
    }
}
