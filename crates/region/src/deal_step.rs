//! What a region does for a [deal](meridian_world::Deal).
//!
//! A server pledges each part, asks the deal's keeper for the verdict, and settles each pledge by that. Any step may
//! be taken twice, late, or by two servers at once. A verdict names the very pledges that it makes, so any other is
//! only ever dropped. No pledge is settled but by a verdict.

use meridian_world::{DealId, DealPart, DealRefusal, ObjectId, Refusal, Stamp, Verdict};
use serde::{Deserialize, Serialize};

use crate::{Effects, PledgeEvent, Retrieval, Stretch, commit::Commit, keeper_of, pledge};

/// One step of a deal, which is about one record.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DealStep {
    /// Promise to make this part, if its condition holds. Its gateway says how long the verdict may take.
    Pledge(DealId, DealPart, Stretch),
    /// Take this verdict, unless the deal has one. No copy of the deal left its client before the stamp.
    Decide(Verdict, Stamp),
    /// Make the part that was pledged at this stamp, if it still is.
    Honour(DealId, ObjectId, Stamp),
    /// Forget that pledge instead.
    Drop(DealId, ObjectId, Stamp),
    /// Note that all this verdict's pledges have been honoured, unless that of this object was [lost](DealAnswer::Lost).
    Close(Verdict, Option<ObjectId>),
}

/// A region's answer to a [`DealStep`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DealAnswer {
    /// The stamp of the pledge, or why there is none.
    Pledged(Result<Stamp, Refusal>),
    /// The deal's one verdict.
    Decided(Verdict),
    /// The pledge is settled, or the deal is closed.
    Done,
    /// Nothing was done, such as because a part of the object's group is away. Ask again.
    Later,
    /// A forced recovery may have lost the pledge before its part was made.
    Lost,
}

impl DealAnswer {
    /// Whether one that has come from another server is safe to go by.
    pub(crate) fn fits(&self) -> bool {
        !matches!(self, Self::Decided(verdict) if verdict.validate().is_err())
    }
}

impl DealStep {
    /// A verdict for a deal whose server may never bring one. No copy of it left its client before it was `born`.
    pub fn giving_up(deal: DealId, born: Stamp) -> Self {
        Self::Decide(Verdict::refusing(deal, Refusal::Unavailable), born)
    }

    /// The outcome of a deal whose pledge for this `part` is [lost](DealAnswer::Lost). Its other parts may have been made.
    pub fn in_doubt(part: ObjectId) -> DealRefusal {
        DealRefusal { refusal: Refusal::Forgotten, part: Some(part) }
    }

    /// The steps that settle the pledges which a `verdict` makes, and those that have been `met` besides.
    pub fn settling(verdict: &Verdict, met: &[(ObjectId, Stamp)]) -> Vec<Self> {
        let others = met.iter().filter(|it| !verdict.owed.contains(it));
        let drops = others.map(|&(id, given)| Self::Drop(verdict.deal.clone(), id, given));
        let honour = |&(id, given): &_| Self::Honour(verdict.deal.clone(), id, given);
        drops.chain(verdict.owed.iter().map(honour)).collect()
    }

    /// The id whose record it is about.
    pub fn subject(&self) -> ObjectId {
        match self {
            Self::Pledge(_, part, _) => part.id,
            Self::Honour(_, id, _) | Self::Drop(_, id, _) => *id,
            Self::Decide(verdict, _) | Self::Close(verdict, _) => keeper_of(&verdict.deal),
        }
    }

    pub(crate) fn carried_bytes(&self) -> usize {
        if let Self::Pledge(_, part, _) = self { part.size_bytes() } else { 0 }
    }

    /// Whether one that has come from another server is safe to take.
    pub(crate) fn fits(&self) -> bool {
        match self {
            Self::Pledge(deal, part, _) => deal.validate().and(part.validate()).is_ok(),
            Self::Decide(verdict, _) | Self::Close(verdict, _) => verdict.validate().is_ok(),
            Self::Honour(..) | Self::Drop(..) => true,
        }
    }

    /// This region must have the last word on its subject.
    pub(crate) fn take(&self, commit: &mut Commit<impl Effects>) -> DealAnswer {
        match self {
            Self::Pledge(deal, part, stretch) => {
                DealAnswer::Pledged(pledge::give(commit, deal, part, *stretch))
            }
            Self::Decide(proposal, born) => decide(commit, proposal, *born),
            Self::Honour(deal, id, given) => match pledge::take(commit, deal, *id, *given) {
                Some(it) => {
                    let answer = pledge::honour(commit, it);
                    if answer == DealAnswer::Done {
                        commit
                            .exchange
                            .note_obeyed(commit.land.home_of(keeper_of(deal)), commit.stamp);
                    }
                    answer
                }
                None if commit.horizon.may_have_lost(*given) => DealAnswer::Lost,
                None => DealAnswer::Done,
            },
            Self::Drop(deal, id, given) => {
                if let Some(it) = pledge::take(commit, deal, *id, *given) {
                    commit.effects.pledged(&it, PledgeEvent::Dropped);
                }
                DealAnswer::Done
            }
            Self::Close(verdict, lost) => {
                if let Some(keeper) = commit.forest.get_mut(self.subject()) {
                    keeper.saved.edit_dealings(|it| it.close(verdict, *lost));
                }
                DealAnswer::Done
            }
        }
    }
}

fn decide(commit: &mut Commit<impl Effects>, proposal: &Verdict, born: Stamp) -> DealAnswer {
    let keeper = keeper_of(&proposal.deal);
    if let Some(retrieval) = Retrieval::due_for(keeper, commit.open(keeper).saved.dealings()) {
        retrieval.step(commit);
        return DealAnswer::Later;
    }
    // So old a deal may have had a verdict that is forgotten, and some of its pledges may have been dropped by that.
    let proposal = match born < commit.horizon.stamp() {
        true => Verdict::refusing(proposal.deal.clone(), Refusal::Forgotten),
        false => proposal.clone(),
    };
    DealAnswer::Decided(commit.forest[keeper].saved.edit_dealings(|it| it.decide(proposal)))
}
