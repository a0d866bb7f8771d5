//! The mark that says in which format a snapshot or a log entry is.
//!
//! To change what is stored, or what a command does, between two releases: copy the types and the
//! rules to a module like [`format1`](crate::format1), and raise [`CURRENT`]. Raise the formats of
//! the data folder and of the links too, so that older servers refuse what they can't read.

/// The format that is written.
const CURRENT: u8 = 2;
/// Format 1 has no mark, and starts with a varint. This is a zero in two bytes, which it never wrote.
const ESCAPE: [u8; 2] = [0x80, 0x00];
/// Goes before a snapshot, and before an entry's commands.
pub(crate) const MARK: [u8; 3] = [ESCAPE[0], ESCAPE[1], CURRENT];

/// Stored bytes, without their mark.
pub(crate) enum Stored<'a> {
    Format1(&'a [u8]),
    Current(&'a [u8]),
}

impl<'a> Stored<'a> {
    /// `None` if they are in a format that this release doesn't know.
    pub fn of(bytes: &'a [u8]) -> Option<Self> {
        match bytes.strip_prefix(&ESCAPE) {
            None => Some(Self::Format1(bytes)),
            Some(marked) => marked.strip_prefix(&[CURRENT]).map(Self::Current),
        }
    }
}
