//! Pins, as docs/building/instances.md has them: which one a player's creation may have met.

use std::collections::BTreeSet;

use meridian_world::ObjectId;

use super::{
    State, Track, Truth,
    ledger::{Submission, Verb},
    rights::PUBLIC,
    rollbacks::may_have_lost_an_attempt,
};
use crate::{
    Terms,
    spans::{NEVER, Span},
};

/// Fills in [`Submission::pins`]. The avatars have been traced.
pub(super) fn note_in_creations(changes: &mut [Submission], others: &Truth, terms: &Terms) {
    for change in changes.iter_mut().filter(|it| it.verb == Verb::Create) {
        let avatar = change.player.as_ref().and_then(|it| others.track(it.avatar));
        let Some(avatar) = avatar.filter(|it| others.pinned.contains_key(&it.id)) else { continue };
        let end = if change.is_open() { NEVER } else { change.answered + 1 };
        let is_blurred = avatar.is_rolled_back
            && terms.forced.as_ref().is_some_and(|it| may_have_lost_an_attempt(change, it));
        let pins = match avatar.pins_during(&(change.scheduled..end), others) {
            Some(pins) if !is_blurred => pins,
            _ => others.pinned[&avatar.id].iter().copied().chain([PUBLIC]).collect(),
        };
        change.pins = pins.iter().any(|&it| it != PUBLIC).then(|| Box::new(pins));
    }
}

impl Truth {
    /// Whether an avatar that had a pin may have ridden a `vehicle` at some time in `span`. Only the avatars need have been traced.
    pub(super) fn may_carry_a_pin(&self, vehicle: ObjectId, span: Span) -> bool {
        let parts = self.ids_ever_below(vehicle);
        let mut riders = parts.iter().filter(|it| self.pinned.contains_key(it));
        riders.any(|&rider| {
            let Some(track) = self.track(rider) else { return true };
            let is_aboard =
                |it: &State| it.parent == vehicle.0 || parts.contains(&ObjectId(it.parent));
            let mut versions = track.versions_in(&span, self.clock_error);
            versions.end >= track.untraced_from
                || versions.any(|it| {
                    track.possible(it).iter().any(is_aboard) && track.pins_at(it) != [PUBLIC].into()
                })
        })
    }
}

impl Track {
    /// The layers that it may be pinned to at `version`. The public one stands for no pin.
    pub(super) fn pins_at(&self, version: u64) -> BTreeSet<u32> {
        self.pins.get(&version).cloned().unwrap_or_else(|| [PUBLIC].into())
    }

    /// `None` if not all its versions of that time are known.
    fn pins_during(&self, span: &Span, truth: &Truth) -> Option<BTreeSet<u32>> {
        let versions = self.versions_in(span, truth.clock_error);
        (versions.end < self.untraced_from)
            .then(|| versions.flat_map(|it| self.pins_at(it)).collect())
    }
}
