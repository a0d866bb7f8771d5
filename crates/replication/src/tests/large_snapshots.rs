//! Snapshots that are too large for one packet, or for one write.

use bytes::Bytes;
use meridian_world::{Moment, RegionId, ServerId};

use super::cluster::{Cluster, Tune, ids};
use crate::{Config, Disk, Event, OnDamage, Replicas, Stored, Write};

const REGION: RegionId = RegionId(0);
const SIZE_BYTES: usize = 20 << 20;
const NO_SNAPSHOTS_UNASKED: Tune = |config| Config { min_log_bytes: 1 << 30, ..config };

/// Server 0 has just been told to copy a large region to server 2, over a link of 100 Mbit/s.
/// Every commit of a second region needs that link too.
fn copying() -> Cluster {
    let mut cluster = Cluster::found(1, 3, &[&[0, 1], &[0, 2]], NO_SNAPSHOTS_UNASKED);
    cluster.converge(200);
    (cluster.checks_disks, cluster.padding_bytes) = (false, SIZE_BYTES);
    cluster.replicas(0).hasten_snapshot(REGION);
    cluster.run(100);
    (cluster.network.bytes_per_ms, cluster.network.sent_payload_bytes) = (Some(12_500), 0);
    cluster.longest_pause_ms = 0;
    cluster.placement[0] = ids(&[0, 1, 2]);
    (0..3).for_each(|server| cluster.tell_placement(server));
    cluster
}

#[test]
fn a_large_snapshot_is_sent_once_and_holds_up_no_other_region() {
    let mut cluster = copying();
    cluster.converge(2_500);
    assert_eq!(cluster.totals()["quorums_lost"], 0);
    assert!(cluster.longest_pause_ms < 100, "{}", cluster.longest_pause_ms);
    assert!(cluster.network.sent_payload_bytes < SIZE_BYTES * 21 / 20);
}

#[test]
fn a_follower_that_is_far_behind_in_many_regions_is_sent_a_few_megabytes_a_tick() {
    let mut cluster = Cluster::found(1, 3, &[&[0, 1, 2][..]; 8], NO_SNAPSHOTS_UNASKED);
    cluster.converge(200);
    cluster.isolate(2);
    (cluster.checks_disks, cluster.entry_padding_bytes) = (false, 200_000);
    cluster.run(600);
    (cluster.entry_padding_bytes, cluster.network.sent_payload_bytes) = (0, 0);
    cluster.network.cuts.clear();
    for _ in 0..50 {
        let before = cluster.network.sent_payload_bytes;
        cluster.run(20);
        let sent = cluster.network.sent_payload_bytes - before;
        assert!(sent < 4 * crate::catch_up::BYTES_A_ROUND, "{sent} bytes were sent in one tick");
    }
    assert!(cluster.network.sent_payload_bytes > 20 << 20);
    cluster.converge(100);
}

#[test]
fn it_arrives_whole_though_parts_are_lost_repeated_and_overtaken() {
    let mut cluster = copying();
    cluster.network.mishaps = 0.02;
    cluster.converge(30_000);
}

#[test]
fn or_though_either_end_restarts_half_way() {
    for server in [0, 2] {
        let mut cluster = copying();
        cluster.run(900);
        cluster.restart(server);
        cluster.converge(8_000);
    }
}

const MAX_WRITE_BYTES: usize = 10_000;

/// Runs a lone server until it has taken `state` as its snapshot. Returns the state that it began
/// with, and the writes from the snapshot on. `save` is given all the writes before those.
fn take_snapshot(
    stored: Stored,
    state: &Bytes,
    mut save: impl FnMut(&Write),
) -> (Bytes, Vec<Write>) {
    let me = ServerId(0);
    let config = Config { max_write_bytes: MAX_WRITE_BYTES, ..Config::new(me, rand::random()) };
    let mut replicas = Replicas::new(config, stored, Moment(0));
    replicas.found(REGION, &[me], Bytes::new());
    replicas.set_placement(REGION, &[me]);
    replicas.hasten_snapshot(REGION);
    let mut restored = Bytes::new();
    loop {
        replicas.handle_timeout(Moment(0));
        while let Some(write) = replicas.poll_write() {
            save(&write);
            replicas.handle_saved(crate::Saved::after(&[write]));
        }
        while let Some(event) = replicas.poll_event() {
            match event {
                Event::Restored { state, .. } => restored = state,
                Event::WantSnapshot { .. } => {
                    replicas.handle_snapshot(REGION, state.clone());
                    return (restored, std::iter::from_fn(|| replicas.poll_write()).collect());
                }
                _ => {}
            }
        }
    }
}

#[test]
fn a_snapshot_of_any_size_is_saved_in_bounded_writes_and_a_crash_among_them_loses_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let mut saved = Bytes::new();
    // Each start is cut short after one more write than the last, until a snapshot is whole.
    for (start, survivors) in (0..=7).cycle().take(17).enumerate() {
        let state = Bytes::from_iter((start..).take(45_000).map(|at| (at % 251) as u8));
        let (mut disk, stored) = Disk::open(folder.path(), OnDamage::Refuse).unwrap();
        let mut save = |write: &Write| {
            assert!(write.size_bytes() < 2 * MAX_WRITE_BYTES);
            disk.write(std::slice::from_ref(write)).unwrap();
        };
        let (restored, writes) = take_snapshot(stored, &state, &mut save);
        assert!(restored == saved, "at start {start}");
        writes.iter().take(survivors).for_each(save);
        saved = if survivors >= writes.len() { state } else { saved };
    }
    assert!(!saved.is_empty());
}
