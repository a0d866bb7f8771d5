//! Values that only an object's own player and the game's services may know.
//!
//! They are no part of the state that viewers are sent, and a change to them alone takes no version. So nothing that
//! another player is sent depends on them: not their bytes, nor their length, nor when they change.

use serde::{Deserialize, Serialize};

use crate::{Properties, Refusal};

/// One object's private properties. They have numbers and room of their own, beside its other properties.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Private {
    /// Counts the changes that have named any. It is 0 for an object that has never had one.
    pub revision: u64,
    /// None of them is empty.
    pub properties: Properties,
}

impl Private {
    /// Those of nearly every object.
    pub const NONE: Self = Self { revision: 0, properties: Properties::NONE };

    /// What is left once those that `changes` names have been set or cleared.
    pub fn after(&self, changes: &Properties) -> Result<Self, Refusal> {
        let mut properties = self.properties.clone();
        properties.apply(changes);
        properties.validate()?;
        Ok(Self { revision: self.revision.saturating_add(1), properties })
    }
}
