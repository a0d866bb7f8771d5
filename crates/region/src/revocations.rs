//! The layers that an avatar may not see, whatever its token says.
//!
//! They belong to the id's record and not to its object, so they outlive a logout.

use meridian_world::{Access, Layers, MAX_REVOCATIONS, Refusal};
use serde::{Deserialize, Serialize};

/// Nearly every record has none, and then pays for one pointer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Revocations(Option<Box<Layers>>);

impl Revocations {
    pub fn layers(&self) -> Option<&Layers> {
        self.0.as_deref()
    }

    /// What they would be after `access`.
    pub fn after(&self, access: Access) -> Result<Self, Refusal> {
        let mut layers = self.layers().cloned().unwrap_or_default();
        layers.set(access.layer(), matches!(access, Access::Revoke(_)));
        layers.validate(MAX_REVOCATIONS)?;
        Ok(Self((!layers.is_empty()).then(|| Box::new(layers))))
    }

    /// Those of a token's layers that are not revoked.
    pub fn spare(&self, granted: &Layers) -> Layers {
        granted
            .iter()
            .filter(|&layer| !self.layers().is_some_and(|it| it.contains(layer)))
            .collect()
    }
}
