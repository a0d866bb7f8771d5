//! Reads a batch's requests a few at a time, where they lie.
//!
//! A request takes ten times the room of its packed form. A crowd's batch, unpacked whole, would be a
//! megabyte of cold memory to write and to read back.

use meridian_world::{ServerId, Stamp};

use crate::{
    Request,
    command::SERVE,
    packing::{Garbled, REPLACED, Unpacker},
};

/// So many requests are read at a time.
pub(crate) const FEW: usize = 64;

/// All of a [`Batch`](crate::Batch) but its requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
pub(crate) struct Heading {
    pub gateway: ServerId,
    pub number: u64,
    pub sent: Stamp,
}

pub(crate) struct BatchReader<'a> {
    pub heading: Heading,
    items_left: usize,
    unpacker: Unpacker<'a>,
    /// The unread items, and whatever commands follow them.
    pub rest: &'a [u8],
}

impl<'a> BatchReader<'a> {
    /// Begins on the first of `commands`, if that is a batch to serve.
    pub(crate) fn open(commands: &'a [u8]) -> Option<Self> {
        let batch = commands.strip_prefix(&[SERVE])?;
        let ((heading, items_left), rest) = postcard::take_from_bytes(batch).ok()?;
        Some(Self { heading, items_left, unpacker: Unpacker::default(), rest })
    }

    /// Puts the next few requests in place of the last, and says whether there were any.
    pub(crate) fn read(&mut self, requests: &mut Vec<Request>) -> Result<bool, Garbled> {
        requests.clear();
        loop {
            self.unpacker.continue_run(FEW.saturating_sub(requests.len()), requests);
            let wants_more = requests.len() < FEW || self.rest.first() == Some(&REPLACED);
            if self.unpacker.is_in_a_run() || self.items_left == 0 || !wants_more {
                return Ok(!requests.is_empty());
            }
            let item;
            (item, self.rest) = postcard::take_from_bytes(self.rest).map_err(|_| Garbled)?;
            self.items_left -= 1;
            self.unpacker.take(item, requests)?;
        }
    }
}
