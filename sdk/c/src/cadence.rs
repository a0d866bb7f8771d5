//! How long each glide lasts. The TypeScript SDK's `cadence.ts` has the same rules, and
//! `journal/smooth-motion.md` has their figures.

/// The usual time between updates. A glide with no rhythm to go by is no shorter.
const TICK_S: f32 = 0.1;
/// Such a glide lasts a little longer than the gap between updates, so that a late one causes no halt.
const SLACK: f32 = 1.25;
/// A state can just miss a frame, and be a tick late. No more than this is kept in hand for that.
const MOST_RESERVE_S: f32 = 0.13;
/// What is meant to be left of a glide when the latest of the updates come.
const LEAST_RESERVE_S: f32 = 0.001;
/// The most by which a glide is shortened or lengthened, as a share of its versions' time.
const MOST_BEND: f32 = 0.12;
// What each update leaves of the past: in the time of a version, in the lateness, and in the longest wait.
const SPAN_KEPT: f32 = 0.985;
const LATENESS_KEPT: f32 = 0.95;
const WAIT_KEPT: f32 = 0.998;

/// The rhythm of one object's updates.
///
/// A writer sends on a steady clock, but its states arrive unevenly: a frame may bring none, or skip
/// one. So a glide gets the time of the versions that it covers, on top of what is left of the last
/// glide. That reserve is kept just large enough for an update as late as the latest recent one.
#[derive(Default)]
pub struct Cadence {
    /// Decaying sums, whose ratio is the time of one version.
    span_s: f32,
    versions: f32,
    was_on_beat: bool,
    last_gap_s: f32,
    /// How late the last state came, by the rhythm.
    lateness_s: f32,
    /// The longest recent time from when one state should have come until the next did.
    wait_s: f32,
}

/// A new state of an object.
#[derive(Clone, Copy)]
pub struct Arrival {
    /// Since the last.
    pub gap_s: f32,
    pub versions: f32,
    /// What is left of the glide to the last.
    pub reserve_s: f32,
}

impl Cadence {
    /// How long to glide to a state that has just come.
    pub fn glide_s(&mut self, Arrival { gap_s, versions, reserve_s }: Arrival) -> f32 {
        let is_on_beat = self.learn(gap_s, versions);
        let own_s = self.time_of(versions);
        if !is_on_beat || reserve_s > 2.0 * MOST_RESERVE_S + own_s / 4.0 {
            (self.lateness_s, self.wait_s) = (0.0, 0.0);
            return own_s.max(TICK_S) * SLACK;
        }
        let (even_s, most_s) = (reserve_s + own_s, MOST_BEND * own_s);
        let aim_s = self.wait_s - self.lateness_s + LEAST_RESERVE_S;
        even_s + ((aim_s - even_s) / 2.0).min(most_s).max(-most_s)
    }

    fn time_of(&self, versions: f32) -> f32 {
        versions * self.span_s / self.versions
    }

    /// Says whether the gap fits the rhythm. One that doesn't is a pause, and a second is a new rhythm.
    fn learn(&mut self, gap_s: f32, versions: f32) -> bool {
        let expected_s = self.time_of(versions);
        let is_on_beat =
            self.versions > 0.0 && (gap_s - expected_s).abs() <= MOST_RESERVE_S + expected_s / 4.0;
        if is_on_beat {
            self.span_s = self.span_s * SPAN_KEPT + gap_s;
            self.versions = self.versions * SPAN_KEPT + versions;
            let wait_s = self.lateness_s + gap_s;
            let longest_s = wait_s.max(wait_s + (self.wait_s - wait_s) * WAIT_KEPT);
            self.wait_s = longest_s.min(gap_s.min(self.last_gap_s) + MOST_RESERVE_S);
            self.lateness_s = (wait_s - self.time_of(versions)) * LATENESS_KEPT;
        } else if !self.was_on_beat {
            // A rhythm's first gap may be only part of a beat, so it weighs little.
            (self.span_s, self.versions) = (gap_s / 8.0, versions / 8.0);
        }
        (self.was_on_beat, self.last_gap_s) = (is_on_beat, gap_s);
        is_on_beat
    }
}
