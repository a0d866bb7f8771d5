//! Finishing the deals whose servers have died or stopped.
//!
//! A region that finds an old pledge asks the deal's keeper for the verdict, which is a refusal unless there is one
//! already. The check then settles the pledges one after another, and closes the deal. A keeper does the same for a
//! verdict that nobody has closed. A check that is lost is started again by the next sweep.

use meridian_world::{ObjectId, Pledge, Stamp, Verdict, timing};
use serde::{Deserialize, Serialize};

use crate::{DealAnswer, DealStep, commit::Commit, hold};

/// The usual way to a record is through its home and one pointer that is out of date.
const HOPS: u8 = 8;

/// The steps that are left of a deal, on their way from region to region.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DealCheck {
    /// The next is the last.
    pub steps: Vec<DealStep>,
    /// The pledge that it set out from, if it did.
    pub met: Option<(ObjectId, Stamp)>,
    pub hops_left: u8,
}

impl DealCheck {
    /// Starts one for each old pledge in the region, and each neglected verdict.
    pub(crate) fn start_all(commit: &mut Commit) {
        let mut checks = Vec::new();
        for (id, record) in commit.forest.iter() {
            let dealings = record.saved.dealings();
            let of_pledge = dealings.pledge.as_deref().and_then(|it| Self::of(it, commit.stamp));
            let of_verdicts = dealings.neglected().map(|it| Self::finishing(it, None));
            checks.extend(of_pledge.into_iter().chain(of_verdicts).map(|check| (id, check)));
        }
        // Replicas' tables differ in order, and what they do must not.
        checks.sort_by_key(|(id, _)| *id);
        checks.into_iter().for_each(|(_, check)| check.step(commit));
    }

    fn of(pledge: &Pledge, now: Stamp) -> Option<Self> {
        (now > hold::after(pledge.given, timing::PLEDGE_PATIENCE)).then(|| Self {
            steps: vec![DealStep::giving_up(pledge.deal.clone(), now)],
            met: Some((pledge.part.id, pledge.given)),
            hops_left: HOPS,
        })
    }

    fn finishing(verdict: &Verdict, met: Option<(ObjectId, Stamp)>) -> Self {
        let mut steps = DealStep::settling(verdict, met.as_slice());
        // Another part's region may have stopped, which must not keep this one pledged.
        steps.sort_by_key(|it| met.is_none_or(|(id, _)| id != it.subject()));
        steps.extend((!verdict.owed.is_empty()).then(|| DealStep::Close(verdict.clone())));
        steps.reverse();
        Self { steps, met: None, hops_left: HOPS }
    }

    /// Does whatever of the check can be done in this region.
    pub(crate) fn step(mut self, commit: &mut Commit) {
        while let Some(step) = self.steps.last() {
            if commit.whereto(step.subject()).is_some() {
                return;
            }
            match step.take(commit) {
                DealAnswer::Decided(verdict) => self = Self::finishing(&verdict, self.met),
                DealAnswer::Done => {
                    self.steps.pop();
                    self.hops_left = HOPS;
                }
                DealAnswer::Later | DealAnswer::Pledged(_) => return,
            }
        }
    }
}
