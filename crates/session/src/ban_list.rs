//! A server's copy of the world's bans.
//!
//! It asks the first of [the regions that keep them](Ban::keepers) for news once a second. So a Hello is judged with no
//! lookup, and a lost message or a failover only delays a ban. A ban is acknowledged once all the keepers have it,
//! so while the first is slow to answer, the others are asked too.

use std::{mem, time::Duration};

use meridian_region::{Answer, BanPage};
use meridian_world::{Account, Ban, HashMap, HashSet, Land, Moment, RegionId, Stamp, TimeOfDay};

use crate::query::Query;

/// This leaves a second, of the two in which a ban must have ended every session.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The first keeper gets this much of that second, and the others the rest.
const PATIENCE: Duration = Duration::from_millis(250);
/// The keepers may have been recovered by force meanwhile, so a copy that is older than this is fetched afresh.
const MAX_AGE: Duration = Duration::from_secs(meridian_region::RETRY_LIMIT.as_secs() / 2);
/// It is fetched afresh this often in any case, which drops whatever the keepers no longer have.
const REFRESH_INTERVAL: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub(crate) struct BanList {
    /// Each with its stamp. Lifted and expired ones stay, since a keeper may be behind, and the time of day wrong.
    bans: HashMap<Account, (Stamp, Ban)>,
    /// One for each keeper.
    readers: [Reader; 3],
    /// The first keeper has told of all bans up to this stamp.
    told_until: Stamp,
    /// The bans that only the others have told of.
    hearsay: HashSet<Account>,
    /// Since when the first keeper has owed an answer.
    owed_since: Option<Moment>,
    /// When it last had all that a keeper knew.
    heard_at: Option<Moment>,
    /// When to read the first keeper afresh.
    refresh_at: Moment,
}

#[derive(Default)]
struct Reader {
    /// How far it has read, unless it is to begin afresh.
    cursor: Option<Stamp>,
    poll: Poll,
    /// The bans that are dropped at the last page, unless a page has them.
    unconfirmed: HashSet<Account>,
}

#[derive(Clone, Copy)]
enum Poll {
    Resting { until: Moment },
    Awaited { since: Moment },
    BetweenPages,
}

impl Default for Poll {
    fn default() -> Self {
        Self::Resting { until: Moment(0) }
    }
}

impl BanList {
    /// The ban that keeps `account` out at this time of day.
    #[inline]
    pub fn find(&self, account: &Account, now: TimeOfDay) -> Option<&Ban> {
        self.bans.get(account).map(|(_, ban)| ban).filter(|ban| ban.holds_at(now))
    }

    /// Whether it has been fetched whole since the server started.
    pub fn is_ready(&self) -> bool {
        self.heard_at.is_some()
    }

    /// The next thing to ask, if any: of which region, and under which number.
    pub fn poll(
        &mut self,
        now: Moment,
        land: &Land,
        has_owner: impl Fn(RegionId) -> bool,
    ) -> Option<(RegionId, (u64, Query))> {
        let is_due = |number: usize| match self.readers[number].poll {
            Poll::Resting { until } => now >= until,
            Poll::Awaited { .. } => false,
            Poll::BetweenPages => true,
        };
        self.owed_since = self.owed_since.or(is_due(0).then_some(now));
        if !has_owner(Ban::FIRST_KEEPER) {
            // It may come back by a forced recovery, with other bans.
            self.refresh_at = now;
        }
        let needs_others = !has_owner(Ban::FIRST_KEEPER)
            || self.owed_since.is_some_and(|then| now - then > PATIENCE);
        let is_needed = |number, keeper| number == 0 || needs_others && keeper != Ban::FIRST_KEEPER;
        let mut keepers = Ban::keepers(land).into_iter().enumerate();
        let (number, keeper) = keepers.find(|&(number, keeper)| {
            is_needed(number, keeper) && is_due(number) && has_owner(keeper)
        })?;
        if let Poll::Resting { .. } = self.readers[number].poll {
            self.begin_round(now, number);
        }
        let reader = &mut self.readers[number];
        reader.poll = Poll::Awaited { since: now };
        Some((keeper, (number as u64, Query::ReadBans(reader.cursor.unwrap_or_default()))))
    }

    fn begin_round(&mut self, now: Moment, number: usize) {
        let (reader, is_first) = (&mut self.readers[number], number == 0);
        let is_too_old = self.heard_at.is_some_and(|then| now - then > MAX_AGE);
        let is_refresh_due = reader.cursor.is_none() || now >= self.refresh_at;
        if is_too_old || is_first && is_refresh_due {
            (reader.cursor, reader.unconfirmed) = (None, self.bans.keys().cloned().collect());
            self.refresh_at = if is_first { now + REFRESH_INTERVAL } else { now };
            self.hearsay.clear();
        } else if is_first {
            reader.unconfirmed = mem::take(&mut self.hearsay);
        } else {
            // A forced recovery may have emptied a later keeper, and no scan would show that. So its silence lifts no ban.
            reader.cursor = reader.cursor.max(Some(self.told_until));
        }
    }

    /// Takes the answer to the poll with this `number`, which is `None` if its keeper has stopped.
    pub fn handle_answer(&mut self, number: u64, answer: Option<Answer>) {
        let (reader, is_first) = (&mut self.readers[number as usize], number == 0);
        let Poll::Awaited { since } = reader.poll else { return };
        let rest = Poll::Resting { until: since + POLL_INTERVAL };
        let Some(Answer::Bans(page)) = answer else {
            *reader = Reader { poll: rest, ..Reader::default() };
            return;
        };
        let BanPage { bans, cursor, is_last } = *page;
        (reader.cursor, reader.poll) =
            (Some(cursor), if is_last { rest } else { Poll::BetweenPages });
        for (stamp, ban) in bans {
            let held = self.bans.get(&ban.account).map(|(stamp, _)| *stamp);
            let known = held.max((!is_first).then_some(self.told_until));
            let is_news = reader.unconfirmed.remove(&ban.account) || Some(stamp) > known;
            if is_first {
                self.hearsay.remove(&ban.account);
            } else if is_news {
                self.hearsay.insert(ban.account.clone());
            }
            if is_news {
                self.bans.insert(ban.account.clone(), (stamp, ban));
            }
        }
        if !is_last {
            return;
        }
        for account in mem::take(&mut reader.unconfirmed) {
            self.bans.remove(&account);
        }
        self.heard_at = self.heard_at.max(Some(since));
        if is_first {
            (self.told_until, self.owed_since) = (cursor, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LAND: Land = Land { columns: 5, rows: 1, region_side_mm: 100_000 };

    /// Polls at this second, while the regions from `first_running` on have owners. Returns the keeper and the cursor.
    fn ask(list: &mut BanList, second: u64, first_running: u32) -> Option<(u32, u64)> {
        match list.poll(Moment(second * 1_000_000), &LAND, |it| it.0 >= first_running)? {
            (keeper, (_, Query::ReadBans(cursor))) => Some((keeper.0, cursor.0)),
            other => panic!("{other:?} reads no bans"),
        }
    }

    fn tell(
        list: &mut BanList,
        keeper: u64,
        accounts: &[&str],
        (stamp, until_s): (u64, u64),
        is_last: bool,
    ) {
        let ban = |&name: &&str| {
            (Stamp(stamp), Ban { account: name.into(), until_s, reason: String::new() })
        };
        let page =
            BanPage { bans: accounts.iter().map(ban).collect(), cursor: Stamp(stamp), is_last };
        list.handle_answer(keeper / 2, Some(Answer::Bans(Box::new(page))));
    }

    fn answer(list: &mut BanList, keeper: u64, accounts: &[&str], is_last: bool) {
        tell(list, keeper, accounts, (7, u64::MAX), is_last);
    }

    fn banned(list: &BanList) -> [bool; 2] {
        ["ada", "bob"].map(|it| list.find(&it.into(), TimeOfDay(0)).is_some())
    }

    fn with_both_banned() -> BanList {
        let mut list = BanList::default();
        assert_eq!(ask(&mut list, 0, 0), Some((0, 0)));
        answer(&mut list, 0, &["ada", "bob"], true);
        list
    }

    #[test]
    fn bans_hold_through_an_outage_and_are_fetched_afresh_after_a_long_one() {
        let list = &mut with_both_banned();
        assert_eq!(ask(list, 1, 0), Some((0, 7)));
        list.handle_answer(0, None);
        assert_eq!((ask(list, 900, 5), banned(list)), (None, [true, true]));
        assert_eq!(ask(list, 901, 1), Some((2, 0)));
        answer(list, 2, &[], false);
        assert_eq!((ask(list, 901, 1), banned(list)), (Some((2, 7)), [true, true]));
        answer(list, 2, &["bob"], true);
        assert_eq!(banned(list), [false, true]);
    }

    #[test]
    fn the_next_keeper_stands_in_for_one_that_has_stopped_until_that_is_back() {
        let list = &mut with_both_banned();
        assert_eq!(ask(list, 6, 3), Some((4, 7)));
        answer(list, 4, &["bob"], true);
        assert_eq!((ask(list, 7, 0), banned(list)), (Some((0, 0)), [true, true]));
        answer(list, 0, &["bob"], true);
        assert_eq!(banned(list), [false, true]);
    }

    #[test]
    fn the_others_are_asked_while_the_first_is_silent_and_its_late_answer_undoes_nothing() {
        let list = &mut with_both_banned();
        assert_eq!(
            [ask(list, 1, 0), ask(list, 1, 0), ask(list, 2, 0)],
            [Some((0, 7)), None, Some((2, 7))]
        );
        tell(list, 2, &["ada"], (9, u64::MAX), true);
        tell(list, 0, &["ada", "bob"], (8, 0), true);
        assert_eq!(banned(list), [true, false]);
    }

    #[test]
    fn bans_that_the_keepers_have_forgotten_leave_memory_within_a_day() {
        let list = &mut with_both_banned();
        for second in (60..=REFRESH_INTERVAL.as_secs() + 60).step_by(60) {
            ask(list, second, 0);
            answer(list, 0, &[], true);
        }
        assert!(list.bans.is_empty());
    }

    #[test]
    fn a_new_list_is_not_ready_until_some_keeper_has_told_all() {
        let list = &mut BanList::default();
        assert_eq!([ask(list, 0, 5), ask(list, 0, 0)], [None, Some((0, 0))]);
        list.handle_answer(0, None);
        for (cursor, is_last) in [(0, false), (7, true)] {
            assert_eq!((list.is_ready(), ask(list, 5, 1)), (false, Some((2, cursor))));
            answer(list, 2, &["ada"], is_last);
        }
        assert!(list.is_ready());
    }
}
