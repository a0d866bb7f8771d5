//! The front's dealings with the feeds: what they bring goes into the view once a step.

use std::time::Duration;

use meridian_feed::{Delivery, Mirror};
use meridian_view::{Key, View};
use meridian_world::{Moment, ServerId, Stamp};

use super::{ConnectionId, Front, Outlet, Workers};
use crate::message::{ForHost, Instruction};

/// Either takes over a millisecond. With less of one, a second thread isn't worth waking.
const HEAVY_FEED_BYTES: usize = 64 << 10;
const MANY_READS: usize = 400;
/// A little less than it takes other servers to give this one up.
const STALL: Duration = Duration::from_millis(600);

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
        let [bytes, reads] = [bytes, ids.len()].map(|work| self.effort.for_threads(work));
        if bytes < HEAVY_FEED_BYTES || reads < MANY_READS {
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
        let silence = 3 * self.beat();
        for (server, request) in self.mirror.poll_requests(now, silence) {
            self.tell_host(Instruction::Send(server, ForHost::Feed(request)));
        }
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
