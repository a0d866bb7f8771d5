//! All that decides what one viewer sees.

use serde::{Deserialize, Serialize};

use crate::{Area, Layer, Layers, Object, Place, Pose, Threshold};

/// What a viewer sees by, besides its place. It is saved on its avatar, so a version of the avatar
/// names it. No other viewer is sent it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ViewSettings {
    /// Its own threshold, if it has asked for a coarser one than the world's.
    pub threshold: Option<Threshold>,
    /// The private layers that it may see.
    pub layers: Layers,
}

impl ViewSettings {
    /// The world's threshold, and the public layer alone.
    pub const NONE: Self = Self { threshold: None, layers: Layers::NONE };
}

/// A viewer's place and settings, at one version of its avatar.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Viewpoint {
    /// Where it stands.
    pub place: Place,
    /// The threshold in force.
    pub threshold: Threshold,
    /// The private layers that it may see.
    pub layers: Layers,
    /// The area that it subscribes to, which takes the place of all the rest.
    pub area: Option<Area>,
}

impl Viewpoint {
    /// That of `avatar`, which is at `place` in a world with this `threshold`.
    #[inline]
    pub fn of(avatar: &Object, place: Place, threshold: Threshold) -> Self {
        let settings = &avatar.data.extras().settings;
        Self {
            place,
            threshold: settings.threshold.map_or(threshold, |own| own.max(threshold)),
            layers: settings.layers.clone(),
            area: avatar.data.extras().area,
        }
    }

    /// Whether an object other than the viewer's own avatar is visible. That one always is.
    pub fn sees(&self, pose: &Pose, layer: Layer) -> bool {
        self.allows(layer) && self.reaches(pose)
    }

    /// Whether it may see that layer.
    #[inline]
    pub fn allows(&self, layer: Layer) -> bool {
        self.layers.allow(layer) || self.area.is_some() && layer != Layer::CAMERA
    }

    /// Whether it would see such an object on a layer that it may see.
    #[inline]
    pub fn reaches(&self, pose: &Pose) -> bool {
        match self.area {
            None => self.threshold.is_visible(pose, self.place),
            Some(area) => area.contains(pose.place),
        }
    }
}
