//! Servers that keep starting, and never get to work.
//!
//! A server whose disk fails exits, and its supervisor starts it again. Each short life reports, so
//! it is never silent for long. But it holds no vote, and must be replaced like a dead one.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::{LOST_AFTER, is_overdue};
use crate::{Ledger, Report};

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
}

impl Restarts {
    pub fn review(&mut self, elapsed: Duration, ledger: &Ledger, alive: &BTreeMap<&str, &Report>) {
        self.0.retain(|name, _| ledger.id_of(name).is_some());
        self.0.values_mut().for_each(|attempts| attempts.span += elapsed);
        for (&name, report) in alive {
            // A lost server has no copies to write to, so being ready proves nothing of its disk.
            if is_overdue(report) || (report.health.is_ready && !self.is_failing(name)) {
                self.0.remove(name);
            } else {
                let attempts = self.0.entry(name.to_owned()).or_default();
                let last = std::mem::replace(&mut attempts.incarnation, report.incarnation);
                attempts.lives = attempts.lives.saturating_add((last != report.incarnation).into());
            }
        }
    }

    pub fn is_failing(&self, name: &str) -> bool {
        self.0.get(name).is_some_and(|it| it.lives >= LIVES && it.span >= LOST_AFTER)
    }
}
