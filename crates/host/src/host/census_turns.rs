//! Has a server's regions take turns at the dear steps of a census.
//!
//! Beginning one, ending it and restoring its records each look at all of a region's ids, and hundreds of regions come to
//! each step together. A client's entry would wait behind them all.

use meridian_world::{Moment, limits};

use super::Host;

/// The steps that are proposed and not yet applied look at about so many ids together.
const IDS_AT_ONCE: usize = 4 * limits::FULL_ENTRY_WORK;

/// Where one region is with those steps.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum CensusTurn {
    #[default]
    NotNeeded,
    /// Its next entry may take one, and has not been proposed since then.
    Awaited(Moment),
    /// It may propose one that looks at so many ids, or has.
    Taken(usize),
}

impl CensusTurn {
    pub fn is_awaited(self) -> bool {
        matches!(self, Self::Awaited(_))
    }
}

impl Host {
    /// Says which regions' drafts must wait for a later slot. None does that a client is waiting for.
    pub(super) fn give_census_turns(&mut self) {
        let (mut taken, mut line) = (0, Vec::new());
        for (id, ownership) in &mut self.owned {
            let since = match ownership.census_turn {
                CensusTurn::Taken(_) if ownership.commit_watch.is_stuck() => continue,
                CensusTurn::Taken(ids) => {
                    taken += ids;
                    continue;
                }
                CensusTurn::NotNeeded if ownership.drafts.first().is_none() => continue,
                CensusTurn::NotNeeded => self.now,
                CensusTurn::Awaited(since) => since,
            };
            let (region, is_ownerless) =
                (&self.regions[id], |it| self.router.table().owner(it).is_none());
            ownership.census_turn = CensusTurn::NotNeeded;
            if ownership.lineage > region.lineage()
                || region.is_near_a_step_of_census(ownership.drafts.commands(), is_ownerless)
            {
                line.push((since, region.census_work(), ownership));
            }
        }
        line.sort_by_key(|(since, ..)| *since);
        for (since, ids, ownership) in line {
            let has_turn =
                taken < IDS_AT_ONCE || ownership.is_taking_over() || ownership.drafts.is_awaited();
            ownership.census_turn =
                if has_turn { CensusTurn::Taken(ids) } else { CensusTurn::Awaited(since) };
            taken += if has_turn { ids } else { 0 };
        }
    }
}
