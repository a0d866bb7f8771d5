//! What was true when, worked out from the writers' logs and the stored world alone.

mod answers;
mod chain;
mod guess;
mod ledger;
mod recovered;
mod skips;
mod stored;
mod track;

use meridian_world::{HashMap, ObjectId};
use rayon::prelude::*;

use self::{ledger::Ledger, stored::Stored};
use crate::{
    History, HistoryError, Promise, Terms,
    findings::Findings,
    spans::{NEVER, time},
};
pub use recovered::check_recovered;
pub(crate) use track::{End, Presence, Start, State, Track};

/// Submissions take more memory than the tracks made of them. So long logs are read several
/// times, each time for a share of the ids.
const LOG_BYTES_PER_PASS: u64 = 3 << 30;

/// Every object's accepted versions.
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
        let mut tracks = Vec::new();
        let mut turned_away = Vec::new();
        for pass in 0..passes {
            let ledger = Ledger::read(&logs, |id| id.0 % passes == pass)?;
            turned_away = ledger.turned_away;
            let traced = (ledger.objects.into_par_iter().with_min_len(256))
                .fold(
                    <(Vec<_>, Findings)>::default,
                    |(mut tracks, mut found), (id, mut changes)| {
                        let track = chain::trace(
                            id,
                            &mut changes,
                            &ledger.quits,
                            &stored,
                            terms,
                            &mut found,
                        );
                        answers::check(&track, &changes, &ledger.quits, terms, &mut found);
                        tracks.push(track);
                        (tracks, found)
                    },
                )
                .collect::<Vec<_>>();
            for (more, found) in traced {
                tracks.extend(more);
                findings = findings.merged(found);
            }
        }
        let by_id = tracks.iter().enumerate().map(|(index, track)| (track.id, index)).collect();
        let truth = Self { tracks, by_id };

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

    pub fn track(&self, id: ObjectId) -> Option<&Track> {
        self.by_id.get(&id).map(|&index| &self.tracks[index])
    }
}
