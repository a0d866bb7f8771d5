//! Random damage to the real logs of several servers, while the power is off.

use std::{collections::BTreeSet, fs, ops::Range, path::Path};

use meridian_world::RegionId;
use rand::{RngExt, rngs::SmallRng, seq::IndexedRandom};

use super::{
    cluster::{Cluster, Tune},
    damage::{describe, edit, files, rewrite, rewrite_appended},
    disk::scratch_folder,
};
use crate::{Config, Disk, MemoryDisk, OnDamage, Stored, Write};

const SERVERS: usize = 4;
const PLACEMENT: [&[usize]; 6] =
    [&[0, 1, 2], &[1, 2, 3], &[2, 3, 0], &[3, 0, 1], &[0, 2, 1], &[3, 2, 1]];
/// With the padding, each snapshot is saved in parts.
const SMALL_WRITES: Tune = |config| Config { max_write_bytes: 1_000, ..config };
/// The most that the engine puts before each record.
const FRAME_BYTES: usize = 12;
const FAILED_ONCE: [u64; 1] = [229];

/// `SEEDS=0..5000` plays more.
#[test]
fn a_region_with_two_sound_copies_loses_nothing_and_runs_again_by_itself() {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..30".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let copies_left = Vec::from_iter(seeds.chain(FAILED_ONCE).flat_map(play));
    let regions = [0, 1, 2, 3].map(|left| copies_left.iter().filter(|it| **it == left).count());
    println!("regions that were left with 0 to 3 copies: {regions:?}");
    assert!(regions[1..].iter().all(|count| *count > 0));
}

/// Returns how many copies each region was left with. The cluster fails if an entry is lost or forked.
fn play(seed: u64) -> Vec<usize> {
    let mut cluster = Cluster::found(seed, SERVERS, &PLACEMENT, SMALL_WRITES);
    cluster.servers.iter_mut().for_each(|server| server.writes = Some(Vec::new()));
    cluster.padding_bytes = [0, 2_500][seed as usize % 2];
    cluster.converge(10_000);
    cluster.restart(seed as usize % SERVERS);
    cluster.converge(10_000);
    // So some entries are on just two disks, and some that were saved are never committed.
    let (laggard, span_ms) =
        (cluster.rng.random_range(0..SERVERS), cluster.rng.random_range(0..400));
    cluster.isolate(laggard);
    cluster.run(span_ms);
    (0..SERVERS).for_each(|server| cluster.kill(server));
    cluster.network.cuts.clear();

    for server in &mut cluster.servers {
        let writes = server.writes.take().unwrap();
        server.disk = MemoryDisk(after_damage(seed, &writes, &server.disk.0, &mut cluster.rng));
    }
    let has_copy =
        |region, server: usize| cluster.servers[server].disk.0.regions.contains_key(&region);
    let count = |(region, servers): (_, &[usize])| {
        servers.iter().filter(|it| has_copy(region, **it)).count()
    };
    let copies_left = Vec::from_iter((0..).map(RegionId).zip(PLACEMENT).map(count));
    let heads = |cluster: &Cluster| Vec::from_iter(cluster.ledgers.iter().map(|it| it.head()));
    let before = heads(&cluster);
    (0..SERVERS).for_each(|server| cluster.start(server));
    cluster.run(5_000);
    for (region, head) in heads(&cluster).into_iter().enumerate() {
        assert_eq!(head > before[region], copies_left[region] >= 2, "seed {seed}, region {region}");
    }
    if copies_left.iter().all(|left| *left >= 2) {
        cluster.converge(10_000);
    }
    copies_left
}

/// Puts `writes` on a real disk, harms it, and opens it.
fn after_damage(seed: u64, writes: &[Write], saved: &Stored, rng: &mut SmallRng) -> Stored {
    let folder = scratch_folder();
    let open = || Disk::open(folder.path(), OnDamage::SetAside).unwrap();
    let (old, new) = writes.split_at(rng.random_range(0..writes.len()));
    let save = |writes: &[Write]| {
        let (mut disk, _) = open();
        writes.chunks(8).for_each(|batch| _ = disk.write(batch).unwrap());
    };
    save(old);
    rewrite(&folder, rewrite_appended);
    save(new);
    // Opening it brings the tally's last numbers up to date, as a running server does twice a second.
    let mut can_tell_whose = rng.random_bool(0.7) && !open().1.is_empty();

    let tally = folder.path().join("log/tally");
    let logs = [files(folder.path(), "rewrite"), files(folder.path(), "raftlog")].concat();
    let (mut hit, harms, is_wide) = (BTreeSet::new(), rng.random_range(1..8), rng.random());
    for _ in 0..harms {
        let file = if rng.random_bool(0.05) { &tally } else { logs.choose(rng).unwrap() };
        let size_bytes = fs::metadata(file).unwrap().len() as usize;
        // Most of a file is garbage, and its end matters most.
        let at = size_bytes - (size_bytes as f64).powf(rng.random_range(0.5..1.0)) as usize;
        let place = at..size_bytes.min(at + if is_wide { rng.random_range(1..512) } else { 1 });
        hit.extend(regions_at(file, &place, writes));
        can_tell_whose &= *file != tally && place.end + 100 < size_bytes;
        edit(file, |bytes| {
            bytes[place].iter_mut().for_each(|it| *it ^= 1 << rng.random_range(0..8))
        });
    }

    let (_, opened) = open();
    let is_one_bit = harms == 1 && !is_wide;
    for &region in saved.regions.keys() {
        let may_be_given_up = !is_one_bit && (hit.contains(&region) || !can_tell_whose);
        match describe(&opened, region) {
            None => assert!(may_be_given_up, "seed {seed}: {region} was sound, and was given up"),
            kept => {
                assert!(kept == describe(saved, region), "seed {seed}: {region} lost something")
            }
        }
    }
    opened
}

/// The regions that have a record at that place in a file. It knows nothing of batches.
fn regions_at(file: &Path, place: &Range<usize>, writes: &[Write]) -> Vec<RegionId> {
    let bytes = fs::read(file).unwrap();
    let records = writes.iter().flat_map(|write| &write.records).filter(|record| {
        let data = record.encode().unwrap();
        let from = (place.start + 1).saturating_sub(data.len());
        let around = &bytes[from..bytes.len().min(place.end - 1 + FRAME_BYTES + data.len())];
        around.windows(data.len()).any(|window| window == data)
    });
    records.map(|record| record.region).collect()
}
