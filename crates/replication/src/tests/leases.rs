//! A leader that has a successor can confirm nothing, and so renews no mirror's lease.

use meridian_world::{RegionId, ServerId};

use super::cluster::{Cluster, USUAL, ids};
use crate::Role;

impl Cluster {
    /// Whether a probe that is drawn now is confirmed within a heartbeat.
    pub fn can_confirm(&mut self, server: usize) -> bool {
        let probe = self.replicas(server).probe(RegionId(0)).unwrap();
        (0..20).any(|_| {
            self.run(5);
            self.replicas(server).is_confirmed(RegionId(0), probe)
        })
    }
}

fn running() -> Cluster {
    let mut cluster = Cluster::found(1, 3, &[&[0, 1, 2]], USUAL);
    cluster.converge(200);
    cluster.run(1_000);
    assert!(cluster.can_confirm(0));
    cluster
}

#[track_caller]
fn assert_succeeded_with_no_lease(cluster: &mut Cluster) {
    let leads = |server| cluster.status(server, 0).unwrap().role == Role::Leader;
    assert!(leads(1) || leads(2));
    (0..10).for_each(|_| assert!(!cluster.can_confirm(0)));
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

/// The word to stand is still on its way to server 1.
fn with_a_transfer_given_up() -> Cluster {
    let mut cluster = running();
    cluster.load = 0.0;
    cluster.run(1_000);
    cluster.network.lags_ms.insert((0, 1), 900);
    cluster.placement[0] = ids(&[1, 0, 2]);
    (0..3).for_each(|server| cluster.tell_placement(server));
    assert!(cluster.run_until(5_000, |it| it.totals()["transfers_abandoned"] > 0));
    cluster
}

#[test]
fn nor_has_one_that_has_given_the_transfer_up_while_that_successor_could_still_win() {
    let mut cluster = with_a_transfer_given_up();
    cluster.network.cuts.extend([(0, 2), (1, 0), (2, 0)]);
    assert!(cluster.run_until(3_000, |it| it.status(1, 0).unwrap().role == Role::Leader));
    assert_succeeded_with_no_lease(&mut cluster);
}

#[test]
fn but_its_lease_is_soon_back_if_the_successor_has_died() {
    let mut cluster = running();
    cluster.load = 0.0;
    cluster.placement[0] = ids(&[1, 0, 2]);
    (0..3).for_each(|server| cluster.tell_placement(server));
    assert!(cluster.run_until(5_000, |it| it.totals()["transfers"] > 0));
    cluster.kill(1);
    assert!(cluster.run_until(5_000, |it| it.totals()["transfers_abandoned"] > 0));
    cluster.run(100);
    assert!(cluster.can_confirm(0));
}

#[test]
fn a_word_to_stand_that_later_entries_have_overtaken_is_void() {
    let mut cluster = with_a_transfer_given_up();
    cluster.network.lags_ms.clear();
    cluster.load = 1.0;
    cluster.run(200);
    assert!(cluster.can_confirm(0));
    let term = cluster.status(0, 0).unwrap().term;
    cluster.run(1_000);
    assert_eq!(cluster.status(1, 0).unwrap().term, term);
}

/// A firewall refuses the followers' dials, while the leader runs on.
#[test]
fn followers_that_take_their_leader_for_dead_elect_at_once_and_it_confirms_nothing_since() {
    let mut cluster = running();
    cluster.isolate(0);
    (1..3).for_each(|server| cluster.replicas(server).handle_silence(ServerId(0)));
    assert!(cluster.run_until(100, |it| it.status(1, 0).unwrap().role == Role::Leader));
    assert_eq!(cluster.status(0, 0).unwrap().role, Role::Leader);
    assert_succeeded_with_no_lease(&mut cluster);
}

#[test]
fn but_one_follower_alone_deposes_nobody() {
    let mut cluster = running();
    cluster.network.cuts.extend([(0, 1), (1, 0)]);
    cluster.replicas(1).handle_silence(ServerId(0));
    cluster.run(2_000);
    assert_eq!((cluster.totals()["leaderships"], cluster.can_confirm(0)), (1, true));
}
