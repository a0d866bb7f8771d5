//! `meridian create`: makes a new world on the servers that are waiting for one.

use std::{path::PathBuf, time::Duration};

use meridian_placement::{COPIES, Map};

use crate::{config, directory::Location};

#[derive(clap::Args)]
pub struct Args {
    /// The world's config file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// How many servers to wait for. More can join at any time.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    servers: u16,
    /// How long to wait for them.
    #[arg(long, default_value_t = 60)]
    timeout_s: u32,
    #[command(flatten)]
    directory: Location,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let world = config::read_new(&args.config)?;
    let wait = Duration::from_secs(args.timeout_s.into());
    let ledger = args.directory.open()?.create(&world, args.servers.into(), wait)?;
    println!("Created {}", describe(&ledger.map()));
    Ok(())
}

/// The world, and how safe it is.
pub fn describe(map: &Map) -> String {
    let Map { world, members, .. } = map;
    let safety = match map.planned_copies() {
        COPIES.. if map.copies() < COPIES => {
            "It will keep three copies, once the new ones have caught up."
        }
        2 if map.copies() < 2 => "It will keep two copies, once the new ones have caught up.",
        COPIES.. => "It keeps three copies, and goes on when any one failure domain fails.",
        2 => {
            "It keeps only two copies, having two failure domains: if either fails, it stops until \
             that one is back."
        }
        _ => {
            "It keeps only one copy, having one failure domain: if that disk is lost, so is the \
             world."
        }
    };
    format!(
        "`{}`: {} × {} regions of {} m on {} server{}.\n{safety}",
        world.name,
        world.land.columns,
        world.land.rows,
        f64::from(world.land.region_side_mm) / 1000.0,
        members.len(),
        if members.len() == 1 { "" } else { "s" },
    )
}
