//! `meridian import`: creates the objects in a file.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::PathBuf,
};

use anyhow::Context;
use meridian_backup::{
    Baseline, Export, Import, ImportError, Imported, Replaced, Replacement, list_ids,
};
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
    /// Delete whatever in that area is not as the file has it, unless it has changed owner.
    #[arg(long, requires = "area")]
    replace: bool,
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    rollback: RollbackFlags,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::signals::survive_file_size_limit()?;
    let path = Some(&args.file).filter(|it| **it != *STANDARD_STREAM);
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

    let (area, scope) = (args.area.filter(|_| args.replace), args.rollback.scope());
    let outcome = args.connection.run(async |client| {
        if let Some(area) = area {
            let replacement = Replacement::new(&export, area, &scope, baseline).await?;
            if args.rollback.dry_run {
                let preview = replacement.preview(&land)?;
                rollback::print(&preview);
                return Ok(preview.left_alone);
            }
            let bar = progress(replacement.objects(), "objects");
            let outcome = replacement.carry_out(&client, |done| bar.set_position(done)).await;
            bar.finish_and_clear();
            return Ok(outcome?);
        }
        let export = match args.area {
            Some(area) => export.within(area).await?,
            None => export,
        };
        let bar = progress(export.objects(), "objects");
        let outcome =
            Import::new(&export, baseline).carry_out(&client, |done| bar.set_position(done)).await;
        bar.finish_and_clear();
        if let Err(ImportError::Incomplete { imported, .. }) = &outcome {
            report(imported);
        }
        Ok(Replaced { imported: outcome?, ..Replaced::default() })
    })?;
    report_all(outcome, args.replace, args.rollback.dry_run);
    Ok(())
}

fn report_all(outcome: Replaced, replace: bool, dry_run: bool) {
    let Replaced { imported, deleted, taken, doubtful, ridden, sold, brought, put_down } = outcome;
    if replace && !dry_run {
        println!("Deleted {deleted} objects.");
    }
    for (ids, what) in [
        (taken, "These of the file's objects have been changed or replaced"),
        (ridden, "These are vehicles that have riders, or their parts"),
        (sold, "These have changed owner, or are parts of what has"),
        (brought, "These were outside the area or in a hand when the file was made"),
    ] {
        if !ids.is_empty() {
            println!("{what}, and are left alone: {}", list_ids(&ids));
        }
    }
    if !put_down.is_empty() {
        let verb = if dry_run { "would be" } else { "were" };
        let ids = list_ids(&put_down);
        println!(
            "These parts {verb} put down, as what they hung from is deleted or put back: {ids}"
        );
    }
    if !doubtful.is_empty() {
        let ids = list_ids(&doubtful);
        println!(
            "The file has no `created`, so these may be its own or others that look the same: {ids}"
        );
    }
    if !dry_run {
        report(&imported);
    }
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
