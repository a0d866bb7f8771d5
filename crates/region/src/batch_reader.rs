//! Reads a batch's requests a few at a time, where they lie.
//!
//! A request takes ten times the room of its packed form. A crowd's batch, unpacked whole, would be a
//! megabyte of cold memory to write and to read back.

use meridian_world::{ServerId, Stamp};

use crate::{
    Request,
    command::SERVE,
    packing::{Garbled, REPLACED, Unpacker},
    short_move::Moves,
};

/// So many requests are read at a time.
pub(crate) const FEW: usize = 64;
/// A shorter run of moves is read with the requests around it, so that all their records are fetched together.
const LONG_RUN: usize = 4;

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

    /// Takes a long run of short moves, if that comes next, and shows it a few at a time. Call it after each [`Self::read`].
    #[inline]
    pub fn visit_long_run(&mut self, visit: impl FnMut(&Moves)) {
        // The next item may add to the last move.
        let is_last_whole = self.items_left == 0 || self.rest.first() != Some(&REPLACED);
        if self.unpacker.run_len() >= LONG_RUN {
            self.unpacker.visit_run(usize::from(!is_last_whole), visit);
        }
    }

    /// Puts the next few requests in place of the last, up to any long run. Says whether it had any of either left.
    pub fn read(&mut self, requests: &mut Vec<Request>) -> Result<bool, Garbled> {
        requests.clear();
        loop {
            if self.unpacker.run_len() >= LONG_RUN {
                return Ok(true);
            }
            self.unpacker.continue_run(FEW.saturating_sub(requests.len()), requests);
            let wants_more = requests.len() < FEW || self.rest.first() == Some(&REPLACED);
            if self.unpacker.run_len() > 0 || self.items_left == 0 || !wants_more {
                return Ok(!requests.is_empty());
            }
            let item;
            (item, self.rest) = postcard::take_from_bytes(self.rest).map_err(|_| Garbled)?;
            self.items_left -= 1;
            self.unpacker.take(item, requests)?;
        }
    }
}
