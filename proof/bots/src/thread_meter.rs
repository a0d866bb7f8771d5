//! How busy the servers' busiest thread was. One full thread makes a server late, however many
//! cores are idle, and slowed time would otherwise hide that.

use std::time::Duration;

use meridian_world::{HashMap, Moment};
use procfs::process::Process;
use serde::{Deserialize, Serialize};

use crate::meter::Sample;

/// A large cluster has thousands of threads, so they are read less often than processes are.
const SAMPLE_EVERY: Duration = Duration::from_secs(3);

/// One thread's mean CPU use.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ThreadUsage {
    /// In cores. Over 1 is possible only in slowed time.
    pub cores: f64,
    /// Its name, and its server's.
    pub name: String,
}

impl ThreadUsage {
    pub(crate) fn busiest(threads: impl Iterator<Item = Self>) -> Option<Self> {
        threads.max_by(|one, other| one.cores.total_cmp(&other.cores))
    }
}

struct Thread {
    name: String,
    /// When it was first and last read, and its CPU ticks then.
    first: (Moment, u64),
    last: (Moment, u64),
}

#[derive(Default)]
pub(crate) struct ThreadMeter {
    next_sample: Moment,
    threads: HashMap<i32, Thread>,
}

impl ThreadMeter {
    pub fn record_if_due(&mut self, now: Moment, servers: &[Sample]) {
        if now < self.next_sample {
            return;
        }
        self.next_sample = now + SAMPLE_EVERY;
        for server in servers {
            let tasks = Process::new(server.pid as i32).and_then(|process| process.tasks());
            for stat in tasks.into_iter().flatten().filter_map(|task| task.ok()?.stat().ok()) {
                let reading = (now, stat.utime + stat.stime);
                let name = || format!("{} of server {}", stat.comm, server.server);
                let new = || Thread { name: name(), first: reading, last: reading };
                self.threads.entry(stat.pid).or_insert_with(new).last = reading;
            }
        }
    }

    /// The thread with the highest mean, over the time in which it was seen.
    pub fn busiest(&self) -> Option<ThreadUsage> {
        let seen_twice = self.threads.values().filter(|it| it.last.0 > it.first.0);
        ThreadUsage::busiest(seen_twice.map(|Thread { name, first, last }| {
            let cpu_s = last.1.saturating_sub(first.1) as f64 / procfs::ticks_per_second() as f64;
            ThreadUsage { cores: cpu_s / (last.0 - first.0).as_secs_f64(), name: name.clone() }
        }))
    }
}
