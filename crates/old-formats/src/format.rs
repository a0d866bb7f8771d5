//! The marks by which a snapshot or an entry says in which format it is.
//!
//! - Formats 1 and 2 have types and rules of their own, in [`format1`] and [`format2`].
//! - Formats 3 to 12 share the rest of this crate. Fields that some lack are marked [`since_4`] to [`since_12`], and each
//!   rule that changed asks which [`Rules`] hold. An entry leaves the fields that its format lacks at their defaults,
//!   since another replica may start from a snapshot that lacks them.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{append, format1, format2};

/// The format in which snapshots are taken.
const LAST: u8 = 12;
/// Format 1 has no mark, and starts with a varint. This is a zero in two bytes, which it never wrote.
pub(crate) const ESCAPE: [u8; 2] = [0x80, 0x00];
/// No program wrote this mark. [`Marks`](crate::Marks) puts it in the place of an early 4.
pub(crate) const EARLY_4: u8 = u8::MAX;
/// Goes before a snapshot, and before an entry's commands.
pub(crate) const MARK: [u8; 3] = [ESCAPE[0], ESCAPE[1], LAST];

/// Stored bytes, without their mark.
pub(crate) enum Stored<'a> {
    Format1(&'a [u8]),
    Format2(&'a [u8]),
    /// In one of the formats from 3 to 12.
    Live(Rules, &'a [u8]),
}

impl<'a> Stored<'a> {
    /// `None` if they are in a format that this crate doesn't know.
    pub(crate) fn of(bytes: &'a [u8]) -> Option<Self> {
        match bytes.strip_prefix(&ESCAPE) {
            None => Some(Self::Format1(bytes)),
            Some([2, rest @ ..]) => Some(Self::Format2(rest)),
            Some([3, rest @ ..]) => Some(Self::Live(Rules::Format3, rest)),
            Some([EARLY_4, rest @ ..]) => Some(Self::Live(Rules::EarlyFormat4, rest)),
            Some([4, rest @ ..]) => Some(Self::Live(Rules::Format4, rest)),
            Some([5, rest @ ..]) => Some(Self::Live(Rules::Format5, rest)),
            Some([6, rest @ ..]) => Some(Self::Live(Rules::Format6, rest)),
            Some([7, rest @ ..]) => Some(Self::Live(Rules::Format7, rest)),
            Some([8, rest @ ..]) => Some(Self::Live(Rules::Format8, rest)),
            Some([9, rest @ ..]) => Some(Self::Live(Rules::Format9, rest)),
            Some([10, rest @ ..]) => Some(Self::Live(Rules::Format10, rest)),
            Some([11, rest @ ..]) => Some(Self::Live(Rules::Format11, rest)),
            Some([LAST, rest @ ..]) => Some(Self::Live(Rules::Format12, rest)),
            Some(_) => None,
        }
    }
}

/// The rules by which one entry is applied, which are those of the release that wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rules {
    Format3,
    /// Format 4, without two fields and three rules that came later.
    EarlyFormat4,
    Format4,
    Format5,
    Format6,
    Format7,
    Format8,
    Format9,
    Format10,
    Format11,
    Format12,
}

impl Rules {
    pub(crate) fn are_since_4(self) -> bool {
        self >= Self::EarlyFormat4
    }

    pub(crate) fn are_since_late_4(self) -> bool {
        self >= Self::Format4
    }

    pub(crate) fn are_since_5(self) -> bool {
        self >= Self::Format5
    }

    pub(crate) fn are_since_6(self) -> bool {
        self >= Self::Format6
    }

    pub(crate) fn are_since_7(self) -> bool {
        self >= Self::Format7
    }

    pub(crate) fn are_since_8(self) -> bool {
        self >= Self::Format8
    }

    pub(crate) fn are_since_9(self) -> bool {
        self >= Self::Format9
    }

    pub(crate) fn are_since_10(self) -> bool {
        self >= Self::Format10
    }

    pub(crate) fn are_since_11(self) -> bool {
        self >= Self::Format11
    }

    pub(crate) fn are_since_12(self) -> bool {
        self >= Self::Format12
    }

    pub(crate) fn max_group_objects(self) -> usize {
        if self.are_since_11() { meridian_world::MAX_GROUP_OBJECTS } else { 256 }
    }

    /// Runs `convert`, which reads or writes bytes of these rules' format, and no others.
    pub(crate) fn read<T>(self, convert: impl FnOnce() -> T) -> T {
        let outer = CONVERTING.replace(self);
        let result = convert();
        CONVERTING.set(outer);
        result
    }
}

thread_local! {
    /// Set only inside [`Rules::read`]. Serde has no other way to tell a nested field of the format.
    static CONVERTING: Cell<Rules> = const { Cell::new(Rules::Format12) };
}

/// Runs `convert`, which reads or writes bytes of an earlier format than 4, and no others.
pub(crate) fn before_4<T>(convert: impl FnOnce() -> T) -> T {
    Rules::Format3.read(convert)
}

/// Makes a module for `#[serde(with = "...")]`, which marks a field that earlier formats lack. The
/// field then has its default.
macro_rules! fields_since {
    ($module:ident, $has_them:path) => {
        pub(crate) mod $module {
            use super::*;

            pub(crate) fn serialize<T, S>(field: &T, to: S) -> Result<S::Ok, S::Error>
            where
                T: Serialize,
                S: Serializer,
            {
                if $has_them(CONVERTING.get()) { field.serialize(to) } else { to.serialize_unit() }
            }

            pub(crate) fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
            where
                T: Deserialize<'de> + Default,
                D: Deserializer<'de>,
            {
                if $has_them(CONVERTING.get()) { T::deserialize(from) } else { Ok(T::default()) }
            }
        }
    };
}

fields_since!(since_4, Rules::are_since_4);
fields_since!(since_late_4, Rules::are_since_late_4);
fields_since!(since_5, Rules::are_since_5);
fields_since!(since_6, Rules::are_since_6);
fields_since!(since_7, Rules::are_since_7);
fields_since!(since_8, Rules::are_since_8);
fields_since!(since_10, Rules::are_since_10);
fields_since!(since_11, Rules::are_since_11);
fields_since!(since_12, Rules::are_since_12);

/// The rules of the bytes that are being read or written.
pub(crate) fn converting() -> Rules {
    CONVERTING.get()
}

/// Stands where earlier formats than 4 have a number that is no longer needed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct RetiredNumber;

impl Serialize for RetiredNumber {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if CONVERTING.get().are_since_4() { to.serialize_unit() } else { to.serialize_u64(0) }
    }
}

impl<'de> Deserialize<'de> for RetiredNumber {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if CONVERTING.get().are_since_4() { Ok(Self) } else { u64::deserialize(from).map(|_| Self) }
    }
}

/// A region whose log has had only entries of formats 1 and 2 so far.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum OldRegion {
    Format1(Box<format1::Region>),
    Format2(Box<format2::Region>),
}

impl OldRegion {
    /// The same region in the newest of the old formats.
    pub(crate) fn into_format2(self) -> Box<format2::Region> {
        match self {
            Self::Format1(old) => Box::new((*old).into()),
            Self::Format2(old) => old,
        }
    }

    /// Its snapshot, in its own format.
    pub(crate) fn snapshot(&self) -> Vec<u8> {
        let mut snapshot = Vec::new();
        before_4(|| match self {
            Self::Format1(old) => append(old, &mut snapshot),
            Self::Format2(old) => append(&(ESCAPE, 2_u8, old), &mut snapshot),
        });
        snapshot
    }

    pub(crate) fn id_count(&self) -> usize {
        match self {
            Self::Format1(old) => old.records.len() + old.whereabouts.away.len(),
            Self::Format2(old) => old.id_count(),
        }
    }

    pub(crate) fn lineage(&self) -> u64 {
        if let Self::Format2(old) = self { old.lineage() } else { 0 }
    }
}
