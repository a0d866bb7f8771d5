//! A server's copy of the world's bans.
//!
//! It asks one of [the regions that keep them](Ban::keepers) for news once a second. So a Hello is judged with no
//! lookup, and a lost message or a failover only delays a ban. A ban is acknowledged once all the keepers have it,
//! so if one stops, the next will do.

use std::time::Duration;

use meridian_region::{Answer, BanPage, Operation};
use meridian_world::{Account, Ban, HashMap, HashSet, Land, Moment, RegionId, Stamp, TimeOfDay};

/// This leaves a second for a failover, of the two in which a ban must have ended every session.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A keeper forgets a lifted ban after the retry limit. So a copy that is older than this is fetched afresh.
const MAX_AGE: Duration = Duration::from_secs(meridian_region::RETRY_LIMIT.as_secs() / 2);

#[derive(Default)]
pub(crate) struct BanList {
    bans: HashMap<Account, Ban>,
    /// Those that a fresh fetch has yet to confirm. They hold until its last page.
    unconfirmed: HashSet<Account>,
    /// The keeper that it follows until that one stops, and how far it has read.
    source: Option<(RegionId, Stamp)>,
    poll: Poll,
    /// When it last had all that a keeper knew.
    heard_at: Option<Moment>,
}

#[derive(Default)]
enum Poll {
    #[default]
    Due,
    Awaited {
        since: Moment,
        keeper: RegionId,
    },
    Resting {
        until: Moment,
    },
}

impl BanList {
    /// The ban that keeps `account` out at this time of day.
    #[inline]
    pub fn find(&self, account: &Account, wall_clock: TimeOfDay) -> Option<&Ban> {
        self.bans.get(account).filter(|ban| ban.holds_at(wall_clock))
    }

    /// Whether it has been fetched whole since the server started.
    pub fn is_ready(&self) -> bool {
        self.heard_at.is_some()
    }

    /// What to ask now, if anything, and of which region.
    pub fn poll(
        &mut self,
        now: Moment,
        land: &Land,
        has_owner: impl Fn(RegionId) -> bool,
    ) -> Option<(RegionId, Operation)> {
        let is_too_old = self.heard_at.is_some_and(|then| now - then > MAX_AGE);
        match self.poll {
            Poll::Resting { until } if now < until => return None,
            Poll::Awaited { .. } => return None,
            Poll::Resting { .. } if is_too_old => self.source = None,
            Poll::Due | Poll::Resting { .. } => {}
        }
        let cursor_in = |keeper| self.source.filter(|it| it.0 == keeper).map(|(_, cursor)| cursor);
        let mut keepers = Ban::keepers(land).into_iter();
        let keeper = keepers.find(|&it| cursor_in(it).is_some() || has_owner(it))?;
        let cursor = cursor_in(keeper);
        // A forced recovery may have emptied a later keeper, and no scan would show that. So its silence lifts no ban.
        if cursor.is_none() && (keeper == Ban::FIRST_KEEPER || is_too_old) {
            self.unconfirmed = self.bans.keys().cloned().collect();
        }
        self.poll = Poll::Awaited { since: now, keeper };
        Some((keeper, Operation::ReadBans(cursor.unwrap_or_default())))
    }

    /// Takes the answer to the last poll, which is `None` if its keeper has stopped.
    pub fn handle_answer(&mut self, answer: Option<Answer>) {
        let Poll::Awaited { since, keeper } = self.poll else { return };
        self.poll = Poll::Resting { until: since + POLL_INTERVAL };
        let Some(Answer::Bans(page)) = answer else {
            (self.source, self.unconfirmed) = (None, HashSet::default());
            return;
        };
        let BanPage { bans, cursor, is_last } = *page;
        self.source = Some((keeper, cursor));
        for ban in bans {
            self.unconfirmed.remove(&ban.account);
            // A cursor is the stamp of a commit, so this goes by no clock of this server's.
            match ban.holds_at(TimeOfDay(cursor.0)) {
                true => self.bans.insert(ban.account.clone(), ban),
                false => self.bans.remove(&ban.account),
            };
        }
        if is_last {
            for account in std::mem::take(&mut self.unconfirmed) {
                self.bans.remove(&account);
            }
            self.heard_at = Some(since);
        } else {
            self.poll = Poll::Due;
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
            (keeper, Operation::ReadBans(cursor)) => Some((keeper.0, cursor.0)),
            other => panic!("{other:?} reads no bans"),
        }
    }

    fn answer(list: &mut BanList, accounts: &[&str], is_last: bool) {
        let ban =
            |&name: &&str| Ban { account: name.into(), until_s: u64::MAX, reason: String::new() };
        let page = BanPage { bans: accounts.iter().map(ban).collect(), cursor: Stamp(7), is_last };
        list.handle_answer(Some(Answer::Bans(Box::new(page))));
    }

    fn banned(list: &BanList) -> [bool; 2] {
        ["ada", "bob"].map(|it| list.find(&it.into(), TimeOfDay(0)).is_some())
    }

    fn with_both_banned() -> BanList {
        let mut list = BanList::default();
        assert_eq!(ask(&mut list, 0, 0), Some((0, 0)));
        answer(&mut list, &["ada", "bob"], true);
        list
    }

    #[test]
    fn bans_hold_through_an_outage_and_are_fetched_afresh_after_a_long_one() {
        let list = &mut with_both_banned();
        assert_eq!(ask(list, 1, 5), Some((0, 7)));
        list.handle_answer(None);
        assert_eq!((ask(list, 900, 5), banned(list)), (None, [true, true]));
        assert_eq!(ask(list, 901, 1), Some((2, 0)));
        answer(list, &[], false);
        assert_eq!((ask(list, 901, 1), banned(list)), (Some((2, 7)), [true, true]));
        answer(list, &["bob"], true);
        assert_eq!(banned(list), [false, true]);
    }

    #[test]
    fn the_next_keeper_stands_in_for_one_that_has_stopped_until_that_is_back() {
        let list = &mut with_both_banned();
        assert_eq!(ask(list, 1, 1), Some((0, 7)));
        list.handle_answer(None);
        assert_eq!(ask(list, 6, 3), Some((4, 0)));
        answer(list, &["bob"], true);
        assert_eq!((ask(list, 7, 0), banned(list)), (Some((0, 0)), [true, true]));
        answer(list, &["bob"], true);
        assert_eq!(banned(list), [false, true]);
    }

    #[test]
    fn a_new_list_is_not_ready_until_some_keeper_has_told_all() {
        let list = &mut BanList::default();
        assert_eq!([ask(list, 0, 5), ask(list, 0, 0)], [None, Some((0, 0))]);
        list.handle_answer(None);
        for (cursor, is_last) in [(0, false), (7, true)] {
            assert_eq!((list.is_ready(), ask(list, 5, 1)), (false, Some((2, cursor))));
            answer(list, &["ada"], is_last);
        }
        assert!(list.is_ready());
    }
}
