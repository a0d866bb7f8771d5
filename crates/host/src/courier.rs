//! Keeps an owner's outbox moving.

use std::{collections::BTreeMap, time::Duration};

use meridian_region::{Region, Shipment};
use meridian_world::{Moment, RegionId};

const FIRST_PATIENCE: Duration = Duration::from_millis(150);
const LAST_PATIENCE: Duration = Duration::from_secs(2);
const MAX_UNCONFIRMED_HANDOFFS: u64 = 16_384;

/// What has been sent of one region's outbox. A new owner has sent nothing, so it resends all.
#[derive(Default)]
pub(crate) struct Courier {
    lanes: BTreeMap<RegionId, Lane>,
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
        let mut old_lanes = std::mem::take(&mut self.lanes);
        let mut shipments = Vec::new();
        for (target, confirmed) in region.targets() {
            let fresh = |sent: u64| Lane {
                confirmed,
                sent: sent.max(confirmed),
                waiting_since: now,
                patience: FIRST_PATIENCE,
            };
            let mut lane = match old_lanes.remove(&target) {
                None => fresh(0),
                Some(lane) if lane.confirmed < confirmed => fresh(lane.sent),
                Some(lane) if now - lane.waiting_since < lane.patience => lane,
                Some(lane) => Lane { patience: LAST_PATIENCE.min(2 * lane.patience), ..fresh(0) },
            };
            if lane.sent - confirmed < MAX_UNCONFIRMED_HANDOFFS
                && let Some(shipment) = region.ship(target, lane.sent)
            {
                lane.sent = shipment.end();
                shipments.push((target, shipment));
            }
            self.lanes.insert(target, lane);
        }
        shipments
    }

    /// Handoffs for these targets may have been lost, so their retries stop backing off.
    pub fn hasten(&mut self, is_meant: impl Fn(RegionId) -> bool) {
        for (_, lane) in self.lanes.iter_mut().filter(|(target, _)| is_meant(**target)) {
            lane.patience = FIRST_PATIENCE;
        }
    }

    /// `target` has a new owner, who has been sent nothing.
    pub fn start_over(&mut self, target: RegionId) {
        self.lanes.remove(&target);
    }
}
