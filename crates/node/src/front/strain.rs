//! What gives way when a server has more than it can do, and in what order.

use std::time::Duration;

use meridian_world::Moment;

/// One late step counts for no more than this, so that a pause isn't taken for overload.
const MAX_STRIDE: Duration = Duration::from_millis(200);
const RATIONING_AFTER: Duration = Duration::from_millis(800);
const REFUSING_AFTER: Duration = Duration::from_millis(2000);
const PUSHING_BACK_AFTER: Duration = Duration::from_millis(3000);
const MAX_ARREARS: Duration = Duration::from_millis(3500);

/// Each level also does what those before it do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Relief {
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
#[derive(Default)]
pub(super) struct Strain {
    arrears: Duration,
    last_step: Option<Moment>,
}

impl Strain {
    /// A step begins. It is behind if it comes more than `limit` after the last one.
    pub fn note_step(&mut self, now: Moment, limit: Duration, has_backlog: bool) {
        let stride = now - self.last_step.replace(now).unwrap_or(now);
        self.arrears = if has_backlog || stride > limit {
            MAX_ARREARS.min(self.arrears + stride.min(MAX_STRIDE))
        } else {
            self.arrears.saturating_sub(2 * stride)
        };
    }

    pub fn relief(&self) -> Relief {
        match self.arrears {
            arrears if arrears >= PUSHING_BACK_AFTER => Relief::PushingBack,
            arrears if arrears >= REFUSING_AFTER => Relief::RefusingLogins,
            arrears if arrears >= RATIONING_AFTER => Relief::Rationing,
            _ => Relief::None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The levels that a server goes through, given runs of steps as (count, milliseconds apart).
    fn levels(runs: &[(u64, u64)]) -> Vec<Relief> {
        let (mut strain, mut now, mut levels) = (Strain::default(), Moment(0), Vec::new());
        for stride_ms in runs.iter().flat_map(|&(count, ms)| (0..count).map(move |_| ms)) {
            now = now + Duration::from_millis(stride_ms);
            strain.note_step(now, Duration::from_millis(100), false);
            levels.push(strain.relief());
        }
        levels.dedup();
        levels
    }

    #[test]
    fn overload_degrades_in_order_and_recovers_within_two_seconds() {
        use Relief::*;
        let there_and_back =
            [None, Rationing, RefusingLogins, PushingBack, RefusingLogins, Rationing, None];
        assert_eq!(levels(&[(10, 20), (1000, 150), (100, 20)]), there_and_back);
    }

    #[test]
    fn a_pause_is_not_overload() {
        assert_eq!(levels(&[(10, 20), (1, 60_000), (10, 20)]), [Relief::None]);
    }
}
