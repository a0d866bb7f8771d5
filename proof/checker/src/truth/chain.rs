//! Lines up one object's changes by the versions that they made, from the first to the stored one.

use meridian_world::{HashSet, ObjectId};

use super::{
    End, Presence, State, Track, Truth,
    events::Events,
    guess::{Guess, flaws},
    ledger::{Quits, Submission, Verb},
    skips::Skips,
    stored::{Record, Stored},
};
use crate::{
    Promise, Terms,
    distance::Allowance,
    findings::Findings,
    normal::RECOVERY,
    spans::{DEADLINE, MS, NEVER, SECOND, Span, Time, time},
};

/// The most stories that are tried for one version, before the object is reported as untraced.
const MAX_STORIES: usize = 100_000;
/// The most poses that are followed for an attached object, before its pose is taken to be unknown.
const MAX_POSES: usize = 1000;

/// `changes` are by writer, and then in the order written. The gaps in their versions are closed.
///
/// `others` has the track of each avatar that is ever given control of the object, and of its parents.
pub(super) fn trace(
    id: ObjectId,
    changes: &mut [Submission],
    (quits, others): (&Quits, &Truth),
    stored: &Stored,
    terms: &Terms,
    findings: &mut Findings,
) -> Track {
    let skips = Skips::find(changes, stored.get(id).map(|record| record.version), terms.run);
    skips.apply(changes);
    let record = stored.get(id).map(|it| Record { version: skips.close(it.version), ..it });
    let mut track = Track::new(id, skips);
    track.events = Events::among(changes);
    if track.skips.is_in_doubt {
        findings.untraced_objects += 1;
        track.untraced_from = 1;
    }
    if changes.iter().any(Submission::has_control) {
        track.tenures.push(Vec::new());
    }
    let is_legal = |change| flaws(id, change, terms).next().is_none();
    let open =
        bounded(changes).filter(|(change, _)| change.is_open() && is_legal(change)).collect();
    let mut chain = Chain {
        track,
        guesses: vec![Guess::default()],
        allowances: Vec::new(),
        open,
        is_attached: changes.iter().any(|it| it.more().hanging.named().is_some()),
        quits,
        others,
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
        None => chain.end_absent(stored),
    }
    chain.track.seal(&chain.allowances);
    chain.track.replaced = replacement_times(&chain.track, changes);
    chain.track.parents = parents(&chain.track, changes);
    chain.track
}

/// For each version, when a writer first heard of a later one.
fn replacement_times(track: &Track, changes: &[Submission]) -> Vec<Time> {
    let mut times = vec![NEVER; track.states.len()];
    for change in changes {
        let before = change.version().and_then(|version| version.checked_sub(1));
        if let Some(time) = before.and_then(|version| times.get_mut(version as usize)) {
            *time = change.answered;
        }
    }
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
    open: Vec<(&'a Submission, [u64; 2])>,
    /// Whether any change names a parent.
    is_attached: bool,
    quits: &'a Quits,
    others: &'a Truth,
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
        if change.more().hanging.parent.is_some() {
            self.accept_attachment(change);
        } else {
            let settings = &mut self.track.settings;
            self.guesses.iter_mut().for_each(|guess| guess.apply(change, version + 1, settings));
        }
        self.push(true);
        match change.verb {
            Verb::Login => {
                self.track.logins.push(change.scheduled);
                self.track.answered_logins.push((version + 1, change.answered));
            }
            Verb::Delete => _ = self.track.deletions.insert(version + 1),
            Verb::Create | Verb::Update | Verb::Emit => {}
        }
    }

    fn accept_attachment(&mut self, change: &Submission) {
        let mut before = std::mem::take(&mut self.guesses);
        self.guesses = before.iter().flat_map(|guess| self.after(guess, change)).collect();
        if self.guesses.is_empty() {
            if self.is_traced() {
                let what =
                    format!("{change} was accepted, though a parent that it needs didn't exist");
                self.broke(Promise::WrongState, change.answered, what);
            }
            let version = self.version() + 1;
            before.iter_mut().for_each(|it| it.apply(change, version, &mut self.track.settings));
            self.guesses = before.into_iter().map(Guess::blurred).collect();
        }
    }

    /// All that `guess` may be once `change` has made the next version.
    fn after(&mut self, guess: &Guess, change: &Submission) -> Vec<Guess> {
        let mut changed = guess.clone();
        changed.apply(change, self.version() + 1, &mut self.track.settings);
        if change.more().hanging.parent.is_none() {
            return vec![changed];
        }
        changed.placed(&guess.state(), change, (self.others, &self.terms.run.world.land))
    }

    /// Accounts for versions that no writer was told of, though a later one was known `at`.
    fn fill_until(&mut self, version: u64, at: Time) {
        while self.version() < version {
            if !self.guess_next() && self.is_traced() {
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
        for guess in &guesses {
            next.extend(guess.orphaned((self.others, &self.terms.run.world.land)));
            next.extend(self.earliest_expiry(guess).map(|earliest| guess.expired(earliest)));
            next.extend(self.earliest_release(guess).map(|it| guess.released(version + 1, it)));
            for at in 0..self.open.len() {
                let (change, [before, after]) = self.open[at];
                if (before..after.saturating_sub(1)).contains(&version)
                    && guess.allows(change, version)
                {
                    next.extend(self.after(guess, change));
                }
            }
        }
        let is_found = !next.is_empty();
        self.guesses = if is_found { next } else { guesses };
        is_found
    }

    /// When an avatar may first be removed for want of its client, if it ever may.
    fn earliest_expiry(&self, guess: &Guess) -> Option<Time> {
        let run = self.terms.run;
        // Servers count from when they last heard of the client, which a fault may put earlier.
        let slack = if run.faults.is_empty() { SECOND } else { SECOND + RECOVERY };
        let grace = Time::from(run.world.avatar_grace_ms) * MS;
        let abandoned = self.quits.get(&guess.player?).map(|quit| quit + grace - slack);
        let cut_off = self.terms.normal.cut_off_from(self.track.id, guess.scheduled);
        abandoned.into_iter().chain(cut_off).min()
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
        if !self.track.tenures.is_empty() {
            self.track.tenures.push(self.guesses.iter().map(Guess::tenure).collect());
        }
        let allowance = self.allowance();
        if allowance != Allowance::default() {
            self.allowances.push((self.track.states.len(), allowance));
        }
        let version = self.version() + 1;
        for loss in self.guesses.iter().filter_map(|guess| guess.loss(version, is_answered)) {
            if !self
                .track
                .losses
                .iter()
                .rev()
                .take_while(|it| it.version == version)
                .any(|it| *it == loss)
            {
                self.track.losses.push(loss);
            }
        }
        if let ([only], true) = (&self.guesses[..], is_answered && self.is_traced())
            && let state = only.state()
            && !state.vague.is_any()
        {
            return self.track.states.push(state);
        }
        self.drop_repeated_guesses();
        // Each attachment that leaves an object where it is multiplies the poses that it may have.
        if self.is_attached && self.guesses.len() > MAX_POSES {
            self.guesses = self.guesses.drain(..).map(Guess::blurred).collect();
            self.drop_repeated_guesses();
        }
        let states: Vec<State> = self.guesses.iter().map(Guess::state).collect();
        let outline = |state: &State| {
            (state.presence, state.place, state.size_mm, state.layer, state.settings, state.parent)
        };
        let is_agreed =
            states.iter().all(|it| outline(it) == outline(&states[0]) && !it.vague.is_any());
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
        let sights = self.guesses.iter().map(Guess::sight).filter(State::is_present).collect();
        self.track.alternatives.insert(self.version(), sights);
    }

    fn drop_repeated_guesses(&mut self) {
        let mut seen = HashSet::default();
        self.guesses.retain(|guess| seen.insert(guess.clone()));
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
        let fits = |state: State| state.is_present() && state.fits(fingerprint);
        self.guesses.retain(|guess| fits(guess.state()));
        let Some(state) = self.guesses.iter().map(Guess::state).min_by_key(|it| it.from) else {
            return self.broke(
                Promise::Lost,
                NEVER,
                format!("{stored}, but not as accepted ({})", self.last()),
            );
        };
        // If any part of a state is vague, several guesses may fit what is stored.
        let lies_elsewhere = |guess: &Guess| {
            let State { place, vague, .. } = guess.state();
            let land = &self.terms.run.world.land;
            guess.parent().is_none() && !vague.place && land.region_at(place) != region
        };
        if is_owned && self.guesses.iter().all(lies_elsewhere) {
            self.broke(
                Promise::TwoOwners,
                NEVER,
                format!("{stored}, which lies in another ({state})"),
            );
        }
        if let Some(alternatives) = self.track.alternatives.get_mut(&version) {
            let sights = self.guesses.iter().map(Guess::sight);
            *alternatives = match state.vague.is_any() {
                true => sights.collect(),
                false => sights.min_by_key(|it| it.from).into_iter().collect(),
            };
        }
        // An unanswered change that was stored is owed on time, unless a fault may have held it up.
        let excused = self.terms.normal.excused(&[&self.track]);
        if self.guesses.iter().all(|guess| guess.scheduled == self.last().from && !guess.is_release)
            && !state.vague.is_any()
            && !excused.touches(state.from..self.allowance().owed_from(state.from) + DEADLINE)
        {
            self.track.states[version as usize] = state;
        }
        let expiry = self.guesses.iter().filter_map(|guess| self.expiry_after_reading(guess)).min();
        self.track
            .states
            .extend(expiry.map(|at| State::bare(at.max(self.last().from), Presence::Doubtful)));
        // Control may yet end before the witnesses stop reading.
        let release = |it: &Guess| Some(it.released(version + 1, self.earliest_release(it)?));
        let released: Vec<_> = self.guesses.iter().filter_map(release).collect();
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
        let is_abandoned = self.quits.contains_key(&guess.player?);
        self.earliest_expiry(guess).filter(|at| is_abandoned && *at < time(self.terms.run.end))
    }

    fn end_absent(&mut self, stored: &Stored) {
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
        let is_gone = |guess: &Guess| !guess.state().is_present();
        let mut may_be_gone = self.guesses.iter().any(is_gone);
        while self.guess_next() {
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
