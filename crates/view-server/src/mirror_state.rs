//! The mirror, the index over it, and what keeps both fed.

use meridian_feed::{Delivery, Mirror, Observation};
use meridian_region::Answer;
use meridian_relay::Clearance;
use meridian_view::{
    Config, DigestKey, FIRST_ENTERS, HeldSet, Key, Known, Reading, Step, View, Viewer,
};
use meridian_world::{
    Land, MAX_GROUP_RADIUS_MM, Moment, Object, ObjectId, Place, RegionId, ServerId, Stamp,
    Threshold, TimeoutClock, World, timing,
};

use crate::{
    coverage::Coverage,
    hosted_view::HostedView,
    lookups::{Lookup, Lookups},
    outbox::{Finding, Premise},
};

/// All that this server's views share.
pub(crate) struct MirrorState {
    pub mirror: Mirror<Key>,
    pub view: View,
    pub coverage: Coverage,
    pub lookups: Lookups,
    pub land: Land,
    threshold: Threshold,
    /// Leases go by its steady reading.
    pub clock: TimeoutClock,
    /// What the feeds have brought since the last step.
    deliveries: Vec<(ServerId, Delivery)>,
    /// Whether the mirror may have changed since the views last took a step.
    pub has_changed: bool,
    /// When the last step began, and the cluster's clock then.
    last_step: (Moment, Stamp),
    /// The mirror may hold objects from before an outage that ended at about this stamp.
    outage_ended: Stamp,
    /// Bookmarks count steps from here, so that those of an earlier process name none of this one's.
    first_bookmark: u32,
}

impl MirrorState {
    pub fn new(
        world: &World,
        config: Config,
        (digest_key, seed): (DigestKey, u64),
        now: Moment,
    ) -> Self {
        Self {
            mirror: Mirror::new(world, seed),
            view: View::new(world, config, digest_key),
            coverage: Coverage::new(world.land),
            lookups: Lookups::default(),
            land: world.land,
            threshold: world.threshold,
            clock: TimeoutClock::new(now),
            deliveries: Vec::new(),
            has_changed: true,
            last_step: (now, Stamp(0)),
            outage_ended: Stamp(0),
            first_bookmark: seed as u32,
        }
    }

    pub fn queue(&mut self, from: ServerId, delivery: Delivery) {
        self.deliveries.push((from, delivery));
    }

    pub fn take_feeds(&mut self, now: Moment) {
        self.has_changed |= !self.deliveries.is_empty();
        for (from, delivery) in self.deliveries.drain(..) {
            self.mirror.handle_delivery(now, from, &delivery, &mut self.view);
        }
    }

    /// After a long stall the mirror is old, and publishers may have given up on it.
    pub fn note_step(&mut self, now: Moment, clock: Stamp, is_healthy: bool) {
        if now - self.last_step.0 > timing::MIRROR_STALL {
            self.outage_ended = self.least_floor(now);
            self.mirror.request_again();
        }
        if !is_healthy {
            self.outage_ended = self.outage_ended.max(clock);
        }
        self.last_step = (now, clock);
        self.view.set_cut_off(self.mirror.lacks_only_stopped_regions(now));
        if self.is_cluster_overloaded() {
            self.view.note_overloaded_cluster();
        }
    }

    /// Whether the last step is still under way, so that a new view can join it.
    pub fn is_step_open(&self, now: Moment) -> bool {
        !self.has_changed && now - self.last_step.0 < timing::STEP
    }

    /// The floor for a client that brings none, so that it is shown nothing from before an outage.
    pub fn least_floor(&self, now: Moment) -> Stamp {
        let (away, clock) = (now - self.last_step.0, self.last_step.1);
        let about_now = Stamp(clock.0.saturating_add(away.as_micros() as u64));
        if away > timing::MIRROR_STALL {
            about_now.max(self.outage_ended)
        } else {
            self.outage_ended
        }
    }

    /// What to add to a step, for its [`Bookmark`](meridian_view::Bookmark).
    pub fn first_bookmark(&self) -> u32 {
        self.first_bookmark
    }

    /// All that the mirror knows of a set from a `Watch`, if it has lately written that set's last frame.
    pub fn resume(&self, me: ServerId, avatar: ObjectId, held: &HeldSet) -> Option<HeldSet> {
        let (bookmark, now) = (held.bookmark.filter(|it| it.server == me)?, self.view.steps());
        let age = self.first_bookmark.wrapping_add(now as u32).wrapping_sub(bookmark.step);
        self.view.resume(avatar, held, now.checked_sub(Step::from(age))?, self.mirror.horizon())
    }

    /// Whether a player may see from its `avatar`, as the mirror has that now.
    ///
    /// A layer may have been revoked in a region that the mirror no longer hears from. So a player who
    /// sees or rides anything private is shown nothing at all without a lease on its avatar's region.
    /// In an overload the lease may come afterwards, so whatever is written needs its [`Self::premise`].
    #[inline]
    pub fn may_show(
        &mut self,
        (avatar, viewer): (ObjectId, Option<&Viewer>),
        clearance: &Clearance,
    ) -> bool {
        let (now, is_overloaded) = (self.clock.real_now(), self.is_cluster_overloaded());
        self.view.layers_of(avatar, viewer).is_some_and(|(sees, is_on)| {
            let is_public = sees.is_empty() && !is_on.is_private();
            clearance.covers(sees.iter().chain([is_on]), || self.mirror.session_of(avatar))
                && (is_public || self.mirror.require_lease(now, avatar) || is_overloaded)
        })
    }

    pub fn is_cluster_overloaded(&self) -> bool {
        self.clock.stretch() > 1.0
    }

    /// What has yet to be confirmed, if anything, before a player is sent what it [may be shown](Self::may_show).
    pub fn premise(&mut self, avatar: ObjectId, clearance: &Clearance) -> Option<Premise> {
        let ((sees, is_on), at) = (self.view.layers_of(avatar, None)?, self.clock.real_now());
        let is_sure =
            (sees.is_empty() && !is_on.is_private()) || self.mirror.require_lease(at, avatar);
        (!is_sure).then(|| Premise {
            at,
            avatar,
            sees: sees.clone(),
            is_on,
            clearance: clearance.clone(),
        })
    }

    pub fn judge(&mut self, Premise { at, avatar, sees, is_on, clearance }: &Premise) -> Finding {
        let still_holds =
            self.view.layers_of(*avatar, None).is_some_and(|(sees_now, is_on_now)| {
                sees.iter().all(|layer| sees_now.contains(layer))
                    && (!is_on.is_private() || *is_on == is_on_now || sees_now.contains(*is_on))
                    && clearance
                        .covers(sees.iter().chain([*is_on]), || self.mirror.session_of(*avatar))
            });
        if !still_holds || self.clock.real_now() - *at > timing::LONGEST_WITHHOLDING {
            Finding::Void
        } else if self.mirror.require_lease(*at, *avatar) {
            Finding::Confirmed
        } else {
            Finding::Open
        }
    }

    /// Returns whether that changed what is mirrored.
    pub fn assign(&mut self, now: Moment, regions: impl Iterator<Item = RegionId>) -> bool {
        self.coverage.assign((now, self.view.steps()), regions, |it| self.mirror.set_interest(it))
    }

    /// Whether the mirror is sure to have all that was in sight of `place` at a `moment`. If not, it finds out.
    pub fn confirm_around(&mut self, moment: Moment, place: Place) -> bool {
        self.mirror.confirm_around(moment, place, self.coverage.revision_covering(place))
    }

    /// Asks the regions to pass the floor of a client that has come to `place`, and returns the distant ones that are spared.
    ///
    /// Each costs a round trip, and a large world has a hundred. So one is asked only if it has something in sight that
    /// the floor would hold back. Should that guess be wrong, the viewer's turn asks, and the object enters a step late.
    pub fn await_floor(&mut self, held: &HeldSet, place: Place) -> Vec<RegionId> {
        if held.has_walked_to(place) {
            // It holds the distant objects already.
            self.mirror.await_stamp_nearby(held.floor);
            return Vec::new();
        }
        self.mirror.await_stamp_where(held.floor, |id| {
            let Some(Observation { version, pose: Some(pose), .. }) = self.view.observe(id) else {
                return true;
            };
            match held.objects.get(id) {
                Some(Known::Observed { last, .. }) => last.pose.is_none() || last.version > version,
                Some(Known::AtLeast(_)) => true,
                None => {
                    let gap_mm = pose.place.distance_squared(place).isqrt();
                    let gap_mm = gap_mm.saturating_sub(HeldSet::LONGEST_WALK_MM);
                    self.threshold.sight(pose.size_mm).reaches(gap_mm.pow(2))
                }
            }
        })
    }

    /// Whether a `floor` can hold back none of the nearest objects that an `avatar` sees from `place`. That is so once every
    /// region but the `spared` has passed it, or the avatar sees enough that are nearer than all of the regions that have not.
    pub fn has_the_nearest(
        &self,
        avatar: ObjectId,
        place: Place,
        floor: Stamp,
        spared: &[RegionId],
    ) -> bool {
        let Some(gap_mm) = self.mirror.gap_to_lag_mm(place, floor, spared) else { return true };
        // A part of a group may be this far outside its root's region.
        let Some(clear_mm) = gap_mm.checked_sub(MAX_GROUP_RADIUS_MM.into()) else { return false };
        let is_clear = |it: &Object| {
            it.data.parent().is_none() && it.pose.place.distance_squared(place) < clear_mm.pow(2)
        };
        let near =
            self.mirror.ids_around(place).filter(|&id| self.view.get(id).is_some_and(is_clear));
        let mut seen = near.filter(|&id| self.view.sight_of(avatar, id).is_some_and(|it| it.1));
        seen.nth(FIRST_ENTERS).is_some()
    }

    /// Whether every feed has delivered what is seen from a view's place, given the `delivered` revision.
    pub fn is_fed(&self, view: &HostedView, delivered: Option<u64>) -> bool {
        view.viewer().has_arrived() || self.coverage.revision_covering(view.place()) <= delivered
    }

    /// Asks for the mirror's orphans, and for the objects that each viewer holds and the mirror lacks.
    pub fn look_up(&mut self, missing: impl Iterator<Item = Vec<ObjectId>>) {
        let asked = self.view.steps();
        self.lookups.forget_old(asked);
        for orphan in self.mirror.orphans() {
            self.lookups.ask(orphan.id, Lookup { asked, orphan: Some(orphan) });
        }
        missing.for_each(|all| self.lookups.ask_for_view(&all, asked));
    }

    /// There is no `answer` if the object's region has stopped.
    pub fn handle_lookup(
        &mut self,
        (now, clock): (Moment, Stamp),
        id: ObjectId,
        answer: Option<Answer>,
    ) {
        let found =
            if let Some(Answer::Read(found)) = &answer { Some(found.as_deref()) } else { None };
        let lookup = self.lookups.finish(id, self.view.steps(), found.is_some());
        let Some((Lookup { asked, orphan }, found)) = lookup.zip(found) else {
            return;
        };
        tracing::debug!(%id, is_found = found.is_some(), "has read an object by id");
        self.view.handle_reading(id, Reading::of(found, asked, clock));
        // A viewer may be told of that reading, which no feed has brought. Its next milestone then covers it.
        self.mirror.await_stamp_at_home(id, clock);
        if let Some(orphan) = orphan {
            self.has_changed = true;
            self.mirror.resolve(now, orphan, (found, clock), &mut self.view);
        }
    }
}
