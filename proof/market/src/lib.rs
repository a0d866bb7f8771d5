//! Trades of gold for items, and the audit that none of either is made or lost.
//!
//! A [`Market`] draws deals, notes every outcome that any service is told, and holds a world to those. The simulator
//! and the test on real processes share it. Prices are small and no purse has a counter, so that values recur.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod holdings;

use std::collections::BTreeMap;

use meridian_world::{
    Account, Attachment, Change, Data, Deal, DealPart, DealRefusal, Edit, Expected, ExtrasPatch,
    ObjectId, Patch, Pose, Properties, Reserved, RulesPatch,
};

pub use crate::holdings::Holdings;

const GOLD: u8 = 7;
const FIRST_ITEM: u64 = 1_000_000;

/// What a service is told of a deal.
pub type Outcome = Result<(), DealRefusal>;

/// All that has been asked and answered.
#[derive(Clone)]
pub struct Market {
    /// How many players it has, and as many items.
    size: u64,
    trades: Vec<Trade>,
    /// What the outcomes so far add up to.
    books: Holdings,
    complaints: Vec<String>,
}

#[derive(Clone)]
struct Trade {
    deal: Deal,
    buyer: ObjectId,
    seller: ObjectId,
    item: ObjectId,
    price: i64,
    outcome: Option<Outcome>,
}

impl Market {
    /// Each player begins with one item and no gold, and may run into debt.
    pub fn new(size: u64) -> Self {
        assert!(size >= 2, "a trade takes two");
        Self { size, trades: Vec::new(), books: Holdings::default(), complaints: Vec::new() }
    }

    /// The ids of its avatars. Each one's account is its id.
    pub fn players(&self) -> impl Iterator<Item = ObjectId> + use<> {
        (1..=self.size).map(ObjectId)
    }

    /// The ids of its items.
    pub fn items(&self) -> impl Iterator<Item = ObjectId> + use<> {
        (1..=self.size).map(|nth| ObjectId(FIRST_ITEM + nth))
    }

    /// The changes that it begins with. `pose` says where each item is.
    pub fn opening(&self, mut pose: impl FnMut() -> Pose) -> Vec<Change> {
        let reserved = Some(Reserved { properties: 1 << GOLD, ..Reserved::NONE });
        let rules = RulesPatch { reserved, is_for_avatar: true, ..RulesPatch::default() };
        let reserve = Edit::Update(ExtrasPatch { rules, ..ExtrasPatch::default() }.into());
        let purses = self.players().filter(|&id| !is_private(id)).map(|id| (id, reserve.clone()));
        let items = self.items().map(|id| {
            let mut data = Data::default();
            data.edit_extras(|it| it.rules.edit(|it| it.owner = Some(account(first_owner(id)))));
            (id, Edit::Create(pose(), data))
        });
        purses.chain(items).map(|(id, edit)| Change { id, edit, expected: None }).collect()
    }

    /// Draws a trade from the books, which lack whatever is under way. Returns its number.
    pub fn draw(&mut self, luck: u64) -> usize {
        let item = ObjectId(FIRST_ITEM + 1 + luck % self.size);
        let seller = self.books.owner_of(item);
        let buyer = ObjectId(1 + (seller.0 + (luck >> 20) % (self.size - 1)) % self.size);
        let price = 1 + (luck >> 40) as i64 % 2;
        let (attachment, owner) =
            (Attachment { parent: Some(None), offset: None }, |it| Some(Some(account(it))));
        let rules = RulesPatch { owner: owner(buyer), ..RulesPatch::default() };
        let sale = DealPart {
            id: item,
            expected: Expected { owner: owner(seller), ..Expected::default() },
            patch: ExtrasPatch { attachment, rules, ..ExtrasPatch::default() }.into(),
        };
        let parts = vec![self.payment(buyer, -price), self.payment(seller, price), sale];
        let deal = Deal { id: format!("trade-{}", self.trades.len())[..].into(), parts };
        self.trades.push(Trade { deal, buyer, seller, item, price, outcome: None });
        self.trades.len() - 1
    }

    fn payment(&self, id: ObjectId, gold: i64) -> DealPart {
        let had = self.books.gold_of(id);
        let (mut expected, mut patch) = (Expected::default(), ExtrasPatch::default());
        patch.rules.is_for_avatar = true;
        if is_private(id) {
            (expected.private, patch.rules.private) = (purse(had), purse(had + gold));
        } else {
            (expected.properties, patch.properties) = (purse(had), purse(had + gold));
        }
        DealPart { id, expected, patch: patch.into() }
    }

    /// A plain update, with a condition from the books. It sets only what it expects, or else an item's data, so it leaves the books true.
    pub fn meddling(&self, luck: u64) -> (Change, Expected) {
        let (item, player) =
            (ObjectId(FIRST_ITEM + 1 + luck % self.size), ObjectId(1 + luck % self.size));
        let owner = Some(Some(account(self.books.owner_of(item))));
        let expected = Expected { owner: owner.clone(), ..Expected::default() };
        let patch = match (luck >> 20) % 3 {
            0 if self.books.gold_of(player) != 0 => {
                let part = self.payment(player, 0);
                return (part.change(), part.expected);
            }
            1 => ExtrasPatch {
                rules: RulesPatch { owner, ..RulesPatch::default() },
                ..ExtrasPatch::default()
            }
            .into(),
            _ => Patch { data: Some(luck.to_le_bytes()[..].into()), ..Patch::default() },
        };
        (Change { id: item, edit: Edit::Update(patch), expected: None }, expected)
    }

    /// The deal to send for a trade, whether for the first time or again.
    pub fn deal(&self, trade: usize) -> &Deal {
        &self.trades[trade].deal
    }

    /// Draws further trades from these `holdings`. Outcomes are told in no order, so the books may have an item's last owner wrong.
    pub fn go_on_from(&mut self, holdings: Holdings) {
        self.books = holdings;
    }

    /// How many trades have been drawn.
    pub fn drawn(&self) -> usize {
        self.trades.len()
    }

    /// The first outcome that was told for each trade.
    pub fn outcomes(&self) -> impl Iterator<Item = Option<Outcome>> {
        self.trades.iter().map(|it| it.outcome)
    }

    /// The trades of which no service has been told the outcome.
    pub fn unanswered(&self) -> Vec<usize> {
        self.outcomes().enumerate().filter(|it| it.1.is_none()).map(|it| it.0).collect()
    }

    /// A service has been told a trade's outcome. Returns whether it is the first.
    pub fn note(&mut self, trade: usize, outcome: Outcome) -> bool {
        let it = &mut self.trades[trade];
        if let Some(first) = it.outcome {
            let complaint =
                || format!("{} had the outcome {first:?}, and then {outcome:?}", it.deal.id);
            self.complaints.extend((first != outcome).then(complaint));
            return false;
        }
        it.outcome = Some(outcome);
        if outcome.is_ok() {
            self.books.add_gold(it.buyer, -it.price);
            self.books.add_gold(it.seller, it.price);
            self.books.set_owner(it.item, it.buyer);
        }
        true
    }

    /// The market in a world that is restored from a backup, which was begun when this one was as it is. The `later`
    /// one's further trades may be in that backup or not.
    pub fn as_restored(&self, later: &Self) -> Self {
        let mut restored = self.clone();
        let further = later.trades[self.drawn()..].iter();
        restored.trades.extend(further.map(|it| Trade { outcome: None, ..it.clone() }));
        restored
    }

    /// All that is wrong with a world that has these `holdings`, once each trade has an outcome.
    pub fn audit(&self, holdings: &Holdings) -> Vec<String> {
        let mut complaints = self.complaints.clone();
        complaints.extend(self.unanswered().iter().map(|it| format!("trade {it} has no outcome")));
        let found = holdings.items() as u64;
        complaints.extend(
            (found != self.size).then(|| format!("{found} items are left of {}", self.size)),
        );
        for player in self.players() {
            let (has, owed) = (holdings.gold_of(player), self.books.gold_of(player));
            complaints.extend(
                (has != owed).then(|| format!("player {player} has {has} gold, not {owed}")),
            );
        }
        // Outcomes are told in no order, so an item's way is checked by what each player has bought and sold.
        let mut surplus = BTreeMap::<_, i64>::new();
        let made = self.trades.iter().filter(|it| it.outcome == Some(Ok(())));
        let returns = self.items().map(|it| (it, holdings.owner_of(it), first_owner(it)));
        for (item, from, to) in made.map(|it| (it.item, it.seller, it.buyer)).chain(returns) {
            *surplus.entry((item, from)).or_default() -= 1;
            *surplus.entry((item, to)).or_default() += 1;
        }
        let astray = surplus.iter().filter(|it| *it.1 > 0);
        complaints
            .extend(astray.map(|((item, player), _)| format!("player {player} lacks item {item}")));
        complaints
    }
}

/// Every other player has its gold in a private property, and the rest in a reserved one.
fn is_private(player: ObjectId) -> bool {
    player.0 % 2 == 1
}

fn first_owner(item: ObjectId) -> ObjectId {
    ObjectId(item.0 - FIRST_ITEM)
}

fn account(player: ObjectId) -> Account {
    player.to_string()[..].into()
}

/// No gold is no value.
fn purse(gold: i64) -> Properties {
    [(GOLD, if gold == 0 { String::new() } else { gold.to_string() })].into_iter().collect()
}

#[cfg(test)]
mod tests {
    use meridian_world::Refusal;

    use super::*;

    #[test]
    fn the_audit_finds_a_deal_that_is_half_done_and_one_that_has_two_outcomes() {
        let mut market = Market::new(2);
        let trade = market.draw(0);
        market.note(trade, Ok(()));
        assert_eq!(market.audit(&market.books), ["1 items are left of 2"]);
        market.books.set_owner(ObjectId(FIRST_ITEM + 2), ObjectId(2));
        assert!(market.audit(&market.books).is_empty());

        let mut unpaid = Holdings::default();
        unpaid.set_owner(ObjectId(FIRST_ITEM + 2), ObjectId(2));
        unpaid.set_owner(ObjectId(FIRST_ITEM + 1), ObjectId(2));
        assert_eq!(
            market.audit(&unpaid),
            ["player 1 has 0 gold, not 1", "player 2 has 0 gold, not -1"]
        );
        let mut undelivered = market.books.clone();
        undelivered.set_owner(ObjectId(FIRST_ITEM + 1), ObjectId(1));
        assert_eq!(market.audit(&undelivered), ["player 2 lacks item 1000001"]);
        market.note(trade, Err(Refusal::InDeal.into()));
        assert!(market.audit(&market.books)[0].starts_with("trade-0 had the outcome Ok"));
    }
}
