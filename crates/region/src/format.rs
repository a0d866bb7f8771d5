//! The mark that says in which format a snapshot or a log entry is.
//!
//! To change what is stored, or what a command does, between two releases: copy the types and the
//! rules to a module like [`format2`], and raise [`CURRENT`]. Raise the formats of the data folder
//! and of the links too, so that older servers refuse what they can't read.

use crate::{append, format1, format2};

/// The format that is written.
const CURRENT: u8 = 3;
/// Format 1 has no mark, and starts with a varint. This is a zero in two bytes, which it never wrote.
const ESCAPE: [u8; 2] = [0x80, 0x00];
/// Goes before a snapshot, and before an entry's commands.
pub(crate) const MARK: [u8; 3] = [ESCAPE[0], ESCAPE[1], CURRENT];

/// Stored bytes, without their mark.
pub(crate) enum Stored<'a> {
    Format1(&'a [u8]),
    Format2(&'a [u8]),
    Current(&'a [u8]),
}

impl<'a> Stored<'a> {
    /// `None` if they are in a format that this release doesn't know.
    pub fn of(bytes: &'a [u8]) -> Option<Self> {
        match bytes.strip_prefix(&ESCAPE) {
            None => Some(Self::Format1(bytes)),
            Some([2, rest @ ..]) => Some(Self::Format2(rest)),
            Some([CURRENT, rest @ ..]) => Some(Self::Current(rest)),
            Some(_) => None,
        }
    }
}

/// A region whose log has had no entry in the current format yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum OldRegion {
    Format1(Box<format1::Region>),
    Format2(Box<format2::Region>),
}

impl OldRegion {
    /// The same region in the newest of the old formats.
    pub fn into_format2(self) -> Box<format2::Region> {
        match self {
            Self::Format1(old) => Box::new((*old).into()),
            Self::Format2(old) => old,
        }
    }

    /// Its snapshot, in its own format.
    pub fn snapshot(&self) -> Vec<u8> {
        let mut snapshot = Vec::new();
        match self {
            Self::Format1(old) => append(old, &mut snapshot),
            Self::Format2(old) => append(&(ESCAPE, 2_u8, old), &mut snapshot),
        }
        snapshot
    }

    pub fn id_count(&self) -> usize {
        match self {
            Self::Format1(old) => old.records.len() + old.whereabouts.away.len(),
            Self::Format2(old) => old.id_count(),
        }
    }

    pub fn lineage(&self) -> u64 {
        if let Self::Format2(old) = self { old.lineage() } else { 0 }
    }
}
