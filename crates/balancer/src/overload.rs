//! What gives way when a server has more than it can do, and in what order.

use std::time::Duration;

use meridian_world::Moment;

/// A late step counts for no more than this, or than the one before: a pause isn't overload.
const MAX_STRIDE: Duration = Duration::from_millis(200);
const RATIONING_AFTER: Duration = Duration::from_millis(800);
const REFUSING_AFTER: Duration = Duration::from_millis(2000);
const PUSHING_BACK_AFTER: Duration = Duration::from_millis(3000);
const MAX_ARREARS: Duration = Duration::from_millis(3500);
/// While rationing is enough, arrears go no higher, and so no harsher remedy follows.
const RATIONED_ARREARS: Duration = Duration::from_millis(1400);

const STRIDES_REMEMBERED: u32 = 4;

/// Each level also does what those before it do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum OverloadLevel {
    /// All is well.
    #[default]
    None,
    /// Viewers' budgets are cut, which slows distant objects.
    Rationing,
    /// New logins are refused, with a time to retry.
    RefusingLogins,
    /// The heavier writers are read only as fast as they are answered.
    PushingBack,
}

/// How long the server has been behind, less twice how long it has since kept up.
pub struct Overload {
    /// Steps further apart than a tick are always behind.
    tick: Duration,
    /// Under rationing they are light, so they are behind unless they come about on time.
    slow_step: Duration,
    arrears: Duration,
    last_step: Option<Moment>,
    last_stride: Duration,
    /// How far apart the last few steps have been.
    mean_stride: Duration,
}

impl Overload {
    /// For a server that should step this often.
    pub fn new(step: Duration, steps_per_tick: u32) -> Self {
        let (tick, slow_step) = (step * steps_per_tick, step + step / 2);
        let (arrears, last_step) = (Duration::ZERO, None);
        Self { tick, slow_step, arrears, last_step, last_stride: step, mean_stride: step }
    }

    /// A step begins.
    pub fn note_step(&mut self, now: Moment, has_backlog: bool) {
        let stride = now - self.last_step.replace(now).unwrap_or(now);
        let earlier = self.mean_stride * (STRIDES_REMEMBERED - 1);
        self.mean_stride = (earlier + stride.min(self.tick)) / STRIDES_REMEMBERED;
        let deserved = if has_backlog || stride > self.tick {
            MAX_ARREARS
        } else if self.is_overloaded() && stride > self.slow_step {
            RATIONED_ARREARS
        } else {
            Duration::ZERO
        };
        let counted = stride.min(MAX_STRIDE.max(std::mem::replace(&mut self.last_stride, stride)));
        self.arrears =
            deserved.clamp(self.arrears.saturating_sub(2 * stride), self.arrears + counted);
    }

    /// Whether anything has had to give way.
    pub fn is_overloaded(&self) -> bool {
        self.level() > OverloadLevel::None
    }

    /// Whether more clients would be too much just now.
    pub fn is_behind(&self) -> bool {
        self.is_overloaded() || self.mean_stride > self.slow_step
    }

    /// What is giving way now.
    pub fn level(&self) -> OverloadLevel {
        match self.arrears {
            arrears if arrears >= PUSHING_BACK_AFTER => OverloadLevel::PushingBack,
            arrears if arrears >= REFUSING_AFTER => OverloadLevel::RefusingLogins,
            arrears if arrears >= RATIONING_AFTER => OverloadLevel::Rationing,
            _ => OverloadLevel::None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The levels that a server goes through, given runs of steps as (count, milliseconds apart).
    fn levels(runs: &[(u64, u64)]) -> Vec<OverloadLevel> {
        let (mut overload, mut now, mut levels) =
            (Overload::new(Duration::from_millis(20), 5), Moment(0), Vec::new());
        for stride_ms in runs.iter().flat_map(|&(count, ms)| (0..count).map(move |_| ms)) {
            now = now + Duration::from_millis(stride_ms);
            overload.note_step(now, false);
            levels.push(overload.level());
        }
        levels.dedup();
        levels
    }

    #[test]
    fn overload_degrades_in_order_and_recovers_within_two_seconds() {
        use OverloadLevel::*;
        let there_and_back =
            [None, Rationing, RefusingLogins, PushingBack, RefusingLogins, Rationing, None];
        assert_eq!(levels(&[(10, 20), (1000, 150), (100, 20)]), there_and_back);
    }

    #[test]
    fn logins_are_refused_only_while_rationing_is_not_enough() {
        use OverloadLevel::*;
        assert_eq!(levels(&[(10, 150), (1000, 60)]), [None, Rationing]);
        let eased = [None, Rationing, RefusingLogins, Rationing];
        assert_eq!(levels(&[(18, 150), (1000, 60)]), eased);
    }

    #[test]
    fn very_slow_steps_count_in_full() {
        assert_eq!(levels(&[(10, 20), (4, 700)]).last(), Some(&OverloadLevel::RefusingLogins));
    }

    #[test]
    fn a_pause_is_not_overload() {
        assert_eq!(levels(&[(10, 20), (1, 60_000), (10, 20)]), [OverloadLevel::None]);
    }
}
