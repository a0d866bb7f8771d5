//! An object's state together with its ancestors', which is all that it takes to show it to a client.

use meridian_world::{Object, ObjectId};
use serde::{Deserialize, Serialize};

use crate::forest::Forest;

/// A state takes about this much beyond its data.
pub(crate) const STATE_BYTES: usize = 32;

/// An object, its parent, and so on up to its root, all at one moment. It may have been cut short.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Line(pub Vec<Object>);

impl Line {
    /// It is empty if the object is deleted.
    pub(crate) fn of(forest: &Forest, id: ObjectId) -> Self {
        Self(forest.upward(id).filter_map(|it| it.record.object(it.id)).collect())
    }

    /// About how much it adds to a message.
    pub(crate) fn bytes(&self) -> usize {
        self.0.iter().map(|it| STATE_BYTES + it.data.size_bytes()).sum()
    }
}
