//! The engine's file format, as far as it takes to check a file.
//!
//! A file is a header and then batches. A batch has two lengths, its records, and a footer that
//! lists them. The records and the footer have a checksum each.

use std::ops::Range;

const FILE_NAME: &[u8] = b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5";
/// Version 2, and no alignment.
const USUAL_VERSION: &[u8] = b"\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\0";
/// The engine gives version 1 to a last file that it finds with no header, however it is configured.
const FALLBACK_VERSION: &[u8] = b"\0\0\0\0\0\0\0\x01";
const LENGTHS_BYTES: usize = 16;

/// What a file begins with.
pub(super) struct FileHeader {
    pub size_bytes: usize,
    /// What each footer's checksum is mixed with.
    signature: u32,
}

impl FileHeader {
    /// The header of the file with that number.
    pub fn parse(bytes: &[u8], file_number: u64) -> Option<Self> {
        let rest = bytes.strip_prefix(FILE_NAME)?;
        let versions = [(USUAL_VERSION, file_number as u32), (FALLBACK_VERSION, 0)];
        let (version, signature) = versions.into_iter().find(|(it, _)| rest.starts_with(it))?;
        Some(Self { size_bytes: FILE_NAME.len() + version.len(), signature })
    }
}

/// One write of the engine's, with a sound footer.
pub(super) struct Batch<'a> {
    pub size_bytes: usize,
    records: &'a [u8],
    footer: &'a [u8],
}

impl<'a> Batch<'a> {
    /// The batch that `bytes` begin with, in a file with that header.
    pub fn parse(bytes: &'a [u8], header: &FileHeader) -> Option<Self> {
        let word = |at| Some(u64::from_be_bytes(*bytes.get(at..)?.first_chunk()?) as usize);
        let (size_and_compression, footer_at) = (word(0)?, word(8)?);
        let (size_bytes, is_compressed) =
            (size_and_compression >> 8, size_and_compression as u8 > 0);
        let records = bytes.get(LENGTHS_BYTES..footer_at)?;
        let footer = checked(bytes.get(footer_at..size_bytes)?, header.signature)?;
        (!is_compressed).then_some(Self { size_bytes, records, footer })
    }

    pub fn has_sound_records(&self) -> bool {
        self.records.is_empty() || checked(self.records, 0).is_some()
    }

    /// Each run of records that the footer lists: its group, and its numbers.
    pub fn runs(&self) -> Option<Vec<(u64, Range<u64>)>> {
        const RECORDS: u8 = 1;
        const COMMAND: u8 = 2;
        const COMPACT: u8 = 2;
        const KEY: u8 = 3;
        const PUT: u8 = 1;
        let (mut footer, mut runs) = (Footer(self.footer), Vec::new());
        for _ in 0..footer.take::<u64>()? {
            match footer.take::<(u64, u8)>()? {
                (group, RECORDS) => {
                    let count = footer.take::<u64>()?;
                    if count > 0 {
                        let first = footer.take::<u64>()?;
                        (0..count).try_for_each(|_| footer.take::<u64>().map(drop))?;
                        runs.push((group, first..first + count));
                    }
                }
                (_, COMMAND) if footer.take::<u8>()? == COMPACT => _ = footer.take::<u64>()?,
                (_, KEY) if footer.take::<u8>()? == PUT => _ = footer.take::<(&[u8], &[u8])>()?,
                _ => return None,
            }
        }
        Some(runs)
    }
}

/// The engine writes numbers and byte strings just as `postcard` does.
struct Footer<'a>(&'a [u8]);

impl<'a> Footer<'a> {
    fn take<T: serde::Deserialize<'a>>(&mut self) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(self.0).ok()?;
        self.0 = rest;
        Some(value)
    }
}

/// What comes before a checksum, if it matches.
fn checked(bytes: &[u8], signature: u32) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    let is_sound = crc32fast::hash(body) ^ signature == u32::from_le_bytes(*checksum);
    (is_sound && !body.is_empty()).then_some(body)
}
