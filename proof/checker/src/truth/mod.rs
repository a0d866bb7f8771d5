//! What was true when, worked out from the writers' logs and the stored world alone.

mod answers;
mod chain;
mod column;
mod contact;
mod events;
mod eyesight;
mod falls;
mod groups;
mod guess;
mod instant;
mod ledger;
mod numbering;
mod oracle;
mod passes;
mod pins;
mod players;
mod properties;
mod recovered;
mod refusals;
mod reports;
mod rights;
mod rollbacks;
mod rules;
mod rulings;
mod skips;
mod stored;
mod survival;
mod track;
mod values;

use std::{collections::BTreeSet, sync::Arc};

use meridian_world::{HashMap, HashSet, Land, ObjectId};
use rayon::prelude::*;

use self::{
    chain::Evidence,
    eyesight::Eyesight,
    ledger::{Reading, Sessions, Submission, TurnedAway, Verb},
    passes::{Overview, Passes},
    reports::Reports,
    rulings::{Certainty, Rulings},
    stored::Stored,
    values::Values,
};
pub use self::{contact::Contact, players::Player, recovered::check_recovered};
pub(crate) use self::{
    events::Emitted,
    groups::{MAX_DEPTH, Pairing, Placement, Placements, Stance, compose},
    instant::Instant,
    rights::{Settings, Ties},
    track::{Bounds, End, Parts, Presence, Start, State, TELEPORT_MM, Track},
};
use crate::{
    History, HistoryError, Promise, Terms,
    findings::Findings,
    spans::{NEVER, SECOND, Time, time},
};

/// A crowd's ids are in a row, so larger jobs would leave all of it to a few cores.
const OBJECTS_A_JOB: usize = 512;

/// A session whose avatar a forced recovery has lost is closed after 10 s, in which it may log in again.
const LOGIN_PATIENCE: Time = 11 * SECOND;

/// One object's submissions.
type Changes = (ObjectId, Vec<Submission>);

/// Every object's accepted versions.
pub(crate) struct Truth {
    pub tracks: Vec<Track>,
    pub land: Land,
    pub clock_error: Time,
    /// The tracks are those of the first check after a forced recovery, and have no events.
    pub is_recovered: bool,
    by_id: HashMap<ObjectId, usize>,
    /// For each object that is ever named as a parent, those that name it, and how many do in all.
    children: HashMap<ObjectId, Vec<ObjectId>>,
    attached: usize,
    /// By avatar.
    players: HashMap<ObjectId, Arc<Player>>,
    /// The objects for which any change sets a rule.
    ruled: HashSet<ObjectId>,
    /// For each avatar that any change pins, all the layers that those name.
    pinned: HashMap<ObjectId, BTreeSet<u32>>,
    rulings: Rulings,
    caps_speed: bool,
}

impl Truth {
    fn new(terms: &Terms) -> Self {
        Self {
            tracks: Vec::new(),
            land: terms.run.world.land,
            clock_error: terms.run.clock_error_us as Time,
            is_recovered: false,
            by_id: HashMap::default(),
            children: HashMap::default(),
            attached: 0,
            players: HashMap::default(),
            ruled: HashSet::default(),
            pinned: HashMap::default(),
            rulings: Rulings::default(),
            caps_speed: terms.run.caps.speed,
        }
    }

    /// Also checks every answer, and the stored world.
    pub fn establish(history: &History, terms: &Terms) -> Result<(Self, Findings), HistoryError> {
        let mut findings = Findings::default();
        let stored = &Stored::read(history, &mut findings)?;
        let mut of_reports = Findings::default();
        let reports = &Reports::read(history, &mut of_reports)?;
        // After a recovery a version may have two contents, as long as nobody is told of the second.
        if terms.forced.is_none() {
            findings = findings.merged(of_reports);
        }
        let (passes, Overview { mut sessions, parents, id_count }) =
            Passes::plan(history.logs_of("changes"), terms.passes)?;
        let (mut truth, mut dependants) = (Self::new(terms), Vec::new());
        truth.tracks.reserve_exact(id_count);
        truth.by_id.reserve(id_count);
        truth.players = std::mem::take(&mut sessions.players);
        let evidence = Evidence { sessions: &sessions, stored, reports, terms };
        for objects in passes {
            let objects = objects?;
            truth.note_rules(&objects, &sessions, terms);
            // Objects that depend on others are judged once all are traced.
            let (later, mut now): (Vec<_>, Vec<_>) =
                objects.into_par_iter().partition(|(id, changes)| {
                    let is_parent = parents.contains(id);
                    changes.iter().any(|it| it.depends_on_others(*id, is_parent))
                });
            dependants.extend(later);
            let first = truth.tracks.len();
            findings = findings.merged(truth.trace(&mut now, &evidence));
            findings = findings.merged(truth.judge(now, &evidence));
            if terms.passes > 1 {
                truth.tracks[first..].par_iter_mut().for_each(Track::pack);
            }
        }
        findings = findings.merged(truth.trace_dependants(&mut dependants, &evidence));
        findings = findings.merged(truth.judge(dependants, &evidence));

        for id in stored.ids().filter(|id| truth.track(*id).is_none()) {
            findings
                .broke(Promise::Replayed, NEVER, || format!("{id} is stored, but nobody made it"));
        }
        truth.check_sessions(&sessions, terms, &mut findings);
        Ok((truth, findings))
    }

    fn trace_dependants(&mut self, objects: &mut [Changes], evidence: &Evidence) -> Findings {
        objects.iter().for_each(|(id, changes)| self.note_parents(*id, changes));
        for (id, changes) in &*objects {
            for layer in changes.iter().filter_map(|it| it.asked().pin()) {
                self.pinned.entry(*id).or_default().insert(layer);
            }
        }
        // Control ends with its holder's avatar, so avatars are traced first.
        let is_avatar = |(id, all): &Changes| {
            all.iter().any(|it| {
                (it.verb == Verb::Login
                    || it.asked().pin().is_some() && self.players.contains_key(id))
                    && !matches!(it.answer, ledger::Answer::Refused(_))
            })
        };
        objects.sort_by_cached_key(|it| !is_avatar(it));
        let (avatars, others) = objects.split_at_mut(objects.partition_point(is_avatar));
        let findings = self.trace(avatars, evidence).merged(self.trace(others, evidence));
        groups::date_orphans(self);
        findings.merged(groups::place_groups(self, evidence.stored, evidence.terms))
    }

    fn note_rules(&mut self, objects: &[Changes], sessions: &Sessions, terms: &Terms) {
        let sets_rules =
            |it: &Submission| it.rights.as_ref().is_some_and(|it| it.rules.is_for_services());
        let ruled = objects.par_iter().filter(|(_, all)| all.iter().any(sets_rules));
        self.ruled.extend(ruled.map(|(id, _)| *id).collect::<Vec<_>>());
        self.rulings.clone_from(&sessions.rulings);
        self.rulings.forced.clone_from(&terms.forced);
    }

    fn has_rules(&self, id: ObjectId) -> bool {
        self.ruled.contains(&id)
    }

    fn note_parents(&mut self, id: ObjectId, changes: &[Submission]) {
        let parents =
            BTreeSet::from_iter(changes.iter().filter_map(|it| it.more().hanging.named()));
        self.attached += usize::from(!parents.is_empty());
        parents.into_iter().for_each(|it| self.children.entry(it).or_default().push(id));
    }

    fn add(&mut self, track: Track) {
        self.by_id.insert(track.id, self.tracks.len());
        self.tracks.push(track);
    }

    /// Adds the tracks of `objects`.
    fn trace(&mut self, objects: &mut [Changes], evidence: &Evidence) -> Findings {
        let trace_one = |(mut tracks, mut found): (Vec<_>, Findings),
                         (id, changes): &mut Changes| {
            tracks.push(chain::trace(*id, changes, self, evidence, &mut found));
            (tracks, found)
        };
        let traced: Vec<_> =
            objects.par_iter_mut().with_min_len(16).fold(Default::default, trace_one).collect();
        let (tracks, found): (Vec<_>, Vec<_>) = traced.into_iter().unzip();
        let ids = tracks.iter().flatten().map(|track| track.id);
        self.by_id.extend(ids.zip(self.tracks.len()..));
        self.tracks.extend(tracks.into_iter().flatten());
        found.into_par_iter().reduce(Findings::default, Findings::merged)
    }

    /// Checks the answers that `objects` got, and those of their versions that depend on others.
    fn judge(&self, objects: Vec<Changes>, evidence: &Evidence) -> Findings {
        let judge_one = |mut findings, (id, changes): Changes| {
            let track = self.track(id).expect("it has been traced");
            groups::check_steps(self, track, &mut findings);
            groups::check_parking(self, track, &mut findings);
            let told = evidence.sessions.tellings.get(&id).map_or(&[][..], Vec::as_slice);
            Values { changes: &changes, track, terms: evidence.terms }.check(told, &mut findings);
            answers::check(track, &changes, self, evidence, &mut findings);
            findings
        };
        let parts = objects
            .into_par_iter()
            .with_min_len(16)
            .with_max_len(OBJECTS_A_JOB)
            .fold(Findings::default, judge_one);
        parts.reduce(Findings::default, Findings::merged)
    }

    fn check_sessions(&self, sessions: &Sessions, terms: &Terms, findings: &mut Findings) {
        for &TurnedAway { at, avatar, ref why } in &sessions.turned_away {
            let track = avatar.and_then(|id| self.track(id));
            let excused = terms.normal.excused(track.as_slice());
            terms.note_miss(at..at, track.as_slice(), findings);
            let mut losses = track.iter().flat_map(|it| &it.lost_at);
            // Each connection has its own time for a login, and a later fault may have begun a new one.
            let began = at - LOGIN_PATIENCE;
            let is_lost =
                losses.any(|&lost| lost <= at && (began < lost || excused.touches(began..at)));
            if at >= time(terms.run.timed_from) && !excused.touches(at..at + 1) && !is_lost {
                let who = avatar.map_or("a writer".to_owned(), |id| format!("avatar {id}"));
                findings.broke(Promise::Refused, at, || format!("{who} was turned away: {why}"));
            }
        }
        for (player, span) in &sessions.banned {
            if !self.rulings.is_banned(player, span.clone(), terms, Certainty::Perhaps) {
                findings.false_refusals += 1;
                findings.broke(Promise::Refused, span.end, || {
                    format!("player {} was closed as banned, though it was not", player.avatar)
                });
            }
        }
        for &Reading { ref player, ref under_way, id, version } in &sessions.readings {
            let sight = Eyesight::new(self, terms, player, id, under_way.clone());
            let is_sold = self.track(id).is_some_and(|track| {
                let states = track.possible(version);
                !states.is_empty()
                    && !states.iter().any(|it| player.owns_with(id, track.ties(it.ties)))
            });
            if (is_sold || !player.has_id(id)) && !sight.may_know_of(id, version) {
                findings.broke(Promise::Revealed, under_way.end, || {
                    format!(
                        "player {} read version {version} of {id}, which is hidden",
                        player.avatar
                    )
                });
            }
        }
    }

    /// Whether any player's token names this avatar.
    pub fn is_player(&self, avatar: ObjectId) -> bool {
        self.players.contains_key(&avatar)
    }

    /// Whether any change names a parent.
    pub fn has_groups(&self) -> bool {
        self.attached > 0
    }

    /// Whether any names this one.
    pub fn is_parent(&self, id: ObjectId) -> bool {
        self.children.contains_key(&id)
    }

    /// The objects for which any change names this parent.
    fn children_ever(&self, id: ObjectId) -> &[ObjectId] {
        self.children.get(&id).map_or(&[], Vec::as_slice)
    }

    pub fn track(&self, id: ObjectId) -> Option<&Track> {
        self.by_id.get(&id).map(|&index| &self.tracks[index])
    }
}
