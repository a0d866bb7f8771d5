//! What an object takes along of its ancestors, when it sets out on an [excursion](crate::excursion).

use meridian_world::{Bounds, Land, Layer, MAX_GROUP_DEPTH, Pose, RegionId, Stamp, Transform};
use serde::{Deserialize, Serialize};

use crate::{Stretch, absence::Ticket};

/// The group that an object still hangs from, as that was when the object set out.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Anchor {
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
    /// How long it may take to reach the other parent.
    pub stretch: Stretch,
}

impl Anchor {
    /// Where its parent was, and which way that faced.
    pub fn transform(&self) -> Transform {
        self.below_root.iter().fold(Transform::of_root(&self.root), |above, it| above.of_child(it))
    }

    /// Whether one that has come from another server is safe to work with on `land`.
    pub fn fits(&self, land: &Land) -> bool {
        land.has(self.region)
            && land.contains(self.bounds.place)
            && self.root.fits(land)
            && self.below_root.len() < MAX_GROUP_DEPTH
            && self.below_root.iter().all(Pose::fits_a_child)
    }
}
