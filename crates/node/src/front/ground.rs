//! The regions on which this server is ready to have viewers, and since which interest.

use std::{collections::BTreeMap, time::Duration};

use meridian_world::{Moment, RegionId};

/// A region stays mirrored this long after the last need of it.
const COVER_LIFE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Ground {
    covered: BTreeMap<RegionId, Cover>,
    /// Whether it has changed since the interest was last drawn.
    is_new: bool,
}

struct Cover {
    needed_at: Moment,
    /// The first revision of the interest to have the region.
    revision: Option<u64>,
}

impl Ground {
    pub fn has(&self, region: RegionId) -> bool {
        self.covered.contains_key(&region)
    }

    /// The first revision of the interest to have `region`, if one has been drawn.
    pub fn revision(&self, region: RegionId) -> Option<u64> {
        self.covered.get(&region)?.revision
    }

    /// Takes `region` on, or keeps it for longer.
    pub fn cover(&mut self, now: Moment, region: RegionId) {
        let cover = self.covered.entry(region).or_insert(Cover { needed_at: now, revision: None });
        cover.needed_at = now;
        self.is_new |= cover.revision.is_none();
    }

    pub fn give_up_the_unneeded(&mut self, now: Moment) {
        let before = self.covered.len();
        self.covered.retain(|_, cover| now - cover.needed_at < COVER_LIFE);
        self.is_new |= self.covered.len() < before;
    }

    /// If the regions have changed, hands them to `draw`, which returns the interest's revision.
    pub fn redraw(&mut self, draw: impl FnOnce(Vec<RegionId>) -> u64) {
        if std::mem::take(&mut self.is_new) {
            let revision = draw(self.covered.keys().copied().collect());
            self.covered.values_mut().for_each(|cover| _ = cover.revision.get_or_insert(revision));
        }
    }
}
