//! The *keeper* of a deal, which is the record that takes its verdict.
//!
//! Its id is one that no object can have, so it never leaves its home, and only that region's collections count its hour.
//!
//! Format 13 kept verdicts under ordinary ids, and so with any object that had one. An upgraded home moves those that it
//! has. If such a *former keeper* is away, the home decides nothing for its deals until a [`Retrieval`] has brought them.

use meridian_world::{DealId, ObjectId, Verdict, Version};
use serde::{Deserialize, Serialize};

use crate::{
    Command, Effects, commit::Commit, dealings::Dealings, exchange::Exchange, forest::Forest,
};

/// The ids of former keepers are the 65,536 from this one on.
const FIRST_FORMER: u64 = 1 << 52;
/// Adding this takes an id beyond the legal ones, and gives one that has the same home on any land.
const OFFSET: u64 = 0x01a5_45dc_c5e6_1a4a;
/// The usual way to a record is through its home and one pointer that is out of date.
pub(crate) const HOPS: u8 = 8;

/// The id of the record that takes a deal's verdict. Other deals share it, since a record costs far more than a verdict.
pub fn keeper_of(deal: &DealId) -> ObjectId {
    successor_of(deal.keeper())
}

fn successor_of(former: ObjectId) -> ObjectId {
    ObjectId(former.0 + OFFSET)
}

fn is_former(id: ObjectId) -> bool {
    id.0 >> 16 == FIRST_FORMER >> 16
}

/// Called once, in a region that has just been upgraded.
pub(crate) fn succeed_former(
    forest: &mut Forest,
    exchange: &Exchange,
    is_home: impl Fn(ObjectId) -> bool,
) {
    let known = forest.iter().map(|(id, _)| id).chain(exchange.whereabouts().ids());
    let mut formers = Vec::from_iter(known.filter(|&id| is_former(id) && is_home(id)));
    // Replicas' tables differ in order, and what they do must not.
    formers.sort();
    for former in formers {
        let verdicts =
            forest.get_mut(former).map(|it| it.saved.edit_dealings(|it| it.take_verdicts()));
        let keeper = &mut forest.open(successor_of(former), Version(0)).saved;
        keeper.edit_dealings(|it| match verdicts {
            Some(verdicts) => *it = verdicts,
            None => it.awaits_former = true,
        });
    }
}

/// An errand to bring a former keeper's verdicts home. One that is lost is started again by the next sweep.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Retrieval {
    former: ObjectId,
    stage: Stage,
    hops_left: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Stage {
    Fetching,
    Bringing(Vec<Verdict>),
    /// The former keeper has no more use for them.
    Clearing,
}

impl Retrieval {
    /// One for the record of `id`, if that is a former keeper that has verdicts, or a keeper that awaits some.
    pub(crate) fn due_for(id: ObjectId, dealings: &Dealings) -> Option<Self> {
        let former = match is_former(id) {
            true => dealings.has_verdicts().then_some(id),
            false => dealings.awaits_former.then(|| ObjectId(id.0.wrapping_sub(OFFSET))),
        };
        let former = former.filter(|&it| is_former(it))?;
        Some(Self { former, stage: Stage::Fetching, hops_left: HOPS })
    }

    /// Whether one that has come from another server is safe to go on with.
    pub(crate) fn fits(&self) -> bool {
        let is_its_own = |it: &Verdict| it.validate().is_ok() && it.deal.keeper() == self.former;
        is_former(self.former)
            && !matches!(&self.stage, Stage::Bringing(all) if !all.iter().all(is_its_own))
    }

    /// Does whatever of it can be done in this region.
    pub(crate) fn step(self, commit: &mut Commit<impl Effects>) {
        let (former, keeper) = (self.former, successor_of(self.former));
        let subject = if let Stage::Bringing(_) = self.stage { keeper } else { former };
        if let Some(next) = commit.whereto(subject) {
            if let Some(hops_left) = self.hops_left.checked_sub(1) {
                commit
                    .effects
                    .passed_on(next, Command::RetrieveVerdicts(Self { hops_left, ..self }));
            }
            return;
        }
        let stage = match self.stage {
            Stage::Fetching => {
                let record = commit.forest.get(former);
                Stage::Bringing(
                    record.iter().flat_map(|it| it.saved.dealings().verdicts()).collect(),
                )
            }
            Stage::Bringing(verdicts) => {
                commit.open(keeper).saved.edit_dealings(|dealings| {
                    dealings.awaits_former = false;
                    verdicts.into_iter().for_each(|it| _ = dealings.decide(it));
                });
                Stage::Clearing
            }
            Stage::Clearing => {
                if let Some(record) = commit.forest.get_mut(former) {
                    record.saved.edit_dealings(|it| it.take_verdicts());
                }
                return;
            }
        };
        Self { former, stage, hops_left: HOPS }.step(commit);
    }
}

#[cfg(test)]
mod tests;
