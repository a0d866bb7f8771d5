//! What gives way when a server has more than it can do, and in what order.
//!
//! It measures the time that the front's and the views' steps take, and hears the cluster's median load. From those it
//! works out one [`Policy`] in each step, which the rest of the server only reads. All of it ends as the steps grow short.
//!
//! A slow server works in *rounds*. In each, a viewer gets one frame and one message, and a writer one turn to send its
//! newest moves. So a round costs the same however long it lasts. `journal/rounds.md` has the figures.

use std::time::Duration;

use meridian_mesh::{Load, LoadMeter};
use meridian_world::{Moment, timing};

const PUSHING_BACK_FROM: Load = Load(2 * Load::FAR_BEHIND.0);
/// A round is slower than its server's load says, since the threads take turns.
const ROUNDS_OF_SILENCE: u32 = 3;

/// Each level also does what those before it do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum OverloadLevel {
    /// All is well.
    #[default]
    None,
    /// New logins are refused, with a time to retry.
    RefusingLogins,
    /// Distant objects are slowed.
    Rationing,
    /// The heavier writers are read only as fast as they are answered.
    PushingBack,
}

/// All that a server does differently for its load.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policy {
    /// What is giving way.
    pub level: OverloadLevel,
    /// How well the front and the views keep up.
    pub load: Load,
    /// About how long a round takes, while the server works in rounds.
    pub round: Option<Duration>,
    /// What clients are to put up with. If it is over the usual, they dial no spares.
    pub silence: Duration,
    /// Whether steps overrun or timeouts are stretched, so that no client can be timed.
    pub is_late: bool,
    /// Whether steps are so slow that all input waits for about a second or more, however little of it there is.
    pub is_slow_to_read: bool,
}

impl Policy {
    /// Whether distant objects are slowed.
    pub fn is_rationing(&self) -> bool {
        self.level >= OverloadLevel::Rationing
    }
}

/// A front's load, and the policy that follows from it. All its moments are the steady clock's.
pub struct Overload {
    step: Duration,
    last_step: Option<Moment>,
    last_took: Duration,
    /// Whether the step under way began a tick or more after the last. That is no load yet, but the next may be
    /// too long for any warning.
    is_step_slow: bool,
    /// Until then clients stay warned, since each warning costs a message to every one.
    warned_until: Moment,
    load: LoadMeter,
    /// The same, but a step in which regions were behind with their answers counts as a very slow
    /// one. That may be another machine's fault, so it isn't part of this one's load.
    pressure: LoadMeter,
    /// That of the thread that runs the views.
    views_load: Load,
    /// How long that takes until every viewer has had a turn.
    lap: Duration,
    /// The median of all servers'. Hosts see an overload within a few heartbeats, and a front only after two slow steps.
    cluster_load: Load,
    /// Whether no server has room for another player.
    is_cluster_full: bool,
    policy: Policy,
}

impl Overload {
    /// For a server that should step this often.
    pub fn new(step: Duration) -> Self {
        let meter = LoadMeter::new(step);
        Self {
            step,
            last_step: None,
            last_took: Duration::ZERO,
            is_step_slow: false,
            warned_until: Moment(0),
            load: meter,
            pressure: meter,
            views_load: Load(0),
            lap: Duration::ZERO,
            cluster_load: Load(0),
            is_cluster_full: false,
            policy: Policy {
                level: OverloadLevel::None,
                load: Load(0),
                round: None,
                silence: timing::CLIENT_SILENCE,
                is_late: false,
                is_slow_to_read: false,
            },
        }
    }

    /// A step begins.
    pub fn note_step(&mut self, now: Moment, has_backlog: bool, is_cluster_full: bool) {
        let stride = now - self.last_step.replace(now).unwrap_or(now);
        // A thread that is starved while it sleeps has short steps that begin late.
        let took = self.last_took.max(stride.saturating_sub(self.step));
        self.load.record(stride, took);
        self.pressure.record(stride, if has_backlog { Duration::MAX } else { took });
        (self.is_step_slow, self.is_cluster_full) = (stride >= timing::TICK, is_cluster_full);
        self.decide(now);
    }

    /// A step has ended.
    pub fn note_step_time(&mut self, took: Duration) {
        self.last_took = took;
    }

    /// The thread that runs the views has said how well it keeps up.
    pub fn note_views(&mut self, load: Load, lap: Duration) {
        (self.views_load, self.lap) = (load, lap);
    }

    /// The host has said what the `median` load of all servers is. If they are overloaded, the next step may be far off.
    pub fn note_cluster(&mut self, now: Moment, median: Load) {
        self.cluster_load = median;
        if median > Load::OVERLOADED {
            self.decide(now);
        }
    }

    /// What to do until the next step.
    pub fn policy(&self) -> Policy {
        self.policy
    }

    fn decide(&mut self, now: Moment) {
        let is_cluster_overloaded = self.cluster_load > Load::OVERLOADED;
        let level = match self.pressure.load().max(self.views_load) {
            load if load >= PUSHING_BACK_FROM => OverloadLevel::PushingBack,
            load if load >= Load::OVERLOADED => OverloadLevel::Rationing,
            // Rationed steps are lighter, so it doesn't stop where it began.
            load if load >= Load::BEHIND && self.policy.is_rationing() => OverloadLevel::Rationing,
            _ if self.is_cluster_full || is_cluster_overloaded => OverloadLevel::RefusingLogins,
            _ => OverloadLevel::None,
        };
        let load = self.load.load().max(self.views_load);
        let is_in_rounds =
            self.is_step_slow || is_cluster_overloaded || level >= OverloadLevel::Rationing;
        if is_in_rounds {
            self.warned_until = now + timing::CLIENT_SILENCE;
        }
        let round = round_at(load.max(self.cluster_load));
        // A server that is slow alone is about to send its clients away, so it asks no more of them than it must.
        let wanted_s = (round_at(self.cluster_load) * ROUNDS_OF_SILENCE).as_secs_f32().ceil();
        let silence = Duration::from_secs_f32(wanted_s).max(timing::SILENCE_WHEN_SLOW);
        self.policy = Policy {
            level,
            load,
            round: is_in_rounds.then_some(round.max(self.lap)),
            silence: if now < self.warned_until { silence } else { timing::CLIENT_SILENCE },
            is_late: load > Load::FULL || is_cluster_overloaded,
            is_slow_to_read: level == OverloadLevel::PushingBack && load >= PUSHING_BACK_FROM,
        };
    }
}

fn round_at(load: Load) -> Duration {
    timing::TICK * u32::from(load.min(Load::MAX).0) / u32::from(Load::FULL.0)
}

#[cfg(test)]
mod tests {
    use super::{OverloadLevel::*, *};

    /// The policy of each step, given runs of steps as (count, milliseconds apart, whether the cluster is full).
    fn policies(runs: &[(u64, u64, bool)], has_backlog: bool) -> Vec<Policy> {
        let (mut overload, mut now) = (Overload::new(timing::STEP), Moment(0));
        let steps =
            runs.iter().flat_map(|&(count, ms, is_full)| (0..count).map(move |_| (ms, is_full)));
        let step = |(stride_ms, is_full)| {
            now = now + Duration::from_millis(stride_ms);
            overload.note_step(now, has_backlog, is_full);
            overload.note_step_time(Duration::from_millis(stride_ms) - timing::STEP);
            overload.policy()
        };
        steps.map(step).collect()
    }

    fn levels(runs: &[(u64, u64, bool)], has_backlog: bool) -> Vec<OverloadLevel> {
        let mut levels = Vec::from_iter(policies(runs, has_backlog).iter().map(|it| it.level));
        levels.dedup();
        levels
    }

    #[test]
    fn overload_degrades_in_order_and_recovers_within_two_seconds() {
        let runs = [
            (10, 20, false),
            (10, 20, true),
            (20, 150, true),
            (1000, 300, true),
            (70, 20, true),
            (1, 20, false),
        ];
        let there_and_back =
            [None, RefusingLogins, Rationing, PushingBack, Rationing, RefusingLogins, None];
        assert_eq!(levels(&runs, false), there_and_back);
    }

    #[test]
    fn a_backlog_degrades_in_the_same_order() {
        assert_eq!(levels(&[(100, 20, false)], true), [None, Rationing, PushingBack]);
    }

    #[test]
    fn rationing_goes_on_at_a_load_at_which_it_would_not_begin() {
        assert_eq!(levels(&[(1000, 60, false)], false), [None]);
        assert_eq!(levels(&[(18, 150, false), (1000, 60, false)], false), [None, Rationing]);
    }

    #[test]
    fn very_slow_steps_count_in_full() {
        assert_eq!(levels(&[(10, 20, false), (4, 700, false)], false), [None, PushingBack]);
    }

    #[test]
    fn a_pause_is_not_overload_and_costs_one_step_in_rounds_and_one_warning() {
        let (mut overload, mut policies) = (Overload::new(timing::STEP), Vec::new());
        for ms in (0..200).step_by(20).chain((60_000..62_000).step_by(20)) {
            overload.note_step(Moment(1000 * ms), false, false);
            policies.push(overload.policy());
        }
        assert!(policies.iter().all(|it| it.level == None));
        assert_eq!(policies.iter().filter(|it| it.round.is_some()).count(), 1);
        policies.dedup_by_key(|it| it.silence);
        let silences = Vec::from_iter(policies.iter().map(|it| it.silence.as_millis()));
        assert_eq!(silences, [1500, 3000, 1500]);
    }

    #[test]
    fn a_server_that_keeps_up_goes_in_rounds_and_refuses_logins_once_most_others_are_overloaded() {
        let mut overload = Overload::new(timing::STEP);
        overload.note_cluster(Moment(0), Load(1500));
        let Policy { level, round, silence, .. } = overload.policy();
        let millis = [round.unwrap(), silence].map(|it| it.as_millis());
        assert_eq!((level, millis), (RefusingLogins, [1500, 5000]));
    }
}
