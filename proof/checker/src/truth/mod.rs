//! What was true when, worked out from the writers' logs and the stored world alone.

mod answers;
mod chain;
mod events;
mod groups;
mod guess;
mod ledger;
mod properties;
mod recovered;
mod rights;
mod skips;
mod stored;
mod track;

use std::collections::BTreeSet;

use meridian_world::{HashMap, HashSet, ObjectId};
use rayon::prelude::*;

use self::{
    ledger::{Ledger, Quits, Submission},
    stored::Stored,
};
use crate::{
    History, HistoryError, Promise, Terms,
    findings::Findings,
    spans::{NEVER, Time, time},
};
pub(crate) use events::Emitted;
pub(crate) use groups::{MAX_DEPTH, Stance};
pub use recovered::check_recovered;
pub(crate) use rights::Settings;
pub(crate) use track::{End, Presence, Start, State, Track, Vague};

/// Submissions take more memory than the tracks made of them. So long logs are read several
/// times, each time for a share of the ids.
const LOG_BYTES_PER_PASS: u64 = 3 << 30;
/// What is still vague after so many rounds stays so.
const MAX_ROUNDS: usize = 12;

/// Every object's accepted versions.
#[derive(Default)]
pub(crate) struct Truth {
    pub tracks: Vec<Track>,
    by_id: HashMap<ObjectId, usize>,
    /// The objects that depend on others. Each has no track until its first round.
    untraced: HashSet<ObjectId>,
    /// For each object that is ever named as a parent, those that name it, and how many do in all.
    children: HashMap<ObjectId, Vec<ObjectId>>,
    attached: usize,
    clock_error: Time,
}

impl Truth {
    /// Also checks every answer, and the stored world.
    pub fn establish(history: &History, terms: &Terms) -> Result<(Self, Findings), HistoryError> {
        let mut findings = Findings::default();
        let stored = Stored::read(history, &mut findings)?;
        let logs = history.logs_of("changes");
        let passes = logs.iter().map(|log| log.len_bytes()).sum::<u64>() / LOG_BYTES_PER_PASS + 1;
        let clock_error = terms.run.clock_error_us as Time;
        let (mut truth, mut dependants) = (Self { clock_error, ..Self::default() }, Vec::new());
        let (mut quits, mut turned_away) = Default::default();
        for pass in 0..passes {
            let mut ledger = Ledger::read(&logs, |id| id.0 % passes == pass)?;
            (quits, turned_away) = (ledger.quits, ledger.turned_away);
            // Control ends with its holder's avatar, and an attachment with its parent. So these must
            // wait until the others are traced.
            let depends = |it: &Submission| it.has_control() || it.more().hanging.named().is_some();
            dependants.extend(ledger.objects.extract_if(.., |(_, all)| all.iter().any(depends)));
            findings = findings.merged(truth.trace(ledger.objects, (&quits, &stored, terms)));
        }
        findings = findings.merged(truth.trace_dependants(dependants, (&quits, &stored, terms)));

        for id in stored.ids().filter(|id| truth.track(*id).is_none()) {
            findings
                .broke(Promise::Replayed, NEVER, || format!("{id} is stored, but nobody made it"));
        }
        for ledger::TurnedAway { at, avatar, why } in turned_away {
            let track = avatar.and_then(|id| truth.track(id));
            let excused = terms.normal.excused(track.as_slice());
            terms.note_miss(at..at, track.as_slice(), &mut findings);
            if at >= time(terms.run.timed_from) && !excused.touches(at..at + 1) {
                let who = avatar.map_or("a writer".to_owned(), |id| format!("avatar {id}"));
                findings.broke(Promise::Refused, at, || format!("{who} was turned away: {why}"));
            }
        }
        Ok((truth, findings))
    }

    /// Traces objects that depend on others, and perhaps on each other, until no more is learnt.
    fn trace_dependants(
        &mut self,
        objects: Vec<(ObjectId, Vec<Submission>)>,
        (quits, stored, terms): (&Quits, &Stored, &Terms),
    ) -> Findings {
        self.untraced = objects.iter().map(|(id, _)| *id).collect();
        for (id, changes) in &objects {
            let parents =
                BTreeSet::from_iter(changes.iter().filter_map(|it| it.more().hanging.named()));
            self.attached += usize::from(!parents.is_empty());
            parents.into_iter().for_each(|it| self.children.entry(it).or_default().push(*id));
        }
        // How much is known only ever grows, and these numbers change when it does.
        let outline = |track: &Track| {
            let open = track.alternatives.values().flatten();
            let vague = open.clone().filter(|it| it.vague.is_any()).count();
            (track.states.len(), track.losses.len(), open.count(), vague)
        };
        let (first, mut last_outline) = (self.tracks.len(), Vec::new());
        for _ in 0..if self.has_groups() { MAX_ROUNDS } else { 0 } {
            self.trace(objects.clone(), (quits, stored, terms));
            let outline = Vec::from_iter(self.tracks[first..].iter().map(outline));
            if std::mem::replace(&mut last_outline, outline) == last_outline {
                break;
            }
        }
        let findings = self.trace(objects, (quits, stored, terms));
        findings.merged(self.place_groups(stored, terms))
    }

    /// Adds or replaces the tracks of `objects`, and checks their answers.
    fn trace(
        &mut self,
        objects: Vec<(ObjectId, Vec<Submission>)>,
        (quits, stored, terms): (&Quits, &Stored, &Terms),
    ) -> Findings {
        let trace_one = |(mut tracks, mut found): (Vec<_>, Findings),
                         (id, mut changes): (_, Vec<_>)| {
            let mut track =
                chain::trace(id, &mut changes, (quits, self), stored, terms, &mut found);
            track.round_trip = changes.iter().map(|it| it.round_trip).max().unwrap_or_default();
            track.inherited_excuses = self.excuses_above(&track, terms);
            answers::check(&track, &changes, (quits, self), terms, &mut found);
            tracks.push(track);
            (tracks, found)
        };
        let traced: Vec<_> =
            objects.into_par_iter().with_min_len(16).fold(Default::default, trace_one).collect();
        let mut findings = Findings::default();
        for (tracks, found) in traced {
            for track in tracks {
                match *self.by_id.entry(track.id).or_insert(self.tracks.len()) {
                    at if at < self.tracks.len() => self.tracks[at] = track,
                    _ => self.tracks.push(track),
                }
            }
            findings = findings.merged(found);
        }
        findings
    }

    /// Whether any change names a parent.
    pub fn has_groups(&self) -> bool {
        self.attached > 0
    }

    /// Whether any names this one.
    pub fn is_parent(&self, id: ObjectId) -> bool {
        self.children.contains_key(&id)
    }

    pub fn track(&self, id: ObjectId) -> Option<&Track> {
        self.by_id.get(&id).map(|&index| &self.tracks[index])
    }
}
