//! The world's bans, in the order of their commits, so that each server can fetch just the news.

use std::collections::BTreeMap;

use meridian_world::{Account, Ban, Stamp, TimeOfDay};
use serde::{Deserialize, Serialize};

use super::Rank;
use crate::{
    COLLECTION_INTERVAL,
    format::{Rules, since_12},
};

/// A ban is forgotten only once it has been over at every reading of a week, so clocks that are wrong
/// for less than that lose none.
const READINGS_A_PERIOD: u64 = 7 * 24 * 3600 / COLLECTION_INTERVAL.as_secs();

/// By the stamp of the commit, which is raised where one entry has several.
type Rulings = BTreeMap<Stamp, (Rank, Ban)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored")]
pub struct Bans {
    rulings: Rulings,
    #[serde(with = "since_12")]
    period: Option<Period>,
    #[serde(skip)]
    positions: BTreeMap<Account, Stamp>,
}

#[derive(Deserialize)]
struct Stored {
    rulings: Rulings,
    #[serde(with = "since_12")]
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

impl Bans {
    pub(crate) fn rank_of(&self, account: &Account) -> Option<Rank> {
        self.positions.get(account).map(|position| self.rulings[position].0)
    }

    pub(crate) fn set(&mut self, ban: &Ban, rank: Rank, now: Stamp) {
        let position = self.rulings.last_key_value().map_or(now, |(last, _)| last.next().max(now));
        if let Some(earlier) = self.positions.insert(ban.account.clone(), position) {
            self.rulings.remove(&earlier);
        }
        self.rulings.insert(position, (rank, ban.clone()));
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = (Stamp, Ban)> {
        self.rulings.values().map(|(rank, ban)| (rank.0, ban.clone()))
    }

    /// Forgets those that were lifted before `horizon`, and returns how many.
    pub(crate) fn collect(&mut self, horizon: Stamp, rules: Rules) -> usize {
        // Earlier formats took the stamp for the time of day.
        self.forget(horizon, TimeOfDay(if rules.are_since_12() { 0 } else { horizon.0 }))
    }

    /// Counts one reading of the time of day. Returns a stamp above all that this has had it forget.
    pub(crate) fn age(&mut self, now: TimeOfDay) -> Stamp {
        let newest = self.newest();
        let period = self.period.get_or_insert(Period { newest, readings: 0, earliest: now });
        (period.readings, period.earliest) = (period.readings + 1, period.earliest.min(now));
        let Some(ended) = self.period.take_if(|it| it.readings > READINGS_A_PERIOD) else {
            return Stamp(0);
        };
        self.forget(ended.newest.next(), ended.earliest);
        ended.newest.next()
    }

    /// The highest position.
    pub(crate) fn newest(&self) -> Stamp {
        self.rulings.last_key_value().map_or(Stamp(0), |(position, _)| *position)
    }

    /// Forgets those that were committed `before` that stamp and are over at that `time`, and returns how many.
    fn forget(&mut self, before: Stamp, time: TimeOfDay) -> usize {
        let is_over =
            |_: &Stamp, (rank, ban): &mut (Rank, Ban)| rank.0 < before && !ban.holds_at(time);
        let over = self.rulings.extract_if(..before, is_over);
        over.filter_map(|(_, (_, ban))| self.positions.remove(&ban.account)).count()
    }
}

impl From<Stored> for Bans {
    fn from(Stored { rulings, period }: Stored) -> Self {
        let positions = rulings.iter().map(|(&at, (_, ban))| (ban.account.clone(), at)).collect();
        Self { rulings, period, positions }
    }
}
