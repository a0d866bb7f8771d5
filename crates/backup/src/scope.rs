//! How much of an area a [replacement](crate::Replacement) is about.

use std::{collections::BTreeMap, ops::RangeInclusive};

use meridian_world::{Account, Filter, HashMap, HashSet, Layer, ObjectId, Ruling, SavedRule};

use crate::{Export, Item, Rules, TempFileError, area::with_descendants};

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

/// What a scope makes of one area's objects and parcels.
pub(crate) struct Cast {
    /// The backup's objects that the area is to have.
    pub wanted: Items,
    /// The world's that are in the area, or have the ids of the backup's.
    pub now: Items,
    /// Those of them that stay as they are.
    pub exempt: HashSet<ObjectId>,
    /// Those of these on which wanted objects are to hang.
    pub supports: Items,
    /// The ids that are left alone for a sale's sake, in order.
    pub sold: Vec<ObjectId>,
    /// Those of `now` that the backup has too, but outside the area or in a hand.
    pub from_elsewhere: HashSet<ObjectId>,
    /// The backup's that the area is to have.
    pub parcels: Rules,
}

/// The ids that a replacement leaves alone, whatever has become of them.
#[derive(Default)]
struct Exempt {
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
    /// Takes a whole backup, its `part` in the area, and the world, which has the ids there for which `is_there` holds.
    pub(crate) async fn cast(
        &self,
        [whole, part, world]: [&Export; 3],
        is_there: impl Fn(&ObjectId) -> bool,
    ) -> Result<Cast, TempFileError> {
        let mut wanted = part.select(|_| true).await?.load()?.items;
        let is_concerned =
            |Item { object, .. }: &Item| wanted.contains_key(&object.id) || is_there(&object.id);
        // What has been sold may have come from anywhere.
        let then = whole.select(is_concerned).await?.load()?.items;
        let now = world.select(is_concerned).await?.load()?.items;
        let is_from_elsewhere = |id: &ObjectId| {
            !wanted.contains_key(id) && then.get(id).is_some_and(|it| is_same_life(it, &now[id]))
        };
        let from_elsewhere = now.keys().copied().filter(is_from_elsewhere).collect();
        let Exempt { sold, spared, then: excluded, now: untouched } = self.exempt(&then, &now);
        wanted.retain(|id, _| ![&sold, &spared, &excluded].iter().any(|it| it.contains(id)));
        let support = |id| {
            let (then, now) =
                then.get(&id).zip(now.get(&id)).filter(|_| !wanted.contains_key(&id))?;
            (then.imported_life() == now.life).then(|| (id, now.clone()))
        };
        let supports = wanted.values().filter_map(|it| support(it.object.data.parent()?)).collect();
        let exempt = sold.iter().chain(&spared).chain(&untouched).copied().collect();
        let (mut sold, mut parcels) = (Vec::from_iter(sold), Rules::default());
        sold.sort_unstable();
        part.rules
            .iter()
            .filter(|it| self.restores(it))
            .for_each(|it| _ = parcels.insert(it.clone()));
        Ok(Cast { wanted, now, exempt, supports, sold, from_elsewhere, parcels })
    }

    /// Goes by all that a backup has of some ids, and all that the world has.
    fn exempt(&self, then: &Items, now: &Items) -> Exempt {
        let mut exempt = Exempt::default();
        for &id in then.keys().chain(now.keys()) {
            let (then, now) = (then.get(&id), now.get(&id));
            let same = then.zip(now).filter(|(then, now)| is_same_life(then, now));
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
    fn restores(&self, rule: &SavedRule) -> bool {
        let Filter { owner, ids, layer, .. } = &self.only;
        let is_on = |layer: Layer| matches!(rule, SavedRule::Ruling(Ruling::Parcel(it)) if it.only_layer == Some(layer));
        owner.is_none() && ids.is_none() && layer.is_none_or(is_on)
    }
}

/// With no life in the backup, it is safer to take the two for one.
fn is_same_life(then: &Item, now: &Item) -> bool {
    then.life.0 == 0 || then.life == now.life
}

pub(crate) fn owner(item: &Item) -> Option<&Account> {
    item.object.data.extras().rules.owner.as_ref()
}
