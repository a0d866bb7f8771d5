//! Forced recoveries that were listed, but may have come to nothing.
//!
//! A recovery is listed before it is carried out, so a power cut can leave every copy of a region
//! passed over. If the very folder that took the order still shows a copy from before it, nothing
//! was built on that recovery. The region may then restart as usual, with no operator.

use std::collections::BTreeMap;

use meridian_placement::{History, Identity};
use meridian_world::{RegionId, ServerId};
use serde::{Deserialize, Serialize};

use crate::Stopped;

/// Keeps the ledger small. A region that isn't listed only needs the command to be run again.
const MAX_REGIONS: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UnusedRecoveries(BTreeMap<u32, Unused>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Unused {
    pub server: ServerId,
    /// The one that it began, which that server's folder saved before anything else.
    pub identity: Identity,
    /// Its regions that haven't been seen to run, each with the number of its recovery before this one.
    pub regions: BTreeMap<RegionId, u32>,
}

impl UnusedRecoveries {
    pub fn add(&mut self, number: u32, recovery: Unused) {
        let all = self.0.values().chain([&recovery]);
        if all.map(|it| it.regions.len()).sum::<usize>() <= MAX_REGIONS {
            self.0.insert(number, recovery);
        }
    }

    pub fn strike_regions(&mut self, is_running: impl Fn(RegionId) -> bool) {
        self.0.retain(|_, recovery| {
            recovery.regions.retain(|&region, _| !is_running(region));
            !recovery.regions.is_empty()
        });
    }

    /// Strikes those that the folder of `server` doesn't know of, since it is another or an older
    /// one than took the order. Says whether there were any.
    pub fn strike_unknown_to(&mut self, server: ServerId, known: Option<&History>) -> bool {
        let count = self.0.len();
        self.0.retain(|_, it| {
            it.server != server || known.is_some_and(|own| own.includes(it.identity))
        });
        self.0.len() < count
    }

    /// Whether only such recoveries have passed over the copy that is `offered`.
    pub fn allow_restart(&self, offered: &Stopped) -> bool {
        let Some(heard) = &offered.could_restart_with else { return false };
        let one_before = |number: &u32| {
            let recovery = self.0.get(number).filter(|it| heard.contains(&it.server))?;
            recovery.regions.get(&offered.region).copied().filter(|before| before < number)
        };
        std::iter::successors(one_before(&offered.last_recovery), one_before)
            .any(|number| number == offered.lineage)
    }
}
