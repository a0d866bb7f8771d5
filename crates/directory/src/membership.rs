//! One server's dealings with the directory: three threads that report, watch and coordinate.
//!
//! The last ledger is kept in the data folder, so a server can start with the directory down, and
//! can give a directory back what it has lost.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use meridian_placement::Map;
use meridian_world::{Moment, RegionId, ServerId};
use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};

use crate::{
    Directory, Error, Health, KeptCopy, Ledger, Listing, Profile, Report, directory::LEDGER,
    election::Candidate, folder, store::Revision,
};

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// The pace of the coordinator, of retries, and of reports while others are waiting for one.
const ROUND: Duration = Duration::from_millis(400);
const HUNG_AFTER: Duration = Duration::from_secs(10);

/// Keeps a server in the cluster until it is dropped.
pub struct Membership {
    shared: Arc<Shared>,
}

struct Shared {
    directory: Directory,
    name: String,
    cache: PathBuf,
    started: Instant,
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    report: Report,
    /// When the server last gave its health.
    examined_at: Option<Instant>,
    known: Option<Known>,
    /// Whether `known` has changed since the server last asked.
    is_news: bool,
    refusal: Option<Error>,
    is_reachable: bool,
    is_stopping: bool,
}

/// What the data folder remembers.
#[derive(Clone, Serialize, Deserialize)]
struct Known {
    id: ServerId,
    ledger: Ledger,
}

impl Membership {
    /// Starts reporting. It fails if `data` belongs to another server or another world.
    pub fn join(
        directory: Directory,
        data: &Path,
        profile: Profile,
        incarnation: u64,
    ) -> Result<Self, Error> {
        let cache = data.join("membership.json");
        let check = |known: Known| known.ledger.check(&cache.to_string_lossy()).map(|()| known);
        let known = match folder::load(&cache).and_then(|known| known.map(check).transpose()) {
            Err(Error::Damaged { what, problem }) => {
                tracing::warn!("{what} is damaged ({problem}); the directory will replace it");
                None
            }
            known => known?,
        };
        if let Some(Known { id, ledger }) = &known
            && ledger.id_of(&profile.name) != Some(*id)
        {
            let name = ledger.listings.get(id).map(|listing| listing.profile.name.clone());
            return Err(Error::OtherServer { id: *id, name: name.unwrap_or_default() });
        }
        let name = profile.name.clone();
        let state = Mutex::new(State {
            report: Report::new(profile, incarnation),
            examined_at: None,
            is_news: known.is_some(),
            known,
            refusal: None,
            is_reachable: true,
            is_stopping: false,
        });
        let (started, changed) = (Instant::now(), Condvar::new());
        let shared = Arc::new(Shared { directory, name, cache, started, state, changed });
        match shared.refresh() {
            Ok(_) | Err(Error::Unreachable { .. }) => {}
            Err(refusal) => return Err(refusal),
        }
        for work in [Shared::report, Shared::watch, Shared::coordinate] {
            let shared = shared.clone();
            thread::spawn(move || work(&shared));
        }
        Ok(Self { shared })
    }

    /// This server's id and a new map, if there is one within `wait`. An error means it must stop.
    pub fn next_map(&self, wait: Duration) -> Result<Option<(ServerId, Arc<Map>)>, Error> {
        let mut state = self.shared.state.lock();
        let is_quiet = |state: &mut State| !state.is_news && state.refusal.is_none();
        self.shared.changed.wait_while_for(&mut state, is_quiet, wait);
        if let Some(refusal) = state.refusal.take() {
            return Err(refusal);
        }
        let is_news = std::mem::take(&mut state.is_news);
        let news = state.known.as_ref().filter(|_| is_news);
        Ok(news.map(|known| (known.id, Arc::new(known.ledger.map()))))
    }

    /// Every server in the last ledger that was heard of.
    pub fn listings(&self) -> BTreeMap<ServerId, Listing> {
        let state = self.shared.state.lock();
        state.known.as_ref().map(|known| known.ledger.listings.clone()).unwrap_or_default()
    }

    /// Sets what the next report says. A server that stops calling this is taken to be hung.
    pub fn set_health(&self, mut health: Health) {
        let mut state = self.shared.state.lock();
        if state.known.as_ref().is_none_or(|known| known.ledger.recoveries.is_empty()) {
            // The operator is done with the last recovery, and the lists are long.
            health.affected.clear();
        }
        (state.report.health, state.examined_at) = (health, Some(Instant::now()));
    }

    /// Those of the stopped regions in the last health that an operator has ordered recovered.
    /// Each comes with the ledger's revision, which is higher than at any earlier order.
    pub fn recoveries(&self) -> Vec<(RegionId, u64)> {
        let State { report, known, .. } = &*self.shared.state.lock();
        let Some(Known { ledger, .. }) = known else { return Vec::new() };
        (ledger.recoveries.iter())
            .filter(|order| order.incarnation == report.incarnation)
            .filter(|order| report.health.stopped.contains(&order.stopped))
            .map(|order| (order.stopped.region, ledger.revision))
            .collect()
    }

    /// Those of the kept copies in the last health that an operator has ordered deleted.
    pub fn dropped_copies(&self) -> Vec<KeptCopy> {
        let State { report, known, .. } = &*self.shared.state.lock();
        let Some(Known { id, ledger }) = known else { return Vec::new() };
        let kept = report.health.kept.iter().copied();
        kept.filter(|&copy| ledger.dropped_copies.contains(&(*id, copy))).collect()
    }

    /// Asks for this server's regions and viewers to be given to others until it is back.
    pub fn leave(&self) {
        self.shared.state.lock().report.is_leaving = true;
    }

    /// Whether the last report got through.
    pub fn is_directory_reachable(&self) -> bool {
        self.shared.state.lock().is_reachable
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.is_stopping = true;
        self.shared.changed.notify_all();
        if state.is_reachable {
            drop(state);
            let _ =
                Candidate::new(self.shared.directory.clone(), self.shared.name.clone()).resign();
        }
    }
}

impl Shared {
    /// Waits, and says whether to go on.
    fn rest(&self, span: Duration) -> bool {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| !state.is_stopping, span);
        !state.is_stopping
    }

    fn refuse(&self, refusal: Error) {
        self.state.lock().refusal = Some(refusal);
        self.changed.notify_all();
    }

    fn report(&self) {
        let (mut written, mut pause) = (None, Duration::from_millis(1));
        while self.rest(pause) {
            let Some(report) = self.state.lock().current_report(self.started.elapsed()) else {
                continue;
            };
            match self.write_report(&report, written) {
                Err(taken @ Error::NameTaken { .. }) => return self.refuse(taken),
                outcome => {
                    self.state.lock().note_reachability(outcome.as_ref().err());
                    written = outcome.unwrap_or(None);
                }
            }
            let is_steady = report.health.is_ready && !report.is_leaving;
            pause = if is_steady { REPORT_EVERY } else { ROUND };
        }
    }

    /// Of two processes that overwrite each other's reports, the younger gives way.
    fn write_report(
        &self,
        report: &Report,
        last: Option<Revision>,
    ) -> Result<Option<Revision>, Error> {
        if let Some(revision) = self.directory.write_report(&self.name, Some(report), last)? {
            return Ok(Some(revision));
        }
        match self.directory.read_report(&self.name)? {
            Some(other)
                if other.incarnation != report.incarnation
                    && other.uptime_ms > report.uptime_ms =>
            {
                Err(Error::NameTaken { name: self.name.clone(), pid: other.pid })
            }
            _ => self.directory.write_report(&self.name, Some(report), None),
        }
    }

    fn watch(&self) {
        while self.rest(Duration::ZERO) {
            let round = self.refresh().and_then(|seen| {
                while !self.directory.store.wait(LEDGER, seen)? && self.rest(Duration::ZERO) {}
                Ok(())
            });
            match round {
                Ok(()) => {}
                Err(Error::Unreachable { .. }) => _ = self.rest(ROUND),
                Err(refusal) if self.state.lock().known.is_none() => return self.refuse(refusal),
                // Whatever has become of the directory, the world can go on without it.
                Err(error) => {
                    tracing::error!("going on with the last map: {error}");
                    self.rest(25 * ROUND);
                }
            }
        }
    }

    /// Brings the directory's ledger and ours level, and returns the revision of its key.
    fn refresh(&self) -> Result<Revision, Error> {
        let known = self.state.lock().known.clone();
        let (theirs, seen) = self.directory.read_ledger()?.unzip();
        let seen = seen.unwrap_or(Revision::ABSENT);
        match (known, theirs) {
            (Some(Known { ledger: ours, .. }), Some(theirs)) if ours.cluster != theirs.cluster => {
                return Err(Error::OtherWorld { ours: ours.title(), theirs: theirs.title() });
            }
            (Some(Known { ledger: ours, .. }), theirs)
                if theirs.as_ref().is_none_or(|theirs| theirs.revision < ours.revision) =>
            {
                if self.directory.write_ledger(&ours, seen, None)? {
                    tracing::warn!(ours.revision, "the directory had lost the ledger; put it back");
                }
            }
            (known, Some(theirs)) => self.adopt(known, theirs)?,
            (_, None) => {}
        }
        Ok(seen)
    }

    fn adopt(&self, known: Option<Known>, ledger: Ledger) -> Result<(), Error> {
        let Some(id) = ledger.id_of(&self.name) else { return Ok(()) };
        let next = Known { id, ledger };
        match known {
            Some(known) if known.id != id => {
                return Err(Error::OtherServer { id: known.id, name: self.name.clone() });
            }
            Some(known) if known.ledger == next.ledger => return Ok(()),
            // An old cache does no harm, but data must never lie in a folder that has none.
            Some(_) => folder::save(&self.cache, &next).unwrap_or_else(|e| tracing::warn!("{e}")),
            None => folder::save(&self.cache, &next)?,
        }
        let mut state = self.state.lock();
        (state.known, state.is_news) = (Some(next), true);
        self.changed.notify_all();
        Ok(())
    }

    fn coordinate(&self) {
        let mut candidate = Candidate::new(self.directory.clone(), self.name.clone());
        while self.rest(if candidate.is_in_office() { ROUND } else { REPORT_EVERY }) {
            if let Err(error) = candidate.take_turn(Moment::default() + self.started.elapsed()) {
                tracing::debug!("no coordinating in this round: {error}");
            }
        }
    }
}

impl State {
    /// A hung server falls silent, so that it is replaced like a dead one.
    fn current_report(&self, uptime: Duration) -> Option<Report> {
        self.examined_at.is_none_or(|then| then.elapsed() < HUNG_AFTER).then(|| Report {
            belongs_to: self.known.as_ref().map(|known| (known.ledger.cluster, known.id)),
            uptime_ms: uptime.as_millis() as u64,
            ..self.report.clone()
        })
    }

    fn note_reachability(&mut self, error: Option<&Error>) {
        match (self.is_reachable, error) {
            (true, Some(error)) => tracing::warn!("{error}"),
            (false, None) => tracing::info!("the directory answers again"),
            _ => {}
        }
        self.is_reachable = error.is_none();
    }
}
