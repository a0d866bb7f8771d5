//! `meridian recover`: restarts regions that have lost most of their copies for good.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use meridian_directory::{Order, Recovery, ServerStatus, Status};
use meridian_world::{RegionId, ServerId};

use crate::console;

const PATIENCE: Duration = Duration::from_secs(60);
const WHAT_MAY_BE_LOST: &str = "\
If the missing servers can be started with their disks, do that instead: then nothing is lost.

Forcing recovery restarts each of these regions from its one copy. What may be lost:
  - every change that was acknowledged without that copy. Those are the last moments before the
    failure, or more if the copy had fallen behind;
  - objects that crossed the region's border in that time. Some may vanish, or be in two regions;
  - the order of versions: a viewer may have seen a version that is now given out again.
If the missing servers return later, their copies are thrown away.";

#[derive(clap::Args)]
pub struct Args {
    /// The regions [default: all that are stopped]
    regions: Vec<u32>,
    /// Go ahead. Without this, it only says what it would do, and what may be lost.
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    console: console::Args,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let console = args.console.open()?;
    let status = console.status()?;
    let is_meant = |region: &RegionId| args.regions.is_empty() || args.regions.contains(&region.0);
    let stopped: Vec<_> = stopped_regions(&status).filter(is_meant).collect();
    ensure!(!stopped.is_empty(), "no such region is stopped, so there is nothing to recover");
    let orders: Vec<_> = stopped.iter().filter_map(|&region| propose(&status, region)).collect();
    ensure!(!orders.is_empty(), "no running server has a copy to recover from");
    println!("\n{WHAT_MAY_BE_LOST}\n");
    if !args.accept_loss {
        bail!("nothing was changed; to go ahead, repeat the command with --accept-loss");
    }

    console.give(&Order::Recover(orders.clone()))?;
    let is_ordered = |region| orders.iter().any(|order| order.stopped.region == region);
    let deadline = Instant::now() + PATIENCE;
    while stopped_regions(&console.status()?).any(is_ordered) {
        ensure!(Instant::now() < deadline, "some are still stopped; see their servers' logs");
    }
    println!(
        "Recovered {} regions. Each has one copy until `meridian status` shows more.",
        orders.len()
    );
    Ok(())
}

fn stopped_regions(status: &Status) -> impl Iterator<Item = RegionId> {
    status.regions.iter().filter(|region| region.owner.is_none()).map(|region| region.region)
}

/// Finds the copy to restart `region` from, and says what it found.
fn propose(status: &Status, region: RegionId) -> Option<Recovery> {
    let copy_on = |server: &ServerStatus| {
        let stopped = server.health.as_ref()?.stopped.iter().find(|copy| copy.region == region)?;
        Some((server.id, Recovery { incarnation: server.incarnation?, stopped: stopped.clone() }))
    };
    let name = |id: &ServerId| {
        let server = status.servers.iter().find(|server| server.id == *id);
        server.map_or_else(|| format!("server {id}"), |server| server.profile.name.clone())
    };
    let best =
        status.servers.iter().filter_map(copy_on).max_by_key(|(_, it)| it.stopped.last_entry);
    match &best {
        None => println!("Region {region}: no running server offers a copy; it may be electing."),
        Some((survivor, Recovery { stopped, .. })) => println!(
            "Region {region}: {} has its log up to entry {}. Missing: {}.",
            name(survivor),
            stopped.last_entry,
            Vec::from_iter(stopped.missing.iter().map(name)).join(", "),
        ),
    }
    best.map(|(_, order)| order)
}
