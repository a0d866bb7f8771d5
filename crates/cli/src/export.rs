//! `meridian export`: writes every object of a live world to a file.

use std::path::PathBuf;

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
    println!("Exported {} objects to {}.", backup.items.len(), args.file.display());
    Ok(())
}
