//! What the kernel has counted for a whole machine.

use meridian_world::Moment;
use procfs::{CpuTime, CurrentSI, KernelStats, net::DeviceStatus};
use serde::{Deserialize, Serialize};

use crate::rig::Class;

/// Totals since the machine started. Any that the kernel doesn't tell are 0.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub at: Moment,
    /// The most that any interface has counted, but for loopback and the rig's tunnels. A sum would count twice
    /// what the machine's own network carries in a tunnel.
    pub packets: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    /// In and out of the rig's tunnels, before they are batched.
    pub tunnelled_packets: u64,
    /// The segments that TCP has sent again.
    pub retransmissions: u64,
    /// The time of all cores, idle or not.
    pub cpu_ticks: u64,
    pub idle_ticks: u64,
    /// The part of that in which a core had work, and the hypervisor ran something else.
    pub stolen_ticks: u64,
}

impl Counters {
    pub fn read(at: Moment) -> Self {
        let interfaces = procfs::net::dev_status().unwrap_or_default().into_values();
        let (tunnels, outward): (Vec<_>, Vec<_>) = (interfaces.filter(|it| it.name != "lo"))
            .partition(|it| Class::ALL.iter().any(|class| class.device() == it.name));
        let packets = |it: &DeviceStatus| it.recv_packets + it.sent_packets;
        let most = |count: fn(&DeviceStatus) -> u64| outward.iter().map(count).max().unwrap_or(0);
        let network = Self {
            at,
            packets: most(packets),
            bytes_in: most(|it| it.recv_bytes),
            bytes_out: most(|it| it.sent_bytes),
            tunnelled_packets: tunnels.iter().map(packets).sum(),
            retransmissions: procfs::net::snmp().map_or(0, |it| it.tcp_retrans_segs),
            ..Self::default()
        };
        let Ok(KernelStats { total, .. }) = KernelStats::current() else { return network };
        let CpuTime { user, nice, system, idle, iowait, irq, softirq, steal, .. } = total;
        let others: u64 = [iowait, irq, softirq, steal].into_iter().flatten().sum();
        let cpu_ticks = user + nice + system + idle + others;
        let idle_ticks = idle + iowait.unwrap_or(0);
        Self { cpu_ticks, idle_ticks, stolen_ticks: steal.unwrap_or(0), ..network }
    }

    /// How fast one `count` rose.
    pub fn per_s_until(&self, later: &Self, count: fn(&Self) -> u64) -> f64 {
        count(later).saturating_sub(count(self)) as f64
            / (later.at - self.at).as_secs_f64().max(0.001)
    }

    pub fn busy_share_until(&self, later: &Self) -> f64 {
        let busy = |it: &Self| it.cpu_ticks - it.idle_ticks - it.stolen_ticks;
        busy(later).saturating_sub(busy(self)) as f64
            / later.cpu_ticks.saturating_sub(self.cpu_ticks).max(1) as f64
    }

    pub fn stolen_share_until(&self, later: &Self) -> f64 {
        let cpu_ticks = later.cpu_ticks.saturating_sub(self.cpu_ticks);
        later.stolen_ticks.saturating_sub(self.stolen_ticks) as f64 / cpu_ticks.max(1) as f64
    }
}
