//! Waiting for a cluster to accept a release with newer formats.
//!
//! A server that joins writes its folder and the ledger in its own formats, which the older release
//! refuses. So it first waits, and writes only a key of its own, which that release ignores.
//!
//! The cluster has accepted the release once no server runs an older one, and most of its servers
//! run this one. Whoever sees that first converts the ledger, which lets all the others through.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    thread,
    time::{Duration, Instant},
};

use meridian_world::Moment;
use serde::de::IgnoredAny;

use crate::{
    Directory, Error, Ledger, Phase,
    cache::Cache,
    directory::{LEDGER, REPORTS},
    document::{self, FORMAT},
    store::{Commit, Entry, Revision},
};

const UPGRADES: &str = "upgrades/";
/// Several reports long.
const SILENT_AFTER: Duration = Duration::from_secs(3);
/// A directory that has just started has no reports, but a running server soon writes one.
const FIRST_REPORTS_WITHIN: Duration = Duration::from_millis(1200);
const PAUSE: Duration = Duration::from_millis(250);
/// Each waiting server reads every other's keys, so a large cluster goes slower.
const PAUSE_PER_SERVER: Duration = Duration::from_millis(10);

/// Returns once the server `name` may write to its folder `data`, and to the ledger.
///
/// If it `is_forced`, it waits only for the servers of older releases that it can see.
pub fn await_upgrade(
    directory: &Directory,
    data: &Path,
    name: &str,
    is_forced: bool,
) -> Result<(), Error> {
    let (started, mut said) = (Instant::now(), None);
    let mut upgrade = Upgrade::new(directory.clone(), data, name, is_forced)?;
    while let Some(wait) = upgrade.step(Moment(0) + started.elapsed())? {
        if said.as_ref() != Some(&wait) {
            tracing::warn!("{wait}");
        }
        said = Some(wait);
        thread::sleep(upgrade.pause);
    }
    if upgrade.has_voted {
        // A vote that is left behind stands still, and so counts for nothing.
        _ = upgrade.write_vote(None);
    }
    Ok(())
}

/// Why a server can't join yet.
#[derive(Debug, PartialEq, thiserror::Error)]
enum Wait {
    #[error("{0}")]
    ToJoin(String),
    #[error("the upgrade waits for the directory, or for --force-upgrade. {UNCHANGED}. It {0}")]
    ForDirectory(String),
    #[error("the upgrade waits until no server runs an older release. {UNCHANGED}")]
    ForOlderServers,
    #[error(
        "the upgrade waits until {0} more of the world's servers run this release; if they are gone \
         for good, use --force-upgrade. {UNCHANGED}"
    )]
    ForMajority(usize),
}

const UNCHANGED: &str =
    "The data folder is unchanged, so the release that wrote it can still open it";

struct Upgrade {
    directory: Directory,
    name: String,
    is_forced: bool,
    /// The ledger in the data folder, and whether an older release wrote it.
    saved: Option<(Ledger, bool)>,
    pause: Duration,
    has_voted: bool,
    /// The revision of each key, and when it was last seen to change.
    seen: BTreeMap<String, (Revision, Option<Moment>)>,
    older_silent_at: Option<Moment>,
    /// The same for each older server whose report said that it was leaving when that was first seen, and hasn't changed.
    /// A process of this release under its name has locked its folder, and so shows sooner that it has gone.
    leavers: BTreeMap<String, Moment>,
}

impl Upgrade {
    fn new(directory: Directory, data: &Path, name: &str, is_forced: bool) -> Result<Self, Error> {
        let saved = Cache::load(data, name)?.map(|cache| (cache.ledger, Cache::is_older(data)));
        let (name, (has_voted, seen, older_silent_at)) = (name.to_owned(), Default::default());
        Ok(Self {
            directory,
            name,
            is_forced,
            saved,
            pause: PAUSE,
            has_voted,
            seen,
            older_silent_at,
            leavers: BTreeMap::new(),
        })
    }

    fn step(&mut self, now: Moment) -> Result<Option<Wait>, Error> {
        let problem = match self.ask_directory(now) {
            Err(problem @ Error::Unreachable { .. }) => problem.to_string(),
            outcome => return outcome,
        };
        // While the directory is down nobody can report, so that silence counts for nothing.
        (self.seen, self.older_silent_at, self.leavers) = Default::default();
        Ok(match self.saved {
            None => Some(Wait::ToJoin(problem)),
            Some((_, true)) if !self.is_forced => Some(Wait::ForDirectory(problem)),
            Some(_) => None,
        })
    }

    fn ask_directory(&mut self, now: Moment) -> Result<Option<Wait>, Error> {
        let found = self.directory.read_ledger()?;
        let ledger = match (&found, &self.saved) {
            // Joining refuses a folder of another world, and changes nothing.
            (Some((theirs, _)), Some((ours, _))) if ours.cluster != theirs.cluster => {
                return Ok(None);
            }
            (Some((theirs, _)), _) if self.directory.is_ledger_older()? => theirs.clone(),
            (None, Some((ours, true))) => ours.clone(),
            _ => return Ok(None),
        };
        self.pause = PAUSE + PAUSE_PER_SERVER * ledger.listings.len() as u32;
        if self.saved.is_some() {
            self.write_vote(Some(document::encode(&ledger.cluster)))?;
        }
        let running = self.upgraded_servers(now)?;
        // One that holds nothing may have been stopped for good, and not yet be forgotten.
        let counted = (ledger.listings.iter())
            .filter(|(id, listing)| listing.phase != Phase::Lost && !ledger.empty.contains(id))
            .map(|(_, listing)| listing);
        let votes = counted.clone().filter(|it| running.contains(&it.profile.name)).count();
        let lacking = (counted.count() / 2 + 1).saturating_sub(votes);
        let may_still_run =
            |(name, silent_at): (&String, &Moment)| *silent_at > now && !running.contains(name);
        if self.older_silent_at > Some(now) || self.leavers.iter().any(may_still_run) {
            return Ok(Some(Wait::ForOlderServers));
        } else if lacking > 0 && !self.is_forced {
            return Ok(Some(Wait::ForMajority(lacking)));
        }
        match found {
            Some((_, read_at)) if !self.directory.write_ledger(&ledger, read_at, None)? => {
                Ok(Some(Wait::ForOlderServers))
            }
            _ => Ok(None),
        }
    }

    /// The names of the servers that are seen to run this release. It notes any that run an older one.
    fn upgraded_servers(&mut self, now: Moment) -> Result<BTreeSet<String>, Error> {
        let mut running = BTreeSet::from_iter(self.has_voted.then(|| self.name.clone()));
        let silent_at = self.older_silent_at.get_or_insert(now + FIRST_REPORTS_WITHIN);
        for prefix in [UPGRADES, REPORTS] {
            for entry in self.directory.store.read(prefix)? {
                let before = self.seen.get(&entry.key).copied();
                let is_news = before.is_none_or(|(revision, _)| revision != entry.revision);
                let changed_at = before.and_then(|(_, at)| if is_news { Some(now) } else { at });
                if is_older(&entry) && before.is_none() && is_leaving(&entry) {
                    self.leavers.insert(entry.key[prefix.len()..].to_owned(), now + SILENT_AFTER);
                } else if is_older(&entry) {
                    *silent_at = if is_news { now + SILENT_AFTER } else { *silent_at };
                } else if changed_at.is_some_and(|at| now - at < SILENT_AFTER + 2 * self.pause) {
                    running.insert(entry.key[prefix.len()..].to_owned());
                }
                self.seen.insert(entry.key, (entry.revision, changed_at));
            }
        }
        Ok(running)
    }

    fn write_vote(&mut self, value: Option<String>) -> Result<(), Error> {
        self.has_voted = true;
        let key = format!("{UPGRADES}{}", self.name);
        let commit = Commit { guards: Vec::new(), key, value, is_durable: false };
        self.directory.store.commit(commit).map(drop)
    }
}

impl Directory {
    /// Whether the ledger is in an older release's format, so that writing it would lock that release out.
    pub fn is_ledger_older(&self) -> Result<bool, Error> {
        self.is_key_older(LEDGER)
    }

    pub(crate) fn is_key_older(&self, key: &str) -> Result<bool, Error> {
        Ok(self.read_key(key)?.as_ref().is_some_and(is_older))
    }
}

fn is_leaving(report: &Entry) -> bool {
    document::decode::<serde_json::Value>("", &report.value)
        .is_ok_and(|it| it["is_leaving"] == true)
}

fn is_older(entry: &Entry) -> bool {
    document::decode_with_format::<IgnoredAny>("", &entry.value).is_ok_and(|(_, it)| it < FORMAT)
}

#[cfg(test)]
mod tests;
