//! `meridian import`: creates the objects in a file.

use std::{
    fs::File,
    io::{self, Read},
    path::PathBuf,
};

use anyhow::Context;
use meridian_backup::{Export, ImportError, Imported, Replaced, Replacement, list_ids};
use meridian_world::Area;

use crate::{
    connection::{Connection, progress},
    export::{AREA, STANDARD_STREAM, check_area, parse_area},
};

#[derive(clap::Args)]
pub struct Args {
    /// What `meridian export` wrote, or a file in that format, or - for the standard input.
    file: PathBuf,
    /// Take only what stands in this area, in millimetres.
    #[arg(long, value_name = AREA, value_parser = parse_area)]
    area: Option<Area>,
    /// Delete whatever in that area is not as the file has it.
    #[arg(long, requires = "area")]
    replace: bool,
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
    check_area(args.area, &land)?;
    let export =
        Export::read(file, &land).with_context(|| format!("nothing was loaded from {name}"))?;

    let Replaced { imported, deleted, taken, ridden } = args.connection.run(async |client| {
        let export = match args.area {
            Some(area) => export.within(area).await?,
            None => export,
        };
        let bar = progress(export.objects(), "objects");
        let show = |done| bar.set_position(done);
        let outcome = match args.area.filter(|_| args.replace) {
            Some(area) => {
                async {
                    Replacement::plan(&client, &export, area).await?.carry_out(&client, show).await
                }
                .await
            }
            None => meridian_backup::import(&client, &export, show)
                .await
                .map(|imported| Replaced { imported, ..Replaced::default() }),
        };
        bar.finish_and_clear();
        if let Err(ImportError::Incomplete { imported, .. }) = &outcome {
            report(imported);
        }
        Ok(outcome?)
    })?;
    if args.replace {
        println!("Deleted {deleted} objects.");
    }
    for (ids, what) in [
        (taken, "These of the file's objects have been changed or replaced"),
        (ridden, "These are vehicles that have riders, or their parts"),
    ] {
        if !ids.is_empty() {
            println!("{what}, and are left alone: {}", list_ids(&ids));
        }
    }
    report(&imported);
    Ok(())
}

fn report(Imported { created, detached, present, avatars, undelivered, trimmed }: &Imported) {
    println!(
        "Created {created} objects. {present} were there already; {avatars} avatars are left out."
    );
    for (ids, what) in [
        (undelivered, "have logged in, so the values that awaited them are left out"),
        (trimmed, "have lost properties or garments of their own, to make room"),
    ] {
        if !ids.is_empty() {
            println!("These avatars {what}: {}", list_ids(ids));
        }
    }
    if *detached > 0 {
        println!("{detached} could not have their parents, and are where they were in the world.");
    }
}
