//! Reads a batch's requests a few at a time, where they lie.
//!
//! A request takes ten times the room of its packed form. A crowd's batch, unpacked whole, would be a
//! megabyte of cold memory to write and to read back.

use meridian_world::{ServerId, Stamp};

use crate::{
    Request, Submission,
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
    pub fn open(commands: &'a [u8]) -> Option<Self> {
        let batch = commands.strip_prefix(&[SERVE])?;
        let ((heading, items_left), rest) = postcard::take_from_bytes(batch).ok()?;
        Some(Self { heading, items_left, unpacker: Unpacker::default(), rest })
    }

    /// The same, but only the [outline](crate::short_move::OUTLINE) of each short move is true. It must not be served.
    pub fn skim(commands: &'a [u8]) -> Option<Self> {
        let mut reader = Self::open(commands)?;
        reader.unpacker.skims = true;
        Some(reader)
    }

    /// No more requests than this are left, once the first few have been read.
    pub fn most_left(&self) -> usize {
        self.items_left.min(self.rest.len()) + self.unpacker.rows_left()
    }

    /// Passes over some of the short moves that come next, if they are trivial, and says how many. The test is told how many have been.
    #[inline]
    pub fn skip(&mut self, is_trivial: impl Fn(&Submission, usize) -> bool) -> usize {
        self.unpacker.skip_in_run(is_trivial)
    }

    /// Puts the next few requests in place of the last, and says whether there were any.
    pub fn read(&mut self, requests: &mut Vec<Request>) -> Result<bool, Garbled> {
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
