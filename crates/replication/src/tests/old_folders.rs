//! One server comes back with an old data folder: an old log, and the map that went with it.

use bytes::Bytes;
use meridian_world::{Moment, RegionId, ServerId};

use super::{
    cluster::{AS_A_SERVER, Cluster, Tune, USUAL, ids},
    map::Map,
};
use crate::{MemoryDisk, Obstacle, ProposeError, Risk, Role};

/// A busy region that began on server 0 alone, and now has three copies. Also returns the folder
/// that server 0 had at first.
fn grown(tune: Tune) -> (Cluster, (MemoryDisk, Map)) {
    let mut cluster = Cluster::on_domains("abcd", 1, &[0], tune);
    let folder = cluster.folder(0);
    cluster.grow_to(3, &[0, 1, 2]);
    cluster.converge(3_000);
    cluster.is_redundant = true;
    cluster.run(1_000);
    (cluster, folder)
}

impl Cluster {
    fn folder(&self, server: usize) -> (MemoryDisk, Map) {
        (self.servers[server].disk.clone(), self.servers[server].map.clone().unwrap())
    }

    fn restore(&mut self, server: usize, (disk, map): (MemoryDisk, Map)) {
        self.kill(server);
        (self.servers[server].disk, self.servers[server].map) = (disk, Some(map));
        self.start_on_saved_map(server);
    }

    fn grow_to(&mut self, servers: usize, placement: &[usize]) {
        self.map.servers = ids(&Vec::from_iter(0..servers));
        self.move_to(placement);
        (0..servers).for_each(|server| self.start(server));
    }

    /// Has server 0 serve from `folder`, while no other can reach it.
    fn lead_astray(&mut self, folder: (MemoryDisk, Map)) {
        self.isolate(0);
        self.servers[0].is_astray = true;
        self.is_redundant = false;
        self.restore(0, folder);
        self.run(3_000);
        assert_eq!(self.role(0), Role::Leader);
    }
}

#[test]
fn a_disk_from_when_the_world_had_one_server_gives_way_and_keeps_what_it_took() {
    for is_blackout in [false, true] {
        let (mut cluster, folder) = grown(USUAL);
        cluster.lead_astray(folder);
        if is_blackout {
            (0..3).for_each(|server| cluster.restart(server));
        }
        cluster.network.cuts.clear();
        cluster.tell_placement(0);
        cluster.converge(5_000);
        assert_eq!(cluster.replicas(0).kept_copies().count(), 1);
    }
}

#[test]
fn it_stops_as_soon_as_a_server_that_its_map_lacks_is_heard() {
    let (mut cluster, folder) = grown(USUAL);
    cluster.lead_astray(folder);
    cluster.network.cuts.clear();
    cluster.run(100);
    assert_eq!(
        cluster.replicas(0).propose(RegionId(0), Bytes::new()),
        Err(ProposeError::NotLeader)
    );
    cluster.run(3_000);
    let status = cluster.status(0, 0).unwrap();
    assert_eq!(status.obstacle, Some(Obstacle::Unheard(ids(&[2]))));
    assert_eq!(status.risk, Some(Risk::MajorityAbsent));
}

#[test]
fn and_never_begins_if_the_others_can_reach_it_at_its_start() {
    let (mut cluster, folder) = grown(AS_A_SERVER);
    cluster.restore(0, folder);
    assert!(!cluster.run_until(5_000, |cluster| cluster.role(0) == Role::Leader));
    cluster.tell_placement(0);
    cluster.converge(3_000);
    assert_eq!(cluster.replicas(0).kept_copies().count(), 0);
}

#[test]
fn it_stops_when_the_directory_names_servers_that_it_never_saw_join() {
    let (mut cluster, folder) = grown(USUAL);
    cluster.lead_astray(folder);
    cluster.tell_placement(0);
    cluster.run(20);
    assert_ne!(cluster.role(0), Role::Leader);
    cluster.run(3_000);
    assert_eq!(cluster.status(0, 0).unwrap().obstacle, Some(Obstacle::Unheard(ids(&[1, 2]))));
}

#[test]
fn but_a_server_that_joins_and_cannot_be_reached_stops_nothing() {
    let mut cluster = Cluster::on_domains("ab", 1, &[0], USUAL);
    cluster.restart(0);
    cluster.converge(100);
    (cluster.map.servers, cluster.map.off_duty) = (ids(&[0, 1]), ids(&[1]));
    cluster.move_to(&[0]);
    cluster.run(500);
    cluster.map.off_duty.clear();
    cluster.move_to(&[1, 0]);
    assert!(!cluster.run_until(5_000, |cluster| cluster.role(0) != Role::Leader));
}

#[test]
fn nor_does_one_that_speaks_too_soon_while_another_is_dead() {
    let mut cluster = Cluster::on_domains("aaa", 2, &[0], USUAL);
    cluster.restart(0);
    cluster.converge(100);
    cluster.kill(1);
    (cluster.map.servers, cluster.map.revision) = (ids(&[0, 1, 2]), 2);
    cluster.start(2);
    cluster.run(1_000);
    cluster.tell_placement(0);
    cluster.converge(500);
}

#[test]
fn an_old_disk_teaches_no_new_server_while_those_that_know_better_are_down() {
    let (mut cluster, folder) = grown(USUAL);
    cluster.lead_astray(folder);
    (1..3).for_each(|server| cluster.kill(server));
    cluster.network.cuts.clear();
    // They are being drained, so their names alone don't stop it.
    (cluster.map.servers, cluster.map.off_duty) = (ids(&[0, 1, 2, 3]), ids(&[1, 2, 3]));
    cluster.move_to(&[0]);
    cluster.run(100);
    cluster.map.off_duty = ids(&[1, 2]);
    cluster.move_to(&[0, 3]);
    cluster.start(3);
    cluster.run(3_000);
    assert_eq!(cluster.status(3, 0).unwrap().last, 0);
    assert_eq!(Vec::from_iter(cluster.replicas(0).unconsulted_servers()), ids(&[1, 2]));
    (1..3).for_each(|server| cluster.start(server));
    cluster.map.off_duty.clear();
    cluster.move_to(&[0, 3, 1]);
    cluster.converge(5_000);
}

#[test]
fn of_two_that_have_restarted_alone_the_later_disk_wins() {
    let mut cluster = Cluster::on_domains("aa", 1, &[0], USUAL);
    let folder = cluster.folder(0);
    cluster.grow_to(2, &[1]);
    cluster.converge(5_000);
    cluster.restart(1);
    cluster.converge(1_000);
    cluster.lead_astray(folder.clone());
    // Each restart raises its term far above the other's.
    cluster.lead_astray(cluster.folder(0));
    cluster.network.cuts.clear();
    cluster.tell_placement(0);
    cluster.converge(3_000);
    assert_eq!([0, 1].map(|server| cluster.replicas(server).kept_copies().count()), [1, 0]);
}

#[test]
fn word_that_set_out_before_the_disk_was_put_back_does_not_vouch_for_it() {
    let mut cluster = Cluster::on_domains("ab", 1, &[0], USUAL);
    let (old_disk, _) = cluster.folder(0);
    cluster.grow_to(2, &[0, 1]);
    cluster.replicas(1).handle_timeout(Moment(0));
    let (_, nothing_here) = cluster.replicas(1).poll_message().unwrap();
    cluster.converge(2_000);
    cluster.isolate(0);
    cluster.restart_with(0, old_disk);
    cluster.replicas(0).handle_message(Moment(0), ServerId(1), nothing_here);
    cluster.run(2_000);
    assert_eq!(cluster.status(0, 0).unwrap().obstacle, Some(Obstacle::Unheard(ids(&[1]))));
    assert_eq!(cluster.replicas(0).counters().recoveries_begun, 0);
}

#[test]
fn a_lone_voter_that_restarted_on_its_own_disk_can_grow() {
    let mut cluster = Cluster::on_domains("abc", 1, &[0], AS_A_SERVER);
    cluster.restart(0);
    cluster.converge(1_300);
    cluster.grow_to(3, &[0, 1, 2]);
    cluster.converge(2_000);
    assert_eq!(cluster.replicas(0).kept_copies().count(), 0);
}

#[test]
fn a_learner_never_holds_more_than_a_lone_voter_has_saved() {
    for delay_ms in 0..40 {
        let mut cluster = Cluster::on_domains("ab", 1, &[0], USUAL);
        cluster.servers[0].fsync_ms = 30;
        cluster.grow_to(2, &[0, 1]);
        cluster.run(100 + 5 * delay_ms);
        (0..2).for_each(|server| cluster.restart(server));
        cluster.converge(3_000);
    }
}

#[test]
fn a_leader_with_an_old_map_gives_up_no_copy() {
    for is_blackout in [false, true] {
        let mut cluster = Cluster::on_domains("abc", 3, &[0], USUAL);
        cluster.map.domains = "aaa".into();
        cluster.move_to(&[0]);
        let (_, old_map) = cluster.folder(0);
        cluster.map.domains = "abc".into();
        cluster.move_to(&[0, 1, 2]);
        cluster.converge(3_000);
        cluster.is_redundant = true;
        // After a blackout in which every folder has the old map, only the logs know better.
        for server in if is_blackout { 0..3 } else { 0..1 } {
            cluster.restore(server, (cluster.servers[server].disk.clone(), old_map.clone()));
        }
        cluster.run(10_000);
        assert_eq!(cluster.role(0), Role::Leader);
        assert_eq!(cluster.status(0, 0).unwrap().voters.len(), 3);
    }
}

#[test]
fn nor_does_one_whose_newer_map_has_forgotten_the_other_copies() {
    let mut cluster = Cluster::on_domains("abc", 3, &[0, 1, 2], USUAL);
    cluster.move_to(&[0]);
    cluster.run(10_000);
    assert_eq!(cluster.status(0, 0).unwrap().voters.len(), 3);
}
