//! Whether each view should stay on this server.

use std::{collections::BTreeMap, time::Duration};

use meridian_balancer::{Routes, Verdict, Weight};
use meridian_world::{Moment, RegionId, ServerId, limits, timing};

use crate::{coverage::Coverage, hosted_view::HostedView};

/// A view weighs as much as its set has objects, and this many more. Those stand for what any view costs
/// to serve or to move, such as its client's socket and handshakes.
const OWN_WEIGHT: usize = 3_000;

/// One step's look at some of the views.
///
/// Its budgets are for each second, and not for each step. So a server whose steps have grown long
/// still gets rid of its views as fast.
pub struct Review<'a> {
    pub(crate) routes: &'a Routes,
    /// One in so many views is looked at.
    pub(crate) one_in: usize,
    /// The time between two looks at one view, in seconds.
    period_s: f32,
    /// The share of the views that belong here that should go to roomier servers in each second.
    excess_share: f32,
    /// A move costs both servers the view's whole set. Views that could stay a little longer may take
    /// so many objects with them.
    spare_objects: usize,
}

impl<'a> Review<'a> {
    /// For a step that began a `stride` after the last, on a server that should pass on this
    /// `excess_share` of its views in each second.
    pub fn new(routes: &'a Routes, one_in: usize, stride: Duration, excess_share: f32) -> Self {
        let seconds = stride.as_secs_f32();
        let spare_objects = (limits::MOVED_OBJECTS_PER_S as f32 * seconds) as usize;
        Self { routes, one_in, period_s: seconds * one_in as f32, excess_share, spare_objects }
    }

    /// Returns the server that `view` should move to, if any. One that belongs here is weighed in `tally`.
    pub(crate) fn judge(
        &mut self,
        now: Moment,
        view: &HostedView,
        coverage: &mut Coverage,
        tally: &mut BTreeMap<RegionId, Weight>,
    ) -> Option<ServerId> {
        let (lot, weight) = (view.lot(now), view.viewer().set_size() + OWN_WEIGHT);
        let is_drawn = |share: f32| {
            f32::from((lot >> 32) as u16) < share * self.period_s * f32::from(u16::MAX)
        };
        let to = match self.routes.judge(view.place(), lot) {
            Verdict::Belongs(region) => {
                let (sum, is_new) = (
                    tally.entry(region).or_default(),
                    now - view.opened_at() <= timing::SETTLING_IN,
                );
                (sum.all, sum.new) = (sum.all + weight, sum.new + weight * usize::from(is_new));
                let is_shed = is_drawn(self.excess_share) && !is_new;
                match view.is_kept_waiting() {
                    true => self.routes.readier(region, lot),
                    false => self.routes.roomier(region, lot).filter(|_| is_shed),
                }
            }
            verdict => {
                coverage.keep(now, view.place());
                let Verdict::Elsewhere(server) = verdict else { return None };
                Some(server)
            }
        };
        let to = to.filter(|_| !view.is_leaving() && self.spare_objects > 0)?;
        self.spare_objects = self.spare_objects.saturating_sub(weight);
        Some(to)
    }
}
