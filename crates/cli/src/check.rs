//! `meridian check`: holds a recorded history to the promises.

use std::path::PathBuf;

use meridian_checker::History;

#[derive(clap::Args)]
pub struct Args {
    /// A folder that `meridian bench --record` wrote, or any in the format of proof/checker/FORMAT.md.
    folder: PathBuf,
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let report = meridian_checker::check(&History::open(&args.folder)?)?;
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        print!("{report}");
    }
    anyhow::ensure!(report.is_clean(), "the history in {} breaks a promise", args.folder.display());
    Ok(())
}
