//! What the network carried, and whether it kept up.

use std::fmt;

use serde::Serialize;

use super::{Observed, short};
use crate::machines::{MUCH_STOLEN, MachineFigures, QUEUED, Traffic};

/// A run says nothing about the servers if the network of any machine with bots was full for more
/// than this share of the timed part.
const MAX_SHARE_FULL: f64 = 0.05;
const PRINTED_MACHINES: usize = 8;

/// A run's figures that are about its network.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the names are the keys of the JSON, which has its own document")]
pub struct NetworkFigures {
    pub peer_packets_per_s: Option<f64>,
    pub peer_bytes_per_change: Option<f64>,
    pub machines: Vec<MachineFigures>,
}

impl NetworkFigures {
    pub(super) fn new(observed: &Observed, timed_changes: u64) -> Self {
        let machines = &observed.evidence.machines;
        let traffic = Traffic::of_cluster(machines, observed.servers);
        let server_seconds = observed.servers as f64 * observed.timed_s();
        Self {
            // Each packet leaves one server, and reaches another.
            peer_packets_per_s: traffic.map(|it| 2.0 * it.packets as f64 / server_seconds),
            peer_bytes_per_change: traffic.map(|it| it.bytes as f64 / timed_changes.max(1) as f64),
            machines: machines.iter().map(|machine| machine.figures(&observed.timed)).collect(),
        }
    }

    /// Why the run is invalid, if it is. A network that the servers fill by themselves is their fault.
    pub(super) fn flaw(&self) -> Option<String> {
        let too_full =
            self.machines.iter().filter(|it| it.workers > 0 && it.full_share > MAX_SHARE_FULL);
        let fullest = too_full.max_by(|one, other| one.full_share.total_cmp(&other.full_share))?;
        let advice = match fullest.stolen_cpu_share {
            MUCH_STOLEN.. => format!(
                "replace that machine, whose hypervisor withheld {:.0}% of its CPU",
                fullest.stolen_cpu_share * 100.0
            ),
            _ => "spread the bots over more machines, and let UDP pass between all".to_owned(),
        };
        Some(format!(
            "the bots' network was full: on {}, at up to {:.0} packets a second, pings waited for \
             over {} ms or were lost during {:.0}% of the timed part (limit {}%); {advice}",
            fullest.address,
            fullest.packets_per_s_max,
            QUEUED.as_millis(),
            fullest.full_share * 100.0,
            MAX_SHARE_FULL * 100.0,
        ))
    }
}

impl fmt::Display for NetworkFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let (Some(packets), Some(bytes)) = (self.peer_packets_per_s, self.peer_bytes_per_change)
        {
            writeln!(
                f,
                "  peers    {} packets a second for each server; {bytes:.1} bytes a change",
                short(packets)
            )?;
        }
        let [_, _, ..] = self.machines[..] else { return Ok(()) };
        let most = |figure: fn(&MachineFigures) -> f64| {
            self.machines.iter().map(figure).fold(0.0, f64::max)
        };
        writeln!(
            f,
            "  network  {} machines; the busiest had {} packets a second; round trips up to {:.1} ms at \
             the median, and {:.1} at p99",
            self.machines.len(),
            short(most(|it| it.packets_per_s)),
            most(|it| it.round_trip_ms.p50),
            most(|it| it.round_trip_ms.p99),
        )?;
        writeln!(
            f,
            "           at most {:.0} MB/s into one, and {:.0} out; the busiest used {:.0}% of its CPU",
            most(|it| it.mb_in_per_s_max),
            most(|it| it.mb_out_per_s_max),
            100.0 * most(|it| it.busy_cpu_share),
        )?;
        let mut full = Vec::from_iter(self.machines.iter().filter(|it| it.full_share > 0.0));
        full.sort_by(|one, other| other.full_share.total_cmp(&one.full_share));
        if full.len() > PRINTED_MACHINES {
            writeln!(f, "  FULL     the networks of {} machines, and these the most:", full.len())?;
        }
        for machine in full.into_iter().take(PRINTED_MACHINES) {
            let MachineFigures { address, servers, workers, full_share, .. } = machine;
            writeln!(
                f,
                "  FULL     the network of {address}, with servers {servers:?} and {workers} workers, for \
                 {:.0}% of the time, at up to {} packets a second",
                full_share * 100.0,
                short(machine.packets_per_s_max),
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machines::Machine;

    #[test]
    fn only_a_full_network_under_bots_makes_a_run_invalid() {
        let flaw = |workers, full_share| {
            let idle = Machine { workers, ..Machine::default() }.figures(&Default::default());
            let machines = vec![idle.clone(), MachineFigures { full_share, ..idle }];
            NetworkFigures { peer_packets_per_s: None, peer_bytes_per_change: None, machines }
                .flaw()
        };
        assert!(flaw(4, 0.1).unwrap().starts_with("the bots' network was full"));
        assert_eq!([flaw(4, 0.02), flaw(0, 1.0)], [None, None]);
    }
}
