//! Timing each thread's rounds, and keeping the record of them that operators read.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use meridian_trace::{Commit, Feeding, Recent, SlowStep, Step, Task, Thread, Trace};
use meridian_world::{Moment, RegionId, Stamp, timing};

use crate::clock::{Clock, thread_time};

/// Reading a thread's CPU time takes a system call, and a host has hundreds of short rounds a second.
/// So a reading this recent is used again, and a slow step's CPU time may be too high by as much.
const CPU_READING_KEEPS: Duration = Duration::from_millis(5);

/// One server's record. Reading it never waits for a step, so a stuck server can be asked too.
#[derive(Clone, Debug)]
pub struct Tracer {
    clock: Clock,
    records: Arc<Mutex<Records>>,
}

#[derive(Debug, Default)]
struct Records {
    /// Each thread has its own, so that a slow disk can't crowd out the front's.
    slow_steps: [Recent<SlowStep, 128>; 4],
    /// About five seconds of them.
    steps: Recent<Step, 256>,
    feedings: Recent<Feeding, 512>,
    /// As long a time, for a server that owns eight busy regions.
    commits: Recent<Commit, 4096>,
}

impl Tracer {
    pub(crate) fn new(clock: Clock) -> Self {
        Self { clock, records: Arc::default() }
    }

    /// What has been recorded from `since` on, which may be the `now` of an earlier reading.
    pub fn read(&self, since: Moment) -> Trace {
        let (records, now) = self.lock();
        Trace {
            now,
            slow_steps: records.slow_steps.iter().flat_map(|it| it.since(since)).copied().collect(),
            steps: records.steps.since(since).cloned().collect(),
            feedings: records.feedings.since(since).cloned().collect(),
            commits: records.commits.since(since).copied().collect(),
        }
    }

    /// The slow steps that ended within the last `span`.
    pub fn slow_steps(&self, span: Duration) -> Vec<SlowStep> {
        let (records, Moment(now_us)) = self.lock();
        let since = Moment(now_us.saturating_sub(span.as_micros().try_into().unwrap_or(u64::MAX)));
        records.slow_steps.iter().flat_map(|it| it.since(since)).copied().collect()
    }

    pub(crate) fn add_step(&self, began: Moment, forwarded: Moment) {
        let [began, forwarded] = [began, forwarded].map(|it| self.clock.since_1970(it));
        let (mut records, now) = self.lock();
        records.steps.push(now, Step { began, forwarded });
    }

    /// The views have just taken in deliveries that brought these regions' feeds so far.
    pub(crate) fn add_feeding(&self, mut feeds: Vec<(RegionId, Stamp)>) {
        feeds.sort_unstable_by(|one, other| other.cmp(one));
        feeds.dedup_by_key(|(region, _)| *region);
        let (mut records, now) = self.lock();
        records.feedings.push(now, Feeding { fed: now, feeds });
    }

    pub(crate) fn add_commit(&self, commit: Commit) {
        let [proposed, committed] =
            [commit.proposed, commit.committed].map(|it| self.clock.since_1970(it));
        let (mut records, now) = self.lock();
        records.commits.push(now, Commit { proposed, committed, ..commit });
    }

    /// The time is read under the lock, so that no record is added before a reading that lacks it.
    fn lock(&self) -> (MutexGuard<'_, Records>, Moment) {
        let records = self.records.lock().expect("no holder panics");
        (records, self.clock.since_1970(self.clock.now()))
    }
}

/// Times the rounds of the thread that made it, and records those that are slow.
pub(crate) struct Stopwatch {
    tracer: Tracer,
    thread: Thread,
    due: Moment,
    /// When the last task ended.
    lap: Moment,
    longest: (Duration, Task),
    /// The thread's CPU time when the round was due, or between rounds when the last one ended.
    cpu_time: Duration,
    cpu_read_at: Moment,
}

impl Stopwatch {
    pub fn new(tracer: &Tracer, thread: Thread) -> Self {
        let (now, longest) = (tracer.clock.now(), (Duration::ZERO, Task::Starting));
        Self {
            tracer: tracer.clone(),
            thread,
            due: now,
            lap: now,
            longest,
            cpu_time: thread_time(),
            cpu_read_at: now,
        }
    }

    /// Begins a round that was `due` then.
    pub fn start(&mut self, due: Moment, now: Moment) {
        self.due = due.max(self.lap).min(now);
        let lateness = now - self.due;
        if now - self.cpu_read_at > CPU_READING_KEEPS {
            // Whatever it did since its last round may be what made it late.
            self.cpu_time = self.cpu_time.max(thread_time().saturating_sub(lateness));
            self.cpu_read_at = now;
        }
        (self.lap, self.longest) = (now, (lateness, Task::Starting));
    }

    /// Ends one task of the round, and returns the time.
    pub fn lap(&mut self, task: Task) -> Moment {
        let now = self.tracer.clock.now();
        let took = now - std::mem::replace(&mut self.lap, now);
        if took > self.longest.0 {
            self.longest = (took, task);
        }
        now
    }

    /// Ends the round, and with it its last task.
    pub fn stop(&mut self, task: Task) {
        let ended = self.lap(task);
        let (before, is_slow) = (self.cpu_time, ended - self.due > timing::STEP);
        if is_slow || ended - self.cpu_read_at > CPU_READING_KEEPS {
            (self.cpu_time, self.cpu_read_at) = (thread_time(), ended);
        }
        if !is_slow {
            return;
        }
        let [due, ended] = [self.due, ended].map(|it| self.tracer.clock.since_1970(it));
        let [cpu_us, task_us] =
            [self.cpu_time - before, self.longest.0].map(|it| it.as_micros() as u64);
        let step =
            SlowStep { thread: self.thread, due, ended, cpu_us, task: self.longest.1, task_us };
        let (mut records, now) = self.tracer.lock();
        records.slow_steps[self.thread as usize].push(now, step);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_step_says_whether_its_thread_was_working() {
        let (clock, long) = (Clock::start(), 2 * timing::STEP);
        let tracer = Tracer::new(clock);
        let mut stopwatch = Stopwatch::new(&tracer, Thread::Front);
        let began = clock.now();
        stopwatch.start(began, began);
        let until = thread_time() + long;
        while thread_time() < until {}
        stopwatch.stop(Task::Frames);

        let due = clock.now();
        std::thread::sleep(long);
        stopwatch.start(due, clock.now());
        stopwatch.stop(Task::Frames);

        let trace = tracer.read(Moment(0));
        let [working, stalled] = trace.slow_steps[..] else { panic!("{trace:?}") };
        assert!(working.task == Task::Frames && u128::from(working.cpu_us) >= long.as_micros());
        assert!(stalled.to_string().starts_with("its front was stalled"), "{stalled}");
        assert_eq!(tracer.read(Moment(trace.now.0 + 1)).slow_steps, []);
    }
}
