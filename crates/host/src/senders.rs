//! Keeps the lines for [the courier's windows](crate::courier) short, by pushing back the writers that fill them.
//!
//! A change is answered once its handoff is in an outbox, so no writer's own window bounds the outboxes. And a burst
//! that is scattered over a thousand regions comes in batches as small as a walker's. So this goes by the writer.

use std::collections::BTreeMap;

use meridian_region::{Appraisal, WriterId};
use meridian_world::{HashMap, Moment, ServerId, limits, timing};

use crate::courier::Courier;

/// What a handoff is quoted at when it is pushed back. A full batch of such has no more than a light writer may send.
pub(crate) const CROWDED_FREIGHT: usize = limits::FULL_ENTRY_WORK
    / (limits::WINDOW_WORK / limits::FULL_LANE_FREIGHT)
    / limits::LIGHT_WRITER_REQUESTS;

/// The handoffs that all of a server's regions have lately agreed to make.
#[derive(Default)]
pub(crate) struct Senders {
    /// For each owner: the lanes to it that were added to in this step, and in the last. Those may be in no line yet.
    booked: BTreeMap<ServerId, [usize; 2]>,
    /// How many each writer has added to crowded lines in this [`timing::TICK`].
    counts: HashMap<WriterId, usize>,
    counted_until: Moment,
}

impl Senders {
    /// Call it at every step.
    pub fn handle_tick(&mut self, now: Moment) {
        self.booked.retain(|_, lanes| {
            *lanes = [0, lanes[0]];
            lanes[1] > 0
        });
        if now >= self.counted_until {
            self.counted_until = now + timing::TICK;
            self.counts.clear();
        }
    }

    /// Whether the lines have room for a `batch`'s handoffs. Light writers' always fit.
    pub fn have_room(&self, batch: &Appraisal, courier: &Courier) -> bool {
        let is_light = |run: &[WriterId]| {
            let count = self.counts.get(&run[0]).copied().unwrap_or(0);
            count < limits::LIGHT_WRITER_REQUESTS && run.len() <= limits::LIGHT_WRITER_REQUESTS
        };
        !self.is_crowded(batch, courier) || batch.senders.chunk_by(PartialEq::eq).all(is_light)
    }

    /// It has been taken.
    pub fn book(&mut self, batch: &Appraisal, courier: &Courier) {
        if self.is_crowded(batch, courier) {
            batch.senders.iter().for_each(|&it| *self.counts.entry(it).or_default() += 1);
        }
        owners(batch, courier).for_each(|it| self.booked.entry(it).or_default()[0] += 1);
    }

    fn is_crowded(&self, batch: &Appraisal, courier: &Courier) -> bool {
        let booked = |owner| self.booked.get(&owner).map_or(0, |it| it[0] + it[1]);
        owners(batch, courier).any(|owner| courier.is_crowded(owner, booked(owner)))
    }
}

/// That of each lane to which `batch` adds. A change never waits for a region that has none.
fn owners(batch: &Appraisal, courier: &Courier) -> impl Iterator<Item = ServerId> {
    let lanes = batch.freight.iter().filter(|(_, freight)| **freight > 0);
    lanes.filter_map(|(&target, _)| courier.owner_of(target))
}
