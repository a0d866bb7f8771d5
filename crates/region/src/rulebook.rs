//! The parcels and the bans that a region keeps.
//!
//! A session sends a [`Ruling`] to each region that keeps it. Copies may come late, twice or in any order. So each
//! has a stamp, and of two for one area or account the higher stands, in every region alike. One that frees a
//! parcel or lifts a ban is kept too, until the retry limit has passed.
//!
//! A server stamps a copy when it reads it, which may be long after its client has sent it again elsewhere. So a
//! receipt has the newest copy from each writer, and older ones are ignored.

mod bans;
mod parcels;

use std::collections::BTreeMap;

use meridian_world::{Account, Area, Ban, Land, RegionId, Ruling, SavedRule, Stamp};
use serde::{Deserialize, Serialize};

pub use self::bans::BanPage;
use self::bans::Bans;
pub(crate) use self::parcels::Parcels;
use crate::{RETRY_LIMIT, WriterId};

/// When a ruling was made, and by whom. No writer gives two rulings one stamp.
type Rank = (Stamp, WriterId);

/// A ruling, as one server has read it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RulingCopy {
    /// The parcel or the ban.
    pub ruling: Ruling,
    /// When that server read it.
    pub stamp: Stamp,
    /// It rises with each of its writer's rulings.
    pub request: u64,
    /// It rises each time that the client sends this one again.
    pub attempt: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Subject {
    Area(Area),
    Account(Account),
}

/// One writer's newest ruling on one subject.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Receipt {
    /// Its request and its attempt.
    number: (u64, u64),
    /// The stamp under which it was taken, if it was.
    taken: Option<Stamp>,
    kept_at: Stamp,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rulebook {
    parcels: Parcels,
    bans: Bans,
    receipts: BTreeMap<(WriterId, Subject), Receipt>,
    /// Rulings from before this may have been forgotten.
    horizon: Stamp,
}

impl Rulebook {
    #[inline]
    pub fn parcels(&self) -> &Parcels {
        &self.parcels
    }

    /// Takes a copy of a ruling at the stamp `now`. Returns false if another may outrank it.
    pub fn take(&mut self, writer: WriterId, copy: &RulingCopy, now: Stamp) -> bool {
        let (subject, standing) = match &copy.ruling {
            Ruling::Parcel(it) => (Subject::Area(it.area), self.parcels.rank_of(it.area)),
            Ruling::Ban(it) => {
                (Subject::Account(it.account.clone()), self.bans.rank_of(&it.account))
            }
        };
        let (number, rank) = ((copy.request, copy.attempt), (copy.stamp, writer));
        let receipt = self.receipts.entry((writer, subject)).or_default();
        if number < receipt.number {
            return true;
        }
        // An earlier copy may have come through a server whose clock is ahead.
        let is_in_force = receipt.number.0 == copy.request
            && receipt.taken.is_some_and(|it| standing == Some((it, writer)));
        let is_taken = standing < Some(rank) && copy.stamp >= self.horizon;
        let taken = if is_taken { Some(copy.stamp) } else { receipt.taken.filter(|_| is_in_force) };
        *receipt = Receipt { number, taken, kept_at: now };
        match &copy.ruling {
            _ if !is_taken => return is_in_force,
            Ruling::Parcel(parcel) => self.parcels.set(parcel, rank),
            Ruling::Ban(ban) => self.bans.set(ban, rank, now),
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

    /// The rulings in force that the region `here` answers for. Each has one such region.
    pub fn listed(&self, here: RegionId, land: &Land, now: Stamp) -> Vec<SavedRule> {
        let parcels = self.parcels.starting_in(land.area_of(here)).map(Ruling::Parcel);
        let bans = self.bans.in_force(now).filter(|_| here == Ban::FIRST_KEEPER);
        parcels.chain(bans.map(Ruling::Ban)).map(SavedRule::Ruling).collect()
    }

    /// Drops the rulings from before `horizon` that no longer forbid anything.
    pub fn collect(&mut self, horizon: Stamp) {
        // A receipt must outlast the stamp of any older copy, which a slow server may have read after it was kept.
        let is_spent = |_: &_, it: &mut Receipt| {
            it.kept_at.0.saturating_add(RETRY_LIMIT.as_micros() as u64) < horizon.0
        };
        let receipts = self.receipts.extract_if(.., is_spent).count();
        if receipts + self.parcels.collect(horizon) + self.bans.collect(horizon) > 0 {
            self.horizon = horizon;
        }
    }
}
