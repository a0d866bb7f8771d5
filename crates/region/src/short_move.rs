//! The short form of a plain move: a row of numbers, for a [table](crate::bit_table).

use std::{mem::ManuallyDrop, num::NonZeroU32};

use meridian_world::{Change, Edit, ObjectId, Patch, Place, Rotation, Stamp};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Asker, Lead, Operation, Pace, Request, Stretch, Submission, WriterId, batch_reader::FEW,
    bit_table::Rows,
};

pub(crate) const COLUMNS: usize = 19;
pub(crate) type Row = [u64; COLUMNS];

/// The columns by which a move is checked and appraised: its id, place, sequence number, flags and size.
pub(crate) const OUTLINE: [usize; 7] = [0, 1, 2, 3, 5, 8, 11];
const WRITER: usize = 12;

const AS_AVATAR: u64 = 1;
const HAS_ROTATION: u64 = 2;

/// A batch has a table for each, since what is the same in all rows of one differs in the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Mover {
    /// Its moves come in long runs, so its rows leave out the writer.
    Service,
    /// A player that moves its own avatar. Its gateway's caps and clock are the same for all.
    Avatar,
}

impl Mover {
    /// Whose move it is, if the request has a short form.
    #[inline(always)]
    pub fn of(request: &Request) -> Option<Self> {
        let Operation::Change(
            it @ Submission {
                veto: None,
                lead: Lead::Unknown,
                stretch: Stretch::NONE,
                summons_ms: 0,
                ..
            },
        ) = &request.operation
        else {
            return None;
        };
        it.plain_move()?;
        match it.asker {
            Asker::Service => Some(Self::Service),
            Asker::Avatar(_) => Some(Self::Avatar),
            Asker::Player(_) => None,
        }
    }
}

/// A few rows of one table. They are read far faster together, and few of them need become requests.
pub(crate) struct Moves {
    rows: SmallVec<[Row; FEW]>,
    service: Option<WriterId>,
}

impl Moves {
    /// None yet. A `service` is named apart from its rows.
    #[inline(always)]
    pub fn new(service: Option<WriterId>) -> Self {
        Self { rows: SmallVec::new(), service }
    }

    /// Puts the next `count` rows of a table in place of its last.
    pub fn take(&mut self, table: &mut Rows<COLUMNS>, count: usize) {
        self.rows.resize(count, *table.least());
        table.take_into(&mut self.rows);
    }

    #[inline]
    pub fn count(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn ids(&self) -> impl Iterator<Item = ObjectId> + Clone {
        self.rows.iter().map(|&[id, ..]| ObjectId(id))
    }

    /// The object of a row, if there is such a row.
    #[inline]
    pub fn id(&self, row: usize) -> Option<ObjectId> {
        self.rows.get(row).map(|&[id, ..]| ObjectId(id))
    }

    pub fn are_of_avatars(&self) -> bool {
        self.service.is_none()
    }

    #[inline(always)]
    pub fn writer(&self, row: usize) -> WriterId {
        self.service.unwrap_or(WriterId(self.rows[row][WRITER]))
    }

    /// It owns nothing, and to drop it would have it built in memory.
    #[inline(always)]
    pub fn submission(&self, row: usize) -> ManuallyDrop<Submission> {
        ManuallyDrop::new(submission_of(self.rows[row], self.service.is_some()))
    }

    pub fn request(&self, row: usize) -> Request {
        request_of(self.rows[row], self.service)
    }
}

/// The row of a request that [has one](Mover::of).
#[inline(always)]
pub(crate) fn row_of(request: &Request) -> Row {
    let Operation::Change(it) = &request.operation else { unreachable!("it is a move") };
    let Edit::Update(patch) = &it.change.edit else { unreachable!("it is a move") };
    let Place { x, y, z } = patch.place.unwrap_or_default();
    let Rotation { yaw, pitch, roll } = patch.rotation.unwrap_or_default();
    let (writer, pace) = match &it.asker {
        Asker::Avatar(pace) => (request.writer.0, pace.as_ref()),
        _ => (0, None),
    };
    let of_pace = |field: fn(&Pace) -> u64| pace.map_or(0, field);
    [
        it.change.id.0,
        x.into(),
        y.into(),
        z.into(),
        yaw.into(),
        it.sequence,
        it.retry_depth,
        it.age_ms,
        u64::from(it.as_avatar) * AS_AVATAR + u64::from(patch.rotation.is_some()) * HAS_ROTATION,
        pitch.into(),
        roll.into(),
        patch.size_mm.map_or(0, |size_mm| u64::from(size_mm) + 1),
        writer,
        of_pace(|it| it.at.0),
        of_pace(|it| it.waited_us),
        of_pace(|it| it.held_up_ms.into()),
        of_pace(|it| it.speed_mm_per_s.get().into()),
        of_pace(|it| it.teleport_gap_s.into()),
        of_pace(|it| u64::from(it.teleport_burst.get()) - 1),
    ]
}

/// Undoes [`row_of`]. A `service` is named apart from its rows.
#[inline(always)]
pub(crate) fn request_of(row: Row, service: Option<WriterId>) -> Request {
    let submission = submission_of(row, service.is_some());
    Request::new(service.unwrap_or(WriterId(row[WRITER])), Operation::Change(submission))
}

#[inline(always)]
fn submission_of(row: Row, is_services: bool) -> Submission {
    let [id, x, y, z, yaw, sequence, retry_depth, age_ms, flags, pitch, roll, size, rest @ ..] =
        row;
    let [_writer, at, waited_us, held_up_ms, speed, teleport_gap_s, spare_teleports] = rest;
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
    Submission {
        change: Change { id: ObjectId(id), edit: Edit::Update(patch), expected: None },
        sequence,
        retry_depth,
        age_ms,
        as_avatar: flags & AS_AVATAR != 0,
        veto: None,
        lead: Lead::Unknown,
        proviso: None,
        stretch: Stretch::NONE,
        summons_ms: 0,
        asker: if is_services { Asker::Service } else { Asker::Avatar(pace()) },
    }
}
