//! The private properties of a viewer's own avatar.

use meridian_protocol::wire;
use meridian_world::{Private, Properties};

/// The newest that any server has told. A server that takes the view over may begin with older ones.
#[derive(Default)]
pub(crate) struct OwnPrivate {
    /// The avatar's version, and the revision.
    age: (u64, u64),
    properties: Properties,
}

impl OwnPrivate {
    pub fn properties(&self) -> &Properties {
        &self.properties
    }

    /// Returns whether they are other than they were.
    pub fn take(&mut self, told: &wire::PrivateProperties) -> bool {
        let Private { revision, properties } = told.into();
        if (told.version, revision) < self.age {
            return false;
        }
        self.age = (told.version, revision);
        std::mem::replace(&mut self.properties, properties) != self.properties
    }
}
