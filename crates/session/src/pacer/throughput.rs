//! How large a paced viewer's frames should be.
//!
//! Whatever is the limit, it is busy with each frame for some time. Frames are cut until that time is
//! short, since the nearest objects and the client's own answers wait for it. But a game may need as long
//! for a small frame as for a large one. So a cut that has not helped is undone.

use std::time::Duration;

use meridian_world::timing;

use super::trial::Trial;

/// The part of what gets through that the budget takes. The rest lets any queue drain.
const SHARE_OF_RATE: f32 = 0.7;
/// The budget is cut while a frame's bytes take longer than this.
const TARGET_S: f32 = SHARE_OF_RATE * timing::TICK.as_millis() as f32 / 1000.0;
/// Enough for the nearest twenty objects in every frame.
pub(super) const LEAST_BUDGET_BYTES_PER_S: f32 = 4_000.0;
/// At the least budget, a frame of this size can't be cut in half.
const SMALL_FRAME_BYTES: f32 = 1_000.0;
/// A budget grows this much with each report at most, so that a frame can't be far too large.
const GROWTH: f32 = 1.3;
/// How much of its weight each earlier report keeps.
const MEMORY: f32 = 0.8;
/// What a budget counts for a frame beyond its own bytes.
const ENVELOPE_BYTES: usize = 64;
/// A frame that takes this long has met a hitch, or a link that is far too narrow.
const HITCH_S: f32 = 0.3;
/// With fewer reports, only frames that are far too slow are cut.
const LEAST_REPORTS: usize = 4;
/// Each trial that fails doubles the wait for the next, up to so many reports.
const MOST_REPORTS_BETWEEN_TRIALS: usize = 300;

/// What one report showed.
#[derive(Clone, Copy)]
pub(super) struct Delivery {
    pub frames: usize,
    pub bytes: usize,
    /// For how long these frames kept the link or the game busy.
    pub busy: Duration,
}

/// What the view would send, if the client could take it.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    /// The time from one of its frames to the next.
    pub tick: Duration,
    /// The budget that it would have.
    pub bytes_per_s: u32,
    /// Whether it has lately left anything out.
    pub is_throttled: bool,
}

#[derive(Default)]
pub(super) struct Throughput {
    reports: usize,
    /// Sums of the deliveries, in which the older count for less.
    frames: f32,
    bytes: f32,
    busy_s: f32,
    /// The size and the time of a frame, in each of the last reports.
    recent: [(f32, f32); LEAST_REPORTS],
    /// The time that a frame takes however small it is.
    fixed_cost_s: f32,
    /// While frames are being cut: their size and their time before that.
    before_cut: Option<(f32, f32)>,
    budget: Option<f32>,
    /// Whether any report took so long that the budget may have been cut for nothing.
    had_hitch: bool,
    trial: Option<Trial>,
    /// The count of reports from which the next may begin.
    next_trial: usize,
}

impl Throughput {
    pub fn is_known(&self) -> bool {
        self.reports >= LEAST_REPORTS
    }

    pub fn budget_bytes_per_s(&self) -> Option<u32> {
        self.budget.map(|it| it as u32)
    }

    /// Whether the client takes all that the view has, as fast as that comes.
    pub fn keeps_up(&self, demand: Demand) -> bool {
        self.budget.is_none() && self.busy_s < self.frames * demand.tick.as_secs_f32()
    }

    pub fn learn(&mut self, Delivery { frames, bytes, busy }: Delivery, demand: Demand) {
        // A hitch is over at once, and a mean would remember it for seconds.
        let is_hitch_over = self.busy_s > HITCH_S * self.frames
            && busy.as_secs_f32() < frames as f32 * HITCH_S / 3.0;
        let kept = if is_hitch_over { 0.0 } else { MEMORY };
        self.frames = kept * self.frames + frames as f32;
        self.bytes = kept * self.bytes + (bytes + frames * ENVELOPE_BYTES) as f32;
        self.busy_s = kept * self.busy_s + busy.as_secs_f32();
        self.recent.rotate_right(1);
        self.recent[0] = (bytes as f32 / frames as f32, busy.as_secs_f32() / frames as f32);
        self.reports += 1;
        self.had_hitch |= busy.as_secs_f32() > HITCH_S;
        if self.had_hitch && self.run_trial(demand) {
            return;
        }
        if self.is_known() {
            self.weigh_fixed_cost();
        }
        if self.is_known() || self.variable_cost_s() > 2.0 * TARGET_S {
            self.budget = self.next_budget(demand);
        }
        tracing::trace!(frames, bytes, ?busy, self.fixed_cost_s, self.budget, "paces a viewer");
    }

    /// Returns whether a trial has decided the budget.
    fn run_trial(&mut self, demand: Demand) -> bool {
        if let Some(mut trial) = self.trial.take() {
            match trial.judge(self.recent[0]) {
                None => self.trial = Some(trial),
                Some(false) => {
                    self.budget = Some(trial.old_budget);
                    self.next_trial = self.reports + self.reports.min(MOST_REPORTS_BETWEEN_TRIALS);
                    return true;
                }
                Some(true) if !demand.is_throttled => {
                    self.budget = None;
                    return true;
                }
                Some(true) => {}
            }
        }
        let mean_s = self.recent.iter().map(|it| it.1).sum::<f32>() / LEAST_REPORTS as f32;
        if let Some(budget) = self.budget.filter(|_| self.trial.is_none())
            && self.reports >= self.next_trial.max(LEAST_REPORTS)
            && (TARGET_S / 2.0..demand.tick.as_secs_f32()).contains(&mean_s)
        {
            self.trial = Some(Trial::new(budget, (self.recent[0].0, mean_s)));
            self.budget = Some(2.0 * budget).filter(|_| budget < demand.bytes_per_s as f32);
        }
        self.trial.is_some()
    }

    /// The part of a frame's time that is put down to its bytes.
    fn variable_cost_s(&self) -> f32 {
        self.busy_s / self.frames - self.fixed_cost_s
    }

    fn weigh_fixed_cost(&mut self) {
        let (all_bytes, [a, b, c, d]) = (self.recent.map(|it| it.0), self.recent.map(|it| it.1));
        let bytes = all_bytes.iter().sum::<f32>() / LEAST_REPORTS as f32;
        // A lost packet makes one frame slow, and a fixed cost makes them all so. Reports may come in pairs.
        let (mean_s, quickest_s) = ((a + b + c + d) / 4.0, f32::min(a + b, c + d) / 2.0);
        self.fixed_cost_s = quickest_s.min(self.fixed_cost_s);
        if quickest_s - self.fixed_cost_s <= TARGET_S {
            self.before_cut = None;
            return;
        }
        // Larger frames do take longer, so what passed for a fixed cost must be found again.
        self.fixed_cost_s = 0.0;
        let (old_bytes, old_s) = *self.before_cut.get_or_insert((bytes, mean_s));
        let is_smallest =
            self.budget == Some(LEAST_BUDGET_BYTES_PER_S) && bytes <= SMALL_FRAME_BYTES;
        if bytes <= old_bytes / 2.0 || is_smallest {
            self.before_cut = None;
            if quickest_s >= 0.8 * old_s {
                self.fixed_cost_s = quickest_s;
            }
        }
    }

    fn next_budget(&self, demand: Demand) -> Option<f32> {
        let cost_s = self.variable_cost_s();
        let fitting = SHARE_OF_RATE * self.bytes / self.frames / cost_s.max(f32::EPSILON);
        let budget = if cost_s > TARGET_S {
            fitting.min(self.budget.unwrap_or(f32::MAX))
        } else if self.recent[0].1 - self.fixed_cost_s > TARGET_S {
            self.budget?
        } else {
            let old = self.budget.filter(|_| demand.is_throttled || cost_s > TARGET_S / 2.0)?;
            fitting.clamp(old, GROWTH * old)
        };
        let is_a_limit = budget < demand.bytes_per_s as f32;
        is_a_limit.then_some(budget.max(LEAST_BUDGET_BYTES_PER_S))
    }
}
