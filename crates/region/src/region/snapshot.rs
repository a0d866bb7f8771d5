//! A region's whole state as bytes. Its commits wait while this is done, so it can be shared out.

use std::hint::black_box;

use meridian_world::ObjectId;

use super::Region;
use crate::{
    append,
    format::{MARK, Stored},
    format1,
    record::Record,
};

/// A few milliseconds of work. An ordinary region is one part.
const PART_RECORDS: usize = 8192;
const USUAL_RECORD_BYTES: usize = 128;

/// Some of a snapshot's records. Any thread may encode them.
#[derive(Debug)]
pub struct SnapshotPart<'a> {
    records: &'a [(&'a ObjectId, &'a Record)],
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

impl Region {
    /// The whole state, for [`Region::restore`].
    pub fn snapshot(&self) -> Vec<u8> {
        self.snapshot_with(|parts| parts.iter_mut().for_each(SnapshotPart::encode))
    }

    /// The same, where `share_out` sees to it that each part is encoded once.
    pub fn snapshot_with(&self, share_out: impl FnOnce(&mut [SnapshotPart<'_>])) -> Vec<u8> {
        if let Some(old) = &self.format1 {
            return postcard::to_extend(old, Vec::new()).expect("a Vec has room for anything");
        }
        let records = Vec::from_iter(&self.records);
        // This thread allocates. One that then sleeps for hours would never give the memory back.
        let parts = records.chunks(PART_RECORDS).map(|records| SnapshotPart {
            records,
            bytes: Vec::with_capacity(records.len() * USUAL_RECORD_BYTES),
        });
        let mut parts = Vec::from_iter(parts);
        share_out(&mut parts);

        // The fields in order, as `Deserialize` expects them. A map is its length and its pairs.
        let mut snapshot = Vec::with_capacity(records.len() * USUAL_RECORD_BYTES);
        snapshot.extend_from_slice(&MARK);
        append(&(self.id, self.land, self.stamp, records.len()), &mut snapshot);
        parts.iter().for_each(|part| snapshot.extend_from_slice(&part.bytes));
        append(
            &(&self.outbox, &self.inbox, &self.whereabouts, &self.horizon, &self.census),
            &mut snapshot,
        );
        append(&self.strays, &mut snapshot);
        snapshot
    }

    /// Panics on anything else than a snapshot: broken storage must stop the process.
    pub fn restore(snapshot: &[u8]) -> Self {
        Self::decode(snapshot).expect("a snapshot holds a region, in a known format")
    }

    /// The region in a snapshot of any known format, if that is what `snapshot` is.
    pub fn decode(snapshot: &[u8]) -> Option<Self> {
        match Stored::of(snapshot)? {
            Stored::Current(state) => postcard::from_bytes(state).ok(),
            Stored::Format1(state) => {
                let old: Box<format1::Region> = postcard::from_bytes(state).ok()?;
                let empty = Self { stamp: old.stamp, ..Self::new(old.id, old.land) };
                Some(Self { format1: Some(old), ..empty })
            }
        }
    }

    /// Takes over a state of format 1. Fields that it lacks stay as in a new region.
    pub(super) fn upgrade(&mut self, old: format1::Region) {
        self.records = old.records.into_iter().map(|(id, record)| (id, record.into())).collect();
        self.outbox = old.outbox.into();
        self.inbox = old.inbox.into();
        self.whereabouts = old.whereabouts.into();
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Land, RegionId, Version};

    use super::*;

    #[test]
    fn parts_encoded_in_any_order_restore_the_region() {
        let mut region =
            Region::new(RegionId(0), Land { columns: 1, rows: 1, region_side_mm: 1000 });
        for id in 1..=20_000 {
            region.records.entry(ObjectId(id)).or_default().version = Version(id * 7);
        }
        let snapshot = region.snapshot_with(|parts| {
            assert_eq!(parts.len(), 3);
            parts.iter_mut().rev().for_each(SnapshotPart::encode);
        });
        assert_eq!(Region::restore(&snapshot), region);
    }
}
