//! What each kind of request may cost its region, as far as can be told without knowing its object.
//!
//! A request's size says little of that. A scan is one byte, and copies the whole region. Gateways fill their
//! batches and windows by these costs, unless the region has [appraised](crate::appraisal) the request.

use std::ops::AddAssign;

use meridian_world::{CutRequest, MAX_GROUP_OBJECTS, Ruling, limits};

use crate::Operation;

/// A walk through the largest group, which takes up to 0.2 ms.
const WALK: usize = MAX_GROUP_OBJECTS;
/// An attachment walks two groups, several times. They may have grown by then, or be in another region.
const ATTACHMENT_WORK: usize = 4 * WALK;
const PAGE_WORK: usize = limits::FULL_ENTRY_WORK / 4;
/// A read copies nothing, and most objects are far smaller than the largest, which has 7 kB.
const READ_BYTES: usize = 2 << 10;

/// The cost of one request, or of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// What it carries besides its few fixed fields.
    pub sent_bytes: usize,
    /// What its answer may carry.
    pub answer_bytes: usize,
    /// The work that it may take. The unit is a visit to one record.
    pub work: usize,
}

impl AddAssign for Cost {
    fn add_assign(&mut self, other: Self) {
        self.sent_bytes += other.sent_bytes;
        self.answer_bytes += other.answer_bytes;
        self.work += other.work;
    }
}

impl Operation {
    /// What it may cost. A plain move costs nothing here, since the length of a batch is bound enough.
    #[inline]
    pub fn cost(&self) -> Cost {
        let read = |answer_bytes, work| Cost { sent_bytes: 0, answer_bytes, work };
        let write = |sent_bytes, work| Cost { sent_bytes, answer_bytes: 0, work };
        match self {
            Self::Change(it) if it.plain_move().is_some() => Cost::default(),
            Self::Change(it) => {
                let work = it.change.edit.parent().map_or(0, |_| ATTACHMENT_WORK);
                write(it.carried_bytes(), work)
            }
            Self::Rule(_) | Self::StepRuling(_) => {
                write(self.ruling().map_or(0, Ruling::size_bytes), WALK)
            }
            Self::Deal(step) => write(step.carried_bytes(), 0),
            Self::Find(step) => read(step.answer_bytes(), step.work()),
            Self::Touch(_) => Cost::default(),
            Self::Read(_)
            | Self::ReadWithRevocations(_)
            | Self::Locate(_)
            | Self::Summon { .. } => read(READ_BYTES, 0),
            Self::Scan => read(limits::SCAN_PAGE_BYTES, limits::FULL_ENTRY_WORK),
            Self::ContinueScan(_) => read(limits::SCAN_PAGE_BYTES, PAGE_WORK),
            Self::Cut(CutRequest::Read(_, 0)) => read(limits::FIRST_CUT_PAGE_BYTES, WALK),
            Self::Cut(CutRequest::Read(..)) => read(limits::CUT_PAGE_BYTES, PAGE_WORK),
            Self::ReadJournal(_) => read(limits::JOURNAL_READ_BYTES, limits::LIGHT_WORK),
            Self::KeepJournal { .. } => write(0, limits::LIGHT_WORK),
            // A server has only one read of bans on its way, and no client's backlog may delay that.
            Self::Cut(_) | Self::ReadBans(_) => Cost::default(),
        }
    }
}
