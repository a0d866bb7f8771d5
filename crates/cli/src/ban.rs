//! `meridian ban`: keeps a player's account out of the world for a while, or lets it in again.

use std::time::Duration;

use anyhow::Context;
use meridian_client::Client;
use meridian_world::{Ban, Ruling, SavedRule};

use crate::connection::Connection;

#[derive(clap::Args)]
pub struct Args {
    /// The `sub` of the player's tokens. With none, the bans in force are listed.
    #[arg(requires = "term")]
    account: Option<String>,
    /// How long, such as 30m, 12h or 7d. This takes the place of any earlier ban.
    #[arg(long = "for", value_name = "TIME", group = "term", requires = "account", value_parser = humantime::parse_duration)]
    length: Option<Duration>,
    /// What the player is told.
    #[arg(
        long,
        default_value = "no reason was given",
        conflicts_with = "undo",
        requires = "account"
    )]
    reason: String,
    /// Lift the ban instead.
    #[arg(long, group = "term", requires = "account")]
    undo: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(Args { account, length, reason, connection, .. }: Args) -> anyhow::Result<()> {
    let Some(account) = account else { return list(&connection) };
    connection.run(async |client| {
        let now_s = now_s(&client)?;
        let until_s = length.map_or(0, |length| length.as_secs().saturating_add(now_s + 1));
        client
            .ban(&account, until_s, &reason)
            .await
            .with_context(|| format!("the ban of {account:?}"))
    })?;
    match length.map(humantime::format_duration) {
        Some(length) => {
            println!(
                "{account:?} is banned for {length}. Its sessions as a player end within 2 s. A ban doesn't stop a service's or an operator's token."
            )
        }
        None => println!("{account:?} is not banned."),
    }
    Ok(())
}

/// This machine's clock may be wrong, and a ban until a time that has passed is a lifting.
fn now_s(client: &Client) -> anyhow::Result<u64> {
    client
        .welcomed_at_s()
        .context("the server didn't tell its time; use the command of its own release")
}

fn list(connection: &Connection) -> anyhow::Result<()> {
    let (now_s, scan) = connection
        .run(async |client| Ok((now_s(&client)?, client.scan(Ban::FIRST_KEEPER).await?)))?;
    for rule in scan.rules {
        if let SavedRule::Ruling(Ruling::Ban(Ban { account, until_s, reason })) = rule {
            let left =
                humantime::format_duration(Duration::from_secs(until_s.saturating_sub(now_s)));
            println!("{:?} for another {left}: {reason:?}", account.as_str());
        }
    }
    Ok(())
}
