//! What no rule can do with three disks. The journal has the arguments, and these act them out.

use meridian_world::RegionId;

use super::cluster::{Cluster, USUAL, ids};
use crate::{MemoryDisk, Obstacle, Role};

/// What a server finds on its disk when it starts.
fn contents(disk: &MemoryDisk) -> String {
    format!("{:?}", disk.0.regions[&RegionId(0)])
}

/// Servers 1 and 2 go on for `unseen_ms` without server 0, and then the power fails everywhere.
/// Also returns their disks from before that.
fn power_cut_after(unseen_ms: u64) -> (Cluster, [MemoryDisk; 2]) {
    let mut cluster = Cluster::found(1, 3, &[&[1, 2, 0]], USUAL);
    cluster.converge(200);
    cluster.run(1_000);
    cluster.converge(200);
    cluster.load = 0.0;
    cluster.run(500);
    cluster.isolate(0);
    let before = [1, 2].map(|server| cluster.servers[server].disk.clone());
    cluster.load = 1.0;
    cluster.run(unseen_ms);
    (0..3).for_each(|server| cluster.kill(server));
    cluster.network.cuts.clear();
    (cluster, before)
}

#[test]
fn two_disks_that_hold_everything_look_just_like_two_that_do_not() {
    let (innocent, _) = power_cut_after(0);
    let (mut guilty, [old_disk, _]) = power_cut_after(500);
    guilty.servers[1].disk = old_disk;
    assert!(guilty.ledgers[0].head().length > innocent.ledgers[0].head().length);
    for server in 0..2 {
        assert_eq!(
            contents(&guilty.servers[server].disk),
            contents(&innocent.servers[server].disk)
        );
    }
    // So both wait for the third, and only that saves the changes of the second.
    for mut cluster in [innocent, guilty] {
        (0..2).for_each(|server| cluster.start(server));
        cluster.run(10_000);
        assert_eq!(cluster.status(1, 0).unwrap().obstacle, Some(Obstacle::Unheard(ids(&[2]))));
        cluster.start(2);
        cluster.converge(2_000);
    }
}

#[test]
fn two_old_disks_of_three_leave_no_trace_of_what_only_they_had() {
    let (innocent, _) = power_cut_after(0);
    let (mut guilty, old_disks) = power_cut_after(500);
    (1..3).zip(old_disks).for_each(|(server, disk)| guilty.servers[server].disk = disk);
    for server in 0..3 {
        assert_eq!(
            contents(&guilty.servers[server].disk),
            contents(&innocent.servers[server].disk)
        );
    }
    // The innocent cluster must restart, so this one does, without what it had acknowledged.
    guilty.load = 0.0;
    (0..3).for_each(|server| guilty.start(server));
    guilty.run(2_000);
    assert_eq!(guilty.status(1, 0).unwrap().role, Role::Leader);
    let state = guilty.servers[1].process.as_ref().unwrap().states[&RegionId(0)];
    assert!(state.length < guilty.ledgers[0].head().length);
}

/// Server 0 proposes one entry, and never hears from the others again. They go on without it for a
/// while, and are then lost.
fn lone_survivor(is_entry_delivered: bool) -> Cluster {
    let mut cluster = Cluster::found(1, 3, &[&[0, 1, 2]], USUAL);
    cluster.converge(200);
    cluster.load = 0.0;
    cluster.run(500);
    cluster.network.cuts.extend([(1, 0), (2, 0)]);
    if !is_entry_delivered {
        cluster.isolate(0);
    }
    cluster.replicas(0).propose(RegionId(0), u64::MAX.to_le_bytes().to_vec().into()).unwrap();
    cluster.run(100);
    cluster.isolate(0);
    cluster.run(5_000);
    (1..3).for_each(|server| cluster.kill(server));
    cluster
}

#[test]
fn a_lone_survivor_can_not_tell_whether_its_last_entry_was_committed_or_dropped() {
    let [committed, dropped] = [true, false].map(lone_survivor);
    assert_eq!(committed.ledgers[0].head().length, dropped.ledgers[0].head().length + 1);
    assert_eq!(contents(&committed.servers[0].disk), contents(&dropped.servers[0].disk));
    assert_eq!(committed.status(0, 0), dropped.status(0, 0));
}
