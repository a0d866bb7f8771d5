//! What gives way when a server has more than it can do, and in what order.

use std::time::Duration;

use meridian_mesh::{Load, LoadMeter};
use meridian_world::{Moment, timing, trial};

const PUSHING_BACK_FROM: Load = Load(2 * Load::FAR_BEHIND.0);

/// Each level also does what those before it do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum OverloadLevel {
    /// All is well.
    #[default]
    None,
    /// Distant objects are slowed.
    Rationing,
    /// New logins are refused, with a time to retry.
    RefusingLogins,
    /// The heavier writers are read only as fast as they are answered.
    PushingBack,
}

/// A front's load, and the level that follows from it.
pub struct Overload {
    step: Duration,
    last_step: Option<Moment>,
    last_took: Duration,
    load: LoadMeter,
    /// The same, but a step in which regions were behind with their answers counts as a very slow
    /// one. That may be another machine's fault, so it isn't part of this one's load.
    pressure: LoadMeter,
    /// That of the thread that runs the views.
    views_load: Load,
    level: OverloadLevel,
    cluster_load: Load,
    is_late: bool,
    planned: Duration,
}

impl Overload {
    /// For a server that should step this often.
    pub fn new(step: Duration) -> Self {
        let (meter, level) = (LoadMeter::new(step), OverloadLevel::None);
        Self {
            step,
            last_step: None,
            last_took: Duration::ZERO,
            load: meter,
            pressure: meter,
            views_load: Load(0),
            level,
            cluster_load: Load(0),
            is_late: false,
            planned: step,
        }
    }

    /// A step begins, by the steady clock.
    pub fn note_step(&mut self, now: Moment, has_backlog: bool) {
        let stride = now - self.last_step.replace(now).unwrap_or(now);
        // A thread that is starved while it sleeps has short steps that begin late.
        let took = self.last_took.max(stride.saturating_sub(self.planned));
        self.load.record(stride, took);
        self.pressure.record(stride, if has_backlog { Duration::MAX } else { took });
        self.level = match self.pressure.load().max(self.views_load) {
            load if load >= PUSHING_BACK_FROM => OverloadLevel::PushingBack,
            load if load >= Load::FAR_BEHIND => OverloadLevel::RefusingLogins,
            load if load >= Load::OVERLOADED => OverloadLevel::Rationing,
            // Rationed steps are lighter, so it doesn't stop where it began.
            load if load >= Load::BEHIND => self.level.min(OverloadLevel::Rationing),
            _ => OverloadLevel::None,
        };
        self.planned = self.step.max(self.round() * 10 / trial::get("perround", 250) as u32);
        if !trial::on("beat") {
            self.planned = self.step;
        }
    }

    /// Most servers have this load.
    pub fn note_cluster(&mut self, load: Load) {
        self.cluster_load = load;
    }

    /// About how long it takes to serve everyone once.
    pub fn round(&self) -> Duration {
        timing::TICK * u32::from(self.load().max(self.cluster_load).0) / 100
    }

    /// Time between steps.
    pub fn planned(&self) -> Duration {
        self.planned
    }

    /// In rounds.
    pub fn is_in_rounds(&self) -> bool {
        self.is_overloaded() || self.cluster_load > Load::OVERLOADED
    }

    /// Late.
    pub fn set_late(&mut self, is_late: bool) {
        self.is_late = is_late;
    }

    /// Slow.
    pub fn is_slow(&self) -> bool {
        self.is_in_rounds() || self.is_late
    }

    /// A step has ended.
    pub fn note_step_time(&mut self, took: Duration) {
        self.last_took = took;
    }

    /// The thread that runs the views has said how well it keeps up.
    pub fn note_views(&mut self, load: Load) {
        self.views_load = load;
    }

    /// How well the front and the views keep up.
    pub fn load(&self) -> Load {
        self.load.load().max(self.views_load)
    }

    /// Whether steps are so slow that all input waits for about a second or more, however little of it there is.
    pub fn is_slow_to_read(&self) -> bool {
        self.level == OverloadLevel::PushingBack && self.load() >= PUSHING_BACK_FROM
    }

    /// Whether anything has had to give way.
    pub fn is_overloaded(&self) -> bool {
        self.level > OverloadLevel::None
    }

    /// What is giving way now.
    pub fn level(&self) -> OverloadLevel {
        self.level
    }
}

#[cfg(test)]
mod tests {
    use super::{OverloadLevel::*, *};

    /// The levels that a server goes through, given runs of steps as (count, milliseconds apart).
    fn levels(runs: &[(u64, u64)], has_backlog: bool) -> Vec<OverloadLevel> {
        let (mut overload, mut now, mut levels) =
            (Overload::new(Duration::from_millis(20)), Moment(0), Vec::new());
        for stride_ms in runs.iter().flat_map(|&(count, ms)| (0..count).map(move |_| ms)) {
            now = now + Duration::from_millis(stride_ms);
            overload.note_step(now, has_backlog);
            levels.push(overload.level());
        }
        levels.dedup();
        levels
    }

    #[test]
    fn overload_degrades_in_order_and_recovers_within_two_seconds() {
        let there_and_back =
            [None, Rationing, RefusingLogins, PushingBack, RefusingLogins, Rationing, None];
        assert_eq!(levels(&[(10, 20), (20, 150), (1000, 300), (100, 20)], false), there_and_back);
    }

    #[test]
    fn a_backlog_degrades_in_the_same_order() {
        assert_eq!(levels(&[(100, 20)], true), [None, Rationing, RefusingLogins, PushingBack]);
    }

    #[test]
    fn logins_are_refused_only_while_rationing_is_not_enough() {
        assert_eq!(levels(&[(4, 150), (1000, 60)], false), [None, Rationing]);
        let eased = [None, Rationing, RefusingLogins, Rationing];
        assert_eq!(levels(&[(18, 150), (1000, 60)], false), eased);
    }

    #[test]
    fn very_slow_steps_count_in_full() {
        assert_eq!(levels(&[(10, 20), (4, 700)], false), [None, PushingBack]);
    }

    #[test]
    fn a_pause_is_not_overload() {
        assert_eq!(levels(&[(10, 20), (1, 60_000), (10, 20)], false), [None]);
    }
}
