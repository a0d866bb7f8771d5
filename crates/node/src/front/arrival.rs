//! A viewer that comes from another server: when this one may drop what it holds and can't see.

use std::time::Duration;

use meridian_world::{Moment, RegionId, Stamp};

use super::{Front, Outlet, seal::Floor};
use crate::mesh;

/// Lets every feed come as far as the viewer's old server had, not just the nearest.
const LEAST_WAIT: Duration = Duration::from_millis(40);
/// A feed that has been silent for this many heartbeats is named in floors.
const UNHEARD_BEATS: u32 = 3;
/// So a server that had lost it for this many would have said so.
const SURELY_NAMED_BEATS: u32 = 6;
/// A floor comes with every frame. What it leaves out may only be waited for needlessly.
const MAX_UNHEARD: usize = 32;

/// What a viewer waits for.
pub(super) struct Arrival {
    floor: Stamp,
    /// Regions that its last server could hear, and this one couldn't. It may hold objects of theirs
    /// that the mirror lacks. After a machine fails there are none, since nobody hears that.
    held_up: Vec<RegionId>,
}

impl<O: Outlet> Front<O> {
    /// What a viewer that has `brought` a floor, and is held to `floor`, must wait for.
    pub(super) fn begin_arrival(&self, now: Moment, brought: &Floor, floor: Stamp) -> Arrival {
        let age = Duration::from_micros(self.clock.0.saturating_sub(brought.stamp.0));
        let lost = self.mirror.unheard_regions(now, age + SURELY_NAMED_BEATS * self.beat());
        Arrival { floor, held_up: lost.filter(|it| !brought.unheard.contains(it)).collect() }
    }

    /// The floors for this step's frames: the usual one, and one for a viewer that is held up, so
    /// that its next server waits too.
    pub(super) fn seal_floors(&self, now: Moment) -> [Vec<u8>; 2] {
        let unheard = self.mirror.unheard_regions(now, UNHEARD_BEATS * self.beat());
        let lists = [unheard.take(MAX_UNHEARD).collect(), Vec::new()];
        lists.map(|unheard| self.seal.close(&Floor { stamp: self.floor, unheard }))
    }

    /// Lets the view drop what a newcomer holds, once the mirror can be trusted not to have it.
    pub(super) fn settle_arrivals(&mut self, now: Moment) {
        if self.arrivals.is_empty() {
            return;
        }
        let delivered = self.mirror.delivered_revision();
        let stopped: Vec<_> = self.mirror.stopped_regions().collect();
        let is_missing_a_feed =
            !self.is_fed_by_all() || self.mirror.has_a_silent_stream(now, 2 * self.beat());
        self.arrivals.retain_mut(|(id, Arrival { floor, held_up })| {
            let Some(connection) = self.connections.get_mut(*id) else { return false };
            let (Some(session), Some(viewer)) = (&mut connection.session, &mut connection.viewer)
            else {
                return false;
            };
            let Some(place) = self.view.place_of(viewer) else { return true };
            let own = self.map.world.land.region_at(place);
            held_up.retain(|it| {
                self.mirror.passed(*it) < *floor && stopped.binary_search(it).is_err()
            });
            connection.is_held_up = !held_up.is_empty();
            held_up.iter().chain([&own]).for_each(|&it| self.mirror.await_stamp(it, *floor));
            let has_arrived = session.watching_since.is_some_and(|then| now - then >= LEAST_WAIT)
                && held_up.is_empty()
                && self.mirror.passed(own) >= *floor
                && self.seating.revision_covering(place).is_some_and(|r| Some(r) <= delivered);
            if has_arrived && is_missing_a_feed && viewer.is_unsettled() {
                // What is dropped for want of a feed looks deleted, and perhaps is. Nothing may come
                // back to the client from before this moment.
                viewer.raise_floor(self.clock);
                self.floor = self.floor.max(self.clock);
                self.counters.blind_arrivals += u64::from(!stopped.is_empty());
                stopped.iter().for_each(|&region| session.warn(region, &mut connection.notice));
            }
            if has_arrived {
                viewer.settle();
            }
            !has_arrived
        });
    }

    /// The time between two heartbeats.
    pub(super) fn beat(&self) -> Duration {
        mesh::beat_interval(self.map.members.len())
    }
}
