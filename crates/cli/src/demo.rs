//! `meridian demo`: a cluster on this machine with bots in it, until Ctrl-C.

use std::{env, time::Instant};

use anyhow::{Result, ensure};
use clap::value_parser;
use meridian_bots::{Meter, Progress, Stage};
use meridian_launcher::{ClusterPlan, LocalCluster};
use meridian_workloads::{Recipe, Workload};
use meridian_world::Moment;

use crate::{progress::Rates, signals::StopRequest, up};

/// The script is played again and again. Each time, everything goes back to where it began.
const ROUND_S: u32 = 900;

#[derive(clap::Args)]
pub struct Args {
    /// What the bots do.
    #[arg(default_value_t = Workload::City)]
    workload: Workload,
    /// Multiplies the population. The default suits a laptop.
    #[arg(long, value_name = "F", default_value_t = 0.1)]
    scale: f64,
    /// The avatars in a concert or crowd [default: 20,000 times the scale]
    #[arg(long, value_name = "N")]
    fans: Option<u32>,
    /// How many server processes.
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(1..=64))]
    servers: u16,
    /// The first server's port for clients. The directory takes the port below. 0 picks free ones.
    #[arg(long, default_value_t = 7400, value_parser = value_parser!(u16).range(..60_000))]
    port: u16,
}

pub fn run(Args { workload, scale, fans, servers, port }: Args) -> Result<()> {
    let (seed, seconds) = (rand::random(), Some(ROUND_S));
    let script =
        Recipe { side: Some(4), scale, seed, seconds, fans, ..Recipe::new(workload) }.generate()?;
    let (binary, stop) = (env::current_exe()?, StopRequest::listen()?);
    let data = tempfile::Builder::new().prefix("meridian-demo-").tempdir()?;
    let mut plan = ClusterPlan::new(&binary, data.path(), script.world.clone(), servers.into());
    up::use_ports(&mut plan, port);
    let mut cluster = LocalCluster::start(plan)?;
    up::announce(&mut cluster)?;
    println!("Bots are moving in. Kill a server, and the others take over. Ctrl-C stops it all.\n");

    let (map, began) = (cluster.map()?, Instant::now());
    let (mut rates, mut meter) = (Rates::new(), Meter::default());
    let mut watcher = |progress: Progress| {
        ensure!(!stop.is_made(), "interrupted");
        up::look_after(&mut cluster)?;
        let now = Moment(0) + began.elapsed();
        meter.record_cluster(now, &cluster);
        if let Some(load) = rates.describe(&progress).filter(|_| progress.stage == Stage::Timed) {
            let cores = std::mem::take(&mut meter).usage().unwrap_or_default().cores;
            println!("{load}, on {cores:.2} server cores");
        }
        Ok(())
    };
    loop {
        if let Err(error) = meridian_bots::play(&binary, &script, &map, &mut watcher) {
            return if stop.is_made() { Ok(()) } else { Err(error) };
        }
    }
}
