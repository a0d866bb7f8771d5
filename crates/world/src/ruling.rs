//! The rules of a game that belong to no object: parcels and bans.

use serde::{Deserialize, Serialize};

use crate::{
    Account, Area, Land, Layer, MAX_GROUP_RADIUS_MM, ObjectId, Place, Plot, Properties, Refusal,
    RegionId, SavedAvatar, TimeOfDay,
};

/// The most accounts for which one parcel may be reserved.
pub const MAX_PARCEL_ACCOUNTS: usize = 128;
/// The longest reason for a ban.
pub const MAX_REASON_BYTES: usize = 1024;
/// About what any rule takes, besides its texts and data.
const FIXED_BYTES: usize = 32;

/// An area that only some players may build on. Its [plot](Plot) is its name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "(Plot, Option<Vec<Account>>)", into = "(Plot, Option<Vec<Account>>)")]
pub struct Parcel {
    /// Where it is.
    pub area: Area,
    /// Whom it is reserved for, which may be nobody. With `None` it is a parcel no longer.
    pub accounts: Option<Vec<Account>>,
    /// If it has one, it binds only what is seen on that layer.
    pub only_layer: Option<Layer>,
}

impl From<(Plot, Option<Vec<Account>>)> for Parcel {
    fn from((Plot { area, only_layer }, accounts): (Plot, Option<Vec<Account>>)) -> Self {
        Self { area, accounts, only_layer }
    }
}

impl From<Parcel> for (Plot, Option<Vec<Account>>) {
    fn from(parcel: Parcel) -> Self {
        (parcel.plot(), parcel.accounts)
    }
}

impl Parcel {
    /// A region knows the parcels within this distance, since its groups reach so far. Each level of a group
    /// may add a few millimetres by rounding.
    pub const KNOWN_WITHIN_MM: u32 = MAX_GROUP_RADIUS_MM + 100;

    /// Where it is.
    pub fn plot(&self) -> Plot {
        Plot { area: self.area, only_layer: self.only_layer }
    }
}

/// Keeps an account out of the world.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ban {
    /// Who is kept out.
    pub account: Account,
    /// Until when, in seconds since 1970. A time in the past lifts a ban.
    pub until_s: u64,
    /// What the player is told.
    pub reason: String,
}

impl Ban {
    /// The latest time, which JavaScript can still hold exactly.
    pub const FOR_GOOD_S: u64 = (1 << 53) - 1;
    /// The keeper whose scans list the bans.
    pub const FIRST_KEEPER: RegionId = RegionId(0);

    /// Each of these regions keeps all bans, so any one that runs can tell them. A small land names some twice.
    pub fn keepers(land: &Land) -> [RegionId; 3] {
        let count = land.region_count() as u32;
        [Self::FIRST_KEEPER, RegionId(count / 2), RegionId(count - 1)]
    }

    /// Whether it is in force at this time of day.
    pub fn holds_at(&self, now: TimeOfDay) -> bool {
        now.since_1970().as_secs() < self.until_s
    }
}

/// One parcel or ban, which takes the place of any earlier one for the same plot or account.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is named by its type")]
pub enum Ruling {
    Parcel(Parcel),
    Ban(Ban),
}

impl Ruling {
    /// Checks that it may be made on `land`.
    pub fn validate(&self, land: &Land) -> Result<(), Refusal> {
        match self {
            Self::Parcel(Parcel { area: Area { min, max }, .. })
                if (0..2)
                    .any(|axis| ![min[axis], max[axis], land.area().max[axis]].is_sorted()) =>
            {
                Err(Refusal::BadRule)
            }
            _ => self.validate_length(),
        }
    }

    /// Whether it frees a parcel or lifts a ban.
    pub fn is_a_repeal(&self) -> bool {
        matches!(
            self,
            Self::Parcel(Parcel { accounts: None, .. }) | Self::Ban(Ban { until_s: 0, .. })
        )
    }

    /// Checks all but its area.
    pub fn validate_length(&self) -> Result<(), Refusal> {
        match self {
            Self::Parcel(Parcel { accounts: Some(all), .. }) if all.len() > MAX_PARCEL_ACCOUNTS => {
                Err(Refusal::BadRule)
            }
            Self::Parcel(Parcel { only_layer: Some(Layer::CAMERA), .. }) => Err(Refusal::BadLayer),
            Self::Parcel(parcel) => {
                parcel.accounts.iter().flatten().try_for_each(Account::validate)
            }
            Self::Ban(ban)
                if ban.reason.len() > MAX_REASON_BYTES || ban.until_s > Ban::FOR_GOOD_S =>
            {
                Err(Refusal::BadRule)
            }
            Self::Ban(ban) => ban.account.validate(),
        }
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

    /// About what it takes on the wire.
    pub fn size_bytes(&self) -> usize {
        FIXED_BYTES
            + match self {
                Self::Parcel(it) => {
                    it.accounts.iter().flatten().map(|account| 2 + account.as_str().len()).sum()
                }
                Self::Ban(it) => it.account.as_str().len() + it.reason.len(),
            }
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

/// A rule that a world stores apart from its live objects, as scans, cuts and exports list it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SavedRule {
    /// A parcel or a ban.
    Ruling(Ruling),
    /// The rules of an avatar that is logged out.
    Avatar(ObjectId, SavedAvatar),
    /// The [private properties](crate::Private) of an avatar that is logged out, or in a cut of any avatar.
    Private(ObjectId, Properties),
    /// The outcome of a recent deal. Only cuts and exports list these.
    Verdict(crate::Verdict),
    /// The private layer that an avatar is [pinned](crate::Access::Pin) to.
    Pin(ObjectId, Layer),
}

impl SavedRule {
    /// Whether it is in force at this time of day.
    pub fn holds_at(&self, now: TimeOfDay) -> bool {
        !matches!(self, Self::Ruling(Ruling::Ban(ban)) if !ban.holds_at(now))
    }

    /// About what it takes on the wire.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Ruling(it) => it.size_bytes(),
            Self::Pin(..) => FIXED_BYTES,
            Self::Avatar(_, it) => FIXED_BYTES + it.carried_bytes(),
            Self::Verdict(it) => FIXED_BYTES + it.deal.as_str().len() + size_of_val(&it.owed[..]),
            Self::Private(_, it) => FIXED_BYTES + it.carried_bytes(),
        }
    }
}
