//! The parcels in and around one region.

use std::collections::{BTreeMap, VecDeque};

use meridian_world::{Account, Area, Parcel, Place, Stamp};
use rstar::{AABB, RTree, primitives::Rectangle};
use serde::{Deserialize, Serialize};

use super::Rank;

/// With no accounts at all, the area has been freed.
type Rulings = BTreeMap<Area, (Rank, Option<Vec<Account>>)>;
pub(crate) type ListedParcel = (Area, (Rank, Option<Vec<Account>>));

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "(bool, Rulings)")]
pub(crate) struct Parcels {
    /// Whether the world has ever had one. Until then, no change needs to look for any.
    are_in_use: bool,
    rulings: Rulings,
    /// The areas that are reserved. Those that were freed would only slow each search.
    #[serde(skip)]
    index: RTree<Rectangle<[f64; 2]>>,
}

impl Parcels {
    #[inline]
    pub fn are_in_use(&self) -> bool {
        self.are_in_use
    }

    /// Whether any of `area` is reserved, and not for `account`.
    pub fn are_closed_to(&self, account: Option<&Account>, area: Area) -> bool {
        self.index.locate_in_envelope_intersecting(envelope(area)).any(|found| {
            let [min, max] = [found.lower(), found.upper()].map(|it| it.map(|mm| mm as u32));
            let (_, accounts) = &self.rulings[&Area { min, max }];
            accounts.as_ref().is_some_and(|all| account.is_none_or(|it| !all.contains(it)))
        })
    }

    pub(super) fn list(&self) -> VecDeque<ListedParcel> {
        self.rulings.iter().map(|(&area, ruling)| (area, ruling.clone())).collect()
    }

    pub(super) fn begin_use(&mut self) {
        self.are_in_use = true;
    }

    pub(super) fn rank_of(&self, area: Area) -> Option<Rank> {
        self.rulings.get(&area).map(|(rank, _)| *rank)
    }

    pub(super) fn newest(&self) -> Stamp {
        self.rulings.values().map(|((stamp, _), _)| *stamp).max().unwrap_or_default()
    }

    pub(super) fn set(&mut self, parcel: &Parcel, rank: Rank) {
        let earlier = self.rulings.insert(parcel.area, (rank, parcel.accounts.clone()));
        match (earlier.and_then(|(_, accounts)| accounts), &parcel.accounts) {
            (None, Some(_)) => self.index.insert(envelope(parcel.area).into()),
            (Some(_), None) => _ = self.index.remove(&envelope(parcel.area).into()),
            _ => {}
        }
    }

    pub(super) fn all(&self) -> impl Iterator<Item = (Stamp, Parcel)> {
        self.rulings
            .iter()
            .map(|(&area, (rank, all))| (rank.0, Parcel { area, accounts: all.clone() }))
    }

    /// Those whose lowest corner is in `area`.
    pub(super) fn starting_in(&self, area: Area) -> impl Iterator<Item = Parcel> {
        let starts = move |it: &Area| area.contains(Place::new(it.min[0], it.min[1], 0));
        let rulings = self.rulings.iter().filter(move |(it, (_, all))| starts(it) && all.is_some());
        rulings.map(|(&area, (_, accounts))| Parcel { area, accounts: accounts.clone() })
    }
}

fn envelope(Area { min, max }: Area) -> AABB<[f64; 2]> {
    AABB::from_corners(min.map(f64::from), max.map(f64::from))
}

impl From<(bool, Rulings)> for Parcels {
    fn from((are_in_use, rulings): (bool, Rulings)) -> Self {
        let reserved = rulings.iter().filter(|(_, (_, accounts))| accounts.is_some());
        let index = RTree::bulk_load(reserved.map(|(&area, _)| envelope(area).into()).collect());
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
