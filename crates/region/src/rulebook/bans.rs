//! The world's bans, in the order of their commits, so that each server can fetch just the news.

use std::collections::BTreeMap;

use meridian_world::{Account, Ban, Stamp, TimeOfDay};
use serde::{Deserialize, Serialize};

use super::Rank;

/// Under 1.5 MB, however long their names and reasons.
const PAGE_BANS: usize = 1024;

/// By the stamp of the commit, which is raised where one entry has several.
type Rulings = BTreeMap<Stamp, (Rank, Ban)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Rulings")]
pub(super) struct Bans {
    rulings: Rulings,
    #[serde(skip)]
    positions: BTreeMap<Account, Stamp>,
}

/// Some bans that have been set or lifted, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BanPage {
    /// Each takes the place of any earlier one for its account.
    pub bans: Vec<Ban>,
    /// Where the next page begins.
    pub cursor: Stamp,
    /// Whether there is no more news for now.
    pub is_last: bool,
}

impl Bans {
    pub fn rank_of(&self, account: &Account) -> Option<Rank> {
        self.positions.get(account).map(|position| self.rulings[position].0)
    }

    pub fn set(&mut self, ban: &Ban, rank: Rank, now: Stamp) {
        let position = self.rulings.last_key_value().map_or(now, |(last, _)| last.next().max(now));
        if let Some(earlier) = self.positions.insert(ban.account.clone(), position) {
            self.rulings.remove(&earlier);
        }
        self.rulings.insert(position, (rank, ban.clone()));
    }

    pub fn after(&self, cursor: Stamp) -> BanPage {
        let mut news = self.rulings.range(cursor.next()..);
        let page = Vec::from_iter(news.by_ref().take(PAGE_BANS));
        BanPage {
            cursor: page.last().map_or(cursor, |(position, _)| **position),
            bans: page.into_iter().map(|(_, (_, ban))| ban.clone()).collect(),
            is_last: news.next().is_none(),
        }
    }

    pub fn in_force(&self, now: Stamp) -> impl Iterator<Item = Ban> {
        self.rulings
            .values()
            .map(|(_, ban)| ban)
            .filter(move |ban| ban.holds_at(TimeOfDay(now.0)))
            .cloned()
    }

    /// Forgets those that were both committed and over before `horizon`, and returns how many.
    pub fn collect(&mut self, horizon: Stamp) -> usize {
        let is_over = |_: &Stamp, (rank, ban): &mut (Rank, Ban)| {
            rank.0 < horizon && !ban.holds_at(TimeOfDay(horizon.0))
        };
        let over = self.rulings.extract_if(..horizon, is_over);
        over.filter_map(|(_, (_, ban))| self.positions.remove(&ban.account)).count()
    }
}

impl From<Rulings> for Bans {
    fn from(rulings: Rulings) -> Self {
        let positions = rulings.iter().map(|(&at, (_, ban))| (ban.account.clone(), at)).collect();
        Self { rulings, positions }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WriterId;

    fn set(bans: &mut Bans, account: usize, until_s: u64) -> Ban {
        let account = account.to_string().as_str().into();
        let ban = Ban { account, until_s, reason: String::new() };
        bans.set(&ban, (Stamp(1), WriterId(2)), Stamp(1));
        ban
    }

    #[test]
    fn a_ban_can_be_lifted_after_a_snapshot() {
        let mut bans = Bans::default();
        set(&mut bans, 7, u64::MAX);
        let mut bans: Bans = postcard::from_bytes(&postcard::to_stdvec(&bans).unwrap()).unwrap();
        let lifted = set(&mut bans, 7, 0);
        assert_eq!(bans.after(Stamp(0)).bans, [lifted]);
    }

    #[test]
    fn only_the_page_that_ends_the_list_is_the_last() {
        let mut bans = Bans::default();
        let all = Vec::from_iter((0..=PAGE_BANS).map(|account| set(&mut bans, account, u64::MAX)));
        let first = bans.after(Stamp(0));
        let second = bans.after(first.cursor);
        assert_eq!((first.is_last, second.is_last), (false, true));
        assert_eq!([first.bans, second.bans].concat(), all);
    }
}
