//! `meridian demo`: a cluster on this machine with bots in it, and the example world to walk in.

mod control;
mod site;
mod walkers;

use std::{env, time::Instant};

use anyhow::{Result, ensure};
use clap::value_parser;
use meridian_bots::{Meter, Progress, Stage};
use meridian_launcher::{ClusterPlan, LocalCluster};
use meridian_workloads::{Recipe, Workload};
use meridian_world::Moment;

use self::{control::Control, site::Site};
use crate::{progress::Rates, signals::StopRequest, up};

/// The script is played again and again. Each time, everything goes back to where it began.
const ROUND_S: u32 = 900;
/// The example world's port is this far above the first server's port for clients.
const SITE_OFFSET: u16 = 2000;
/// At a scale of 1: the bots that always stroll in the town's square, and the crowd that can be called.
const STROLLERS: f64 = 600.0;
const CROWD: f64 = 5000.0;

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
    /// The first server's port for clients. The other ports follow from it as for `meridian up`, and
    /// the example world takes the port 2,000 above. 0 picks free ones.
    #[arg(long, default_value_t = 7400, value_parser = value_parser!(u16).range(..60_000))]
    port: u16,
}

pub fn run(Args { workload, scale, fans, servers, port }: Args) -> Result<()> {
    let (seed, seconds) = (rand::random(), Some(ROUND_S));
    let mut script =
        Recipe { side: Some(4), scale, seed, seconds, fans, ..Recipe::new(workload) }.generate()?;
    let scaled = |count: f64| (count * scale).ceil() as u32;
    walkers::add_strollers(&mut script, scaled(STROLLERS));

    let (binary, stop) = (env::current_exe()?, StopRequest::listen()?);
    let site = Site::bind(if port == 0 { 0 } else { port + SITE_OFFSET })?;
    let data = tempfile::Builder::new().prefix("meridian-demo-").tempdir()?;
    let mut plan = ClusterPlan::new(&binary, data.path(), script.world.clone(), servers.into());
    up::use_ports(&mut plan, port);
    let mut cluster = LocalCluster::start(plan)?;
    up::announce(&mut cluster)?;

    let (map, began, address) = (cluster.map()?, Instant::now(), site.address()?);
    let (mut control, remote) = Control::new(cluster, &binary, scaled(CROWD))?;
    site.serve(remote)?;
    println!("Walk around in it:\n  http://{address}\n");
    println!("Bots are moving in. Kill a server, and the others take over. Ctrl-C stops it all.\n");

    let (mut rates, mut meter) = (Rates::new(), Meter::default());
    let mut watcher = |progress: Progress| {
        ensure!(!stop.is_made(), "interrupted");
        control.step()?;
        meter.record_cluster(Moment(0) + began.elapsed(), control.cluster());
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
