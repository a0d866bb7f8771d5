//! How often a viewer gets a frame, given how far away it is.
//!
//! Frames are most of what a viewer costs, so each gets as few as the deadline allows.

use std::time::Duration;

use meridian_view::Config;

/// From a change being submitted until every viewer has it.
const DEADLINE: Duration = Duration::from_millis(250);
/// The deadline is promised up to a round trip of 120 ms, and grows with any longer one. This has
/// room for jitter too.
const FARTHEST_ROUND_TRIP: Duration = Duration::from_millis(130);
/// What a change takes inside the cluster, apart from waiting for the viewer's turn: up to a step
/// until it is read, two until it is committed and mirrored, and the writing of the frame.
const INSIDE: Duration = Duration::from_millis(75);

/// The steps from one frame to the next, for a viewer at this `round_trip`.
pub(crate) fn steps_per_tick(config: &Config, round_trip: Duration) -> u32 {
    // The change may come from the farthest writer, wherever the viewer is.
    let outside = FARTHEST_ROUND_TRIP / 2 + round_trip.min(FARTHEST_ROUND_TRIP) / 2;
    let wait = DEADLINE - INSIDE - outside;
    (1 + wait.div_duration_f32(config.step_length()) as u32).min(config.steps_per_tick)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_farther_viewer_gets_frames_more_often_up_to_the_promised_distance() {
        let steps = |ms| steps_per_tick(&Config::default(), Duration::from_millis(ms));
        assert_eq!([0, 45, 85, 125, 5000].map(steps), [5, 5, 4, 3, 3]);
    }
}
