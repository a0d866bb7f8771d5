//! Finishing the deals whose servers have died or stopped.
//!
//! A region that finds an old pledge asks the deal's keeper for the verdict, which is a refusal unless there is one
//! already. The check then settles the pledges one after another, and closes the deal. A keeper does the same for a
//! verdict that nobody has closed. A check that is lost is started again by the next sweep.

use meridian_world::{Land, ObjectId, RegionId, Stamp, Verdict, timing};
use serde::{Deserialize, Serialize};

use crate::{
    Command, DealAnswer, DealStep, Effects, Retrieval, commit::Commit, dealings::Dealings,
    keeper::HOPS, record_notes::Sweep,
};

/// The steps that are left of a deal, on their way from region to region.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DealCheck {
    /// The next is the last.
    steps: Vec<DealStep>,
    /// The pledge that it set out from, if it did, and the region that had it.
    met: Option<((ObjectId, Stamp), RegionId)>,
    hops_left: u8,
}

impl DealCheck {
    /// Starts one for each old pledge in the region, and each neglected verdict.
    pub(crate) fn start_all(commit: &mut Commit<impl Effects>) {
        let (mut checks, mut unretrieved) = (Vec::new(), Vec::new());
        for (id, record) in commit.forest.table().sweep(Sweep::LooseEnds) {
            let dealings = record.saved.dealings();
            let of_pledge = Self::of(dealings, commit.here, commit.stamp);
            let of_verdicts = dealings.neglected().map(|it| Self::finishing(it, None));
            checks.extend(of_pledge.into_iter().chain(of_verdicts).map(|check| (id, check)));
            unretrieved.extend(Retrieval::due_for(id, dealings).map(|it| (id, it)));
        }
        // Replicas' tables differ in order, and what they do must not.
        unretrieved.sort_by_key(|(id, _)| *id);
        unretrieved.into_iter().for_each(|(_, retrieval)| retrieval.step(commit));
        checks.sort_by_key(|(id, _)| *id);
        checks.into_iter().for_each(|(_, check)| check.step(commit));
    }

    /// A request about `id` has been refused. If an old pledge may be why, that needn't wait for a sweep.
    pub(crate) fn start_for(commit: &mut Commit<impl Effects>, id: ObjectId) {
        if let Some(check) = Self::of(commit.forest[id].saved.dealings(), commit.here, commit.stamp)
        {
            commit.effects.passed_on(commit.here, Command::CheckDeal(check));
        }
    }

    fn of(dealings: &Dealings, here: RegionId, now: Stamp) -> Option<Self> {
        let pledge = dealings.pledge.as_deref()?;
        (now > dealings.stretch.end_of(timing::PLEDGE_PATIENCE, pledge.given)).then(|| Self {
            steps: vec![DealStep::giving_up(pledge.deal.clone(), now)],
            met: Some(((pledge.part.id, pledge.given), here)),
            hops_left: HOPS,
        })
    }

    fn finishing(verdict: &Verdict, met: Option<(ObjectId, Stamp)>) -> Self {
        let mut steps = DealStep::settling(verdict, met.as_slice());
        // Another part's region may have stopped, which must not keep this one pledged.
        steps.sort_by_key(|it| met.is_none_or(|(id, _)| id != it.subject()));
        steps.extend((!verdict.owed.is_empty()).then(|| DealStep::Close(verdict.clone(), None)));
        steps.reverse();
        Self { steps, met: None, hops_left: HOPS }
    }

    pub(crate) fn fits(&self, land: &Land) -> bool {
        self.steps.iter().all(DealStep::fits) && self.met.is_none_or(|(_, region)| land.has(region))
    }

    /// Does whatever of the check can be done in this region.
    pub(crate) fn step(mut self, commit: &mut Commit<impl Effects>) {
        while let Some(step) = self.steps.last() {
            if let Some(next) = commit.whereto(step.subject()) {
                return self.pass_on(next, commit);
            }
            match step.take(commit) {
                DealAnswer::Decided(verdict) => {
                    let (met, origin) = self.met.unzip();
                    self = Self::finishing(&verdict, met);
                    // From here the way to that pledge is through its id's home, which may have stopped.
                    if let Some(origin) = origin.filter(|&it| it != commit.here) {
                        return self.pass_on(origin, commit);
                    }
                }
                answer @ (DealAnswer::Done | DealAnswer::Lost) => {
                    let subject = self.steps.pop().map(|it| it.subject());
                    if let (DealAnswer::Lost, Some(DealStep::Close(_, lost))) =
                        (answer, self.steps.first_mut())
                    {
                        *lost = subject;
                    }
                    self.hops_left = HOPS;
                }
                DealAnswer::Later | DealAnswer::Pledged(_) => return,
            }
        }
    }

    fn pass_on(self, next: RegionId, commit: &mut Commit<impl Effects>) {
        if let Some(hops_left) = self.hops_left.checked_sub(1) {
            commit.effects.passed_on(next, Command::CheckDeal(Self { hops_left, ..self }));
        }
    }
}
