//! Telling a server that has failed from one that is still sending.

use std::time::Duration;

use meridian_world::{Moment, timing::CLIENT_SILENCE};

const LONGEST_BENEFIT: Duration = Duration::from_secs(60);

/// When one connection was heard from.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pulse {
    greeted: Moment,
    heard: Moment,
    /// For this long after its Greeting, it isn't taken for silent.
    benefit: Duration,
    /// After this long without a word, others are tried.
    max_silence: Duration,
}

impl Pulse {
    /// The pulse of a connection that was just greeted, in place of `old` if there is one.
    ///
    /// A WebSocket shows only whole messages, so a long one on a slow link looks like silence, and
    /// the next server would be asked for the same. So each connection that falls silent straight
    /// after its Greeting doubles the time that the next one gets.
    pub fn new(now: Moment, old: Option<Self>) -> Self {
        let stalled =
            old.filter(|old| old.deadline() <= now && old.heard - old.greeted < CLIENT_SILENCE);
        let benefit = stalled.map_or(CLIENT_SILENCE, |old| LONGEST_BENEFIT.min(2 * old.benefit));
        Self { greeted: now, heard: now, benefit, max_silence: CLIENT_SILENCE }
    }

    pub fn hear(&mut self, now: Moment) {
        self.heard = now;
    }

    /// Takes a notice's `max_silence_ms`, which is 0 unless it has changed.
    pub fn allow_silence(&mut self, ms: u32) {
        if ms > 0 {
            self.max_silence = Duration::from_millis(ms.into());
        }
    }

    /// When it will count as silent, unless it speaks.
    pub fn deadline(&self) -> Moment {
        (self.heard + self.max_silence).max(self.greeted + self.benefit)
    }
}
