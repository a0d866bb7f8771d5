//! Keeps players' requests back for a moment, when a server that could not hear of bans is back in touch.
//!
//! Those requests have waited for the same regions as the news has. They must not overtake it, since a player may
//! have sent them long after it was banned. The wait is bounded, since the keepers of bans may stay stopped.

use std::time::Duration;

use meridian_world::{Moment, timing};

/// Bans are read each second, and have two to take hold. A failover fits in between.
const HARMLESS_GAP: Duration = Duration::from_millis(500);
/// When a cut heals, all regions are back within this time of the first.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// Each session has been reviewed by then.
const TIME_TO_CLOSE: Duration = timing::TICK.saturating_mul(2);

#[derive(Default)]
pub(crate) struct BanWait {
    /// A server admits no player until it has.
    has_read_bans: bool,
    /// When the last keeper was lost, if the bans have not been read since.
    lost_at: Option<Moment>,
    until: Moment,
}

impl BanWait {
    /// Notes whether any region has just come back, and whether any keeper runs.
    pub fn review(&mut self, now: Moment, has_comeback: bool, has_keeper: bool) {
        if self.may_have_missed_a_ban(now) {
            self.until = if has_comeback { now + LONGEST_WAIT } else { self.until };
        } else if has_keeper {
            self.lost_at = None;
        } else if self.has_read_bans {
            self.lost_at.get_or_insert(now);
        }
    }

    /// A keeper has told of all its bans.
    pub fn note_bans(&mut self, now: Moment) {
        let until = self.until.min(now + TIME_TO_CLOSE);
        *self = Self { has_read_bans: true, lost_at: None, until };
    }

    pub fn holds_players(&self, now: Moment) -> bool {
        now < self.until
    }

    /// Whether a player that leaves now may be banned, and nothing would stop what it leaves behind.
    pub fn doubts_players(&self, now: Moment) -> bool {
        self.holds_players(now) || self.may_have_missed_a_ban(now)
    }

    fn may_have_missed_a_ban(&self, now: Moment) -> bool {
        self.lost_at.is_some_and(|then| now - then > HARMLESS_GAP)
    }
}
