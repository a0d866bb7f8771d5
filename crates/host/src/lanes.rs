//! Keeps the lanes of an owner's outbox short.
//!
//! A lane delivers in order, so a walker who crosses a border waits for all the freight ahead of it. A batch that would
//! add much to a full lane is therefore sent back, and waits at its gateway, where others can pass it.

use std::collections::{BTreeMap, VecDeque};

use meridian_region::Region;
use meridian_world::{Moment, RegionId, ServerId, limits, timing};

/// The lanes for which heavy batches have lately been offered.
#[derive(Default)]
pub(crate) struct Lanes(BTreeMap<RegionId, Lane>);

#[derive(Default)]
struct Lane {
    /// The freight of each batch that is taken and not yet applied, after the work that will be done by then.
    booked: VecDeque<(usize, usize)>,
    /// That of the first handoffs in the outbox, as far as they have been counted, with their sum and the first one's number.
    posted: VecDeque<usize>,
    posted_sum: usize,
    first_posted: u64,
    /// The gateways that have been turned away, the first first, each with the last time.
    line: VecDeque<(ServerId, Moment)>,
    last_served: Option<ServerId>,
    asked_at: Moment,
}

/// A gateway that has waited its turn may fill a lane to this, so that a nearer one can't keep it out.
const FULLEST: usize = 2 * limits::FULL_LANE_FREIGHT;

impl Lanes {
    /// Whether the lane to `target` can take a heavy batch from `gateway`, now that so much work is `done`.
    pub fn has_room(
        &mut self,
        now: Moment,
        (region, done): (&Region, usize),
        target: RegionId,
        gateway: ServerId,
    ) -> bool {
        let lane = self.0.entry(target).or_default();
        lane.asked_at = now;
        lane.booked.retain(|&(applied_at, _)| applied_at > done);
        lane.line.retain(|&(_, then)| now - then < timing::DEADLINE);
        lane.count_posted(region, target);
        let freight = lane.posted_sum + lane.booked.iter().map(|it| it.1).sum::<usize>();
        let next = lane.line.iter().map(|it| it.0).find(|&it| Some(it) != lane.last_served);
        if freight < if next == Some(gateway) { FULLEST } else { limits::FULL_LANE_FREIGHT } {
            return true;
        }
        match lane.line.iter_mut().find(|it| it.0 == gateway) {
            Some((_, then)) => *then = now,
            None => lane.line.push_back((gateway, now)),
        }
        false
    }

    /// A batch with this `freight` has been taken. It is in the outbox once the work that is done comes to `applied_at`.
    pub fn book(
        &mut self,
        (target, freight): (RegionId, usize),
        gateway: ServerId,
        applied_at: usize,
    ) {
        let Some(lane) = self.0.get_mut(&target) else { return };
        lane.booked.push_back((applied_at, freight));
        lane.line.retain(|it| it.0 != gateway);
        lane.last_served = Some(gateway);
    }

    /// Forgets the lanes that are no longer asked for.
    pub fn tidy(&mut self, now: Moment, done: usize) {
        self.0.retain(|_, lane| {
            now - lane.asked_at < timing::DEADLINE
                || lane.booked.back().is_some_and(|it| it.0 > done)
        });
    }
}

impl Lane {
    /// Each handoff is counted once, and none beyond what fills the lane.
    fn count_posted(&mut self, region: &Region, target: RegionId) {
        let first = region.confirmed_by(target);
        let confirmed = first - std::mem::replace(&mut self.first_posted, first);
        let confirmed = self.posted.len().min(confirmed as usize);
        self.posted_sum -= self.posted.drain(..confirmed).sum::<usize>();
        let mut uncounted = region.freight_for(target, self.posted.len());
        while self.posted_sum < FULLEST
            && let Some(freight) = uncounted.next()
        {
            self.posted.push_back(freight);
            self.posted_sum += freight;
        }
    }
}
