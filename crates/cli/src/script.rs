//! `meridian script`: makes and checks bot scripts, and says how heavy they are.

use std::path::PathBuf;

use meridian_workloads::{Recipe, Script};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Generate a built-in workload, and print its load.
    Generate {
        #[command(flatten)]
        recipe: Recipe,
        /// Write it to this script folder too.
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
    },
    /// Check a script folder, and print its load.
    Check {
        /// The folder with world.toml and moves.csv.
        folder: PathBuf,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let script = match args.action {
        Action::Check { folder } => Script::read(&folder)?,
        Action::Generate { recipe, out } => {
            let script = recipe.generate()?;
            if let Some(folder) = out {
                script.write(&folder)?;
            }
            script
        }
    };
    print!("{}", script.statistics());
    Ok(())
}
