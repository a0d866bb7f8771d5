//! `meridian drain`: moves all that some servers have to the others.

use std::time::{Duration, Instant};

use anyhow::ensure;
use meridian_directory::Order;

use crate::{console, status};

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
    console: console::Args,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let console = args.console.open()?;
    let order = if args.undo { Order::Undrain } else { Order::Drain };
    let ledger = console.give(&order(args.servers.clone()))?;
    if args.undo {
        println!("They will take their share again.");
        return Ok(());
    }
    let name = |server: &String| Ok(ledger.listings[&ledger.find(server)?].profile.name.as_str());
    let names = args.servers.iter().map(name).collect::<anyhow::Result<Vec<_>>>()?;
    let deadline = Instant::now() + Duration::from_secs(args.timeout_s.into());
    loop {
        let status = console.status()?;
        let left = status.remainder(&names);
        if left.is_empty() {
            println!("Drained. Stop them for good, and the cluster will forget them.");
            status::print_spare_folders(&status);
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "they aren't empty yet; `meridian status` says why");
        println!("Still to move: {} regions, {} clients.", left.regions, left.clients);
    }
}
