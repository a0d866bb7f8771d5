//! The parcels in and around one region.

use std::collections::BTreeMap;

use crate::ruling::Parcel;
use meridian_world::{Account, Area, Stamp};
use rstar::{AABB, RTree, primitives::Rectangle};
use serde::{Deserialize, Serialize};

use super::Rank;

/// With no accounts at all, the area has been freed.
type Rulings = BTreeMap<Area, (Rank, Option<Vec<Account>>)>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "(bool, Rulings)")]
pub struct Parcels {
    /// Whether the world has ever had one. Until then, no change needs to look for any.
    are_in_use: bool,
    rulings: Rulings,
    /// The areas of all those rulings.
    #[serde(skip)]
    index: RTree<Rectangle<[f64; 2]>>,
}

impl Parcels {
    pub(crate) fn are_in_use(&self) -> bool {
        self.are_in_use
    }

    /// Whether any of `area` is reserved, and not for `account`.
    pub(crate) fn are_closed_to(&self, account: Option<&Account>, area: Area) -> bool {
        self.index.locate_in_envelope_intersecting(envelope(area)).any(|found| {
            let [min, max] = [found.lower(), found.upper()].map(|it| it.map(|mm| mm as u32));
            let (_, accounts) = &self.rulings[&Area { min, max }];
            accounts.as_ref().is_some_and(|all| account.is_none_or(|it| !all.contains(it)))
        })
    }

    pub(super) fn begin_use(&mut self) {
        self.are_in_use = true;
    }

    pub(super) fn rank_of(&self, area: Area) -> Option<Rank> {
        self.rulings.get(&area).map(|(rank, _)| *rank)
    }

    pub(super) fn set(&mut self, parcel: &Parcel, rank: Rank) {
        if self.rulings.insert(parcel.area, (rank, parcel.accounts.clone())).is_none() {
            self.index.insert(envelope(parcel.area).into());
        }
    }

    pub(super) fn all(&self) -> impl Iterator<Item = (Stamp, Parcel)> {
        self.rulings
            .iter()
            .map(|(&area, (rank, all))| (rank.0, Parcel { area, accounts: all.clone() }))
    }

    /// Forgets the areas that were freed before `horizon`, and returns how many.
    pub(super) fn collect(&mut self, horizon: Stamp) -> usize {
        let freed = self.rulings.extract_if(.., |_, (rank, all)| all.is_none() && rank.0 < horizon);
        freed.filter_map(|(area, _)| self.index.remove(&envelope(area).into())).count()
    }
}

fn envelope(Area { min, max }: Area) -> AABB<[f64; 2]> {
    AABB::from_corners(min.map(f64::from), max.map(f64::from))
}

impl From<(bool, Rulings)> for Parcels {
    fn from((are_in_use, rulings): (bool, Rulings)) -> Self {
        let index = RTree::bulk_load(rulings.keys().map(|&area| envelope(area).into()).collect());
        Self { are_in_use, rulings, index }
    }
}

/// Replicas that hold the same rulings are the same, whatever the shapes of their trees.
impl PartialEq for Parcels {
    fn eq(&self, other: &Self) -> bool {
        (self.are_in_use, &self.rulings) == (other.are_in_use, &other.rulings)
    }
}

impl Eq for Parcels {}
