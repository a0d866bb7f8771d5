//! Lines up one object's changes by the versions that they made, from the first to the stored one.

use meridian_world::{HashSet, ObjectId};

use super::{
    End, Presence, State, Ties, Track, Truth,
    contact::{Contact, expiry_times},
    guess::{Guess, flaws},
    ledger::{Answer, Sessions, Submission, Verb},
    numbering::Numbering,
    reports::{Origin, Reports, Versions},
    rollbacks::{Rollbacks, is_leapt_term, leapt_term},
    skips::{is_lost, may_skip},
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

impl Evidence<'_> {
    /// When recoveries were forced, and what they did to `id`, if they did anything.
    pub fn rollbacks_of(&self, id: ObjectId) -> Option<(&Span, &Rollbacks)> {
        self.terms.forced.as_ref().zip(self.reports.rollbacks_of(id))
    }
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
    let terms = evidence.terms;
    super::pins::note_in_creations(changes, others, terms);
    // What a recovery may lose has a check of its own.
    let loss =
        survival::loss(id, changes, evidence).filter(|_| evidence.rollbacks_of(id).is_none());
    let Numbering { track, reports, record, attempts, fork } =
        Numbering::new(id, changes, evidence);
    findings.untraced_objects += u64::from(track.untraced_from != u64::MAX);
    let is_legal = |change| flaws(id, change, terms).next().is_none();
    let undone = attempts.iter().map(|it| (it, [0, version_after(it, changes, &reports)]));
    let open = bounded(changes).chain(undone);
    let open = open.filter(|(change, _)| change.is_open() && is_legal(change)).collect();
    let mut chain = Chain {
        track,
        guesses: vec![Guess::default()],
        past: Vec::new(),
        fork,
        allowances: Vec::new(),
        has_conditions: changes.iter().any(|it| it.asked().values.expects_a_property()),
        changes,
        open,
        reports,
        others,
        evidence,
        terms,
        findings,
    };
    // Each change makes at most one version, and each login or term of control at most one more by expiring.
    let most = 2 * changes.iter().filter(|change| change.verb.takes_a_version()).count() as u64;
    // And each attachment may end with its parent's deletion.
    let most = most + changes.iter().filter_map(|it| it.more().hanging.named()).count() as u64;
    // A recovery takes a version, and all that it undid may happen again.
    let rolled_back = chain.reports.values().filter(|it| it.origin != Origin::Usual).count() as u64;
    let most = (most + 1) * (rolled_back + 1) - 1;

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
    track.replaced = replacement_times(&track, changes).into();
    backdate_stuck_versions(&mut track, &reports);
    track.round_trip = changes.iter().map(|it| it.round_trip).max().unwrap_or_default();
    track.parents = parents(&track, changes);
    track
}

/// When `version` was committed, if that is known. One that was not reported shares an entry with the next.
fn committed(reports: &Versions, version: u64) -> Option<Time> {
    reports.range(version..).next()?.1.committed
}

/// The first version that must come after an extra `attempt` at one of the `changes`.
fn version_after(attempt: &Submission, changes: &[Submission], reports: &Versions) -> u64 {
    if matches!(attempt.answer, Answer::Undone { .. }) {
        return reports.iter().rfind(|(_, it)| it.origin != Origin::Usual).map_or(0, |it| *it.0);
    }
    // A stale copy can't overtake what its writer has changed since the recovery.
    let own = changes.iter().filter(|it| it.writer == attempt.writer);
    let later = own.filter(|it| it.sequence > attempt.sequence).filter_map(Submission::version);
    later.filter(|&it| committed(reports, it) >= Some(attempt.scheduled)).min().unwrap_or(u64::MAX)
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
    /// If a recovery may bring one back: the same for each earlier version, with its lower half.
    past: Vec<(u32, Guess)>,
    /// Nothing can be traced from this version on.
    fork: Option<u64>,
    /// The versions that get extra time because their writers are far away.
    allowances: Vec<(usize, Allowance)>,
    changes: &'a [Submission],
    /// Whether any of those expects a property to have some value.
    has_conditions: bool,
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

    fn is_at_fork(&self) -> bool {
        self.fork.is_some_and(|it| it <= self.version() + 1)
    }

    /// Leaves the next version untraced, and all after it.
    fn give_up_if(&mut self, is_hopeless: bool) {
        if is_hopeless && self.is_traced() {
            self.findings.untraced_objects += 1;
            self.track.untraced_from = self.version() + 1;
        }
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
        self.give_up_if(self.is_at_fork());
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
            || change.asked().rules.owner.is_some()
            || change.pins.is_some()
            || change.verb == Verb::Login && self.others.is_parent(self.track.id)
        {
            let after = self.guesses.iter().flat_map(|it| it.after(change, version + 1, settings));
            self.guesses = after.collect();
        } else {
            self.guesses.iter_mut().for_each(|guess| guess.apply(change, version + 1, settings));
        }
        if !keep_reported(&mut self.guesses, &self.reports, version + 1)
            && !self.goes_back_with(change)
            && self.is_traced()
        {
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
            Verb::Create | Verb::Update | Verb::Emit | Verb::Private => {}
        }
    }

    /// A player's change of a vehicle's layer may leave its driver behind, and so may a detachment if the driver holds a locked thing.
    /// So may a service that makes it public, if the driver is pinned.
    /// If that is on a parcel, the vehicle goes back in the same version. Returns whether that fits what was reported.
    fn goes_back_with(&mut self, change: &Submission) -> bool {
        let reveals_a_pinned_rider = || {
            change.asked().layer() == Some(super::rights::PUBLIC)
                && self.others.may_carry_a_pin(self.track.id, change.scheduled..change.answered + 1)
        };
        let may_do_so = self.others.rulings.has_parcels()
            && (change.verb, change.place, change.rotation) == (Verb::Update, None, None)
            && (change.player.is_some() || reveals_a_pinned_rider())
            && (change.asked().layer().is_some() || change.more().hanging.parent == Some(0));
        let guesses = self.guesses.iter().filter(|it| may_do_so && it.step.is_none());
        let mut back = Vec::from_iter(guesses.filter_map(Guess::put_back));
        back.iter_mut().for_each(|it| it.is_unasked = false);
        let is_found = keep_reported(&mut back, &self.reports, self.version() + 1);
        if is_found {
            self.guesses = back;
        }
        is_found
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
            // The history dates what a recovery did, as an answer dates a change.
            let report = self.reports.get(&(self.version() + 1));
            self.push(report.is_some_and(|it| it.origin != Origin::Usual));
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
        self.give_up_if(self.is_at_fork() || self.guesses.len() * self.open.len() > MAX_STORIES);
        if !self.is_traced() {
            return false;
        } else if let Some(report) = self.reports.get(&(version + 1))
            && report.origin != Origin::Usual
        {
            return self.roll_back(report.origin, report.committed.unwrap_or_default());
        }
        let (mut next, guesses) = (Vec::new(), std::mem::take(&mut self.guesses));
        let commit = committed(&self.reports, version + 1);
        let run = self.terms.run;
        let may_be_forgotten =
            may_skip(self.changes, version, commit.unwrap_or(time(run.end)), run);
        let at = commit.unwrap_or(time(run.end));
        let revived_at = self.reports.get(&(version + 1)).and_then(|it| it.revived_at);
        for guess in &guesses {
            next.extend(guess.orphaned());
            next.extend(self.others.rulings.has_parcels().then(|| guess.put_back()).flatten());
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
                    && !guess.is_present()
                    && (may_be_forgotten && guess.scheduled + run.retry_limit() <= at
                        || is_lost(&self.reports, version));
                if (before..after.saturating_sub(1)).contains(&version)
                    && guess.allows(change, if is_unused { 0 } else { version })
                    && (!was_refused_before(change, &self.terms.forced)
                        || has_outlived_its_refusal(change, revived_at))
                {
                    let mut after = guess.after(change, version + 1, &mut self.track.settings);
                    if has_outlived_its_refusal(change, revived_at) {
                        after.iter_mut().for_each(|it| it.is_undone = guess.is_undone);
                    }
                    next.extend(after);
                }
            }
        }
        next.retain(|guess| commit.is_none_or(|at| guess.scheduled <= at));
        let is_found = keep_reported(&mut next, &self.reports, version + 1);
        self.guesses = if is_found { next } else { guesses };
        is_found
    }

    /// Moves the guesses on to what a forced recovery left of the id, `at` some time.
    fn roll_back(&mut self, origin: Origin, at: Time) -> bool {
        let version = self.version() + 1;
        if origin == Origin::Loss {
            self.guesses = vec![Guess::default().restored(at)];
            return true;
        }
        // What one recovery undid, another may bring back.
        let is_alone = self.reports.values().filter(|it| it.origin != Origin::Usual).count() == 1;
        let (count, mut next) = (self.track.skips.open(version) as u32, Vec::new());
        for (its, guess) in self.past.iter().filter(|it| !(is_alone && it.1.is_undone)) {
            next.extend((*its == count).then(|| guess.restored(at)));
            // A census that detaches it takes one version, and putting it back from a parcel takes another.
            if its + 1 == count {
                next.extend(guess.restored_as_orphan(at));
            } else if its + 2 == count && self.others.rulings.has_parcels() {
                next.extend(guess.restored_as_orphan(at).iter().filter_map(Guess::put_back));
            }
        }
        // A record that no change had reached is only a new beginning.
        next.extend(next.is_empty().then(|| Guess::default().restored(at)));
        if !keep_reported(&mut next, &self.reports, version) {
            return false;
        }
        // If the recovery may have lost changes, a term of control leaps too.
        let skips = &self.track.skips;
        let leap = |term| skips.close(leapt_term(skips.open(term), skips.open(version)));
        next.extend(Vec::from_iter(next.iter().filter_map(|it| it.with_term(leap))));
        self.guesses = next;
        true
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
        if self.track.is_rolled_back {
            let count = self.track.skips.open(version) as u32;
            self.past.extend(self.guesses.iter().map(|it| (count, it.clone())));
        }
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
        guesses.iter().filter_map(|it| it.player).for_each(|it| track.note_session(it, version));
        // A lock on its place keeps it on its parent only through a player's change.
        let is_locked = guesses.iter().any(Guess::is_place_locked);
        if is_locked || self.others.is_parent(track.id) || self.others.rulings.has_parcels() {
            let asked = guesses.iter().filter(|it| !it.is_unasked);
            track.authors.extend(asked.filter_map(|it| Some((version, it.author?))));
        }
        track.saved.extend(guesses.iter().any(Guess::is_saved).then_some(version));
        if self.has_conditions {
            track.properties.insert(version, guesses.iter().map(Guess::properties_met).collect());
        }
        if guesses.iter().any(|it| it.pin() != 0) {
            track.pins.insert(version, guesses.iter().map(Guess::pin).collect());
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
            self.narrow_to_stored(version);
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
        let expired = expiry.map(|at| State::bare(at.max(self.last().from), Presence::Doubtful));
        self.track.states.extend(expired);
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

    /// Keeps only those alternatives for the last `version` that the guesses now allow.
    fn narrow_to_stored(&mut self, version: u64) {
        let sights = self.guesses.iter().map(|it| with_ties(&mut self.track, it, Guess::sight));
        // The stored state doesn't tell who attached the object, nor how its term has leapt,
        // so each such story stays open.
        let mut earliest = Vec::from_iter(sights);
        earliest.sort_by_key(|it| it.from);
        let (track, mut seen) = (&self.track, HashSet::default());
        let untold = |Ties { hung_by, tenure, rules, .. }| {
            (hung_by, rules, is_leapt_term(tenure.term).then_some(tenure.term))
        };
        earliest.retain(|it| seen.insert(untold(track.ties(it.ties))));
        self.track.alternatives.insert(version, earliest);
        self.track.surely_present.insert(version);
        self.note_ways(version);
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
            _ => !stored.is_whole(),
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

/// A recovery commits all that its copy has. That may be an `attempt` at a change whose refusal is in
/// the part of the log that it loses.
fn has_outlived_its_refusal(attempt: &Submission, revived_at: Option<Time>) -> bool {
    matches!(attempt.answer, Answer::Undone { refused_at: Some(refused_at) }
        if revived_at.is_some_and(|it| refused_at < it))
}

/// Such an `attempt` can have made only a version that a recovery itself committed.
fn was_refused_before(attempt: &Submission, forced: &Option<Span>) -> bool {
    matches!((attempt.answer, forced), (Answer::Undone { refused_at: Some(at) }, Some(forced))
        if at < forced.start)
}
