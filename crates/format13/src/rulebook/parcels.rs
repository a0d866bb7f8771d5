//! The parcels in and around one region.

use std::collections::BTreeMap;

use meridian_world::{Account, Area, Layer, Parcel, Plot, Stamp};
use rstar::{AABB, RTree, primitives::Rectangle};
use serde::{Deserialize, Serialize};

use super::Rank;

/// With no accounts at all, the area has been freed.
type Rulings = BTreeMap<Plot, (Rank, Option<Vec<Account>>)>;
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "(bool, Rulings)")]
pub struct Parcels {
    /// Whether the world has ever had one. Until then, no change needs to look for any.
    pub are_in_use: bool,
    pub rulings: Rulings,
    /// The areas that are reserved. Those that were freed would only slow each search. The third axis is the layer,
    /// since any number of instances may have the same area.
    #[serde(skip)]
    pub index: RTree<Rectangle<[f64; 3]>>,
}

impl Parcels {
    pub(crate) fn are_in_use(&self) -> bool {
        self.are_in_use
    }

    /// Whether any of `area` is reserved on `layer`, and not for `account`.
    pub(crate) fn are_closed_to(
        &self,
        account: Option<&Account>,
        area: Area,
        layer: Layer,
    ) -> bool {
        self.closed_to(account, area, layer).next().is_some()
    }

    /// The parcels by which it is.
    pub(crate) fn closed_to(
        &self,
        account: Option<&Account>,
        area: Area,
        layer: Layer,
    ) -> impl Iterator<Item = Plot> {
        let found = self
            .index
            .locate_in_envelope_intersecting(envelope(Plot { area, only_layer: Some(layer) }));
        let plots = found.map(|found| {
            let [min, max] = [found.lower(), found.upper()].map(|it| it.map(|along| along as u32));
            let area = Area { min: [min[0], min[1]], max: [max[0], max[1]] };
            Plot { area, only_layer: (min[2] == max[2]).then_some(Layer(min[2])) }
        });
        plots.filter(move |plot| {
            let (_, accounts) = &self.rulings[plot];
            accounts.as_ref().is_some_and(|all| account.is_none_or(|it| !all.contains(it)))
        })
    }

    pub(super) fn begin_use(&mut self) {
        self.are_in_use = true;
    }

    pub(super) fn rank_of(&self, plot: Plot) -> Option<Rank> {
        self.rulings.get(&plot).map(|(rank, _)| *rank)
    }

    pub(super) fn set(&mut self, parcel: &Parcel, rank: Rank) {
        let earlier = self.rulings.insert(parcel.plot(), (rank, parcel.accounts.clone()));
        match (earlier.and_then(|(_, accounts)| accounts), &parcel.accounts) {
            (None, Some(_)) => self.index.insert(envelope(parcel.plot()).into()),
            (Some(_), None) => _ = self.index.remove(&envelope(parcel.plot()).into()),
            _ => {}
        }
    }

    pub(super) fn all(&self) -> impl Iterator<Item = (Stamp, Parcel)> {
        self.rulings.iter().map(|(&plot, (rank, all))| (rank.0, Parcel::from((plot, all.clone()))))
    }
}

fn envelope(Plot { area: Area { min, max }, only_layer }: Plot) -> AABB<[f64; 3]> {
    let [lowest, highest] = only_layer.map_or([0, u32::MAX], |it| [it.0; 2]);
    AABB::from_corners(
        [min[0], min[1], lowest].map(f64::from),
        [max[0], max[1], highest].map(f64::from),
    )
}

impl From<(bool, Rulings)> for Parcels {
    fn from((are_in_use, rulings): (bool, Rulings)) -> Self {
        let reserved = rulings.iter().filter(|(_, (_, accounts))| accounts.is_some());
        let index = RTree::bulk_load(reserved.map(|(&plot, _)| envelope(plot).into()).collect());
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
