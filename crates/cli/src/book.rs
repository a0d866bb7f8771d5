//! `meridian book`: has a region's helpers ready before its crowd comes.

use std::num::NonZeroU32;

use anyhow::{Context, ensure};
use meridian_directory::Order;
use meridian_world::Place;

use crate::{console, status};

#[derive(clap::Args)]
#[group(id = "what", required = true, multiple = false, args = ["viewers", "cancel"])]
pub struct Args {
    /// Where the crowd will be, in millimetres. The booking is for the region that has this place.
    #[arg(long, value_name = "X,Y", value_parser = parse_place)]
    at: Place,
    /// How many viewers are expected there. It replaces any earlier booking of that region.
    #[arg(long)]
    viewers: Option<NonZeroU32>,
    /// End the region's booking. Its helpers stay for as long as the crowd needs them.
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    console: console::Args,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let console = args.console.open()?;
    let land = console.status()?.world.land;
    ensure!(land.contains(args.at), "that place is off the land; its numbers are millimetres");
    let region = land.region_at(args.at);
    console.give(&Order::Book { region, viewers: args.viewers })?;
    let region = status::describe_region(&land, region);
    match args.viewers {
        Some(viewers) => println!(
            "Booked {region} for {viewers} viewers, until you cancel that. `meridian status` shows its team."
        ),
        None => println!("There is no booking for {region} now."),
    }
    Ok(())
}

fn parse_place(text: &str) -> anyhow::Result<Place> {
    let (x, y) = text.split_once(',').context("give two numbers of millimetres, as X,Y")?;
    Ok(Place::new(x.trim().parse()?, y.trim().parse()?, 0))
}
