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
    batch_reader::FEW,
    bit_table::{self, Packed, Rows},
    short_move::{self, COLUMNS, Mover, Moves},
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
    /// Takes the next item, once the last is [done](Self::run_len).
    pub fn take(&mut self, item: Item<'a>, requests: &mut Vec<Request>) -> Result<(), Garbled> {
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

    /// How many of the rows that the last item calls for are left.
    pub fn run_len(&self) -> usize {
        self.run.map_or(0, |(_, count)| count)
    }

    /// Unpacks at `most` so many more of the rows that the last item calls for.
    pub fn continue_run(&mut self, most: usize, requests: &mut Vec<Request>) {
        let Some((mover, count)) = self.run else { return };
        let rows = self.tables[mover as usize].as_mut().expect("a run has a table");
        let service = self.writer.filter(|_| mover == Mover::Service);
        requests.extend((0..count.min(most)).map(|_| short_move::request_of(rows.take(), service)));
        self.run = (count > most).then(|| (mover, count - most));
    }

    /// Takes all of those rows but the last `spared`, and shows them a few at a time.
    #[inline]
    pub fn visit_run(&mut self, spared: usize, mut visit: impl FnMut(&Moves)) {
        let Some((mover, count)) = self.run else { return };
        let rows = self.tables[mover as usize].as_mut().expect("a run has a table");
        let mut moves = Moves::new(self.writer.filter(|_| mover == Mover::Service));
        for first in (0..count - spared).step_by(FEW) {
            moves.take(rows, FEW.min(count - spared - first));
            visit(&moves);
        }
        self.run = (spared > 0).then_some((mover, spared));
    }

    /// How many rows its tables have left.
    pub fn rows_left(&self) -> usize {
        self.tables.iter().flatten().map(Rows::len).sum()
    }
}

pub fn serialize<S: Serializer>(requests: &[Request], serializer: S) -> Result<S::Ok, S::Error> {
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

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Request>, D::Error> {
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

#[cfg(test)]
mod tests {
    use meridian_world::{
        Change, Edit, ObjectId, Patch, Place, Refusal, Rotation, ServerId, Stamp, Version,
    };
    use proptest::{array::uniform7, prelude::*, sample::Index};

    use super::*;
    use crate::{
        Asker, Batch, Command, Pace, Player, Submission,
        batch_reader::{BatchReader, Heading},
    };

    #[test]
    fn whatever_is_more_than_a_plain_move_loses_nothing() {
        let moved = Patch { place: Some(Place::new(1, 2, 3)), ..Patch::default() };
        let [speed_mm_per_s, teleport_burst] = [6, 8].map(|n| n.try_into().unwrap());
        let pace = Pace {
            at: Stamp(5),
            waited_us: 0,
            held_up_ms: 0,
            speed_mm_per_s,
            teleport_gap_s: 7,
            teleport_burst,
        };
        let change = |patch: &Patch, expected, pace: Option<Pace>| {
            let change = Change { id: ObjectId(8), edit: Edit::Update(patch.clone()), expected };
            let asker = pace.map(|_| Player { pace, ..Player::default() }).into();
            let first = Submission { as_avatar: true, asker, ..Submission::new(change, 9) };
            Operation::Change(Submission { retry_depth: 10, age_ms: 11, ..first })
        };
        let rotation = Some(Rotation { yaw: 12, pitch: 13, roll: 14 });
        let mut over_limit = change(&moved, None, None);
        if let Operation::Change(Submission { veto, .. }) = &mut over_limit {
            *veto = Some(Refusal::OverLimit);
        }
        let operations = [
            over_limit,
            change(&moved, None, None),
            change(&Patch { size_mm: Some(4), rotation, ..moved.clone() }, None, None),
            change(&Patch { data: Some(b"x"[..].into()), ..moved.clone() }, None, None),
            change(&Patch::default(), None, None),
            change(&moved, Some(Version(15)), None),
            change(&moved, None, Some(pace)),
            Operation::Scan,
        ];
        let requests = operations.into_iter().zip([1, 1, 1, 2, 1, 1, 1, 3]);
        let requests =
            requests.map(|(operation, id)| Request::new(WriterId(id), operation)).collect();
        let command =
            Command::Serve(Batch { gateway: ServerId(0), number: 1, sent: Stamp(2), requests });
        assert_eq!(read_in_place(&command.encode()), Some(command.clone()));
        assert_eq!(postcard::from_bytes(&command.encode()), Ok(command));
    }

    fn read_in_place(encoded: &[u8]) -> Option<Command> {
        let mut reader = BatchReader::open(encoded)?;
        let (mut requests, mut few) = (Vec::new(), Vec::new());
        while reader.read(&mut few).ok()? {
            requests.append(&mut few);
            reader.visit_long_run(|it| requests.extend((0..it.count()).map(|at| it.request(at))));
        }
        let Heading { gateway, number, sent } = reader.heading;
        Some(Command::Serve(Batch { gateway, number, sent, requests }))
    }

    fn any_move() -> impl Strategy<Value = Operation> {
        let number = || (any::<u64>(), 0..64).prop_map(|(bits, shift)| bits >> shift);
        let pace =
            uniform7(number()).prop_map(|[at, waited_us, held_up, speed, gap, burst, _]| Pace {
                at: Stamp(at),
                waited_us,
                held_up_ms: held_up as u32,
                speed_mm_per_s: (speed as u32).max(1).try_into().unwrap(),
                teleport_gap_s: gap as u32,
                teleport_burst: (burst as u32).max(1).try_into().unwrap(),
            });
        let asker =
            prop_oneof![Just(Asker::Service), prop::option::of(pace).prop_map(Asker::Avatar)];
        let options = any::<(Option<u32>, Option<[u16; 3]>, bool)>();
        (uniform7(number()), options, asker).prop_map(
            |(numbers, (size_mm, angles, as_avatar), asker)| {
                let [id, x, y, z, sequence, retry_depth, age_ms] = numbers;
                let place = Some(Place::new(x as u32, y as u32, z as u32));
                let rotation = angles.map(|[yaw, pitch, roll]| Rotation { yaw, pitch, roll });
                let edit = Edit::Update(Patch { place, size_mm, rotation, ..Patch::default() });
                let first =
                    Submission::new(Change { id: ObjectId(id), edit, expected: None }, sequence);
                Operation::Change(Submission { retry_depth, age_ms, as_avatar, asker, ..first })
            },
        )
    }

    proptest! {
        #[test]
        fn a_batch_that_is_read_in_place_is_what_postcard_makes_of_it(
            moves in prop::collection::vec((0..3_u64, any_move(), any::<bool>()), 0..200),
            damage in any::<(Index, u8)>(),
        ) {
            let request = |(writer, operation, is_merged)| {
                let mut request = Request::new(WriterId(writer), operation);
                if is_merged {
                    let Operation::Change(it) = &request.operation else { unreachable!() };
                    let sequence = it.sequence.saturating_add(1);
                    let next = Operation::Change(Submission { sequence, ..it.clone() });
                    _ = Replaced::merge(&mut request.replaced, &mut request.operation, next);
                }
                request
            };
            let requests = moves.into_iter().map(request).collect();
            let command =
                Command::Serve(Batch { gateway: ServerId(0), number: 1, sent: Stamp(2), requests });
            let mut encoded = command.encode();
            prop_assert_eq!(read_in_place(&encoded), Some(command));
            *damage.0.get_mut(&mut encoded) = damage.1;
            if BatchReader::open(&encoded).is_some() {
                prop_assert_eq!(read_in_place(&encoded), postcard::from_bytes(&encoded).ok());
            }
        }
    }
}
