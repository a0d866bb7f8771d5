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
enum Item<'a> {
    /// Whose requests follow.
    Writer(WriterId),
    Move(Move),
    Other(Box<Cow<'a, Operation>>),
    /// What the request before it stands for.
    Replaced(Box<Cow<'a, Replaced>>),
}

/// An update of the place, and perhaps the rest of the pose, with no conditions.
#[derive(Serialize, Deserialize)]
struct Move {
    id: ObjectId,
    place: Place,
    size_mm: Option<u32>,
    rotation: Option<Rotation>,
    sequence: u64,
    retry_depth: u64,
    age_ms: u64,
    as_avatar: bool,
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

    #[inline]
    fn into_operation(self) -> Operation {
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
        let mut named = None;
        while let Some(item) = items.next_element()? {
            match (item, named) {
                (Item::Writer(writer), _) => named = Some(writer),
                (Item::Move(it), Some(writer)) => {
                    requests.push(Request::new(writer, it.into_operation()))
                }
                (Item::Other(it), Some(writer)) => {
                    requests.push(Request::new(writer, it.into_owned()))
                }
                (Item::Replaced(it), Some(_)) => {
                    let last =
                        requests.last_mut().ok_or_else(|| Error::custom("nothing replaces it"))?;
                    last.replaced = Some(Box::new(it.into_owned()));
                }
                (_, None) => return Err(Error::custom("a request has no writer")),
            }
        }
        Ok(requests)
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Refusal, ServerId, Stamp, Version};

    use super::*;
    use crate::{Batch, Command, Pace, Player};

    #[test]
    fn whatever_is_more_than_a_plain_move_loses_nothing() {
        let moved = Patch { place: Some(Place::new(1, 2, 3)), ..Patch::default() };
        let [speed_mm_per_s, teleport_burst] = [6, 8].map(|n| n.try_into().unwrap());
        let pace =
            Pace { at: Stamp(5), waited_us: 0, speed_mm_per_s, teleport_gap_s: 7, teleport_burst };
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
        assert_eq!(postcard::from_bytes(&command.encode()), Ok(command));
    }
}
