//! A server's copy of the world's bans.
//!
//! It asks the region that keeps them for news once a second. So a Hello is judged with no lookup, and a lost message or a
//! failover only delays a ban. While that region is stopped, the copy stays as it is.

use std::time::Duration;

use meridian_region::{Answer, BanPage, Operation};
use meridian_world::{Account, Ban, HashMap, Moment, Stamp};

/// This leaves a second for a failover, of the two in which a ban must have ended every session.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The region forgets a lifted ban after the retry limit. So a copy that is older than this is fetched afresh.
const MAX_AGE: Duration = Duration::from_secs(meridian_region::RETRY_LIMIT.as_secs() / 2);

#[derive(Default)]
pub(crate) struct BanList {
    bans: HashMap<Account, Ban>,
    cursor: Stamp,
    poll: Poll,
    heard_at: Moment,
    is_ready: bool,
}

#[derive(Default)]
enum Poll {
    #[default]
    Due,
    Awaited {
        since: Moment,
    },
    Resting {
        until: Moment,
    },
}

impl BanList {
    /// The ban that keeps `account` out at this time of day.
    #[inline]
    pub fn find(&self, account: &Account, wall_clock: Stamp) -> Option<&Ban> {
        self.bans.get(account).filter(|ban| ban.holds_at(wall_clock))
    }

    /// Whether it has been fetched whole since the server started, or else its region was found to be stopped.
    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    /// What to ask of [`Ban::KEEPER`] now, if anything.
    pub fn poll(&mut self, now: Moment) -> Option<Operation> {
        match self.poll {
            Poll::Resting { until } if now < until => return None,
            Poll::Awaited { .. } => return None,
            Poll::Due | Poll::Resting { .. } => self.poll = Poll::Awaited { since: now },
        }
        let is_too_old = now - self.heard_at > MAX_AGE;
        Some(Operation::ReadBans(if is_too_old { Stamp(0) } else { self.cursor }))
    }

    /// Takes the answer to a read from the cursor that was `asked`.
    pub fn handle_answer(&mut self, asked: Stamp, answer: Option<Answer>) {
        let Poll::Awaited { since } = self.poll else { return };
        self.poll = Poll::Resting { until: since + POLL_INTERVAL };
        self.is_ready |= !matches!(&answer, Some(Answer::Bans(page)) if !page.is_last);
        let Some(Answer::Bans(page)) = answer else { return };
        let BanPage { bans, cursor, is_last } = *page;
        if asked == Stamp(0) {
            self.bans.clear();
        }
        for ban in bans {
            // A cursor is the stamp of a commit, so this goes by no clock of this server's.
            match ban.holds_at(cursor) {
                true => self.bans.insert(ban.account.clone(), ban),
                false => self.bans.remove(&ban.account),
            };
        }
        (self.cursor, self.heard_at) = (cursor, since);
        if !is_last {
            self.poll = Poll::Due;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Polls at this second, and is answered with bans of these accounts. Returns the cursor that it asked from.
    fn hear(list: &mut BanList, second: u64, accounts: Option<&[&str]>) -> Stamp {
        let Some(Operation::ReadBans(asked)) = list.poll(Moment(second * 1_000_000)) else {
            panic!("a poll is due");
        };
        let ban =
            |&name: &&str| Ban { account: name.into(), until_s: u64::MAX, reason: String::new() };
        let page = |all: &[&str]| BanPage {
            bans: all.iter().map(ban).collect(),
            cursor: Stamp(7),
            is_last: true,
        };
        list.handle_answer(asked, accounts.map(|all| Answer::Bans(Box::new(page(all)))));
        asked
    }

    #[test]
    fn bans_hold_through_an_outage_and_are_fetched_afresh_after_a_long_one() {
        let is_banned =
            |list: &BanList| ["ada", "bob"].map(|it| list.find(&it.into(), Stamp(0)).is_some());
        let mut list = BanList::default();
        assert_eq!(hear(&mut list, 0, Some(&["ada", "bob"])), Stamp(0));
        assert_eq!([hear(&mut list, 1, None), hear(&mut list, 900, None)], [Stamp(7), Stamp(0)]);
        assert_eq!(is_banned(&list), [true, true]);
        assert_eq!(hear(&mut list, 901, Some(&["bob"])), Stamp(0));
        assert_eq!(is_banned(&list), [false, true]);
    }
}
