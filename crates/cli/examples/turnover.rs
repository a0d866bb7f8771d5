//! Measures whether memory and disk follow the live world: it creates and deletes many objects on
//! three real servers, and prints what each server holds until the retry limit has passed.
//!
//!     cargo run --release --example turnover -- target/release/meridian [OBJECTS] [LIVE_AT_ONCE]

use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use meridian_client::{Client, Config};
use meridian_launcher::{ClusterPlan, LocalCluster};
use meridian_world::{ObjectId, Place, Pose, World};

const WORLD: &str = "name = 'town'\nregions = [4, 4]\nregion_side_m = 256\nthreshold = 0.02";
const CHANGES_AT_ONCE: usize = 10_000;
const MINUTES_WATCHED: u32 = 15;

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let binary = args.next().context("name the meridian program")?;
    let objects: u64 = args.next().map_or(Ok(10_000_000), |count| count.parse())?;
    let live: u64 = args.next().map_or(Ok(100_000), |count| count.parse())?;
    let folder = tempfile::tempdir()?;
    let plan = ClusterPlan::new(binary, folder.path(), World::from_toml(WORLD)?, 3);
    let cluster = LocalCluster::start(plan)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let client = runtime.block_on(Client::connect(Config::new(cluster.urls())))?;
    std::thread::sleep(Duration::from_secs(10));
    report("empty", &cluster)?;

    let started = Instant::now();
    for first in (1..=objects).step_by(live as usize) {
        let ids = Vec::from_iter((first..=objects.min(first + live - 1)).map(ObjectId));
        for some in ids.chunks(CHANGES_AT_ONCE) {
            let creations = some.iter().map(|&id| client.create(id, scattered(id), b"data"));
            runtime.block_on(try_join_all(creations))?;
        }
        for some in ids.chunks(CHANGES_AT_ONCE) {
            runtime.block_on(try_join_all(some.iter().map(|&id| client.delete(id))))?;
        }
    }
    report(&format!("{objects} deleted after {:.0?}", started.elapsed()), &cluster)?;
    for minute in 1..=MINUTES_WATCHED {
        std::thread::sleep(Duration::from_secs(60));
        report(&format!("{minute} min later"), &cluster)?;
    }
    let version = runtime.block_on(client.create(ObjectId(1), scattered(ObjectId(1)), b""))?;
    println!("Object 1 was deleted at version 2, and is created again at version {version}.");
    Ok(())
}

fn scattered(ObjectId(id): ObjectId) -> Pose {
    let [x, y] = [7919, 104_729].map(|stride| (id * stride % 1_024_000) as u32);
    Pose { place: Place::new(x, y, 0), size_mm: 300, ..Pose::default() }
}

fn report(when: &str, cluster: &LocalCluster) -> Result<()> {
    print!("{when:>32}:");
    for (server, pid) in cluster.pids().into_iter().enumerate() {
        let status = fs::read_to_string(format!("/proc/{}/status", pid.context("it ended")?))?;
        let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
        let resident_kb: f64 = resident.context("no VmRSS")?.replace("kB", "").trim().parse()?;
        let disk_mb = size_bytes(cluster.data_dir(server)) as f64 / 1e6;
        print!("   {:7.1} MB memory {disk_mb:7.1} MB disk", resident_kb * 1024.0 / 1e6);
    }
    println!();
    Ok(())
}

/// Files come and go meanwhile.
fn size_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| size_bytes(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
    }
}
