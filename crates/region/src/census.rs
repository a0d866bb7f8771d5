//! How the regions agree again on where every record is, after one has lost some of its past.
//!
//! A region that was recovered by force may hold records that it had given away, and lack some that
//! it was given. Its handoff numbers may have been used already, and as a home it may not know which
//! ids are in use. Nothing in its own state can tell it which. So the world begins a new *epoch*:
//!
//! 1. Handoffs are admitted only within one epoch. A region that enters a new one starts all its
//!    channels afresh, so from then on no record is on its way from the old one.
//! 2. It tells each home which of that home's records it holds. It sends the home every record
//!    that it can't be sure is the only one: those that were in its outbox and, if it is the
//!    recovered region, all that it had. Nobody can read or change those *doubtful* records.
//! 3. A home that has heard from every region drops the doubtful records of each id that some region
//!    holds. Of the others it restores the newest, at a version above any that may
//!    have been lost. An id with no record at all is gone.
//!
//! Records that are held by regions that lost nothing are served throughout.

use std::collections::{BTreeMap, BTreeSet};

use meridian_world::{Land, ObjectId, RegionId, Version};
use serde::{Deserialize, Serialize};

use crate::record::Record;

/// A record of which there may be another, newer copy.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Doubtful {
    pub record: Box<Record>,
    /// It comes from a region that lost some of its past, and not merely from an outbox.
    pub is_from_old_copy: bool,
}

/// What a census did to the ids of one home.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Affected {
    /// The home knew of them, and no region has them any more.
    pub gone: Vec<ObjectId>,
    /// They live on as a recovered region or an outbox had them. Later changes may be lost.
    pub restored: Vec<ObjectId>,
    /// A recovered region still had them, but they had since moved on or been deleted.
    pub superseded: Vec<ObjectId>,
}

/// Whether a region has heard of recoveries since it entered its epoch.
///
/// A power cut has hundreds of regions recovered at once, and a census costs a message to every
/// region. So a region stays in its epoch until the news has stopped coming. That is as safe as if
/// the news had been slow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum News {
    #[default]
    None,
    /// It has heard of one since its last report.
    Fresh,
    /// It has made a report since it last heard of one.
    Settled,
}

/// One region's part in the censuses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Census {
    /// The newest lineage known of each region that was ever recovered by force. Each region
    /// announces its own, so all come to know the same.
    lineages: BTreeMap<RegionId, u64>,
    /// Their sum.
    newest_epoch: u64,
    news: News,
    /// As of the epoch that the region is in.
    version_floor: Version,
    /// The regions that this home has yet to hear from in this epoch.
    awaited: BTreeSet<RegionId>,
    /// The newest doubtful record so far of each of this home's ids.
    doubtful: BTreeMap<ObjectId, Doubtful>,
    /// This home has lost some of its past, and no census has ended since.
    is_incomplete: bool,
    affected: Affected,
}

impl Census {
    /// The epoch that follows from all that this region has heard. Each forced recovery raises it
    /// by 2^31 at least.
    pub fn newest_epoch(&self) -> u64 {
        self.newest_epoch
    }

    /// Above every version that a lost part of a log can have given out, unless one object had
    /// 4 billion changes since the recovery before. It is a multiple of 2^32.
    pub fn version_floor(&self) -> Version {
        self.version_floor
    }

    pub fn lineage_of(&self, region: RegionId) -> u64 {
        self.lineages.get(&region).copied().unwrap_or(0)
    }

    /// Notes `region`'s lineage, and returns whether that is news.
    pub fn learn(&mut self, region: RegionId, lineage: u64) -> bool {
        let Some(rise @ 1..) = lineage.checked_sub(self.lineage_of(region)) else { return false };
        self.lineages.insert(region, lineage);
        (self.newest_epoch, self.news) = (self.newest_epoch.saturating_add(rise), News::Fresh);
        true
    }

    pub fn news(&self) -> News {
        self.news
    }

    /// Counts one of the owner's regular reports, and returns whether it is time to begin.
    pub fn count_report(&mut self) -> bool {
        let is_due = self.news == News::Settled;
        if self.news == News::Fresh {
            self.news = News::Settled;
        }
        is_due
    }

    /// Starts to wait for all other regions. Doubtful records from an unfinished census stay.
    pub fn begin(&mut self, me: RegionId, land: &Land, has_lost_its_past: bool) {
        self.awaited = land.regions().filter(|&region| region != me).collect();
        self.is_incomplete |= has_lost_its_past;
        self.news = News::None;
        self.version_floor = Version(self.lineages.values().max().map_or(0, |it| it >> 32 << 32));
    }

    pub fn awaited(&self) -> &BTreeSet<RegionId> {
        &self.awaited
    }

    /// Whether ids may be in use that this home doesn't know of.
    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    pub fn collect(&mut self, id: ObjectId, new: Doubtful) {
        // Of two at one version, the one that had arrived may have more receipts.
        let rank = |it: &Doubtful| (it.record.progress(), it.is_from_old_copy);
        let old = self.doubtful.remove(&id);
        let is_from_old_copy = old.iter().chain([&new]).any(|it| it.is_from_old_copy);
        let newest = old.filter(|old| rank(old) >= rank(&new)).unwrap_or(new);
        self.doubtful.insert(id, Doubtful { is_from_old_copy, ..newest });
    }

    /// Notes that `region` has said all it has to, and returns whether it was the last.
    pub fn hear_all_from(&mut self, region: RegionId) -> bool {
        self.awaited.remove(&region) && self.awaited.is_empty()
    }

    /// Ends the census, and returns the records to restore.
    ///
    /// `unclaimed` are the ids that the home knows to be in use, and that no region holds.
    /// `is_held` says whether one does.
    pub fn end(
        &mut self,
        mut unclaimed: BTreeSet<ObjectId>,
        is_held: impl Fn(ObjectId) -> bool,
    ) -> Vec<(ObjectId, Record)> {
        let was_incomplete = std::mem::take(&mut self.is_incomplete);
        let (mut affected, mut restored) = (Affected::default(), Vec::new());
        let floor = self.version_floor();
        for (id, Doubtful { mut record, is_from_old_copy }) in std::mem::take(&mut self.doubtful) {
            // A home that lost nothing, and knows nothing of the id, has collected it as deleted.
            if unclaimed.remove(&id) || (was_incomplete && !is_held(id)) {
                affected.restored.extend(record.body.is_some().then_some(id));
                // Viewers may hold later versions, with other contents.
                record.version = leap(record.version, floor);
                restored.push((id, *record));
            } else if is_from_old_copy && record.body.is_some() {
                affected.superseded.push(id);
            }
        }
        self.affected = Affected { gone: unclaimed.into_iter().collect(), ..affected };
        restored
    }

    /// The outcome of the last census that ended here.
    pub fn affected(&self) -> &Affected {
        &self.affected
    }
}

/// Takes `version` up to the high bits of a census's `floor`. The low bits go on counting.
pub(crate) fn leap(version: Version, floor: Version) -> Version {
    Version(floor.0 | u64::from(version.0 as u32)).max(version)
}
