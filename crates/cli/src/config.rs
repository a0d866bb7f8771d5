//! `meridian config`: checks a world's config file.

use std::path::{Path, PathBuf};

use anyhow::Context;
use meridian_world::{World, limits::MAX_NEW_WORLD_REGIONS};

#[derive(clap::Args)]
pub struct Args {
    /// The world's config file.
    file: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    print!("{}", read_new(&args.file)?.to_toml());
    Ok(())
}

/// Reads a world's config, naming the file and the line of any mistake.
pub fn read(file: &Path) -> anyhow::Result<World> {
    let text = meridian_files::read_as_utf8(file)
        .with_context(|| format!("can't read the world's config, {}", file.display()))?;
    let text =
        str::from_utf8(&text).with_context(|| format!("save {} as UTF-8", file.display()))?;
    World::from_toml(text).with_context(|| file.display().to_string())
}

/// The same for a world that has yet to be created.
pub fn read_new(file: &Path) -> anyhow::Result<World> {
    let world = read(file)?;
    let (file, count) = (file.display(), world.land.region_count());
    anyhow::ensure!(
        count <= MAX_NEW_WORLD_REGIONS,
        "{file} has {count} regions, and a new world may have {MAX_NEW_WORLD_REGIONS}; \
         use fewer, with a larger `region_side_m`"
    );
    Ok(world)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_config_may_be_in_utf_16_as_powershell_writes_it() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text =
            "\u{feff}name = 'town'\r\nregions = [1, 1]\r\nregion_side_m = 256\r\nthreshold = 1";
        std::fs::write(&file, Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes)))
            .unwrap();
        assert_eq!(read(file.path()).unwrap().name, "town");
    }

    #[test]
    fn a_world_too_large_to_start_is_not_created_but_an_old_one_is_still_read() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (side, is_created) in [(64, true), (65, false), (256, false)] {
            let rest = "name = 'town'\nregion_side_m = 256\nthreshold = 0.02";
            std::fs::write(&file, format!("regions = [{side}, {side}]\n{rest}")).unwrap();
            assert!(read(file.path()).is_ok());
            assert_eq!(read_new(file.path()).is_ok(), is_created);
        }
    }
}
