//! The evidence on which an object may leave a set.

use meridian_region::Found;
use meridian_world::{Object, Place, Pose, Threshold, Version};
use serde::{Deserialize, Serialize};

/// One accepted version of an object, without its data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observation {
    /// The version. For a deletion it may be lower than the true one.
    pub version: Version,
    /// Where it was in the world and how large, or `None` if that version deleted it.
    pub pose: Option<Pose>,
}

impl Observation {
    /// What a read of one id has found.
    pub fn of_read(found: Option<&Found>) -> Self {
        Self { pose: found.map(|it| it.world), ..Self::of(found.map(|it| &it.object)) }
    }

    /// That of an object with no parent, or of none.
    pub fn of(found: Option<&Object>) -> Self {
        let version = found.map_or(Version(0), |object| object.version);
        Self { version, pose: found.map(|object| object.pose) }
    }

    /// Whether a viewer at `from` sees this version.
    pub fn is_visible(&self, threshold: Threshold, from: Place) -> bool {
        self.pose.is_some_and(|pose| threshold.is_visible(&pose, from))
    }
}
