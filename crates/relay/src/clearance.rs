//! Which hidden things a player's session may be shown.
//!
//! A viewer sees by the layers that are saved on its avatar, and an earlier login may have left those
//! there. So a session sees beyond its own token only once the avatar's region has said that the avatar
//! is this session's. Any other layer is then one that a service has granted since its login.

use meridian_world::{Layer, Layers, Version};
use serde::{Deserialize, Serialize};

/// What one player's session has shown that it may see.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clearance {
    /// The private layers of its token, and the cameras' if it may be one.
    pub layers: Layers,
    /// The avatar is known to have been the session's own at this version.
    pub owned_at: Option<Version>,
}

impl Clearance {
    /// Whether it may view from this `version` of its avatar, which sees or is on the `needed` layers.
    pub fn covers(&self, version: Version, mut needed: impl Iterator<Item = Layer>) -> bool {
        self.owned_at.is_some_and(|it| version >= it) || needed.all(|it| self.layers.allow(it))
    }
}
