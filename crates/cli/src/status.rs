//! `meridian status`: the servers, their work, and whatever is wrong.

use meridian_directory::{CrowdStatus, Health, Phase, ServerStatus, Status};
use meridian_world::{Land, RegionId};

use crate::console;

#[derive(clap::Args)]
pub struct Args {
    /// Print everything, with every region, as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    console: console::Args,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let status = args.console.open()?.status()?;
    if args.json {
        println!("{}", serde_json::to_string_pretty(&status)?);
    } else {
        print(&status);
    }
    Ok(())
}

fn print(status: &Status) {
    let Status { world, revision, copies, coordinator, problems, servers, regions, .. } = status;
    let coordinator = coordinator.as_deref().unwrap_or("none");
    println!("world {}   regions {}   copies {copies}", world.name, regions.len());
    println!("ledger revision {revision}   coordinator {coordinator}\n");

    let heading = ["ID", "NAME", "DOMAIN", "STATE", "OWNS", "COPIES", "VIEWERS", "LOAD", "URL"];
    let mut rows = vec![heading.map(str::to_owned)];
    rows.extend(servers.iter().map(row));
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: Vec<_> = (0..heading.len()).map(width).collect();
    for row in &rows {
        let cells = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:<width$}  "));
        println!("{}", cells.collect::<String>().trim_end());
    }

    println!();
    print_busiest(status);
    status.crowds.iter().for_each(|crowd| print_crowd(crowd, status));
    match status.kept_copies().count() {
        0 => {}
        kept => println!(
            "{kept} old copies of regions are set aside; see `meridian recover`. They may hold \
             acknowledged changes that the world lacks, which `meridian salvage` can read."
        ),
    }
    print_spare_folders(status);
    for server in servers.iter().filter(|it| it.health.as_ref().is_some_and(|it| it.is_new)) {
        println!(
            "{} is new: its /ready fails until it has work, and every region has all its copies.",
            server.profile.name
        );
    }
    problems.iter().for_each(|problem| println!("! {problem}"));
    if problems.is_empty() {
        match regions.iter().filter(|region| !region.is_settled()).count() {
            0 => println!("All is well."),
            moving => println!("All is well. Regions on the move: {moving}."),
        }
    }
}

/// Says whose data folders no region needs.
pub fn print_spare_folders(status: &Status) {
    let is_drained = |it: &&ServerStatus| {
        it.phase == Phase::Draining && status.remainder(&[&it.profile.name]).regions == 0
    };
    let drained = Vec::from_iter(status.servers.iter().filter(is_drained));
    if drained.is_empty() {
        println!("Keep every data folder. To be rid of one, run `meridian drain NAME`.");
    }
    // Only a server that runs can say what it has set aside.
    for (has_old_copies, what) in [
        (Some(false), "Drained, so their data folders may be deleted"),
        (Some(true), "Drained, but keep their data folders, which have copies that were set aside"),
        (
            None,
            "Drained, but silent, so their data folders may have copies that were set aside. Look \
             with `meridian salvage` before you delete those of",
        ),
    ] {
        let is_so = |it: &&&ServerStatus| {
            it.health.as_ref().map(|it| !it.kept.is_empty()) == has_old_copies
        };
        let names = Vec::from_iter(drained.iter().filter(is_so).map(|it| &*it.profile.name));
        if !names.is_empty() {
            println!("{what}: {}.", names.join(", "));
        }
    }
}

fn print_busiest(Status { servers, world, .. }: &Status) {
    let loads = servers.iter().flat_map(|server| {
        server.health.iter().flat_map(Health::busiest).map(|load| (load, &server.profile.name))
    });
    let mut loads = Vec::from_iter(loads);
    loads.sort_unstable_by(|a, b| b.cmp(a));
    if loads.is_empty() {
        return;
    }
    println!("The busiest regions:");
    for ((load, region), owner) in loads.into_iter().take(Health::BUSIEST) {
        println!("  {} on {owner}: load {load}", describe_region(&world.land, region));
    }
    println!();
}

fn print_crowd(crowd: &CrowdStatus, Status { servers, world, .. }: &Status) {
    let region = describe_region(&world.land, crowd.region);
    let booking = crowd.booked.map_or(String::new(), |viewers| format!(", booked for {viewers}"));
    match crowd.team.len() {
        0 => println!("The crowd in {region}{booking}: no helpers."),
        size => println!(
            "The crowd in {region}{booking}: {} viewers on {size} servers.",
            crowd.viewers()
        ),
    }
    for (id, share) in &crowd.team {
        let server = servers.iter().find(|it| it.id == *id);
        let Some(ServerStatus { profile, health: Some(health), .. }) = server else { continue };
        let (name, Health { seats, seats_taken, .. }) = (&profile.name, health);
        let part =
            if share.is_ready { format!("{} viewers", share.viewers) } else { "loading".into() };
        println!("  {name}: {part}; {seats_taken} of its {seats} seats are taken");
    }
    println!();
}

pub fn describe_region(land: &Land, RegionId(region): RegionId) -> String {
    format!("region {region} (column {}, row {})", region % land.columns, region / land.columns)
}

fn row(ServerStatus { id, profile, phase, health, halted, .. }: &ServerStatus) -> [String; 9] {
    let state = match (health, halted) {
        (Some(_), _) => phase.to_string(),
        (None, Some(_)) => "halted".to_owned(),
        (None, None) => format!("{phase}, silent"),
    };
    let figures = health.as_ref().map(|health| {
        let load: u64 = health.owned.iter().filter_map(|owned| owned.load).sum();
        [health.owned.len(), health.copies, health.viewers, load as usize].map(|n| n.to_string())
    });
    let [owns, copies, viewers, load] = figures.unwrap_or_else(|| ["-"; 4].map(str::to_owned));
    let [name, domain, url] =
        [&profile.name, &profile.domain, &profile.client_url].map(String::clone);
    [id.to_string(), name, domain, state, owns, copies, viewers, load, url]
}
