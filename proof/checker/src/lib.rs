//! Holds what clients sent and saw to Meridian's promises.
//!
//! Clients write a [`History`] through a [`Recorder`]; proof/checker/FORMAT.md gives the format. Then
//! [`check`] works out from the writers' logs what was true when (`truth`), and holds each
//! witness to that by brute force (`witness`). It knows nothing of how servers find what is
//! visible, and has its own copy of the rule.

mod choices;
mod composition;
mod digits;
mod distance;
mod findings;
mod fingerprint;
mod history;
mod journal;
mod line;
mod misses;
mod normal;
mod overload;
mod recorder;
mod report;
mod rule;
mod run;
mod spans;
mod timeline;
mod troubles;
mod truth;
mod witness;

use std::num::NonZeroUsize;

use rayon::prelude::*;

use crate::{
    findings::Findings,
    normal::Normal,
    overload::Overloads,
    rule::Rule,
    spans::Span,
    truth::{Track, Truth},
};
pub use crate::{
    history::{History, HistoryError},
    journal::JournalRecord,
    misses::{Miss, MissedChange, MissedShare},
    overload::OverloadReport,
    recorder::{ChangeLog, Recorder, SightLog, StateLog},
    report::{Percentiles, Promise, Report},
    run::{Caps, Excuse, Fault, Run, Scope, Vacancy},
    timeline::{Timeline, Timelines},
    truth::{Contact, Player, check_recovered},
};

/// One pass takes so much of the writers' logs for each core. That needs about three times the memory.
const LOG_BYTES_A_CORE: u64 = 128 << 20;
/// So many witnesses for each core are checked, before the tracks that they unpacked are packed again.
const WITNESSES_A_CORE: usize = 6;

/// Checks every change, every witness and the stored world, on all cores.
pub fn check(history: &History) -> Result<Report, HistoryError> {
    let bytes: u64 = history.logs_of("changes").iter().map(|log| log.len_bytes()).sum();
    let more = (bytes / LOG_BYTES_A_CORE) as usize / rayon::current_num_threads();
    check_in_passes(history, NonZeroUsize::MIN.saturating_add(more))
}

/// The same with a given number of passes. More of them take less memory, and find the same.
pub fn check_in_passes(history: &History, passes: NonZeroUsize) -> Result<Report, HistoryError> {
    check_by(history, &Terms { passes: passes.get(), ..Terms::new(&history.run) })
}

fn check_by(history: &History, terms: &Terms) -> Result<Report, HistoryError> {
    let (truth, of_writers) = Truth::establish(history, terms)?;
    check_witnesses(history, truth, terms, of_writers)
}

fn check_witnesses(
    history: &History,
    mut truth: Truth,
    terms: &Terms,
    mut findings: Findings,
) -> Result<Report, HistoryError> {
    let bounds = Vec::from_iter(truth.tracks.iter().map(|it| (it.id, it.in_world().bounds())));
    let at_once = match terms.passes {
        1 => usize::MAX,
        _ => WITNESSES_A_CORE * rayon::current_num_threads(),
    };
    for (batch, logs) in history.logs_of("sights").chunks(at_once).enumerate() {
        if batch > 0 {
            truth.tracks.par_iter_mut().for_each(Track::pack);
        }
        let of_batch = (logs.par_iter().with_max_len(1))
            .map(|log| witness::check(log, &truth, &bounds, terms))
            .try_reduce(Findings::default, |left, right| Ok(left.merged(right)))?;
        findings = findings.merged(of_batch);
    }
    // One core would take as long to free millions of tracks as all took to make them.
    truth.tracks.into_par_iter().with_min_len(1024).for_each(drop);
    Ok(findings.into_report(terms.run))
}

/// What every check is judged by.
struct Terms<'a> {
    run: &'a Run,
    rule: Rule,
    normal: Normal<'a>,
    overloads: Overloads,
    /// From the first forced recovery to the last, if there was any.
    forced: Option<Span>,
    /// With more than one, tracks are packed while they are not in use.
    passes: usize,
}

impl<'a> Terms<'a> {
    fn new(run: &'a Run) -> Self {
        Self {
            run,
            rule: Rule::new(&run.world),
            normal: Normal::new(run),
            overloads: Overloads::new(run),
            forced: None,
            passes: 1,
        }
    }

    /// Notes a time in which a deadline was missed, excused or not, in case an overload caused it.
    fn note_miss(&self, miss: Span, tracks: &[&Track], findings: &mut Findings) {
        let recovery = self.overloads.recovery(&miss, tracks);
        if recovery > findings.overload.recovery && !self.normal.is_own_doing(&miss, tracks) {
            findings.overload.recovery = recovery;
        }
    }
}
