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
    Disk, DiskError, OnDamage, Stored, Write,
    disk::{engine_config, reading::Contents},
    entry::{Entry, Payload, Position, Snapshot},
    record::{Base, Header, Record, WriteId},
    voters::{ReplicaId, Voters},
};

const PAGE_BYTES: usize = 4096;

pub fn files(folder: &Path, extension: &str) -> Vec<PathBuf> {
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

pub fn edit(file: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(file).unwrap();
    edit(&mut bytes);
    fs::write(file, bytes).unwrap();
}

/// Where each batch lies in a file that was closed. It begins with its length, in seven bytes.
pub fn batches(file: &Path) -> Vec<Range<usize>> {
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
pub fn rewrite(folder: &TempDir, how: impl FnOnce(&Engine) + Send) {
    std::thread::scope(|scope| drop(scope.spawn(|| how(&engine(folder)))));
}

pub fn rewrite_appended(engine: &Engine) {
    engine.purge_manager().must_rewrite_append_queue(None, None);
}

fn rewrite_rewritten(engine: &Engine) {
    engine.purge_manager().must_rewrite_rewrite_queue();
}

/// This begins a new file in each queue, and can delete none that is still needed.
fn begin_new_files(engine: &Engine) {
    engine.purge_manager().must_purge_all_stale();
}

/// What a copy holds, wherever its snapshot was taken.
pub fn describe(stored: &Stored, region: RegionId) -> Option<impl PartialEq + use<>> {
    let (header, log) = stored.regions.get(&region)?;
    let mut state = log.latest_snapshot().map(|snapshot| Chain::decode(&snapshot.state));
    for entry in log.after(log.snapshot_index()) {
        if let Payload::Data(data) = &entry.payload {
            state = state.map(|state| state.then(data));
        }
    }
    Some((*header, log.last(), log.voters_at(log.last().index).to_vec(), state))
}

/// The damaged copy of `original` in `folder` is set aside unchanged, and each region comes back as it
/// was or not at all. As the only copy, it is refused if any doesn't. Returns how many don't.
#[track_caller]
pub fn assert_is_damaged_and_kept(folder: &Path, original: &Path) -> usize {
    let (before, only_copy) = (contents(&folder.join("log")), copy_of(folder));
    let (saved, (_, opened)) =
        (Disk::read(original).unwrap().0, Disk::open(folder, OnDamage::SetAside).unwrap());
    assert!(contents(&folder.join("log.damaged")) == before, "the log was changed, and set aside");
    assert!(opened.regions.keys().all(|&it| describe(&opened, it) == describe(&saved, it)));
    let given_up = saved.regions.len() - opened.regions.len();
    if given_up > 0 {
        let refusal = Disk::open(only_copy.path(), OnDamage::Refuse);
        assert!(matches!(refusal, Err(DiskError::Damaged { .. })));
        assert!(contents(&only_copy.path().join("log")) == before, "the refused log was changed");
    }
    given_up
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
        let tails = Contents::read(&folder.path().join("log")).unwrap().tails;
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
            assert_eq!(assert_is_damaged_and_kept(folder.path(), original.path()), 0);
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
        let given_up = assert_is_damaged_and_kept(folder.path(), original.path());
        assert_eq!(given_up > 0, length.is_some());
    }
}

#[test]
fn damage_is_not_taken_for_a_torn_write_just_because_the_tally_is_gone() {
    let (original, _) = used_folder();
    let folder = copy_of(original.path());
    let file = &files(folder.path(), "raftlog")[0];
    let middle = batches(file)[50].clone();
    edit(file, |bytes| bytes[middle.end - 1] ^= 1);
    fs::remove_file(folder.path().join("log/tally")).unwrap();
    assert_eq!(assert_is_damaged_and_kept(folder.path(), original.path()), 0);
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
    let (stored, damage) = Disk::read(copy.path()).unwrap();
    let damage = damage.unwrap();
    assert!(stored.is_empty() && damage.has_unknown_losses);
    assert_eq!(Vec::from_iter(damage.remnants.iter().map(|it| it.has_gap)), [false; 2]);
    assert!(contents(&copy.path().join("log")) == before);
    fs::remove_file(&files(copy.path(), "rewrite")[0]).unwrap();
    let damage = Disk::read(copy.path()).unwrap().1.unwrap();
    assert_eq!(Vec::from_iter(damage.remnants.iter().map(|it| it.has_gap)), [true; 2]);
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
    let (mut rng, mut noticed) = (SmallRng::seed_from_u64(1), 0);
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
        noticed += usize::from(is_noticed(folder.path(), original.path(), states));
    }
    assert!(noticed > 50);
}

/// Whether the harm to a copy of `original` is taken for damage. If not, it must have lost nothing.
#[track_caller]
pub fn is_noticed(folder: &Path, original: &Path, states: [Chain; 2]) -> bool {
    let is_noticed = Disk::read(folder).unwrap().1.is_some();
    if !is_noticed || assert_is_damaged_and_kept(copy_of(folder).path(), original) == 0 {
        assert_eq!(Server::start(folder, OnDamage::Refuse).unwrap().states, states);
    }
    is_noticed
}

#[test]
fn a_power_cut_at_any_step_of_a_rebuild_loses_no_sound_copy() {
    let (original, states) = used_folder();
    for (draft, damaged) in
        [("log.partial", "log"), ("log.rebuilt", "log"), ("log.rebuilt", "log.damaged")]
    {
        let (folder, rebuilt) = (copy_of(original.path()), copy_of(original.path()));
        edit(&files(folder.path(), "raftlog")[0], |bytes| bytes[0] ^= 1);
        if draft == "log.partial" {
            edit(&files(rebuilt.path(), "raftlog")[0], |bytes| bytes.truncate(1_000));
        }
        fs::rename(rebuilt.path().join("log"), folder.path().join(draft)).unwrap();
        fs::rename(folder.path().join("log"), folder.path().join(damaged)).unwrap();
        assert_eq!(Server::start(folder.path(), OnDamage::Refuse).unwrap().states, states);
        assert!(!folder.path().join(draft).exists());
    }
}
