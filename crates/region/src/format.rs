//! The mark that says in which format a snapshot or a log entry is.
//!
//! A server replays its log at every start, and each entry must do what it did when clients were told of it. This crate
//! has only the rules of the current format. What has any other mark is left to the frozen rules of its day, and
//! [converted](crate::upgrade) at the region's first entry of this format.
//!
//! Once this format has been released, freeze it before you change what is stored or what a command does.
//! `journal/stored-formats.md` says how.

/// The format that is written.
const CURRENT: u8 = 14;
/// Goes before a snapshot, and before an entry's commands. Format 1 had no mark, and never began with these two bytes.
pub(crate) const MARK: [u8; 3] = [0x80, 0x00, CURRENT];

/// What follows the mark, if `stored` is in the current format.
pub(crate) fn current(stored: &[u8]) -> Option<&[u8]> {
    stored.strip_prefix(&MARK)
}
