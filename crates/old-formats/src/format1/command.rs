//! The commands in a log entry of format 1.

use std::num::NonZeroU32;

use meridian_world::{ObjectId, Place, RegionId, Rotation, ServerId, Stamp};
use serde::Deserialize;

use super::{
    Handoff,
    change::{Change, Edit, Patch},
};
use crate::WriterId;

#[derive(Deserialize)]
pub(super) enum Command {
    Serve(Batch),
    Admit(Shipment),
    Confirm { target: RegionId, admitted: u64 },
    Report,
    Sweep,
    Pursue { batch: Batch, hops_left: u8 },
}

#[derive(Deserialize)]
pub(super) struct Shipment {
    pub source: RegionId,
    pub confirmed: u64,
    pub first: u64,
    pub handoffs: Vec<Handoff>,
}

#[derive(Deserialize)]
pub(super) struct Batch {
    _gateway: ServerId,
    _number: u64,
    sent: Stamp,
    items: Vec<Item>,
}

#[derive(Deserialize)]
enum Item {
    Writer(WriterId),
    Move(ObjectId, Place, Option<u32>, Option<Rotation>, Retry),
    Other(Operation),
}

#[derive(Deserialize)]
pub(super) enum Operation {
    Change(Change, Retry, Option<Pace>),
    Touch(ObjectId),
    Read(ObjectId),
    Scan,
}

#[derive(Clone, Copy, Deserialize)]
pub(super) struct Retry {
    pub sequence: u64,
    pub retry_depth: u64,
    pub age_ms: u64,
    pub as_avatar: bool,
}

#[derive(Clone, Copy, Deserialize)]
pub(super) struct Pace {
    pub at: Stamp,
    pub speed_mm_per_s: NonZeroU32,
    pub teleport_gap_s: u32,
}

impl Batch {
    /// When it was sent, and each operation with its writer.
    pub fn unpack(self) -> (Stamp, Vec<(WriterId, Operation)>) {
        let (mut requests, mut writer) = (Vec::new(), WriterId(0));
        for item in self.items {
            match item {
                Item::Writer(next) => writer = next,
                Item::Move(id, place, size_mm, rotation, retry) => {
                    let patch = Patch { place: Some(place), size_mm, rotation, data: None };
                    let change = Change { id, edit: Edit::Update(patch), expected: None };
                    requests.push((writer, Operation::Change(change, retry, None)));
                }
                Item::Other(operation) => requests.push((writer, operation)),
            }
        }
        (self.sent, requests)
    }
}

impl Operation {
    pub fn object(&self) -> Option<ObjectId> {
        match self {
            Self::Change(change, ..) => Some(change.id),
            Self::Touch(id) | Self::Read(id) => Some(*id),
            Self::Scan => None,
        }
    }
}
