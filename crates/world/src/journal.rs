//! A region's *journal* lists the edits that it has made, for a reader that must not miss one.

use std::{fmt, ops::RangeInclusive, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Account, DealId, Land, Object, ObjectId, Refusal, RegionId, Stamp, Version};

/// How much one region's journal may be asked to keep.
pub const JOURNAL_BYTES: RangeInclusive<u64> = 4 << 10..=64 << 20;

/// One thing to ask of a region's journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JournalRequest {
    /// Keep about so many bytes of the newest entries. 0 turns the journal off, and empties it.
    Keep(u64),
    /// Read the next entries after this one, or the first ever.
    Read(Option<JournalCursor>),
}

impl JournalRequest {
    /// Checks that it may be sent to `region`.
    pub fn validate(&self, region: RegionId, land: &Land) -> Result<(), Refusal> {
        match *self {
            _ if !land.has(region) => Err(Refusal::OffLand),
            Self::Keep(bytes) if bytes != 0 && !JOURNAL_BYTES.contains(&bytes) => {
                Err(Refusal::BadJournalSize)
            }
            Self::Read(Some(cursor)) if cursor.region != region => Err(Refusal::BadCursor),
            _ => Ok(()),
        }
    }
}

/// Names one entry of one region's journal. A reader stores it as text.
///
/// A number alone would not do. A region that has lost the end of its log, or a world that was imported, gives the same
/// numbers to other entries. Those have other stamps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JournalCursor {
    /// Whose journal it is.
    pub region: RegionId,
    /// That of the commit that made the entry.
    pub stamp: Stamp,
    /// Counts the region's entries from 1.
    pub number: u64,
}

impl fmt::Display for JournalCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", self.region, self.stamp, self.number)
    }
}

impl FromStr for JournalCursor {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let mut parts = text.splitn(3, '-');
        let mut parse = || {
            let region = RegionId(parts.next()?.parse().ok()?);
            let stamp = Stamp(parts.next()?.parse().ok()?);
            Some(Self { region, stamp, number: parts.next()?.parse().ok()? })
        };
        parse().filter(|it| it.to_string() == text).ok_or(Refusal::BadCursor)
    }
}

/// One entry of a journal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JournalEntry {
    /// Store it together with whatever the entry has led to, and read on from it after a restart.
    pub cursor: JournalCursor,
    /// With `None` the entry is a *gap*: edits are missing here, or earlier ones may have been undone.
    pub edit: Option<JournalEdit>,
}

/// What one change did to one object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JournalEdit {
    /// What befell the object.
    pub kind: EditKind,
    /// The object.
    pub id: ObjectId,
    /// Its version afterwards. One object's edits, from all regions, are in order by this and then by `revision`.
    pub version: Version,
    /// Counts the changes to its private properties, which take no version.
    pub revision: u64,
    /// Whose change it was. That may have named another object, such as this one's parent.
    pub editor: Editor,
    /// The object with its private properties, unless it was created.
    pub before: Option<Object>,
    /// The same, unless it was deleted.
    pub after: Option<Object>,
}

/// What befell an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EditKind {
    /// For an avatar, that is a login.
    Created,
    /// More has changed than its place and rotation.
    Updated,
    /// It has begun to move or turn. Its next moves may have no entries, and an avatar's never have.
    Moved,
    /// For an avatar, that is a logout.
    Deleted,
    /// It is an avatar that is logged out. Both its states are as [`Object::logged_out`] has them.
    Saved,
}

/// Who made an edit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Editor {
    /// A region by itself, as when an avatar expires.
    #[default]
    World,
    /// A service, or an import.
    Service,
    /// A player, with its account if its token names one.
    Player(Option<Account>),
    /// A service's deal.
    Deal(DealId),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_is_read_back_from_its_own_text_and_from_no_other() {
        let cursor = JournalCursor { region: RegionId(3), stamp: Stamp(u64::MAX), number: 7 };
        assert_eq!(cursor.to_string().parse(), Ok(cursor));
        for text in ["", "3", "3-4", "3-4-", "3-4-5-6", "3-4-5\n", "+3-4-5", "03-4-5", "a-b-c"] {
            assert_eq!(text.parse::<JournalCursor>(), Err(Refusal::BadCursor), "{text:?}");
        }
    }
}
