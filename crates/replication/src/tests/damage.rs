//! A real log's files after a power cut, and after damage that no power cut explains.

use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    path::{Path, PathBuf},
};

use meridian_world::{RegionId, ServerId};
use raft_engine::Engine;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tempfile::TempDir;

use super::{
    disk::{REGIONS, Server, copy_of, used_folder},
    ledger::Chain,
};
use crate::{
    Disk, DiskError, OnDamage, Write,
    disk::{check::find_tails, engine_config},
    entry::{Entry, Payload, Position, Snapshot},
    record::{Base, Header, Record, WriteId},
    voters::{ReplicaId, Voters},
};

const PAGE_BYTES: usize = 4096;

fn files(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let all = fs::read_dir(folder.join("log")).unwrap().map(|file| file.unwrap().path());
    let mut files =
        Vec::from_iter(all.filter(|it| it.extension().is_some_and(|it| it == extension)));
    files.sort();
    files
}

fn contents(log: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let files = fs::read_dir(log).unwrap().map(Result::unwrap);
    files.map(|file| (file.file_name().into(), fs::read(file.path()).unwrap())).collect()
}

fn edit(file: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(file).unwrap();
    edit(&mut bytes);
    fs::write(file, bytes).unwrap();
}

/// Where each batch lies in a file that was closed. It begins with its length, in seven bytes.
fn batches(file: &Path) -> Vec<Range<usize>> {
    let (bytes, mut at) = (fs::read(file).unwrap(), 69);
    let next = || {
        let start = at;
        at += (u64::from_be_bytes(*bytes[at..].first_chunk()?) >> 8) as usize;
        Some(start..at)
    };
    std::iter::from_fn(next).collect()
}

/// A stopped server's folder that takes several batches to rewrite.
fn large_folder() -> (TempDir, [Chain; 2]) {
    let folder = TempDir::new().unwrap();
    let mut server = Server::start(folder.path(), OnDamage::Refuse).unwrap();
    server.takes_snapshots = false;
    REGIONS.into_iter().for_each(|region| server.commit(region, 20, 10_000));
    (folder, server.states)
}

fn engine(folder: &TempDir) -> Engine {
    Engine::open(engine_config(&folder.path().join("log"))).unwrap()
}

/// On a thread of its own, since the engine caches reads by thread.
fn rewrite(folder: &TempDir, how: impl FnOnce(&Engine) + Send) {
    std::thread::scope(|scope| drop(scope.spawn(|| how(&engine(folder)))));
}

fn rewrite_appended(engine: &Engine) {
    engine.purge_manager().must_rewrite_append_queue(None, None);
}

fn rewrite_rewritten(engine: &Engine) {
    engine.purge_manager().must_rewrite_rewrite_queue();
}

/// This begins a new file in each queue, and can delete none that is still needed.
fn begin_new_files(engine: &Engine) {
    engine.purge_manager().must_purge_all_stale();
}

/// The log is refused as the only copy, and set aside as one of several. Neither changes it.
#[track_caller]
fn assert_is_damaged_and_kept(folder: &Path) {
    let before = contents(&folder.join("log"));
    assert!(matches!(Disk::open(folder, OnDamage::Refuse), Err(DiskError::Damaged { .. })));
    assert!(contents(&folder.join("log")) == before, "the refused log was changed");
    assert!(Disk::open(folder, OnDamage::SetAside).unwrap().1.is_empty());
    assert!(contents(&folder.join("log.damaged")) == before, "the log was changed, and set aside");
}

#[test]
fn a_rewrite_that_a_power_cut_tore_anywhere_loses_nothing() {
    let (before, states) = large_folder();
    for step in [rewrite_appended, rewrite_rewritten] {
        let after = copy_of(before.path());
        rewrite(&after, step);
        let rewritten = files(after.path(), "rewrite").pop().unwrap();
        assert!(batches(&rewritten).len() > 2);
        for lost_page in
            (1..fs::metadata(&rewritten).unwrap().len() as usize / PAGE_BYTES).step_by(7)
        {
            // The old files go only after the fsync that never came.
            let torn = copy_of(before.path());
            let file = torn.path().join("log").join(rewritten.file_name().unwrap());
            fs::copy(&rewritten, &file).unwrap();
            edit(&file, |bytes| bytes[lost_page * PAGE_BYTES..][..PAGE_BYTES].fill(0));
            let restarted = || Server::start(torn.path(), OnDamage::Refuse).unwrap().states;
            assert_eq!(restarted(), states);
            // What is left of the rewrite must not spoil the next.
            rewrite(&torn, rewrite_appended);
            assert_eq!(restarted(), states);
        }
        rewrite(&before, step);
    }
}

/// A full disk does that nearly every time, and a crash can.
#[test]
fn a_new_file_that_never_got_its_header_is_written_and_read_like_any_other() {
    for (queue, header_bytes) in [("raftlog", 0), ("raftlog", 30), ("rewrite", 0), ("rewrite", 64)]
    {
        let (folder, _) = used_folder();
        rewrite(&folder, begin_new_files);
        edit(&files(folder.path(), queue).pop().unwrap(), |bytes| bytes.truncate(header_bytes));
        let start = || Server::start(folder.path(), OnDamage::Refuse).unwrap();
        for step in [|_: &Engine| {}, rewrite_appended, begin_new_files] {
            let mut server = start();
            server.commit(REGIONS[0], 3, 100);
            let states = server.states;
            drop(server);
            rewrite(&folder, step);
            assert_eq!(start().states, states);
        }
    }
}

/// After an fsync has failed, the kernel keeps the pages for readers, but never writes them. Here
/// they are lost as soon as the restarted server has read them.
#[test]
fn what_a_failed_fsync_left_only_in_the_cache_is_written_again_at_the_next_start() {
    for queue in ["raftlog", "rewrite"] {
        let (folder, states) = large_folder();
        if queue == "rewrite" {
            rewrite(&folder, rewrite_appended);
        }
        let file = files(folder.path(), queue).pop().unwrap();
        let tails = find_tails(&folder.path().join("log")).unwrap();
        let batches = batches(&file);
        let unsynced = if queue == "rewrite" { &batches[0] } else { batches.last().unwrap() };
        edit(&file, |bytes| bytes[unsynced.start..].fill(0));
        tails.iter().for_each(|tail| tail.cut().unwrap());
        assert_eq!(Server::start(folder.path(), OnDamage::Refuse).unwrap().states, states);
    }
}

#[test]
fn the_engines_panic_at_a_rewrite_that_the_disk_refuses_is_told_as_the_disks_failure() {
    let (folder, _) = used_folder();
    let engine = engine(&folder);
    fs::create_dir(folder.path().join("log/0000000000000002.raftlog")).unwrap();
    let panic = std::thread::spawn(move || rewrite_appended(&engine)).join().unwrap_err();
    let error = DiskError::behind(panic.downcast_ref::<String>().unwrap(), folder.path());
    assert!(error.unwrap().to_string().contains("check the disk"));
    assert!(DiskError::behind("index out of bounds", folder.path()).is_none());
}

#[test]
fn a_damaged_rewrite_whose_source_is_gone_is_kept_as_it_was_found() {
    let (original, _) = large_folder();
    rewrite(&original, rewrite_appended);
    for batch in batches(&files(original.path(), "rewrite")[0]) {
        for at in [batch.start + 3, batch.start + 20, batch.end - 8] {
            let folder = copy_of(original.path());
            edit(&files(folder.path(), "rewrite")[0], |bytes| bytes[at] ^= 1);
            assert_is_damaged_and_kept(folder.path());
        }
    }
}

#[test]
fn damage_at_the_end_of_an_older_file_is_taken_for_damage() {
    let (original, _) = used_folder();
    // This begins a new file, and stops before it rewrites anything.
    engine(&original).purge_manager().must_rewrite_append_queue(None, Some(1));
    Server::start(original.path(), OnDamage::Refuse).unwrap().commit(REGIONS[0], 1, 100);
    let older = batches(&files(original.path(), "raftlog")[0]);
    let last = older.last().unwrap();
    // Without a length to cut the file to, a bit of its last batch is flipped.
    for length in [None, Some(last.start), Some(older[older.len() / 4].start), Some(0)] {
        let folder = copy_of(original.path());
        edit(&files(folder.path(), "raftlog")[0], |bytes| match length {
            Some(length) => bytes.truncate(length),
            None => bytes[last.start + 20] ^= 1,
        });
        assert_is_damaged_and_kept(folder.path());
    }
}

#[test]
fn damage_is_not_taken_for_a_torn_write_just_because_the_tally_is_gone() {
    let (folder, _) = used_folder();
    let file = &files(folder.path(), "raftlog")[0];
    let middle = batches(file)[50].clone();
    edit(file, |bytes| bytes[middle.end - 1] ^= 1);
    fs::remove_file(folder.path().join("log/tally")).unwrap();
    assert_is_damaged_and_kept(folder.path());
}

#[test]
fn a_second_damaged_log_does_not_replace_the_first() {
    let (folder, _) = used_folder();
    let spoil = || edit(&files(folder.path(), "raftlog")[0], |bytes| bytes[0] ^= 1);
    spoil();
    let first = contents(&folder.path().join("log"));
    Server::start(folder.path(), OnDamage::SetAside).unwrap().commit(REGIONS[0], 1, 100);
    spoil();
    Disk::open(folder.path(), OnDamage::SetAside).unwrap();
    assert!(contents(&folder.path().join("log.damaged")) == first);
    assert!(folder.path().join("log.damaged.2").exists());
}

#[test]
fn a_copy_of_a_running_log_can_be_read_unless_it_lacks_an_older_file() {
    let (folder, _) = used_folder();
    rewrite(&folder, rewrite_appended);
    let mut server = Server::start(folder.path(), OnDamage::Refuse).unwrap();
    let copy = copy_of(folder.path());
    server.commit(REGIONS[0], 1, 100);
    fs::copy(folder.path().join("log/tally"), copy.path().join("log/tally")).unwrap();
    let before = contents(&copy.path().join("log"));
    let (stored, has_its_end) = Disk::read(copy.path()).unwrap();
    assert_eq!((stored.regions.len(), has_its_end), (2, false));
    assert!(contents(&copy.path().join("log")) == before);
    fs::remove_file(&files(copy.path(), "rewrite")[0]).unwrap();
    assert!(matches!(Disk::read(copy.path()), Err(DiskError::Damaged { .. })));
}

#[test]
fn a_log_counts_as_the_only_copy_until_a_second_voter_has_saved_a_commit() {
    let voters = |count| Voters::from_iter((0..count).map(ServerId).map(ReplicaId::founder));
    let position = |index| Position { term: 1, index };
    let folder = TempDir::new().unwrap();
    let save = |commit, base, entry: Option<(u64, Payload)>| {
        let entries = entry.map(|(index, payload)| Entry { position: position(index), payload });
        let (header, entries) = (Header { commit, ..Header::default() }, Vec::from_iter(entries));
        let records = vec![Record { region: RegionId(0), header, base, entries }];
        let (mut disk, _) = Disk::open(folder.path(), OnDamage::Refuse).unwrap();
        disk.write(&[Write { id: WriteId(1), records, size_bytes: 0 }]).unwrap();
        OnDamage::choose(folder.path(), 3)
    };
    let snapshot = Snapshot { position: position(1), voters: voters(3), ..Snapshot::default() };
    let change = |index, count| Some((index, Payload::Voters(voters(count))));
    assert_eq!(save(1, Base::Snapshot(snapshot), None), OnDamage::SetAside);
    assert_eq!(save(1, Base::Earlier, change(2, 1)), OnDamage::Refuse, "a forced recovery");
    assert_eq!(save(2, Base::Earlier, change(3, 2)), OnDamage::Refuse);
    assert_eq!(save(3, Base::Earlier, Some((4, Payload::Opening))), OnDamage::Refuse);
    assert_eq!(save(4, Base::Earlier, None), OnDamage::SetAside);
    assert_eq!(save(4, Base::Earlier, change(5, 1)), OnDamage::Refuse);
    assert_eq!(save(0, Base::Nothing, None), OnDamage::SetAside, "the region has moved away");
}

#[test]
fn no_harm_to_any_file_loses_an_entry_unnoticed() {
    let (original, _) = used_folder();
    let mut states = Default::default();
    // This leaves two files in each queue.
    for step in [rewrite_appended, begin_new_files] {
        rewrite(&original, step);
        let mut server = Server::start(original.path(), OnDamage::Refuse).unwrap();
        server.commit(REGIONS[0], 5, 100);
        states = server.states;
    }
    let (mut rng, mut refusals) = (SmallRng::seed_from_u64(1), 0);
    for round in 0..100 {
        let folder = copy_of(original.path());
        let all = [files(folder.path(), "raftlog"), files(folder.path(), "rewrite")].concat();
        let file = &all[round % all.len()];
        let at = rng.random_range(0..fs::metadata(file).unwrap().len() as usize);
        match rng.random_range(0..8) {
            0 => fs::remove_file(file).unwrap(),
            1 => edit(file, |bytes| bytes.truncate(at)),
            2 => edit(file, |bytes| bytes[at..].fill(0)),
            _ => edit(file, |bytes| bytes[at] ^= 1 << rng.random_range(0..8)),
        }
        if let Ok(server) = Server::start(folder.path(), OnDamage::Refuse) {
            assert_eq!(server.states, states, "round {round}");
        } else {
            refusals += 1;
            assert_is_damaged_and_kept(folder.path());
        }
    }
    assert!(refusals > 50);
}
