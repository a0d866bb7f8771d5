//! Copies that a forced recovery passed over. They stay on disk until an operator drops them.
//!
//! Such a copy may hold changes that no other does. It is saved like any region's log, under a
//! number that no region has, and takes no further part in anything.

use std::collections::BTreeMap;

use bytes::Bytes;
use meridian_world::{Land, RegionId};
use serde::{Deserialize, Serialize};

use crate::{
    Stored,
    entry::Payload,
    log::Log,
    record::{Base, Header, Record},
    writes::Writes,
};

/// A copy that was set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptCopy {
    /// The region that it is a copy of.
    pub region: RegionId,
    /// Tells it from copies that other recoveries of the region passed over.
    pub lineage: u64,
    /// The last entry in its log.
    pub last_entry: u64,
}

/// The copies that one disk keeps, by the number that each is saved under.
#[derive(Default)]
pub(crate) struct KeptCopies(BTreeMap<RegionId, KeptCopy>);

impl KeptCopies {
    /// Takes them out of what a disk held, which leaves the logs that are in use.
    pub fn take_from(stored: &mut Stored) -> Self {
        let aside = stored.regions.split_off(&RegionId(Land::MAX_REGIONS));
        let held = aside.into_iter().filter(|(_, (_, log))| !log.is_blank());
        Self(held.map(|(key, (header, log))| (key, describe(key, header, &log))).collect())
    }

    /// Saves `log`, ahead of any record that deletes the original.
    pub fn keep(&mut self, writes: &mut Writes, region: RegionId, header: Header, log: &Log) {
        if log.is_blank() {
            return;
        }
        let mut keys = (1..).map(|n| RegionId(region.0 + n * Land::MAX_REGIONS));
        let key = keys.find(|key| !self.0.contains_key(key)).expect("the keys don't end");
        self.0.insert(key, describe(key, header, log));
        writes.push_copy(key, header, log);
    }

    pub fn discard(&mut self, writes: &mut Writes, copy: KeptCopy) {
        for (region, _) in self.0.extract_if(.., |_, kept| *kept == copy) {
            let header = Header::default();
            writes.push(Record { region, header, base: Base::Nothing, entries: Vec::new() });
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = KeptCopy> {
        self.0.values().copied()
    }
}

fn describe(key: RegionId, header: Header, log: &Log) -> KeptCopy {
    let region = RegionId(key.0 % Land::MAX_REGIONS);
    KeptCopy { region, lineage: header.lineage, last_entry: log.last().index }
}

impl Stored {
    /// Each copy that was set aside, as a snapshot and the entries after it. The last of those
    /// may never have been committed.
    pub fn kept_copies(&self) -> impl Iterator<Item = (&Bytes, impl Iterator<Item = &Bytes>)> {
        self.copies_from(RegionId(Land::MAX_REGIONS))
    }

    /// The same for every copy, whether it was set aside or not.
    pub fn copies(&self) -> impl Iterator<Item = (&Bytes, impl Iterator<Item = &Bytes>)> {
        self.copies_from(RegionId(0))
    }

    fn copies_from(
        &self,
        first: RegionId,
    ) -> impl Iterator<Item = (&Bytes, impl Iterator<Item = &Bytes>)> {
        self.regions.range(first..).filter_map(|(_, (_, log))| {
            let snapshot = log.latest_snapshot()?;
            let entries = log.after(snapshot.position.index).filter_map(|it| match &it.payload {
                Payload::Data(data) => Some(data),
                Payload::Opening | Payload::Voters(_) => None,
            });
            Some((&snapshot.state, entries))
        })
    }
}
