//! A change as format 1 encoded it.

use meridian_world::{Blob, ObjectId, Place, Pose, Rotation, Version};
use serde::Deserialize;

#[derive(Deserialize)]
pub(super) struct Change {
    pub id: ObjectId,
    pub edit: Edit,
    pub expected: Option<Version>,
}

#[derive(Deserialize)]
pub(super) enum Edit {
    Create(Pose, Blob),
    Login(Pose, Blob),
    Update(Patch),
    Delete,
}

#[derive(Deserialize)]
pub(super) struct Patch {
    pub place: Option<Place>,
    pub size_mm: Option<u32>,
    pub rotation: Option<Rotation>,
    pub data: Option<Blob>,
}

impl Patch {
    pub fn applied_to(&self, pose: Pose) -> Pose {
        Pose {
            place: self.place.unwrap_or(pose.place),
            size_mm: self.size_mm.unwrap_or(pose.size_mm),
            rotation: self.rotation.unwrap_or(pose.rotation),
        }
    }
}

impl Edit {
    pub fn place(&self) -> Option<Place> {
        match self {
            Self::Create(pose, _) | Self::Login(pose, _) => Some(pose.place),
            Self::Update(patch) => patch.place,
            Self::Delete => None,
        }
    }
}
