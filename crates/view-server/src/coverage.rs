//! The regions that this server mirrors, and since when.

use std::collections::BTreeMap;

use meridian_balancer::Margins;
use meridian_feed::Interest;
use meridian_view::Step;
use meridian_world::{Land, Moment, Place, RegionId, timing};

pub(crate) struct Coverage {
    margins: Margins,
    regions: BTreeMap<RegionId, Covered>,
}

struct Covered {
    needed_at: Moment,
    /// The last step before it was asked for, and the first revision of the interest to have it.
    since: (Step, u64),
}

impl Coverage {
    pub fn new(land: Land) -> Self {
        Self { margins: Margins::new(land), regions: BTreeMap::new() }
    }

    /// Takes on the `assigned` regions, and gives up those that have not been needed for a while.
    /// If that changes anything, `apply` is given the new interest, and returns its revision.
    pub fn assign(
        &mut self,
        (now, step): (Moment, Step),
        assigned: impl Iterator<Item = RegionId>,
        apply: impl FnOnce(Interest) -> u64,
    ) -> bool {
        let mut new = Vec::new();
        for region in assigned {
            match self.regions.get_mut(&region) {
                Some(covered) => covered.needed_at = now,
                None => new.push(region),
            }
        }
        let given_up = self
            .regions
            .extract_if(.., |_, it| now - it.needed_at >= timing::REGION_LINGER)
            .count();
        let has_changed = given_up > 0 || !new.is_empty();
        if has_changed {
            let regions = self.regions.keys().chain(&new);
            let since =
                (step, apply(Interest::new(regions.map(|&it| self.margins.covered_by(it)))));
            self.regions.extend(new.into_iter().map(|it| (it, Covered { needed_at: now, since })));
        }
        has_changed
    }

    /// Keeps the land under a view that has yet to move, though it is no longer assigned. Returns false if the view
    /// has walked off that land.
    pub fn keep(&mut self, now: Moment, place: Place) -> bool {
        let region = self.margins.keeping(place).find(|it| self.regions.contains_key(it));
        let Some(covered) = region.and_then(|it| self.regions.get_mut(&it)) else { return false };
        covered.needed_at = now;
        true
    }

    /// Whether `place` is covered, and has been since before the step in which a viewer last `looked`.
    ///
    /// Only then is everything that the mirror has dropped since that step out of sight from there.
    pub fn covers(&self, place: Place, looked: Option<Step>) -> bool {
        self.around(place).any(|(step, _)| looked.is_none_or(|looked| step < looked))
    }

    /// The first revision of the interest to cover `place`.
    pub fn revision_covering(&self, place: Place) -> Option<u64> {
        self.around(place).map(|(_, revision)| revision).min()
    }

    /// The regions that were in the interest by that `revision`.
    pub fn delivered(&self, revision: Option<u64>) -> impl Iterator<Item = RegionId> {
        let regions = self.regions.iter().filter(move |(_, it)| Some(it.since.1) <= revision);
        regions.map(|(region, _)| *region)
    }

    fn around(&self, place: Place) -> impl Iterator<Item = (Step, u64)> {
        self.margins.covering(place).filter_map(|region| Some(self.regions.get(&region)?.since))
    }
}
