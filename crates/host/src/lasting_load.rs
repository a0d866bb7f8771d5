//! The cluster's load, once most servers have been short of CPU for longer than a hiccup could explain.
//!
//! One pause or one slow fsync raises the measure for a while. Timeouts may stretch for that at no
//! cost. But what delays changes on purpose would make them late after the hiccup has ended. It
//! saves only CPU, so slow disks are no reason for it either.

use std::time::Duration;

use meridian_mesh::Load;
use meridian_world::{Moment, timing};

/// The highest load comes down in this long.
const HICCUP: Duration = timing::LOAD_MEMORY.saturating_mul(3);

#[derive(Default)]
pub(crate) struct LastingLoad {
    overloaded_since: Option<Moment>,
    load: Load,
}

impl LastingLoad {
    /// Takes each working server's load, and whether it is starved of CPU. `now` is the steady clock's.
    pub fn note(&mut self, now: Moment, servers: impl Iterator<Item = (Load, bool)>) {
        let median =
            Load::median(servers.map(|(load, is_starved)| if is_starved { load } else { Load(0) }));
        let since = self.overloaded_since.unwrap_or(now);
        self.overloaded_since = (median >= Load::OVERLOADED).then_some(since);
        let has_lasted = self.overloaded_since.is_some_and(|since| now - since >= HICCUP);
        self.load = if has_lasted { median } else { Load(0) };
    }

    /// The median while an overload lasts, and otherwise 0.
    pub fn load(&self) -> Load {
        self.load
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_overload_that_outlasts_a_hiccup_counts() {
        let mut lasting = LastingLoad::default();
        let medians = [2000, 700, 270, 100, 900, 900, 900, 900, 600, 200];
        let loads = (0..).zip(medians).map(|(half_seconds, median)| {
            lasting.note(Moment(half_seconds * 500_000), [(Load(median), true)].into_iter());
            lasting.load().0
        });
        assert_eq!(Vec::from_iter(loads), [0, 0, 0, 0, 0, 0, 0, 900, 600, 0]);
    }

    #[test]
    fn slow_disks_do_not_count() {
        let mut lasting = LastingLoad::default();
        for second in 0..5 {
            lasting.note(Moment(second * 1_000_000), [(Load(900), false); 3].into_iter());
        }
        assert_eq!(lasting.load(), Load(0));
    }
}
