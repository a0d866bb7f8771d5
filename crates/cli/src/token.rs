//! `meridian token`: makes one login token.

use std::{
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result, ensure};
use clap::{Subcommand, value_parser};
use meridian_access::{Claims, Grant, Role};
use meridian_launcher::read_signing_key;
use meridian_world::{Layer, Layers, MAX_LAYERS, ObjectId};

#[derive(clap::Args)]
pub struct Args {
    /// The shared secret that the servers were given as --token-key.
    #[arg(long, env = "MERIDIAN_TOKEN_KEY", value_name = "FILE")]
    token_key: PathBuf,
    /// The name of the world that it is for.
    #[arg(long, value_name = "NAME")]
    world: String,
    /// How long it works.
    #[arg(long, default_value_t = 24, value_name = "N")]
    hours: u32,
    #[command(subcommand)]
    bearer: Bearer,
}

#[derive(Subcommand)]
enum Bearer {
    /// Moves its own avatar, changes its own objects, and learns only of what it can see.
    Player {
        /// The account.
        name: String,
        /// The id of its avatar.
        #[arg(long, value_name = "ID", value_parser = value_parser!(u64).range(1..=ObjectId::MAX.0))]
        avatar: u64,
        /// The ids that it may create objects with, which must be no other player's.
        #[arg(long, value_name = "FIRST-LAST", value_parser = parse_range)]
        objects: Option<(ObjectId, ObjectId)>,
        /// The private layers that it sees from its login on, unless they have been revoked.
        #[arg(long, value_name = "N,N,...", value_delimiter = ',')]
        layers: Vec<u32>,
        /// Lets it log in as a camera, which nobody sees.
        #[arg(long)]
        camera: bool,
    },
    /// Changes and reads anything.
    Service {
        /// The account.
        name: String,
    },
    /// Reads anything, drains and recovers, and changes no object.
    Operator {
        /// The account.
        name: String,
    },
}

pub fn run(args: Args) -> Result<()> {
    let grant = match args.bearer {
        Bearer::Player { name, avatar, objects, layers, camera } => {
            let layers: Layers = layers.into_iter().map(Layer).collect();
            layers.validate(MAX_LAYERS)?;
            Grant {
                avatar: Some(ObjectId(avatar)),
                objects,
                layers,
                camera,
                ..Grant::new(name, Role::Player)
            }
        }
        Bearer::Service { name } => Grant::new(name, Role::Service),
        Bearer::Operator { name } => Grant::new(name, Role::Operator),
    };
    println!("{}", mint(&args.token_key, &args.world, grant, args.hours)?);
    Ok(())
}

pub fn mint(key_file: &Path, world: &str, grant: Grant, hours: u32) -> Result<String> {
    grant.check_account()?;
    let expires_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + u64::from(hours) * 3600;
    let expires_s = expires_s.min(Claims::LATEST_S);
    Ok(read_signing_key(key_file)?.mint(world, &Claims { grant, expires_s, starts_s: 0 })?)
}

/// Reads a token from a flag or a variable, which may have been filled from a file.
pub fn parse(token: &str) -> Result<String> {
    Ok(Claims::trim(token).to_owned())
}

fn parse_range(text: &str) -> Result<(ObjectId, ObjectId)> {
    let (first, last) = text.split_once('-').context("write FIRST-LAST, such as 1000-1999")?;
    let (first, last) = (ObjectId(first.parse()?), ObjectId(last.parse()?));
    ensure!(first <= last, "the first id is above the last");
    Ok((first, last))
}
