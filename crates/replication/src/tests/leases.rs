//! A leader's lease ends before any successor can commit.

use meridian_world::{Moment, RegionId};

use super::cluster::{Cluster, USUAL, ids};
use crate::Role;

impl Cluster {
    pub fn holds_lease(&mut self, server: usize) -> bool {
        let now = Moment(self.now_ms * 1000);
        self.replicas(server).holds_lease(now, RegionId(0))
    }
}

fn running() -> Cluster {
    let mut cluster = Cluster::found(1, 3, &[&[0, 1, 2]], USUAL);
    cluster.converge(200);
    cluster.run(1_000);
    assert!(cluster.holds_lease(0));
    cluster
}

#[track_caller]
fn assert_succeeded_with_no_lease(cluster: &mut Cluster) {
    let leads = |server| cluster.status(server, 0).unwrap().role == Role::Leader;
    assert!(leads(1) || leads(2));
    for _ in 0..100 {
        assert!(!cluster.holds_lease(0));
        cluster.run(10);
    }
}

#[test]
fn a_lease_runs_out_while_its_leader_is_paused() {
    let mut cluster = running();
    cluster.servers[0].paused_until_ms = cluster.now_ms + 3_000;
    cluster.isolate(0);
    cluster.run(3_030);
    assert_succeeded_with_no_lease(&mut cluster);
}

#[test]
fn a_leader_that_has_told_its_successor_to_stand_has_no_lease() {
    let mut cluster = running();
    let term = cluster.status(0, 0).unwrap().term;
    cluster.placement[0] = ids(&[1, 0, 2]);
    (0..3).for_each(|server| cluster.tell_placement(server));
    assert!(cluster.run_until(5_000, |it| it.totals()["transfers"] > 0));
    // It never learns that the successor has stood.
    cluster.network.cuts.extend([(1, 0), (2, 0)]);
    let has_successor =
        |it: &Cluster| it.status(1, 0).is_some_and(|it| it.role == Role::Leader && it.term > term);
    assert!(cluster.run_until(300, has_successor));
    assert_succeeded_with_no_lease(&mut cluster);
}
