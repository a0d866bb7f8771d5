//! How a batch's requests are written down.
//!
//! Each is decoded four times, and its bytes are copied a dozen. Nearly all are plain moves, and
//! come in runs from one writer. So those have a short form, and a writer is named once for a run.

use std::{borrow::Cow, fmt};

use meridian_world::{Change, Edit, ObjectId, Patch, Place, Rotation};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
    ser::SerializeSeq,
};

use crate::{Lead, Operation, Replaced, Request, Submission, WriterId};

/// A peer's word for how many requests follow is believed only this far.
const MAX_RESERVED: usize = 8192;

#[derive(Serialize, Deserialize)]
pub(crate) enum Item<'a> {
    /// Whose requests follow.
    Writer(WriterId),
    Move(Move),
    Other(Box<Cow<'a, Operation>>),
    /// What the request before it stands for.
    Replaced(Box<Cow<'a, Replaced>>),
}

/// An update of the place, and perhaps the rest of the pose, with no conditions.
#[derive(Serialize, Deserialize)]
pub(crate) struct Move {
    pub id: ObjectId,
    pub place: Place,
    pub size_mm: Option<u32>,
    pub rotation: Option<Rotation>,
    pub sequence: u64,
    pub retry_depth: u64,
    pub age_ms: u64,
    pub as_avatar: bool,
}

impl Item<'_> {
    /// Adds what it says to `requests`, or to the `writer` of those that follow.
    pub fn unpack(
        self,
        writer: &mut Option<WriterId>,
        requests: &mut Vec<Request>,
    ) -> Result<(), &'static str> {
        match (self, *writer) {
            (Self::Writer(named), _) => *writer = Some(named),
            (Self::Move(it), Some(writer)) => {
                requests.push(Request::new(writer, it.into_operation()))
            }
            (Self::Other(it), Some(writer)) => requests.push(Request::new(writer, it.into_owned())),
            (Self::Replaced(it), Some(_)) => {
                let last = requests.last_mut().ok_or("nothing replaces it")?;
                last.replaced = Some(Box::new(it.into_owned()));
            }
            (_, None) => return Err("a request has no writer"),
        }
        Ok(())
    }
}

impl Move {
    fn of(operation: &Operation) -> Option<Self> {
        let Operation::Change(Submission {
            ref change,
            sequence,
            retry_depth,
            age_ms,
            as_avatar,
            veto: None,
            lead: Lead::Unknown,
            player: None,
        }) = *operation
        else {
            return None;
        };
        let Change { id, edit: Edit::Update(ref patch), expected: None } = *change else {
            return None;
        };
        let Patch { place: Some(place), size_mm, rotation, data: None, extras: None } = *patch
        else {
            return None;
        };
        Some(Self { id, place, size_mm, rotation, sequence, retry_depth, age_ms, as_avatar })
    }

    #[inline(always)]
    pub fn into_operation(self) -> Operation {
        let Self { id, place, size_mm, rotation, sequence, retry_depth, age_ms, as_avatar } = self;
        let edit =
            Edit::Update(Patch { place: Some(place), size_mm, rotation, data: None, extras: None });
        let change = Change { id, edit, expected: None };
        let first = Submission::new(change, sequence);
        Operation::Change(Submission { retry_depth, age_ms, as_avatar, ..first })
    }
}

pub fn serialize<S: Serializer>(requests: &[Request], serializer: S) -> Result<S::Ok, S::Error> {
    let runs = || requests.chunk_by(|one, next| one.writer == next.writer);
    let merged = requests.iter().filter(|request| request.replaced.is_some()).count();
    let mut items = serializer.serialize_seq(Some(runs().count() + requests.len() + merged))?;
    for run in runs() {
        items.serialize_element(&Item::Writer(run[0].writer))?;
        for Request { operation, replaced, .. } in run {
            let in_full = || Item::Other(Box::new(Cow::Borrowed(operation)));
            items.serialize_element(&Move::of(operation).map_or_else(in_full, Item::Move))?;
            if let Some(replaced) = replaced {
                items.serialize_element(&Item::Replaced(Box::new(Cow::Borrowed(replaced))))?;
            }
        }
    }
    items.end()
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Request>, D::Error> {
    deserializer.deserialize_seq(Unpacker)
}

struct Unpacker;

impl<'de> Visitor<'de> for Unpacker {
    type Value = Vec<Request>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("requests, each after its writer")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
        let mut requests = Vec::with_capacity(items.size_hint().unwrap_or(0).min(MAX_RESERVED));
        let mut writer = None;
        while let Some(item) = items.next_element::<Item>()? {
            item.unpack(&mut writer, &mut requests).map_err(Error::custom)?;
        }
        Ok(requests)
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Refusal, ServerId, Stamp, Version};

    use proptest::{array::uniform7, prelude::*, sample::Index};

    use super::*;
    use crate::{
        Batch, Command, Pace, Player,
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
            let player = pace.map(|_| Player { pace, ..Player::default() }.into());
            let first = Submission { as_avatar: true, player, ..Submission::new(change, 9) };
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
        }
        let Heading { gateway, number, sent } = reader.heading;
        Some(Command::Serve(Batch { gateway, number, sent, requests }))
    }

    fn any_move() -> impl Strategy<Value = Operation> {
        let number = || (any::<u64>(), 0..64).prop_map(|(bits, shift)| bits >> shift);
        let options = any::<(Option<u32>, Option<[u16; 3]>, bool)>();
        (uniform7(number()), options).prop_map(|(numbers, (size_mm, angles, as_avatar))| {
            let [id, x, y, z, sequence, retry_depth, age_ms] = numbers;
            let (id, place) = (ObjectId(id), Place::new(x as u32, y as u32, z as u32));
            let rotation = angles.map(|[yaw, pitch, roll]| Rotation { yaw, pitch, roll });
            Move { id, place, size_mm, rotation, sequence, retry_depth, age_ms, as_avatar }
                .into_operation()
        })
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
