//! The parts of a guess that depend on other objects, and are taken from reports.

use meridian_world::Pose;

use super::Guess;
use crate::truth::{
    Parts,
    groups::{Cause, Loss, Step},
    reports::Reported,
};

impl Guess {
    /// Its place and rotation, if both are known.
    pub(super) fn known_pose(&self) -> Option<(meridian_world::Place, meridian_world::Rotation)> {
        let (pose, _) =
            self.body.filter(|_| !self.unreported.place && !self.unreported.rotation)?;
        Some((pose.place, pose.rotation))
    }

    /// Notes that these parts are now as the world made them.
    pub(super) fn forget(&mut self, parts: Parts) {
        let Some((pose, _)) = &mut self.body else { return };
        let none = Pose::default();
        if parts.place {
            (pose.place, self.unreported.place) = (none.place, true);
        }
        if parts.rotation {
            (pose.rotation, self.unreported.rotation) = (none.rotation, true);
        }
        if parts.layer {
            (self.rights.layer, self.unreported.layer) = (0, true);
        }
    }

    fn detached(&self, cause: Cause, kept: Parts) -> Self {
        let step = Some(Step::Rehung { cause, kept, was: self.known_pose() });
        let mut next = Self { parent: 0, hung_by: None, step, ..self.clone() };
        next.forget(kept);
        next
    }

    /// What it may be in the version that it takes if its parent is deleted.
    pub fn orphaned(&self) -> Vec<Self> {
        if self.parent == 0 {
            return Vec::new();
        }
        let detached = Self { is_unasked: true, ..self.detached(Cause::ParentDeleted, Parts::ALL) };
        let deleted = Self {
            step: Some(Step::Deleted),
            loss: Loss::WithParent,
            ..self.expired(self.scheduled)
        };
        [detached].into_iter().chain(self.player.is_none().then_some(deleted)).collect()
    }

    /// What it is in the version that it takes if a player leaves it on a parcel of others.
    pub fn put_back(&self) -> Option<Self> {
        self.body.filter(|_| {
            self.parent == 0 && self.player.is_none() && self.step != Some(Step::PutBack)
        })?;
        let mut next = Self { is_unasked: true, step: Some(Step::PutBack), ..self.clone() };
        next.forget(Parts { layer: false, ..Parts::ALL });
        Some(next)
    }

    pub(in crate::truth) fn is_place_locked(&self) -> bool {
        self.rules.reserved.place
    }

    /// Its holder has just changed, by a change that names no parent. That may have detached it.
    pub(super) fn changed_hands(self, sets_layer: bool) -> Vec<Self> {
        if self.parent == 0 {
            return vec![self];
        }
        let detached =
            self.detached(Cause::HolderChanged, Parts { layer: !sets_layer, ..Parts::ALL });
        let stayed = Self { step: Some(Step::StayedOn), ..self };
        // What only a lock keeps on is no longer there by any player's consent.
        let is_locked =
            stayed.rules.reserved.place && !stayed.is_unasked && stayed.author.is_some();
        let kept = is_locked.then(|| Self { hung_by: None, ..stayed.clone() });
        [detached, stayed].into_iter().chain(kept).collect()
    }

    /// A player has logged in over the avatar that was `before`. That is public now, or keeps the
    /// layer on which it was seen.
    pub(super) fn logged_in_again(self, before: &Self) -> Vec<Self> {
        let mut kept = self.clone();
        kept.rights.layer = before.rights.layer;
        kept.forget(Parts { layer: before.parent != 0, ..Parts::default() });
        vec![self, kept]
    }

    /// Takes what it lacks from `report`, and says whether it then is what was reported.
    pub fn learn(&mut self, report: &Reported) -> bool {
        let (Some((pose, _)), Some(body)) = (&mut self.body, report.body) else {
            return self.body.is_none() && report.body.is_none();
        };
        if self.parent != body.parent {
            return false;
        }
        let Parts { place, rotation, layer } = std::mem::take(&mut self.unreported);
        pose.place = if place { body.place } else { pose.place };
        pose.rotation = if rotation { body.rotation } else { pose.rotation };
        if layer {
            self.rights.layer = body.layer;
        }
        self.state().fingerprint == body.fingerprint
    }
}
