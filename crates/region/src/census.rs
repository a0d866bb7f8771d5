//! How the regions agree again on where every record is, after one has lost some of its past.
//!
//! A region that was recovered by force may hold records that it had given away, and lack some that
//! it was given. Its handoff numbers may have been used already, and as a home it may not know which
//! ids are in use. Nothing in its own state can tell it which. So the world begins a new *epoch*:
//!
//! 1. Handoffs are admitted only within one epoch. A region that enters a new one starts all its
//!    channels afresh, so from then on no record is on its way from the old one.
//! 2. It sets apart every record that it can't be sure is the only one: those that were in its
//!    outbox and, if it is the recovered region, all that it had. Nobody can read or change those
//!    [doubtful](crate::doubtful) records. It tells each home which of that home's records it holds,
//!    and *offers* the doubtful ones.
//! 3. A home that has heard from every region gives its verdict. It chooses the newest offer for each
//!    id that no region holds, unless the id has since been deleted and forgotten. An id with no record at all is gone.
//! 4. A region that has all its verdicts restores the chosen records, at a version above any that
//!    may have been lost, and drops the others.
//!
//! Before its claims, a region sends its [parcels and bans](crate::rulebook) to each of their keepers that has ever lost
//! changes. One that has just been recovered takes them. Repeals are among them, so none is undone.
//!
//! Records that are held by regions that lost nothing are served throughout. This module is a home's part.
//!
//! Regions that weren't recovered may have been put back from backups all the same, and a new epoch
//! wipes the [tallies](crate::Tally) that would have shown it. So the home checks the claims, and
//! gives no verdict if they can't all be true. The world then stops, as for tallies that are at odds.

use std::collections::{BTreeMap, BTreeSet};

use meridian_world::{LOSSES_IN_LINEAGE, Land, ObjectId, RegionId, Stamp, Version};
use serde::{Deserialize, Serialize};

use crate::horizon::Horizon;

/// What a home is told of one doubtful record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub id: ObjectId,
    /// Which of its region's doubtful groups it is in.
    pub group: u32,
    pub progress: Version,
    pub origin: Origin,
    /// It holds an object or what is saved for an avatar, and not just a deletion.
    pub is_live: bool,
    /// Absent if a release before format 4 made the offer.
    pub history: Option<History>,
}

/// What tells a doubtful record from one that is out of date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct History {
    /// So much of its progress is sure to have been committed.
    pub committed: Version,
    /// No writer's change to it was made after this.
    pub changed_by: Stamp,
}

impl Offer {
    /// Orders the offers for one id, which `region` and others have made.
    ///
    /// A recovered log may end with changes that were never committed, while the true record went on
    /// elsewhere. Those would outnumber later changes that were acknowledged, so what is sure to have
    /// been committed comes first. Every home ranks two copies of one group alike, so it is chosen whole.
    fn rank(self, region: RegionId) -> impl Ord {
        let committed = self.history.map_or(self.progress, |it| it.committed);
        (committed, self.progress, self.origin, region, self.group)
    }

    /// For an id that its home knows nothing of: whether this is a copy from before a deletion that
    /// the home has collected. Otherwise the id was first used in the part of the log that is lost.
    /// Its record then began above all collected versions, and after the horizon.
    fn is_behind(self, horizon: &Horizon) -> bool {
        self.progress <= horizon.version()
            && self.history.is_some_and(|it| it.changed_by <= horizon.stamp())
    }
}

/// Where a doubtful record was found. Of two that are equally new, the later kind is preferred.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// The outbox of a region that lost nothing.
    Outbox,
    /// The outbox of a recovered region.
    RecoveredOutbox,
    /// The table of a recovered region. The record had arrived there, so it may have more receipts
    /// than the copy in an outbox, and be in a group that the copy is not in.
    RecoveredTable,
}

/// The offers of one region that a home has chosen: each id, and its [`Offer::group`].
pub(crate) type Verdict = Vec<(ObjectId, u32)>;

/// What a census did to the ids of one home.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Affected {
    /// The home knew of them, and no region has them any more.
    pub gone: Vec<ObjectId>,
    /// They live on as a recovered region or an outbox had them. Later changes may be lost.
    pub restored: Vec<ObjectId>,
    /// A recovered region still had them, but they had since moved on or been deleted.
    pub superseded: Vec<ObjectId>,
}

/// Whether a region has heard of recoveries since it entered its epoch.
///
/// A power cut has hundreds of regions recovered at once, and a census costs a message to every
/// region. So a region stays in its epoch until the news has stopped coming. That is as safe as if
/// the news had been slow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum News {
    #[default]
    None,
    /// It has heard of one since its last report.
    Fresh,
    /// It has made a report since it last heard of one.
    Settled,
}

/// One region's part in the censuses, as a home.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Census {
    /// The newest lineage known of each region that was ever recovered by force. Each region
    /// announces its own, so all come to know the same.
    lineages: BTreeMap<RegionId, u64>,
    /// Their sum.
    newest_epoch: u64,
    news: News,
    /// As of the epoch that the region is in.
    version_floor: Version,
    /// Present until this epoch's census has ended.
    count: Option<Count>,
    /// This home has lost some of its past, and no census has ended since.
    is_incomplete: bool,
    affected: Affected,
    /// Each of its recoveries since a census last ended has kept all that was committed.
    has_lost_nothing: bool,
}

/// A census that is under way.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Count {
    /// The other regions that this home has yet to hear from.
    awaited: BTreeSet<RegionId>,
    /// The regions that have made offers, and so wait for a verdict.
    offerers: BTreeSet<RegionId>,
    /// The newest offer so far for each id, and who made it.
    best: BTreeMap<ObjectId, (Offer, RegionId)>,
    /// The ids for which a recovered region has offered anything.
    of_recovered: BTreeSet<ObjectId>,
    /// Absent if a release before format 7 began the census.
    claims: Option<Claims>,
}

/// Which ids a home can believe that another region held as it entered the epoch.
///
/// No record passes from one epoch into another, so only one region held each. And a home that has
/// lost nothing had a pointer to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claims {
    /// The ids that the home held itself, and those that have been claimed since.
    held: BTreeSet<ObjectId>,
    /// Those that it had pointers for.
    away: BTreeSet<ObjectId>,
    /// A region that has claimed what it can't have held.
    at_odds_with: Option<RegionId>,
}

impl Claims {
    pub fn new(held: impl Iterator<Item = ObjectId>, away: impl Iterator<Item = ObjectId>) -> Self {
        Self { held: held.collect(), away: away.collect(), at_odds_with: None }
    }
}

impl Census {
    /// The epoch that follows from all that this region has heard. Each forced recovery raises it
    /// by 2^31 at least.
    pub fn newest_epoch(&self) -> u64 {
        self.newest_epoch
    }

    /// Above every version that a lost part of a log can have given out, unless one object had
    /// 4 billion changes since the recovery before. It is a multiple of 2^32.
    pub fn version_floor(&self) -> Version {
        self.version_floor
    }

    pub fn lineage_of(&self, region: RegionId) -> u64 {
        self.lineages.get(&region).copied().unwrap_or(0)
    }

    /// Whether any recovery of `region` may have lost committed entries.
    pub fn has_had_losses(&self, region: RegionId) -> bool {
        self.lineage_of(region) & LOSSES_IN_LINEAGE != 0
    }

    /// This home has been recovered by force. Call it before [`Self::begin`].
    pub fn note_recovery(&mut self, is_safe: bool) {
        self.has_lost_nothing = is_safe && (self.has_lost_nothing || !self.is_incomplete);
    }

    /// Whether the recoveries that have left it [incomplete](Self::is_incomplete) have kept all that was committed.
    pub fn has_lost_nothing(&self) -> bool {
        self.has_lost_nothing
    }

    /// A number that changes with each recovery, of any region, that may have lost committed entries. It is 0 before the first.
    pub fn losses(&self) -> u64 {
        let lossy = self.lineages.iter().filter(|it| it.1 & LOSSES_IN_LINEAGE != 0);
        lossy.fold(0, |sum: u64, (region, lineage)| {
            let loss = u64::from(region.0) << 8 | lineage & LOSSES_IN_LINEAGE;
            sum.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(loss)
        })
    }

    /// Notes `region`'s lineage, and returns whether that is news.
    pub fn learn(&mut self, region: RegionId, lineage: u64) -> bool {
        let Some(rise @ 1..) = lineage.checked_sub(self.lineage_of(region)) else { return false };
        self.lineages.insert(region, lineage);
        (self.newest_epoch, self.news) = (self.newest_epoch.saturating_add(rise), News::Fresh);
        true
    }

    pub fn news(&self) -> News {
        self.news
    }

    /// Counts one of the owner's regular reports, and returns whether it is time to begin.
    pub fn count_report(&mut self) -> bool {
        let is_due = self.news == News::Settled;
        if self.news == News::Fresh {
            self.news = News::Settled;
        }
        is_due
    }

    /// Starts to wait for all other regions. Each will make its offers afresh.
    pub fn begin(&mut self, me: RegionId, land: &Land, has_lost_its_past: bool, claims: Claims) {
        let awaited = land.regions().filter(|&region| region != me).collect();
        self.count = Some(Count { awaited, claims: Some(claims), ..Count::default() });
        self.is_incomplete |= has_lost_its_past;
        self.news = News::None;
        self.version_floor = Version(self.lineages.values().max().map_or(0, |it| it >> 32 << 32));
    }

    pub fn awaited(&self) -> &BTreeSet<RegionId> {
        self.count.as_ref().map_or(const { &BTreeSet::new() }, |count| &count.awaited)
    }

    /// Whether ids may be in use that this home doesn't know of.
    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    /// Notes that `region` holds these `ids`, and returns whether that can be true. If not, the
    /// census goes on waiting for that region, until another recovery begins a new one.
    pub fn check_claims(
        &mut self,
        region: RegionId,
        mut ids: impl Iterator<Item = ObjectId>,
    ) -> bool {
        let Some(claims) = self.count.as_mut().and_then(|it| it.claims.as_mut()) else {
            return true;
        };
        let is_sound = ids
            .all(|id| claims.held.insert(id) && (self.is_incomplete || claims.away.contains(&id)));
        if !is_sound {
            claims.at_odds_with = Some(region);
        }
        is_sound
    }

    /// A region whose claims this census could not believe.
    pub fn at_odds_with(&self) -> Option<RegionId> {
        self.count.as_ref()?.claims.as_ref()?.at_odds_with
    }

    /// Takes a region's offers. That is the last that the census needs from it.
    pub fn hear(&mut self, region: RegionId, offers: Vec<Offer>) {
        let Some(count) = &mut self.count else { return };
        count.awaited.remove(&region);
        for offer in offers {
            count.offerers.insert(region);
            count.of_recovered.extend((offer.origin != Origin::Outbox).then_some(offer.id));
            let best = count.best.entry(offer.id).or_insert((offer, region));
            *best = std::cmp::max_by_key(*best, (offer, region), |(it, region)| it.rank(*region));
        }
    }

    /// Whether a census is under way, and has heard from all.
    pub fn is_due_to_end(&self) -> bool {
        self.count.as_ref().is_some_and(|count| count.awaited.is_empty())
    }

    /// Ends the census, and returns the verdict for each region that made offers.
    ///
    /// `unclaimed` are the ids that the home knows to be in use, and that no region holds.
    /// `is_held` says whether one does. Those that it `had` in its own recovered table are in use too.
    pub fn end(
        &mut self,
        mut unclaimed: BTreeSet<ObjectId>,
        is_held: impl Fn(ObjectId) -> bool,
        had: &BTreeSet<ObjectId>,
        horizon: &Horizon,
    ) -> BTreeMap<RegionId, Verdict> {
        let Count { offerers, best, of_recovered, .. } = self.count.take().unwrap_or_default();
        let mut verdicts = BTreeMap::from_iter(offerers.into_iter().map(|it| (it, Verdict::new())));
        let was_incomplete = std::mem::take(&mut self.is_incomplete);
        let mut affected = Affected::default();
        for (id, (offer, region)) in best {
            // A home that lost nothing, and knows nothing of the id, has collected it as deleted.
            let may_be_in_use = was_incomplete && (had.contains(&id) || !offer.is_behind(horizon));
            if unclaimed.remove(&id) || (may_be_in_use && !is_held(id)) {
                affected.restored.extend(offer.is_live.then_some(id));
                verdicts.entry(region).or_default().push((id, offer.group));
            } else if of_recovered.contains(&id) && offer.is_live {
                affected.superseded.push(id);
            }
        }
        self.affected = Affected { gone: unclaimed.into_iter().collect(), ..affected };
        verdicts
    }

    /// The outcome of the last census that ended here.
    pub fn affected(&self) -> &Affected {
        &self.affected
    }
}
