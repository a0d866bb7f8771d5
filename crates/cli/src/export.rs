//! `meridian export`: writes a live world to a file, as it was at one instant.

use std::{
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::Context;
use meridian_backup::Export;
use meridian_world::{Area, Land, Place};

use crate::connection::{Connection, progress};

#[derive(clap::Args)]
pub struct Args {
    /// The file to write, or - for the standard output. An older file is replaced only once the new one is complete.
    file: PathBuf,
    /// Write only what stands in this area, in millimetres.
    #[arg(long, value_name = AREA, value_parser = parse_area)]
    area: Option<Area>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::signals::survive_file_size_limit()?;
    let (world, export) = args.connection.run(async |client| {
        check_area(args.area, &client.world().land)?;
        let bar = progress(client.world().land.region_count(), "regions");
        let export = Export::take(&client, |done| bar.set_position(done)).await;
        bar.finish_and_clear();
        let export = export.context("can't read the whole world, so nothing was written")?;
        match args.area {
            Some(area) => Ok((client.world(), export.within(area).await?)),
            None => Ok((client.world(), export)),
        }
    })?;
    save(&args.file, |file| export.write(&world, file))?;
    announce(&args.file, &format!("Exported {} objects", export.objects()));
    Ok(())
}

pub const AREA: &str = "MIN_X,MIN_Y,MAX_X,MAX_Y";

pub fn parse_area(text: &str) -> anyhow::Result<Area> {
    let numbers: Option<Vec<u32>> = text.split(',').map(|it| it.trim().parse().ok()).collect();
    let Some(&[min_x, min_y, max_x, max_y]) = numbers.as_deref() else {
        anyhow::bail!("write four whole numbers of millimetres, as {AREA}");
    };
    anyhow::ensure!(min_x <= max_x && min_y <= max_y, "write the lowest corner first");
    Ok(Area { min: [min_x, min_y], max: [max_x, max_y] })
}

pub fn check_area(area: Option<Area>, land: &Land) -> anyhow::Result<()> {
    let is_on_land = area.is_none_or(|Area { min: [x, y], .. }| land.contains(Place::new(x, y, 0)));
    anyhow::ensure!(is_on_land, "all of the area is off the land; its numbers are millimetres");
    Ok(())
}

/// The name that stands for the standard input or output.
pub const STANDARD_STREAM: &str = "-";

/// Creates or replaces `file` all at once, or else writes to the standard output.
pub fn save(
    file: &Path,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> anyhow::Result<()> {
    if file == STANDARD_STREAM {
        return write(&mut io::stdout().lock()).context("can't write to the standard output");
    }
    meridian_files::replace(file, write).with_context(|| format!("can't write {}", file.display()))
}

/// Says that `file` has been written. It may be the standard output, which this line would spoil.
pub fn announce(file: &Path, what: &str) {
    if file == STANDARD_STREAM {
        return eprintln!("{what}.");
    }
    let line = format!("{what} to {}.", file.display());
    if is_standard_output(file) { eprintln!("{line}") } else { println!("{line}") }
}

fn is_standard_output(file: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    identity(file) == identity(Path::new("/dev/stdout"))
}
