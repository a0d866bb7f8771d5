//! How busy each of the servers' threads was. One full thread makes a server late, however many
//! cores are idle.

use std::{collections::BTreeMap, time::Duration};

use meridian_world::{HashMap, Moment};
use procfs::process::Process;
use serde::{Deserialize, Serialize};

use crate::meter::Sample;

/// A large cluster has thousands of threads, so they are read less often than processes are.
const SAMPLE_EVERY: Duration = Duration::from_secs(3);
/// The threads that carry a change. A server's pools have many, of which the busiest stands for all.
const ROLES: [&str; 5] = ["front", "views", "host", "disk", "worker"];

/// One thread's mean CPU use.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ThreadUsage {
    /// In cores.
    pub cores: f64,
    /// Its own name.
    pub name: String,
    /// Its server's.
    pub server: String,
}

/// For each kind of thread and each server: the share of its time, from 0 to 1, in which it worked.
pub type BusyShares = BTreeMap<&'static str, BTreeMap<String, f64>>;

impl ThreadUsage {
    /// A server's work takes `slowness` times as long as its CPU time says, and all that counts.
    pub(crate) fn busy_shares(threads: &[Self], slowness: impl Fn(&str) -> u16) -> BusyShares {
        let mut shares = BusyShares::new();
        for Self { cores, name, server } in threads {
            if let Some(role) = ROLES.into_iter().find(|role| name.starts_with(role)) {
                let share = shares.entry(role).or_default().entry(server.clone()).or_default();
                *share = share.max(cores * f64::from(slowness(server)));
            }
        }
        shares
    }
}

struct Thread {
    name: String,
    server: String,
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
                let (name, reading) = (stat.comm, (now, stat.utime + stat.stime));
                let new = || Thread {
                    name,
                    server: server.server.clone(),
                    first: reading,
                    last: reading,
                };
                self.threads.entry(stat.pid).or_insert_with(new).last = reading;
            }
        }
    }

    /// Each thread's mean, over the time in which it was seen.
    pub fn usage(&self) -> Vec<ThreadUsage> {
        let usage = |Thread { name, server, first, last }: &Thread| {
            let cpu_s = last.1.saturating_sub(first.1) as f64 / procfs::ticks_per_second() as f64;
            let cores = cpu_s / (last.0 - first.0).as_secs_f64();
            ThreadUsage { cores, name: name.clone(), server: server.clone() }
        };
        self.threads.values().filter(|it| it.last.0 > it.first.0).map(usage).collect()
    }
}
