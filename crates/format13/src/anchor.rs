//! What an object takes along of its ancestors, when it sets out on an [excursion](crate::excursion).

use meridian_world::{Bounds, Layer, Pose, RegionId, Stamp, Transform};
use serde::{Deserialize, Serialize};

use crate::absence::Ticket;

/// The group that an object still hangs from, as that was when the object set out.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Anchor {
    /// Names the absence that its parent keeps for it.
    pub ticket: Ticket,
    /// The stamp of the entry in which it set out.
    pub began: Stamp,
    /// Where the group was.
    pub region: RegionId,
    pub bounds: Bounds,
    pub root: Pose,
    /// The poses of its other ancestors, from the root's child down to its parent.
    pub below_root: Vec<Pose>,
    /// Its parent's [seen](crate::forest::Forest::seen_layer) and
    /// [group](crate::forest::Forest::group_layer) layers.
    pub seen_layer: Layer,
    pub group_layer: Layer,
}

impl Anchor {
    /// Where its parent was, and which way that faced.
    pub(crate) fn transform(&self) -> Transform {
        self.below_root.iter().fold(Transform::of_root(&self.root), |above, it| above.of_child(it))
    }
}
