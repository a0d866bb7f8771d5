//! What the kernel has counted for a whole machine.

use meridian_world::Moment;
use procfs::{CpuTime, CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};

/// Totals since the machine started. Any that the kernel doesn't tell are 0.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub at: Moment,
    /// In and out of the busiest interface but loopback. A sum would count a tunnel's twice.
    pub packets: u64,
    /// The time of all cores, idle or not.
    pub cpu_ticks: u64,
    /// The part of that in which a core had work, and the hypervisor ran something else.
    pub stolen_ticks: u64,
}

impl Counters {
    pub fn read(at: Moment) -> Self {
        let interfaces = procfs::net::dev_status().unwrap_or_default().into_values();
        let outward = interfaces.filter(|it| it.name != "lo");
        let packets = outward.map(|it| it.recv_packets + it.sent_packets).max().unwrap_or(0);
        let Ok(KernelStats { total, .. }) = KernelStats::current() else {
            return Self { at, packets, ..Self::default() };
        };
        let CpuTime { user, nice, system, idle, iowait, irq, softirq, steal, .. } = total;
        let others: u64 = [iowait, irq, softirq, steal].into_iter().flatten().sum();
        let cpu_ticks = user + nice + system + idle + others;
        Self { at, packets, cpu_ticks, stolen_ticks: steal.unwrap_or(0) }
    }

    pub fn packets_per_s_until(&self, later: &Self) -> f64 {
        later.packets.saturating_sub(self.packets) as f64
            / (later.at - self.at).as_secs_f64().max(0.001)
    }

    pub fn stolen_share_until(&self, later: &Self) -> f64 {
        let cpu_ticks = later.cpu_ticks.saturating_sub(self.cpu_ticks);
        later.stolen_ticks.saturating_sub(self.stolen_ticks) as f64 / cpu_ticks.max(1) as f64
    }
}
