//! A stopping server's last word, which says what may become of its data folder.

use std::{collections::BTreeSet, fmt};

use meridian_node::Host;
use meridian_placement::{Map, Standing};
use meridian_replication::Status;
use meridian_world::ServerId;

/// What a server leaves behind.
#[derive(Debug, PartialEq, Eq)]
pub enum Farewell {
    /// It has been drained.
    Nothing,
    /// Copies that it is expected back with.
    Copies,
    /// Copies without which regions stop, in a cluster that is meant to go on.
    LastCopies(LastCopies),
}

/// The error of a stop that has cost so many regions their majority.
#[derive(Debug, PartialEq, Eq)]
pub struct LastCopies(usize);

impl Farewell {
    /// That of the server `me`. `is_drained` is the ledger's word.
    pub fn of(me: ServerId, map: &Map, host: &Host, is_drained: bool) -> Self {
        let copies = Vec::from_iter(host.replicas().status().filter(|it| it.last > 0));
        // A copy that a recovery has set aside may have changes that the world lacks.
        if is_drained && copies.is_empty() && host.replicas().kept_copies().next().is_none() {
            return Self::Nothing;
        }
        let unreached = BTreeSet::from_iter(host.unreached());
        let standing = |id: &ServerId| {
            let member = map.members.get(id).filter(|_| *id != me && !unreached.contains(id));
            member.map(|it| it.standing)
        };
        let stays = |id: &&ServerId| standing(id).is_some_and(|it| it != Standing::Restarting);
        let is_needed = |it: &&Status| {
            it.obstacle.is_some()
                || it.voters.contains(&me)
                    && 2 * it.voters.iter().filter(stays).count() <= it.voters.len()
        };
        let needed = copies.iter().filter(is_needed).count();
        let goes_on = map.members.keys().any(|id| standing(id) == Some(Standing::Serving));
        if needed > 0 && goes_on { Self::LastCopies(LastCopies(needed)) } else { Self::Copies }
    }

    /// Logs it, or returns it if the stop can't be called clean.
    pub fn say(self) -> anyhow::Result<()> {
        match self {
            Self::Nothing => tracing::info!("stopped, and drained: its data folder may be deleted"),
            Self::Copies => tracing::info!(
                "stopped; keep its data folder, which may be deleted only after `meridian drain`"
            ),
            Self::LastCopies(error) => return Err(error.into()),
        }
        Ok(())
    }
}

impl fmt::Display for LastCopies {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "stopped, but {} regions have too few other copies to run without this server. Do not \
             delete its data folder, which may have the last copies of acknowledged changes. Start \
             it again, and see `meridian status`",
            self.0
        )
    }
}

impl std::error::Error for LastCopies {}
