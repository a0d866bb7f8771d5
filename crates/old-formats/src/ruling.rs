//! A parcel or a ban as `meridian-world` had it up to format 12, when no parcel had a layer.

use meridian_world::{Account, Area, Ban, Land, MAX_GROUP_RADIUS_MM, Place, RegionId};
use serde::{Deserialize, Serialize};

/// An area that only some players may build on. The area is its name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Parcel {
    /// Where it is.
    pub area: Area,
    /// Whom it is reserved for, which may be nobody. With `None` it is a parcel no longer.
    pub accounts: Option<Vec<Account>>,
}

impl Parcel {
    /// A region knows the parcels within this distance, since its groups reach so far. Each level of a group
    /// may add a few millimetres by rounding.
    pub const KNOWN_WITHIN_MM: u32 = MAX_GROUP_RADIUS_MM + 100;
}

/// One parcel or ban, which takes the place of any earlier one for the same area or account.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is named by its type")]
pub enum Ruling {
    Parcel(Parcel),
    Ban(Ban),
}

impl Ruling {
    /// Whether it frees a parcel or lifts a ban.
    pub fn is_a_repeal(&self) -> bool {
        matches!(
            self,
            Self::Parcel(Parcel { accounts: None, .. }) | Self::Ban(Ban { until_s: 0, .. })
        )
    }

    /// The keeper that decides whether and when it is made, and whose scans list it.
    pub fn arbiter(&self, land: &Land) -> RegionId {
        match self {
            Self::Parcel(it) => land.region_at(Place::new(it.area.min[0], it.area.min[1], 0)),
            Self::Ban(_) => Ban::FIRST_KEEPER,
        }
    }

    /// Its other keepers, in order.
    pub fn other_keepers(&self, land: &Land) -> impl Iterator<Item = RegionId> {
        let arbiter = self.arbiter(land);
        land.regions().filter(move |&it| it != arbiter && self.is_kept_by(it, land))
    }

    /// Whether `region` keeps a copy of it.
    pub fn is_kept_by(&self, region: RegionId, land: &Land) -> bool {
        match self {
            Self::Parcel(parcel) => {
                land.area_of(region).widened(Parcel::KNOWN_WITHIN_MM).gap_squared(parcel.area) == 0
            }
            Self::Ban(_) => Ban::keepers(land).contains(&region),
        }
    }
}
