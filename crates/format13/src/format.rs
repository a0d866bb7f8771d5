//! The mark that says that a snapshot or a log entry is in format 13. What has any other is left to `meridian-old-formats`.

/// The format that is written.
const CURRENT: u8 = 13;
/// Goes before a snapshot, and before an entry's commands. Format 1 had no mark, and never began with these two bytes.
pub(crate) const MARK: [u8; 3] = [0x80, 0x00, CURRENT];

/// What follows the mark, if `stored` is in the current format.
pub(crate) fn current(stored: &[u8]) -> Option<&[u8]> {
    stored.strip_prefix(&MARK)
}
