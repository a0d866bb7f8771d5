//! How often a viewer gets a frame, given how far away it is.
//!
//! Frames are most of what a viewer costs, so each gets as few as keep the deadline with time to spare.

use std::time::Duration;

use meridian_view::Config;
use meridian_world::timing;

/// The frames that buy time to spare cost up to 700 bytes a second. A lower budget than this needs those for
/// updates, and has stretched their deadline by far more than a step.
const LEAST_BUDGET_FOR_SPARE_BYTES_PER_S: u32 = 32_000;

/// The steps from one frame to the next, for a viewer at this `round_trip`. A budget of 0 is the full one.
///
/// Until that `is_confirmed` it may be a busy server's own delay, and more frames would only add to it.
pub(crate) fn steps_per_tick(
    config: &Config,
    round_trip: Duration,
    is_confirmed: bool,
    budget_bytes_per_s: u32,
) -> u32 {
    // Even in the datacentre a round trip measures one step, since a pong waits for the next.
    if round_trip <= config.step_length() * 3 / 2 {
        return config.steps_per_tick;
    }
    // The change may come from the farthest writer, wherever the viewer is.
    let outside = timing::FARTHEST_ROUND_TRIP / 2 + round_trip.min(timing::FARTHEST_ROUND_TRIP) / 2;
    let is_poor = (1..LEAST_BUDGET_FOR_SPARE_BYTES_PER_S).contains(&budget_bytes_per_s);
    let spare = if is_confirmed && !is_poor { timing::TIME_TO_SPARE } else { Duration::ZERO };
    let wait = timing::DEADLINE - timing::TIME_INSIDE - spare - outside;
    let allowed = 1 + wait.div_duration_f32(config.step_length()) as u32;
    // A distant viewer's moves arrive out of order with those of what it sees, so for part of each
    // 100 ms an object at the edge of sight is on the wrong side of it. With a tick as long as the
    // movers' own, every frame could fall in that part. A shorter one drifts out of it.
    allowed.min(config.steps_per_tick - 1).max(1)
}

/// The most steps from one frame to the next that give a viewer so many `frames_per_s`.
pub(crate) fn steps_for_rate(config: &Config, frames_per_s: u32) -> u32 {
    (1000 / config.step_ms).checked_div(frames_per_s).unwrap_or(u32::MAX).max(1)
}

/// The fewest that give it no more than a `cap`, or than the usual tick does.
pub(crate) fn steps_within(config: &Config, cap: u32) -> u32 {
    (1000 / config.step_ms).div_ceil(cap.max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_farther_viewer_gets_frames_more_often_up_to_the_promised_distance() {
        let steps = |ms| steps_per_tick(&Config::default(), Duration::from_millis(ms), true, 0);
        assert_eq!([0, 21, 40, 85, 125, 5000].map(steps), [5, 5, 4, 3, 2, 2]);
    }

    #[test]
    fn a_rate_is_rounded_up_to_whole_steps_and_a_cap_down() {
        let config = Config::default();
        let asked = [0, 10, 20, 25, 30, 50, 999].map(|it| steps_for_rate(&config, it));
        assert_eq!(asked, [u32::MAX, 5, 2, 2, 1, 1, 1]);
        assert_eq!(
            [0, 10, 20, 25, 30, 50].map(|it| steps_within(&config, it)),
            [50, 5, 3, 2, 2, 1]
        );
    }

    #[test]
    fn a_low_budget_is_not_spent_on_time_to_spare() {
        let steps = |ms| steps_per_tick(&Config::default(), Duration::from_millis(ms), true, 4000);
        assert_eq!([0, 21, 40, 85, 125, 5000].map(steps), [5, 5, 4, 4, 3, 3]);
    }

    #[test]
    fn a_slow_hello_alone_brings_no_more_frames_than_the_deadline_needs() {
        let steps = |ms| steps_per_tick(&Config::default(), Duration::from_millis(ms), false, 0);
        assert_eq!([0, 21, 40, 85, 125, 5000].map(steps), [5, 5, 4, 4, 3, 3]);
    }
}
