//! `meridian import`: creates the objects in a file.

use std::{
    fs::File,
    io::{self, Read},
    path::PathBuf,
};

use anyhow::Context;
use meridian_backup::{Export, Imported};

use crate::{
    connection::{Connection, progress},
    export::STANDARD_STREAM,
};

#[derive(clap::Args)]
pub struct Args {
    /// What `meridian export` wrote, or a file in that format, or - for the standard input.
    file: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::signals::survive_file_size_limit()?;
    let (name, file): (String, Box<dyn Read>) = if args.file == *STANDARD_STREAM {
        ("the standard input".to_owned(), Box::new(io::stdin()))
    } else {
        let name = args.file.display().to_string();
        let file = File::open(&args.file).with_context(|| format!("can't read {name}"))?;
        (name, Box::new(file))
    };
    let land = args.connection.run(async |client| Ok(client.world().land))?;
    let export =
        Export::read(file, &land).with_context(|| format!("nothing was loaded from {name}"))?;

    let bar = progress(export.objects(), "objects");
    let imported = args.connection.run(async |client| {
        Ok(meridian_backup::import(&client, &export, |done| bar.set_position(done)).await?)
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
