//! The world's bans, in the order of their commits, so that each server can fetch just the news.

use std::collections::BTreeMap;

use meridian_world::{Account, Ban, Stamp, TimeOfDay};
use serde::{Deserialize, Serialize};

use super::Rank;
use crate::COLLECTION_INTERVAL;

/// Under 1.5 MB, however long their names and reasons.
const PAGE_BANS: usize = 1024;
/// A ban is lifted only once it has been over at every reading of a week, so clocks that are wrong
/// for less than that lose none.
const READINGS_A_PERIOD: u64 = 7 * 24 * 3600 / COLLECTION_INTERVAL.as_secs();

/// By the stamp of the commit, which is raised where one entry has several.
type Rulings = BTreeMap<Stamp, (Rank, Ban)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored")]
pub(super) struct Bans {
    rulings: Rulings,
    period: Option<Period>,
    #[serde(skip)]
    positions: BTreeMap<Account, Stamp>,
}

#[derive(Deserialize)]
struct Stored {
    rulings: Rulings,
    period: Option<Period>,
}

/// A run of readings of the time of day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Period {
    /// The position of the newest ban when it began.
    newest: Stamp,
    readings: u64,
    earliest: TimeOfDay,
}

/// Some bans that have been set or lifted, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BanPage {
    /// Each takes the place of any for its account that has a lower stamp.
    pub bans: Vec<(Stamp, Ban)>,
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
            bans: page.into_iter().map(|(_, (rank, ban))| (rank.0, ban.clone())).collect(),
            is_last: news.next().is_none(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.rulings.is_empty()
    }

    pub fn all(&self) -> impl Iterator<Item = (Stamp, Ban)> {
        self.rulings.values().map(|(rank, ban)| (rank.0, ban.clone()))
    }

    pub fn unlifted(&self) -> impl Iterator<Item = Ban> {
        self.rulings.values().map(|(_, ban)| ban).filter(|ban| ban.until_s > 0).cloned()
    }

    /// Counts one reading of the time of day. If that ends a week, returns a stamp above the bans that it began with,
    /// and its earliest reading.
    pub fn age(&mut self, now: TimeOfDay) -> Option<(Stamp, TimeOfDay)> {
        let newest = self.newest();
        let period = self.period.get_or_insert(Period { newest, readings: 0, earliest: now });
        (period.readings, period.earliest) = (period.readings + 1, period.earliest.min(now));
        let ended = self.period.take_if(|it| it.readings > READINGS_A_PERIOD)?;
        Some((ended.newest.next(), ended.earliest))
    }

    /// Keeps only the account and the rank of those that were committed `before` that stamp and are over at that `time`.
    pub fn lift_ended(&mut self, before: Stamp, time: TimeOfDay) {
        let earlier = self.rulings.range_mut(..before).map(|(_, (_, ban))| ban);
        for ban in earlier.filter(|it| !it.holds_at(time)) {
            (ban.until_s, ban.reason) = (0, String::new());
        }
    }

    /// The highest position.
    pub fn newest(&self) -> Stamp {
        self.rulings.last_key_value().map_or(Stamp(0), |(position, _)| *position)
    }
}

impl From<Stored> for Bans {
    fn from(Stored { rulings, period }: Stored) -> Self {
        let positions = rulings.iter().map(|(&at, (_, ban))| (ban.account.clone(), at)).collect();
        Self { rulings, period, positions }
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
        assert_eq!(bans.after(Stamp(0)).bans, [(Stamp(1), lifted)]);
    }

    #[test]
    fn a_ban_is_lifted_only_once_it_has_been_over_for_a_whole_week() {
        let (mut bans, second) = (Bans::default(), |s: u64| TimeOfDay(s * 1_000_000));
        let both = [set(&mut bans, 1, 100), set(&mut bans, 2, 300)];
        for (first_reading, kept) in [(50, &both[..]), (200, &both[1..])] {
            bans.age(second(first_reading));
            for _ in 0..READINGS_A_PERIOD {
                if let Some((before, time)) = bans.age(second(1 << 30)) {
                    bans.lift_ended(before, time);
                }
            }
            assert_eq!(Vec::from_iter(bans.unlifted()), kept);
        }
    }

    #[test]
    fn only_the_page_that_ends_the_list_is_the_last() {
        let mut bans = Bans::default();
        let all = Vec::from_iter((0..=PAGE_BANS).map(|account| set(&mut bans, account, u64::MAX)));
        let first = bans.after(Stamp(0));
        let second = bans.after(first.cursor);
        assert_eq!((first.is_last, second.is_last), (false, true));
        assert!([first.bans, second.bans].concat().into_iter().map(|(_, ban)| ban).eq(all));
    }
}
