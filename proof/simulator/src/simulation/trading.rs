//! Sending a market's deals, and its audit at the end.
//!
//! A deal makes versions that no client has submitted. So each part is recorded as a change when a region makes it, and the
//! checker judges those like any other. The audit holds the parts to the outcomes that services were told.

use std::{collections::BTreeMap, time::Duration};

use meridian_market::{Holdings, Market, Outcome};
use meridian_region::PledgeEvent;
use meridian_world::{Edit, Expected, Moment, ObjectId, Pledge, Pose, Refusal};

use super::Simulation;
use crate::dice::Dice;

/// Regions sweep at least once in half the longest grace, and a pledge must be old by then.
const SWEEPING_TIME: Duration = Duration::from_secs(20);
/// A deal that is sent again is one of so many last ones.
const RECENT_TRADES: usize = 8;
/// Once all faults have healed, a trade that meets no other must be made. This many are tried, one after another.
const LAST_TRADES: usize = 3;
/// The parts of deals are recorded under sessions from this number on, which no client has.
const FIRST_PART: u64 = 1 << 20;

pub(super) struct Trading {
    market: Market,
    /// By client and request.
    awaited: BTreeMap<(usize, u64), usize>,
    /// The plain updates that have no answer yet, by client and sequence number. Each has when it was sent.
    meddlings: BTreeMap<(usize, u64), (Moment, ObjectId, Expected)>,
}

impl Trading {
    pub fn new(size: u64) -> Self {
        Self { market: Market::new(size), awaited: BTreeMap::new(), meddlings: BTreeMap::new() }
    }

    pub fn players(&self) -> impl Iterator<Item = ObjectId> {
        self.market.players()
    }
}

impl Simulation<'_> {
    /// Begins a trade, or sends one again that another worker may still be making.
    pub(super) fn trade(&mut self, client: usize, luck: u64) {
        let Some(Trading { market, .. }) = &mut self.trading else { return };
        let (mut dice, unanswered) = (Dice::new(luck), market.unanswered());
        let trade = match dice.roll(0..=9) {
            0 if !unanswered.is_empty() => dice.pick(&unanswered),
            1 if market.drawn() > 0 => {
                market.drawn() - 1 - dice.index(market.drawn().min(RECENT_TRADES))
            }
            _ => market.draw(dice.any()),
        };
        self.send_deal(client, trade);
    }

    fn send_deal(&mut self, client: usize, trade: usize) {
        let Some(Trading { market, awaited, .. }) = &mut self.trading else { return };
        let request =
            self.clients.session_mut(client).and_then(|it| it.transact(market.deal(trade)).ok());
        awaited.extend(request.map(|request| ((client, request), trade)));
    }

    pub(super) fn take_outcome(&mut self, client: usize, request: u64, outcome: Outcome) {
        let Some(Trading { market, awaited, .. }) = &mut self.trading else { return };
        let trade = awaited.remove(&(client, request)).expect("a deal is answered once");
        let is_first = market.note(trade, outcome);
        let path = match outcome.map_err(|it| (it.refusal, it.part)) {
            _ if !is_first => "deals: answered again",
            Ok(()) => "deals: made",
            Err((Refusal::InDeal, _)) => "deals: refused for another deal",
            Err((Refusal::Unavailable, None)) => "deals: given up by a region",
            Err(_) => "deals: refused otherwise",
        };
        self.count(path, 1);
    }

    pub(super) fn meddle(&mut self, client: usize, luck: u64) {
        let Some(Trading { market, meddlings, .. }) = &mut self.trading else { return };
        let (now, (change, expected)) = (self.agenda.now, market.meddling(luck));
        let sequence = self.clients.submit_if(client, now, &change, Some(&expected));
        meddlings.extend(sequence.map(|it| ((client, it), (now, change.id, expected))));
    }

    /// Every part of a trade sets what it expects, as each such update does.
    pub(super) fn judge_meddling(&mut self, key: (usize, u64), outcome: meridian_world::Outcome) {
        let meddling = self.trading.as_mut().and_then(|it| it.meddlings.remove(&key));
        let Some((sent_at, id, expected)) = meddling else { return };
        let now = self.agenda.now;
        let met =
            Vec::from_iter(self.commits.stock.pledges.during(id, sent_at..now).map(|it| it.1));
        if !met.is_empty() {
            self.clients.log.in_deal(key.0 as u64, key.1, now);
        }
        if met.contains(&true) && matches!(outcome, Ok(_) | Err(Refusal::WrongValue)) {
            self.complaints.push(format!("{id} was pledged, and was still held to {expected:?}"));
        }
        self.count("deals: plain updates refused", (outcome == Err(Refusal::InDeal)).into());
    }

    /// The regions must finish what nobody sends again. Then every deal is sent once more, and must have its one outcome,
    /// which the world must have shown before that. Last, new deals must be made.
    pub(super) fn audit_market(&mut self) {
        let Some(drawn) = self.trading.as_ref().map(|it| it.market.drawn()) else { return };
        self.play_until(self.agenda.now + SWEEPING_TIME);
        let before = self.read_holdings();
        self.demand_no_pledge("after the regions' sweeps");
        self.complete_opening();
        self.send_deals(0..drawn);
        self.settle();
        self.demand_no_pledge("after all deals were sent again");
        // A deal that no region had heard of is made only now.
        let after = self.read_holdings();
        let market = &mut self.trading.as_mut().expect("it is a market").market;
        let total = before.total_gold();
        self.complaints.extend(
            (total != 0).then(|| format!("deals were left half done, with {total} gold in all")),
        );
        self.complaints.extend(market.audit(&after));
        market.go_on_from(after);
        self.demand_progress();
        self.audit_parts();
    }

    /// A stopped region may have refused a part of the opening. An item that was ever created is not made again.
    fn complete_opening(&mut self) {
        let (auditor, pose) =
            (self.scenario.roles.len(), Pose { size_mm: 1000, ..Pose::default() });
        for change in self.trading.iter().flat_map(|it| it.market.opening(|| pose)) {
            if matches!(change.edit, Edit::Update(_))
                || self.commits.stock.region_of(change.id).is_none()
            {
                self.clients.submit_if(auditor, self.agenda.now, &change, None);
            }
        }
        self.flush_client(auditor);
        self.await_answers("the market could not be opened");
    }

    fn send_deals(&mut self, trades: impl IntoIterator<Item = usize>) {
        let auditor = self.scenario.roles.len();
        trades.into_iter().for_each(|trade| self.send_deal(auditor, trade));
        self.flush_client(auditor);
        self.await_answers("deals were not answered");
    }

    /// A deal is whole or has not begun, so none may have a part pledged, nor some parts made and others not.
    fn demand_no_pledge(&mut self, when: &str) {
        let standing = self.commits.stock.pledges.all().filter(|it| it.end.is_none());
        let complaint = |Pledge { deal, part, .. }: &Pledge| {
            format!("{} was still pledged to {deal} {when}", part.id)
        };
        self.complaints.extend(standing.map(|it| complaint(&it.pledge)));
    }

    fn demand_progress(&mut self) {
        for _ in 0..LAST_TRADES {
            let luck = self.dice.any();
            let Some(trade) = self.trading.as_mut().map(|it| it.market.draw(luck)) else { return };
            self.send_deals([trade]);
            let outcome = self.trading.as_ref().and_then(|it| it.market.outcomes().nth(trade)?);
            if outcome != Some(Ok(())) {
                self.complaints
                    .push(format!("a deal in a quiet market had the outcome {outcome:?}"));
            }
        }
    }

    /// Each part of each deal that is said to be made was made once, and no other.
    fn audit_parts(&mut self) {
        let Some(Trading { market, .. }) = &self.trading else { return };
        let mut surplus = BTreeMap::<_, i32>::new();
        for life in self.commits.stock.pledges.all() {
            let is_made = matches!(life.end, Some((_, PledgeEvent::Honoured(_))));
            *surplus.entry((&life.pledge.deal, life.pledge.part.id)).or_default() +=
                i32::from(is_made);
        }
        for (trade, _) in market.outcomes().enumerate().filter(|it| it.1 == Some(Ok(()))) {
            let deal = market.deal(trade);
            deal.parts.iter().for_each(|it| *surplus.entry((&deal.id, it.id)).or_default() -= 1);
        }
        let wrong = surplus.iter().filter(|it| *it.1 != 0);
        self.complaints.extend(wrong.map(|((deal, id), surplus)| {
            format!(
                "the part of {deal} for {id} was made {surplus} times more than its outcome says"
            )
        }));
    }

    /// Puts the parts that have been made in the history.
    pub(super) fn record_deals(&mut self) {
        let pledges = &mut self.commits.stock.pledges;
        self.complaints.append(&mut pledges.complaints);
        for (life, session) in pledges.all().zip(FIRST_PART..) {
            if let Some((at, PledgeEvent::Honoured(Some(version)))) = life.end {
                let (log, part) = (&mut self.clients.log, &life.pledge.part);
                log.submit_if((session, 1), at, &part.change(), &part.expected);
                log.answer(session, 1, at, Ok(version));
            }
        }
    }

    fn read_holdings(&mut self) -> Holdings {
        self.scan_until_still();
        let scans = || self.clients.scans();
        Holdings::of(scans().flat_map(|it| &it.owned), scans().flat_map(|it| &it.rules))
    }
}
