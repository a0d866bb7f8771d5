//! For how long a session may change other objects as if its avatar were still its own.
//!
//! Only the avatar's region knows of a newer login, and a server can't tell a region that has stopped
//! from one that runs beyond a split. So silence vouches for nothing.
//!
//! All its moments are by the steady clock, since an overload must not lengthen it. A touch covers all that came before it
//! was sent, so a session gets on even while each answer takes longer than a lease lasts.

use std::time::Duration;

use meridian_world::{Moment, timing};

/// It counts from when the region was asked, since the answer may have been held up for any time.
pub(crate) const LENGTH: Duration = Duration::from_secs(2);
const _: () = assert!(
    timing::MAX_TOUCH_INTERVAL.as_millis() + 2 * timing::TICK.as_millis() < LENGTH.as_millis()
);

pub(crate) struct Lease {
    ends: Moment,
    /// The session has had another connection, and no touch has vouched for it on this one. Until
    /// then the answer to a change shows nothing, since it may be remembered from before a takeover.
    is_resumed: bool,
    /// One unanswered change to the avatar, and when it was sent.
    change: Option<(u64, Moment)>,
    /// When the unanswered touch was sent.
    touch: Option<Moment>,
}

impl Lease {
    /// That of a session that nobody can have superseded before `now`.
    pub fn new(now: Moment) -> Self {
        Self { ends: now + LENGTH, is_resumed: false, change: None, touch: None }
    }

    /// That of a session whose last connection vouches for it until it `ends`.
    pub fn resumed(ends: Moment) -> Self {
        Self { ends, is_resumed: true, change: None, touch: None }
    }

    /// It covers the changes that came before this.
    pub fn ends(&self) -> Moment {
        self.ends
    }

    pub fn is_resumed(&self) -> bool {
        self.is_resumed
    }

    pub fn is_touch_awaited(&self) -> bool {
        self.touch.is_some()
    }

    /// Whether a session that is changing other objects can't wait for its next regular touch.
    pub fn needs_touch(&self, now: Moment) -> bool {
        self.touch.is_none() && now + timing::TICK >= self.ends
    }

    /// Nobody had superseded the session `then`.
    pub fn renew(&mut self, then: Moment) {
        self.ends = self.ends.max(then + LENGTH);
    }

    pub fn note_change(&mut self, now: Moment, sequence: u64) {
        if !self.is_resumed {
            self.change.get_or_insert((sequence, now));
        }
    }

    pub fn note_answer(&mut self, sequence: u64, is_accepted: bool) {
        if let Some((_, sent)) = self.change.take_if(|it| it.0 <= sequence).filter(|_| is_accepted)
        {
            self.renew(sent);
        }
    }

    pub fn note_touch_sent(&mut self, now: Moment) {
        self.touch.get_or_insert(now);
    }

    /// A touch has been answered or given up, and `vouches` that the session has no successor, or doesn't.
    pub fn note_touch(&mut self, vouches: bool) {
        if let Some(sent) = self.touch.take().filter(|_| vouches) {
            self.is_resumed = false;
            self.renew(sent);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ASKED: Moment = Moment(10_000_000);

    #[test]
    fn it_counts_from_the_oldest_question_that_is_answered() {
        let mut lease = Lease::new(Moment(0));
        lease.note_change(ASKED, 1);
        lease.note_change(ASKED + LENGTH * 5, 2);
        lease.note_answer(1, true);
        assert_eq!(lease.ends(), ASKED + LENGTH);
    }

    #[test]
    fn only_a_touch_vouches_for_a_resumed_session() {
        let mut lease = Lease::resumed(Moment(0));
        lease.note_change(ASKED, 1);
        lease.note_touch_sent(ASKED);
        lease.note_answer(1, true);
        assert_eq!(lease.ends(), Moment(0));
        lease.note_touch(true);
        assert_eq!(lease.ends(), ASKED + LENGTH);
    }
}
