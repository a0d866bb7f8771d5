//! Telling a server that has failed from one that is still sending.

use std::time::Duration;

use meridian_world::{Moment, timing::CLIENT_SILENCE};

/// As long as the most overloaded cluster asks its clients to wait.
const LONGEST_WAIT_FOR_A_WELCOME: Duration = Duration::from_secs(12);

/// What a server said this long ago is out of date. A change that carried a timestamp from then would
/// have lost that much of its ten minutes for retries, or all of them.
pub(crate) const STALE_AFTER: Duration = Duration::from_secs(60);

/// When one connection was heard from.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pulse {
    heard: Moment,
    /// How long it has for its first word after the Greeting, until that has come.
    first_wait: Option<Duration>,
    /// After this long without any later word, others are tried.
    max_silence: Duration,
}

impl Pulse {
    /// The pulse of a connection that was just greeted, in place of `old` if there is one.
    ///
    /// An overloaded server can't ask for patience before its Welcome, and the next would be as
    /// slow. So each connection that never answers its Hello doubles the time that the next one gets.
    pub fn new(now: Moment, old: Option<Self>) -> Self {
        let in_vain = old.filter(|old| old.deadline() <= now).and_then(|old| old.first_wait);
        let wait = in_vain.map_or(CLIENT_SILENCE, |it| LONGEST_WAIT_FOR_A_WELCOME.min(2 * it));
        Self { heard: now, first_wait: Some(wait), max_silence: CLIENT_SILENCE }
    }

    pub fn hear(&mut self, now: Moment) {
        (self.heard, self.first_wait) = (now, None);
    }

    /// Takes a notice's `max_silence_ms`, which is 0 unless it has changed.
    pub fn allow_silence(&mut self, ms: u32) {
        if ms > 0 {
            self.max_silence = Duration::from_millis(ms.into());
        }
    }

    /// Whether it has gone unread for so long that its timestamps can't be used.
    pub fn is_stale(&self, now: Moment) -> bool {
        now - self.heard > STALE_AFTER
    }

    /// When it last spoke, unless it has yet to, or has said that it may be slow to.
    pub fn steady_since(&self) -> Option<Moment> {
        (self.first_wait.is_none() && self.max_silence <= CLIENT_SILENCE).then_some(self.heard)
    }

    /// When it will count as silent, unless it speaks.
    pub fn deadline(&self) -> Moment {
        self.heard + self.first_wait.unwrap_or(self.max_silence)
    }
}
