//! A condition on an object's values.

use serde::{Deserialize, Serialize};

use crate::{Account, Properties, Refusal};

/// What a service expects an object to have, as its change commits. Unlike a version, that holds however the object
/// moves meanwhile. For an avatar that is logged out, the values are those that its next login would get.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Expected {
    /// Each of these has exactly this value. An empty value stands for none.
    pub properties: Properties,
    /// The same for its private properties.
    pub private: Properties,
    /// It has this owner, or with `Some(None)` none.
    pub owner: Option<Option<Account>>,
}

impl Expected {
    /// Checks that some object could be so.
    pub fn validate(&self) -> Result<(), Refusal> {
        self.properties.validate()?;
        self.private.validate()?;
        self.owner.iter().flatten().try_for_each(Account::validate)
    }

    /// Whether an object with these values is as expected.
    pub fn is_met_by(
        &self,
        properties: &Properties,
        private: &Properties,
        owner: Option<&Account>,
    ) -> bool {
        let are_in = |expected: &Properties, actual: &Properties| {
            expected.iter().all(|(number, value)| actual.get(number) == value)
        };
        are_in(&self.properties, properties)
            && are_in(&self.private, private)
            && self.owner.as_ref().is_none_or(|it| it.as_ref() == owner)
    }

    /// About what it takes on the wire.
    pub fn size_bytes(&self) -> usize {
        let owner = self.owner.iter().flatten().map(|it| it.as_str().len()).sum::<usize>();
        self.properties.carried_bytes() + self.private.carried_bytes() + owner
    }
}
