//! An object's state together with its ancestors', which is all that it takes to show it to a client.

use meridian_world::{Land, MAX_GROUP_DEPTH, Object, ObjectId};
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

    /// Its states, if they go all the way up to a root.
    pub(crate) fn whole(&self) -> Option<&[Object]> {
        self.0.last().is_some_and(|top| top.data.parent().is_none()).then_some(&self.0)
    }

    /// About how much it adds to a message.
    pub(crate) fn bytes(&self) -> usize {
        self.0.iter().map(|it| STATE_BYTES + it.data.size_bytes()).sum()
    }

    /// Whether it can have been so on `land`.
    pub(crate) fn fits(&self, land: &Land) -> bool {
        let is_first_mention =
            |(at, it): (usize, &Object)| self.0[..at].iter().all(|below| below.id != it.id);
        self.0.len() <= MAX_GROUP_DEPTH + 1
            && self.0.iter().all(|it| it.pose.fits_with(&it.data, land))
            && self.0.is_sorted_by(|below, above| below.data.parent() == Some(above.id))
            && self.0.iter().enumerate().all(is_first_mention)
    }
}
