//! For how long each region has had no owner, as far as that counts against its requests.

use std::{collections::BTreeMap, time::Duration};

use meridian_world::{Land, Moment, RegionId, timing};

use crate::Clients;

#[derive(Default)]
pub(crate) struct Outages {
    /// The regions that had no owner at the last review.
    regions: BTreeMap<RegionId, Outage>,
    /// At how many reviews any such region has had one again.
    comebacks: u64,
    /// Those that don't count as stopped yet, each with the time since when it has had no owner.
    electing: Vec<(RegionId, Moment)>,
}

struct Outage {
    since: Moment,
    /// Since when requests have been waiting for it to end.
    awaited_since: Option<Moment>,
    /// Whether those times have been [forgotten](Outages::excuse).
    was_excused: bool,
}

impl Outages {
    /// Looks at who owns each region now, and returns whether any has come back.
    pub fn review(&mut self, now: Moment, land: &Land, clients: &impl Clients) -> bool {
        let has_comeback =
            self.regions.extract_if(.., |&it, _| clients.owner(it).is_some()).count() > 0;
        self.comebacks += u64::from(has_comeback);
        for region in land.regions().filter(|&it| clients.owner(it).is_none()) {
            let new = Outage { since: now, awaited_since: None, was_excused: false };
            self.regions.entry(region).or_insert(new);
        }
        let outages = self.regions.iter().map(|(&region, outage)| (region, outage.since));
        self.electing =
            outages.filter(|&(_, it)| now - it < timing::REGION_STOPPED_AFTER).collect();
        has_comeback
    }

    pub fn is_empty(&self) -> bool {
        self.regions.is_empty()
    }

    pub fn has(&self, region: RegionId) -> bool {
        self.regions.contains_key(&region)
    }

    pub fn comebacks(&self) -> u64 {
        self.comebacks
    }

    pub fn electing(&self) -> &[(RegionId, Moment)] {
        &self.electing
    }

    /// For how long `region` has had no owner.
    pub fn length(&self, now: Moment, region: RegionId) -> Duration {
        self.regions.get(&region).map_or(Duration::ZERO, |outage| now - outage.since)
    }

    /// A request waits for `region` to have an owner.
    pub fn note_wait(&mut self, now: Moment, region: RegionId) {
        if let Some(outage) = self.regions.get_mut(&region) {
            outage.awaited_since.get_or_insert(now);
        }
    }

    /// Since when any has.
    pub fn awaited_since(&self, region: RegionId) -> Option<Moment> {
        self.regions.get(&region)?.awaited_since
    }

    /// Whether that is for at least this `span`.
    pub fn is_awaited_for(&self, now: Moment, region: RegionId, span: Duration) -> bool {
        self.awaited_since(region).is_some_and(|then| now - then >= span)
    }

    /// See [`Gateway::forget_outages`](crate::Gateway::forget_outages).
    pub fn excuse(&mut self, now: Moment, cut_off_since: Moment) {
        let was_long = now - cut_off_since >= timing::REGION_STOPPED_AFTER;
        for outage in self.regions.values_mut() {
            let had_stopped = outage.since + timing::REGION_STOPPED_AFTER <= cut_off_since;
            if was_long || !(outage.was_excused || had_stopped) {
                *outage = Outage { since: now, awaited_since: None, was_excused: true };
            }
        }
    }

    /// Takes a `pause` of this server's off each.
    pub fn overlook(&mut self, pause: Duration) {
        for outage in self.regions.values_mut() {
            outage.since = outage.since + pause;
            outage.awaited_since = outage.awaited_since.map(|then| then + pause);
        }
    }
}
