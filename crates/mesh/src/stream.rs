//! Whether the envelopes to one peer are a sparse *stream*, such as the ten moves a second of a distant ship.

use std::{ops::Range, time::Duration};

use meridian_world::{Moment, timing};

/// Envelopes with messages are a stream once so many in a row have been about a viewer's tick apart.
const LENGTH: u8 = 3;
pub(crate) const GAP: Range<Duration> = timing::PARTNER_HEARTBEAT.saturating_add(timing::SLOT)
    ..timing::TICK.saturating_add(timing::PARTNER_HEARTBEAT);

/// It goes by the steady clock.
#[derive(Default)]
pub(crate) struct Stream {
    last_at: Moment,
    length: u8,
    has_extra: bool,
}

impl Stream {
    /// An envelope with messages leaves. Returns whether it is of a stream.
    ///
    /// One that `may_be_extra` can come between two others, as a second ship's move or an answer does.
    pub fn extend(&mut self, now: Moment, may_be_extra: bool) -> bool {
        let gap = now - self.last_at;
        self.has_extra = may_be_extra && gap < GAP.start && !self.has_extra;
        if !self.has_extra {
            self.length = if GAP.contains(&gap) { self.length.saturating_add(1) } else { 1 };
            self.last_at = now;
        }
        self.length >= LENGTH
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether envelopes at these milliseconds of each tick come to be a stream.
    fn is_stream(phases_ms: &[u64], may_be_extra: bool) -> bool {
        let mut stream = Stream::default();
        let times = (10..20).flat_map(|tick| phases_ms.iter().map(move |ms| 100 * tick + ms));
        let verdicts =
            Vec::from_iter(times.map(|ms| stream.extend(Moment(1000 * ms), may_be_extra)));
        verdicts[verdicts.len() / 2..].iter().all(|it| *it)
    }

    #[test]
    fn the_moves_of_two_ships_are_a_stream_and_those_of_every_step_are_not() {
        assert!(is_stream(&[0], false) && !is_stream(&[0, 20], false));
        assert!([20, 40, 60, 80].iter().all(|&ms| is_stream(&[0, ms], true)));
        assert!(!is_stream(&[0, 20, 40, 60, 80], true));
    }
}
