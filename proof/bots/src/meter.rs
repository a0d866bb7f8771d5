//! The servers' CPU and memory, as the operating system counts them.

use meridian_launcher::LocalCluster;
use meridian_world::{HashMap, Moment};
use procfs::{WithCurrentSystemInfo, process::Process};
use serde::{Deserialize, Serialize};

use crate::{
    attackers, machines,
    thread_meter::{ThreadMeter, ThreadUsage},
};

/// What servers used while they were measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// The mean of all together, in user and kernel time.
    pub cores: f64,
    /// The mean of the busiest, through all its restarts.
    pub busiest_cores: f64,
    /// The most that all together held at once.
    pub rss_bytes: u64,
}

impl Usage {
    /// The usage of two machines together.
    pub fn and(self, other: Self) -> Self {
        Self {
            cores: self.cores + other.cores,
            busiest_cores: self.busiest_cores.max(other.busiest_cores),
            rss_bytes: self.rss_bytes + other.rss_bytes,
        }
    }
}

/// One process, as it is now.
#[derive(Clone, Debug)]
pub struct Sample {
    /// The same for all the processes that one server has been.
    pub server: String,
    pub pid: u32,
    pub cpu_ticks: u64,
    pub rss_bytes: u64,
}

impl Sample {
    /// The process `pid`, if it is running.
    fn of(server: impl ToString, pid: u32) -> Option<Self> {
        let stat = Process::new(pid as i32).and_then(|process| process.stat()).ok()?;
        let (cpu_ticks, rss_bytes) = (stat.utime + stat.stime, stat.rss_bytes().get());
        Some(Self { server: server.to_string(), pid, cpu_ticks, rss_bytes })
    }

    /// This process, which hosts the embedded directory. All of it counts but the attackers' threads.
    fn of_this_process() -> Option<Self> {
        let threads = Process::myself().ok()?.tasks().ok()?.filter_map(|it| it.ok()?.stat().ok());
        let others =
            threads.filter(|it| [attackers::THREAD, machines::THREAD].contains(&&*it.comm));
        let other_ticks = others.map(|thread| thread.utime + thread.stime).sum();
        let whole = Self::of("directory", std::process::id())?;
        Some(Self { cpu_ticks: whole.cpu_ticks.saturating_sub(other_ticks), ..whole })
    }

    /// Each server of a local cluster, unless it is stopped.
    pub fn of_cluster(cluster: &LocalCluster) -> Vec<Option<Self>> {
        cluster.pids().into_iter().enumerate().map(|(server, pid)| Self::of(server, pid?)).collect()
    }

    /// Every `meridian serve` and every etcd on this machine, or only those with this `parent`.
    pub fn of_all_servers(parent: Option<u32>) -> Vec<Self> {
        let sample = |process: Process| {
            let stat =
                process.stat().ok().filter(|it| parent.is_none_or(|pid| it.ppid as u32 == pid))?;
            let (name, words) = (stat.comm, process.cmdline().ok()?);
            let serves = name == "meridian" && words.get(1).is_some_and(|word| word == "serve");
            let own_name = words.iter().skip_while(|word| *word != "--name").nth(1).cloned();
            let server = own_name.filter(|_| serves).unwrap_or_else(|| words.join(" "));
            (serves || name == "etcd").then(|| Self::of(server, process.pid as u32))?
        };
        let processes = procfs::process::all_processes().into_iter().flatten().flatten();
        processes.filter_map(sample).collect()
    }
}

/// Adds samples up, from the first that it is given to the last.
#[derive(Default)]
pub struct Meter {
    span: Option<(Moment, Moment)>,
    last_ticks: HashMap<u32, u64>,
    ticks_by_server: HashMap<String, u64>,
    peak_rss_bytes: u64,
    threads: ThreadMeter,
}

impl Meter {
    /// Takes in a local cluster's servers and its directory.
    pub fn record_cluster(&mut self, now: Moment, cluster: &LocalCluster) {
        self.record_servers(now, Sample::of_cluster(cluster));
    }

    /// The same, for servers that have just been sampled.
    pub(crate) fn record_servers(&mut self, now: Moment, servers: Vec<Option<Sample>>) {
        let servers: Vec<_> = servers.into_iter().flatten().collect();
        self.record_threads(now, &servers);
        self.record(now, servers.into_iter().chain(Sample::of_this_process()).collect());
    }

    pub(crate) fn record_threads(&mut self, now: Moment, servers: &[Sample]) {
        self.threads.record_if_due(now, servers);
    }

    pub(crate) fn threads(&self) -> Vec<ThreadUsage> {
        self.threads.usage()
    }

    /// Takes in all that is running now. What a process uses after its last sample is lost.
    pub(crate) fn record(&mut self, now: Moment, samples: Vec<Sample>) {
        let rss_bytes = samples.iter().map(|sample| sample.rss_bytes).sum();
        self.peak_rss_bytes = self.peak_rss_bytes.max(rss_bytes);
        for sample in samples {
            // A process that is new since the last sample has used all its time since then.
            let before = self.last_ticks.insert(sample.pid, sample.cpu_ticks).unwrap_or(0);
            if self.span.is_some() {
                let used = sample.cpu_ticks.saturating_sub(before);
                *self.ticks_by_server.entry(sample.server).or_default() += used;
            }
        }
        self.span = Some((self.span.map_or(now, |(first, _)| first), now));
    }

    /// The usage so far, once there is any.
    pub fn usage(&self) -> Option<Usage> {
        let (first, last) = self.span?;
        let ticks_of_a_core = (last - first).as_secs_f64() * procfs::ticks_per_second() as f64;
        let ticks = self.ticks_by_server.values();
        Some(Usage {
            busiest_cores: *ticks.clone().max()? as f64 / ticks_of_a_core,
            cores: ticks.sum::<u64>() as f64 / ticks_of_a_core,
            rss_bytes: self.peak_rss_bytes,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_server_is_charged_for_both_its_processes_and_not_for_the_warm_up() {
        let sample = |server: &str, pid, cpu_s: u64, rss_bytes| Sample {
            server: server.to_owned(),
            pid,
            cpu_ticks: cpu_s * procfs::ticks_per_second(),
            rss_bytes,
        };
        let mut meter = Meter::default();
        meter.record(Moment(0), vec![sample("a", 1, 50, 10), sample("b", 2, 70, 10)]);
        meter.record(Moment(5_000_000), vec![sample("a", 1, 54, 30), sample("b", 2, 71, 10)]);
        meter.record(Moment(10_000_000), vec![sample("a", 3, 6, 5), sample("b", 2, 75, 20)]);
        assert_eq!(meter.usage(), Some(Usage { cores: 1.5, busiest_cores: 1.0, rss_bytes: 40 }));
    }
}
