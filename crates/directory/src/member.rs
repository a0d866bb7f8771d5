//! One process's dealings with the directory. It has no threads, and is told the time, which is the
//! process's uptime. So tests can play a whole cluster, one step at a time.
//!
//! Anything here may be old: the directory's ledger, the data folder, an order, or the process
//! itself after a pause. So a process compares ledgers before it speaks, and acts only on what it
//! has written into the directory's ledger, or found there.

#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use meridian_placement::{Comparison, History, Map};
use meridian_world::{Moment, ServerId};
use parking_lot::{Condvar, Mutex};

use crate::{
    Directory, Error, Health, KeptCopy, Ledger, Listing, Permit, Phase, Profile, Recovery, Report,
    cache::Cache, reporter::Reporter, store::Revision,
};

/// A server that hasn't given its health for this long falls silent, and is replaced like a dead one.
const HUNG_AFTER: Duration = Duration::from_secs(10);
/// A directory that has failed for this long is down, and not just changing its leader.
const DOWN_AFTER: Duration = Duration::from_secs(3);

pub(crate) struct Member {
    directory: Directory,
    data: PathBuf,
    name: String,
    folder: u64,
    /// Never held while waiting for the directory or the disk.
    state: Mutex<State>,
    changed: Condvar,
    /// Held while the ledger is read, written and saved, so that no older one is saved last.
    editing: Mutex<()>,
}

struct State {
    report: Report,
    /// When the server last gave its health.
    examined_at: Option<Moment>,
    cache: Option<Cache>,
    standing: Standing,
    /// Whether the directory has ever told this process that it has the name.
    was_listed: bool,
    /// Whether the server has been given a map.
    is_running: bool,
    /// Whether the map has changed since the server last asked.
    is_news: bool,
    /// Whether the cache has something from another server, which the directory may lack.
    has_hearsay: bool,
    is_saved: bool,
    refusal: Option<Error>,
    unreachable_since: Option<Moment>,
    /// Whether the directory has been down since the ledger came.
    has_been_down: bool,
}

/// What the directory last said of this server's name.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// It hasn't been reached.
    Unknown,
    /// No server has the name.
    Unlisted,
    /// This folder has it.
    Listed,
    /// Another folder has it.
    Displaced,
}

impl Member {
    /// It fails if `data` belongs to another server or another world. `new_folder` is random.
    pub fn join(
        directory: Directory,
        data: &Path,
        profile: Profile,
        incarnation: u64,
        new_folder: u64,
    ) -> Result<Self, Error> {
        let name = profile.name.clone();
        let cache = Cache::load(data, &name)?;
        let folder = cache.as_ref().map_or(new_folder, |cache| cache.tenure().folder.id);
        let state = Mutex::new(State {
            report: Report { folder, ..Report::new(profile, incarnation) },
            examined_at: None,
            cache,
            standing: Standing::Unknown,
            was_listed: false,
            is_running: false,
            is_news: false,
            has_hearsay: false,
            is_saved: true,
            refusal: None,
            unreachable_since: None,
            has_been_down: false,
        });
        let (data, changed, editing) = (data.to_owned(), Condvar::new(), Mutex::new(()));
        let member = Self { directory, data, name, folder, state, changed, editing };
        match member.level() {
            Ok(_) | Err(Error::Overruled) => {}
            Err(Error::Unreachable { .. }) => member.state.lock().go_without_directory(),
            Err(refusal) => return Err(refusal),
        }
        Ok(member)
    }

    /// This server's id and a new map, if there is one within `wait`. An error means it must stop.
    pub fn next_map(&self, wait: Duration) -> Result<Option<(ServerId, Arc<Map>)>, Error> {
        let mut state = self.state.lock();
        let is_quiet = |state: &mut State| !state.is_news && state.refusal.is_none();
        self.changed.wait_while_for(&mut state, is_quiet, wait);
        if let Some(refusal) = state.refusal.take() {
            return Err(refusal);
        }
        let map = std::mem::take(&mut state.is_news).then(|| state.map()).flatten();
        state.is_running |= map.is_some();
        Ok(map)
    }

    pub fn listings(&self) -> BTreeMap<ServerId, Listing> {
        self.state.lock().cache.as_ref().map(|it| it.ledger.listings.clone()).unwrap_or_default()
    }

    pub fn set_health(&self, now: Moment, mut health: Health) {
        let mut state = self.state.lock();
        if state.cache.as_ref().is_none_or(|cache| !cache.ledger.has_recovered) {
            // The operator is done with the last recovery, and the lists are long.
            health.affected.clear();
        }
        for owned in health.owned.iter_mut().filter(|owned| owned.last_recovery > 0) {
            let listed =
                state.cache.as_ref().map(|it| it.ledger.history.last_recovery_of(owned.region));
            if listed >= Some(owned.last_recovery) {
                owned.last_recovery = 0;
            }
        }
        (state.report.health, state.examined_at) = (health, Some(now));
    }

    pub fn dropped_copies(&self) -> Vec<KeptCopy> {
        let State { report, cache, .. } = &*self.state.lock();
        let Some(Cache { id, ledger }) = cache else { return Vec::new() };
        let kept = report.health.kept.iter().copied();
        kept.filter(|&copy| ledger.dropped_copies.contains(&(*id, copy))).collect()
    }

    pub fn leave(&self) {
        self.state.lock().report.is_leaving = true;
    }

    pub fn is_directory_reachable(&self) -> bool {
        self.state.lock().unreachable_since.is_none()
    }

    /// Whether nobody is waiting for its next report.
    pub fn is_steady(&self) -> bool {
        let report = &self.state.lock().report;
        report.health.is_ready && !report.is_leaving
    }

    /// Whether it has been overruled, after which it only says so.
    pub fn is_halted(&self) -> bool {
        self.state.lock().report.halted.is_some()
    }

    /// Takes the orders that are for this process out of the ledger, and lists them there as
    /// carried out. From then on no other copy of those regions goes on. `id` is random.
    pub fn claim_recoveries(&self, now: Moment, id: u64) -> Option<Permit> {
        let due = |ledger: &Ledger| self.state.lock().due_orders(now, ledger);
        if !self.state.lock().has_due_orders(now) {
            return None;
        }
        let _editing = self.editing.lock();
        let claim = || loop {
            let Some((mut ledger, read_at)) = self.level_while_editing()? else { return Ok(None) };
            let orders = due(&ledger);
            if orders.is_empty() {
                return Ok(None);
            }
            let permit = ledger.record_recovery(&orders, ledger.find(&self.name)?, id);
            ledger.revision += 1;
            if self.directory.write_ledger(&ledger, read_at, None)? {
                self.adopt(&ledger)?;
                // Or this folder could outlive the directory, and not know what it had been through.
                return Ok(self.state.lock().is_saved.then_some(permit));
            }
        };
        claim().unwrap_or_else(|error: Error| {
            tracing::warn!("an order to recover can't be taken up: {error}");
            None
        })
    }

    /// Keeps the history that another server has told of, and passes it on.
    pub fn hear(&self, history: History) -> Result<(), Error> {
        let _editing = self.editing.lock();
        let Some(mut cache) = self.state.lock().cache.clone() else { return Ok(()) };
        match history.compare(&cache.ledger.history) {
            Comparison::NothingNew | Comparison::Overruled => Ok(()),
            Comparison::Overruling => Err(self.halt()),
            Comparison::Longer => {
                cache.ledger.history = history.merged_with(&cache.ledger.history);
                self.keep(cache);
                self.state.lock().has_hearsay = true;
                Ok(())
            }
        }
    }

    /// Writes the next report if this process has the name, and otherwise tries to get it.
    pub fn report(&self, now: Moment, wall_clock_ms: u64, reporter: &mut Reporter) {
        self.state.lock().report.wall_clock_ms = wall_clock_ms;
        let Some(report) = self.state.lock().current_report(now) else { return };
        let outcome = self.try_to_report(now, &report, reporter);
        let problem = outcome.err().and_then(|error| self.refuse_if_fatal(error));
        self.state.lock().note_reachability(now, problem);
        self.changed.notify_all();
    }

    fn try_to_report(
        &self,
        now: Moment,
        own: &Report,
        reporter: &mut Reporter,
    ) -> Result<(), Error> {
        if !self.state.lock().needs_levelling() && reporter.renew(now, own)? {
            return Ok(());
        }
        // The directory may be another than last time, or this process may have been replaced.
        let found = self.level()?;
        let Some(own) = &self.state.lock().current_report(now) else { return Ok(()) };
        let standing = self.state.lock().standing;
        match (standing, found) {
            (Standing::Listed, _) => reporter.take_name(now, own, true),
            _ if own.halted.is_some() => Ok(()),
            (Standing::Displaced, Some((ledger, read_at))) => {
                let Some(silent_at) = reporter.await_silence(now, own)? else { return Ok(()) };
                self.replace_folder(ledger, read_at, silent_at)
            }
            _ => reporter.take_name(now, own, false),
        }
    }

    /// Takes the name from a folder whose report has stood still, at the revision `silent_at`.
    fn replace_folder(
        &self,
        mut ledger: Ledger,
        read_at: Revision,
        silent_at: Revision,
    ) -> Result<(), Error> {
        let former = self.state.lock().cache.as_ref().map(Cache::tenure);
        let (id, profile) = (ledger.find(&self.name)?, self.state.lock().report.profile.clone());
        ledger.replace_folder(id, self.folder, former)?;
        // Or the others would dial the old process's address until the coordinator's next round.
        ledger.listings.entry(id).and_modify(|listing| listing.profile = profile);
        ledger.revision += 1;
        if self.directory.write_ledger_if_silent(&ledger, read_at, &self.name, silent_at)? {
            tracing::warn!("this data folder has taken the place of a silent one");
        }
        self.level().map(drop)
    }

    /// Has the server stop if `error` calls for that, and otherwise gives it back.
    pub fn refuse_if_fatal(&self, error: Error) -> Option<Error> {
        let mut state = self.state.lock();
        match error {
            Error::Overruled => return None,
            Error::Unreachable { .. } => return Some(error),
            Error::NameTaken { .. }
            | Error::Replaced { .. }
            | Error::SecondOutdatedFolder { .. } => {}
            // Whatever has become of the directory, the world can go on without it.
            _ if state.is_running => return Some(error),
            _ => {}
        }
        state.refusal = Some(error);
        self.changed.notify_all();
        None
    }

    /// Brings the directory's ledger and this server's level, and returns it with its key's revision.
    pub fn level(&self) -> Result<Option<(Ledger, Revision)>, Error> {
        let _editing = self.editing.lock();
        self.level_while_editing()
    }

    fn level_while_editing(&self) -> Result<Option<(Ledger, Revision)>, Error> {
        loop {
            let found = self.directory.read_ledger()?;
            let (theirs, read_at) = (found.as_ref().map(|it| &it.0), found.as_ref().map(|it| it.1));
            let wanted = self.wanted_ledger(theirs);
            if self.is_halted() {
                self.state.lock().standing =
                    theirs.map_or(Standing::Unlisted, |it| self.standing_in(it));
                return Ok(found);
            }
            let Some(wanted) = wanted? else {
                self.state.lock().standing = Standing::Unlisted;
                return Ok(None);
            };
            if theirs == Some(&wanted) {
                return self.adopt(&wanted).map(|()| found);
            }
            if self.state.lock().is_ahead_of(theirs) {
                tracing::warn!(
                    wanted.revision,
                    "the directory had lost the ledger; putting it back"
                );
                self.directory.write_unheard(&wanted.listings.keys().copied().collect(), None)?;
            }
            self.directory.write_ledger(&wanted, read_at.unwrap_or(Revision::ABSENT), None)?;
        }
    }

    /// What the directory should hold instead of `theirs`, by what this server knows.
    fn wanted_ledger(&self, theirs: Option<&Ledger>) -> Result<Option<Ledger>, Error> {
        let ours = self.state.lock().cache.as_ref().map(|cache| cache.ledger.clone());
        let mut wanted = match (ours, theirs) {
            (None, None) => return Ok(None),
            (None, Some(theirs)) => theirs.clone(),
            (Some(ours), None) => Ledger::without_orders(ours),
            (Some(ours), Some(theirs)) => match ours.reconcile(theirs) {
                Err(Error::Overruled) => return Err(self.halt()),
                both => both?,
            },
        };
        if self.state.lock().contradicts_orders(&wanted) {
            tracing::warn!("withdrawing an order to recover, which didn't reckon with this server");
            wanted = wanted.without_orders();
        }
        Ok(Some(wanted))
    }

    fn halt(&self) -> Error {
        let mut state = self.state.lock();
        if state.report.halted.replace(Error::Overruled.to_string()).is_none() {
            (state.report.health, state.refusal) = (Health::default(), Some(Error::Overruled));
            self.changed.notify_all();
        }
        Error::Overruled
    }

    fn standing_in(&self, ledger: &Ledger) -> Standing {
        match ledger.id_of(&self.name) {
            None => Standing::Unlisted,
            Some(id) if ledger.folder_of(id) == Some(self.folder) => Standing::Listed,
            Some(_) => Standing::Displaced,
        }
    }

    /// Acts on the directory's ledger.
    fn adopt(&self, ledger: &Ledger) -> Result<(), Error> {
        let (listed_id, standing) = (ledger.id_of(&self.name), self.standing_in(ledger));
        let mut state = self.state.lock();
        if let Some(&Cache { id, .. }) = state.cache.as_ref() {
            let has_lost_id = listed_id != ledger.listings.contains_key(&id).then_some(id);
            if has_lost_id || (state.was_listed && standing == Standing::Displaced) {
                return Err(Error::Replaced { id, name: self.name.clone() });
            }
        }
        (state.standing, state.has_hearsay) = (standing, false);
        let (Standing::Listed, Some(id)) = (standing, listed_id) else { return Ok(()) };
        let is_first = state.cache.is_none();
        if state.was_listed
            && state.is_saved
            && state.cache.as_ref().is_some_and(|it| it.ledger == *ledger)
        {
            return Ok(());
        }
        drop(state);
        let cache = Cache { id, ledger: ledger.clone() };
        if is_first {
            // Data must never lie in a folder that doesn't know whose it is.
            cache.save(&self.data)?;
        }
        self.keep(cache);
        self.state.lock().was_listed = true;
        Ok(())
    }

    /// Saves `cache` if it can, and has the server go by it in any case.
    fn keep(&self, cache: Cache) {
        let is_saved =
            cache.save(&self.data).inspect_err(|error| tracing::warn!("{error}")).is_ok();
        let mut state = self.state.lock();
        state.has_been_down &=
            state.cache.as_ref().is_some_and(|it| it.ledger.listings == cache.ledger.listings);
        (state.cache, state.is_saved, state.is_news) = (Some(cache), is_saved, true);
        self.changed.notify_all();
    }
}

impl State {
    fn map(&self) -> Option<(ServerId, Arc<Map>)> {
        let Cache { id, mut ledger } = self.cache.clone()?;
        if self.has_been_down {
            // Only the coordinator can note that a server has restarted, and they all may have.
            // One that hasn't is like one that has crashed, which the others notice by themselves.
            for (_, listing) in
                ledger.listings.iter_mut().filter(|it| *it.0 != id || !self.report.is_leaving)
            {
                if listing.phase == Phase::Restarting {
                    listing.phase = Phase::Serving;
                }
            }
        }
        Some((id, Arc::new(ledger.map())))
    }

    fn go_without_directory(&mut self) {
        if !std::mem::replace(&mut self.has_been_down, true) {
            self.is_news |= self.is_running || self.standing == Standing::Unknown;
        }
    }

    fn current_report(&self, now: Moment) -> Option<Report> {
        let is_hung = self.examined_at.is_some_and(|then| now - then >= HUNG_AFTER);
        (!is_hung || self.report.halted.is_some()).then(|| Report {
            belongs_to: self.cache.as_ref().map(|cache| (cache.ledger.cluster, cache.id)),
            history: self
                .cache
                .as_ref()
                .map(|cache| cache.ledger.history.end())
                .unwrap_or_default(),
            uptime_ms: (now - Moment(0)).as_millis() as u64,
            ..self.report.clone()
        })
    }

    fn needs_levelling(&self) -> bool {
        self.has_hearsay
            || self.standing != Standing::Listed
            || self.cache.as_ref().is_some_and(|cache| self.contradicts_orders(&cache.ledger))
    }

    /// Whether the directory has lost edits that this server has seen.
    fn is_ahead_of(&self, theirs: Option<&Ledger>) -> bool {
        self.cache.as_ref().is_some_and(|ours| theirs.is_none_or(|it| ours.ledger.is_ahead_of(it)))
    }

    /// An order to recover rests on the missing servers' being off. So it ends when a server comes
    /// back with its disk, or when the region is found running.
    fn contradicts_orders(&self, ledger: &Ledger) -> bool {
        let has_just_come_back = self.standing == Standing::Unknown && self.cache.is_some();
        ledger.recoveries.iter().any(|order| {
            has_just_come_back
                || self.report.health.owned.iter().any(|it| it.region == order.stopped.region)
        })
    }

    fn has_due_orders(&self, now: Moment) -> bool {
        self.cache.as_ref().is_some_and(|cache| !self.due_orders(now, &cache.ledger).is_empty())
    }

    fn due_orders(&self, now: Moment, ledger: &Ledger) -> Vec<Recovery> {
        let is_due = |order: &&Recovery| {
            order.incarnation == self.report.incarnation
                && now < order.lapses_at()
                && self.report.health.stopped.contains(&order.stopped)
                && order.stopped.last_recovery
                    >= ledger.history.last_recovery_of(order.stopped.region)
        };
        ledger.recoveries.iter().filter(is_due).cloned().collect()
    }

    fn note_reachability(&mut self, now: Moment, problem: Option<Error>) {
        match (self.unreachable_since, problem) {
            (None, None) => {}
            (None, Some(problem)) => {
                tracing::warn!("{problem}");
                self.unreachable_since = Some(now);
            }
            (Some(since), Some(_)) if now - since >= DOWN_AFTER => self.go_without_directory(),
            (Some(_), Some(_)) => {}
            (Some(_), None) => {
                tracing::info!("the directory answers again");
                self.unreachable_since = None;
            }
        }
    }
}
