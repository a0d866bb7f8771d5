//! State that most objects lack. It travels with their [`Data`](crate::Data).

use serde::{Deserialize, Serialize};

use crate::{Attachment, ObjectId, Refusal};

/// All that an object has besides its pose and its opaque bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extras {
    /// Whether a client has logged in as this object. Only a region sets it.
    pub is_avatar: bool,
    /// The object that it hangs from. Its place and rotation are then relative to that one's.
    pub parent: Option<ObjectId>,
}

impl Extras {
    /// Those of a plain object.
    pub const NONE: Self = Self { is_avatar: false, parent: None };

    /// Checks that an object may have them.
    pub fn validate(&self) -> Result<(), Refusal> {
        Ok(())
    }
}

/// The extras that an update sets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExtrasPatch {
    /// A new parent or offset. A region sets those itself, since they depend on other objects.
    pub attachment: Attachment,
}

impl ExtrasPatch {
    /// Checks everything that can be checked without knowing the object.
    pub fn validate(&self) -> Result<(), Refusal> {
        Ok(())
    }

    /// Sets its fields in `extras`, which must be thrown away if the result is refused.
    pub fn apply_to(&self, extras: &mut Extras) -> Result<(), Refusal> {
        extras.validate()
    }

    /// As a [`Patch`](crate::Patch) holds it: not at all, if it sets nothing.
    pub fn boxed(self) -> Option<Box<Self>> {
        (self != Self::default()).then(|| Box::new(self))
    }
}
