//! The view's settings.

use std::time::Duration;

use meridian_world::timing;

use crate::Step;

/// How often viewers are served, and how much.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Config {
    /// How often [`View::step`](crate::View::step) is called, while the server keeps up.
    pub step_ms: u32,
    /// Each viewer is due at least once in so many steps.
    pub steps_per_tick: u32,
    /// The budget of a viewer that asks for no less.
    pub budget_bytes_per_s: u32,
    /// Whether every viewer in a crowd is sent all that its budget allows, even if it hasn't asked.
    pub spends_budgets: bool,
    /// Whether every viewer gets all but its nearest objects only twice a second, even if it hasn't asked.
    ///
    /// That halves a city's bytes. It is off because those objects may then be 750 ms old. Turn it on if
    /// nobody aims at distant things. See journal/less-detail.md.
    pub less_detail: bool,
    /// So many viewers of one cell are served in one step, however full that is.
    pub neighbours_together: u32,
    /// Sets of so many objects share their encoded states as they change views. Smaller ones share too little to be
    /// worth that table's memory.
    pub large_set: u32,
    /// A mistake to make on purpose. It has no effect without the feature `planted-bugs`.
    pub bug: Option<Bug>,
}

impl Config {
    /// The budget for which freshness is promised. A lower one stretches the limits in proportion.
    pub const FULL_BUDGET_BYTES_PER_S: u32 = 200_000;

    /// The time from one step to the next.
    pub fn step_length(&self) -> Duration {
        Duration::from_millis(self.step_ms.into())
    }

    /// The time from one of a viewer's frames to the next.
    pub fn tick_length(&self) -> Duration {
        self.step_length() * self.steps_per_tick
    }

    pub(crate) fn has(&self, bug: Bug) -> bool {
        cfg!(feature = "planted-bugs") && self.bug == Some(bug)
    }

    pub(crate) fn tick(&self) -> Step {
        self.steps_per_tick.into()
    }

    /// The whole steps in a span of time.
    pub(crate) fn steps_in(&self, span_ms: u32) -> Step {
        (span_ms / self.step_ms).into()
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            step_ms: timing::STEP.as_millis() as u32,
            steps_per_tick: (timing::TICK.as_millis() / timing::STEP.as_millis()) as u32,
            budget_bytes_per_s: Self::FULL_BUDGET_BYTES_PER_S,
            spends_budgets: false,
            less_detail: false,
            neighbours_together: 128,
            large_set: 2_048,
            bug: None,
        }
    }
}

/// A mistake that the simulator must be able to catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// An object stays on the layer that it had when it came into the mirror.
    IgnoreNewLayers,
    /// A camera is seen like any avatar.
    ShowCameras,
    /// What a viewer brings from its last view is judged by the world's threshold, and not its own.
    KeepBroughtByWorldThreshold,
    /// A new view sends events that the last one has sent.
    RepeatEvents,
    /// A new view passes over the events that came before it opened.
    SkipEvents,
    /// An update doesn't say which properties were cleared.
    KeepClearedProperties,
    /// An event is sent whichever layer its object was on when it emitted it.
    IgnoreLayersOfEvents,
    /// A subscriber sees what any camera would.
    SubscribeByRule,
    /// A new view takes no notice of which held objects hang from which.
    ForgetHeldParents,
}
