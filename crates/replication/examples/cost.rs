//! What replication itself costs, with every server in this one thread and time made up.
//!
//! `cargo run --release -p meridian-replication --example cost`

use std::{
    collections::BTreeSet,
    error::Error,
    fs,
    time::{Duration, Instant},
};

use bytes::Bytes;
use meridian_replication::{Config, Disk, Event, OnDamage, Replicas};
use meridian_world::{Moment, RegionId, ServerId};
use tempfile::TempDir;

const TICK: Duration = Duration::from_millis(20);
const SECONDS: u32 = 10;

struct Load {
    name: &'static str,
    servers: u32,
    regions: u32,
    /// Proposed to each region at each tick, unless zero.
    entry_bytes: usize,
    state_bytes: usize,
}

struct Server {
    replicas: Replicas,
    leading: BTreeSet<RegionId>,
    disk: Disk,
    folder: TempDir,
}

fn main() -> Result<(), Box<dyn Error>> {
    for load in [
        Load { name: "idle", servers: 8, regions: 1_024, entry_bytes: 0, state_bytes: 100 },
        Load { name: "light", servers: 8, regions: 1_024, entry_bytes: 50, state_bytes: 3_000 },
        Load { name: "hot", servers: 3, regions: 1, entry_bytes: 1 << 20, state_bytes: 10 << 20 },
    ] {
        measure(&load)?;
    }
    Ok(())
}

fn measure(load: &Load) -> Result<(), Box<dyn Error>> {
    let state = Bytes::from(vec![1; load.state_bytes]);
    let entry = Bytes::from(vec![2; load.entry_bytes]);
    let mut servers =
        (0..load.servers).map(|me| found(load, me, &state)).collect::<Result<Vec<_>, _>>()?;
    let (mut now, mut logic) = (Moment(0), Duration::ZERO);
    for _ in 0..SECONDS * 50 {
        now = now + TICK;
        let began = Instant::now();
        for Server { replicas, leading, .. } in &mut servers {
            replicas.handle_timeout(now);
            for region in leading.iter().filter(|_| !entry.is_empty()) {
                replicas.propose(*region, entry.clone())?;
            }
        }
        let saving = settle(&mut servers, now, &state)?;
        logic += began.elapsed() - saving;
    }
    let Server { disk, folder, .. } = servers.swap_remove(0);
    drop(disk);
    let files = fs::read_dir(folder.path().join("log"))?;
    let disk_bytes: u64 = files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum();
    let began = Instant::now();
    Disk::open(folder.path(), OnDamage::Refuse)?;
    println!(
        "{}: {:.3} cores in all, without the disks; one disk holds {} MB and opens in {:.0?}",
        load.name,
        logic.as_secs_f64() / f64::from(SECONDS),
        disk_bytes >> 20,
        began.elapsed(),
    );
    Ok(())
}

fn found(load: &Load, me: u32, genesis: &Bytes) -> Result<Server, Box<dyn Error>> {
    let folder = TempDir::new()?;
    let (disk, stored) = Disk::open(folder.path(), OnDamage::Refuse)?;
    let mut replicas = Replicas::new(Config::new(ServerId(me), me.into()), stored, Moment(0));
    for region in 0..load.regions {
        let servers = [0, 1, 2].map(|nth| ServerId((region + nth) % load.servers));
        replicas.found(RegionId(region), &servers, genesis.clone());
    }
    Ok(Server { replicas, leading: BTreeSet::new(), disk, folder })
}

/// Carries messages and writes until there are none. Returns the time spent on the disks.
fn settle(servers: &mut [Server], now: Moment, state: &Bytes) -> Result<Duration, Box<dyn Error>> {
    let mut saving = Duration::ZERO;
    loop {
        let mut wire = Vec::new();
        for (me, Server { replicas, leading, disk, .. }) in (0..).map(ServerId).zip(&mut *servers) {
            while let Some(event) = replicas.poll_event() {
                match event {
                    Event::Leading { region, .. } => drop(leading.insert(region)),
                    Event::WantSnapshot { region } => {
                        replicas.handle_snapshot(region, state.clone())
                    }
                    _ => {}
                }
            }
            if let Some(write) = replicas.poll_write() {
                let began = Instant::now();
                let saved = disk.write(&[write])?;
                saving += began.elapsed();
                replicas.handle_saved(saved);
            }
            while let Some((to, message)) = replicas.poll_message() {
                wire.push((me, to, postcard::to_stdvec(&message)?));
            }
        }
        if wire.is_empty() {
            return Ok(saving);
        }
        for (from, to, bytes) in wire {
            servers[to.0 as usize].replicas.handle_message(
                now,
                from,
                postcard::from_bytes(&bytes)?,
            );
        }
    }
}
