//! Which of this machine's cores a process may run on. None of this needs root.

use procfs::process::Process;
use rustix::{
    process::Pid,
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

/// How many cores the servers of a run get. The bots get the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum ServerCores {
    /// Servers and bots share every core.
    #[default]
    Shared,
    /// This many, from the start.
    Count(usize),
    /// As many as leave them about this busy, from 0 to 1, by what they use during the warm-up.
    Load(f64),
}

/// Some cores, by their numbers. There is always at least one.
#[derive(Clone, Debug)]
pub(crate) struct Cores(Vec<usize>);

impl Cores {
    /// Those that this thread may use.
    pub fn available() -> Self {
        let allowed = sched_getaffinity(None).expect("a thread may read its own affinity");
        Self((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The first `count`, or all if there are fewer.
    pub fn first(&self, count: usize) -> Self {
        Self(self.0[..count.clamp(1, self.count())].to_vec())
    }

    /// All but the first `count`, if that leaves any.
    pub fn after(&self, count: usize) -> Option<Self> {
        (count < self.count()).then(|| Self(self.0[count..].to_vec()))
    }

    /// Moves every thread of a process here. One that has ended is no error.
    pub fn confine(&self, pid: u32) {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&core| set.set(core));
        let threads = Process::new(pid as i32).and_then(|process| process.tasks());
        for thread in threads.into_iter().flatten().flatten() {
            _ = sched_setaffinity(Pid::from_raw(thread.tid), &set);
        }
    }
}
