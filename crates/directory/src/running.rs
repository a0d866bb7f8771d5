//! Keeping a recovery that was forced somewhere else from passing over regions that never stopped.
//!
//! A test of a backup can leave such a recovery in a data folder. A world that has simply run on
//! since the backup has no note in its history to set against it. So before that folder's server
//! joins, it notes for the world that those regions may have taken changes, and the two histories
//! are then compared like any others.

use std::{collections::BTreeMap, time::Duration};

use meridian_placement::{History, Run};
use meridian_world::RegionId;

use crate::{Directory, Error, Ledger, Report};

/// Every server that runs reports within this time.
const WAIT: Duration = Duration::from_millis(2500);

impl Directory {
    /// For a server that is about to join with its `own` ledger. `id` is random.
    pub(crate) fn note_running_regions(&self, own: &Ledger, id: u64) -> Result<(), Error> {
        if own.history.recoveries().next().is_none() {
            return Ok(());
        }
        let Some((ledger, _)) = self.read_ledger()? else { return Ok(()) };
        let brings_recovery = !own.history.recoveries_unknown_to(&ledger.history).is_empty();
        if !brings_recovery || own.check_same_world(&ledger).is_err() {
            return Ok(());
        }
        let at_stake = |report: &Report| runs_at_stake(report, &ledger.history, &own.history);
        // A directory that was put back from a backup has the reports of processes that are long gone.
        let mut owners = self.last_reports()?;
        owners.retain(|report| !at_stake(report).is_empty());
        let are_heard =
            |live: &BTreeMap<_, _>| owners.iter().all(|it| live.contains_key(&it.profile.name));
        let live = self.live_reports(WAIT, are_heard)?;
        let runs = Vec::from_iter(live.values().flat_map(at_stake));
        while !runs.is_empty()
            && let Some((mut ledger, read_at)) = self.read_ledger()?
        {
            ledger.history.add_setback();
            runs.iter().for_each(|&(region, run)| ledger.history.note_change(region, run, id));
            ledger.revision += 1;
            if self.write_ledger(&ledger, read_at, None)? {
                break;
            }
        }
        Ok(())
    }
}

/// The regions that `newcomer` would pass over, and whose changes leave no trace in `history` just now.
fn runs_at_stake(report: &Report, history: &History, newcomer: &History) -> Vec<(RegionId, Run)> {
    // It may have heard of the recovery since `history` was read, and own the recovered copies.
    if !history.includes(report.history) {
        return Vec::new();
    }
    let runs = report.health.owned.iter().map(|owned| {
        let lineage = history.last_recovery_of(owned.region);
        (owned.region, Run { lineage, restarts: owned.restarts })
    });
    runs.filter(|&(region, run)| {
        newcomer.last_recovery_of(region) > run.lineage && !history.needs_note(region, run)
    })
    .collect()
}
