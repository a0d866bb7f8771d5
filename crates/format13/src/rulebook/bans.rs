//! The world's bans, in the order of their commits, so that each server can fetch just the news.

use std::collections::BTreeMap;

use meridian_world::{Account, Ban, Stamp, TimeOfDay};
use serde::{Deserialize, Serialize};

use super::Rank;
use crate::COLLECTION_INTERVAL;

/// A ban is lifted only once it has been over at every reading of a week, so clocks that are wrong
/// for less than that lose none.
const READINGS_A_PERIOD: u64 = 7 * 24 * 3600 / COLLECTION_INTERVAL.as_secs();

/// By the stamp of the commit, which is raised where one entry has several.
type Rulings = BTreeMap<Stamp, (Rank, Ban)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored")]
pub struct Bans {
    pub rulings: Rulings,
    pub period: Option<Period>,
    #[serde(skip)]
    pub positions: BTreeMap<Account, Stamp>,
}

#[derive(Deserialize)]
struct Stored {
    rulings: Rulings,
    period: Option<Period>,
}

/// A run of readings of the time of day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    /// The position of the newest ban when it began.
    pub newest: Stamp,
    pub readings: u64,
    pub earliest: TimeOfDay,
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

    /// Counts one reading of the time of day. If that ends a week, returns a stamp above the bans that it began with,
    /// and its earliest reading.
    pub(crate) fn age(&mut self, now: TimeOfDay) -> Option<(Stamp, TimeOfDay)> {
        let newest = self.newest();
        let period = self.period.get_or_insert(Period { newest, readings: 0, earliest: now });
        (period.readings, period.earliest) = (period.readings + 1, period.earliest.min(now));
        let ended = self.period.take_if(|it| it.readings > READINGS_A_PERIOD)?;
        Some((ended.newest.next(), ended.earliest))
    }

    /// Keeps only the account and the rank of those that were committed `before` that stamp and are over at that `time`.
    pub(crate) fn lift_ended(&mut self, before: Stamp, time: TimeOfDay) {
        let earlier = self.rulings.range_mut(..before).map(|(_, (_, ban))| ban);
        for ban in earlier.filter(|it| !it.holds_at(time)) {
            (ban.until_s, ban.reason) = (0, String::new());
        }
    }

    /// The highest position.
    pub(crate) fn newest(&self) -> Stamp {
        self.rulings.last_key_value().map_or(Stamp(0), |(position, _)| *position)
    }
}

impl From<Stored> for Bans {
    fn from(Stored { rulings, period }: Stored) -> Self {
        let positions = rulings.iter().map(|(&at, (_, ban))| (ban.account.clone(), at)).collect();
        Self { rulings, period, positions }
    }
}
