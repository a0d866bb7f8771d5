//! One process's dealings with the directory. It has no threads, and is told the time, which is the
//! process's uptime. So tests can play a whole cluster, one step at a time.
//!
//! Anything here may be old: the directory's ledger, the data folder, an order, or the process
//! itself after a pause. So a process compares ledgers before it speaks, and acts only on what it
//! has written into the directory's ledger, or found there.

mod state;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use meridian_placement::{Comparison, History, Map};
use meridian_world::{HashSet, Moment, RegionId, ServerId, Stamp};
use parking_lot::{Condvar, Mutex, MutexGuard};

use self::state::{Standing, State};
use crate::{
    Directory, Error, Health, KeptCopy, Ledger, Listing, Permit, Profile, Report, cache::Cache,
    dispute::Dispute, reporter::Reporter, sightings::Sightings, store::Revision,
};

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
    /// Held while the cache is replaced and saved, and never while waiting for the directory.
    saving: Mutex<()>,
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
        let report = Report { folder, ..Report::new(profile, incarnation) };
        let state = Mutex::new(State::new(report, cache, Sightings::load(data)));
        let (data, (changed, editing, saving)) = (data.to_owned(), Default::default());
        let member = Self { directory, data, name, folder, state, changed, editing, saving };
        match member.level() {
            Ok(_) => {}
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

    pub fn note_heard(&self, now: Moment, time_of_day: Stamp, regions: &HashSet<RegionId>) {
        let mut state = self.state.lock();
        let Some(land) = state.cache.as_ref().map(|it| it.ledger.world.land) else { return };
        state.sightings.look(now, time_of_day, land, regions);
        let sightings = state.sightings.clone();
        drop(state);
        // The next look tries again, and a disk that is full or broken stops the server anyway.
        _ = sightings.save(&self.data);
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

    /// Waits until a report is urgent, or for `pause` at most.
    pub fn await_urgency(&self, pause: Duration) {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| !state.is_urgent, pause);
        state.is_urgent = false;
    }

    /// Whether its history has met one that it can't go on with, after which it only says so.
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
            let forced_at = self.state.lock().sightings.time_of_recovery();
            let permit = ledger.record_recovery(&orders, ledger.find(&self.name)?, id, forced_at);
            ledger.revision += 1;
            if self.directory.write_ledger(&ledger, read_at, None)? {
                self.adopt(&ledger)?;
                // Or this folder could outlive the directory, and not know what it had been through.
                return Ok(self.state.lock().has_saved(&ledger.history).then_some(permit));
            }
        };
        claim().unwrap_or_else(|error: Error| {
            tracing::warn!("an order to recover can't be taken up: {error}");
            None
        })
    }

    /// Keeps the history that another server has told of, and passes it on.
    pub fn hear(&self, history: &History) -> Result<(), Error> {
        self.note_what_disproves(history);
        let saving = self.saving.lock();
        let Some(mut cache) = self.state.lock().cache.clone() else { return Ok(()) };
        if let Some(ledger) = cache.ledger.having_given_up(history) {
            if !self.state.lock().was_listed {
                // Only the directory can say whether it is still the one that took the order. The
                // two get no link meanwhile.
                return Ok(());
            }
            cache.ledger = ledger;
            self.extend(&saving, cache.clone());
        }
        match history.compare(&cache.ledger.history) {
            Comparison::NothingNew | Comparison::Overruled => {}
            Comparison::Overruling => return Err(self.halt(Error::Overruled)),
            Comparison::Disputed => {
                return Err(self.dispute(Dispute::between([cache.ledger.history, history.clone()])));
            }
            Comparison::Longer => {
                cache.ledger.history = history.merged_with(&cache.ledger.history);
                self.extend(&saving, cache);
            }
        }
        Ok(())
    }

    /// Whether `history` has a recovery of regions that this server has heard run on after it.
    pub fn disproves(&self, history: &History) -> bool {
        !self.state.lock().disproved_recoveries(history).is_empty()
    }

    /// Must come before `history` is compared with this server's, or they would simply be merged.
    fn note_what_disproves(&self, history: &History) {
        if !self.disproves(history) {
            return;
        }
        let saving = self.saving.lock();
        let state = self.state.lock();
        let Some(mut cache) = state.cache.clone() else { return };
        for (recovery, regions) in state.disproved_recoveries(history) {
            cache.ledger.history.note_running_after(recovery, &regions);
        }
        let is_new = state.cache.as_ref().is_some_and(|it| it.ledger != cache.ledger);
        drop(state);
        if is_new {
            tracing::warn!("another server has forced the recovery of regions that never stopped");
            self.extend(&saving, cache);
        }
    }

    /// Halts the world, since the copy of `region` on `server` has forked from this server's.
    pub fn halt_for_fork(&self, region: RegionId, server: ServerId) -> Error {
        let listed = self.listings().remove(&server).map(|listing| listing.profile.name);
        let other = listed.unwrap_or_else(|| format!("the server with id {server}"));
        self.dispute(Dispute::Copies { region, servers: [self.name.clone(), other] })
    }

    /// Halts this server, and all others as soon as the directory can be told.
    fn dispute(&self, dispute: Dispute) -> Error {
        self.state.lock().dispute.get_or_insert(dispute);
        self.halt(Error::Disputed)
    }

    /// Makes sure that the data folder has all of `history`. Unless that succeeds, the server must stop.
    pub fn record(&self, history: &History) -> Result<(), Error> {
        let saving = self.saving.lock();
        let state = self.state.lock();
        let lacking = state.cache.clone().filter(|_| !state.has_saved(history));
        drop(state);
        if let Some(mut cache) = lacking.filter(|it| !it.ledger.history.contradicts(history)) {
            cache.ledger.history = history.merged_with(&cache.ledger.history);
            self.extend(&saving, cache);
        }
        let is_saved = self.state.lock().has_saved(history);
        is_saved.then_some(()).ok_or(Error::HistoryUnsaved(self.data.clone()))
    }

    /// Saves a `cache` whose history has grown, and has the directory told at once. A recovery
    /// that is ordered before the directory has a note would contradict it.
    fn extend(&self, saving: &MutexGuard<()>, cache: Cache) {
        self.save(saving, cache);
        let mut state = self.state.lock();
        (state.has_more_history, state.is_urgent) = (true, true);
        self.changed.notify_all();
    }

    /// Writes the next report if this process has the name, and otherwise tries to get it.
    pub fn report(&self, now: Moment, reporter: &mut Reporter) {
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
        // First, since the report of a folder that this one has replaced is about to be written over.
        if self.state.lock().wants_sightings() {
            let reports = self.directory.last_reports()?;
            self.state.lock().inherit_sightings(reports);
        }
        if !self.state.lock().needs_levelling() && reporter.renew(now, own)? {
            return Ok(());
        }
        // The directory may be another than last time, or this process may have been replaced.
        let found = self.level()?;
        let Some(own) = &self.state.lock().current_report(now) else { return Ok(()) };
        let standing = self.state.lock().standing;
        match (standing, found) {
            (Standing::Listed, _) => reporter.take_name(now, own, true),
            (Standing::Displaced, _) if own.halted.is_some() => {
                let name = Report::name_when_displaced(&self.name);
                let profile = Profile { name, ..own.profile.clone() };
                reporter.take_name(now, &Report { profile, ..own.clone() }, true)
            }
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
            if let Some(mut next) = theirs.and_then(|it| self.ledger_that_gives_this_one_up(it)) {
                next.revision += 1;
                self.directory.write_ledger(&next, read_at.unwrap_or(Revision::ABSENT), None)?;
                continue;
            }
            let wanted = self.wanted_ledger(theirs);
            if self.is_halted() {
                if let Some(next) = self.ledger_with_dispute(theirs) {
                    self.directory.write_ledger(
                        &next,
                        read_at.unwrap_or(Revision::ABSENT),
                        None,
                    )?;
                    continue;
                }
                let mut state = self.state.lock();
                state.standing = theirs.map_or(Standing::Unlisted, |it| self.standing_in(it));
                state.dispute = None;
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
        let ours = || self.state.lock().cache.as_ref().map(|cache| cache.ledger.clone());
        if let (Some(ours), Some(theirs)) = (ours(), theirs) {
            ours.check_same_world(theirs)?;
            self.note_what_disproves(&theirs.history);
        }
        let mut wanted = match (ours(), theirs) {
            (_, Some(theirs)) if theirs.dispute.is_some() => return Err(self.halt(Error::Disputed)),
            (None, None) => return Ok(None),
            (None, Some(theirs)) => theirs.clone(),
            (Some(ours), None) => ours.put_back().without_orders(),
            (Some(ours), Some(theirs)) => ours.reconcile(theirs).map_err(|why| self.halt(why))?,
        };
        if self.state.lock().contradicts_orders(&wanted) {
            tracing::warn!("withdrawing an order to recover, which didn't reckon with this server");
            wanted = wanted.without_orders();
        }
        Ok(Some(wanted))
    }

    /// The operator's choice is written down for good, or it would end with this directory.
    fn ledger_that_gives_this_one_up(&self, theirs: &Ledger) -> Option<Ledger> {
        let state = self.state.lock();
        let ours = &state.cache.as_ref()?.ledger;
        ours.check_same_world(theirs).ok()?;
        theirs.having_given_up(&ours.history)
    }

    /// What a halted process wants the directory to hold instead of `theirs`: the dispute that it
    /// knows of, if any, with its own name on its side.
    fn ledger_with_dispute(&self, theirs: Option<&Ledger>) -> Option<Ledger> {
        let State { cache, dispute, report, .. } = &*self.state.lock();
        let ours = &cache.as_ref()?.ledger;
        let mut next = theirs.cloned().unwrap_or_else(|| ours.clone().put_back().without_orders());
        ours.check_same_world(&next).ok()?;
        let mut dispute = match (next.dispute.take(), ours.history.compare(&next.history)) {
            (Some(open), _) => open,
            (None, Comparison::Overruled) => return None,
            (None, Comparison::Disputed) => {
                Dispute::between([next.history.clone(), ours.history.clone()])
            }
            (None, _) => dispute.clone()?,
        };
        dispute.sign(&ours.history, &self.name, &report.profile.peer_address);
        next.dispute = Some(dispute);
        (theirs != Some(&next)).then_some(next)
    }

    /// Has the server stop taking part for this reason, which replaces any earlier one.
    fn halt(&self, why: Error) -> Error {
        let mut state = self.state.lock();
        if state.report.halted.replace(why.to_string()).is_none() {
            let refusal =
                if let Error::Overruled = why { Error::Overruled } else { Error::Disputed };
            (state.report.health, state.refusal) = (Health::default(), Some(refusal));
            state.is_urgent = true;
            self.changed.notify_all();
        }
        why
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
        state.standing = standing;
        state.has_more_history = false;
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

    /// Goes by the directory's ledger, but loses nothing that the history has gained meanwhile.
    fn keep(&self, mut cache: Cache) {
        let saving = self.saving.lock();
        let mut state = self.state.lock();
        if let Some(known) = state.cache.as_ref().map(|it| it.ledger.history.clone()) {
            state.has_more_history = known.compare(&cache.ledger.history) != Comparison::NothingNew;
            if known.contradicts(&cache.ledger.history) {
                return;
            }
            cache.ledger.history = known.merged_with(&cache.ledger.history);
        }
        drop(state);
        self.save(&saving, cache);
    }

    /// Saves `cache` if it can, and has the server go by it in any case.
    fn save(&self, _saving: &MutexGuard<()>, cache: Cache) {
        let is_saved =
            cache.save(&self.data).inspect_err(|error| tracing::warn!("{error}")).is_ok();
        let mut state = self.state.lock();
        state.is_to_inherit |=
            state.cache.as_ref().is_some_and(|it| cache.ledger.has_new_drain_since(&it.ledger));
        state.has_been_down &=
            state.cache.as_ref().is_some_and(|it| it.ledger.listings == cache.ledger.listings);
        (state.cache, state.is_saved, state.is_news) = (Some(cache), is_saved, true);
        self.changed.notify_all();
    }
}
