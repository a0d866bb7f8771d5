//! How much of its volume a real log takes, and how it gives room back.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

use bytes::Bytes;
use meridian_world::{Land, Moment, RegionId, ServerId};
use tempfile::TempDir;

use super::{
    damage::{edit, files, rewrite, rewrite_appended},
    disk::scratch_folder,
    ledger::Chain,
};
use crate::{
    Config, Disk, Event, OnDamage, Replicas, Write,
    disk::pack::{make_room, pack},
    entry::Snapshot,
    record::{Base, Header, Record, WriteId},
};

const ME: ServerId = ServerId(0);
const MB: usize = 1 << 20;

/// The one server of a world whose regions have snapshots of a given size.
struct World {
    replicas: Replicas,
    disk: Disk,
    states: Vec<Chain>,
    state_bytes: usize,
    journal_bytes: usize,
}

impl World {
    fn start(folder: &Path, regions: u32, state_bytes: usize) -> Self {
        let (disk, stored) = Disk::open(folder, OnDamage::Refuse).unwrap();
        let replicas =
            Replicas::new(Config::new(ME, 1 + stored.regions.len() as u64), stored, Moment(0));
        let states = vec![Chain::default(); regions as usize];
        let mut world = Self { replicas, disk, states, state_bytes, journal_bytes: 0 };
        for region in (0..regions).map(RegionId) {
            world.replicas.found(region, &[ME], world.snapshot(region));
            world.replicas.set_placement(region, &[ME]);
        }
        for _ in 0..2 {
            world.replicas.handle_timeout(Moment(0));
            world.settle();
        }
        world
    }

    fn snapshot(&self, region: RegionId) -> Bytes {
        let state = self.states[region.index()].encode();
        [&state[..], &vec![1; self.state_bytes - state.len()]].concat().into()
    }

    /// One write, with an entry for each of the first `regions`.
    fn commit(&mut self, regions: u32, size_bytes: usize) {
        for region in (0..regions).map(RegionId) {
            self.replicas.propose(region, vec![2; size_bytes].into()).unwrap();
        }
        self.settle();
    }

    fn settle(&mut self) {
        loop {
            while let Some(event) = self.replicas.poll_event() {
                match event {
                    Event::Restored { region, state } => {
                        self.states[region.index()] = Chain::decode(&state);
                    }
                    Event::Committed { region, entry } => {
                        self.states[region.index()] = self.states[region.index()].then(&entry);
                    }
                    Event::WantSnapshot { region } => {
                        self.replicas.set_journal_bytes(region, self.journal_bytes);
                        self.replicas.handle_snapshot(region, self.snapshot(region));
                    }
                    _ => {}
                }
            }
            let Some(write) = self.replicas.poll_write() else { return };
            self.replicas.handle_saved(self.disk.write(&[write]).unwrap());
        }
    }

    fn stop(self) -> Vec<Chain> {
        self.states
    }
}

fn taken_bytes(path: &Path) -> usize {
    // A file may be purged just now.
    let inside = fs::read_dir(path).into_iter().flatten().flatten();
    let own_bytes = fs::metadata(path).map_or(0, |it| it.blocks() as usize * 512);
    own_bytes + inside.map(|it| taken_bytes(&it.path())).sum::<usize>()
}

fn copy(from: &Path, to: &Path) {
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let to = to.join(file.file_name());
        if file.path().is_dir() {
            fs::create_dir(&to).unwrap();
            copy(&file.path(), &to);
        } else {
            fs::copy(file.path(), to).unwrap();
        }
    }
}

#[test]
fn a_log_never_fills_a_volume_of_ten_times_its_snapshots_however_many_regions_share_it() {
    for (regions, busy) in [(1, 1), (4, 4), (16, 3), (400, 400)] {
        let (folder, state_bytes) = (scratch_folder(), 6 * MB / regions as usize);
        let mut world = World::start(folder.path(), regions, state_bytes);
        world.disk.pretend_volume(60 * MB as u64);
        for _ in 0..300 {
            world.commit(busy, MB / 2 / busy as usize);
            let taken_mb = taken_bytes(folder.path()) / MB;
            assert!(taken_mb < 48, "{regions} regions take {taken_mb} MB");
        }
        let rewritten = files(folder.path(), "rewrite").into_iter().map(|it| taken_bytes(&it));
        assert!(rewritten.sum::<usize>() < 3 * MB, "records were read back to be copied");
        let states = world.stop();
        assert_eq!(World::start(folder.path(), regions, state_bytes).states, states);
    }
}

#[test]
fn a_kept_copy_and_an_earlier_rewrite_keep_no_garbage_and_lose_nothing() {
    let folder = scratch_folder();
    let mut world = World::start(folder.path(), 4, MB);
    (0..4).for_each(|_| world.commit(4, MB));
    drop(world);
    rewrite(&folder, rewrite_appended);
    let mut world = World::start(folder.path(), 4, MB);
    let base = Base::Snapshot(Snapshot { state: "kept".into(), ..Snapshot::default() });
    let (region, header) = (RegionId(Land::MAX_REGIONS), Header::default());
    let records = vec![Record { region, header, base, entries: Vec::new() }];
    world.disk.write(&[Write { id: WriteId(0), records, size_bytes: 0 }]).unwrap();
    world.disk.pretend_volume(40 * MB as u64);
    (0..200).for_each(|_| world.commit(1, MB / 2));
    assert!(taken_bytes(folder.path()) < 30 * MB);
    let states = world.stop();
    assert_eq!(
        Vec::from_iter(Disk::read(folder.path()).unwrap().0.kept_copies().map(|it| it.0.clone())),
        ["kept"]
    );
    assert_eq!(World::start(folder.path(), 4, MB).states, states);
}

#[test]
fn a_journal_earns_the_log_in_memory_less_than_its_own_size() {
    let folder = scratch_folder();
    let mut world = World::start(folder.path(), 1, 4 * MB);
    world.journal_bytes = 4 * MB;
    world.replicas.set_journal_bytes(RegionId(0), 4 * MB);
    for _ in 0..200 {
        world.commit(1, MB / 16);
        let log = world.replicas.log(RegionId(0));
        let first = raft::Storage::first_index(log).unwrap();
        assert!(log.after(first - 1).map(|it| it.size_bytes()).sum::<usize>() < 3 * MB);
    }
}

/// Both queues have garbage, and an idle region needs the oldest file.
fn littered_folder() -> (TempDir, Vec<Chain>) {
    let folder = scratch_folder();
    let mut world = World::start(folder.path(), 4, MB / 4);
    (0..10).for_each(|_| world.commit(4, MB / 16));
    drop(world);
    rewrite(&folder, rewrite_appended);
    let mut world = World::start(folder.path(), 4, MB / 4);
    (0..10).for_each(|_| world.commit(3, MB / 16));
    (0..150).for_each(|_| world.commit(2, MB / 8));
    (folder, world.stop())
}

#[test]
fn packing_frees_a_logs_garbage_and_never_takes_more_room_than_the_log_had() {
    let (folder, states) = littered_folder();
    // The new log's folder comes first if there is room for it.
    let before_bytes = taken_bytes(folder.path()) + 4096;
    let check = || {
        assert!(taken_bytes(folder.path()) <= before_bytes);
        Ok(())
    };
    assert!(pack(&folder.path().join("log"), || Ok(1 << 30), check).unwrap());
    assert!(taken_bytes(folder.path()) < before_bytes / 4);
    assert_eq!(OnDamage::choose(folder.path(), 3), OnDamage::Refuse);
    assert!(Disk::read(folder.path()).unwrap().1.is_none());
    assert_eq!(World::start(folder.path(), 4, MB / 4).states, states);
}

#[test]
fn a_power_cut_at_any_step_of_packing_loses_nothing() {
    let (original, states) = littered_folder();
    for steps in 0.. {
        let folder = scratch_folder();
        copy(original.path(), folder.path());
        let mut left = 0..steps;
        let cut = || left.next().map(drop).ok_or(io::Error::other("a power cut"));
        if pack(&folder.path().join("log"), || Ok(1 << 30), cut).is_ok() {
            return assert!(steps > 8);
        }
        // The next write to the new log has begun.
        if let Ok(packed) = fs::read_dir(folder.path().join("log/packed")) {
            let appended = packed.map(|it| it.unwrap().path());
            let last = appended.filter(|it| it.extension().is_some_and(|it| it == "raftlog")).max();
            last.inspect(|last| edit(last, |bytes| bytes.extend([0, 0, 0, 0, 9, 9, 9, 0, 1])));
        }
        Disk::make_room(folder.path()).unwrap();
        assert_eq!(World::start(folder.path(), 4, MB / 4).states, states, "after {steps} steps");
        let left = fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap().file_name());
        assert_eq!(Vec::from_iter(left), ["log"], "after {steps} steps");
    }
}

/// What a start has to write in, if another program fills the volume while every region needs the oldest file.
fn room_after_an_even_load(volume_bytes: u64) -> usize {
    let (folder, state_bytes) = (scratch_folder(), 6 * MB / 16);
    let mut world = World::start(folder.path(), 16, state_bytes);
    world.disk.pretend_volume(volume_bytes);
    (0..60).for_each(|_| world.commit(16, MB / 64));
    let (states, full_bytes) = (world.stop(), taken_bytes(folder.path()));
    let free_bytes = || full_bytes.saturating_sub(taken_bytes(folder.path()));
    make_room(&folder.path().join("log"), || Ok(free_bytes() as u64)).unwrap();
    let room_bytes = free_bytes();
    assert_eq!(World::start(folder.path(), 16, state_bytes).states, states);
    room_bytes
}

#[test]
#[cfg(target_os = "linux")]
fn a_log_with_no_garbage_finds_room_for_all_its_snapshots_once_a_small_volume_is_full() {
    assert!(room_after_an_even_load(100 * MB as u64) > 6 * MB);
}

#[test]
#[should_panic(expected = "known issue H301")]
fn a_log_with_no_garbage_finds_room_for_all_its_snapshots_once_an_ample_volume_is_full() {
    assert!(room_after_an_even_load(100 << 30) > 6 * MB, "known issue H301");
}

#[test]
fn a_log_that_has_lost_something_is_not_packed() {
    let (folder, _) = littered_folder();
    fs::remove_file(&files(folder.path(), "rewrite")[0]).unwrap();
    let before_bytes = taken_bytes(folder.path());
    assert!(!pack(&folder.path().join("log"), || Ok(1 << 30), || Ok(())).unwrap());
    assert_eq!(taken_bytes(folder.path()), before_bytes);
}
