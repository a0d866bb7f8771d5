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
    Settling { awaited: usize, verdict: Verdict, lost: Option<ObjectId> },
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
                deal.stage = Stage::Settling { awaited: steps.len(), verdict, lost: None };
                self.questions.extend(steps.into_iter().map(|step| (number, step)));
            }
            (Stage::Settling { awaited, lost, .. }, step, Some(DealAnswer::Lost)) => {
                (*awaited, *lost) = (*awaited - 1, Some(step.subject()));
            }
            // A pledge that is only to be dropped can wait for its region's own sweep.
            (Stage::Settling { awaited, .. }, _, Some(DealAnswer::Done))
            | (Stage::Settling { awaited, .. }, DealStep::Drop(..), _) => *awaited -= 1,
            (_, step, _) => {
                self.put_off.push_back((now + PAUSE, number, step));
                self.free_room(number);
            }
        }
        self.end_if_settled(number)
    }

    fn end_if_settled(&mut self, number: u64) -> Option<Ended> {
        let UnderWay {
            asker, parties, stage: Stage::Settling { awaited: 0, verdict, lost }, ..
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
