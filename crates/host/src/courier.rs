//! Keeps an owner's outbox moving.

use std::{collections::BTreeMap, time::Duration};

use meridian_region::{Region, Shipment};
use meridian_world::{Moment, RegionId, timing};

const MAX_UNCONFIRMED_HANDOFFS: u64 = 16_384;
/// A census goes round a thousand regions in about 3 s. Its owner's handoffs wait their turn too.
const CENSUS_TARGETS_A_TURN: usize = 8;
const CENSUS_TURN: Duration = Duration::from_millis(15);

/// What has been sent of one region's outbox. A new owner has sent nothing, so it resends all.
#[derive(Default)]
pub(crate) struct Courier {
    lanes: BTreeMap<RegionId, Lane>,
    /// In a census, when to look at more targets, and from which on.
    next_turn: (Moment, RegionId),
}

struct Lane {
    confirmed: u64,
    sent: u64,
    waiting_since: Moment,
    patience: Duration,
}

impl Courier {
    /// The shipments that are new, or overdue.
    pub fn dispatch(&mut self, now: Moment, region: &Region) -> Vec<(RegionId, Shipment)> {
        if region.unconfirmed_claims() > CENSUS_TARGETS_A_TURN {
            return self.dispatch_in_turn(now, region);
        }
        let mut old_lanes = std::mem::take(&mut self.lanes);
        let advance = |(target, confirmed)| {
            self.advance(now, region, (target, confirmed), old_lanes.remove(&target))
        };
        region.targets().filter_map(advance).collect()
    }

    /// In a census every region has something for every other. With a thousand regions, sending it
    /// all at once, or even looking through it after each entry, would silence the host.
    fn dispatch_in_turn(&mut self, now: Moment, region: &Region) -> Vec<(RegionId, Shipment)> {
        let (due, first) = self.next_turn;
        if now < due {
            return Vec::new();
        }
        let targets = region.targets_from(first).chain(region.targets());
        let advance = |(target, confirmed): (RegionId, u64)| {
            self.next_turn = (now + CENSUS_TURN, RegionId(target.0 + 1));
            let old = self.lanes.remove(&target);
            self.advance(now, region, (target, confirmed), old)
        };
        targets.take(CENSUS_TARGETS_A_TURN).filter_map(advance).collect()
    }

    /// Brings the lane to one target up to date, and returns what to send on it.
    fn advance(
        &mut self,
        now: Moment,
        region: &Region,
        (target, confirmed): (RegionId, u64),
        old: Option<Lane>,
    ) -> Option<(RegionId, Shipment)> {
        let fresh = |sent: u64| Lane {
            confirmed,
            sent: sent.max(confirmed),
            waiting_since: now,
            patience: timing::FIRST_HANDOFF_PATIENCE,
        };
        let mut lane = match old {
            None => fresh(0),
            Some(lane) if lane.confirmed < confirmed => fresh(lane.sent),
            Some(lane) if now - lane.waiting_since < lane.patience => lane,
            Some(lane) => {
                Lane { patience: timing::LAST_HANDOFF_PATIENCE.min(2 * lane.patience), ..fresh(0) }
            }
        };
        let has_room = lane.sent - confirmed < MAX_UNCONFIRMED_HANDOFFS;
        let shipment = has_room.then(|| region.ship(target, lane.sent)).flatten();
        lane.sent = shipment.as_ref().map_or(lane.sent, Shipment::end);
        self.lanes.insert(target, lane);
        Some((target, shipment?))
    }

    /// Handoffs for these targets may have been lost, so their retries stop backing off.
    pub fn hasten(&mut self, is_meant: impl Fn(RegionId) -> bool) {
        for (_, lane) in self.lanes.iter_mut().filter(|(target, _)| is_meant(**target)) {
            lane.patience = timing::FIRST_HANDOFF_PATIENCE;
        }
    }

    /// `target` has a new owner, who has been sent nothing.
    pub fn start_over(&mut self, target: RegionId) {
        self.lanes.remove(&target);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use meridian_region::{Command, Entry, Unheard};
    use meridian_world::{Land, Stamp};

    use super::*;

    #[test]
    fn a_census_goes_to_a_few_regions_at_a_time_and_round_again_until_it_is_confirmed() {
        let land = Land { columns: 9, rows: 9, region_side_mm: 1000 };
        let mut region = Region::new(RegionId(40), land);
        let recover = Command::Recover { lineage: 1 << 32 }.encode();
        region.apply(&Entry::encode(Stamp(0), &recover), &mut Unheard);

        let (mut courier, mut now) = (Courier::default(), Moment(0));
        for _ in 0..2 {
            let mut reached = BTreeSet::new();
            for _ in 0..10 {
                let shipments = courier.dispatch(now, &region);
                assert_eq!(shipments.len(), CENSUS_TARGETS_A_TURN);
                assert!(courier.dispatch(now, &region).is_empty());
                reached.extend(shipments.into_iter().map(|(target, _)| target));
                now = now + Duration::from_millis(20);
            }
            assert_eq!(reached.len(), 80);
        }
    }
}
