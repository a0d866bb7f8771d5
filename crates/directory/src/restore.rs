//! Giving a directory back the ledger that it has lost, which only an operator may ask for.
//!
//! An empty directory may be a lost one, a drill's, or a misspelt one, and a server can't tell. So
//! servers only report to it. The command asks the one with the latest ledger for a copy, and writes
//! that under a new identity. From then on, only the servers of this directory link with each other.
//!
//! A ledger is never replaced. A directory from a backup and a live one that a drill's folders report to
//! look just alike, so the operator must empty the former.

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

use crate::{
    Directory, Error, Ledger, Report,
    directory::POLL,
    document,
    status::WAIT,
    store::{Commit, Revision},
};

const KEY: &str = "restore";
/// A server looks for the request with each report.
const OFFER_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
enum Step {
    Wanted { incarnation: u64 },
    Offered(Box<Ledger>),
}

/// What to do if the ledger counts on servers that don't report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfMissing {
    /// Change nothing, since they may know of more than the others do.
    Refuse,
    /// Go on without them.
    Proceed,
}

impl Directory {
    /// Fills this directory from the servers that report to it, and gives them a new identity.
    pub fn restore(&self, if_missing: IfMissing) -> Result<Ledger, Error> {
        // An empty directory has usually been started only a moment ago.
        let started_by = Instant::now() + WAIT;
        while matches!(self.read_step(), Err(Error::Unreachable { .. }))
            && Instant::now() < started_by
        {
            thread::sleep(POLL);
        }
        let live = Vec::from_iter(self.live_reports(WAIT, |_| false)?.into_values());
        self.ask_for_ledger(&live)?;
        let deadline = Instant::now() + OFFER_PATIENCE;
        while Instant::now() < deadline {
            thread::sleep(POLL);
            if let Some(ledger) = self.take_offer(&live, if_missing, rand::random())? {
                return Ok(ledger);
            }
        }
        // Another run of the command may have taken the offer.
        let is_unchanged = self.read_ledger()?.is_none();
        Err(if is_unchanged { Error::NothingToRestore } else { Error::RestoreOvertaken })
    }

    /// Asks the best of the `live` servers for its ledger.
    pub(crate) fn ask_for_ledger(&self, live: &[Report]) -> Result<(), Error> {
        if let Some((ledger, _)) = self.read_ledger()? {
            return Err(Error::NotEmpty(ledger.world.name));
        }
        let mut groups = BTreeMap::<_, Vec<&Report>>::new();
        for report in live {
            if let Some((cluster, _)) = report.belongs_to {
                groups.entry((report.seen.identity, cluster)).or_default().push(report);
            }
        }
        if groups.len() > 1 {
            let names = |group: Vec<&Report>| group.iter().map(|it| it.name().to_owned()).collect();
            return Err(Error::SeveralClusters(groups.into_values().map(names).collect()));
        }
        let latest = groups.into_values().flatten().max_by_key(|report| report.seen);
        let incarnation = latest.ok_or(Error::NothingToRestore)?.incarnation;
        self.write_step(Some(&Step::Wanted { incarnation }), None)
    }

    /// Hands over a server's ledger, if the command has asked this very process for it.
    pub(crate) fn offer_if_wanted(
        &self,
        own: u64,
        ledger: impl FnOnce() -> Option<Ledger>,
    ) -> Result<(), Error> {
        if let Some((Step::Wanted { incarnation }, asked_at)) = self.read_step()?
            && incarnation == own
            && let Some(ledger) = ledger()
        {
            self.write_step(Some(&Step::Offered(ledger.into())), Some(asked_at))?;
        }
        Ok(())
    }

    /// Finishes the restore, once the ledger has been offered.
    pub(crate) fn take_offer(
        &self,
        live: &[Report],
        if_missing: IfMissing,
        random: u64,
    ) -> Result<Option<Ledger>, Error> {
        let Some((Step::Offered(offered), _)) = self.read_step()? else { return Ok(None) };
        self.write_step(None, None)?;
        let ledger = offered.restored(live, random);
        let missing = ledger.missing_servers();
        if if_missing == IfMissing::Refuse && !missing.is_empty() {
            return Err(Error::ServersMissing(missing));
        }
        if !self.write_ledger(&ledger, Revision::ABSENT, None)? {
            return Err(Error::RestoreOvertaken);
        }
        Ok(Some(ledger))
    }

    fn read_step(&self) -> Result<Option<(Step, Revision)>, Error> {
        let entry = self.read_key(KEY)?;
        Ok(entry.and_then(|it| Some((document::decode("", &it.value).ok()?, it.revision))))
    }

    fn write_step(&self, step: Option<&Step>, guard: Option<Revision>) -> Result<(), Error> {
        let (key, value) = (KEY.to_owned(), step.map(document::encode));
        let guards = Vec::from_iter(guard.map(|revision| (key.clone(), revision)));
        self.store.commit(Commit { guards, key, value, is_durable: false }).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::EmbeddedService;

    #[test]
    fn a_restore_waits_for_a_directory_that_is_still_starting() {
        let folder = tempfile::tempdir().unwrap();
        let start = |address| EmbeddedService::start(folder.path(), address, None).unwrap();
        // No other test takes ports at this address.
        let address = std::net::TcpListener::bind("127.0.0.99:0").unwrap().local_addr().unwrap();
        let restore = thread::spawn(move || {
            Directory::at(&address.to_string(), None, None)?.restore(IfMissing::Refuse).map(drop)
        });
        thread::sleep(3 * POLL);
        let _service = start(address);
        let outcome = restore.join().unwrap();
        assert!(matches!(outcome, Err(Error::NothingToRestore)), "{outcome:?}");
    }
}
