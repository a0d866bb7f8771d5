//! Two of a region's three servers are so short of CPU that they read what the third sends seconds late.

use super::cluster::{Cluster, USUAL, ids};
use crate::Role;

const SLOW: [usize; 2] = [0, 1];
const HEALTHY: usize = 2;

/// A busy region, whose servers have just been told what their hosts would tell them.
fn slowed(placement: &[usize], lag_ms: u64) -> Cluster {
    let mut cluster = Cluster::on_domains("abcd", 4, placement, USUAL);
    cluster.network.lags_ms.extend(SLOW.map(|slow| ((HEALTHY, slow), lag_ms)));
    cluster.run(300);
    for server in 0..4 {
        cluster.replicas(server).set_slow_together(ids(&SLOW));
        cluster.replicas(server).set_slow(ids(&SLOW));
    }
    cluster
}

#[test]
fn a_slow_leader_hands_over_though_the_other_slow_server_always_answers_first() {
    let mut cluster = slowed(&[0, 1, HEALTHY], 400);
    assert!(cluster.run_until(2_000, |it| it.role(HEALTHY) == Role::Leader));
}

#[test]
fn a_candidate_waits_for_votes_that_only_slow_servers_can_give() {
    let mut cluster = slowed(&[0, 1, HEALTHY], 2_000);
    let term = cluster.status(HEALTHY, 0).unwrap().term;
    assert!(cluster.run_until(8_000, |it| it.role(HEALTHY) == Role::Leader));
    assert_eq!(cluster.status(HEALTHY, 0).unwrap().term, term + 1);
    cluster.network.lags_ms.clear();
    cluster.converge(15_000);
}

#[test]
fn slow_followers_that_hear_their_leader_late_do_not_elect_one_of_themselves() {
    let mut cluster = slowed(&[HEALTHY, 0, 1], 2_500);
    cluster.run(5_000);
    assert_eq!((cluster.role(HEALTHY), cluster.totals()["leaderships"]), (Role::Leader, 1));
}

#[test]
fn but_they_do_in_the_end_if_it_is_dead() {
    let mut cluster = slowed(&[HEALTHY, 0, 1], 0);
    cluster.kill(HEALTHY);
    assert!(cluster.run_until(6_000, |it| it.totals()["leaderships"] == 2));
}
