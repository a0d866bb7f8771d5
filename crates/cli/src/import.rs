//! `meridian import`: creates the objects in a file.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::PathBuf,
};

use anyhow::Context;
use meridian_backup::{Baseline, Export, Import, ImportError, Imported, list_ids};
use meridian_world::Area;

use crate::{
    connection::{Connection, progress},
    export::{AREA, STANDARD_STREAM, check_area, parse_area},
    rollback::{self, RollbackFlags},
};

#[derive(clap::Args)]
pub struct Args {
    /// What `meridian export` wrote, or a file in that format, or - for the standard input.
    file: PathBuf,
    /// Take only what stands in this area, in millimetres.
    #[arg(long, value_name = AREA, value_parser = parse_area)]
    area: Option<Area>,
    /// Delete whatever in that area is not as the file has it, unless it has been sold or traded with.
    #[arg(long, requires = "area")]
    replace: bool,
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    rollback: RollbackFlags,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::signals::survive_file_size_limit()?;
    let path = Some(args.file.as_path()).filter(|it| *it != STANDARD_STREAM);
    let name = path.map_or("the standard input".to_owned(), |it| it.display().to_string());
    let unreadable = || format!("can't read {name}");
    path.map(fs::metadata).transpose().with_context(unreadable)?;
    // Even opening the file may wait, if it is a named pipe.
    let (land, baseline) = args.connection.run(async |client| {
        let land = client.world().land;
        check_area(args.area, &land)?;
        Ok((land, Baseline::read_since_connecting(&client).await?))
    })?;
    let file: Box<dyn Read> = match path {
        Some(path) => Box::new(File::open(path).with_context(unreadable)?),
        None => Box::new(io::stdin()),
    };
    let export =
        Export::read(file, &land).with_context(|| format!("nothing was loaded from {name}"))?;

    if let Some(area) = args.area.filter(|_| args.replace) {
        return rollback::run(&args.rollback, &args.connection, (&export, path), area, baseline);
    }
    args.connection.run(async |client| {
        let export = match args.area {
            Some(area) => export.within(area).await?,
            None => export,
        };
        let bar = progress(export.objects(), "objects");
        let outcome =
            Import::new(&export, baseline).carry_out(&client, |done| bar.set_position(done)).await;
        bar.finish_and_clear();
        crate::salvage::warn_of_lacking(export.lacks_regions());
        if let Err(ImportError::Incomplete { imported, .. }) = &outcome {
            _ = report(imported);
        }
        report(&outcome?)
    })
}

/// Fails if anything was skipped.
pub fn report(
    Imported { created, detached, present, avatars, undelivered, trimmed, skipped }: &Imported,
) -> anyhow::Result<()> {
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
    if !detached.is_empty() {
        let (count, ids) = (detached.len(), list_ids(detached));
        println!(
            "{count} could not have their parents, and are where they were in the world: {ids}"
        );
    }
    skipped.iter().for_each(|it| println!("Skipped {it}."));
    anyhow::ensure!(
        skipped.is_empty(),
        "{} of the file's values or rules were skipped, and are named above; all else was loaded. \
         Have a service set any that should be as in the file",
        skipped.len()
    );
    Ok(())
}
