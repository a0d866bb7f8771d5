//! `meridian check-upgrade`: what it would take to put a running cluster on this release.

use anyhow::ensure;
use meridian_directory::{Phase, Status};

use crate::directory::Location;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    directory: Location,
}

const ONE_BY_ONE: &str = "The cluster has this release's formats. Restart its servers one at a time, and wait for /ready \
    after each. The world goes on, and you can go back in the same way.";
const ALL_AT_ONCE: &str = "This release has newer formats than the cluster. Stop every server, and start them all with \
    it. The world stands still meanwhile, and sessions outlive that. Once most servers run it, the older release \
    can't open their data folders, so copy those first if you may want to go back. CHANGELOG.md has the other steps.";

/// It changes nothing, in the directory or anywhere else.
pub fn run(args: Args) -> anyhow::Result<()> {
    let directory = args.directory.open()?;
    // This fails for a cluster of a later release, to which this one is no way back.
    let status = directory.status()?;
    println!("The world {} has {} servers.", status.world.name, status.servers.len());
    println!("{}", if directory.is_ledger_older()? { ALL_AT_ONCE } else { ONE_BY_ONE });
    let obstacles = obstacles(&status);
    obstacles.iter().for_each(|it| println!("! {it}"));
    ensure!(obstacles.is_empty(), "don't upgrade yet; see `meridian status`");
    println!("Nothing stands in the way.");
    Ok(())
}

fn obstacles(status: &Status) -> Vec<String> {
    let absent = status
        .servers
        .iter()
        .filter(|it| it.health.is_none() && !it.is_empty && it.phase != Phase::Lost);
    let mut all =
        Vec::from_iter(absent.map(|it| {
            format!("{} doesn't run, and its regions would wait for it", it.profile.name)
        }));
    let unsettled = status.regions.iter().filter(|it| !it.is_settled()).count();
    if unsettled > 0 {
        all.push(format!("{unsettled} regions are stopped, short of a copy, or on the move"));
    } else if !status.is_reconciled() {
        all.push(
            "the regions have yet to settle after a change of owner or a forced recovery".into(),
        );
    }
    all
}
