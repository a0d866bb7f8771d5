//! Which versions a fault has held up while an attached object was on its way to another parent.
//!
//! The checker holds each version to the world as it was at the moment of its commit. But the object's
//! old ancestors wait for an excursion only so long, and its outcome may be stuck in a stopped region by
//! then. That outcome then counts from when they went on. So do the entries that were stuck with it, and
//! whatever the object catches up with if it comes back. Nothing else is ever backdated.

use std::{collections::BTreeMap, time::Duration};

use meridian_region::{Departure, Transition};
use meridian_world::{Moment, ObjectId, RegionId, Stamp, timing};

/// If the word of an excursion's end is lost, the old parent has asked by then.
const WORD_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Excursions {
    /// The highest stamp of each region so far. Every replica commits each entry, and only the first counts.
    newest: BTreeMap<RegionId, Stamp>,
    /// The stamp of the entry that is being applied, unless that is a repeat.
    entry: Option<Stamp>,
    /// The objects that this entry has sent away with their roots.
    with_roots: BTreeMap<ObjectId, Departure>,
    away: BTreeMap<ObjectId, Excursion>,
    /// Those whose excursions this entry has ended, if they were on any.
    landed: Vec<ObjectId>,
    /// Each object's last one, for as long as its old parent may not know how that has ended.
    routes: BTreeMap<ObjectId, Route>,
    /// How many have ended, and how many of those after their ancestors had gone on.
    pub ended: u64,
    pub ended_late: u64,
}

pub(super) struct Route {
    /// The one that was left.
    pub parent: ObjectId,
    /// Those that the object was sent to.
    pub regions: Vec<RegionId>,
    ended_at: Option<Moment>,
}

#[derive(Clone, Copy)]
struct Excursion {
    began: Stamp,
    /// When its ancestors could first go on without it.
    lapsed_at: Option<Moment>,
}

impl Excursions {
    pub fn begin_entry(&mut self, now: Moment, region: RegionId, stamp: Stamp) {
        let newest = self.newest.entry(region).or_default();
        self.entry = Some(stamp).filter(|it| it > newest);
        *newest = stamp.max(*newest);
        self.with_roots.clear();
        self.routes.retain(|id, route| {
            let is_heard = route.regions.last() == Some(&region) && !self.away.contains_key(id);
            !is_heard || now - *route.ended_at.get_or_insert(now) < WORD_TIME
        });
        let has_lapsed =
            |it: &&mut Excursion| age_us(it, stamp) > timing::EXCURSION_HOLD.as_micros();
        self.away
            .values_mut()
            .filter(has_lapsed)
            .for_each(|it| _ = it.lapsed_at.get_or_insert(now));
    }

    /// The time from which this entry's version of `id` may count, if that is before its commit.
    pub fn stuck_since(&self, id: ObjectId) -> Option<Moment> {
        let stamp = self.entry?;
        let was_in_time = |it: &&Excursion| age_us(it, stamp) <= timing::EXCURSION_TIME.as_micros();
        let own = self.away.get(&id);
        self.away.values().filter(was_in_time).chain(own).filter_map(|it| it.lapsed_at).min()
    }

    pub fn note(&mut self, step: &Transition<'_>) {
        let Some(began) = self.entry else { return };
        let parent = step.after.and_then(|(_, data)| data.parent());
        match step.departure {
            Some(it) if parent.is_some_and(|id| self.with_roots.get(&id) != Some(&it)) => {
                if self.landed.extract_if(.., |id| *id == step.id).count() > 0 {
                    self.away.remove(&step.id);
                }
                if !self.away.contains_key(&step.id) {
                    let route = |parent| Route { parent, regions: Vec::new(), ended_at: None };
                    self.routes.extend(parent.map(|parent| (step.id, route(parent))));
                }
                self.routes.entry(step.id).and_modify(|route| route.regions.push(it.target));
                self.away.entry(step.id).or_insert(Excursion { began, lapsed_at: None });
            }
            departure => {
                self.with_roots.extend(departure.map(|it| (step.id, it)));
                self.landed.push(step.id);
            }
        }
    }

    pub fn routes(&self) -> &BTreeMap<ObjectId, Route> {
        &self.routes
    }

    pub fn end_entry(&mut self) {
        for excursion in self.landed.drain(..).filter_map(|id| self.away.remove(&id)) {
            self.ended += 1;
            self.ended_late += u64::from(excursion.lapsed_at.is_some());
        }
    }
}

fn age_us(excursion: &Excursion, now: Stamp) -> u128 {
    now.0.saturating_sub(excursion.began.0).into()
}
