//! Servers that keep starting, and never get to work.
//!
//! A server whose disk fails exits, and its supervisor starts it again. Each short life reports, so
//! it is never silent for long. But it holds no vote, and must be replaced like a dead one. So must one
//! that reports and never gets past reading its log.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::{LOST_AFTER, Survey, has_stayed_up};
use crate::Ledger;

/// A server that is on its first or second try may only be slow to start.
const LIVES: u32 = 3;

/// By name, the servers that have started and have not been seen at work since.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Restarts(BTreeMap<String, Attempts>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Attempts {
    lives: u32,
    incarnation: u64,
    span: Duration,
    /// How much of that it has spent starting, or off after a try that failed.
    #[serde(default)]
    idle: Duration,
}

impl Restarts {
    pub(super) fn review(&mut self, elapsed: Duration, ledger: &Ledger, survey: &Survey) {
        self.0.retain(|name, _| ledger.id_of(name).is_some());
        for (name, attempts) in &mut self.0 {
            attempts.span += elapsed;
            let report = survey.alive.get(name.as_str());
            if report.map_or(attempts.lives > 1, |report| report.is_starting) {
                attempts.idle += elapsed;
            }
        }
        for (&name, report) in &survey.alive {
            // A lost server has no copies to write to, so being ready proves nothing of its disk.
            if survey.is_as_ready_as_any(report)
                && (has_stayed_up(report) || !self.is_failing(name))
            {
                self.0.remove(name);
            } else {
                let attempts = self.0.entry(name.to_owned()).or_default();
                let last = std::mem::replace(&mut attempts.incarnation, report.incarnation);
                attempts.lives = attempts.lives.saturating_add((last != report.incarnation).into());
            }
        }
    }

    pub fn is_failing(&self, name: &str) -> bool {
        let keeps_failing = |it: &Attempts| it.lives >= LIVES && it.span >= LOST_AFTER;
        self.0.get(name).is_some_and(|it| keeps_failing(it) || it.idle >= LOST_AFTER)
    }
}
