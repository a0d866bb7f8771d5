//! A region's records as bytes. Its commits wait while this is done, so the work can be shared out,
//! or else spread over time.

use std::hint::black_box;

use meridian_world::ObjectId;

use crate::{append, forest::Forest, record::Record};

/// A few milliseconds of work. An ordinary region is one part.
const PART_RECORDS: usize = 8192;
const USUAL_RECORD_BYTES: usize = 128;

/// Some of a snapshot's records. Any thread may encode them.
#[derive(Debug)]
pub struct SnapshotPart<'a> {
    records: &'a [(ObjectId, Record)],
    bytes: Vec<u8>,
}

impl SnapshotPart<'_> {
    /// Does this part's work.
    pub fn encode(&mut self) {
        // Each object's data is cold. Sending for it all at once lets the cache misses overlap.
        let data = self.records.iter().filter_map(|(_, record)| record.body.as_ref()?.data.first());
        black_box(data.max());
        self.records.iter().for_each(|record| append(record, &mut self.bytes));
    }
}

/// A snapshot that is being taken a part at a time.
#[derive(Debug, Default)]
pub struct PartialSnapshot {
    pub(crate) bytes: Vec<u8>,
    records: usize,
}

impl PartialSnapshot {
    /// Appends the next part of what [`append_forest`] would, and returns whether it was the last.
    pub(crate) fn append_part(&mut self, forest: &Forest) -> bool {
        let (all, count) = (forest.records(), forest.iter().len());
        if self.records == 0 {
            self.bytes.reserve(count * USUAL_RECORD_BYTES);
            append(&count, &mut self.bytes);
        }
        let records = &all[self.records..count.min(self.records + PART_RECORDS)];
        let mut part = SnapshotPart { records, bytes: std::mem::take(&mut self.bytes) };
        part.encode();
        (self.bytes, self.records) = (part.bytes, self.records + records.len());
        self.records == count
    }
}

/// Appends `forest` as its `Deserialize` expects it: a list is its length and its pairs.
pub(crate) fn append_forest(
    forest: &Forest,
    snapshot: &mut Vec<u8>,
    share_out: impl FnOnce(&mut [SnapshotPart<'_>]),
) {
    let records = forest.records();
    // This thread allocates. One that then sleeps for hours would never give the memory back.
    let parts = records.chunks(PART_RECORDS).map(|records| SnapshotPart {
        records,
        bytes: Vec::with_capacity(records.len() * USUAL_RECORD_BYTES),
    });
    let mut parts = Vec::from_iter(parts);
    share_out(&mut parts);
    snapshot.reserve(records.len() * USUAL_RECORD_BYTES);
    append(&records.len(), snapshot);
    parts.iter().for_each(|part| snapshot.extend_from_slice(&part.bytes));
}

#[cfg(test)]
mod tests {
    use meridian_world::Version;

    use super::*;

    #[test]
    fn parts_encoded_in_any_order_or_one_by_one_restore_the_records() {
        let record = |id| (ObjectId(id), Record { version: Version(id * 7), ..Record::default() });
        let (forest, mut snapshot) = (Forest::from_iter((1..=20_000).map(record)), Vec::new());
        append_forest(&forest, &mut snapshot, |parts| {
            assert_eq!(parts.len(), 3);
            parts.iter_mut().rev().for_each(SnapshotPart::encode);
        });
        let mut partial = PartialSnapshot::default();
        assert_eq!([(); 3].map(|()| partial.append_part(&forest)), [false, false, true]);
        assert_eq!(partial.bytes, snapshot);
        assert_eq!(postcard::from_bytes(&snapshot), Ok(forest));
    }
}
