//! How a batch's requests are written down.
//!
//! Each is decoded four times, and its bytes are copied a dozen. Nearly all are plain moves. So those
//! go into [tables](crate::bit_table) at the start, and the list of items only says how many come next.

use std::{borrow::Cow, fmt};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};
use smallvec::SmallVec;

use crate::{
    Operation, Replaced, Request, WriterId,
    bit_table::{self, Packed, Rows},
    short_move::{self, COLUMNS, Mover},
};

#[derive(Serialize, Deserialize)]
pub(crate) enum Item<'a> {
    /// Whose requests follow, but for moves of avatars.
    Writer(WriterId),
    Other(Box<Cow<'a, Operation>>),
    /// What the request before it stands for.
    Replaced(Cow<'a, Replaced>),
    Table(Mover, #[serde(borrow)] Packed<'a>),
    /// So many of a table's rows.
    Moves(Mover, usize),
}

/// How postcard numbers [`Item::Replaced`].
pub(crate) const REPLACED: u8 = 2;

/// Some of the bytes are not what a [`Batch`](crate::Batch) would have been encoded as.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Garbled;

/// Turns items into requests.
#[derive(Default)]
pub(crate) struct Unpacker<'a> {
    writer: Option<WriterId>,
    /// One for each kind of [`Mover`].
    tables: [Option<Rows<'a, COLUMNS>>; 2],
    /// The rows that the last item calls for, and that have yet to be unpacked.
    run: Option<(Mover, usize)>,
    /// Only the [outline](short_move::OUTLINE) of each short move is wanted.
    pub skims: bool,
}

impl<'a> Unpacker<'a> {
    /// Takes the next item, once the last is [done](Self::is_in_a_run).
    pub(crate) fn take(
        &mut self,
        item: Item<'a>,
        requests: &mut Vec<Request>,
    ) -> Result<(), Garbled> {
        let writer = self.writer.ok_or(Garbled);
        match item {
            Item::Writer(named) => self.writer = Some(named),
            Item::Other(it) => requests.push(Request::new(writer?, it.into_owned())),
            Item::Replaced(it) => {
                requests.last_mut().ok_or(Garbled)?.replaced = Some(Box::new(it.into_owned()));
            }
            Item::Table(mover, table) => {
                let rows = Rows::open(table).ok_or(Garbled)?;
                self.tables[mover as usize] =
                    Some(if self.skims { rows.only(&short_move::OUTLINE) } else { rows });
            }
            Item::Moves(mover, count) => {
                let left = self.tables[mover as usize].as_ref().map_or(0, Rows::len);
                if !(1..=left).contains(&count) || (mover == Mover::Service && writer.is_err()) {
                    return Err(Garbled);
                }
                self.run = Some((mover, count));
            }
        }
        Ok(())
    }

    pub(crate) fn is_in_a_run(&self) -> bool {
        self.run.is_some()
    }

    /// Unpacks at `most` so many more of the rows that the last item calls for.
    pub(crate) fn continue_run(&mut self, most: usize, requests: &mut Vec<Request>) {
        let Some((mover, count)) = self.run else { return };
        let rows = self.tables[mover as usize].as_mut().expect("a run has a table");
        let service = self.writer.filter(|_| mover == Mover::Service);
        requests.extend((0..count.min(most)).map(|_| short_move::request_of(rows.take(), service)));
        self.run = (count > most).then(|| (mover, count - most));
    }
}

pub(crate) fn serialize<S: Serializer>(
    requests: &[Request],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let tables = [Mover::Service, Mover::Avatar].map(|mover| {
        let moves = requests.iter().filter(move |it| Mover::of(it) == Some(mover));
        (mover, bit_table::pack(moves.map(short_move::row_of)))
    });
    let tables = tables.iter().filter(|(_, table)| !table.is_empty());
    let mut items: SmallVec<[_; 16]> =
        tables.map(|(mover, table)| Item::Table(*mover, Packed::new(table))).collect();
    let mut writer = None;
    for request in requests {
        let mover = Mover::of(request);
        if mover != Some(Mover::Avatar) && writer.replace(request.writer) != Some(request.writer) {
            items.push(Item::Writer(request.writer));
        }
        match (mover, items.last_mut()) {
            (Some(mover), Some(Item::Moves(of, count))) if *of == mover => *count += 1,
            (Some(mover), _) => items.push(Item::Moves(mover, 1)),
            (None, _) => items.push(Item::Other(Box::new(Cow::Borrowed(&request.operation)))),
        }
        if let Some(replaced) = &request.replaced {
            items.push(Item::Replaced(Cow::Borrowed(replaced)));
        }
    }
    serializer.collect_seq(&items)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<Request>, D::Error> {
    deserializer.deserialize_seq(Items)
}

struct Items;

impl<'de> Visitor<'de> for Items {
    type Value = Vec<Request>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a batch's items")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
        let (mut unpacker, mut requests) = (Unpacker::default(), Vec::new());
        while let Some(item) = items.next_element()? {
            let garbled =
                |Garbled| Error::custom("an item lacks its writer, its table or its request");
            unpacker.take(item, &mut requests).map_err(garbled)?;
            unpacker.continue_run(usize::MAX, &mut requests);
        }
        Ok(requests)
    }
}
