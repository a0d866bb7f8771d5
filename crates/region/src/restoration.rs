//! A snapshot that is restored a part at a time.
//!
//! A crowd's records take a tenth of a second to decode, and a dressed crowd's four times as long. Its host has other
//! regions to commit meanwhile, and its own server's feeds to carry.

use meridian_world::{Land, ObjectId, RegionId, Stamp};

use crate::{
    Region,
    forest::Forest,
    format,
    record::Record,
    snapshot::{PART_BYTES, PART_RECORDS},
};

const BROKEN: &str = "a snapshot holds a region, in a known format";

/// How far the restoring of one snapshot has come.
#[derive(Debug, Default)]
pub struct Restoration {
    forest: Forest,
    /// Where the next record begins, and how many are left.
    next: Option<(usize, usize)>,
}

impl Restoration {
    /// Does the next part of [`Region::restore`], and returns the region if that was the last. An ordinary region
    /// has only one. Each call must be given the same `snapshot`.
    pub fn advance(&mut self, snapshot: &[u8]) -> Option<Region> {
        let Some(state) = format::current(snapshot) else { return Some(Region::restore(snapshot)) };
        let (_, list) = postcard::take_from_bytes::<(RegionId, Land, Stamp)>(state).expect(BROKEN);
        let (count, records) = postcard::take_from_bytes::<usize>(list).expect(BROKEN);
        let (start, mut left) = self.next.unwrap_or((0, count));
        let (mut rest, last) = (&records[start..], left.saturating_sub(PART_RECORDS));
        while left > last && records.len() - rest.len() < start + PART_BYTES {
            let record: (ObjectId, Record);
            (record, rest) = postcard::take_from_bytes(rest).expect(BROKEN);
            self.forest.put([record]);
            left -= 1;
        }
        self.next = Some((records.len() - rest.len(), left));
        (left == 0).then(|| {
            let (head, no_records) = (&snapshot[..snapshot.len() - list.len()], &[0]);
            let others = Region::restore(&[head, no_records, rest].concat());
            others.with_forest(std::mem::take(&mut self.forest))
        })
    }
}
