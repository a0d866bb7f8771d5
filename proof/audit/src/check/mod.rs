//! Holds a record against each promise, by brute force.
//!
//! The writers' requests and answers give the `truth`: every version of every id. All else that
//! clients were told is compared with it.

mod answers;
mod connections;
mod deadlines;
mod events;
mod groups;
mod history;
mod leaps;
mod report;
mod rules;
mod scene;
mod sieve;
mod talk;
#[cfg(test)]
mod tests;
mod trace;
mod transcript;
mod truth;
mod viewing;

use rayon::prelude::*;

use self::{answers::Answers, connections::Connections, deadlines::Deadlines, report::Promise};
pub use self::{report::Report, trace::trace};
use self::{rules::Rulebook, transcript::Transcript, truth::Truth, viewing::Viewing};
use crate::record::Record;

/// How much to check.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Scope {
    /// Check only what must hold whatever fails, and no timing: for a busy machine
    #[arg(long)]
    pub safety_only: bool,
    /// For about how many viewers' sessions to check the timing. All else is checked for all
    #[arg(long, default_value_t = 400)]
    pub witnesses: usize,
}

/// Checks a record.
pub fn check(record: &Record, scope: Scope) -> Report {
    let report = Report::new(record, scope);
    for casualty in &record.casualties {
        report.broken(Promise::Unrecovered, record.settled_us, || casualty.clone());
    }
    let logs = record.sessions.par_iter().enumerate();
    let transcripts: Vec<_> = logs
        .map(|(index, log)| Transcript::new(index, log, &report).with_groups(record.world, &report))
        .collect();
    let truth = Truth::new(record, &transcripts, &report);
    let rulebook = Rulebook::new(&transcripts);
    let honest =
        record.sessions.iter().filter(|log| log.lied_us().is_none() && log.account.is_none());
    let stride = honest.count().div_ceil(scope.witnesses.max(1));
    transcripts.par_iter().with_max_len(1).for_each(|transcript| {
        let is_builder = transcript.is_builder();
        Answers { transcript, truth: &truth, rulebook: &rulebook, report: &report, is_builder }
            .check();
        Connections::new(transcript, &report).check();
        let is_witness = !scope.safety_only
            && (transcript.session % stride == 0 || transcript.is_rare())
            && !transcript.log.has_dawdled();
        let deadlines = is_witness.then(|| Deadlines::new(transcript, &truth, &report)).flatten();
        Viewing::new(transcript, &truth, &report).check(deadlines);
    });
    answers::check_expiries(&transcripts, &truth, &report);
    rulebook.check_bans(&transcripts, &report);
    talk::check(&record.sessions, &report);
    report
}
