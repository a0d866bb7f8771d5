//! The beats whose viewers are overdue.
//!
//! Each beat has its share of the viewers, and beats are served in order. So whoever has waited longest is next, and
//! neighbours stay together. A step serves one beat, and then any that were missed, for as long as it has time.
//!
//! On a server with no time to spare, that would only make the next step later, and its last frames older. So that one
//! *loses* the beats that it has missed: every turn comes so much later. See journal/overdue-beats.md.

use std::time::Duration;

use meridian_world::Moment;

use crate::cadence::Stride;

/// However far apart steps are, they serve enough beats for each viewer to have a turn about this often. Otherwise
/// feeds, or a slow front, could crowd frames out. With a shorter time, frames take the CPU that changes need to reach them.
const LONGEST_WAIT: Duration = Duration::from_secs(4);

/// All its moments are the steady clock's.
pub(crate) struct Arrears {
    step: Duration,
    steps_per_tick: u32,
    /// Those that are yet to be made up, and how many of them can't wait for another step.
    beats: u32,
    urgent: u32,
    /// From then on, the step under way begins no other beat.
    until: Moment,
}

impl Arrears {
    pub fn new(step: Duration, steps_per_tick: u32) -> Self {
        Self { step, steps_per_tick, beats: 0, urgent: 0, until: Moment(0) }
    }

    /// A step begins `now`, and serves one beat in any case. Returns how many are lost.
    pub fn begin_step(&mut self, now: Moment, stride: Stride, has_time_to_spare: bool) -> u32 {
        let all = self.beats.saturating_add(stride.missed);
        self.urgent = stride.wait.div_duration_f32(LONGEST_WAIT / self.steps_per_tick) as u32;
        let wanted = if has_time_to_spare { all } else { self.urgent };
        // With any more, the step would serve every viewer twice.
        self.beats = wanted.min(all).min(self.steps_per_tick - 1);
        self.until = now + self.step;
        all - self.beats
    }

    /// Whether the step under way is to serve one more beat `now`.
    pub fn take_beat(&mut self, now: Moment) -> bool {
        let is_taken = self.beats > 0 && (self.urgent > 0 || now < self.until);
        if is_taken {
            (self.beats, self.urgent) = (self.beats - 1, self.urgent.saturating_sub(1));
        }
        is_taken
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::timing;

    use super::*;

    /// The beats that each step serves and loses, if it follows so many missed ones and each takes so long.
    fn steps<const N: usize>(missed: [u32; N], beat_ms: u64, has_time: bool) -> [[u32; 2]; N] {
        let (mut arrears, beat) = (Arrears::new(timing::STEP, 5), Duration::from_millis(beat_ms));
        missed.map(|missed| {
            let stride = Stride { missed, wait: timing::STEP * (1 + missed), ..Stride::default() };
            let (lost, mut served) = (arrears.begin_step(Moment(0), stride, has_time), 1);
            while arrears.take_beat(Moment(0) + beat * served) {
                served += 1;
            }
            [served, lost]
        })
    }

    #[test]
    fn an_idle_server_serves_every_viewer_in_the_first_step_after_a_pause() {
        assert_eq!(steps([0, 1, 47, 0], 1, true), [[1, 0], [2, 0], [5, 43], [1, 0]]);
    }

    #[test]
    fn the_beats_that_a_step_has_no_time_for_are_served_by_the_next_steps() {
        assert_eq!(steps([4, 0, 0, 0], 8, true), [[3, 0], [3, 0], [1, 0], [1, 0]]);
    }

    #[test]
    fn a_step_that_turns_out_slow_serves_one_beat_though_the_load_was_low() {
        assert_eq!(steps([4, 9], 200, true), [[1, 0], [1, 9]]);
    }

    #[test]
    fn a_server_with_no_time_to_spare_makes_up_no_beat_however_quick_its_views_are() {
        assert_eq!(steps([1, 3], 1, false), [[1, 1], [1, 3]]);
    }

    #[test]
    fn steps_that_are_far_apart_serve_more_beats_however_long_those_take() {
        for has_time in [false, true] {
            let served = steps([38, 40, 100, 450], 200, has_time).map(|[served, _]| served);
            assert_eq!(served, [1, 2, 3, 5]);
        }
    }
}
