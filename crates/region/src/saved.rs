//! What belongs to an avatar's record and not to its object, and so outlives a logout: the layers that it may
//! not see whatever its token says, and the game's rules for it while it is logged out.

use meridian_world::{Access, Layers, MAX_REVOCATIONS, Refusal, SavedAvatar};
use serde::{Deserialize, Serialize};

/// Nearly every record has nothing saved, and then pays for one pointer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub(crate) struct Saved(Option<Box<(Layers, Option<Box<SavedAvatar>>)>>);

/// Before format 10 this was an optional set of layers, which is stored just as the first two kinds are.
#[derive(Serialize, Deserialize)]
enum Stored {
    Nothing,
    Revocations(Layers),
    Both(Layers, Box<SavedAvatar>),
}

impl Saved {
    fn new(revoked: Layers, avatar: Option<Box<SavedAvatar>>) -> Self {
        Self((!revoked.is_empty() || avatar.is_some()).then(|| Box::new((revoked, avatar))))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// The layers that are revoked, if any are.
    pub fn layers(&self) -> Option<&Layers> {
        self.0.as_deref().map(|(revoked, _)| revoked).filter(|it| !it.is_empty())
    }

    pub fn avatar(&self) -> Option<&SavedAvatar> {
        self.0.as_ref()?.1.as_deref()
    }

    /// The same revocations, with this `avatar` in place of any other.
    pub fn with_avatar(&self, avatar: Option<SavedAvatar>) -> Self {
        Self::new(self.layers().cloned().unwrap_or_default(), avatar.map(Box::new))
    }

    /// What is saved after `access`.
    pub fn after(&self, access: Access) -> Result<Self, Refusal> {
        let (mut layers, avatar) = self.0.as_deref().cloned().unwrap_or_default();
        layers.set(access.layer(), matches!(access, Access::Revoke(_)));
        layers.validate(MAX_REVOCATIONS)?;
        Ok(Self::new(layers, avatar))
    }

    /// Those of a token's layers that are not revoked.
    pub fn spare(&self, granted: &Layers) -> Layers {
        granted
            .iter()
            .filter(|&layer| !self.layers().is_some_and(|it| it.contains(layer)))
            .collect()
    }
}

impl From<Stored> for Saved {
    fn from(stored: Stored) -> Self {
        match stored {
            Stored::Nothing => Self::default(),
            Stored::Revocations(revoked) => Self::new(revoked, None),
            Stored::Both(revoked, avatar) => Self::new(revoked, Some(avatar)),
        }
    }
}

impl From<Saved> for Stored {
    #[inline]
    fn from(saved: Saved) -> Self {
        match saved.0.map(|it| *it) {
            None => Self::Nothing,
            Some((revoked, None)) => Self::Revocations(revoked),
            Some((revoked, Some(avatar))) => Self::Both(revoked, avatar),
        }
    }
}
