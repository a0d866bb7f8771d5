//! The engine's file format. It is private to the engine, so `Cargo.toml` pins the engine's version.
//!
//! A file is a header and then batches. A batch has two lengths, its records, and a footer that
//! lists them. The records have one checksum together, and the footer has another.

use std::{iter, ops::Range};

use super::{COUNT_KEY, DISK_GROUP, FORMAT_KEY};

const FILE_NAME: &[u8] = b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5";
/// Version 2, and no alignment.
const USUAL_VERSION: &[u8] = b"\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\0";
/// The engine gives version 1 to a last file that it finds with no header, however it is configured.
const FALLBACK_VERSION: &[u8] = b"\0\0\0\0\0\0\0\x01";
const LENGTHS_BYTES: usize = 16;
pub(super) const CHECKSUM_BYTES: usize = 4;

/// What a file begins with.
pub(super) struct FileHeader {
    pub size_bytes: usize,
    pub is_sound: bool,
    /// What each footer's checksum is mixed with.
    signature: u32,
}

impl FileHeader {
    /// The header of the file with that number, or what it must have been if it is damaged.
    pub fn parse(bytes: &[u8], file_number: u64) -> Self {
        let versions = [(USUAL_VERSION, file_number as u32), (FALLBACK_VERSION, 0)];
        let [usual, fallback] = versions.map(|(version, signature)| {
            let expected = [FILE_NAME, version].concat();
            Self { size_bytes: expected.len(), is_sound: bytes.starts_with(&expected), signature }
        });
        let first_batch = bytes.get(fallback.size_bytes..).unwrap_or_default();
        let is_fallback = fallback.is_sound || Batch::parse(first_batch, &fallback).is_some();
        if is_fallback { fallback } else { usual }
    }

    fn checked_footer<'a>(&self, batch: &'a [u8], place: Range<usize>) -> Option<&'a [u8]> {
        let (footer, signed) = split_checksum(batch.get(place)?)?;
        (crc32fast::hash(footer) ^ self.signature == signed).then_some(footer)
    }
}

/// One write of the engine's, with sound lengths and a sound footer.
pub(super) struct Batch<'a> {
    pub size_bytes: usize,
    pub records: &'a [u8],
    checksum: u32,
    pub footer: Footer,
}

#[derive(Default)]
pub(super) struct Footer {
    /// Each record's group, its number, and its place among the batch's records.
    pub listed: Vec<(u64, u64, Range<usize>)>,
    /// How many records the log had been given, with these.
    pub count: Option<u64>,
    pub format: Option<u64>,
}

impl<'a> Batch<'a> {
    /// The batch that `bytes` begin with, in a file with that header.
    pub fn parse(bytes: &'a [u8], header: &FileHeader) -> Option<Self> {
        let (size_bytes, footer_at) = Self::lengths(bytes)?;
        let records = bytes.get(LENGTHS_BYTES..footer_at)?;
        let footer = header.checked_footer(bytes, footer_at..size_bytes)?;
        let (records, checksum) = split_checksum(records).unwrap_or_default();
        let footer = Footer::parse(footer)?;
        let listed_bytes = footer.listed.last().map_or(0, |(.., place)| place.end);
        (listed_bytes == records.len()).then_some(Self { size_bytes, records, checksum, footer })
    }

    /// The batch that `bytes` begin with, if flipping one bit of its lengths or its footer makes them sound.
    pub fn mend_framing(bytes: &[u8], header: &FileHeader) -> Option<Vec<u8>> {
        let with_lengths_mended = |bit: usize| {
            let mut lengths = *bytes.first_chunk::<LENGTHS_BYTES>()?;
            lengths[bit / 8] ^= 1 << (bit % 8);
            let (size_bytes, footer_at) = Self::lengths(&lengths)?;
            header.checked_footer(bytes, footer_at..size_bytes)?;
            Some([&lengths, bytes.get(LENGTHS_BYTES..size_bytes)?].concat())
        };
        (0..8 * LENGTHS_BYTES).find_map(with_lengths_mended).or_else(|| {
            let (size_bytes, footer_at) = Self::lengths(bytes)?;
            let mut batch = bytes.get(..size_bytes)?.to_vec();
            let (footer, signed) = batch.get_mut(footer_at..)?.split_last_chunk_mut()?;
            let expected = crc32fast::hash(footer) ^ header.signature;
            match expected ^ u32::from_le_bytes(*signed) {
                syndrome if syndrome.is_power_of_two() => *signed = expected.to_le_bytes(),
                syndrome => flip_suspect_bit(footer, syndrome),
            }
            Some(batch)
        })
    }

    /// The size that a batch claims, and where its footer should be. No checksum covers them.
    pub fn lengths(bytes: &[u8]) -> Option<(usize, usize)> {
        let word = |at| Some(u64::from_be_bytes(*bytes.get(at..)?.first_chunk()?) as usize);
        let (size_and_compression, footer_at) = (word(0)?, word(8)?);
        (size_and_compression as u8 == 0).then_some((size_and_compression >> 8, footer_at))
    }

    /// Whether a damaged batch is shown to have this size, by its lengths or else by its footer.
    pub fn has_size(
        bytes: &[u8],
        size_bytes: usize,
        footer_at: usize,
        header: &FileHeader,
    ) -> bool {
        Self::lengths(bytes) == Some((size_bytes, footer_at))
            || header.checked_footer(bytes, footer_at..size_bytes).is_some()
    }

    /// The bits in which the records' checksum is wrong: 0 if they are sound.
    pub fn syndrome(&self) -> u32 {
        crc32fast::hash(self.records) ^ self.checksum
    }
}

impl Footer {
    /// The most that a batch with so many records takes besides them.
    pub fn max_bytes(records: usize) -> usize {
        72 + 32 * records
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        const RECORDS: u8 = 1;
        const COMMAND: u8 = 2;
        const COMPACT: u8 = 2;
        const KEY: u8 = 3;
        const PUT: u8 = 1;
        let (mut fields, mut footer, mut at) = (Fields(bytes), Self::default(), 0);
        for _ in 0..fields.take::<u64>()? {
            match fields.take::<(u64, u8)>()? {
                (group, RECORDS) => {
                    let count = fields.take::<u64>()?;
                    let first = if count > 0 { fields.take::<u64>()? } else { 0 };
                    for number in first..first.checked_add(count)? {
                        let end = fields.take().filter(|end| *end >= at)?;
                        footer.listed.push((group, number, at..end));
                        at = end;
                    }
                }
                (_, COMMAND) if fields.take::<u8>()? == COMPACT => _ = fields.take::<u64>()?,
                (group, KEY) if fields.take::<u8>()? == PUT => {
                    let (key, value) = fields.take::<(&[u8], &[u8])>()?;
                    let number = value.try_into().ok().map(u64::from_le_bytes);
                    match (group, key) {
                        (DISK_GROUP, COUNT_KEY) => footer.count = number,
                        (DISK_GROUP, FORMAT_KEY) => footer.format = number,
                        _ => {}
                    }
                }
                _ => return None,
            }
        }
        Some(footer)
    }
}

/// One record as the engine stores it, which is a protobuf `Entry` of the Raft library.
pub(super) struct Frame<'a> {
    pub size_bytes: usize,
    /// In the field `term`. Releases before 0.2 wrote none.
    pub checksum: Option<u64>,
    pub number: u64,
    pub data: &'a [u8],
}

impl<'a> Frame<'a> {
    /// The record that `bytes` begin with. Unlike a protobuf parser, it needn't be told the end.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        const TERM: u8 = 0x10;
        const INDEX: u8 = 0x18;
        const DATA: u8 = 0x22;
        let mut fields = Fields(bytes);
        let checksum = fields.take_tagged(TERM);
        let (number, data) = (fields.take_tagged(INDEX)?, fields.take_tagged(DATA)?);
        Some(Self { size_bytes: bytes.len() - fields.0.len(), checksum, number, data })
    }

    /// The records of a batch whose lengths or footer are damaged, and where the footer begins, if
    /// their common checksum is found after them.
    pub fn all_in(batch: &'a [u8]) -> Option<(Vec<Self>, usize)> {
        let (mut frames, mut at, mut hasher) =
            (Vec::new(), LENGTHS_BYTES, crc32fast::Hasher::new());
        loop {
            let frame = Self::parse(batch.get(at..)?)?;
            hasher.update(&batch[at..][..frame.size_bytes]);
            at += frame.size_bytes;
            frames.push(frame);
            if batch[at..].starts_with(&hasher.clone().finalize().to_le_bytes()) {
                return Some((frames, at + CHECKSUM_BYTES));
            }
        }
    }
}

/// Flips the one bit that would explain a CRC-32's `syndrome`, if there is one. Wider damage can
/// point to a bit by chance, so another checksum must confirm the result.
pub(super) fn flip_suspect_bit(bytes: &mut [u8], syndrome: u32) {
    const POLYNOMIAL: u32 = 0xedb8_8320;
    let of_bit_before = |it: &u32| Some((it >> 1) ^ ((it & 1) * POLYNOMIAL));
    let mut bits =
        (0..8 * bytes.len()).rev().zip(iter::successors(Some(POLYNOMIAL), of_bit_before));
    if let Some((bit, _)) = bits.find(|(_, caused)| *caused == syndrome) {
        bytes[bit / 8] ^= 1 << (bit % 8);
    }
}

/// The engine and protobuf write numbers and byte strings just as `postcard` does.
struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    fn take<T: serde::Deserialize<'a>>(&mut self) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(self.0).ok()?;
        self.0 = rest;
        Some(value)
    }

    fn take_tagged<T: serde::Deserialize<'a>>(&mut self, tag: u8) -> Option<T> {
        self.0 = self.0.strip_prefix(&[tag])?;
        self.take()
    }
}

fn split_checksum(bytes: &[u8]) -> Option<(&[u8], u32)> {
    bytes.split_last_chunk().map(|(body, checksum)| (body, u32::from_le_bytes(*checksum)))
}
