//! Where the rules of `meridian_access` meet the protocol, the view and the regions.

use meridian_access::{Caps, Denial, Identity, Rejection};
use meridian_protocol::wire::close::Reason;
use meridian_region::Pace;
use meridian_view::View;
use meridian_world::{ObjectId, Pose, Stamp, World};

use super::connection::{Connection, Farewell};

/// What the region is to hold a move of this client's avatar to.
pub(super) fn pace(caps: &Caps, who: &Identity, wall_clock: Stamp) -> Option<Pace> {
    let speed_mm_per_s = caps.speed_mm_per_s.filter(|_| who.is_player())?;
    let Caps { teleport_gap_s, teleport_burst, .. } = *caps;
    Some(Pace { at: wall_clock, speed_mm_per_s, teleport_gap_s, teleport_burst })
}

impl<O> Connection<O> {
    /// Whether this client may be told of `id`, which has `pose` if it exists at all.
    pub fn may_learn(&self, id: ObjectId, pose: Option<Pose>, view: &View, world: &World) -> bool {
        let from = self.viewer.as_ref().and_then(|viewer| view.place_of(viewer));
        self.session.as_ref().is_some_and(|session| session.identity.grant().may_read(id))
            || pose.zip(from).is_some_and(|(pose, from)| world.threshold.is_visible(&pose, from))
    }
}

impl From<Denial> for Farewell {
    fn from(denial: Denial) -> Self {
        let reason = match denial {
            Denial::Token(Rejection::Expired) => Reason::TokenExpired,
            Denial::Token(_) => Reason::Unauthenticated,
            Denial::OtherAvatar => Reason::Forbidden,
            Denial::TooManyConnections | Denial::AheadOfRate => Reason::Busy,
            Denial::Flood(_) => Reason::OverLimit,
        };
        Self(reason, denial.to_string())
    }
}
