//! Yardsticks for Meridian. docs/benchmarks.md has their results.

mod floor;

use clap::Parser;

/// Yardsticks for Meridian. To measure a whole cluster, use `meridian bench`.
#[derive(Parser)]
enum Command {
    /// Measure how many clients a core serves when it does nothing but read and write sockets.
    Floor(floor::Args),
    /// One process of the floor's clients.
    #[command(hide = true)]
    FloorClients(floor::clients::Args),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Floor(args) => floor::run(&args),
        Command::FloorClients(args) => floor::clients::run(&args),
    }
}
