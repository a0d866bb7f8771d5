//! What each client costs, and what is done about it when that is too much.

use std::time::Duration;

use meridian_world::{Moment, Place};

use super::{ConnectionId, Front, Outlet, connection::Connection, frames::WRITE_WORK_BYTES};
use crate::message::Work;

/// A client that has just arrived is not shed again.
const SETTLING_IN: Duration = Duration::from_secs(1);
/// A second redirect would have it give up its move and begin another, so a distant client would
/// never go.
const SETTING_OUT: Duration = Duration::from_secs(2);
/// A larger frame is a set being filled, which says nothing of the frames to come.
const MAX_STEADY_FRAME_BYTES: usize = 24 << 10;
/// Enough for a crowded viewer's nearest objects.
const STRAINED_BUDGET_BYTES_PER_S: u32 = 40_000;
/// Twice what a server of a busy city sends.
const HEAVY_STEP_BYTES: u64 = 1 << 20;
/// Carrying one change keeps the front's own thread as busy as this many bytes of frames do.
const CHANGE_WORK: Work = 1000;

impl<O: Outlet> Front<O> {
    /// Gives a viewer the budget that it asked for, or less under strain, and says if that bites.
    pub(super) fn set_budget(&mut self, id: ConnectionId) {
        let Connection { session: Some(session), viewer: Some(viewer), notice, .. } =
            &mut self.connections[id]
        else {
            return;
        };
        let is_strained = self.strain.is_strained();
        viewer.set_budget(match session.budget_bytes_per_s {
            0 | STRAINED_BUDGET_BYTES_PER_S.. if is_strained => STRAINED_BUDGET_BYTES_PER_S,
            asked => asked,
        });
        let is_throttled = is_strained || viewer.is_throttled();
        if std::mem::replace(&mut session.is_throttled, is_throttled) != is_throttled {
            notice.throttled = Some(is_throttled);
            let count = &mut self.counters.throttled_viewers;
            *count = if is_throttled { *count + 1 } else { *count - 1 };
        }
    }

    /// Whether to mirror more for a viewer that belongs elsewhere. When this server or the cluster
    /// is slow, so is every move. To mirror more for each would slow them all further.
    pub(super) fn can_spare_ground(&self, now: Moment) -> bool {
        !self.strain.is_strained() && !self.gateway.is_sluggish(now)
    }

    /// Whether the sets of a crowd at `place` may be taking the network from its region's log.
    /// That shows in no step, only in the region's answers.
    pub(super) fn is_choking(&self, now: Moment, place: Place) -> bool {
        let region = self.map.world.land.region_at(place);
        self.sent_bytes_a_step > HEAVY_STEP_BYTES
            && self.gateway.is_slow(now, region)
            && self.seating.is_crowded(region)
    }

    /// Counts a client's work, and sheds it if this server has more than its share.
    pub(super) fn weigh(&mut self, now: Moment, id: ConnectionId) {
        let Connection { session: Some(session), viewer, frame_bytes, .. } =
            &mut self.connections[id]
        else {
            return;
        };
        let (then, taken) = std::mem::replace(&mut session.weighed, (now, session.changes_taken));
        // Slow steps gather more changes between two reviews, which doesn't make the writer heavier.
        let ticks = (now - then).div_duration_f32(self.settings.view.tick_length()).max(1.0);
        let changes = ((session.changes_taken - taken) as f32 / ticks).round() as Work;
        let frame =
            viewer.as_ref().map(|_| WRITE_WORK_BYTES + MAX_STEADY_FRAME_BYTES.min(*frame_bytes));
        let mut work = changes * CHANGE_WORK + frame.unwrap_or(0) as Work;
        if self.strain.is_strained() && frame.is_some() {
            // A cut budget must not make a strained server look like one with room to spare.
            work = work.max(session.work);
        }
        session.work = (7 * session.work + work) / 8;
        let burden = self.effort.for_crowds(session.work);
        self.seating.count(session.place(), burden);

        let has_settled = session.watching_since.is_some_and(|then| now - then > SETTLING_IN);
        if has_settled
            && now >= session.stays_until
            && session.redirected_at.is_none()
            && session.shed_at.is_none_or(|then| now - then > SETTING_OUT)
            && let Some(server) =
                self.seating.shed(now, session.place(), burden, session.ticket.lot(now.0))
        {
            session.shed_at = Some(now);
            self.redirect_with_next_frame(id, server);
        }
    }
}
