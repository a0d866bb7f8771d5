//! `meridian keys`: makes the keys for a cluster of several machines.

use std::path::PathBuf;

use meridian_launcher::Keys;

#[derive(clap::Args)]
pub struct Args {
    /// Where to put them. Those that are there already are kept.
    folder: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Keys { secret, token_key, authority } = Keys::make(&args.folder)?;
    for (file, purpose) in [
        (secret, "--secret-file, for the servers and the directory alone"),
        (token_key, "--token-key, for the servers and whatever makes login tokens"),
        (authority, "--trust, for clients of servers that run with --tls; it is public"),
    ] {
        println!("{}\n    {purpose}", file.display());
    }
    Ok(())
}
