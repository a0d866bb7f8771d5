//! Lines up one object's changes by the versions that they made, from the first to the stored one.

use meridian_world::{HashSet, ObjectId};

use super::{
    End, Presence, State, Track, Truth,
    contact::{Contact, expiry_times},
    events::Events,
    guess::{Guess, flaws},
    ledger::{Sessions, Submission, Verb},
    reports::{Reports, Versions},
    skips::{Skips, may_skip, unseen_lives, waive_expecting_nothing, without_placeholders},
    stored::{Record, Stored},
    survival,
};
use crate::{
    Promise, Terms,
    distance::Allowance,
    findings::Findings,
    normal::RECOVERY,
    spans::{DEADLINE, NEVER, SECOND, Span, Time, time},
};

/// The most stories that are tried for one version, before the object is reported as untraced.
const MAX_STORIES: usize = 100_000;

/// All that a history has about objects, besides their changes and what witnesses were sent.
pub(super) struct Evidence<'a> {
    pub sessions: &'a Sessions,
    pub stored: &'a Stored,
    pub reports: &'a Reports,
    pub terms: &'a Terms<'a>,
}

/// `changes` are by writer, and then in the order written. The gaps in their versions are closed.
///
/// `others` has the track of each avatar that is ever given control of the object.
pub(super) fn trace(
    id: ObjectId,
    changes: &mut [Submission],
    others: &Truth,
    evidence: &Evidence,
    findings: &mut Findings,
) -> Track {
    let &Evidence { stored, reports, terms, .. } = evidence;
    let loss = survival::loss(id, changes, evidence);
    let own = without_placeholders(reports.of(id), changes, terms.run);
    let skips = match reports.is_complete {
        true => Skips::find_among_commits(changes, &own, terms.run),
        false => Skips::find(changes, stored.get(id).map(|record| record.version), terms.run),
    };
    let lives = unseen_lives(reports.of(id), &own, &skips, changes);
    let lives = lives.map(|(version, at)| (skips.close(version), at)).collect();
    waive_expecting_nothing(changes, terms.run);
    skips.apply(changes);
    let record = stored.get(id).map(|it| Record { version: skips.close(it.version), ..it });
    let reports = own.into_iter().map(|(version, it)| (skips.close(version), it)).collect();
    let mut track = Track::new(id, skips);
    track.unseen_lives = lives;
    track.has_open_login = changes.iter().any(|it| it.verb == Verb::Login && it.is_open());
    track.events = Events::among(changes);
    if track.skips.is_in_doubt {
        findings.untraced_objects += 1;
        track.untraced_from = 1;
    }
    let is_legal = |change| flaws(id, change, terms).next().is_none();
    let open =
        bounded(changes).filter(|(change, _)| change.is_open() && is_legal(change)).collect();
    let mut chain = Chain {
        track,
        guesses: vec![Guess::default()],
        allowances: Vec::new(),
        changes,
        open,
        reports,
        others,
        evidence,
        terms,
        findings,
    };
    // Each change makes at most one version, and each login or term of control at most one more by expiring.
    let most = 2 * changes.iter().filter(|change| change.verb != Verb::Emit).count() as u64;
    // And each attachment may end with its parent's deletion.
    let most = most + changes.iter().filter_map(|it| it.more().hanging.named()).count() as u64;

    let mut accepted: Vec<_> = changes.iter().filter_map(|c| Some((c.version()?, c))).collect();
    accepted.sort_by_key(|(version, _)| *version);
    let mut previous: Option<&Submission> = None;
    for (version, change) in accepted {
        if chain.admits(version, most, change, previous) {
            chain.fill_until(version - 1, change.answered);
            chain.accept(change);
            previous = Some(change);
        }
    }
    // An outbox may still hold what has long since moved on.
    match record.filter(|record| record.is_owned || record.version >= chain.version()) {
        Some(record) => chain.end_stored(record, most),
        None => chain.end_absent(most),
    }
    if let Some(what) = loss.filter(|_| !chain.is_traced()) {
        chain.broke(Promise::Lost, NEVER, what);
    }
    let Chain { mut track, allowances, reports, .. } = chain;
    track.seal(&allowances);
    if evidence.reports.is_complete {
        let commit = |version| committed(&reports, version).unwrap_or(NEVER);
        track.committed =
            [-NEVER].into_iter().chain((1..track.states.len() as u64).map(commit)).collect();
    }
    track.replaced = replacement_times(&track, changes);
    backdate_stuck_versions(&mut track, &reports);
    track.round_trip = changes.iter().map(|it| it.round_trip).max().unwrap_or_default();
    track.parents = parents(&track, changes);
    track
}

/// When `version` was committed, if that is known. One that was not reported shares an entry with the next.
fn committed(reports: &Versions, version: u64) -> Option<Time> {
    reports.range(version..).next()?.1.committed
}

/// Such a version may have been in effect before its commit, though not before the one that it follows.
fn backdate_stuck_versions(track: &mut Track, reports: &Versions) {
    for version in 1..track.committed.len() {
        let report = reports.range(version as u64..).next();
        if let Some(since) = report.and_then(|(_, it)| it.stuck_since) {
            track.committed[version] =
                since.max(track.committed[version - 1]).min(track.committed[version]);
        }
    }
}

/// For each version, when the next was committed, or else when a writer first heard of a later one.
fn replacement_times(track: &Track, changes: &[Submission]) -> Vec<Time> {
    let mut times = vec![NEVER; track.states.len()];
    for change in changes {
        let before = change.version().and_then(|version| version.checked_sub(1));
        if let Some(time) = before.and_then(|version| times.get_mut(version as usize)) {
            *time = change.answered;
        }
    }
    times
        .iter_mut()
        .zip(track.committed.iter().skip(1))
        .for_each(|(time, at)| *time = *at.min(time));
    for version in (1..times.len()).rev() {
        times[version - 1] = times[version - 1].min(times[version]);
    }
    times
}

/// Each parent that a change names, from then until the object is known to hang from it no longer.
fn parents(track: &Track, changes: &[Submission]) -> Vec<(ObjectId, Span)> {
    let named = changes.iter().filter_map(|it| Some((it, it.more().hanging.named()?)));
    let with_span = |(change, parent): (&Submission, ObjectId)| {
        let hangs = |&version: &u64| track.possible(version).iter().any(|it| it.parent == parent.0);
        let last = change.version().and_then(|first| (first..).take_while(hangs).last());
        let until = last.map_or(change.answered, |it| track.replaced[it as usize]);
        (parent, change.scheduled..if change.is_open() { NEVER } else { until })
    };
    named.map(with_span).collect()
}

/// Each change, with the versions that its writer's accepted changes made just before and after.
pub(super) fn bounded(changes: &[Submission]) -> impl Iterator<Item = (&Submission, [u64; 2])> {
    changes.chunk_by(|a, b| a.writer == b.writer).flat_map(|own| {
        let (mut before, mut next) = (0, 0);
        own.iter().enumerate().map(move |(index, change)| {
            while next <= index || own.get(next).is_some_and(|later| later.version().is_none()) {
                next += 1;
            }
            let bounds = [before, own.get(next).and_then(Submission::version).unwrap_or(u64::MAX)];
            before = change.version().unwrap_or(before);
            (change, bounds)
        })
    })
}

struct Chain<'a> {
    track: Track,
    /// All that the last version may be. Never empty.
    guesses: Vec<Guess>,
    /// The versions that get extra time because their writers are far away.
    allowances: Vec<(usize, Allowance)>,
    changes: &'a [Submission],
    open: Vec<(&'a Submission, [u64; 2])>,
    /// With the gaps in their versions closed.
    reports: Versions,
    others: &'a Truth,
    evidence: &'a Evidence<'a>,
    terms: &'a Terms<'a>,
    findings: &'a mut Findings,
}

impl Chain<'_> {
    fn version(&self) -> u64 {
        self.track.states.len() as u64 - 1
    }

    fn last(&self) -> State {
        self.track.states[self.version() as usize]
    }

    /// The most extra time that the change behind the guesses may get.
    fn allowance(&self) -> Allowance {
        self.guesses.iter().map(|guess| guess.allowance).max().unwrap_or_default()
    }

    fn is_traced(&self) -> bool {
        self.track.untraced_from == u64::MAX
    }

    fn broke(&mut self, promise: Promise, at: Time, what: String) {
        self.findings.broke(promise, at, || format!("object {}: {what}", self.track.id));
    }

    /// Whether `change` can be `version`, when the last accepted change so far is `previous`.
    fn admits(
        &mut self,
        version: u64,
        most: u64,
        change: &Submission,
        previous: Option<&Submission>,
    ) -> bool {
        let at = change.answered;
        if !(1..=most).contains(&version) {
            self.broke(
                Promise::Replayed,
                at,
                format!("{change} made version {version} of at most {most}"),
            );
            return false;
        }
        let Some(previous) = previous else { return true };
        if version == self.version() {
            self.broke(
                Promise::TwoOwners,
                at,
                format!("both {previous} and {change} made version {version}"),
            );
            return false;
        }
        if change.answered + (self.terms.run.clock_error_us as Time) < previous.scheduled {
            let what = format!(
                "{change} made version {version}, and afterwards {previous} made an earlier one"
            );
            self.broke(Promise::Lost, previous.answered, what);
        }
        true
    }

    fn accept(&mut self, change: &Submission) {
        let version = self.version();
        if let Some(flaw) = flaws(self.track.id, change, self.terms).next() {
            self.broke(
                Promise::WrongState,
                change.answered,
                format!("{change} was accepted, though {flaw}"),
            );
        }
        if self.guesses.iter().any(|guess| guess.allows(change, version)) {
            self.guesses.retain(|guess| guess.allows(change, version));
        } else if self.is_traced() {
            let what = format!(
                "{change} was accepted, but can't follow version {version} ({})",
                self.last()
            );
            self.broke(Promise::TwoOwners, change.answered, what);
        }
        let settings = &mut self.track.settings;
        if change.has_control()
            || change.verb == Verb::Login && self.others.is_parent(self.track.id)
        {
            let after = self.guesses.iter().flat_map(|it| it.after(change, version + 1, settings));
            self.guesses = after.collect();
        } else {
            self.guesses.iter_mut().for_each(|guess| guess.apply(change, version + 1, settings));
        }
        if !keep_reported(&mut self.guesses, &self.reports, version + 1) && self.is_traced() {
            let what =
                format!("version {} was found to be other than {change} made it", version + 1);
            self.broke(Promise::WrongState, change.answered, what);
        }
        self.push(true);
        self.track.last_known = version + 1;
        if matches!(change.verb, Verb::Create | Verb::Login) {
            self.track.births.push((change.writer, change.sequence, version + 1));
        }
        match change.verb {
            Verb::Login => {
                self.track.logins.push(change.scheduled);
                self.track.answered_logins.push((version + 1, change.answered));
            }
            Verb::Delete => _ = self.track.deletions.insert(version + 1),
            Verb::Create | Verb::Update | Verb::Emit => {}
        }
    }

    /// Accounts for versions that no writer was told of, though a later one was known `at`.
    fn fill_until(&mut self, version: u64, at: Time) {
        while self.version() < version {
            if !self.guess_next() && self.is_traced() && !self.lose_avatar() {
                let what = format!(
                    "no change accounts for the version after {} ({})",
                    self.version(),
                    self.last()
                );
                self.broke(Promise::Replayed, at, what);
                self.track.untraced_from = self.version() + 1;
            }
            self.push(false);
        }
        self.track.last_known = self.track.last_known.max(version);
    }

    /// If nothing else explains the next version, an avatar was removed while its player was there.
    fn lose_avatar(&mut self) -> bool {
        let (version, at) = (self.version() + 1, committed(&self.reports, self.version() + 1));
        let avatars = self.guesses.iter().filter(|it| it.player.is_some());
        let mut lost = Vec::from_iter(avatars.map(|it| it.expired(at.unwrap_or(it.scheduled))));
        if !keep_reported(&mut lost, &self.reports, version) {
            return false;
        }
        let what = format!("the avatar was removed at version {version}, before its grace had run");
        self.broke(Promise::Flicker, at.unwrap_or(self.last().from), what);
        self.guesses = lost;
        true
    }

    /// Moves the guesses on by one unanswered change, an expiry or a parent's deletion, if there is any that fits.
    fn guess_next(&mut self) -> bool {
        let version = self.version();
        if self.is_traced() && self.guesses.len() * self.open.len() > MAX_STORIES {
            self.findings.untraced_objects += 1;
            self.track.untraced_from = version + 1;
        }
        if !self.is_traced() {
            return false;
        }
        let (mut next, guesses) = (Vec::new(), std::mem::take(&mut self.guesses));
        let commit = committed(&self.reports, version + 1);
        let run = self.terms.run;
        let may_be_forgotten =
            may_skip(self.changes, version, commit.unwrap_or(time(run.end)), run);
        let at = commit.unwrap_or(time(run.end));
        for guess in &guesses {
            next.extend(guess.orphaned());
            next.extend(
                self.earliest_expiry(guess, commit).map(|earliest| guess.expired(earliest)),
            );
            next.extend(
                self.earliest_release(guess)
                    .into_iter()
                    .flat_map(|it| guess.released(version + 1, it)),
            );
            for &(change, [before, after]) in &self.open {
                // An id that has been forgotten is at version 0 again.
                let is_unused = change.expected == Some(0)
                    && may_be_forgotten
                    && !guess.is_present()
                    && guess.scheduled + run.retry_limit() <= at;
                if (before..after.saturating_sub(1)).contains(&version)
                    && guess.allows(change, if is_unused { 0 } else { version })
                {
                    next.extend(guess.after(change, version + 1, &mut self.track.settings));
                }
            }
        }
        next.retain(|guess| commit.is_none_or(|at| guess.scheduled <= at));
        let is_found = keep_reported(&mut next, &self.reports, version + 1);
        self.guesses = if is_found { next } else { guesses };
        is_found
    }

    /// When an avatar may first be removed for want of its client, if it may be by the `commit` of
    /// the next version.
    fn earliest_expiry(&self, guess: &Guess, commit: Option<Time>) -> Option<Time> {
        let (sessions, writer) = (self.evidence.sessions, guess.player?);
        let mut contacts = sessions.contacts.get(&writer).cloned().unwrap_or_default();
        // The simulator knows exactly when a client is out of touch. A real client notices late.
        let mut slack = SECOND;
        if !self.evidence.reports.is_complete {
            slack += if self.terms.run.faults.is_empty() { 0 } else { RECOVERY };
            for Span { start, end } in self.terms.normal.isolations(self.track.id) {
                contacts
                    .retain(|(at, it)| *it == Contact::OutOfTouch || !(start..end).contains(at));
                contacts.extend([(start, Contact::OutOfTouch), (end, Contact::InTouch)]);
            }
            if let Some(&quit) = sessions.quits.get(&writer) {
                contacts.retain(|(at, _)| *at < quit);
                contacts.push((quit, Contact::OutOfTouch));
            }
            contacts.sort_unstable();
        }
        let when = commit.map_or(guess.scheduled..NEVER, |at| at..at + 1);
        expiry_times(&contacts, slack, self.terms).inside(when).next().map(|it| it.start)
    }

    /// When control may first be taken from a holder that is gone, if it ever may.
    fn earliest_release(&self, guess: &Guess) -> Option<Time> {
        let tenure = guess.tenure();
        let since = tenure.since - self.terms.run.clock_error_us as Time;
        let holder = self.others.track(tenure.holder?);
        holder
            .map_or(Some(since), |it| it.may_be_logged_out_from(since))
            .map(|it| it.max(guess.scheduled))
    }

    /// Adds what the guesses say as the next version. Only a change that was answered has a sure time.
    fn push(&mut self, is_answered: bool) {
        let allowance = self.allowance();
        if allowance != Allowance::default() {
            self.allowances.push((self.track.states.len(), allowance));
        }
        let version = self.version() + 1;
        if self.guesses.len() > 1 {
            // A fingerprint leaves out a viewer's settings, but a commit tells them.
            let told = self.reports.get(&version).and_then(|it| it.settings.as_deref());
            let fits = |it: &Guess| Some(self.track.settings.get(it.state().settings)) == told;
            if self.guesses.iter().any(fits) {
                self.guesses.retain(fits);
            }
            let mut seen = HashSet::default();
            self.guesses.retain(|guess| seen.insert(guess.clone()));
        }
        self.note_ways(version);
        if let ([only], true) = (&self.guesses[..], is_answered && self.is_traced())
            && let state = with_ties(&mut self.track, only, Guess::state)
            && !state.unreported.any()
        {
            return self.track.states.push(state);
        }
        let states: Vec<State> =
            self.guesses.iter().map(|it| with_ties(&mut self.track, it, Guess::state)).collect();
        let outline = |state: &State| {
            (state.presence, state.place, state.size_mm, state.layer, state.settings, state.parent)
        };
        let is_known = |it: &State| !it.unreported.place && !it.unreported.layer;
        let is_agreed = states.iter().all(|it| outline(it) == outline(&states[0]) && is_known(it));
        let state = if is_answered && is_agreed && self.is_traced() {
            states[0]
        } else {
            let earliest = states.iter().map(|state| state.from).fold(NEVER, Time::min);
            State::bare(earliest.max(self.last().from), Presence::Doubtful)
        };
        self.track.states.push(state);
        if states.iter().all(State::is_present) {
            self.track.surely_present.insert(self.version());
        }
        let present = self.guesses.iter().filter(|it| it.is_present());
        let mut sights =
            Vec::from_iter(present.map(|it| with_ties(&mut self.track, it, Guess::sight)));
        sights.dedup();
        self.track.alternatives.insert(self.version(), sights);
    }

    /// Notes what other objects' checks need to know of how `version` may have come about.
    fn note_ways(&mut self, version: u64) {
        let (track, guesses) = (&mut self.track, &self.guesses);
        if guesses.iter().any(|it| it.step.is_some()) {
            track.steps.insert(version, distinct(guesses.iter().map(|it| &it.step)));
        }
        if !guesses.iter().all(Guess::is_present) {
            let losses = guesses.iter().filter(|it| !it.is_present()).map(|it| &it.loss);
            track.losses.insert(version, distinct(losses));
        }
        if guesses.iter().any(|it| !it.revoked().is_empty()) {
            track.revoked.insert(version, distinct(guesses.iter().map(Guess::revoked)));
        }
    }

    fn end_stored(&mut self, record: Record, most: u64) {
        let Record { region, version, fingerprint, is_owned } = record;
        let stored = format!("region {region} stores version {version}");
        if version < self.version() {
            let what =
                format!("{stored}, but {} was acknowledged ({})", self.version(), self.last());
            return self.broke(Promise::Lost, NEVER, what);
        } else if version > most {
            return self.broke(Promise::Replayed, NEVER, format!("{stored} of at most {most}"));
        }
        self.fill_until(version, NEVER);
        if !self.is_traced() {
            return;
        }
        self.guesses.retain(|it| it.is_present() && it.state().fingerprint == fingerprint);
        let states = self.guesses.iter().map(|it| with_ties(&mut self.track, it, Guess::state));
        let Some(state) = states.min_by_key(|it| it.from) else {
            return self.broke(
                Promise::Lost,
                NEVER,
                format!("{stored}, but not as accepted ({})", self.last()),
            );
        };
        if is_owned
            && state.parent == 0
            && self.terms.run.world.land.region_at(state.place) != region
        {
            self.broke(
                Promise::TwoOwners,
                NEVER,
                format!("{stored}, which lies in another ({state})"),
            );
        }
        if self.track.alternatives.contains_key(&version) {
            let sights = self.guesses.iter().map(|it| with_ties(&mut self.track, it, Guess::sight));
            // The stored state doesn't tell who attached the object, so each such story stays open.
            let mut earliest = Vec::from_iter(sights);
            earliest.sort_by_key(|it| it.from);
            let (track, mut seen) = (&self.track, HashSet::default());
            earliest.retain(|it| seen.insert(track.ties(it.ties).hung_by));
            self.track.alternatives.insert(version, earliest);
            self.track.surely_present.insert(version);
            self.note_ways(version);
        }
        // An unanswered change that was stored is owed on time, unless a fault may have held it up.
        let excused = self.terms.normal.excused(&[&self.track]);
        if self.guesses.iter().all(|guess| guess.scheduled == self.last().from && !guess.is_unasked)
            && !excused.touches(state.from..self.allowance().owed_from(state.from) + DEADLINE)
        {
            self.track.states[version as usize] = state;
        }
        self.track.end = End::Stored { version, state, may_expire: false, may_be_released: false };
        if self.evidence.reports.is_complete {
            if let Some((&last, _)) = self.reports.range(version + 1..).next_back() {
                self.broke(Promise::Lost, NEVER, format!("{stored}, but {last} was committed"));
            }
            return;
        }
        let expiry = self.guesses.iter().filter_map(|guess| self.expiry_after_reading(guess)).min();
        self.track
            .states
            .extend(expiry.map(|at| State::bare(at.max(self.last().from), Presence::Doubtful)));
        // Control may yet end before the witnesses stop reading.
        let release = |it: &Guess| Some(it.released(version + 1, self.earliest_release(it)?));
        let released: Vec<_> = self.guesses.iter().filter_map(release).flatten().collect();
        let may_be_released = !released.is_empty();
        if may_be_released {
            self.guesses = released;
            self.push(false);
        }
        self.track.end =
            End::Stored { version, state, may_expire: expiry.is_some(), may_be_released };
    }

    /// An avatar that was still stored may yet expire before the witnesses stop reading.
    fn expiry_after_reading(&self, guess: &Guess) -> Option<Time> {
        let is_abandoned = self.evidence.sessions.quits.contains_key(&guess.player?);
        self.earliest_expiry(guess, None)
            .filter(|at| is_abandoned && *at < time(self.terms.run.end))
    }

    fn end_absent(&mut self, most: u64) {
        let (stored, is_complete) = (self.evidence.stored, self.evidence.reports.is_complete);
        let committed = self.reports.keys().next_back().filter(|_| is_complete);
        self.fill_until(committed.map_or(0, |&it| it.min(most)), NEVER);
        let (version, last) = (self.version(), self.last());
        let land = &self.terms.run.world.land;
        let is_unread = match last.parent {
            0 => !stored.has(land.region_at(last.place)),
            _ => !land.regions().all(|region| stored.has(region)),
        };
        if last.is_present() && is_unread {
            self.track.untraced_from = self.track.untraced_from.min(version + 1);
            return;
        }
        let is_gone = |guess: &Guess| !guess.is_present();
        let mut may_be_gone = self.guesses.iter().any(is_gone);
        // If it was there, it must have had one more version.
        self.track.last_known += u64::from(!may_be_gone && !is_complete);
        while !is_complete
            && (self.guess_next() || !may_be_gone && self.is_traced() && self.lose_avatar())
        {
            if self.open.is_empty() && self.guesses.iter().any(is_gone) {
                // Nothing is left that could delete a loose object.
                self.guesses
                    .retain(|it| is_gone(it) || it.player.is_some() || it.state().parent != 0);
            }
            self.push(false);
            may_be_gone |= self.guesses.iter().any(is_gone);
        }
        if may_be_gone {
            self.track.end = End::Absent;
        } else if self.is_traced() {
            let what =
                format!("no region stores it, but version {version} was acknowledged ({last})");
            self.broke(Promise::Lost, NEVER, what);
        }
    }
}

/// Keeps the guesses that fit what `version` was reported to be, unless none does. Says whether any did.
fn keep_reported(guesses: &mut Vec<Guess>, reports: &Versions, version: u64) -> bool {
    let Some(report) = reports.get(&version) else { return !guesses.is_empty() };
    let fits = Vec::from_iter(guesses.iter_mut().map(|guess| guess.learn(report)));
    let (is_found, mut fits) = (fits.contains(&true), fits.into_iter());
    guesses.retain(|_| fits.next() == Some(is_found));
    is_found
}

fn with_ties(track: &mut Track, guess: &Guess, state: fn(&Guess) -> State) -> State {
    State { ties: track.position_of(guess.ties()), ..state(guess) }
}

fn distinct<'a, T: Clone + PartialEq + 'a>(all: impl Iterator<Item = &'a T>) -> Vec<T> {
    all.fold(Vec::new(), |mut kept, it| {
        kept.extend((!kept.contains(it)).then(|| it.clone()));
        kept
    })
}
