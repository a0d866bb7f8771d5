//! A machine's CPU, which a server's threads share.

use std::time::Duration;

use meridian_node::CpuTime;
use meridian_world::Moment;

/// A machine may use this much of its allowance at once, as a container may of its CPU quota.
const BURST: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Thread {
    Front,
    Host,
    Views,
}

/// Each thread has a core to itself while the machine is within its allowance. Beyond that, the
/// threads that have work share the allowance equally, and wait for the rest of the time.
pub(super) struct Cpu {
    /// The allowance. It need not be whole.
    cores: f64,
    /// What that is with no fault.
    usual_cores: f64,
    /// The most of a core that any one thread gets.
    top_speed: f64,
    /// What has been allowed lately, and not used.
    credit_us: f64,
    /// The work that each thread has yet to do.
    left_us: [f64; 3],
    /// The work that each has done.
    used_us: [f64; 3],
    now: Moment,
}

impl Cpu {
    /// As many cores as a server's threads can use.
    pub const UNLIMITED: f64 = 3.0;

    pub fn new() -> Self {
        Self {
            cores: Self::UNLIMITED,
            usual_cores: Self::UNLIMITED,
            top_speed: 1.0,
            credit_us: 0.0,
            left_us: [0.0; 3],
            used_us: [0.0; 3],
            now: Moment(0),
        }
    }

    pub fn allow(&mut self, now: Moment, cores: f64) {
        self.advance(now);
        self.cores = cores;
    }

    pub fn set_usual_allowance(&mut self, cores: f64) {
        self.usual_cores = cores;
    }

    #[cfg(test)]
    pub fn set_top_speed(&mut self, now: Moment, share: f64) {
        self.advance(now);
        self.top_speed = share;
    }

    /// Gives a thread more to do.
    pub fn give(&mut self, thread: Thread, work: Duration) {
        self.left_us[thread as usize] += work.as_micros() as f64;
    }

    /// The process has ended.
    pub fn drop_work(&mut self) {
        self.left_us = [0.0; 3];
    }

    pub fn is_busy(&self, thread: Thread) -> bool {
        self.left_us[thread as usize] > 0.0
    }

    /// All the work that it has done.
    pub fn used(&self) -> CpuTime {
        let [process, host] = [self.used_us.iter().sum(), self.used_us[Thread::Host as usize]]
            .map(|us: f64| Duration::from_micros(us as u64));
        CpuTime { process, host, cores: self.usual_cores as f32 }
    }

    /// When a thread will finish, or else slow down, if none is given more meanwhile.
    pub fn next_change(&self) -> Option<Moment> {
        let least_us = self.running().map(|it| self.left_us[it]).reduce(f64::min)?;
        let overdraft = self.speed() * self.busy_threads() - self.cores;
        let credit_lasts_us = if self.credit_us > 0.0 && overdraft > 0.0 {
            self.credit_us / overdraft
        } else {
            f64::MAX
        };
        Some(Moment(self.now.0 + (least_us / self.speed()).min(credit_lasts_us).ceil() as u64))
    }

    pub fn advance(&mut self, now: Moment) {
        while self.now < now {
            let until = self.next_change().map_or(now, |change| change.min(now));
            let elapsed_us = (until.0 - self.now.0) as f64;
            let each_us = elapsed_us * self.speed();
            let done_us = each_us * self.busy_threads();
            for thread in self.running() {
                self.left_us[thread] = (self.left_us[thread] - each_us).max(0.0);
                self.used_us[thread] += each_us;
            }
            let most_credit_us = self.cores * BURST.as_micros() as f64;
            let credit_us =
                (self.credit_us + self.cores * elapsed_us - done_us).min(most_credit_us);
            // Less than a microsecond is only what rounding has left.
            self.credit_us = if credit_us < 1.0 { 0.0 } else { credit_us };
            self.now = until;
        }
    }

    fn busy_threads(&self) -> f64 {
        self.running().count() as f64
    }

    /// The threads that have work.
    fn running(&self) -> impl Iterator<Item = usize> + use<> {
        let left_us = self.left_us;
        (0..3).filter(move |&it| left_us[it] > 0.0)
    }

    /// The share of a core that each busy thread has.
    fn speed(&self) -> f64 {
        let share = if self.credit_us > 0.0 { 1.0 } else { self.cores / self.busy_threads() };
        share.min(self.top_speed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When each thread finishes, in milliseconds, if it is given so many after a second's rest.
    fn finishes_ms(cores: f64, work_ms: [u64; 2]) -> [u64; 2] {
        let (mut cpu, start, mut ends) = (Cpu::new(), Moment(1_000_000), [0; 2]);
        cpu.allow(Moment(0), cores);
        cpu.advance(start);
        let threads = [Thread::Front, Thread::Host];
        threads
            .into_iter()
            .for_each(|it| cpu.give(it, Duration::from_millis(work_ms[it as usize])));
        while let Some(next) = cpu.next_change() {
            for thread in threads.into_iter().filter(|&it| cpu.is_busy(it)) {
                ends[thread as usize] = ((next - start).as_micros() as u64 + 500) / 1000;
            }
            cpu.advance(next);
        }
        ends
    }

    #[test]
    fn short_work_runs_at_full_speed_and_long_work_shares_the_allowance() {
        assert_eq!(finishes_ms(0.5, [10, 5]), [10, 5]);
        // The first 5 ms are on credit.
        assert_eq!(finishes_ms(0.1, [100, 0]), [950, 0]);
        assert_eq!(finishes_ms(0.1, [100, 20]), [1150, 350]);
    }
}
