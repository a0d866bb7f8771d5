//! One server's deals, on their way through [their steps](DealStep).
//!
//! A deal takes three commits in a row: its pledges, its verdict, and their settling. It goes on if its client leaves,
//! so that no object stays pledged. All that matters is in the regions. So if this server dies, any other can take the
//! same deal from its start, and the regions finish it by themselves if none does.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use meridian_gateway::ConnectionId;
use meridian_region::{DealAnswer, DealStep};
use meridian_world::{Deal, DealRefusal, Moment, ObjectId, Refusal, Stamp, Verdict};

/// A step that a region couldn't take is asked for again after this long.
const PAUSE: Duration = Duration::from_millis(100);

/// A connection, and its number for a request.
pub(crate) type Asker = (ConnectionId, u64);
pub(crate) type Ended = (Asker, Result<(), DealRefusal>);

/// The limit on a connection's reads bounds it, since a deal whose client has left is dropped once it has to wait.
#[derive(Default)]
pub(crate) struct Dealer {
    under_way: BTreeMap<u64, UnderWay>,
    last_number: u64,
    questions: Vec<(u64, DealStep)>,
    /// Those that are to be asked later, the first to be due first.
    put_off: VecDeque<(Moment, u64, DealStep)>,
}

struct UnderWay {
    asker: Asker,
    /// Its [parties](Deal::parties), unless it is only a verdict from a backup.
    parties: Option<u32>,
    /// The record that takes its verdict.
    keeper: ObjectId,
    /// The pledges that it has been given.
    pledges: Vec<(ObjectId, Stamp)>,
    stage: Stage,
}

enum Stage {
    Pledging { awaited: usize, proposal: Verdict, born: Stamp },
    Deciding,
    Settling { awaited: usize, verdict: Verdict },
}

impl Dealer {
    /// No copy of the `deal` left its client before it was `born`.
    pub fn begin(&mut self, asker: Asker, deal: Deal, born: Stamp) {
        let parties = deal.parties();
        let proposal = Verdict { deal: deal.id.clone(), outcome: Ok(parties), owed: Vec::new() };
        let stage = Stage::Pledging { awaited: deal.parts.len(), proposal, born };
        let number = self.add(asker, Some(parties), deal.id.keeper(), stage);
        let pledge = |part| (number, DealStep::Pledge(deal.id.clone(), part));
        self.questions.extend(deal.parts.into_iter().map(pledge));
    }

    /// Gives a deal the verdict that a backup has for it, unless it has one.
    pub fn restore(&mut self, asker: Asker, verdict: Verdict, now: Stamp) {
        let number = self.add(asker, None, verdict.deal.keeper(), Stage::Deciding);
        let verdict = Verdict { owed: Vec::new(), ..verdict };
        self.questions.push((number, DealStep::Decide(verdict, now)));
    }

    fn add(&mut self, asker: Asker, parties: Option<u32>, keeper: ObjectId, stage: Stage) -> u64 {
        self.last_number += 1;
        let deal = UnderWay { asker, parties, keeper, pledges: Vec::new(), stage };
        self.under_way.insert(self.last_number, deal);
        self.last_number
    }

    pub fn has_questions(&self) -> bool {
        !self.questions.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.questions.is_empty() && self.put_off.is_empty()
    }

    /// What to ask now, each with its deal's number.
    ///
    /// Nothing is pledged unless the keeper `can_decide`, or the objects would be tied up for as long as it can't.
    pub fn take_questions(
        &mut self,
        now: Moment,
        is_open: impl Fn(ConnectionId) -> bool,
        can_decide: impl Fn(ObjectId) -> bool,
    ) -> Vec<(u64, DealStep)> {
        while let Some((_, number, step)) = self.put_off.pop_front_if(|it| it.0 <= now) {
            if self.under_way.get(&number).is_some_and(|it| is_open(it.asker.0)) {
                self.questions.push((number, step));
            } else {
                self.under_way.remove(&number);
            }
        }
        let must_wait = |(number, step): &mut (u64, DealStep)| {
            matches!(step, DealStep::Pledge(..))
                && self.under_way.get(number).is_none_or(|it| !can_decide(it.keeper))
        };
        let waiting = self.questions.extract_if(.., must_wait);
        self.put_off.extend(waiting.map(|(number, step)| (now + PAUSE, number, step)));
        mem::take(&mut self.questions)
    }

    /// Takes the answer to a question, which is `None` if its region has stopped.
    pub fn handle_answer(
        &mut self,
        now: Moment,
        (number, step): (u64, DealStep),
        answer: Option<DealAnswer>,
    ) -> Option<Ended> {
        let deal = self.under_way.get_mut(&number)?;
        match (&mut deal.stage, step, answer) {
            (Stage::Pledging { awaited, proposal, born }, DealStep::Pledge(_, part), answer) => {
                let pledged = match answer {
                    Some(DealAnswer::Pledged(it)) => it,
                    _ => Err(Refusal::Unavailable),
                };
                match pledged {
                    Ok(given) => deal.pledges.push((part.id, given)),
                    Err(refusal) => {
                        let why = DealRefusal { refusal, part: Some(part.id) };
                        proposal.outcome = proposal.outcome.and(Err(why));
                    }
                }
                *awaited -= 1;
                if *awaited == 0 {
                    let owed = proposal.outcome.map(|_| deal.pledges.clone()).unwrap_or_default();
                    let proposal = Verdict { owed, ..proposal.clone() };
                    self.questions.push((number, DealStep::Decide(proposal, *born)));
                    deal.stage = Stage::Deciding;
                }
            }
            (Stage::Deciding, _, Some(DealAnswer::Decided(verdict))) => {
                let steps = DealStep::settling(&verdict, &deal.pledges);
                deal.stage = Stage::Settling { awaited: steps.len(), verdict };
                self.questions.extend(steps.into_iter().map(|step| (number, step)));
            }
            // A pledge that is only to be dropped can wait for its region's own sweep.
            (Stage::Settling { awaited, .. }, _, Some(DealAnswer::Done))
            | (Stage::Settling { awaited, .. }, DealStep::Drop(..), _) => *awaited -= 1,
            (_, step, _) => self.put_off.push_back((now + PAUSE, number, step)),
        }
        self.end_if_settled(number)
    }

    fn end_if_settled(&mut self, number: u64) -> Option<Ended> {
        let UnderWay { asker, parties, stage: Stage::Settling { awaited: 0, verdict }, .. } =
            self.under_way.get(&number)?
        else {
            return None;
        };
        let outcome = match (verdict.outcome, *parties) {
            (_, None) => Ok(()),
            (Ok(made), Some(asked)) if made != asked => Err(Refusal::DuplicateDeal.into()),
            (outcome, _) => outcome.map(drop),
        };
        let (asker, is_open) = (*asker, !verdict.owed.is_empty());
        self.questions.extend(is_open.then(|| (number, DealStep::Close(verdict.clone()))));
        self.under_way.remove(&number);
        Some((asker, outcome))
    }
}
