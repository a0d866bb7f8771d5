//! Failure domains, servers that stop while another is dead, and regions that are down to one copy.

use meridian_world::{RegionId, ServerId};

use super::{
    cluster::{Cluster, Tune, USUAL, ids},
    ledger::Chain,
    map::Map,
};
use crate::{MemoryDisk, Obstacle, Risk, Role};

impl Cluster {
    /// One busy region. Each letter of `domains` is a server, and the first `members` are running.
    pub fn on_domains(
        domains: &'static str,
        members: usize,
        placement: &[usize],
        tune: Tune,
    ) -> Self {
        let map = Map {
            revision: 1,
            servers: ids(&Vec::from_iter(0..members)),
            domains: domains.into(),
            placement: vec![ids(placement)],
            ..Map::default()
        };
        let mut cluster = Self::found_with_map(1, domains, map, tune);
        cluster.converge(200);
        cluster.is_redundant =
            placement.iter().any(|it| !cluster.neighbours_of(placement[0]).contains(it));
        cluster.run(1_000);
        cluster
    }

    /// Gives every server a new map, with this placement.
    pub fn move_to(&mut self, placement: &[usize]) {
        (self.placement[0], self.map.revision) = (ids(placement), self.map.revision + 1);
        (0..self.map.servers.len()).for_each(|server| self.tell_placement(server));
    }

    pub fn role(&self, server: usize) -> Role {
        self.status(server, 0).map_or(Role::Learner, |status| status.role)
    }

    /// The domains of the leader's voters, in order, if there is a leader.
    fn voting_domains(&self) -> Option<String> {
        let leader = (0..self.servers.len()).find(|it| self.role(*it) == Role::Leader)?;
        let domain = |id: ServerId| self.true_domains.as_bytes()[id.0 as usize];
        let mut domains = Vec::from_iter(self.status(leader, 0)?.voters.into_iter().map(domain));
        domains.sort_unstable();
        String::from_utf8(domains).ok()
    }

    pub fn commits_within(&mut self, limit_ms: u64) -> bool {
        self.run(50);
        let head = self.ledgers[0].head();
        self.run_until(limit_ms, |cluster| cluster.ledgers[0].head() != head)
    }

    /// Forces recovery on whichever server offers it, and returns that server.
    fn force_best(&mut self, order: u32) -> usize {
        let offers = |it: &usize| self.status(*it, 0).is_some_and(|status| status.risk.is_some());
        let best = (0..self.servers.len()).find(offers).unwrap();
        self.replicas(best).force_recovery(RegionId(0), order, Chain::default().encode()).unwrap();
        best
    }
}

#[test]
fn a_newcomer_replaces_the_voter_of_its_own_domain_and_no_other() {
    for placement in [[0, 4, 5], [3, 4, 2], [3, 4, 5], [5, 0, 4]] {
        let mut cluster = Cluster::on_domains("abcabc", 6, &[0, 1, 2], USUAL);
        cluster.kill(4);
        cluster.move_to(&placement);
        let is_lopsided = |cluster: &Cluster| {
            cluster.voting_domains().is_some_and(|it| it.len() == 3 && it != "abc")
        };
        assert!(!cluster.run_until(10_000, is_lopsided), "{:?}", cluster.voting_domains());
        assert_eq!(cluster.voting_domains().unwrap(), "abc");
        cluster.start(4);
        cluster.converge(10_000);
    }
}

#[test]
fn a_region_whose_other_domains_are_lost_moves_within_the_last_and_spreads_again_when_they_return()
{
    let mut cluster = Cluster::on_domains("abca", 4, &[0], USUAL);
    [1, 2].into_iter().for_each(|server| cluster.kill(server));
    cluster.map.off_duty = ids(&[1, 2]);
    cluster.move_to(&[3, 1, 2]);
    let has_moved =
        |it: &Cluster| it.role(3) == Role::Leader && it.voting_domains().unwrap() == "a";
    assert!(cluster.run_until(10_000, has_moved), "{:?}", cluster.voting_domains());
    assert!(cluster.commits_within(1_000));
    cluster.map.off_duty.clear();
    [1, 2].into_iter().for_each(|server| cluster.start(server));
    cluster.move_to(&[3, 1, 2]);
    cluster.converge(10_000);
}

#[test]
fn a_region_outlasts_any_one_domain_at_any_moment_of_a_move_within_one() {
    for (placement, failing) in [([3, 1, 2], 0), ([1, 3, 2], 0), ([0, 4, 2], 1), ([0, 4, 2], 0)] {
        for after_ms in (0..60).map(|step| 90 + step).chain([300, 700, 2_000]) {
            for is_partition in [false, true] {
                let mut cluster = Cluster::on_domains("abcabc", 6, &[0, 1, 2], USUAL);
                cluster.move_to(&placement);
                cluster.run(after_ms);
                let domain = cluster.neighbours_of(failing);
                if is_partition {
                    cluster.split_off(&domain);
                } else {
                    domain.into_iter().for_each(|server| cluster.kill(server));
                }
                // A leader takes over a second to find that it has lost its majority.
                assert!(cluster.commits_within(3_500), "{placement:?}, after {after_ms} ms");
                cluster.run(2_500);
                assert!(cluster.commits_within(1_000), "{placement:?}, after {after_ms} ms");
            }
        }
    }
}

#[test]
fn the_half_that_is_left_behind_is_not_told_that_it_can_lose_nothing() {
    let mut cluster = Cluster::on_domains("abca", 4, &[0, 1, 2], USUAL);
    cluster.move_to(&[3, 1, 2]);
    assert!(cluster.run_until(1_000, |it| it.voting_domains().is_some_and(|it| it == "aabc")));
    cluster.run(50);
    cluster.split_off(&[0, 3]);
    assert!(cluster.commits_within(3_000));
    cluster.run(2_000);
    let risks = [0, 3].map(|server| cluster.status(server, 0).unwrap().risk);
    assert_eq!(Vec::from_iter(risks.into_iter().flatten()), [Risk::MajorityAbsent]);
}

#[test]
fn with_two_domains_a_move_commits_nothing_in_one() {
    for (placement, slow) in [([0, 3], 0), ([2, 1], 1)] {
        let mut cluster = Cluster::on_domains("abab", 4, &[0, 1], USUAL);
        // Only the two disks that share a domain keep up, and the cluster insists on two domains.
        cluster.servers[slow].fsync_ms = 60;
        cluster.move_to(&placement);
        cluster.converge(10_000);
    }
}

#[test]
fn two_votes_of_three_that_turn_out_to_share_a_domain_commit_nothing_alone() {
    let mut cluster = Cluster::on_domains("aabc", 4, &[0, 1, 2], USUAL);
    cluster.kill(2);
    assert!(!cluster.commits_within(5_000));
    let obstacles = [0, 1].map(|server| cluster.status(server, 0).unwrap().obstacle);
    assert!(obstacles.contains(&Some(Obstacle::Unheard(ids(&[2])))), "{obstacles:?}");
    cluster.start(2);
    cluster.move_to(&[0, 2, 3]);
    cluster.converge(3_000);
}

/// Stops `server` as an operator would, and starts it again on `disk`.
fn restart_in_order(cluster: &mut Cluster, server: usize, disk: Option<MemoryDisk>) {
    cluster.replicas(server).prepare_to_stop();
    cluster.run(300);
    cluster.kill(server);
    cluster.run(500);
    cluster.restart_with(server, disk.unwrap_or(cluster.servers[server].disk.clone()));
}

#[test]
fn with_one_server_dead_another_may_be_restarted_on_any_disk() {
    for (dead, restarted) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        for disk in 0..3 {
            let mut cluster = Cluster::on_domains("abc", 3, &[0, 1, 2], USUAL);
            let disks =
                [None, Some(cluster.servers[restarted].disk.clone()), Some(MemoryDisk::default())];
            cluster.run(1_000);
            cluster.kill(dead);
            cluster.run(4_000);
            restart_in_order(&mut cluster, restarted, disks[disk].clone());
            assert!(cluster.commits_within(2_000), "{dead} is dead, {restarted} has disk {disk}");
            cluster.start(dead);
            cluster.converge(3_000);
        }
    }
}

#[test]
fn and_may_even_crash_once_the_dead_one_is_declared_lost() {
    let mut cluster = Cluster::on_domains("abc", 3, &[0, 1, 2], USUAL);
    cluster.kill(2);
    cluster.map.off_duty = ids(&[2]);
    cluster.move_to(&[0, 1, 2]);
    cluster.run(4_000);
    cluster.restart(0);
    assert!(cluster.commits_within(2_000));
}

#[test]
fn until_then_a_voter_that_was_only_cut_off_can_stand_in_for_a_dead_one() {
    for is_declared_lost in [false, true] {
        let mut cluster = Cluster::on_domains("abc", 3, &[0, 1, 2], USUAL);
        cluster.isolate(2);
        cluster.map.off_duty = ids(&[2][..usize::from(is_declared_lost)]);
        cluster.move_to(&[0, 1, 2]);
        cluster.run(20_000);
        cluster.kill(0);
        cluster.network.cuts.clear();
        assert_eq!(cluster.commits_within(5_000), !is_declared_lost);
        cluster.start(0);
        cluster.converge(3_000);
    }
}

/// A power cut, after which only these of the region's servers 0, 1 and 2, and of the spare 3, return.
fn after_power_cut(returning: &[usize]) -> Cluster {
    let mut cluster = Cluster::on_domains("abcd", 4, &[0, 1, 2], USUAL);
    (0..4).for_each(|server| cluster.kill(server));
    returning.iter().for_each(|server| cluster.start(*server));
    cluster.run(2_000);
    cluster
}

#[test]
fn a_recovered_region_takes_no_change_until_it_has_a_second_copy() {
    for returning in [&[0, 1][..], &[0, 3]] {
        let mut cluster = after_power_cut(returning);
        // The cluster insists that each new entry is in two domains.
        cluster.servers[returning[1]].fsync_ms = 500;
        cluster.force_best(1);
        assert!(cluster.commits_within(5_000));
        cluster.run(3_000);
        assert_eq!(cluster.voting_domains().unwrap().len(), 2);
    }
}

#[test]
fn unless_no_other_server_is_there() {
    let mut cluster = after_power_cut(&[0]);
    cluster.is_redundant = false;
    cluster.force_best(1);
    assert!(cluster.commits_within(100));
}

#[test]
fn if_the_other_server_dies_meanwhile_the_region_stops_again() {
    let mut cluster = after_power_cut(&[0, 1]);
    let survivor = cluster.force_best(1);
    cluster.kill(1 - survivor);
    cluster.run(3_000);
    assert_ne!(cluster.role(survivor), Role::Leader);
    cluster.is_redundant = false;
    assert_eq!(cluster.force_best(2), survivor);
    assert!(cluster.commits_within(100));
}

#[test]
fn a_crash_at_any_moment_of_a_forced_recovery_needs_no_second_order() {
    for after_ms in 0..15 {
        let mut cluster = after_power_cut(&[0, 1]);
        let survivor = cluster.force_best(1);
        cluster.run(after_ms);
        cluster.restart(survivor);
        (0..4).for_each(|server| cluster.start(server));
        cluster.converge(3_000);
    }
}

#[test]
fn once_a_second_voter_knows_that_it_is_one_it_has_every_entry_that_was_committed() {
    for after_ms in 0..200 {
        let mut cluster = Cluster::on_domains("aa", 2, &[0], USUAL);
        cluster.servers[0].fsync_ms = 60;
        cluster.run(after_ms);
        cluster.network.mishaps = 0.3;
        cluster.move_to(&[1]);
        let is_second = |cluster: &Cluster| cluster.status(1, 0).unwrap().voters.len() == 2;
        cluster.run_until(5_000, is_second);
        cluster.network.mishaps = 0.0;
        cluster.kill(0);
        cluster.run(2_000);
        if cluster.status(1, 0).unwrap().risk == Some(Risk::MinorityAbsent) {
            assert!(cluster.states_in_log(1).contains(&cluster.ledgers[0].head()), "{after_ms}");
        }
    }
}

#[test]
fn a_voter_does_not_go_on_alone_by_an_entry_that_its_partner_never_had() {
    let mut cluster = Cluster::on_domains("aa", 2, &[0, 1], USUAL);
    cluster.network.cuts.insert((0, 1));
    cluster.move_to(&[0]);
    cluster.run(300);
    (0..2).for_each(|server| cluster.restart(server));
    cluster.network.cuts.clear();
    assert!(cluster.run_until(2_000, |cluster| cluster.totals()["recoveries_completed"] == 1));
    assert_eq!(cluster.status(0, 0).unwrap().voters.len(), 2);
}

#[test]
fn while_two_servers_are_slow_one_that_no_commit_needs_is_spared_but_not_for_long() {
    for says_it_keeps_up in [false, true] {
        let mut cluster = Cluster::on_domains("abcd", 4, &[0, 1, 2], USUAL);
        let lag = |cluster: &Cluster| {
            cluster.status(0, 0).unwrap().last - cluster.status(2, 0).unwrap().last
        };
        let health = crate::Health { slow_together: ids(&[2, 3]), ..<_>::default() };
        cluster.replicas(0).set_health(health.clone());
        cluster.longest_pause_ms = 0;
        cluster.run(2_000);
        assert!(lag(&cluster) > 90);
        let keeping_up = ids(&[2][..usize::from(says_it_keeps_up)]);
        cluster.replicas(0).set_health(crate::Health { keeping_up, ..health });
        assert!(cluster.run_until(if says_it_keeps_up { 500 } else { 8_500 }, |it| lag(it) < 2));
        assert!(cluster.longest_pause_ms < 60, "{}", cluster.longest_pause_ms);
    }
}

#[test]
fn a_leader_whose_old_map_has_all_its_voters_in_one_domain_commits_nothing_by_that() {
    let mut cluster = Cluster::on_domains("abb", 3, &[1, 2, 0], USUAL);
    let old = Map { domains: "aaa".into(), ..cluster.map() };
    cluster.move_to(&[1, 2, 0]);
    cluster.run(200);
    cluster.load = 0.0;
    cluster.run(200);
    (0..3).for_each(|server| cluster.kill(server));
    cluster.servers[1].map = Some(old);
    (0..3).for_each(|server| cluster.start_on_saved_map(server));
    assert!(cluster.run_until(20_000, |cluster| cluster.role(1) == Role::Leader));
    (cluster.load, cluster.servers[0].fsync_ms) = (1.0, 800);
    // The cluster checks the domains of each commit.
    cluster.run(2_000);
    cluster.servers[0].fsync_ms = 3;
    cluster.tell_placement(1);
    cluster.converge(5_000);
}
