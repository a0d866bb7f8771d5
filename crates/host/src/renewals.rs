//! Mirrors' requests for leases and echoes, each waiting until its owner is sure to have had no successor when it came.

use std::collections::{BTreeMap, VecDeque};

use meridian_replication::{Probe, Replicas};
use meridian_world::{Moment, RegionId, ServerId, timing};

#[derive(Default)]
pub(crate) struct Renewals {
    /// Oldest first.
    waiting: BTreeMap<RegionId, VecDeque<Renewal>>,
    /// When each mirror last asked about each region, if the lease that it got then may still hold.
    holders: BTreeMap<(RegionId, ServerId), Moment>,
}

/// What a mirror wants, with the time at which it asked, by its own clock.
#[derive(Clone, Copy)]
pub(crate) enum Wanted {
    Lease(Moment),
    Echo(Moment),
}

struct Renewal {
    mirror: ServerId,
    wanted: Wanted,
    came_at: Moment,
    probe: Probe,
}

impl Renewals {
    /// Notes a request, and returns whether its mirror has no lease left, so that a viewer may be waiting.
    pub fn is_first(&mut self, now: Moment, region: RegionId, mirror: ServerId) -> bool {
        let has_ended = |then: &Moment| now - *then > timing::FEED_LEASE;
        let is_first = self.holders.insert((region, mirror), now).as_ref().is_none_or(has_ended);
        if is_first {
            self.holders.retain(|_, then| !has_ended(then));
        }
        is_first
    }

    /// Takes a request for a region that this server owns.
    pub fn add(
        &mut self,
        now: Moment,
        region: RegionId,
        (mirror, wanted): (ServerId, Wanted),
        replicas: &mut Replicas,
    ) {
        if let Some(probe) = replicas.probe(region) {
            let waiting = self.waiting.entry(region).or_default();
            // A late answer still releases the frames that were withheld for it.
            while waiting
                .pop_front_if(|it| now - it.came_at > timing::LONGEST_WITHHOLDING)
                .is_some()
            {}
            waiting.push_back(Renewal { mirror, wanted, came_at: now, probe });
        }
    }

    /// The requests that may be answered now, each with its region and its mirror.
    pub fn take_confirmed(&mut self, replicas: &Replicas) -> Vec<(RegionId, ServerId, Wanted)> {
        let mut confirmed = Vec::new();
        self.waiting.retain(|&region, waiting| {
            while let Some(it) = waiting.pop_front_if(|it| replicas.is_confirmed(region, it.probe))
            {
                confirmed.push((region, it.mirror, it.wanted));
            }
            !waiting.is_empty()
        });
        confirmed
    }
}
