//! How long a peer takes to answer, from this server's host to the peer's and back.

use std::{collections::VecDeque, time::Duration};

use meridian_world::{Moment, timing};
use serde::{Deserialize, Serialize};

/// The quickest sample of this span counts, so that a pause at either end is not taken for a delay.
const WINDOW: Duration = timing::LOAD_MEMORY;
/// Fewer samples in that span may all have waited for the same pause.
const LEAST_SAMPLES: usize = 3;
/// A sample that shared the link with more bytes than this may have waited for them.
const MOST_BYTES: usize = 1 << 20;
/// No more is allowed for, so that one long pause doesn't hide a later death.
const LONGEST_ALLOWANCE: Duration = Duration::from_secs(1);

/// Milliseconds by the two ends' steady clocks, which wrap. No two clocks are compared.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Echo {
    sent_ms: u16,
    /// The addressee's last `sent_ms`, plus the time since that came.
    returned_ms: Option<u16>,
}

/// All its moments are the steady clock's.
#[derive(Default)]
pub(crate) struct RoundTrip {
    /// The peer's last `sent_ms`, and when it came.
    to_return: Option<(u16, Moment)>,
    samples: VecDeque<(Moment, Duration)>,
    quickest: Duration,
    /// What has crossed the link either way since the last echo came, and in the span before that.
    bytes: [usize; 2],
}

impl RoundTrip {
    /// An envelope that `is_of_stream` returns no old time, or ten samples a second would all tell of one moment long ago.
    pub fn echo(&self, now: Moment, is_of_stream: bool) -> Echo {
        let held = |then: Moment| (now - then).as_millis() as u16;
        let to_return = self.to_return.filter(|_| !is_of_stream || self.is_fresh(now));
        let returned_ms = to_return.map(|(sent_ms, then)| sent_ms.wrapping_add(held(then)));
        Echo { sent_ms: millis(now), returned_ms }
    }

    pub fn note_bytes(&mut self, bytes: usize) {
        self.bytes[0] += bytes;
    }

    /// `is_mine` unless it was meant for an earlier process.
    pub fn note_echo(&mut self, now: Moment, echo: Echo, is_mine: bool) {
        self.to_return = Some((echo.sent_ms, now));
        let is_clear = self.bytes[0] + self.bytes[1] <= MOST_BYTES;
        self.bytes = [0, self.bytes[0]];
        if let Some(returned_ms) = echo.returned_ms.filter(|_| is_mine && is_clear) {
            // Rounding, or clocks that run at different rates, can make it seem less than nothing.
            let sample_ms = (millis(now).wrapping_sub(returned_ms) as i16).max(0);
            while self.samples.pop_front_if(|(then, _)| now - *then > WINDOW).is_some() {}
            self.samples.push_back((now, Duration::from_millis(sample_ms as u64)));
            self.quickest = self.samples.iter().map(|(_, it)| *it).min().unwrap_or_default();
        }
    }

    /// How much longer to wait for this peer's answers than for those of one next door.
    pub fn allowance(&self) -> Duration {
        self.quickest.min(LONGEST_ALLOWANCE)
    }

    /// Whether the peer's last heartbeat is recent.
    pub fn is_fresh(&self, now: Moment) -> bool {
        self.to_return.is_some_and(|(_, then)| now - then <= WINDOW)
    }

    /// The round trip, if enough has lately been exchanged to tell.
    pub fn measured(&self, now: Moment) -> Option<Duration> {
        let (first, last) = (self.samples.front()?.0, self.samples.back()?.0);
        let is_known = self.samples.len() >= LEAST_SAMPLES
            && last - first >= WINDOW / 2
            && now - last <= WINDOW;
        is_known.then_some(self.quickest)
    }
}

fn millis(now: Moment) -> u16 {
    (now.0 / 1000) as u16
}
