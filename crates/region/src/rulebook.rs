//! The parcels and the bans that a region keeps.
//!
//! A session sends a [`Ruling`] to each region that keeps it. Copies may come late, twice or in any order. So each
//! has a stamp, and of two for one area or account the higher stands, in every region alike. One that frees a
//! parcel or lifts a ban is kept too, until the retry limit has passed.

mod bans;
mod parcels;

use meridian_world::{Land, RegionId, Ruling, SavedRule, Stamp};
use serde::{Deserialize, Serialize};

pub use self::bans::BanPage;
use self::bans::Bans;
pub(crate) use self::parcels::Parcels;
use crate::WriterId;

/// When a ruling was made, and by whom. No writer gives two rulings one stamp.
type Rank = (Stamp, WriterId);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rulebook {
    parcels: Parcels,
    bans: Bans,
    /// Rulings from before this may have been forgotten.
    horizon: Stamp,
}

impl Rulebook {
    #[inline]
    pub fn parcels(&self) -> &Parcels {
        &self.parcels
    }

    /// Takes a ruling at the stamp `now`. Returns false if another writer's may outrank it.
    pub fn take(&mut self, ruling: &Ruling, rank: Rank, now: Stamp) -> bool {
        let standing = match ruling {
            Ruling::Parcel(parcel) => self.parcels.rank_of(parcel.area),
            Ruling::Ban(ban) => self.bans.rank_of(&ban.account),
        };
        match (standing, ruling) {
            (Some(standing), _) if standing >= rank => return standing.1 == rank.1,
            _ if rank.0 < self.horizon => return false,
            (_, Ruling::Parcel(parcel)) => self.parcels.set(parcel, rank),
            (_, Ruling::Ban(ban)) => self.bans.set(ban, rank, now),
        }
        true
    }

    /// There is a parcel somewhere in the world.
    pub fn expect_parcels(&mut self) {
        self.parcels.begin_use();
    }

    /// The bans that have been set or lifted since a page that ended at `cursor`.
    pub fn bans_after(&self, cursor: Stamp) -> BanPage {
        self.bans.after(cursor)
    }

    /// The rulings in force that the region `here` answers for. Each parcel has one such region.
    pub fn listed(&self, here: RegionId, land: &Land, now: Stamp) -> Vec<SavedRule> {
        let parcels = self.parcels.starting_in(land.area_of(here)).map(Ruling::Parcel);
        parcels.chain(self.bans.in_force(now).map(Ruling::Ban)).map(SavedRule::Ruling).collect()
    }

    /// Drops the rulings from before `horizon` that no longer forbid anything.
    pub fn collect(&mut self, horizon: Stamp) {
        if self.parcels.collect(horizon) + self.bans.collect(horizon) > 0 {
            self.horizon = horizon;
        }
    }
}
