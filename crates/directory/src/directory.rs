//! The directory's keys, and what operators do with them.

use std::{
    collections::BTreeMap,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use meridian_world::World;

use crate::{
    Error, EtcdTls, Ledger, Report, document,
    election::Notice,
    status::WAIT,
    store::{Commit, Entry, Etcd, FORMER, Remote, Revision, Store},
};

pub(crate) const LEDGER: &str = "ledger";
pub(crate) const COORDINATOR: &str = "coordinator";
pub(crate) const REPORTS: &str = "reports/";
const PROBE: &str = "probe";

pub(crate) const POLL: Duration = Duration::from_millis(100);

/// A handle on the directory. It connects when it is used.
#[derive(Clone)]
pub struct Directory {
    pub(crate) store: Arc<dyn Store>,
}

impl Directory {
    /// The embedded directory at `HOST:PORT`, the same at `tls://HOST:PORT` for those who hold the
    /// cluster's `secret`, or etcd at `etcd://HOST:PORT,HOST:PORT/NAME`.
    pub fn at(
        address: &str,
        secret: Option<&[u8; 32]>,
        tls: Option<&EtcdTls>,
    ) -> Result<Self, Error> {
        let has_port = |member: &str| {
            member.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok())
        };
        let store: Arc<dyn Store> = match address.split_once("://") {
            None if has_port(address) => Arc::new(Remote::new(address, None)),
            Some(("tls", rest)) if has_port(rest) => {
                Arc::new(Remote::new(rest, Some(secret.ok_or(Error::NeedsSecret)?)))
            }
            Some(("etcd", rest))
                if rest.split('/').take(1).all(|m| m.split(',').map(str::trim).all(has_port)) =>
            {
                Arc::new(Etcd::new(rest, tls)?)
            }
            _ => return Err(Error::BadAddress(address.to_owned())),
        };
        Ok(Self { store })
    }

    /// The world and its servers.
    pub fn ledger(&self) -> Result<Ledger, Error> {
        Ok(self.read_ledger()?.ok_or(Error::NoWorld)?.0)
    }

    /// Edits the ledger for an operator, starting over if someone else edited it meanwhile.
    pub(crate) fn edit(
        &self,
        edit: impl Fn(&mut Ledger) -> Result<(), Error>,
    ) -> Result<Ledger, Error> {
        loop {
            let (mut ledger, read_at) = self.read_ledger()?.ok_or(Error::NoWorld)?;
            if self.is_ledger_older()? {
                return Err(Error::NotUpgraded);
            }
            edit(&mut ledger)?;
            ledger.revision += 1;
            if self.write_ledger(&ledger, read_at, None)? {
                return Ok(ledger);
            }
        }
    }

    /// Creates a world on the servers that wait for one, once there are at least `servers`.
    pub fn create(&self, world: &World, servers: usize, wait: Duration) -> Result<Ledger, Error> {
        let refuse_if_taken = || match self.read_ledger()? {
            Some((ledger, _)) => Err(Error::WorldExists(ledger.world.name)),
            None => Ok(()),
        };
        refuse_if_taken()?;
        let has_world = |report: &Report| report.belongs_to.is_some();
        let live =
            self.roll_call(wait, |live| live.len() >= servers || live.values().any(has_world))?;
        refuse_if_taken()?;
        if let Some(report) = live.values().find(|report| has_world(report)) {
            return Err(Error::LedgerLost { server: report.name().to_owned() });
        }
        let mut founders = Vec::from_iter(live.into_values());
        if founders.len() < servers.max(1) {
            return Err(Error::TooFewFounders { found: founders.len(), wanted: servers });
        }
        for founder in &founders {
            if self.is_key_older(&format!("{REPORTS}{}", founder.name()))? {
                return Err(Error::NotUpgraded);
            }
        }
        // The names are in order already. This puts `server-10` after `server-9`.
        founders.sort_by_key(|founder| founder.profile.name.len());
        let ledger = Ledger::found(rand::random(), world.clone(), &founders);
        self.write_ledger(&ledger, Revision::ABSENT, None)?;
        match self.ledger()? {
            stored if stored.cluster == ledger.cluster => Ok(stored),
            other => Err(Error::WorldExists(other.world.name)),
        }
    }

    /// Waits until `enough` processes are alive together: once that many have reported, they must all report again.
    fn roll_call(
        &self,
        wait: Duration,
        enough: impl Fn(&BTreeMap<String, Report>) -> bool,
    ) -> Result<BTreeMap<String, Report>, Error> {
        let deadline = Instant::now() + wait;
        loop {
            let mut live = self.live_reports(WAIT.min(wait), &enough)?;
            if enough(&live) {
                let first = live;
                live =
                    self.live_reports(WAIT, |it| first.keys().all(|name| it.contains_key(name)))?;
                live.retain(|name, _| first.contains_key(name));
            }
            if enough(&live) || Instant::now() >= deadline {
                return Ok(live);
            }
        }
    }

    /// Fails if the directory takes no writes. One that is full still answers reads.
    pub(crate) fn check_writes(&self) -> Result<(), Error> {
        let (guards, key, value) = (Vec::new(), PROBE.to_owned(), Some(document::encode(&())));
        self.store.commit(Commit { guards, key, value, is_durable: false }).map(drop)
    }

    /// Gathers reports by name until they are `enough`, or for `wait` at most.
    ///
    /// Only those written since the call count, so they come from processes that are alive.
    pub fn live_reports(
        &self,
        wait: Duration,
        enough: impl Fn(&BTreeMap<String, Report>) -> bool,
    ) -> Result<BTreeMap<String, Report>, Error> {
        let deadline = Instant::now() + wait;
        let by_name = |(report, revision): (Report, Revision)| (report.profile.name, revision);
        let before: BTreeMap<_, _> = self.read_reports()?.into_iter().map(by_name).collect();
        let mut live = BTreeMap::new();
        while !enough(&live) && Instant::now() < deadline {
            thread::sleep(POLL);
            for (report, revision) in self.read_reports()? {
                if before.get(&report.profile.name) != Some(&revision) {
                    live.insert(report.profile.name.clone(), report);
                }
            }
        }
        Ok(live)
    }

    /// Where clients reach some servers that report to this directory. The ledger won't do, since a
    /// drill's has the addresses of the live servers that the drill leaves out.
    pub fn client_urls(&self, patience: Duration) -> Result<Vec<String>, Error> {
        let deadline = Instant::now() + patience;
        loop {
            let live = self.live_reports(WAIT, |live| {
                live.values().any(|report| report.health.is_ready && !report.is_leaving)
            })?;
            let serving =
                live.into_values().filter(|it| it.belongs_to.is_some() && it.halted.is_none());
            let urls = Vec::from_iter(serving.map(|report| report.profile.client_url));
            if !urls.is_empty() {
                return Ok(urls);
            }
            self.ledger()?;
            if Instant::now() >= deadline {
                return Err(Error::NoServers);
            }
        }
    }

    /// Each server's last report, however old.
    pub fn last_reports(&self) -> Result<Vec<Report>, Error> {
        let by_name = |(report, _): (Report, _)| (report.profile.name.clone(), report);
        self.with_aftermaths(self.read_reports()?.into_iter().map(by_name).collect())
    }

    /// The name of the server that was last elected coordinator.
    pub fn coordinator(&self) -> Result<Option<String>, Error> {
        Ok(Notice::read(self)?.1.holder)
    }

    pub(crate) fn read_key(&self, key: &str) -> Result<Option<Entry>, Error> {
        Ok(self.store.read(key)?.into_iter().find(|entry| entry.key == key))
    }

    pub(crate) fn read_ledger(&self) -> Result<Option<(Ledger, Revision)>, Error> {
        let Some(entry) = self.read_key(LEDGER)? else { return Ok(None) };
        let what = "the directory's ledger";
        let (ledger, format) = document::decode_with_format::<Ledger>(what, &entry.value)?;
        Ok(Some((ledger.take_over(what, format)?, entry.revision)))
    }

    /// Writes the ledger if it is as it was read, and the coordinator's key is still at `fence`.
    pub(crate) fn write_ledger(
        &self,
        ledger: &Ledger,
        read_at: Revision,
        fence: Option<Revision>,
    ) -> Result<bool, Error> {
        self.write_guarded(ledger, read_at, fence.map(|fence| (COORDINATOR.to_owned(), fence)))
    }

    /// Writes the ledger if it is as it was read, and the report of `name` is still at `silent_at`.
    pub(crate) fn write_ledger_if_silent(
        &self,
        ledger: &Ledger,
        read_at: Revision,
        name: &str,
        silent_at: Revision,
    ) -> Result<bool, Error> {
        self.write_guarded(ledger, read_at, Some((format!("{REPORTS}{name}"), silent_at)))
    }

    fn write_guarded(
        &self,
        ledger: &Ledger,
        read_at: Revision,
        guard: Option<(String, Revision)>,
    ) -> Result<bool, Error> {
        let guards = [(LEDGER.to_owned(), read_at)].into_iter().chain(guard).collect();
        let value = Some(document::encode(ledger));
        let commit = Commit { guards, key: LEDGER.to_owned(), value, is_durable: true };
        Ok(self.store.commit(commit)?.is_some())
    }

    /// Leaves out a report in another format: that server refuses our ledger, and says why.
    pub(crate) fn read_reports(&self) -> Result<Vec<(Report, Revision)>, Error> {
        let decode =
            |entry: Entry| Some((document::decode("", &entry.value).ok()?, entry.revision));
        Ok(self.store.read(REPORTS)?.into_iter().filter_map(decode).collect())
    }

    pub(crate) fn read_report(&self, name: &str) -> Result<(Option<Report>, Revision), Error> {
        let entry = self.read_key(&format!("{REPORTS}{name}"))?;
        let report = entry.as_ref().and_then(|entry| document::decode("", &entry.value).ok());
        Ok((report, entry.map_or(Revision::ABSENT, |entry| entry.revision)))
    }

    /// The last report of a server that has been silent since the store restarted.
    pub(crate) fn read_former_report(&self, name: &str) -> Result<Option<Report>, Error> {
        let entry = self.read_key(&format!("{FORMER}{REPORTS}{name}"))?;
        Ok(entry.and_then(|entry| document::decode("", &entry.value).ok()))
    }

    /// Writes or deletes a server's report, if it is at the revision `guard`.
    pub(crate) fn write_report(
        &self,
        name: &str,
        report: Option<&Report>,
        guard: Revision,
    ) -> Result<Option<Revision>, Error> {
        let key = format!("{REPORTS}{name}");
        let (guards, value) = (vec![(key.clone(), guard)], report.map(document::encode));
        self.store.commit(Commit { guards, key, value, is_durable: false })
    }
}
