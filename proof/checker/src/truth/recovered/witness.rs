//! One witness's frames, in a run with a forced recovery.
//!
//! No chain says what each version was. So a frame is wrong only if it is so for every place and
//! size that the writers can have given the versions in question.

use std::collections::BTreeMap;

use meridian_world::{Object, ObjectId, Place};

use crate::{
    HistoryError, Promise,
    findings::Findings,
    history::Log,
    line::{Line, Problem},
    rule::{Rule, distance_squared},
    spans::Time,
    truth::{
        ledger::{Submission, Verb},
        rights::Asked,
    },
    witness::groups::{Held, HeldGroups},
};

/// The version and fingerprint of each object in a set.
pub(super) type Set = BTreeMap<ObjectId, (u64, u32)>;

/// All that was written, and all that was left at the end.
pub(super) struct Writes<'a> {
    pub changes: BTreeMap<ObjectId, Vec<Submission>>,
    pub first_forced_at: Time,
    pub forced_at: Time,
    pub stored: &'a BTreeMap<ObjectId, Object>,
    pub rule: Rule,
}

impl Writes<'_> {
    /// The changes to `id` that took effect, or may have. One from before the recovery may have
    /// been shown, then lost, and then refused when it was resent.
    fn of(&self, id: ObjectId) -> impl Iterator<Item = &Submission> {
        let changes = self.changes.get(&id).into_iter().flatten();
        changes.filter(|it| it.is_open() || it.version().is_some() || it.scheduled < self.forced_at)
    }

    /// The change that made `version`, if its writer heard so and it named a place.
    fn placement(&self, id: ObjectId, version: u64) -> Option<&Submission> {
        self.of(id).find(|it| it.version() == Some(version) && it.place.is_some())
    }

    /// Where `version` may be.
    fn places(&self, id: ObjectId, version: u64) -> Vec<Place> {
        match self.placement(id, version) {
            Some(change) => Vec::from_iter(change.place),
            None => self.of(id).filter_map(|it| it.place).collect(),
        }
    }

    /// Whether any change to `id` names a parent, so that its places alone don't say where it is.
    fn is_attached(&self, id: ObjectId) -> bool {
        self.of(id).any(|it| it.more().hanging.named().is_some())
    }

    fn may_be_visible(&self, id: ObjectId, version: u64, eyes: &[Place]) -> bool {
        let size_mm = self.of(id).filter_map(|it| it.size_mm).max().unwrap_or(0);
        self.places(id, version).into_iter().any(|place| {
            eyes.iter().any(|&eye| self.rule.is_visible(size_mm, distance_squared(eye, place)))
        })
    }

    /// Whether what `change` set had surely been set anew by `version`, after the last recovery.
    fn is_replaced(
        &self,
        id: ObjectId,
        change: &Submission,
        version: u64,
        sets: fn(&Asked) -> bool,
    ) -> bool {
        let Some(own) = change.version() else { return false };
        self.of(id).any(|next| {
            next.scheduled >= self.forced_at
                && next.version().is_some_and(|it| own < it && it <= version)
                && next.rights.as_deref().is_some_and(sets)
        })
    }

    /// The coarsest rule that `avatar` may have had at `version`, in a frame that was read at `at`.
    fn coarsest_rule(&self, avatar: ObjectId, version: u64, at: Time) -> Rule {
        let asked = self.of(avatar).filter(|it| it.scheduled <= at);
        let rules = asked.filter_map(|it| {
            let rule = it.rights.as_ref()?.rule()?;
            (!self.is_replaced(avatar, it, version, Asked::sets_threshold)).then_some(rule)
        });
        rules.fold(self.rule, |most, next| if most.is_finer_than(&next) { next } else { most })
    }

    fn may_leave(
        &self,
        (id, held): (ObjectId, u64),
        (eyes, rule): (&[Place], Rule),
        at: Time,
    ) -> bool {
        // A version from before the recovery may have been lost, and any earlier one restored.
        let is_safe = self.placement(id, held).is_some_and(|it| it.scheduled >= self.forced_at);
        let is_later = |it: &Submission| it.is_open() || it.version() > Some(held);
        // What one recovery has lost, a later one may restore from another copy. Its version then leaps.
        let is_restored = self.stored.get(&id).is_some_and(|it| it.version.0 >> 32 > held >> 32);
        let is_lost = !is_safe
            && (is_restored && (self.first_forced_at..self.forced_at).contains(&at)
                || !self.stored.contains_key(&id)
                || self.of(id).any(|it| it.verb == Verb::Create && is_later(it)));
        let size_mm = self.of(id).filter_map(|it| it.size_mm).min().unwrap_or(0);
        let is_hidden =
            |place| eyes.iter().any(|&eye| !rule.is_visible(size_mm, distance_squared(eye, place)));
        let is_cause = |it: &Submission| {
            let counts = !is_safe || is_later(it) || it.version() == Some(held);
            let may_expire = it.verb == Verb::Login;
            let may_be_private = it.rights.as_ref().is_some_and(|it| it.is_private())
                && !self.is_replaced(id, it, held, Asked::sets_layer);
            may_expire
                || may_be_private
                || counts && (it.verb == Verb::Delete || it.place.is_some_and(is_hidden))
        };
        is_lost || self.of(id).filter(|it| it.scheduled <= at).any(is_cause)
    }
}

enum Event {
    Enter(u64, u32),
    Update(u64, u32),
    Leave,
}

pub(super) struct Witness<'a> {
    avatar: ObjectId,
    avatar_version: u64,
    has_stopped: bool,
    set: Set,
    newest: BTreeMap<ObjectId, u64>,
    /// Those of the frame that is being read.
    events: Vec<(ObjectId, Event)>,
    /// The parent that each of those gives its object, or `None` for a leave.
    hanging: Vec<(ObjectId, Option<Held>)>,
    groups: HeldGroups,
    writes: &'a Writes<'a>,
    findings: &'a mut Findings,
}

impl<'a> Witness<'a> {
    /// Returns its avatar and what it holds at the end, unless it stopped before then.
    pub fn read(
        log: &Log,
        writes: &'a Writes<'a>,
        findings: &'a mut Findings,
    ) -> Result<Option<(ObjectId, Set)>, HistoryError> {
        let mut witness = Self {
            avatar: ObjectId::default(),
            avatar_version: 0,
            has_stopped: false,
            set: Set::new(),
            newest: BTreeMap::new(),
            events: Vec::new(),
            hanging: Vec::new(),
            groups: HeldGroups::default(),
            writes,
            findings,
        };
        log.read(|word, line| witness.take_line(word, line))?;
        Ok((!witness.has_stopped).then_some((witness.avatar, witness.set)))
    }

    fn take_line(&mut self, word: &[u8], line: &mut Line) -> Result<(), Problem> {
        match word {
            b"watch" => self.avatar = line.time().and_then(|_| line.number().map(ObjectId))?,
            b"stop" => self.has_stopped = true,
            b"+" | b"=" => {
                let event = if word == b"+" { Event::Enter } else { Event::Update };
                let id = ObjectId(line.number()?);
                self.events.push((id, event(line.number()?, line.number()?)));
                self.hanging
                    .push((id, Some(Held { parent: line.state_words()?.1, ..Held::default() })));
            }
            b"-" => {
                let id = ObjectId(line.number()?);
                self.events.push((id, Event::Leave));
                self.hanging.push((id, None));
            }
            b"frame" => self.take_frame(line.time()?, line.number()?),
            b"malformed" => self.broke(Promise::Stream, line.time()?, "a malformed frame".into()),
            _ => {}
        }
        Ok(())
    }

    fn take_frame(&mut self, at: Time, avatar_version: u64) {
        let named = std::mem::replace(&mut self.avatar_version, avatar_version);
        if avatar_version < named {
            let what = format!("a frame from version {avatar_version} after one from {named}");
            self.broke(Promise::Order, at, what);
        }
        let eyes = self.writes.places(self.avatar, avatar_version);
        let rule = self.writes.coarsest_rule(self.avatar, avatar_version, at);
        // What a subscriber sees doesn't go by the rule. Its last set is still checked.
        let has_area = |it: &Submission| it.rights.as_ref().is_some_and(|it| it.has_area());
        let is_by_rule = !self.writes.of(self.avatar).any(has_area);
        for id in self.groups.take_frame(at, std::mem::take(&mut self.hanging)) {
            self.broke(Promise::Stream, at, format!("a frame that parts {id} from its group"));
        }
        for (id, event) in std::mem::take(&mut self.events) {
            let is_placed =
                is_by_rule && !self.writes.is_attached(id) && !self.writes.is_attached(self.avatar);
            let held = self.set.remove(&id).map(|(version, _)| version);
            if held.is_some() == matches!(event, Event::Enter(..)) {
                self.broke(Promise::Stream, at, format!("an event for {id} out of turn"));
            }
            let (Event::Enter(version, state) | Event::Update(version, state)) = event else {
                if let Some(held) = held
                    .filter(|&it| is_placed && !self.writes.may_leave((id, it), (&eyes, rule), at))
                {
                    let what = format!("a leave of {id} at version {held}, for no cause");
                    self.broke(Promise::Flicker, at, what);
                }
                continue;
            };
            self.set.insert(id, (version, state));
            self.findings.doubtful_sightings.insert((id, version, state));
            let newest = self.newest.insert(id, version).unwrap_or(0);
            if version < newest || matches!(event, Event::Update(..)) && held == Some(version) {
                self.broke(Promise::Order, at, format!("{id} at version {version} after {newest}"));
            }
            if is_placed
                && !self.groups.has_children(id)
                && !self.writes.may_be_visible(id, version, &eyes)
            {
                let what = format!("{id} at version {version}, which it can't see");
                self.broke(Promise::WrongState, at, what);
            }
        }
    }

    fn broke(&mut self, promise: Promise, at: Time, what: String) {
        self.findings.broke(promise, at, || format!("viewer {} got {what}", self.avatar));
    }
}
