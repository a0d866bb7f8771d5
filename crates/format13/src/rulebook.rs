//! The parcels and the bans that a region keeps.
//!
//! One keeper of each [`Ruling`] is its [arbiter](Ruling::arbiter). That makes it, at most once, and stamps it. The
//! session then takes a copy to the other keepers, and answers its client once all have it. In case it never does, the
//! arbiter sends a copy round them at each collection, until it hears that the ruling is settled.
//!
//! Copies may come late, twice or in any order, and of two for one area or account the higher stamp stands. One that
//! frees a parcel or lifts a ban is kept for good, since a forced recovery may bring back a copy of any age.
//!
//! A keeper that has lost some of its past is sent the others' copies in [the census](crate::census).

pub mod bans;
pub mod docket;
pub mod early_receipts;
pub mod parcels;
pub mod steps;

use std::{collections::BTreeMap, sync::Arc};

use meridian_world::{Account, Land, Plot, Ruling, Stamp, TimeOfDay};
use serde::{Deserialize, Serialize};

pub(crate) use self::parcels::Parcels;
use self::{bans::Bans, docket::Docket};
use crate::WriterId;

/// When a ruling was stamped, and by whom.
type Rank = (Stamp, WriterId);
/// Nobody else stamps any, though early releases let sessions do so.
const ARBITER: WriterId = WriterId(0);
/// About 1 MB at most.
const REISSUES_A_COLLECTION: usize = 32;

/// A ruling, as it stood at its arbiter.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RulingCopy {
    /// The parcel or the ban.
    pub ruling: Ruling,
    /// When it stood there.
    pub stamp: Stamp,
}

/// What a ruling is about.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is named by its type")]
pub enum RulingSubject {
    Area(Plot),
    Account(Account),
}

impl From<&Ruling> for RulingSubject {
    fn from(ruling: &Ruling) -> Self {
        match ruling {
            Ruling::Parcel(it) => Self::Area(it.plot()),
            Ruling::Ban(it) => Self::Account(it.account.clone()),
        }
    }
}

/// What a session asks about a ruling, other than that a region keep a copy.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RulingStep {
    /// Of any region: look out for parcels from now on.
    Announce,
    /// Of the arbiter: make the ruling with this request number, unless it was made before, or another has been
    /// made on its subject after this stamp.
    Decide(u64, Ruling, Option<Stamp>),
    /// Of the arbiter: note that all the other keepers have the copy with this stamp.
    Settle(RulingSubject, Stamp),
}

/// How a ruling stands at its arbiter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    /// It is made. The other keepers need this, which is either it or what has replaced it.
    Spread(Arc<RulingCopy>),
    /// It is made, and they need nothing.
    Settled,
    /// It is so old that it may have been made.
    Forgotten,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rulebook {
    pub parcels: Parcels,
    pub bans: Bans,
    pub old_receipts: BTreeMap<(WriterId, RulingSubject), early_receipts::Receipt>,
    /// Rulings from before this may have been forgotten by an earlier release.
    pub horizon: Stamp,
    pub docket: Docket,
}

impl Rulebook {
    pub(crate) fn parcels(&self) -> &Parcels {
        &self.parcels
    }

    /// As its arbiter, makes a writer's numbered `request`, or answers it from its receipt.
    pub(crate) fn decide(
        &mut self,
        request: (WriterId, u64),
        ruling: &Ruling,
        unless_after: Option<Stamp>,
        land: &Land,
        now: Stamp,
    ) -> Decision {
        let key = (request.0, RulingSubject::from(ruling));
        let standing = self.rank_on(ruling).map(|(stamp, _)| stamp);
        let is_overtaken = unless_after.is_some() && standing > unless_after;
        let may_be_overtaken =
            standing.is_none() && unless_after.is_some_and(|it| it < self.horizon);
        if is_overtaken
            || self.docket.has_made(&key, request.1)
            || self.was_replaced_early(request, ruling)
        {
            return match self.docket.unsettled_on(&key.1).cloned() {
                Some(standing) => Decision::Spread(self.issue(standing, now)),
                None => Decision::Settled,
            };
        } else if may_be_overtaken || self.docket.may_have_forgotten(request.0, request.1) {
            return Decision::Forgotten;
        }
        let copy = self.issue(ruling.clone(), now);
        self.docket.record(request, ruling, copy.stamp);
        if ruling.other_keepers(land).next().is_some() {
            return Decision::Spread(copy);
        }
        self.settle(&key.1, copy.stamp);
        Decision::Settled
    }

    /// See [`RulingStep::Settle`].
    pub(crate) fn settle(&mut self, subject: &RulingSubject, stamp: Stamp) {
        self.docket.settle(subject, stamp);
    }

    /// Fresh copies of the unsettled rulings that have gone longest without one.
    pub(crate) fn reissue_unsettled(&mut self, now: Stamp) -> Vec<Arc<RulingCopy>> {
        let mut all = Vec::from_iter(self.docket.unsettled());
        all.sort_by_cached_key(|ruling| self.rank_on(ruling));
        let due = Vec::from_iter(all.into_iter().take(REISSUES_A_COLLECTION).cloned());
        due.into_iter().map(|ruling| self.issue(ruling, now)).collect()
    }

    /// Has a ruling stand here under a stamp above all earlier ones, so that no keeper finds its copy too old.
    fn issue(&mut self, ruling: Ruling, now: Stamp) -> Arc<RulingCopy> {
        let standing = self.rank_on(&ruling).map_or(Stamp(0), |(stamp, _)| stamp);
        let stamp = now.max(standing.max(self.bans.newest()).next());
        self.set(&ruling, (stamp, ARBITER), now);
        Arc::new(RulingCopy { ruling, stamp })
    }

    /// Keeps an arbiter's copy, and says whether it stands. `None` if it is so old that what has replaced it
    /// may have been forgotten.
    pub(crate) fn keep(&mut self, copy: &RulingCopy, now: Stamp) -> Option<bool> {
        let (rank, standing) = ((copy.stamp, ARBITER), self.rank_on(&copy.ruling));
        if standing >= Some(rank) {
            return Some(standing == Some(rank));
        } else if copy.stamp < self.horizon {
            return None;
        }
        self.set(&copy.ruling, rank, now.max(copy.stamp));
        Some(true)
    }

    /// Takes another keeper's copy after a forced recovery, unless what stands here is as new.
    pub(crate) fn regain(&mut self, stamp: Stamp, ruling: &Ruling, now: Stamp) {
        if self.rank_on(ruling).is_none_or(|(standing, _)| standing < stamp) {
            self.set(ruling, (stamp, ARBITER), now.max(stamp));
            // Or the next round would give what it has replaced a newer stamp.
            self.docket.replace_unsettled(ruling, stamp);
        }
    }

    /// The rank of what stands on the same area or account.
    fn rank_on(&self, ruling: &Ruling) -> Option<Rank> {
        match ruling {
            Ruling::Parcel(it) => self.parcels.rank_of(it.plot()),
            Ruling::Ban(it) => self.bans.rank_of(&it.account),
        }
    }

    fn set(&mut self, ruling: &Ruling, rank: Rank, now: Stamp) {
        match ruling {
            Ruling::Parcel(parcel) => self.parcels.set(parcel, rank),
            Ruling::Ban(ban) => self.bans.set(ban, rank, now),
        }
    }

    /// There is a parcel somewhere in the world.
    pub(crate) fn expect_parcels(&mut self) {
        self.parcels.begin_use();
    }

    /// Every ruling that it keeps, repeals too.
    pub(crate) fn all(&self) -> impl Iterator<Item = (Stamp, Ruling)> {
        let parcels = self.parcels.all().map(|(stamp, it)| (stamp, Ruling::Parcel(it)));
        parcels.chain(self.bans.all().map(|(stamp, it)| (stamp, Ruling::Ban(it))))
    }

    pub(crate) fn age_bans(&mut self, now: TimeOfDay) {
        let Some((before, time)) = self.bans.age(now) else { return };
        self.bans.lift_ended(before, time);
    }

    /// Drops the receipts from before `horizon`.
    pub(crate) fn collect(&mut self, horizon: Stamp) {
        self.docket.collect(horizon);
        self.collect_early_receipts(horizon);
    }
}
