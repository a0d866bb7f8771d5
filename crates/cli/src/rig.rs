//! `meridian rig`: the machines of a `meridian bench --rig`.

use anyhow::Context;
use clap::value_parser;
use meridian_bots::{Limits, LinkProfile, Sizing};
use meridian_workloads::Recipe;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Say how many machines of which sizes a workload needs. Give the seed that the run will have.
    Size {
        #[command(flatten)]
        recipe: Recipe,
        /// How many servers it will run on.
        #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
        servers: u16,
        /// The run's --links. The nearer the players are, the fewer of their packets can travel together.
        #[arg(long, value_name = "PROFILE", default_value_t)]
        links: LinkProfile,
        #[command(flatten)]
        limits: MachineLimits,
    },
    /// Run a server, bots or both on this machine, as the bench decides, until its run is over. This needs root.
    Join {
        /// Where `meridian bench --rig` is waiting.
        #[arg(value_name = "HOST:PORT")]
        bench: String,
    },
}

/// The defaults are those of modest virtual machines.
#[derive(Clone, Copy, clap::Args)]
pub struct MachineLimits {
    /// The most cores that a machine can have.
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u16).range(1..))]
    machine_cores: u16,
    /// The packets that a machine's network carries in a second, in and out together.
    #[arg(long, value_name = "N", default_value_t = 25_000, value_parser = value_parser!(u32).range(1..))]
    machine_packets: u32,
    /// The megabytes that it carries in a second, each way.
    #[arg(long, value_name = "N", default_value_t = 75, value_parser = value_parser!(u32).range(1..))]
    machine_mb: u32,
}

impl From<MachineLimits> for Limits {
    fn from(it: MachineLimits) -> Self {
        Self {
            cores: it.machine_cores.into(),
            packets_per_s: it.machine_packets,
            mb_per_s: it.machine_mb,
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.action {
        Action::Size { recipe, servers, links, limits } => {
            print!(
                "{}",
                Sizing::new(&recipe.generate()?, servers.into(), links.links, limits.into())
            );
            Ok(())
        }
        Action::Join { bench } => {
            let folder =
                crate::bench::folder_on_a_real_disk().context("can't make a temporary folder")?;
            meridian_bots::join(&bench, &std::env::current_exe()?, folder.path())
        }
    }
}
