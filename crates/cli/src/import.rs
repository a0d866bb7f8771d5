//! `meridian import`: creates the objects in a file.

use std::{fs::File, io::BufReader, path::PathBuf};

use anyhow::Context;
use meridian_backup::{Backup, Imported};

use crate::connection::{Connection, progress};

#[derive(clap::Args)]
pub struct Args {
    /// What `meridian export` wrote, or a file in that format.
    file: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let name = args.file.display();
    let file = File::open(&args.file).with_context(|| format!("can't read {name}"))?;
    let land = args.connection.run(async |client| Ok(client.world().land))?;
    let backup = Backup::read(BufReader::new(file), &land)
        .with_context(|| format!("nothing was loaded from {name}"))?;

    let bar = progress(backup.items.len(), "objects");
    let imported = args.connection.run(async |client| {
        Ok(meridian_backup::import(&client, &backup, |done| bar.set_position(done)).await?)
    });
    bar.finish_and_clear();
    let Imported { created, detached, present, avatars } = imported?;
    println!(
        "Created {created} objects. {present} were there already; {avatars} avatars are left out."
    );
    if detached > 0 {
        println!("{detached} could not have their parents, and are where they were in the world.");
    }
    Ok(())
}
