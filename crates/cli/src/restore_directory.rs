//! `meridian restore-directory`: fills an empty directory from its servers.

use meridian_directory::IfMissing;

use crate::{create, directory::Location};

#[derive(clap::Args)]
pub struct Args {
    /// Go ahead though some servers don't report. If one of those has been through a forced recovery
    /// that the others missed, it won't be let in again.
    #[arg(long)]
    without_missing: bool,
    #[command(flatten)]
    directory: Location,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let if_missing = if args.without_missing { IfMissing::Proceed } else { IfMissing::Refuse };
    let ledger = args.directory.open()?.restore(if_missing)?;
    println!("Restored {}", create::describe(&ledger.map()));
    let missing = ledger.missing_servers();
    if !missing.is_empty() {
        println!(
            "Missing: {}. `meridian status` shows whether regions wait for them.",
            missing.join(", ")
        );
    }
    Ok(())
}
