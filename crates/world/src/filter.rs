//! Which objects a find or a rollback is about.

use serde::{Deserialize, Serialize};

use crate::{Account, Area, Layer, ObjectId, Place, Refusal};

/// An object passes if it meets all that is named. At least one thing must be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Filter {
    /// It has this owner, or else is one of `ids`.
    pub owner: Option<Account>,
    /// It has no owner, and an id from the first of these to the last. What a player has made is such an
    /// object, with an id from its token.
    pub ids: Option<(ObjectId, ObjectId)>,
    /// It is seen on this layer, which is its root's.
    pub layer: Option<Layer>,
    /// Its place in the world is in this area.
    pub area: Option<Area>,
}

impl Filter {
    /// Checks that it names something, and nothing that no object could meet.
    pub fn validate(&self) -> Result<(), Refusal> {
        let is_sound = *self != Self::default()
            && self.owner.iter().all(|it| it.validate().is_ok())
            && self
                .ids
                .is_none_or(|(first, last)| first.is_legal() && last.is_legal() && first <= last)
            && self.area.is_none_or(|Area { min, max }| min[0] <= max[0] && min[1] <= max[1]);
        if is_sound { Ok(()) } else { Err(Refusal::BadFilter) }
    }

    /// Whether an object with this `owner` meets [`Self::owner`] and [`Self::ids`].
    #[inline]
    pub fn passes_owner(&self, id: ObjectId, owner: Option<&Account>) -> bool {
        match (owner, self.ids) {
            (_, None) if self.owner.is_none() => true,
            (Some(_), _) => owner == self.owner.as_ref(),
            (None, ids) => ids.is_some_and(|(first, last)| (first..=last).contains(&id)),
        }
    }

    /// Whether an object passes that is seen on `layer`, at this `place` in the world.
    #[inline]
    pub fn passes(
        &self,
        id: ObjectId,
        owner: Option<&Account>,
        layer: Layer,
        place: Place,
    ) -> bool {
        self.passes_owner(id, owner)
            && self.layer.is_none_or(|it| it == layer)
            && self.area.is_none_or(|it| it.contains(place))
    }
}
