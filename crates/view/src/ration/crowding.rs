//! Whether a viewer is *crowded*, so that the promise lets its distant objects wait.
//!
//! Until that is certain it must be sent every change, which in a crowd is ten times its usual frame. So the sooner the better.

use std::collections::VecDeque;

use meridian_index::prefetch;

use crate::{Config, Step, ration::time::Time};

/// The promise allows rationing from this rate in any one second, and for 5 s after.
const CHANGES_PER_MS: f32 = 15.0;
/// Changes may come this late, and so in bunches. Over a longer window that matters less.
const BUNCHING_MS: u32 = 250;
/// With its bunching, the shortest is just over the promise's second. So it tells soonest of a crowd that starts to move.
const WINDOWS_MS: [u32; 3] = [800, 1_000, 2_000];
const CALM_MS: u32 = 2_000;
/// Frames that are later than this miss their deadline anyway. Each counts an object once, however often that has
/// changed, so by real time a crowd would seem to have gone, and be sent everything just when time is short.
const MOST_LATENESS: f32 = 1.5;
/// A floor says that its viewer is crowded if a count has shown so this lately.
const LATELY_MS: u32 = 300;
/// The viewer may then be rationed for so long after that floor. The second that made it crowded may have ended
/// 1.25 s before the count, and the promise's 5 s must leave time to send all that is owed.
const VOUCHED_MS: u32 = 3_000;

#[derive(Debug, Default)]
pub(crate) struct Crowding {
    /// For each frame of the longest window: the step after which it counts, and how many changed.
    recent: VecDeque<(Step, usize)>,
    /// The sum of those.
    total: usize,
    /// How many changed for the last two frames.
    latest: [usize; 2],
    until: Step,
    /// The last step in which a count of its own showed it to be crowded.
    counted: Option<Step>,
}

impl Crowding {
    /// Counts the objects that have `changed` between two frames. Returns whether the viewer is crowded at the second.
    ///
    /// An operator who raises the budget, so that its `stretch` is under 1, puts rationing off in proportion.
    pub fn count(
        &mut self,
        [last, time]: [Time; 2],
        changed: usize,
        stretch: f32,
        config: &Config,
    ) -> bool {
        self.latest = [self.latest[1], changed];
        // A late frame has the changes of more time than its steps stand for.
        let changed = (changed as f32 / time.lateness_since(last).min(MOST_LATENESS)) as usize;
        let (since, now) = (last.step, time.step);
        self.recent.push_back((since, changed));
        self.total += changed;
        let start = now.saturating_sub(config.steps_in(WINDOWS_MS[2]));
        while let Some((_, old)) = self.recent.pop_front_if(|(since, _)| *since < start) {
            self.total -= old;
        }
        let is_enough = |changes: usize, window_ms: u32| {
            changes as f32 * stretch.min(1.0) > CHANGES_PER_MS * (window_ms + BUNCHING_MS) as f32
        };
        if !is_enough(self.total, WINDOWS_MS[0]) {
            return now < self.until;
        }
        let starts = [0, 1].map(|it| now.saturating_sub(config.steps_in(WINDOWS_MS[it])));
        let mut changes = 0;
        for &(since, changed) in self.recent.iter().rev() {
            changes += changed;
            let window_ms =
                WINDOWS_MS[usize::from(since < starts[0]) + usize::from(since < starts[1])];
            if is_enough(changes, window_ms) {
                (self.until, self.counted) = (now + config.steps_in(CALM_MS), Some(now));
                break;
            }
        }
        now < self.until
    }

    #[inline]
    pub fn prefetch(&self) {
        self.recent.front().into_iter().for_each(prefetch);
        self.recent.back().into_iter().for_each(prefetch);
    }

    /// Whether a viewer soon will be, if so many objects go on changing in each tick.
    pub fn is_imminent(changed: usize, stretch: f32, config: &Config) -> bool {
        let tick_ms = (config.steps_per_tick * config.step_ms) as f32;
        changed as f32 * stretch.min(1.0) > 1.5 * CHANGES_PER_MS * tick_ms
    }

    /// About how many objects are changing. One frame may have come early, and counted few.
    pub fn changing(&self) -> usize {
        self.latest[0].max(self.latest[1])
    }

    /// For how many more steps the viewer is crowded in any case.
    pub fn steps_left(&self, now: Step) -> Step {
        self.until.saturating_sub(now)
    }

    /// Whether the floor of a frame that is written `now` may say that it is crowded. What it has inherited doesn't
    /// count, or a client could stay crowded by connecting again and again.
    #[inline]
    pub fn is_proven(&self, now: Step, config: &Config) -> bool {
        self.counted.is_some_and(|then| now - then <= config.steps_in(LATELY_MS))
    }

    /// For how many more steps a viewer is crowded, if a floor of this age says that it was.
    pub fn steps_vouched_for(age_ms: u64, config: &Config) -> Step {
        u64::from(VOUCHED_MS).saturating_sub(age_ms) / u64::from(config.step_ms)
    }

    /// Carries on from another view, where it had so many `steps` left.
    pub fn inherit(&mut self, steps: Step, now: Step, config: &Config) {
        self.until = now + steps.min(config.steps_in(CALM_MS));
    }
}
