//! Reads a batch's requests a few at a time, where they lie.
//!
//! A request takes ten times the room of its packed form. A crowd's batch, unpacked whole, would be a
//! megabyte of cold memory to write and to read back.

use meridian_world::{ObjectId, Place, Rotation, ServerId, Stamp};

use crate::{
    Request, WriterId,
    command::SERVE,
    packing::{Item, Move},
};

/// How postcard numbers three kinds of [`Item`].
const WRITER: u8 = 0;
const MOVE: u8 = 1;
const REPLACED: u8 = 3;
/// So many requests are read at a time.
const FEW: usize = 64;

/// All of a [`Batch`](crate::Batch) but its requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
pub(crate) struct Heading {
    pub gateway: ServerId,
    pub number: u64,
    pub sent: Stamp,
}

/// Some of the bytes are not what a [`Batch`](crate::Batch) would have been encoded as.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Garbled;

pub(crate) struct BatchReader<'a> {
    pub heading: Heading,
    items_left: usize,
    writer: Option<WriterId>,
    /// The unread items, and whatever commands follow them.
    pub rest: &'a [u8],
}

impl<'a> BatchReader<'a> {
    /// Begins on the first of `commands`, if that is a batch to serve.
    pub fn open(commands: &'a [u8]) -> Option<Self> {
        let batch = commands.strip_prefix(&[SERVE])?;
        let ((heading, items_left), rest) = postcard::take_from_bytes(batch).ok()?;
        Some(Self { heading, items_left, writer: None, rest })
    }

    /// No more requests than this are left.
    pub fn most_left(&self) -> usize {
        self.items_left.min(self.rest.len())
    }

    /// Puts the next few requests in place of the last, and says whether there were any.
    pub fn read(&mut self, requests: &mut Vec<Request>) -> Result<bool, Garbled> {
        requests.clear();
        while self.items_left > 0 && (requests.len() < FEW || self.rest.first() == Some(&REPLACED))
        {
            self.items_left -= 1;
            let mut numbers = Numbers(self.rest);
            if let Some(writer) = self.writer
                && let Some(plain) = numbers.plain_move()
            {
                self.rest = numbers.0;
                requests.push(Request::new(writer, plain.into_operation()));
            } else if let Some(id) = self.rest.strip_prefix(&[WRITER]) {
                let (writer, rest) = postcard::take_from_bytes(id).map_err(|_| Garbled)?;
                (self.writer, self.rest) = (Some(writer), rest);
            } else {
                let item: Item;
                (item, self.rest) = postcard::take_from_bytes(self.rest).map_err(|_| Garbled)?;
                item.unpack(&mut self.writer, requests).map_err(|_| Garbled)?;
            }
        }
        Ok(!requests.is_empty())
    }
}

/// Reads what postcard would, but keeps the numbers in registers. What it can't read is left to postcard.
struct Numbers<'a>(&'a [u8]);

impl Numbers<'_> {
    #[inline(always)]
    fn plain_move(&mut self) -> Option<Move> {
        self.byte().filter(|&kind| kind == MOVE)?;
        Some(Move {
            id: ObjectId(self.varint()?),
            place: Place::new(self.varint()?, self.varint()?, self.varint()?),
            size_mm: if self.flag()? { Some(self.varint()?) } else { None },
            rotation: if self.flag()? { Some(self.rotation()?) } else { None },
            sequence: self.varint()?,
            retry_depth: self.varint()?,
            age_ms: self.varint()?,
            as_avatar: self.flag()?,
        })
    }

    #[inline(always)]
    fn rotation(&mut self) -> Option<Rotation> {
        Some(Rotation { yaw: self.varint()?, pitch: self.varint()?, roll: self.varint()? })
    }

    #[inline(always)]
    fn varint<T: TryFrom<u64>>(&mut self) -> Option<T> {
        let mut number = 0;
        for at in 0..(8 * size_of::<T>()).div_ceil(7).min(9) {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7F) << (7 * at);
            if byte < 0x80 {
                return number.try_into().ok();
            }
        }
        None
    }

    #[inline(always)]
    fn flag(&mut self) -> Option<bool> {
        self.byte().filter(|&byte| byte <= 1).map(|byte| byte == 1)
    }

    #[inline(always)]
    fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }
}
