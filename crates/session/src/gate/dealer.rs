//! One server's deals, on their way through [their steps](DealStep).
//!
//! A deal waits for [its turn](super::deal_lines), and then takes three commits in a row: its pledges, its verdict, and
//! their settling. Once begun it goes on if its client leaves, so that no object stays pledged. All that matters is in the
//! regions. So if this server dies, any other can take the same deal from its start, and the regions finish it by
//! themselves if none does.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use meridian_gateway::{ConnectionId, Pending, Subject};
use meridian_region::{DealAnswer, DealStep, Operation, Stretch, keeper_of};
use meridian_world::{Deal, DealRefusal, Moment, ObjectId, Refusal, Stamp, Verdict};

use super::{Pass, deal_lines::DealLines};
use crate::Context;

/// A step that a region couldn't take is asked for again after this long.
const PAUSE: Duration = Duration::from_millis(100);

/// A connection, and its number for a request.
pub(crate) type Asker = (ConnectionId, u64);
pub(crate) type Ended = (Asker, Result<(), DealRefusal>);

/// What is asked of a dealer. No copy of a deal left its client before its stamp.
pub(super) enum Errand {
    Make(Deal, Stamp),
    /// Refuse the deal as unavailable, unless it has a verdict. Another copy may have been made, or be on its way.
    GiveUp(Deal, Stamp),
    /// Give a deal the verdict that a backup has for it, unless it has one.
    Restore(Verdict, Stamp),
}

impl Errand {
    /// How many records it asks for at once.
    pub fn parts(&self) -> usize {
        if let Self::Make(deal, _) = self { deal.parts.len() } else { 1 }
    }

    fn keeper(&self) -> ObjectId {
        match self {
            Self::Make(deal, _) | Self::GiveUp(deal, _) => keeper_of(&deal.id),
            Self::Restore(verdict, _) => keeper_of(&verdict.deal),
        }
    }
}

/// The limit on a connection's reads bounds it, since a deal whose client has left is dropped once it has to wait.
#[derive(Default)]
pub(crate) struct Dealer {
    lines: DealLines<(Asker, Errand)>,
    /// Those whose keepers had no owner at their turn, each with when to get in line again.
    set_aside: VecDeque<(Moment, Asker, Errand)>,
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
    parts: usize,
    /// It gives its room up once it has to wait, which may be for a region that stays stopped for hours.
    takes_room: bool,
    /// The pledges that it has been given.
    pledges: Vec<(ObjectId, Stamp)>,
    stage: Stage,
}

enum Stage {
    Pledging { awaited: usize, proposal: Verdict, born: Stamp },
    Deciding,
    Settling { awaited: usize, verdict: Verdict, lost: Option<ObjectId>, made: Made },
}

/// The steps that have made a deal's parts. While it waits for a stopped region, a forced recovery may undo those.
#[derive(Default)]
struct Made {
    since_waiting: Vec<DealStep>,
    /// These are taken once more before the deal is answered.
    before_waiting: Vec<DealStep>,
}

impl Dealer {
    pub(super) fn push(&mut self, asker: Asker, errand: Errand) {
        let parts = errand.parts();
        self.lines.push(asker.0, (asker, errand), parts);
    }

    /// How many parts there are in all deals that have no answer yet.
    pub fn waiting(&self) -> usize {
        self.lines.unanswered()
    }

    /// The same for one connection's.
    pub fn waiting_for(&self, connection: ConnectionId) -> usize {
        self.lines.unanswered_of(connection)
    }

    pub fn has_questions(&self) -> bool {
        !self.questions.is_empty() || self.lines.is_due()
    }

    /// Gives the gateway the steps that are due.
    pub fn send_on(&mut self, cx: &mut Context, is_open: impl Fn(ConnectionId) -> bool) {
        self.retry(cx.now, &is_open);
        while let Some((asker, errand)) = self.lines.poll() {
            // Nothing is pledged unless the keeper can decide, or the objects would be tied up for as long as it can't.
            if is_open(asker.0) && cx.gateway.has_owner(cx.map.world.land.home_of(errand.keeper()))
            {
                self.begin(asker, errand);
            } else {
                self.lines.free_room(asker.0, errand.parts());
                self.set_aside.push_back((cx.now + PAUSE, asker, errand));
            }
        }
        for (number, step) in mem::take(&mut self.questions) {
            let (id, is_awaited) = (step.subject(), !matches!(step, DealStep::Close(..)));
            let pending = Pending::new(Operation::Deal(Box::new(step)), number, false);
            cx.submit(Pass(()), (ConnectionId::SERVER, Subject::Object(id)), pending, None);
            if is_awaited {
                cx.gateway.hasten(ConnectionId::SERVER, id);
            }
        }
    }

    /// Takes up again what has waited long enough, unless its client has left.
    fn retry(&mut self, now: Moment, is_open: impl Fn(ConnectionId) -> bool) {
        while let Some((_, asker, errand)) = self.set_aside.pop_front_if(|it| it.0 <= now) {
            let parts = errand.parts();
            match is_open(asker.0) {
                true => self.lines.push_again(asker.0, (asker, errand), parts),
                false => self.lines.end(asker.0, parts),
            }
        }
        while let Some((_, number, step)) = self.put_off.pop_front_if(|it| it.0 <= now) {
            if self.under_way.get(&number).is_some_and(|it| is_open(it.asker.0)) {
                self.questions.push((number, step));
            } else {
                self.end(number);
            }
        }
    }

    fn begin(&mut self, asker: Asker, errand: Errand) {
        self.last_number += 1;
        let (number, parts) = (self.last_number, errand.parts());
        let (parties, stage) = match errand {
            Errand::Make(deal, born) => {
                let parties = deal.parties();
                let pledge =
                    |part| (number, DealStep::Pledge(deal.id.clone(), part, Stretch::NONE));
                self.questions.extend(deal.parts.into_iter().map(pledge));
                let proposal = Verdict { deal: deal.id, outcome: Ok(parties), owed: Vec::new() };
                (Some(parties), Stage::Pledging { awaited: parts, proposal, born })
            }
            Errand::GiveUp(deal, born) => {
                self.questions.push((number, DealStep::giving_up(deal.id.clone(), born)));
                (Some(deal.parties()), Stage::Deciding)
            }
            Errand::Restore(verdict, now) => {
                let verdict = Verdict { owed: Vec::new(), ..verdict };
                self.questions.push((number, DealStep::Decide(verdict, now)));
                (None, Stage::Deciding)
            }
        };
        let deal = UnderWay { asker, parties, parts, takes_room: true, pledges: Vec::new(), stage };
        self.under_way.insert(number, deal);
    }

    fn free_room(&mut self, number: u64) {
        if let Some(deal) = self.under_way.get_mut(&number)
            && mem::take(&mut deal.takes_room)
        {
            self.lines.free_room(deal.asker.0, deal.parts);
        }
    }

    fn end(&mut self, number: u64) {
        self.free_room(number);
        if let Some(deal) = self.under_way.remove(&number) {
            self.lines.end(deal.asker.0, deal.parts);
        }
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
            (Stage::Pledging { awaited, proposal, born }, DealStep::Pledge(_, part, _), answer) => {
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
                let (awaited, made) = (steps.len(), Made::default());
                deal.stage = Stage::Settling { awaited, verdict, lost: None, made };
                self.questions.extend(steps.into_iter().map(|step| (number, step)));
            }
            (Stage::Settling { awaited, lost, .. }, step, Some(DealAnswer::Lost)) => {
                (*awaited, *lost) = (*awaited - 1, Some(step.subject()));
            }
            // A pledge that is only to be dropped can wait for its region's own sweep.
            (Stage::Settling { awaited, .. }, DealStep::Drop(..), _) => *awaited -= 1,
            (Stage::Settling { awaited, made, .. }, step, Some(DealAnswer::Done)) => {
                *awaited -= 1;
                made.since_waiting.push(step);
            }
            (stage, step, answer) => {
                if let (Stage::Settling { made, .. }, None) = (stage, answer) {
                    made.before_waiting.append(&mut made.since_waiting);
                }
                self.put_off.push_back((now + PAUSE, number, step));
                self.free_room(number);
            }
        }
        self.check_what_was_made(number);
        self.end_if_settled(number)
    }

    fn check_what_was_made(&mut self, number: u64) {
        if let Some(Stage::Settling { awaited: awaited @ 0, lost: None, made, .. }) =
            self.under_way.get_mut(&number).map(|it| &mut it.stage)
        {
            *awaited = made.before_waiting.len();
            self.questions.extend(made.before_waiting.drain(..).map(|step| (number, step)));
        }
    }

    fn end_if_settled(&mut self, number: u64) -> Option<Ended> {
        let UnderWay {
            asker,
            parties,
            stage: Stage::Settling { awaited: 0, verdict, lost, .. },
            ..
        } = self.under_way.get(&number)?
        else {
            return None;
        };
        let outcome = match (verdict.outcome, *parties) {
            (_, None) => Ok(()),
            (Ok(made), Some(asked)) if made != asked => Err(Refusal::DuplicateDeal.into()),
            _ if let Some(part) = *lost => Err(DealStep::in_doubt(part)),
            (outcome, _) => outcome.map(drop),
        };
        let (asker, is_open) = (*asker, !verdict.owed.is_empty());
        self.questions.extend(is_open.then(|| (number, DealStep::Close(verdict.clone(), *lost))));
        self.end(number);
        Some((asker, outcome))
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{DealPart, Expected, Patch};

    use super::*;

    /// Plays a deal of two parts. Each step is answered as in a sound world, unless `answer` knows better.
    fn play(
        mut answer: impl FnMut(&DealStep) -> Option<Option<DealAnswer>>,
    ) -> Result<(), DealRefusal> {
        let part = |id| DealPart {
            id: ObjectId(id),
            expected: Expected::default(),
            patch: Patch::default(),
        };
        let (mut dealer, mut now) = (Dealer::default(), Moment(0));
        dealer.push(
            (ConnectionId::SERVER, 1),
            Errand::Make(Deal { id: "sale".into(), parts: vec![part(1), part(2)] }, Stamp(0)),
        );
        let (asker, errand) = dealer.lines.poll().unwrap();
        dealer.begin(asker, errand);
        loop {
            for (number, step) in mem::take(&mut dealer.questions) {
                let answer = answer(&step).unwrap_or(Some(match &step {
                    DealStep::Pledge(..) => DealAnswer::Pledged(Ok(Stamp(1))),
                    DealStep::Decide(verdict, _) => DealAnswer::Decided(verdict.clone()),
                    _ => DealAnswer::Done,
                }));
                if let Some((_, outcome)) = dealer.handle_answer(now, (number, step), answer) {
                    return outcome;
                }
            }
            now = now + PAUSE;
            dealer.retry(now, |_| true);
        }
    }

    /// The first part is made at once, and the second's region is stopped for a while.
    fn outcome_after_a_stop(is_first_part_lost: bool) -> Result<(), DealRefusal> {
        let mut tries = 0;
        play(|step| match step {
            DealStep::Honour(_, ObjectId(2), _) => {
                tries += 1;
                (tries < 5).then_some(None)
            }
            DealStep::Honour(..) if tries > 0 && is_first_part_lost => Some(Some(DealAnswer::Lost)),
            _ => None,
        })
    }

    #[test]
    fn a_deal_is_in_doubt_if_a_part_that_was_made_is_lost_while_it_waits_for_another() {
        assert_eq!(outcome_after_a_stop(true), Err(DealStep::in_doubt(ObjectId(1))));
        assert_eq!(outcome_after_a_stop(false), Ok(()));
    }
}
