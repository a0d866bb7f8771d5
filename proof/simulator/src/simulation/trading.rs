//! Sending a market's deals, and its audit at the end.
//!
//! A deal makes versions that no client has submitted, so the checker can't judge such a run. This audit does.

use std::{collections::BTreeMap, time::Duration};

use meridian_market::{Holdings, Market, Outcome};
use meridian_world::Refusal;

use super::Simulation;
use crate::dice::Dice;

/// Regions sweep at least once in half the longest grace, and a pledge must be old by then.
const SWEEPING_TIME: Duration = Duration::from_secs(20);
/// A deal that is sent again is one of so many last ones.
const RECENT_TRADES: usize = 8;

pub(super) struct Trading {
    market: Market,
    /// By client and request.
    awaited: BTreeMap<(usize, u64), usize>,
}

impl Trading {
    pub fn new(size: u64) -> Self {
        Self { market: Market::new(size), awaited: BTreeMap::new() }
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
        let Some(Trading { market, awaited }) = &mut self.trading else { return };
        let request =
            self.clients.session_mut(client).and_then(|it| it.transact(market.deal(trade)).ok());
        awaited.extend(request.map(|request| ((client, request), trade)));
    }

    pub(super) fn take_outcome(&mut self, client: usize, request: u64, outcome: Outcome) {
        let Some(Trading { market, awaited }) = &mut self.trading else { return };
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

    /// The regions must finish what nobody sends again. Then every deal is sent once more, and must have its one outcome.
    pub(super) fn audit_market(&mut self) {
        let Some(drawn) = self.trading.as_ref().map(|it| it.market.drawn()) else { return };
        self.play_until(self.agenda.now + SWEEPING_TIME);
        let before = self.read_holdings();
        let auditor = self.scenario.roles.len();
        (0..drawn).for_each(|trade| self.send_deal(auditor, trade));
        self.flush_client(auditor);
        self.settle();
        let after = self.read_holdings();
        let total = before.total_gold();
        self.complaints.extend(
            (total != 0).then(|| format!("deals were left half done, with {total} gold in all")),
        );
        self.complaints.extend(self.trading.iter().flat_map(|it| it.market.audit(&after)));
    }

    fn read_holdings(&mut self) -> Holdings {
        self.read_back();
        let scans = || self.clients.scans();
        Holdings::of(scans().flat_map(|it| &it.owned), scans().flat_map(|it| &it.rules))
    }
}
