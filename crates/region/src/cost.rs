//! What each kind of request may cost its region, as far as can be told without knowing its object.
//!
//! A request's size says little of that. A scan is one byte, and copies the whole region. Gateways fill their
//! batches and windows by these costs, and owners their entries.

use std::ops::AddAssign;

use meridian_world::{CutRequest, Edit, Ruling, limits};

use crate::{Command, Entry, Operation, batch_reader::BatchReader, format::Stored};

/// An attachment walks two groups, several times.
const ATTACHMENT_WALKS: usize = 4;
const PAGE_WALKS: usize = limits::FULL_ENTRY_WALKS / 4;
/// A read copies nothing, and most objects are far smaller than the largest, which has 7 kB.
const READ_BYTES: usize = 2 << 10;

/// The cost of one request, or of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// What it carries besides its few fixed fields.
    pub sent_bytes: usize,
    /// What its answer may carry.
    pub answer_bytes: usize,
    /// The work that it may take. The unit is a walk through one group, which takes up to 0.2 ms.
    pub walks: usize,
}

impl AddAssign for Cost {
    fn add_assign(&mut self, other: Self) {
        self.sent_bytes += other.sent_bytes;
        self.answer_bytes += other.answer_bytes;
        self.walks += other.walks;
    }
}

impl Operation {
    /// What it may cost. A plain move costs nothing here, since the length of a batch is bound enough.
    #[inline]
    pub fn cost(&self) -> Cost {
        let read = |answer_bytes, walks| Cost { sent_bytes: 0, answer_bytes, walks };
        let write = |sent_bytes, walks| Cost { sent_bytes, answer_bytes: 0, walks };
        match self {
            Self::Change(it) if it.plain_move().is_some() => Cost::default(),
            Self::Change(it) => {
                let walks = match &it.change.edit {
                    edit if edit.parent().is_some() => ATTACHMENT_WALKS,
                    Edit::Create(..) | Edit::Emit(_) => 0,
                    // Games send these as often as moves.
                    edit @ Edit::Update(_)
                        if edit.attachment().parent.is_none()
                            && edit.layer().is_none()
                            && edit.control().is_none() =>
                    {
                        0
                    }
                    _ => 1,
                };
                write(it.carried_bytes(), walks)
            }
            Self::Rule(_) | Self::StepRuling(_) => {
                write(self.ruling().map_or(0, Ruling::size_bytes), 1)
            }
            Self::Touch(_) | Self::ReadFormerChildren(_) => Cost::default(),
            Self::Read(_)
            | Self::ReadWithRevocations(_)
            | Self::Locate(_)
            | Self::Summon { .. } => read(READ_BYTES, 0),
            Self::Scan => read(limits::SCAN_PAGE_BYTES, limits::FULL_ENTRY_WALKS),
            Self::ContinueScan(_) => read(limits::SCAN_PAGE_BYTES, PAGE_WALKS),
            Self::Cut(CutRequest::Read(_, 0)) => read(limits::FIRST_CUT_PAGE_BYTES, 1),
            Self::Cut(CutRequest::Read(..)) => read(limits::CUT_PAGE_BYTES, PAGE_WALKS),
            // A server has only one read of bans on its way, and no client's backlog may delay that.
            Self::Cut(_) | Self::ReadBans(_) => Cost::default(),
        }
    }
}

impl Command {
    /// Takes the first of some `encoded` commands, and returns it with its [walks](Cost::walks).
    pub fn split_off_first<'a>(encoded: &mut &'a [u8]) -> (&'a [u8], usize) {
        let (walks, rest) = match BatchReader::open(encoded) {
            Some(batch) => batch.count_walks(),
            None => match postcard::take_from_bytes(encoded) {
                Ok((Self::Pursue { batch, .. }, rest)) => {
                    (batch.requests.iter().map(|it| it.operation.cost().walks).sum(), rest)
                }
                Ok((_, rest)) => (0, rest),
                Err(_) => (0, &[][..]),
            },
        };
        let first;
        (first, *encoded) = encoded.split_at(encoded.len() - rest.len());
        (first, walks)
    }
}

impl Entry {
    /// The [walks](Cost::walks) of all of an entry's commands.
    pub fn walks(entry: &[u8]) -> usize {
        let Stored::Live(rules, mut rest) = Self::open(entry).1 else { return 0 };
        let next = || (!rest.is_empty()).then(|| Command::split_off_first(&mut rest).1);
        rules.read(|| std::iter::from_fn(next).sum())
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Attachment, Change, ExtrasPatch, ObjectId, Offset, Patch};

    use super::*;
    use crate::Submission;

    #[test]
    fn an_update_takes_a_walk_only_if_it_may_alter_a_group() {
        let data = Patch { data: Some([1; 8][..].into()), ..Patch::default() };
        let attachment = Attachment { parent: None, offset: Some(Offset::new(1, 0, 0)) };
        let shift = ExtrasPatch { attachment, ..ExtrasPatch::default() }.into();
        let walks =
            [data, Patch::of_properties([(1, b"x")]), shift, Patch::detach()].map(|patch| {
                let change = Change { id: ObjectId(1), edit: Edit::Update(patch), expected: None };
                Operation::Change(Submission::new(change, 1)).cost().walks
            });
        assert_eq!(walks, [0, 0, 0, 1]);
    }
}
