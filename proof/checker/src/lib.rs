//! Holds what clients sent and saw to Meridian's promises.
//!
//! Clients write a [`History`] through a [`Recorder`]; docs/testing/history.md gives the format. Then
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
    misses::{Miss, MissedChange, MissedShare},
    overload::OverloadReport,
    recorder::{ChangeLog, Recorder, SightLog, StateLog},
    report::{Percentiles, Promise, Report},
    run::{Caps, Excuse, Fault, Run, Scope},
    timeline::{Timeline, Timelines},
    truth::{Contact, Player, check_recovered},
};

/// Checks every change, every witness and the stored world, on all cores.
pub fn check(history: &History) -> Result<Report, HistoryError> {
    check_by(history, &Terms::new(&history.run))
}

fn check_by(history: &History, terms: &Terms) -> Result<Report, HistoryError> {
    let (truth, of_writers) = Truth::establish(history, terms)?;
    check_witnesses(history, &truth, terms, of_writers)
}

fn check_witnesses(
    history: &History,
    truth: &Truth,
    terms: &Terms,
    of_writers: Findings,
) -> Result<Report, HistoryError> {
    let of_witnesses = (history.logs_of("sights").into_par_iter())
        .with_max_len(1)
        .map(|log| witness::check(log, truth, terms))
        .try_reduce(Findings::default, |left, right| Ok(left.merged(right)))?;
    Ok(of_writers.merged(of_witnesses).into_report(terms.run))
}

/// What every check is judged by.
struct Terms<'a> {
    run: &'a Run,
    rule: Rule,
    normal: Normal<'a>,
    overloads: Overloads,
    /// From the first forced recovery to the last, if there was any.
    forced: Option<Span>,
}

impl<'a> Terms<'a> {
    fn new(run: &'a Run) -> Self {
        Self {
            run,
            rule: Rule::new(&run.world),
            normal: Normal::new(run),
            overloads: Overloads::new(run),
            forced: None,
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
