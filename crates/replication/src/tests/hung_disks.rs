//! A server whose disk hangs goes on answering heartbeats, and acknowledges nothing.

use std::collections::BTreeMap;

use rand::RngExt;

use super::{
    cluster::{CRAMPED, Cluster, IN_PARTS, USUAL},
    faults::{Trial, check_seeds, wait_at_random},
};

const HUNG_MS: u64 = 1 << 30;

/// Also ends the write that is under way.
fn mend_disk(cluster: &mut Cluster, server: usize) {
    let server = &mut cluster.servers[server];
    server.fsync_ms = 3;
    if let Some((_, due_ms)) = server.process.as_mut().and_then(|it| it.writing.as_mut()) {
        *due_ms = 0;
    }
}

#[test]
fn a_new_leader_does_not_send_it_the_same_entries_again_and_again() {
    for tune in [USUAL, CRAMPED] {
        let mut cluster = Cluster::found(1, 3, &[&[0, 1, 2]], tune);
        cluster.converge(200);
        cluster.servers[2].fsync_ms = HUNG_MS;
        cluster.move_to(&[1, 0, 2]);
        cluster.run(5_000);
        cluster.load = 0.0;
        cluster.run(500);
        let sent_bytes = cluster.network.sent_payload_bytes;
        cluster.run(5_000);
        assert_eq!(cluster.network.sent_payload_bytes, sent_bytes);
        mend_disk(&mut cluster, 2);
        cluster.converge(2_000);
    }
}

fn hang_among_other_faults(seed: u64) -> BTreeMap<&'static str, u64> {
    let mut trial = Trial::new(seed, [USUAL, CRAMPED, IN_PARTS][seed as usize % 3]);
    let count = trial.cluster.servers.len();
    for _ in 0..40 {
        wait_at_random(&mut trial.cluster);
        trial.review_disks();
        let server = trial.cluster.rng.random_range(0..count);
        match trial.cluster.rng.random_range(0..6) {
            0 => trial.cluster.servers[server].fsync_ms = HUNG_MS,
            1 | 2 => mend_disk(&mut trial.cluster, server),
            _ => trial.inject(),
        }
    }
    trial.heal();
    (0..count).for_each(|server| mend_disk(&mut trial.cluster, server));
    trial.cluster.converge(30_000);
    trial.cluster.totals()
}

#[test]
fn disks_that_hang_among_random_faults_lose_nothing_and_catch_up() {
    check_seeds(&[], hang_among_other_faults);
}
