//! What was fsynced, in a file beside the log. It may lag behind the log, but never runs ahead.
//!
//! It begins with a count of the records. Damage in the last file looks like a write that a power
//! cut tore, but a log that falls short of that count is damaged. Then comes the number of each
//! region's last record, which says whose records were in a stretch that has become illegible.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

const NAME: &str = "tally";
/// The count is written once under each mask, and any two that agree will do. Zeros don't agree.
const MASKS: [u64; 3] = [0, u64::MAX, u64::MAX / 3];

/// Each of the engine's groups, and the number of its last record.
pub(super) type LastNumbers = Vec<(u64, u64)>;

pub(super) struct Tally(File);

impl Tally {
    /// It leaves out what is itself missing or damaged.
    pub fn read(log: &Path) -> (Option<u64>, LastNumbers) {
        let bytes = fs::read(log.join(NAME)).unwrap_or_default();
        let words = bytes.as_chunks().0.iter().zip(MASKS);
        let counts = Vec::from_iter(words.map(|(word, mask)| u64::from_le_bytes(*word) ^ mask));
        let is_confirmed = |count: &u64| counts.iter().filter(|other| *other == count).count() > 1;
        let last_numbers = || {
            let (list, checksum): (&[u8], u32) =
                postcard::from_bytes(bytes.get(size_of_val(&MASKS)..)?).ok()?;
            (crc32fast::hash(list) == checksum).then(|| postcard::from_bytes(list).ok())?
        };
        (counts.iter().copied().find(is_confirmed), last_numbers().unwrap_or_default())
    }

    /// Starts at `count`, which must be on the disk already.
    pub fn start(log: &Path, count: u64) -> io::Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(log.join(NAME))?;
        let tally = Self(file);
        tally.set(count)?;
        Ok(tally)
    }

    pub fn set(&self, count: u64) -> io::Result<()> {
        self.0.write_all_at(MASKS.map(|mask| (count ^ mask).to_le_bytes()).as_flattened(), 0)
    }

    pub fn sync_count(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    /// Makes the count durable, with `last_numbers`, which must be on the disk already.
    pub fn sync(&self, last_numbers: &LastNumbers) -> io::Result<()> {
        let list = postcard::to_stdvec(last_numbers).map_err(io::Error::other)?;
        let checked = postcard::to_stdvec(&(&list, crc32fast::hash(&list)));
        self.0.write_all_at(&checked.map_err(io::Error::other)?, size_of_val(&MASKS) as u64)?;
        self.sync_count()
    }
}
