//! `meridian config`: checks a world's config file.

use std::path::{Path, PathBuf};

use anyhow::Context;
use meridian_world::World;

#[derive(clap::Args)]
pub struct Args {
    /// The world's config file.
    file: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    print!("{}", read(&args.file)?.to_toml());
    Ok(())
}

/// Reads a world's config, naming the file and the line of any mistake.
pub fn read(file: &Path) -> anyhow::Result<World> {
    let text = std::fs::read_to_string(file)
        .with_context(|| format!("can't read the world's config, {}", file.display()))?;
    World::from_toml(&text).with_context(|| file.display().to_string())
}
