//! The front's dealings with the feeds: what they bring goes into the view once a step.

use std::time::Duration;

use meridian_feed::{Delivery, Mirror};
use meridian_view::{Key, View};
use meridian_world::{Moment, ServerId, Stamp};

use super::{ConnectionId, Front, Outlet, Workers};
use crate::{
    mesh,
    message::{ForHost, Instruction},
};

/// Either takes over a millisecond. With less of one, a second thread isn't worth waking.
const HEAVY_FEED_BYTES: usize = 64 << 10;
const MANY_READS: usize = 400;
/// A little less than it takes other servers to give this one up.
const STALL: Duration = Duration::from_millis(600);
/// Lets every feed come as far as the viewer's old server had, not just the nearest.
const ARRIVAL: Duration = Duration::from_millis(40);

impl<O: Outlet> Front<O> {
    /// An offer to `read` the outlets of these clients on another thread, while this one takes in
    /// the feeds. It is taken up only if there is much of both, as there is in a crowd.
    pub fn read_beside_feeds(
        &mut self,
        now: Moment,
        workers: &impl Workers,
        ids: &[ConnectionId],
        mut read: impl FnMut(&mut O) + Send,
    ) {
        let bytes: usize = self.deliveries.iter().map(|(_, delivery)| delivery.bytes()).sum();
        if bytes < HEAVY_FEED_BYTES || ids.len() < MANY_READS {
            return;
        }
        let mut take_feeds = || take(now, &mut self.deliveries, &mut self.mirror, &mut self.view);
        let mut read_all = || {
            for &id in ids {
                self.connections.get_mut(id).into_iter().for_each(|open| read(&mut open.outlet));
            }
        };
        let mut jobs: [&mut (dyn FnMut() + Send); 2] = [&mut take_feeds, &mut read_all];
        workers.run(&mut jobs, |job| job());
    }

    pub(super) fn take_feeds(&mut self, now: Moment) {
        take(now, &mut self.deliveries, &mut self.mirror, &mut self.view);
    }

    /// After a long stall the mirror is old, and publishers may have given up on it. Newcomers
    /// must not be shown any of it until its feeds have passed about the present time.
    pub(super) fn notice_stall(&mut self, now: Moment) {
        let (then, clock_then) = std::mem::replace(&mut self.last_awake, (now, self.clock));
        if now - then > STALL {
            self.least_floor = Stamp(clock_then.0 + (now - then).as_micros() as u64);
            self.mirror.request_again();
        }
    }

    pub(super) fn tend_feeds(&mut self, now: Moment) {
        self.seating.update_interest(|interest| self.mirror.set_interest(interest));
        let silence = 3 * mesh::beat_interval(self.map.members.len());
        for (server, request) in self.mirror.poll_requests(now, silence) {
            self.tell_host(Instruction::Send(server, ForHost::Feed(request)));
        }
    }

    /// Lets the view drop what a newcomer holds, once the mirror can be trusted not to have it.
    pub(super) fn settle_arrivals(&mut self, now: Moment) {
        if self.arrivals.is_empty() {
            return;
        }
        let delivered = self.mirror.delivered_revision();
        let stopped: Vec<_> = self.mirror.stopped_regions().collect();
        let silence = 2 * mesh::beat_interval(self.map.members.len());
        let is_missing_a_feed = self.mirror.is_missing_a_feed(now, silence);
        self.arrivals.retain(|&id| {
            let Some(connection) = self.connections.get_mut(id) else { return false };
            let (Some(session), Some(viewer)) = (&mut connection.session, &mut connection.viewer)
            else {
                return false;
            };
            let Some(floor) = session.avatar.as_ref().and_then(|avatar| avatar.arriving) else {
                return false;
            };
            let Some(place) = self.view.place_of(viewer) else { return true };
            let region = self.map.world.land.region_at(place);
            self.mirror.await_stamp(region, floor);
            let has_arrived = session.watching_since.is_some_and(|then| now - then >= ARRIVAL)
                && self.mirror.passed(region) >= floor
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
}

fn take(
    now: Moment,
    deliveries: &mut Vec<(ServerId, Delivery)>,
    mirror: &mut Mirror<Key>,
    view: &mut View,
) {
    for (from, delivery) in deliveries.drain(..) {
        mirror.handle_delivery(now, from, &delivery, view);
    }
}
