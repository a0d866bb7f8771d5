//! One process's dealings with the directory. It has no threads, and is told the time, which is the
//! process's uptime. So tests can play a whole cluster, one step at a time.
//!
//! The directory judges a data folder, and a folder never overrules the directory. A process acts
//! only on what it has found in the directory's ledger, or has written there.

mod state;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use meridian_placement::{Contact, Halt, Identity, Map};
use meridian_world::{Moment, ServerId};
use parking_lot::{Condvar, Mutex};

use self::state::{Life, Standing, State};
use crate::{
    Directory, Error, Health, KeptCopy, Ledger, Listing, Permit, Profile, Report,
    cache::Cache,
    generation::Generation,
    passed_over::{PassedOver, Word},
    reporter::{Claim, Reporter},
    store::Revision,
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
    passed_over: Mutex<PassedOver>,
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
        let generation = Generation::load(data);
        let report = Report { folder, generation, ..Report::new(profile, incarnation) };
        let mut state = State::new(report);
        if let Some(cache) = cache {
            state.set_cache(cache);
        }
        let (passed_over, (changed, editing)) = (PassedOver::load(data)?, Default::default());
        let halt = passed_over.halt();
        let (data, state, passed_over) = (data.to_owned(), state.into(), passed_over.into());
        let member = Self { directory, data, name, folder, state, changed, editing, passed_over };
        if let Some(halt) = halt {
            member.halt(halt);
        }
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
        if map.is_some() && state.life == Life::Starting {
            state.life = Life::Running;
        }
        Ok(map)
    }

    pub fn listings(&self) -> BTreeMap<ServerId, Listing> {
        self.state.lock().cache.as_ref().map(|it| it.ledger.listings.clone()).unwrap_or_default()
    }

    /// Puts a question about this server to the last ledger that listed it.
    pub fn is_so(&self, question: impl FnOnce(&Ledger, ServerId) -> bool) -> bool {
        self.state.lock().cache.as_ref().is_some_and(|it| question(&it.ledger, it.id))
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
        if state.examined_at.is_none() {
            state.report.start_ms = (now - Moment(0)).as_millis() as u64;
        }
        (state.report.health, state.examined_at) = (health, Some(now));
    }

    pub fn dropped_copies(&self) -> Vec<KeptCopy> {
        let State { report, cache, .. } = &*self.state.lock();
        let Some(Cache { id, ledger }) = cache else { return Vec::new() };
        let kept = report.health.kept.iter().copied();
        kept.filter(|&copy| ledger.dropped_copies.contains(&(*id, copy))).collect()
    }

    /// Makes the data folder newer than any copy of it so far, if the directory has let it in.
    pub fn raise_generation(&self) {
        let state = self.state.lock();
        if !state.contact.was_confirmed() || state.is_halted() {
            return;
        }
        let last = state.report.generation;
        drop(state);
        match last.save_next(&self.data) {
            Ok(next) => self.state.lock().report.generation = next,
            Err(error) => tracing::debug!(%error, "the data folder's generation can't be saved"),
        }
    }

    pub fn leave(&self) {
        self.state.lock().report.is_leaving = true;
    }

    pub fn is_directory_reachable(&self) -> bool {
        let state = self.state.lock();
        state.unreachable_since.is_none() && state.standing != Standing::NoLedger
    }

    pub fn is_directory_down(&self, now: Moment) -> bool {
        self.state.lock().is_directory_down(now)
    }

    pub fn is_confirmed(&self) -> bool {
        self.state.lock().contact == Contact::Confirmed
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

    /// Has the server stop taking part, after which it only says why.
    pub fn halt(&self, why: Halt) {
        if let Some(word) = Word::behind(&why) {
            self.remember(word);
        }
        let mut state = self.state.lock();
        if !state.is_halted() {
            (state.refusal, state.is_urgent) = (Some(Error::Halted(why.clone())), true);
            self.changed.notify_all();
        }
        state.life = Life::Halted(why);
    }

    pub fn halted(&self) -> Option<Halt> {
        match &self.state.lock().life {
            Life::Halted(why) | Life::Cleared(why) => Some(why.clone()),
            Life::Starting | Life::Running | Life::Over => None,
        }
    }

    /// Takes the orders that are for this process out of the ledger, and lists them there as
    /// carried out. From then on no other copy of those regions goes on.
    pub fn claim_recoveries(&self, now: Moment, random: u64) -> Option<Permit> {
        let due = |ledger: &Ledger| self.state.lock().due_orders(now, ledger);
        if !self.state.lock().has_due_orders(now) {
            return None;
        }
        let _editing = self.editing.lock();
        let claim = || loop {
            let Some((mut ledger, read_at)) = self.level_while_editing()? else { return Ok(None) };
            let orders = due(&ledger);
            if orders.is_empty() || self.state.lock().standing != Standing::Listed {
                return Ok(None);
            }
            let permit = ledger.record_recovery(&orders, ledger.find(&self.name)?, random);
            ledger.revision += 1;
            if self.write_claim(&ledger, read_at)? {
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

    /// Says whether the directory has taken `ledger`, which lists a new recovery. It may have though its
    /// answer was lost, and the recovery's regions would then be stopped for nothing.
    fn write_claim(&self, ledger: &Ledger, read_at: Revision) -> Result<bool, Error> {
        let outcome = self.directory.write_ledger(ledger, read_at, None);
        let lists_it =
            |(theirs, _): (Ledger, _)| theirs.history.includes(ledger.history.identity());
        if matches!(outcome, Ok(true)) || self.directory.read_ledger()?.is_some_and(lists_it) {
            return Ok(true);
        }
        outcome
    }

    /// Writes the next report if this process has the name, and otherwise tries to get it.
    pub fn report(&self, now: Moment, reporter: &mut Reporter) {
        self.state.lock().note_absence(reporter.is_just_back(now));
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
        if !self.state.lock().needs_ledger() && reporter.renew(now, own)? {
            return Ok(());
        }
        // The directory may be another than last time, or this process may have been replaced.
        let found = self.level()?;
        let state = self.state.lock();
        let Some(own) = &state.current_report(now) else { return Ok(()) };
        let (standing, is_old_address_silent) = (state.standing, state.is_old_address_silent);
        let claim = match standing {
            Standing::Listed => Claim::Listed,
            Standing::NoLedger if state.is_at_saved_address() => Claim::Remembered,
            _ => Claim::Unproven,
        };
        drop(state);
        if standing == Standing::NoLedger || own.halted.is_some() {
            self.directory.offer_if_wanted(own.incarnation, || self.own_ledger())?;
        }
        match (standing, found) {
            _ if own.halted.is_some() => self.report_halt(own),
            (Standing::Displaced, Some((ledger, read_at))) => {
                let Some(silent_at) = reporter.await_silence(now, own)? else { return Ok(()) };
                self.replace_folder(ledger, read_at, silent_at)
            }
            (Standing::Moved, _) if !is_old_address_silent => {
                if reporter.await_silence(now, own)?.is_some() {
                    reporter.check_generation(own)?;
                    let mut state = self.state.lock();
                    (state.is_old_address_silent, state.is_urgent) = (true, true);
                }
                Ok(())
            }
            _ => reporter.take_name(now, own, claim),
        }
    }

    fn report_halt(&self, own: &Report) -> Result<(), Error> {
        let is_cleared = matches!(self.state.lock().life, Life::Cleared(_));
        let (_, guard) = self.directory.read_report(&own.profile.name)?;
        self.directory.write_report(&own.profile.name, (!is_cleared).then_some(own), guard)?;
        if is_cleared {
            self.state.lock().life = Life::Over;
        }
        Ok(())
    }

    fn own_ledger(&self) -> Option<Ledger> {
        self.state.lock().cache.as_ref().map(|cache| cache.ledger.clone())
    }

    /// Takes the name from a folder whose report has stood still, at the revision `silent_at`.
    fn replace_folder(
        &self,
        mut ledger: Ledger,
        read_at: Revision,
        silent_at: Revision,
    ) -> Result<(), Error> {
        let former = self.state.lock().cache.clone();
        if let Some(own) = former.as_ref().filter(|own| ledger.lists_predecessor_of(own)) {
            ledger.replace_predecessor(own);
        }
        let (id, profile) = (ledger.find(&self.name)?, self.state.lock().report.profile.clone());
        ledger.replace_folder(id, self.folder, former.as_ref())?;
        // Or the others would dial the old process's address until the coordinator's next round.
        ledger.listings.entry(id).and_modify(|listing| listing.take_profile(&profile));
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
            | Error::OlderCopy { .. }
            | Error::SecondOutdatedFolder { .. } => {}
            // Whatever has become of the directory, the world can go on without it.
            _ if state.life != Life::Starting => return Some(error),
            _ => {}
        }
        state.refusal = Some(error);
        self.changed.notify_all();
        None
    }

    /// Reads the directory's ledger, acts on it, and returns it with its key's revision.
    pub fn level(&self) -> Result<Option<(Ledger, Revision)>, Error> {
        let _editing = self.editing.lock();
        self.level_while_editing()
    }

    fn level_while_editing(&self) -> Result<Option<(Ledger, Revision)>, Error> {
        loop {
            let Some((theirs, read_at)) = self.directory.read_ledger()? else {
                self.go_without_ledger();
                return Ok(None);
            };
            match self.handle_ledger(&theirs)? {
                Some(better) => _ = self.directory.write_ledger(&better, read_at, None)?,
                None => return Ok(Some((theirs, read_at))),
            }
        }
    }

    /// Acts on the directory's ledger, or returns the one that the directory should hold instead.
    fn handle_ledger(&self, theirs: &Ledger) -> Result<Option<Ledger>, Error> {
        let state = self.state.lock();
        // Only then is its ledger known to have come from this very directory.
        let is_witness = state.contact.was_confirmed() && !state.is_halted();
        let cache = state.cache.clone();
        // Only a restore moves a halted server. One that moves them all makes a cluster of its own.
        let is_drill = cache.as_ref().is_some_and(|own| {
            state.is_halted()
                && theirs.address_of(own.id) == Some(&state.report.profile.peer_address)
                && theirs.stands_apart_from(&own.ledger)
        });
        drop(state);
        if let Some(own @ Cache { id, ledger: ours }) = &cache {
            ours.check_same_world(theirs)?;
            if !theirs.history.includes(ours.history.identity()) {
                if is_witness && ours.history.includes(theirs.history.identity()) {
                    self.go_without_ledger();
                } else {
                    self.halt(Halt::Stray);
                }
                return Ok(None);
            }
            if is_witness && ours.progress() > theirs.progress() {
                tracing::warn!(ours.revision, "the directory has lost edits; putting them back");
                return Ok(Some(ours.clone().put_back(theirs.revision)));
            }
            if theirs.id_of(&self.name) != theirs.listings.contains_key(id).then_some(*id)
                && !theirs.lists_predecessor_of(own)
            {
                self.halt(Halt::IdTaken);
                return Ok(None);
            }
        }
        let is_settled = |recovery| is_drill || theirs.history.includes(recovery);
        let mut passed_over = self.passed_over.lock();
        passed_over.forget_if(is_settled)?;
        passed_over.forget_if_judged(&self.directory, theirs)?;
        let is_passed_over = passed_over.halt().is_some();
        // Taken first, so that no halt comes between the look at the word and the verdict.
        let mut state = self.state.lock();
        drop(passed_over);
        match &state.life {
            Life::Halted(Halt::Forked { .. } | Halt::ForgottenRestart { .. })
            | Life::Cleared(_)
            | Life::Over => {}
            Life::Halted(Halt::PassedOver { .. } | Halt::UnjudgedPeer { .. }) if is_passed_over => {
            }
            Life::Halted(why) => state.life = Life::Cleared(why.clone()),
            _ if state.contradicts_orders(theirs) => {
                tracing::warn!(
                    "withdrawing an order to recover, which didn't reckon with this server"
                );
                return Ok(Some(theirs.clone().without_orders()));
            }
            Life::Starting | Life::Running => {
                let mut next = theirs.clone();
                let known = state.cache.as_ref().map(|it| &it.ledger.history);
                if let Some(id) = next.id_of(&self.name)
                    && next.unused_recoveries.strike_unknown_to(id, known)
                {
                    next.revision += 1;
                    return Ok(Some(next));
                }
                drop(state);
                self.adopt(theirs)?;
                // A peer's word may have come while that was being saved.
                self.passed_over.lock().forget_if(is_settled)?;
            }
        }
        Ok(None)
    }

    /// Saves a confirmed peer's word of a recovery, until a directory lists that.
    pub fn remember_recovery(&self, server: ServerId, identity: Identity) {
        self.remember(Word::Confirmed(server, identity));
    }

    fn remember(&self, word: Word) {
        let mut passed_over = self.passed_over.lock();
        let is_listed = self.own_ledger().is_some_and(|it| it.history.includes(word.identity()));
        if !is_listed && let Err(error) = passed_over.remember(word) {
            tracing::warn!("{error}");
        }
    }

    fn go_without_ledger(&self) {
        let mut state = self.state.lock();
        let before = std::mem::replace(&mut state.standing, Standing::NoLedger);
        if before != Standing::NoLedger && state.cache.is_some() {
            tracing::error!("{}", Error::LedgerLost { server: self.name.clone() });
            state.go_without_directory();
            self.changed.notify_all();
        }
    }

    /// Goes by the directory's ledger, if that lists this very server.
    fn adopt(&self, ledger: &Ledger) -> Result<(), Error> {
        let mut state = self.state.lock();
        let (listed_id, address) = (ledger.id_of(&self.name), &state.report.profile.peer_address);
        let standing = match listed_id {
            None => Standing::Unlisted,
            Some(id) if state.cache.as_ref().is_some_and(|own| own.id != id) => Standing::Displaced,
            Some(id) if ledger.folder_of(id) != Some(self.folder) => Standing::Displaced,
            Some(id) if ledger.listings[&id].profile.peer_address != *address => Standing::Moved,
            Some(_) => Standing::Listed,
        };
        if let (Standing::Displaced | Standing::Moved, Some(id)) = (standing, listed_id)
            && state.contact.was_confirmed()
        {
            return Err(Error::Replaced { id, name: self.name.clone() });
        }
        state.standing = standing;
        let (Standing::Listed, Some(id)) = (standing, listed_id) else { return Ok(()) };
        let is_first = state.cache.is_none();
        if state.contact == Contact::Confirmed
            && state.is_saved
            && state.cache.as_ref().is_some_and(|it| it.ledger == *ledger)
        {
            return Ok(());
        }
        drop(state);
        let cache = Cache { id, ledger: ledger.clone() };
        let is_saved = match cache.save(&self.data) {
            // Data must never lie in a folder that doesn't know whose it is.
            Err(error) if is_first => return Err(error),
            saved => saved.inspect_err(|error| tracing::warn!("{error}")).is_ok(),
        };
        let mut state = self.state.lock();
        state.has_been_down &=
            state.cache.as_ref().is_some_and(|it| it.ledger.listings == cache.ledger.listings);
        state.set_cache(cache);
        (state.contact, state.is_saved, state.is_news) = (Contact::Confirmed, is_saved, true);
        self.changed.notify_all();
        Ok(())
    }
}
