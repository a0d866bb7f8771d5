//! Two of a region's three servers are so short of CPU that they read what the third sends seconds late.

use super::cluster::{Cluster, USUAL, ids};
use crate::{Health, Role, Thrift};

const SLOW: [usize; 2] = [0, 1];
const HEALTHY: usize = 2;

/// A busy region, whose servers have just been told what their hosts would tell them.
fn slowed(placement: &[usize], lag_ms: u64) -> Cluster {
    let mut cluster = Cluster::on_domains("abcd", 4, placement, USUAL);
    cluster.network.lags_ms.extend(SLOW.map(|slow| ((HEALTHY, slow), lag_ms)));
    cluster.run(300);
    for server in 0..4 {
        cluster.replicas(server).set_health(two_slow());
    }
    cluster
}

fn two_slow() -> Health {
    Health { slow: ids(&SLOW), slow_together: ids(&SLOW), ..Health::default() }
}

fn starved() -> Health {
    Health { slow: ids(&[0]), thrift: Thrift::Entries, ..Health::default() }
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

#[test]
fn and_as_soon_as_any_others_would_if_they_only_rest() {
    let mut cluster = slowed(&[HEALTHY, 0, 1], 0);
    for server in SLOW {
        cluster.replicas(server).set_health(Health { keeping_up: ids(&SLOW), ..two_slow() });
    }
    cluster.kill(HEALTHY);
    assert!(cluster.run_until(1_000, |it| it.totals()["leaderships"] == 2));
}

#[test]
fn a_slow_server_that_has_just_been_elected_offers_no_dead_voter_the_lead() {
    let mut cluster = slowed(&[HEALTHY, 0, 1], 0);
    cluster.kill(HEALTHY);
    cluster.run(8_000);
    let totals = cluster.totals();
    assert_eq!((totals["leaderships"], totals["transfers"]), (2, 0));
}

/// For how long the slow servers are relieved, if some region is held up for so long.
fn relief_s(held_up_s: u64) -> u64 {
    let mut cluster = slowed(&[HEALTHY, 3, 0], 0);
    let is_over = |tenth: &u64| {
        if *tenth < 10 * held_up_s {
            cluster.replicas(HEALTHY).set_health(Health { is_any_held_up: true, ..two_slow() });
        }
        cluster.run(100);
        !cluster.replicas(HEALTHY).is_relieved(ids(&SLOW)[0])
    };
    (1..).find(is_over).unwrap() / 10
}

#[test]
fn relief_lasts_while_a_region_is_held_up_but_not_for_ever() {
    assert_eq!([0, 5, 25, 100].map(relief_s), [10, 10, 25, 60]);
}

#[test]
fn a_region_is_held_up_only_while_it_has_a_better_placement_to_get_to() {
    let mut cluster = slowed(&[HEALTHY, 0, 1], 1_000);
    assert!(!cluster.replicas(HEALTHY).is_held_up());
    cluster.placement[0] = ids(&[HEALTHY, 3, 0]);
    (0..4).for_each(|server| cluster.tell_placement(server));
    assert!(cluster.replicas(HEALTHY).is_held_up());
    cluster.run(5_000);
    assert!(!cluster.replicas(HEALTHY).is_held_up());
}

#[test]
fn a_starved_server_saves_no_entries_until_commits_need_it() {
    let mut cluster = Cluster::on_domains("abc", 3, &[HEALTHY, 1, 0], USUAL);
    cluster.replicas(0).set_health(starved());
    let last = cluster.status(0, 0).unwrap().last;
    cluster.run(5_000);
    assert!(cluster.status(0, 0).unwrap().last <= last + 1);
    cluster.kill(1);
    cluster.longest_pause_ms = 0;
    cluster.run(5_000);
    assert!((100..500).contains(&cluster.longest_pause_ms), "{}", cluster.longest_pause_ms);
}

#[test]
fn a_starved_leader_proposes_nothing_between_two_attempts_to_hand_over() {
    let mut cluster = Cluster::on_domains("abc", 3, &[0, 1, HEALTHY], USUAL);
    // Its first choice is about to be found slow too, and reads nothing meanwhile.
    cluster.servers[1].paused_until_ms = cluster.now_ms + 5_000;
    cluster.replicas(0).set_health(starved());
    let last = cluster.status(0, 0).unwrap().last;
    assert!(cluster.run_until(3_000, |it| it.role(0) != Role::Leader));
    assert!(cluster.totals()["transfers_abandoned"] > 0);
    assert_eq!(cluster.status(0, 0).unwrap().last, last);
}
