//! The evidence on which an object may leave a set.

use meridian_region::Found;
use meridian_world::{Layer, Object, Pose, Version, Viewpoint};
use serde::{Deserialize, Serialize};

/// One accepted version of an object, without its data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observation {
    /// The version. For a deletion it may be lower than the true one.
    pub version: Version,
    /// Where it was in the world and how large, or `None` if that version deleted it.
    pub pose: Option<Pose>,
    /// Its group's layer, unless it was deleted.
    pub layer: Layer,
}

impl Observation {
    /// What a read of one id has found.
    pub fn of_read(found: Option<&Found>) -> Self {
        let own = Self::of(found.map(|it| &it.object));
        found.map_or(own, |it| Self { pose: Some(it.world), layer: it.layer, ..own })
    }

    /// That of an object with no parent, or of none.
    pub fn of(found: Option<&Object>) -> Self {
        let version = found.map_or(Version(0), |object| object.version);
        let layer = found.map_or(Layer::PUBLIC, |object| object.data.extras().layer);
        Self { version, pose: found.map(|object| object.pose), layer }
    }

    /// Whether a viewer at `from` sees this version.
    pub fn is_visible(&self, from: &Viewpoint) -> bool {
        self.pose.is_some_and(|pose| from.sees(&pose, self.layer))
    }
}
