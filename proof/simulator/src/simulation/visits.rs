//! Which regions have had each object, and when.

use meridian_region::Transition;
use meridian_world::{HashMap, Moment, ObjectId, RegionId, Version};

#[derive(Default)]
pub(super) struct Visits {
    /// In order of version.
    all: HashMap<ObjectId, Vec<Visit>>,
    /// The region of each loose object that is not on its way to another, and since when it has had it.
    at_rest: HashMap<ObjectId, (RegionId, Moment)>,
}

/// A region has had one version of an object, or has been sent it.
struct Visit {
    version: Version,
    region: RegionId,
    at: Moment,
}

impl Visits {
    /// Takes a `step` in `region` of an object's newest version.
    pub fn note(&mut self, now: Moment, region: RegionId, step: &Transition<'_>) {
        let Transition { id, version, after, departure, .. } = *step;
        let visits = self.all.entry(id).or_default();
        for region in [region].into_iter().chain(departure.map(|it| it.target)) {
            let mut alike = visits.iter().rev().take_while(|it| it.version == version);
            if alike.all(|it| it.region != region) {
                visits.push(Visit { version, region, at: now });
            }
        }
        if departure.is_some() || after.is_none_or(|(_, data)| data.parent().is_some()) {
            self.at_rest.remove(&id);
        } else if self.at_rest.get(&id).is_none_or(|it| it.0 != region) {
            self.at_rest.insert(id, (region, now));
        }
    }

    /// Each region that may have had the record of `id` from `since` on.
    pub fn regions_since(&self, id: ObjectId, since: Moment) -> Vec<RegionId> {
        if let Some(&(region, _)) = self.at_rest.get(&id).filter(|it| it.1 < since) {
            return vec![region];
        }
        let visits = self.all.get(&id).map_or(&[][..], Vec::as_slice);
        let then = visits.iter().filter(|it| it.at < since).map(|it| it.version).max();
        visits.iter().filter(|it| Some(it.version) >= then).map(|it| it.region).collect()
    }
}
