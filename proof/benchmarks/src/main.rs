//! Yardsticks for Meridian. journal/past-runs.md has their results.

mod floor;
mod index;
mod intake;
mod view;

use cap::Cap;
use clap::Parser;
use mimalloc::MiMalloc;

/// It counts the bytes in use.
#[global_allocator]
static ALLOCATOR: Cap<MiMalloc> = Cap::new(MiMalloc, usize::MAX);

/// Yardsticks for Meridian. To measure a whole cluster, use `meridian bench`.
#[derive(Parser)]
enum Command {
    /// Race the edge index against point grids, an R-tree and brute force, checking every answer.
    Index(index::Args),
    /// Measure how many clients a core serves when it does nothing but read and write sockets.
    Floor(floor::Args),
    /// Measure what view servers cost without their sockets: the index, rationing and frames.
    View(view::Args),
    /// Measure what one change costs its region's owner, a follower and a mirror.
    Intake(intake::Args),
    /// One process of the floor's clients.
    #[command(hide = true)]
    FloorClients(floor::clients::Args),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Index(args) => index::run(&args),
        Command::Floor(args) => floor::run(&args),
        Command::View(args) => view::run(&args),
        Command::Intake(args) => intake::run(&args),
        Command::FloorClients(args) => floor::clients::run(&args),
    }
}
