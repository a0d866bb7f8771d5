//! `meridian drain`: moves all that some servers have to the others.

use std::time::{Duration, Instant};

use anyhow::ensure;
use meridian_directory::Status;
use meridian_world::ServerId;

use crate::directory::Location;

#[derive(clap::Args)]
pub struct Args {
    /// The servers, by name or id.
    #[arg(required = true)]
    servers: Vec<String>,
    /// Give them work again instead.
    #[arg(long)]
    undo: bool,
    /// How long to wait for them to be empty. They go on draining after that.
    #[arg(long, default_value_t = 600)]
    timeout_s: u32,
    #[command(flatten)]
    directory: Location,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let directory = args.directory.open()?;
    let ledger = directory.edit(|ledger| {
        let mut servers = args.servers.iter();
        servers
            .try_for_each(|name| if args.undo { ledger.undrain(name) } else { ledger.drain(name) })
    })?;
    if args.undo {
        println!("They will take their share again.");
        return Ok(());
    }
    let ids = args.servers.iter().map(|name| ledger.find(name)).collect::<Result<Vec<_>, _>>()?;
    let deadline = Instant::now() + Duration::from_secs(args.timeout_s.into());
    loop {
        let [regions, clients] = remaining(&directory.status()?, &ids);
        if regions + clients == 0 {
            println!("Drained. Stop them for good, and the cluster will forget them.");
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "they aren't empty yet; `meridian status` says why");
        println!("Still to move: {regions} regions, {clients} clients.");
    }
}

/// The regions that may still need these servers, and the clients that they serve.
fn remaining(status: &Status, ids: &[ServerId]) -> [usize; 2] {
    let regions = status.regions.iter().filter(|region| {
        let mut servers = region.placement.iter().chain(&region.voters);
        // Only a region with all its copies elsewhere is known not to.
        region.voters.len() < region.placement.len() || servers.any(|id| ids.contains(id))
    });
    let drained = status.servers.iter().filter(|server| ids.contains(&server.id));
    [regions.count(), drained.filter_map(|server| server.health.as_ref()).map(|h| h.clients).sum()]
}
