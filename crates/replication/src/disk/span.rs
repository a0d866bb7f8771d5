//! Getting every sound record out of one batch, or out of the damage between two batches.

use std::borrow::Cow;

use raft_engine::internals::FileId;
use twox_hash::XxHash64;

use super::batch::{Batch, CHECKSUM_BYTES, FileHeader, Footer, Frame, flip_suspect_bit};
use crate::record::Record;

/// A record's own checksum. It is no CRC, so that it can confirm what the engine's CRC suggests.
pub(super) fn checksum(number: u64, data: &[u8]) -> u64 {
    // Protobuf would leave out a 0, and takes five bytes for 35 bits.
    (XxHash64::oneshot(number, data) >> 29).max(1)
}

/// The least that a power cut can keep from a disk. It reads as zeros, since no file is reused.
const SECTOR_BYTES: usize = 512;

/// A stretch of a file.
pub(super) struct Span {
    pub size_bytes: usize,
    pub condition: Condition,
    /// Whether all of it has reached the disk, so that no power cut explains its damage.
    pub is_whole: bool,
    pub found: Vec<Found>,
    /// As in its footer, if that is sound.
    pub count: Option<u64>,
    pub format: Option<u64>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Condition {
    Sound,
    /// It is known which records it held, though not all of them may be readable.
    Damaged,
    /// It may have held any records besides those that were found.
    Illegible,
}

/// A record that is known to have been written.
pub(super) struct Found {
    pub group: u64,
    pub number: u64,
    pub sound: Option<SoundRecord>,
}

pub(super) struct SoundRecord {
    pub record: Record,
    pub size_bytes: usize,
    pub has_checksum: bool,
    /// Its file in the log that was scanned, and where its span begins there.
    pub place: Option<(FileId, usize)>,
}

impl Span {
    /// The batch that `bytes` begin with, if its lengths and its footer are sound.
    pub fn of_batch(bytes: &[u8], header: &FileHeader) -> Option<Self> {
        let batch = Batch::parse(bytes, header)?;
        let (syndrome, mut records) = (batch.syndrome(), Cow::from(batch.records));
        let condition = if syndrome == 0 { Condition::Sound } else { Condition::Damaged };
        if condition == Condition::Damaged {
            flip_suspect_bit(records.to_mut(), syndrome);
        }
        let Footer { listed, count, format } = batch.footer;
        let found = listed.into_iter().map(|(group, number, place)| {
            let frame = Frame::parse(&records[place]);
            let frame = frame.filter(|it| condition == Condition::Sound || is_sound(it));
            Found { group, number, sound: frame.as_ref().and_then(decode) }
        });
        let found = Vec::from_iter(found);
        let is_whole = found.iter().all(|it| it.sound.is_some())
            || records
                .split(|byte| *byte != 0)
                .all(|zeros| zeros.len() < SECTOR_BYTES - CHECKSUM_BYTES);
        Some(Self { size_bytes: batch.size_bytes, condition, is_whole, found, count, format })
    }

    /// The same, if they would be but for one flipped bit.
    pub fn of_mended(bytes: &[u8], header: &FileHeader) -> Option<Self> {
        let span = Self::of_batch(&Batch::mend_framing(bytes, header)?, header)?;
        (span.condition == Condition::Sound)
            .then_some(Self { condition: Condition::Damaged, ..span })
    }

    /// All up to the next such batch, or else the first `written_bytes`.
    pub fn of_damage(bytes: &[u8], written_bytes: usize, header: &FileHeader) -> Self {
        let (mut frames, mut at) = Frame::all_in(bytes).unwrap_or_default();
        let next =
            (at.max(1)..written_bytes).find(|at| Batch::parse(&bytes[*at..], header).is_some());
        let size_bytes = next.unwrap_or(written_bytes).max(at);
        // A last checksum may end in zeros, which don't count as written.
        let mut sizes = size_bytes..=size_bytes + CHECKSUM_BYTES;
        let is_one_batch = size_bytes <= Footer::max_bytes(0)
            || sizes.any(|size_bytes| Batch::has_size(bytes, size_bytes, at, header));
        while at < size_bytes {
            let frame = Frame::parse(&bytes[at..]).filter(is_sound);
            at += frame.as_ref().map_or(1, |frame| frame.size_bytes);
            frames.extend(frame);
        }
        let found = frames.iter().filter_map(|frame| {
            let sound = decode(frame)?;
            let group = sound.record.region.0.into();
            Some(Found { group, number: frame.number, sound: Some(sound) })
        });
        let condition = if is_one_batch { Condition::Damaged } else { Condition::Illegible };
        let found = found.collect();
        Self { size_bytes, condition, is_whole: false, found, count: None, format: None }
    }
}

/// Whether another batch comes straight after the damaged one that `bytes` begin with. It never
/// looks inside a record, where a client's data may pass for a batch.
pub(super) fn has_successor(bytes: &[u8], header: &FileHeader) -> bool {
    let by_records = Frame::all_in(bytes).map(|(all, end)| end..end + Footer::max_bytes(all.len()));
    let by_lengths = Batch::lengths(bytes).map(|(size_bytes, _)| size_bytes);
    let mut starts = by_lengths.into_iter().chain(by_records.unwrap_or_default());
    starts.any(|at| bytes.get(at..).is_some_and(|rest| Batch::parse(rest, header).is_some()))
}

fn is_sound(frame: &Frame) -> bool {
    frame.checksum.is_some_and(|written| written == checksum(frame.number, frame.data))
}

fn decode(frame: &Frame) -> Option<SoundRecord> {
    let record = Record::decode(frame.data).ok()?;
    Some(SoundRecord {
        record,
        size_bytes: frame.data.len(),
        has_checksum: frame.checksum.is_some(),
        place: None,
    })
}
