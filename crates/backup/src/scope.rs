//! How much of an area a [replacement](crate::Replacement) is about.

use std::{collections::BTreeMap, ops::RangeInclusive};

use meridian_world::{Account, Filter, HashMap, HashSet, Layer, ObjectId, Ruling, SavedRule};

use crate::{Item, area::with_descendants};

pub(crate) type Items = BTreeMap<ObjectId, Item>;

/// By default it is all of the area, but for what has changed owner.
#[derive(Clone, Debug, Default)]
pub struct Scope {
    /// Only the objects that pass this, in the backup or in the world.
    pub only: Filter,
    /// These are left as they are, with their parts, and are not created if they are missing.
    pub spared_ids: Vec<RangeInclusive<ObjectId>>,
    /// The same goes for what these accounts own.
    pub spared_owners: Vec<Account>,
    /// Whether an object that has changed owner is put back like any other.
    pub undoes_sales: bool,
}

/// The ids that a replacement leaves alone, whatever has become of them.
#[derive(Default)]
pub(crate) struct Exempt {
    /// Those that have changed owner, with their parts.
    pub sold: HashSet<ObjectId>,
    /// Those that were asked for, with theirs.
    pub spared: HashSet<ObjectId>,
    /// Those whose object in the backup doesn't pass the filter.
    pub then: HashSet<ObjectId>,
    /// The same for the world.
    pub now: HashSet<ObjectId>,
}

impl Scope {
    /// Goes by all that a backup has of some ids, and all that the world has.
    pub(crate) fn exempt(&self, then: &Items, now: &Items) -> Exempt {
        let mut exempt = Exempt::default();
        for &id in then.keys().chain(now.keys()) {
            let (then, now) = (then.get(&id), now.get(&id));
            // With no life in the backup, it is safer to take the two for one.
            let same =
                then.zip(now).filter(|(then, now)| then.life.0 == 0 || then.life == now.life);
            let passes = same.is_some_and(|(then, now)| self.passes(then) || self.passes(now));
            exempt.then.extend(then.filter(|it| !passes && !self.passes(it)).map(|_| id));
            exempt.now.extend(now.filter(|it| !passes && !self.passes(it)).map(|_| id));
            let is_sold = same.is_some_and(|(then, now)| owner(then) != owner(now));
            exempt.sold.extend((is_sold && passes && !self.undoes_sales).then_some(id));
            let is_spared = self.spared_ids.iter().any(|it| it.contains(&id))
                || now.or(then).and_then(owner).is_some_and(|it| self.spared_owners.contains(it));
            exempt.spared.extend(is_spared.then_some(id));
        }
        // A part that has come off goes with its thing as that is now, and one that is missing as it was.
        let parent = |(&id, it): (&ObjectId, &Item)| Some((id, it.object.data.parent()?));
        let missing = then.iter().filter(|(id, _)| !now.contains_key(id));
        let parents = HashMap::from_iter(now.iter().chain(missing).filter_map(parent));
        let [sold, spared] = [exempt.sold, exempt.spared].map(|it| with_descendants(it, &parents));
        Exempt { sold, spared, ..exempt }
    }

    fn passes(&self, item: &Item) -> bool {
        self.only.passes(item.object.id, owner(item), item.layer, item.world.place)
    }

    /// Whether a missing parcel is set again.
    pub(crate) fn restores(&self, rule: &SavedRule) -> bool {
        let Filter { owner, ids, layer, .. } = &self.only;
        let is_on = |layer: Layer| matches!(rule, SavedRule::Ruling(Ruling::Parcel(it)) if it.only_layer == Some(layer));
        owner.is_none() && ids.is_none() && layer.is_none_or(is_on)
    }
}

pub(crate) fn owner(item: &Item) -> Option<&Account> {
    item.object.data.extras().rules.owner.as_ref()
}
