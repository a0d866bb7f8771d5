//! A census in format 2, in which each doubtful record went to its home by itself.

use std::collections::{BTreeMap, BTreeSet};

use meridian_world::{ObjectId, RegionId, Version};
use serde::{Deserialize, Serialize};

use super::record::Record;
use crate::Affected;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Doubtful {
    pub record: Box<Record>,
    pub is_from_old_copy: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum News {
    #[default]
    None,
    Fresh,
    Settled,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Census {
    pub lineages: BTreeMap<RegionId, u64>,
    pub newest_epoch: u64,
    pub news: News,
    pub version_floor: Version,
    pub awaited: BTreeSet<RegionId>,
    pub doubtful: BTreeMap<ObjectId, Doubtful>,
    pub is_incomplete: bool,
    pub affected: Affected,
}

impl Census {
    pub fn learn(&mut self, region: RegionId, lineage: u64) -> bool {
        let known = self.lineages.get(&region).copied().unwrap_or(0);
        let Some(rise @ 1..) = lineage.checked_sub(known) else { return false };
        self.lineages.insert(region, lineage);
        (self.newest_epoch, self.news) = (self.newest_epoch.saturating_add(rise), News::Fresh);
        true
    }

    pub fn collect(&mut self, id: ObjectId, new: Doubtful) {
        let rank = |it: &Doubtful| (it.record.progress(), it.is_from_old_copy);
        let old = self.doubtful.remove(&id);
        let is_from_old_copy = old.iter().chain([&new]).any(|it| it.is_from_old_copy);
        let newest = old.filter(|old| rank(old) >= rank(&new)).unwrap_or(new);
        self.doubtful.insert(id, Doubtful { is_from_old_copy, ..newest });
    }

    pub fn end(
        &mut self,
        mut unclaimed: BTreeSet<ObjectId>,
        is_held: impl Fn(ObjectId) -> bool,
    ) -> Vec<(ObjectId, Record)> {
        let was_incomplete = std::mem::take(&mut self.is_incomplete);
        let (mut affected, mut restored) = (Affected::default(), Vec::new());
        for (id, Doubtful { mut record, is_from_old_copy }) in std::mem::take(&mut self.doubtful) {
            if unclaimed.remove(&id) || (was_incomplete && !is_held(id)) {
                affected.restored.extend(record.body.is_some().then_some(id));
                record.version = self.leap(record.version);
                restored.push((id, *record));
            } else if is_from_old_copy && record.body.is_some() {
                affected.superseded.push(id);
            }
        }
        self.affected = Affected { gone: unclaimed.into_iter().collect(), ..affected };
        restored
    }

    pub fn leap(&self, version: Version) -> Version {
        Version(self.version_floor.0 | u64::from(version.0 as u32)).max(version)
    }
}
