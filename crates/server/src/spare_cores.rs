//! How many threads a pool may use, going by the cores that nothing else wants.
//!
//! Work costs more in all when it is shared. So on a full machine, a late server that woke more threads would
//! make itself and its neighbours later still, and they would all wake more.
//!
//! - **It measures** the *spare* cores over the last [`WINDOW`]: the time for which the kernel had nothing to run
//!   on this process's cores, or what was left of its CPU quota if that is less. What the pool's own further
//!   threads used counts as spare too, so that using an idle core is no reason to give it back.
//!   Work of a lower priority leaves no core idle either, but gives way. So half a core is taken to be idle for as
//!   long as the calling thread is hardly kept waiting.
//! - **It moves** the most threads that one batch may use. A second thread needs half a spare core. Each one after
//!   that needs another quarter of all the cores, since every pool on the machine sees the same idle ones.
//!   With less than a quarter spare, even the second is only for a batch that would take over a whole step,
//!   or for a caller that has no slack.
//! - **It is stopped** by the size of the pool, and by the batch, which takes no thread that it doesn't need.
//!
//! Only Linux gives the figures. Elsewhere all cores count as spare.

use std::time::{Duration, Instant};

/// The kernel counts each core's idle time in hundredths of a second, so a shorter time would say little.
const WINDOW: Duration = Duration::from_millis(100);

/// What a second thread needs, in cores.
const HALF_A_CORE: f32 = 0.5;
/// A thread that waits for a core for less than this part of its time is hardly kept waiting.
const LITTLE_WAITING: f32 = 0.02;

/// What a batch may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Allowance {
    /// With the caller.
    pub threads: usize,
    /// Whether cores are so few that only a batch which would make its server late may have more than one.
    pub is_scarce: bool,
}

/// One pool's judgement of the machine.
pub(crate) struct SpareCores {
    last: Option<Reading>,
    read_at: Instant,
    allowance: Allowance,
}

/// The kernel's running totals at one time.
#[derive(Clone, Copy, Default)]
struct Reading {
    at: Duration,
    /// Of all the cores that the process may run on.
    idle: Duration,
    /// How many cores' time the process may use, and what it has used.
    quota: usize,
    used: Duration,
    /// What the pool's further threads have used.
    borrowed: Duration,
    /// For how long the calling thread has been ready to run, with no core.
    waited: Duration,
}

impl SpareCores {
    pub fn new() -> Self {
        let last = kernel::read(Duration::ZERO);
        Self {
            last,
            read_at: Instant::now(),
            allowance: Allowance { threads: usize::MAX, is_scarce: false },
        }
    }

    /// A judgement that never changes.
    #[cfg(test)]
    pub fn fixed(threads: usize, is_scarce: bool) -> Self {
        Self { last: None, read_at: Instant::now(), allowance: Allowance { threads, is_scarce } }
    }

    /// What a batch may have now. The pool's further threads have `borrowed` so much CPU so far.
    ///
    /// Call it only when a thread is wanted. A server that wants none then never asks the kernel.
    pub fn allowance(&mut self, borrowed: Duration) -> Allowance {
        if let Some(last) = self.last.filter(|_| self.read_at.elapsed() >= WINDOW) {
            self.read_at = Instant::now();
            if let Some(next) = kernel::read(borrowed) {
                (self.allowance, self.last) = (next.allowance_since(&last), Some(next));
            }
        }
        self.allowance
    }
}

impl Reading {
    fn allowance_since(&self, earlier: &Self) -> Allowance {
        let in_cores = |total: fn(&Self) -> Duration| {
            total(self).saturating_sub(total(earlier)).div_duration_f32(self.at - earlier.at)
        };
        let given_way = if in_cores(|it| it.waited) < LITTLE_WAITING { HALF_A_CORE } else { 0.0 };
        let unused =
            in_cores(|it| it.idle).max(given_way).min(self.quota as f32 - in_cores(|it| it.used));
        let spare = unused + in_cores(|it| it.borrowed);
        let for_each_more = (self.quota as f32 / 4.0).max(1.0);
        let threads = if spare < HALF_A_CORE {
            1
        } else {
            2 + ((spare - HALF_A_CORE) / for_each_more) as usize
        };
        Allowance { threads, is_scarce: spare < self.quota as f32 / 4.0 }
    }
}

#[cfg(target_os = "linux")]
mod kernel {
    use std::{fs, thread, time::Duration};

    use rustix::{
        param::clock_ticks_per_second,
        thread::{CpuSet, sched_getaffinity},
        time::{ClockId, clock_gettime},
    };

    use super::Reading;

    pub(super) fn read(borrowed: Duration) -> Option<Reading> {
        let own = sched_getaffinity(None).ok()?;
        let is_own = |core: usize| core < CpuSet::MAX_CPU && own.is_set(core);
        let ticks = idle_ticks(&fs::read_to_string("/proc/stat").ok()?, is_own)?;
        Some(Reading {
            at: time(ClockId::Monotonic),
            idle: Duration::from_secs(ticks) / clock_ticks_per_second() as u32,
            quota: thread::available_parallelism().ok()?.get(),
            used: time(ClockId::ProcessCPUTime),
            borrowed,
            waited: run_delay().unwrap_or_default(),
        })
    }

    fn run_delay() -> Option<Duration> {
        let times = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        times.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
    }

    fn time(clock: ClockId) -> Duration {
        clock_gettime(clock).try_into().unwrap_or_default()
    }

    /// Sums the idle time of some cores, from the text of `/proc/stat`. Some sandboxes show only zeros, which say nothing.
    fn idle_ticks(stat: &str, is_own: impl Fn(usize) -> bool) -> Option<u64> {
        let of_core = |line: &str| {
            let (core, times) = line.strip_prefix("cpu")?.split_once(' ')?;
            // The fourth is `idle`, and the fifth is `iowait`, in which the core is idle too.
            let idle = times.split(' ').skip(3).take(2).flat_map(str::parse::<u64>);
            is_own(core.parse().ok()?).then(|| idle.sum::<u64>())
        };
        Some(stat.lines().filter_map(of_core).sum()).filter(|&ticks: &u64| ticks > 0)
    }

    #[test]
    fn only_the_idle_time_of_a_processs_own_cores_counts() {
        let stat = "cpu  9 9 9 700 70 9\ncpu0 3 3 3 100 10 3\ncpu2 3 3 3 200 20 3\ncpu3 3 3 3 400 40 3\nintr 5 5";
        assert_eq!(idle_ticks(stat, |core| core < 3), Some(330));
        assert_eq!(idle_ticks("cpu  0 0 0 0 0\ncpu0 0 0 0 0 0", |_| true), None);
    }
}

#[cfg(not(target_os = "linux"))]
mod kernel {
    use std::time::Duration;

    pub(super) fn read(_borrowed: Duration) -> Option<super::Reading> {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The threads of a pool of 4, after a window with so many cores idle, used by its process, and borrowed by it.
    /// The caller waited for a tenth of the time.
    fn threads(quota: usize, in_cores: [f32; 3]) -> usize {
        let [idle, used, borrowed] = in_cores.map(|it| WINDOW.mul_f32(it));
        Reading { at: WINDOW, idle, quota, used, borrowed, waited: WINDOW / 10 }
            .allowance_since(&Reading::default())
            .threads
            .min(4)
    }

    #[test]
    fn a_server_with_a_machine_to_itself_takes_its_idle_cores_and_keeps_them() {
        assert_eq!(threads(4, [2.8, 1.2, 0.0]), 4);
        assert_eq!(threads(4, [0.0, 4.0, 2.8]), 4);
        assert_eq!(threads(2, [0.7, 1.3, 0.0]), 2);
    }

    #[test]
    fn a_server_takes_fewer_threads_as_its_neighbours_fill_the_machine() {
        let by_idle_cores = [24.0, 12.0, 4.0, 0.1].map(|idle| threads(32, [idle, 2.0, 0.3]));
        assert_eq!(by_idle_cores, [4, 3, 2, 1]);
    }

    #[test]
    fn cores_are_scarce_once_under_a_quarter_are_spare() {
        let is_scarce = |(quota, idle): (usize, f32)| {
            let reading =
                Reading { at: WINDOW, idle: WINDOW.mul_f32(idle), quota, ..Reading::default() };
            reading.allowance_since(&Reading::default()).is_scarce
        };
        assert_eq!([(32, 9.0), (32, 7.0), (2, 0.7)].map(is_scarce), [false, true, false]);
    }

    #[test]
    fn work_that_fills_the_machine_but_gives_way_leaves_a_server_its_second_thread() {
        let by_waiting = [1, 10].map(|ms| {
            let waited = Duration::from_millis(ms);
            let reading =
                Reading { at: WINDOW, quota: 8, used: WINDOW, waited, ..Reading::default() };
            reading.allowance_since(&Reading::default()).threads
        });
        assert_eq!(by_waiting, [2, 1]);
    }

    #[test]
    fn a_server_that_has_used_its_quota_borrows_nothing_from_an_idle_machine() {
        assert_eq!([1.0, 1.9].map(|used| threads(2, [60.0, used, 0.0])), [2, 1]);
    }
}
