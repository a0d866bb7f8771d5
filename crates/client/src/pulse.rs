//! Telling a server that has failed from one that is still sending.

use std::time::Duration;

use meridian_world::Moment;

/// A server speaks every 250 ms. After this long without a word, others are tried.
const SILENCE: Duration = Duration::from_millis(1500);
const LONGEST_BENEFIT: Duration = Duration::from_secs(60);

/// When one connection was heard from.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pulse {
    greeted: Moment,
    heard: Moment,
    /// For this long after its Greeting, it isn't taken for silent.
    benefit: Duration,
}

impl Pulse {
    /// The pulse of a connection that was just greeted, in place of `old` if there is one.
    ///
    /// A WebSocket shows only whole messages, so a long one on a slow link looks like silence, and
    /// the next server would be asked for the same. So each connection that falls silent straight
    /// after its Greeting doubles the time that the next one gets.
    pub fn new(now: Moment, old: Option<Self>) -> Self {
        let stalled = old.filter(|old| old.deadline() <= now && old.heard - old.greeted < SILENCE);
        let benefit = stalled.map_or(SILENCE, |old| LONGEST_BENEFIT.min(2 * old.benefit));
        Self { greeted: now, heard: now, benefit }
    }

    pub fn hear(&mut self, now: Moment) {
        self.heard = now;
    }

    /// When it will count as silent, unless it speaks.
    pub fn deadline(&self) -> Moment {
        (self.heard + SILENCE).max(self.greeted + self.benefit)
    }
}
