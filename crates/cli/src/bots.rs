//! `meridian bots`: workers for a `meridian bench`, which starts its own unless told to listen.

use std::{path::PathBuf, process::Command};

use anyhow::ensure;

#[derive(clap::Args)]
pub struct Args {
    /// Where `meridian bench --listen` is waiting.
    #[arg(value_name = "HOST:PORT")]
    bench: String,
    /// How many workers to be. Each is a process, and may keep one core busy.
    #[arg(long, value_name = "N", default_value_t = 1, conflicts_with = "meter")]
    workers: u16,
    /// Play nothing, and measure the servers on this machine. It prints a line as the timed part begins.
    #[arg(long)]
    meter: bool,
    /// The bench's own history folder, to write in directly.
    #[arg(long, hide = true)]
    history: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if args.workers == 1 {
        return meridian_bots::work(&args.bench, args.history.as_deref(), args.meter);
    }
    let mut worker = Command::new(std::env::current_exe()?);
    worker.arg("bots").arg(&args.bench);
    let children = (0..args.workers).map(|_| worker.spawn()).collect::<Result<Vec<_>, _>>()?;
    let ends = children.into_iter().map(|mut it| it.wait()).collect::<Result<Vec<_>, _>>()?;
    ensure!(ends.iter().all(|end| end.success()), "not every worker finished");
    Ok(())
}
