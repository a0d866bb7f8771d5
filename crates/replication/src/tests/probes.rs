//! Under random faults, a leader that confirms a probe has all that was committed before it drew that.

use std::collections::BTreeMap;

use meridian_world::ServerId;
use rand::RngExt;

use super::{
    cluster::{Cluster, USUAL},
    faults::{Trial, check_seeds, wait_at_random},
    seats::stop_in_order,
};

/// All the others take `server` for dead, as if a firewall had refused their dials.
fn raise_alarm(cluster: &mut Cluster, server: usize) {
    for process in cluster.servers.iter_mut().filter_map(|it| it.process.as_mut()) {
        process.replicas.handle_silence(ServerId(server as u32));
    }
}

fn play(seed: u64) -> BTreeMap<&'static str, u64> {
    let mut trial = Trial::new(seed, USUAL);
    trial.cluster.checks_probes = true;
    let count = trial.cluster.servers.len();
    for _ in 0..40 {
        wait_at_random(&mut trial.cluster);
        trial.review_disks();
        let cluster = &mut trial.cluster;
        let (server, other) =
            (cluster.rng.random_range(0..count), cluster.rng.random_range(0..count));
        match cluster.rng.random_range(0..10) {
            0 => stop_in_order(cluster, server),
            1 => raise_alarm(cluster, server),
            2 => {
                // Echoes reach it long after it has been succeeded.
                cluster.network.lags_ms.extend((0..count).map(|from| ((from, server), 300)));
                cluster.run(100);
                cluster.network.cuts.extend((0..count).map(|to| (server, to)));
                raise_alarm(cluster, server);
            }
            3 => {
                let congested = [server, other].map(|it| ServerId(it as u32));
                let processes = cluster.servers.iter_mut().filter_map(|it| it.process.as_mut());
                processes.for_each(|it| it.replicas.set_congested(congested));
            }
            4 => {
                cluster.network.lags_ms.clear();
                trial.heal();
            }
            _ => trial.inject(),
        }
    }
    trial.cluster.network.lags_ms.clear();
    trial.heal();
    trial.cluster.converge(30_000);
    trial.cluster.totals()
}

#[test]
fn no_deposed_leader_confirms_a_probe() {
    check_seeds(&[], play);
}
