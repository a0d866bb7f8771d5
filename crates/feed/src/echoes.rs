//! How a mirror finds out that a feed is not late.
//!
//! The mirror names the time by its steady clock, and a region's owner sends that back behind all that it has committed,
//! once it is sure to have no successor. Unlike a [lease](crate::leases), an echo is asked for only when it is needed.

use std::collections::BTreeMap;

use meridian_world::{Moment, RegionId, ServerId, timing};

#[derive(Debug, Default)]
pub(crate) struct Echoes {
    /// The latest time that each region has sent back.
    heard: BTreeMap<RegionId, Moment>,
    /// When each was last asked.
    asked: BTreeMap<RegionId, Moment>,
    /// The latest time of which each has yet to send an echo that is needed.
    wanted: BTreeMap<RegionId, Moment>,
}

impl Echoes {
    /// Whether `region` has sent back this `moment` or a later one. If not, it is asked.
    pub fn require(&mut self, moment: Moment, region: RegionId) -> bool {
        let is_heard = self.heard.get(&region) >= Some(&moment);
        if !is_heard {
            raise(&mut self.wanted, region, moment);
        }
        is_heard
    }

    pub fn hear(&mut self, region: RegionId, moment: Moment) {
        if self.asked.get(&region) >= Some(&moment) {
            raise(&mut self.heard, region, moment);
        }
    }

    /// The regions to ask each owner about now. One that has yet to answer is asked at most once a step.
    pub fn poll(
        &mut self,
        now: Moment,
        owner_of: impl Fn(RegionId) -> Option<ServerId>,
    ) -> BTreeMap<ServerId, Vec<RegionId>> {
        let mut by_owner = BTreeMap::<_, Vec<_>>::new();
        for (region, wanted) in std::mem::take(&mut self.wanted) {
            let is_due = self.asked.get(&region).is_none_or(|&then| {
                let patience = if then < wanted { timing::STEP } else { timing::FEED_ASK_AGAIN };
                then < wanted && self.heard.get(&region) == Some(&then) || now - then >= patience
            });
            if let Some(owner) = owner_of(region).filter(|_| is_due) {
                self.asked.insert(region, now);
                by_owner.entry(owner).or_default().push(region);
            }
        }
        by_owner
    }
}

fn raise(times: &mut BTreeMap<RegionId, Moment>, region: RegionId, moment: Moment) {
    times.entry(region).and_modify(|it| *it = moment.max(*it)).or_insert(moment);
}
