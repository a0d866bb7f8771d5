//! `meridian export`: writes every object of a live world to a file.

use std::{
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::Context;

use crate::connection::{Connection, progress};

#[derive(clap::Args)]
pub struct Args {
    /// The file to write. An older one is replaced only once the new one is complete.
    file: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (world, backup) = args.connection.run(async |client| {
        let bar = progress(client.world().land.region_count(), "regions");
        let backup = meridian_backup::export(&client, |done| bar.set_position(done)).await;
        bar.finish_and_clear();
        Ok((client.world(), backup.context("can't read the whole world")?))
    })?;
    meridian_files::replace(&args.file, |file| backup.write(&world, file))
        .with_context(|| format!("can't write {}", args.file.display()))?;
    announce(&args.file, &format!("Exported {} objects", backup.items.len()));
    Ok(())
}

/// Says that `file` has been written. It may be the standard output, which this line would spoil.
pub fn announce(file: &Path, what: &str) {
    let line = format!("{what} to {}.", file.display());
    if is_standard_output(file) { eprintln!("{line}") } else { println!("{line}") }
}

fn is_standard_output(file: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    identity(file) == identity(Path::new("/dev/stdout"))
}
