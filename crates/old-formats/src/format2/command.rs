//! The commands in a log entry of format 2.

use std::num::NonZeroU32;

use meridian_world::{
    Change, Edit, ObjectId, Patch, Place, Refusal, RegionId, Rotation, ServerId, Stamp, Version,
};
use serde::{Deserialize, Serialize};

use super::handoff::Shipment;
use crate::{Replaced, WriterId};

#[derive(Deserialize)]
pub(super) enum Command {
    Serve(Batch),
    Admit(Shipment),
    Confirm { target: RegionId, admitted: u64 },
    Report,
    Sweep,
    Pursue { batch: Batch, hops_left: u8 },
    Collect,
    Recover { lineage: u64 },
    CheckHolder(HolderCheck),
}

#[derive(Deserialize)]
pub(super) struct HolderCheck {
    pub avatar: ObjectId,
    pub held: Vec<(ObjectId, Version)>,
    pub origin: RegionId,
    pub is_gone: bool,
    pub _hops_left: u8,
}

#[derive(Deserialize)]
pub(super) struct Batch {
    _gateway: ServerId,
    _number: u64,
    pub sent: Stamp,
    items: Vec<Item>,
}

#[derive(Deserialize)]
enum Item {
    Writer(WriterId),
    Move(ObjectId, Place, Option<u32>, Option<Rotation>, Retry),
    Other(Operation),
    Replaced(Box<Replaced>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Request {
    pub writer: WriterId,
    pub operation: Operation,
    pub replaced: Option<Box<Replaced>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Operation {
    Change(Box<Submission>),
    Touch(ObjectId),
    Read(ObjectId),
    Scan,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Submission {
    pub change: Change,
    pub retry: Retry,
    pub pace: Option<Pace>,
    pub veto: Option<Refusal>,
    pub group: Option<(Lead, Option<PlayerLimits>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Retry {
    pub sequence: u64,
    pub retry_depth: u64,
    pub age_ms: u64,
    pub as_avatar: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Pace {
    pub at: Stamp,
    pub speed_mm_per_s: NonZeroU32,
    pub teleport_gap_s: u32,
    pub teleport_burst: NonZeroU32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Lead {
    Unknown,
    SoughtFor(RegionId),
    In(RegionId),
    Refused(Refusal),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PlayerLimits {
    objects: Option<(ObjectId, ObjectId)>,
    pub most_carried: Option<u32>,
}

impl PlayerLimits {
    pub fn owns(&self, id: ObjectId) -> bool {
        self.objects.is_some_and(|(first, last)| (first..=last).contains(&id))
    }
}

impl Batch {
    pub fn unpack(self) -> Vec<Request> {
        let (mut requests, mut writer) = (Vec::<Request>::new(), WriterId(0));
        for item in self.items {
            match item {
                Item::Writer(next) => writer = next,
                Item::Move(id, place, size_mm, rotation, retry) => {
                    let patch = Patch { place: Some(place), size_mm, rotation, ..Patch::default() };
                    let change = Change { id, edit: Edit::Update(patch), expected: None };
                    let it = Submission { change, retry, pace: None, veto: None, group: None };
                    let operation = Operation::Change(it.into());
                    requests.push(Request { writer, operation, replaced: None });
                }
                Item::Other(operation) => {
                    requests.push(Request { writer, operation, replaced: None })
                }
                Item::Replaced(replaced) => {
                    requests.last_mut().expect("it follows its request").replaced = Some(replaced)
                }
            }
        }
        requests
    }
}

impl Request {
    pub fn object(&self) -> Option<ObjectId> {
        match &self.operation {
            Operation::Change(it) => Some(it.change.id),
            Operation::Touch(id) | Operation::Read(id) => Some(*id),
            Operation::Scan => None,
        }
    }

    /// For a request that is known to be a change.
    pub fn submission(&self) -> &Submission {
        let Operation::Change(it) = &self.operation else { unreachable!("it is a change") };
        it
    }

    /// The stamp of its timestamp, if its batch was `sent`.
    pub fn born(&self, sent: Stamp) -> Stamp {
        Stamp((sent.0 / 1000).saturating_sub(self.submission().retry.age_ms) * 1000)
    }
}
