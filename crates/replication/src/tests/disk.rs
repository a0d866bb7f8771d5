//! The real disk: what it keeps, what it notices, and how large it grows.

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use bytes::Bytes;
use meridian_world::{Moment, RegionId, ServerId};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tempfile::TempDir;

use super::{damage::is_noticed, ledger::Chain};
use crate::{Config, Disk, DiskError, Event, OnDamage, Replicas};

const ME: ServerId = ServerId(0);
pub const REGIONS: [RegionId; 2] = [RegionId(0), RegionId(1)];

/// The one server of a one-copy world.
pub struct Server {
    replicas: Replicas,
    disk: Disk,
    pub states: [Chain; 2],
    pub takes_snapshots: bool,
}

impl Server {
    pub fn start(folder: &Path, on_damage: OnDamage) -> Result<Self, DiskError> {
        let (disk, stored) = Disk::open(folder, on_damage)?;
        let mut replicas = Replicas::new(Config::new(ME, rand::random()), stored, Moment(0));
        for region in REGIONS {
            replicas.found(region, &[ME], Chain::default().encode());
            replicas.set_placement(region, &[ME]);
        }
        let mut server = Self { replicas, disk, states: Default::default(), takes_snapshots: true };
        for _ in 0..2 {
            server.replicas.handle_timeout(Moment(0));
            server.settle();
        }
        Ok(server)
    }

    pub fn commit(&mut self, region: RegionId, count: usize, size_bytes: usize) {
        for number in 0..count {
            self.commit_entry(region, vec![number as u8; size_bytes]);
        }
    }

    pub fn commit_entry(&mut self, region: RegionId, entry: Vec<u8>) {
        self.replicas.propose(region, entry.into()).unwrap();
        self.settle();
    }

    fn settle(&mut self) {
        loop {
            while let Some(event) = self.replicas.poll_event() {
                match event {
                    Event::Restored { region, state } => {
                        self.states[region.index()] = Chain::decode(&state)
                    }
                    Event::Committed { region, entry } => {
                        self.states[region.index()] = self.states[region.index()].then(&entry);
                    }
                    Event::WantSnapshot { region } if self.takes_snapshots => {
                        self.replicas.handle_snapshot(region, self.states[region.index()].encode());
                    }
                    _ => {}
                }
            }
            let Some(write) = self.replicas.poll_write() else { return };
            self.replicas.handle_saved(self.disk.write(&[write]).unwrap());
        }
    }
}

/// A stopped server's folder, with 50 entries in each region, and the states that they give.
pub fn used_folder() -> (TempDir, [Chain; 2]) {
    let folder = TempDir::new().unwrap();
    let mut server = Server::start(folder.path(), OnDamage::Refuse).unwrap();
    REGIONS.into_iter().for_each(|region| server.commit(region, 50, 100));
    (folder, server.states)
}

fn log_files(folder: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(folder.join("log")).unwrap().map(|file| file.unwrap().path());
    files.filter(|file| file.extension().is_some_and(|end| end == "raftlog")).collect()
}

fn edit_log(folder: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let file = log_files(folder).into_iter().max().unwrap();
    let mut bytes = fs::read(&file).unwrap();
    edit(&mut bytes);
    fs::write(file, bytes).unwrap();
}

/// In memory if it can be, since the thousands of fsyncs in a sweep take long on a busy disk.
pub fn scratch_folder() -> TempDir {
    TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap()
}

pub fn copy_of(folder: &Path) -> TempDir {
    let copy = scratch_folder();
    fs::create_dir(copy.path().join("log")).unwrap();
    for file in fs::read_dir(folder.join("log")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.path().join("log").join(file.file_name())).unwrap();
    }
    copy
}

#[test]
fn a_torn_last_write_is_dropped_and_all_before_it_kept() {
    for (on_damage, kept_bytes) in
        [(OnDamage::Refuse, 5), (OnDamage::Refuse, 500), (OnDamage::SetAside, 500)]
    {
        let (folder, _) = used_folder();
        let mut server = Server::start(folder.path(), on_damage).unwrap();
        let (torn, states) = (copy_of(folder.path()), server.states);
        server.commit(REGIONS[0], 1, 1_000);
        drop(server);
        let whole = fs::read(&log_files(folder.path())[0]).unwrap();
        edit_log(torn.path(), |bytes| {
            // The engine extends its files with zeros ahead of what it writes.
            let end = bytes.iter().zip(&whole).position(|(a, b)| a != b).unwrap_or(bytes.len());
            *bytes = whole[..end + kept_bytes].to_vec();
        });
        assert_eq!(Server::start(torn.path(), on_damage).unwrap().states, states);
    }
}

#[test]
fn no_flipped_bit_or_cut_loses_an_entry_unnoticed() {
    let (original, states) = used_folder();
    let mut rng = SmallRng::seed_from_u64(1);
    let mut noticed = 0;
    for round in 0..100 {
        let folder = copy_of(original.path());
        edit_log(folder.path(), |bytes| {
            let at = rng.random_range(0..if round < 20 { 40 } else { bytes.len() });
            if round % 4 == 0 {
                bytes.truncate(at)
            } else {
                bytes[at] ^= 1 << rng.random_range(0..8)
            }
        });
        noticed += usize::from(is_noticed(folder.path(), original.path(), states));
    }
    assert!(noticed > 50);
}

#[test]
fn a_missing_file_is_noticed_even_if_only_an_idle_region_needed_it() {
    let (folder, _) = used_folder();
    Server::start(folder.path(), OnDamage::Refuse).unwrap().commit(REGIONS[0], 20, 1 << 20);
    fs::remove_file(log_files(folder.path()).into_iter().min().unwrap()).unwrap();
    assert!(matches!(Disk::open(folder.path(), OnDamage::Refuse), Err(DiskError::Damaged { .. })));
}

#[test]
fn a_log_in_use_is_not_taken_for_damaged() {
    let (folder, _) = used_folder();
    let _first = Disk::open(folder.path(), OnDamage::SetAside).unwrap();
    let second = Disk::open(folder.path(), OnDamage::SetAside);
    assert!(matches!(second, Err(DiskError::Failed { .. })));
}

#[test]
fn old_files_are_purged_and_an_idle_region_survives_it() {
    let (folder, _) = used_folder();
    let mut server = Server::start(folder.path(), OnDamage::Refuse).unwrap();
    server.commit(REGIONS[0], 300, 1 << 20);
    let is_small = || log_files(folder.path()).len() <= 10;
    let shrinks = (0..600).any(|_| {
        thread::sleep(Duration::from_millis(100));
        is_small()
    });
    assert!(shrinks);
    let states = server.states;
    drop(server);
    assert_eq!(Server::start(folder.path(), OnDamage::Refuse).unwrap().states, states);
}

#[test]
fn a_quiet_log_that_is_mostly_garbage_is_rewritten_between_writes_and_loses_nothing() {
    let (folder, _) = used_folder();
    let mut server = Server::start(folder.path(), OnDamage::Refuse).unwrap();
    server.commit(REGIONS[0], 20, 1 << 20);
    let size_bytes = |file: PathBuf| fs::metadata(file).map_or(0, |it| it.len());
    let shrinks = (0..6000).any(|_| {
        server.commit(REGIONS[0], 1, 1);
        thread::sleep(Duration::from_millis(20));
        log_files(folder.path()).into_iter().map(size_bytes).sum::<u64>() < 3 << 20
    });
    assert!(shrinks);
    server.commit(REGIONS[0], 1, 1);
    let states = server.states;
    drop(server);
    assert_eq!(Server::start(folder.path(), OnDamage::Refuse).unwrap().states, states);
}

#[test]
fn a_busy_log_leaves_room_on_a_small_volume_and_loses_nothing() {
    const VOLUME_BYTES: u64 = 40 << 20;
    let (folder, _) = used_folder();
    let mut server = Server::start(folder.path(), OnDamage::Refuse).unwrap();
    server.disk.pretend_volume(VOLUME_BYTES);
    let size_bytes = |file: PathBuf| fs::metadata(file).map_or(0, |it| it.len());
    for _ in 0..200 {
        server.commit(REGIONS[0], 1, 512 << 10);
        let used_bytes: u64 = log_files(folder.path()).into_iter().map(size_bytes).sum();
        assert!(used_bytes < VOLUME_BYTES * 3 / 4, "{used_bytes}");
    }
    let states = server.states;
    drop(server);
    assert_eq!(Server::start(folder.path(), OnDamage::Refuse).unwrap().states, states);
}

#[test]
fn every_record_of_a_write_is_kept() {
    let (folder, _) = used_folder();
    let mut server = Server::start(folder.path(), OnDamage::Refuse).unwrap();
    for entry in ["first", "second", "third"] {
        server.replicas.propose(REGIONS[0], Bytes::from(entry)).unwrap();
    }
    server.settle();
    let states = server.states;
    drop(server);
    assert_eq!(Server::start(folder.path(), OnDamage::Refuse).unwrap().states, states);
}

#[test]
fn a_damaged_tally_does_not_condemn_a_sound_log() {
    let (folder, states) = used_folder();
    fs::write(folder.path().join("log/tally"), [0x7f; 16]).unwrap();
    assert_eq!(Server::start(folder.path(), OnDamage::Refuse).unwrap().states, states);
}
