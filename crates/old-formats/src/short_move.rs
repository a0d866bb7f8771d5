//! The short form of a plain move: a row of numbers, for a [table](crate::bit_table).

use std::num::NonZeroU32;

use meridian_world::{Change, Edit, ObjectId, Patch, Place, Rotation, Stamp};
use serde::{Deserialize, Serialize};

use crate::{Asker, Lead, Operation, Pace, Request, Submission, WriterId};

pub(crate) const COLUMNS: usize = 19;
pub(crate) type Row = [u64; COLUMNS];

const AS_AVATAR: u64 = 1;
const HAS_ROTATION: u64 = 2;

/// A batch has a table for each, since what is the same in all rows of one differs in the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mover {
    /// Its moves come in long runs, so its rows leave out the writer.
    Service,
    /// A player that moves its own avatar. Its gateway's caps and clock are the same for all.
    Avatar,
}

/// Undoes [`row_of`]. A `service` is named apart from its rows.
pub(crate) fn request_of(row: Row, service: Option<WriterId>) -> Request {
    let [id, x, y, z, yaw, sequence, retry_depth, age_ms, flags, pitch, roll, size, rest @ ..] =
        row;
    let [writer, at, waited_us, held_up_ms, speed, teleport_gap_s, spare_teleports] = rest;
    let pace = || {
        Some(Pace {
            speed_mm_per_s: NonZeroU32::new(speed as u32)?,
            at: Stamp(at),
            waited_us,
            held_up_ms: held_up_ms as u32,
            teleport_gap_s: teleport_gap_s as u32,
            teleport_burst: NonZeroU32::MIN.saturating_add(spare_teleports as u32),
        })
    };
    let rotation = Rotation { yaw: yaw as u16, pitch: pitch as u16, roll: roll as u16 };
    let patch = Patch {
        place: Some(Place::new(x as u32, y as u32, z as u32)),
        size_mm: size.checked_sub(1).map(|size_mm| size_mm as u32),
        rotation: (flags & HAS_ROTATION != 0).then_some(rotation),
        data: None,
        extras: None,
    };
    let submission = Submission {
        change: Change { id: ObjectId(id), edit: Edit::Update(patch), expected: None },
        sequence,
        retry_depth,
        age_ms,
        as_avatar: flags & AS_AVATAR != 0,
        veto: None,
        lead: Lead::Unknown,
        proviso: None,
        asker: if service.is_some() { Asker::Service } else { Asker::Avatar(pace()) },
    };
    Request::new(service.unwrap_or(WriterId(writer)), Operation::Change(submission))
}

/// A service's move, as formats 3 to 8 have it.
#[derive(Serialize, Deserialize)]
pub struct OldMove {
    id: ObjectId,
    place: Place,
    size_mm: Option<u32>,
    rotation: Option<Rotation>,
    sequence: u64,
    retry_depth: u64,
    age_ms: u64,
    as_avatar: bool,
}

impl From<OldMove> for Operation {
    fn from(old: OldMove) -> Self {
        let OldMove { id, place, size_mm, rotation, sequence, retry_depth, age_ms, as_avatar } =
            old;
        let edit =
            Edit::Update(Patch { place: Some(place), size_mm, rotation, data: None, extras: None });
        let first = Submission::new(Change { id, edit, expected: None }, sequence);
        Self::Change(Submission { retry_depth, age_ms, as_avatar, ..first })
    }
}
