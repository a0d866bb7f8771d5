//! Steps that must wait for a disk or for a peer, each with that disk or peer held up.

use bytes::Bytes;
use meridian_world::RegionId;

use super::cluster::{Cluster, USUAL, ids};
use crate::Role;

const REGION: RegionId = RegionId(0);

/// One region on servers 0, 1 and 2 of five, which is proposed an entry with this chance each tick.
fn running(load: f64) -> Cluster {
    let mut cluster = Cluster::found(1, 5, &[&[0, 1, 2]], USUAL);
    cluster.converge(200);
    cluster.load = load;
    cluster.run(1_000);
    cluster.longest_pause_ms = 0;
    cluster
}

fn place(cluster: &mut Cluster, servers: &[usize]) {
    cluster.placement[0] = ids(servers);
    (0..5).for_each(|server| cluster.tell_placement(server));
}

fn leader(cluster: &Cluster) -> Option<usize> {
    (0..5).find(|&server| cluster.status(server, 0).is_some_and(|it| it.role == Role::Leader))
}

/// Whether it has been elected, even if it has yet to commit anything.
fn is_elected(cluster: &Cluster, server: usize) -> bool {
    cluster.status(server, 0).is_some_and(|it| it.leader == Some(ids(&[server])[0]))
}

#[test]
fn a_successor_leads_only_once_its_own_disk_has_the_term_and_then_at_once() {
    let mut cluster = running(0.0);
    cluster.servers[1].fsync_ms = 200;
    place(&mut cluster, &[1, 0, 2]);
    assert!(cluster.run_until(1_000, |cluster| cluster.totals()["transfers"] == 1));
    assert!(cluster.run_until(210, |cluster| is_elected(cluster, 1)));
    let (saved, _) = &cluster.servers[1].disk.0.regions[&REGION];
    assert_eq!(saved.term, cluster.status(1, 0).unwrap().term);
}

#[test]
fn a_recovered_leader_commits_nothing_until_every_member_holds_its_log() {
    let mut cluster = running(0.0);
    (0..3).for_each(|server| cluster.restart(server));
    assert!(cluster.run_until(2_000, |cluster| is_elected(cluster, 0)));
    // It has promised, and will still answer heartbeats, but saves nothing more for now.
    cluster.servers[2].fsync_ms = 4_000;
    assert!(!cluster.run_until(1_900, |cluster| leader(cluster).is_some()));
    cluster.servers[2].fsync_ms = 3;
    cluster.converge(10_000);
}

#[test]
fn an_old_copy_is_deleted_only_once_every_new_voters_disk_knows_that_it_has_left() {
    let mut cluster = running(0.0);
    place(&mut cluster, &[0, 1, 3]);
    assert!(cluster.run_until(2_000, |cluster| cluster.totals()["voters_added"] == 1));
    cluster.servers[1].fsync_ms = 2_000;
    assert!(cluster.run_until(20_000, |cluster| cluster.totals()["copies_deleted"] == 1));
    for server in [0, 1, 3] {
        let (header, log) = &cluster.servers[server].disk.0.regions[&REGION];
        let mut voters: Vec<_> =
            log.voters_at(header.commit).iter().map(|it| it.server()).collect();
        voters.sort_unstable();
        assert_eq!(voters, ids(&[0, 1, 3]), "on server {server}");
    }
}

#[test]
fn a_voter_stays_while_the_majority_needs_it() {
    let mut cluster = running(1.0);
    cluster.kill(1);
    cluster.run(1_000);
    place(&mut cluster, &[0, 1]);
    cluster.run(5_000);
    let committed = cluster.ledgers[0].head().length;
    cluster.run(100);
    assert!(cluster.ledgers[0].head().length > committed);
}

#[test]
fn a_follower_that_was_cut_off_deposes_nobody() {
    let mut cluster = running(0.0);
    cluster.network.cuts.insert((0, 2));
    cluster.run(5_000);
    cluster.network.cuts.clear();
    cluster.run(2_000);
    assert_eq!(cluster.totals()["leaderships"], 1);
}

#[test]
fn what_is_committed_makes_room_for_more() {
    let mut cluster = running(0.0);
    let (entry, mut expected) = (Bytes::from(vec![7; 1 << 20]), cluster.ledgers[0].head());
    // A snapshot would take each of these off the disks' logs too soon for that check.
    cluster.checks_disks = false;
    for _ in 0..40 {
        cluster.replicas(0).propose(REGION, entry.clone()).unwrap();
        expected = expected.then(&entry);
        cluster.run(20);
    }
    assert_eq!(cluster.ledgers[0].head(), expected);
}
