//! What was true when, worked out from the writers' logs and the stored world alone.

mod answers;
mod chain;
mod events;
mod guess;
mod ledger;
mod properties;
mod recovered;
mod rights;
mod skips;
mod stored;
mod track;

use meridian_world::{HashMap, ObjectId};
use rayon::prelude::*;

use self::{
    ledger::{Ledger, Quits, Submission},
    stored::Stored,
};
use crate::{
    History, HistoryError, Promise, Terms,
    findings::Findings,
    spans::{NEVER, time},
};
pub(crate) use events::Emitted;
pub use recovered::check_recovered;
pub(crate) use rights::Settings;
pub(crate) use track::{End, Presence, Start, State, Track};

/// Submissions take more memory than the tracks made of them. So long logs are read several
/// times, each time for a share of the ids.
const LOG_BYTES_PER_PASS: u64 = 3 << 30;

/// Every object's accepted versions.
#[derive(Default)]
pub(crate) struct Truth {
    pub tracks: Vec<Track>,
    by_id: HashMap<ObjectId, usize>,
}

impl Truth {
    /// Also checks every answer, and the stored world.
    pub fn establish(history: &History, terms: &Terms) -> Result<(Self, Findings), HistoryError> {
        let mut findings = Findings::default();
        let stored = Stored::read(history, &mut findings)?;
        let logs = history.logs_of("changes");
        let passes = logs.iter().map(|log| log.len_bytes()).sum::<u64>() / LOG_BYTES_PER_PASS + 1;
        let (mut truth, mut controlled) = (Self::default(), Vec::new());
        let (mut quits, mut turned_away) = Default::default();
        for pass in 0..passes {
            let mut ledger = Ledger::read(&logs, |id| id.0 % passes == pass)?;
            (quits, turned_away) = (ledger.quits, ledger.turned_away);
            // Control ends with its holder's avatar, so these must wait until all avatars are traced.
            let has_control = |(_, all): &mut (_, Vec<_>)| all.iter().any(Submission::has_control);
            controlled.extend(ledger.objects.extract_if(.., has_control));
            findings = findings.merged(truth.trace(ledger.objects, &quits, &stored, terms));
        }
        findings = findings.merged(truth.trace(controlled, &quits, &stored, terms));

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

    /// Adds the tracks of `objects`, and checks their answers.
    fn trace(
        &mut self,
        objects: Vec<(ObjectId, Vec<Submission>)>,
        quits: &Quits,
        stored: &Stored,
        terms: &Terms,
    ) -> Findings {
        let trace_one = |(mut tracks, mut found): (Vec<_>, Findings),
                         (id, mut changes): (_, Vec<_>)| {
            let track = chain::trace(id, &mut changes, (quits, self), stored, terms, &mut found);
            answers::check(&track, &changes, quits, terms, &mut found);
            tracks.push(track);
            (tracks, found)
        };
        let traced: Vec<_> =
            objects.into_par_iter().with_min_len(256).fold(Default::default, trace_one).collect();
        let mut findings = Findings::default();
        for (tracks, found) in traced {
            self.by_id.extend(tracks.iter().map(|track| track.id).zip(self.tracks.len()..));
            self.tracks.extend(tracks);
            findings = findings.merged(found);
        }
        findings
    }

    pub fn track(&self, id: ObjectId) -> Option<&Track> {
        self.by_id.get(&id).map(|&index| &self.tracks[index])
    }
}
