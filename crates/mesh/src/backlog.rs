//! Whether a link delivers what it is given in good time.
//!
//! A link that is too narrow for its traffic is never silent: it delivers ever older envelopes. So a sender whose
//! envelopes go long unanswered sends express copies past them, and each copy names its envelope. The time between
//! the two is that envelope's wait on the link. No pause at either end, and no distance, adds to that.
//!
//! A link with a long wait is *full*. Both ends then go round it for a while, if a third server can carry their traffic.

use std::{collections::VecDeque, time::Duration};

use meridian_world::{Moment, timing};
use serde::{Deserialize, Serialize};

/// A burst that a link gets through in less time is better left on it.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// For so long, the link counts against the servers at its ends. In that time, its traffic fills any other that is as narrow.
const FULL_FOR: Duration = timing::RECOVERY;
/// Express copies go on for so long after an envelope was last overdue.
const EXPRESS_FOR: Duration = Duration::from_secs(3);

/// What one end makes of all that comes to it on a direct link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Reception {
    #[default]
    Good,
    Nothing,
    Full,
    /// It was lately full, and would likely be so again if it were given its traffic back.
    Resting,
}

/// All its moments are by the mesh's own clock.
#[derive(Default)]
pub(crate) struct Backlog {
    /// The number of an envelope that has asked for an answer and has had none, and when it left.
    timed: Option<(u64, Moment)>,
    express_until: Moment,
    /// Some envelopes that have yet to come, each with when its express copy did.
    awaited: VecDeque<(u64, Moment)>,
    full_at: Option<Moment>,
    rest: Duration,
}

impl Backlog {
    pub fn note_question(&mut self, now: Moment, number: u64) {
        self.timed.get_or_insert((number, now));
    }

    /// The peer says that this is the highest number that it has `received`.
    pub fn note_answer(&mut self, now: Moment, received: u64) {
        if self.timed.is_some_and(|(_, then)| now - then > timing::LINK_SILENCE) {
            self.express_until = now + EXPRESS_FOR;
        }
        self.timed.take_if(|(number, _)| *number <= received);
    }

    pub fn wants_express(&self, now: Moment) -> bool {
        now < self.express_until
    }

    /// An express copy has come before its envelope.
    pub fn note_copy(&mut self, now: Moment, number: u64) {
        if self.awaited.back().is_none_or(|(_, then)| now - *then >= timing::HEARTBEAT) {
            self.awaited.push_back((number, now));
        }
    }

    pub fn note_envelope(&mut self, number: u64) {
        self.awaited.retain(|(awaited, _)| *awaited > number);
    }

    /// The waits so far were not for want of room on the link.
    pub fn excuse(&mut self) {
        self.timed = None;
        self.awaited.clear();
    }

    /// Call it at every tick. A link that `is_stuck` has been cut, and may be as wide as any once it is back.
    pub fn review(&mut self, now: Moment, is_stuck: bool) {
        if self.awaited.pop_front_if(|(_, then)| now - *then > LONGEST_WAIT).is_none() || is_stuck {
            return;
        }
        self.rest = match self.full_at.replace(now).map(|then| now - then) {
            Some(since) if since < self.rest => self.rest,
            Some(since) if since < 2 * self.rest => {
                timing::LONGEST_REST_WHEN_SLOW.min(2 * self.rest)
            }
            _ => timing::FIRST_REST_WHEN_SLOW,
        };
    }

    pub fn reception(&self, now: Moment) -> Reception {
        match self.full_at.map(|then| now - then) {
            Some(since) if since < FULL_FOR => Reception::Full,
            Some(since) if since < self.rest => Reception::Resting,
            _ => Reception::Good,
        }
    }
}
