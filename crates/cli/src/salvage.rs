//! `meridian salvage`: reads the copies that a forced recovery didn't choose.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use meridian_backup::Backup;
use meridian_directory::{lock_folder, world_of_folder};
use meridian_region::{Contents, Region, Unheard};
use meridian_replication::Disk;
use meridian_world::Land;

use crate::console;

#[derive(clap::Args)]
pub struct Args {
    /// The data folder of a server that is stopped, or a copy of it.
    data: PathBuf,
    /// The file to write, in the format of `export`.
    file: PathBuf,
    /// Read the copies that were in use too, as for a server whose history was given up.
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    console: console::Args,
}

pub fn run(Args { data, file, all, console }: Args) -> anyhow::Result<()> {
    let folder = data.display();
    ensure!(data.join("log").is_dir(), "{folder} is not a server's data folder");
    let _lock = lock_folder(&data)?;
    let (stored, has_its_end) = Disk::read(&data).with_context(|| {
        format!("can't read {folder}; if it was copied while its server ran, copy it again")
    })?;
    if !has_its_end {
        eprintln!(
            "warning: the log in {folder} lacks its last writes. That is usual in a copy of a \
             running server's folder. In any other, copies that were set aside may be missing."
        );
    }
    let world = match world_of_folder(&data) {
        Some(world) => world,
        None => console.open()?.status()?.world,
    };
    let (mut backup, mut copies) = (Backup::default(), 0);
    let in_use = if all { 0 } else { stored.copies().count() - stored.kept_copies().count() };
    for (snapshot, entries) in stored.copies().skip(in_use) {
        let mut region = Region::restore(snapshot);
        entries.for_each(|entry| region.apply(entry, &mut Unheard));
        add_newest(&mut backup, region.into_contents(), &world.land);
        copies += 1;
    }
    ensure!(copies > 0, "{folder} holds no copy that was set aside; `meridian recover` lists them");
    backup.detach_secrets();

    meridian_files::replace(&file, |file| backup.write(&world, file))
        .with_context(|| format!("can't write {}", file.display()))?;
    let objects = backup.items.len();
    crate::export::announce(&file, &format!("Salvaged {objects} objects from {copies} copies"));
    Ok(())
}

fn add_newest(backup: &mut Backup, contents: Contents, land: &Land) {
    backup.revoked.extend(contents.revoked);
    for objects in [contents.owned, contents.departed] {
        backup.add_groups(&objects, land);
    }
}
