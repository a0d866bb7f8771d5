//! The long lists that a forced recovery leaves with a server.
//!
//! They last until an operator ends them, and a report is written every second. So they have a key
//! of their own, which is written only when they change, and read only for an operator.

use std::{collections::BTreeMap, mem};

use serde::{Deserialize, Serialize};

use crate::{
    Affected, Directory, Error, Health, KeptCopy, Report,
    directory::REPORTS,
    document,
    store::{Commit, Revision},
};

const AFTERMATHS: &str = "aftermaths/";
/// Of each kind, for the whole cluster. The servers log them all.
const MAX_LISTED_IDS: usize = 32_768;

/// How many affected ids of each kind one of so many servers may list.
pub fn max_listed_ids(servers: usize) -> usize {
    MAX_LISTED_IDS / servers.max(16)
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Aftermath {
    incarnation: u64,
    kept: Vec<KeptCopy>,
    affected: Vec<Affected>,
}

impl Aftermath {
    pub fn key(name: &str) -> String {
        format!("{AFTERMATHS}{name}")
    }

    pub fn take_from(report: &mut Report) -> Self {
        let Health { kept, affected, .. } = &mut report.health;
        Self {
            incarnation: report.incarnation,
            kept: mem::take(kept),
            affected: mem::take(affected),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.kept.is_empty() && self.affected.is_empty()
    }
}

impl Directory {
    /// Deletes a server's aftermath, if its report is at the revision `guard`.
    pub(crate) fn delete_aftermath(&self, name: &str, guard: Revision) -> Result<(), Error> {
        let (guards, key) = (vec![(format!("{REPORTS}{name}"), guard)], Aftermath::key(name));
        self.store.commit(Commit { guards, key, value: None, is_durable: false }).map(drop)
    }

    /// Puts the lists back into `reports`. They are at least as new as those.
    pub(crate) fn with_aftermaths(
        &self,
        mut reports: BTreeMap<String, Report>,
    ) -> Result<Vec<Report>, Error> {
        for entry in self.store.read(AFTERMATHS)? {
            if let Some(report) = reports.get_mut(&entry.key[AFTERMATHS.len()..])
                && report.has_aftermath
                && let Ok(Aftermath { incarnation, kept, affected }) =
                    document::decode("", &entry.value)
                && incarnation == report.incarnation
            {
                (report.health.kept, report.health.affected) = (kept, affected);
            }
        }
        Ok(reports.into_values().collect())
    }
}
