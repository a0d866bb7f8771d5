//! How often a viewer gets a frame, given how far away it is.
//!
//! Frames are most of what a viewer costs, so each gets as few as the deadline allows.

use std::time::Duration;

use meridian_view::Config;
use meridian_world::timing;

/// The steps from one frame to the next, for a viewer at this `round_trip`.
pub(crate) fn steps_per_tick(config: &Config, round_trip: Duration) -> u32 {
    // The change may come from the farthest writer, wherever the viewer is.
    let outside = timing::FARTHEST_ROUND_TRIP / 2 + round_trip.min(timing::FARTHEST_ROUND_TRIP) / 2;
    let wait = timing::DEADLINE - timing::TIME_INSIDE - outside;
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
