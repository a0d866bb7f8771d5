//! How much of an area a rollback is about.

use std::ops::RangeInclusive;

use meridian_world::{Account, Filter, ObjectId, Parcel};
use serde::Serialize;

use crate::Item;

/// By default it is all of the area, but for what has been sold or traded with.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Scope {
    /// Only the objects that pass this, in the backup or in the world.
    pub only: Filter,
    /// These are left as they are, with their parts, and are not created if they are missing.
    pub spared_ids: Vec<RangeInclusive<ObjectId>>,
    /// The same goes for what these accounts own, and for their parcels.
    pub spared_owners: Vec<Account>,
    /// Whether an object that has been sold or traded with is put back like any other.
    pub undoes_sales: bool,
}

impl Scope {
    pub(super) fn passes(&self, item: &Item) -> bool {
        self.only.passes(item.object.id, item.owner(), item.layer, item.world.place)
    }

    pub(super) fn spares(&self, item: &Item) -> bool {
        self.spared_ids.iter().any(|it| it.contains(&item.object.id))
            || item.owner().is_some_and(|it| self.spared_owners.contains(it))
    }

    pub(super) fn has_parcel(&self, parcel: &Parcel) -> bool {
        let Filter { owner, ids, layer, .. } = &self.only;
        owner.is_none()
            && ids.is_none()
            && layer.zip(parcel.only_layer).is_none_or(|(one, other)| one == other)
            && !parcel.accounts.iter().flatten().any(|it| self.spared_owners.contains(it))
    }
}
