//! Which hidden things a player's session may be shown.
//!
//! A viewer sees by the layers that are saved on its avatar, and another session's login may have put
//! those there. So a session sees beyond its own token only while the avatar is its own. Any other
//! layer is then one that a service has granted since its login.

use meridian_region::WriterId;
use meridian_world::{Layer, Layers};
use serde::{Deserialize, Serialize};

/// What one player's session may see.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clearance {
    /// The session.
    pub session: WriterId,
    /// The private layers of its token, and the cameras' if it may be one.
    pub layers: Layers,
}

impl Clearance {
    /// Whether it may view from an avatar that sees or is on the `needed` layers, and has that `owner`.
    pub fn covers(
        &self,
        mut needed: impl Iterator<Item = Layer>,
        owner: impl FnOnce() -> Option<WriterId>,
    ) -> bool {
        needed.all(|it| self.layers.allow(it)) || owner() == Some(self.session)
    }
}
