//! Which data folder has a server's name and id.
//!
//! A name outlives a folder: a dead server is replaced by starting another under its name, with an
//! empty disk. If the first was only hung or switched off, the ledger must tell the two apart.

use std::collections::BTreeSet;

use meridian_placement::DataFolder;
use meridian_world::RegionId;
use serde::{Deserialize, Serialize};

use crate::Health;

/// One folder's time under a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tenure {
    pub folder: DataFolder,
    /// When the last folder to have held copies was given the name. It may have acknowledged
    /// changes, which all that had the name before it lack.
    outdated_before: u64,
    /// Whether this is one of those, and has yet to catch up.
    pub is_outdated: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    untouched: Option<Untouched>,
}

/// The regions in which a replaced folder has missed nothing, since no successor got a copy of them.
/// Two servers that start before their volumes are mounted get none of the regions that they share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Untouched {
    /// When that folder was given the name.
    since: u64,
    regions: BTreeSet<RegionId>,
}

impl Tenure {
    pub fn first(folder: DataFolder) -> Self {
        Self { folder, outdated_before: folder.since, is_outdated: false, untouched: None }
    }

    /// The next tenure. If `folder` has had the name before, `former` is what it remembers of that.
    pub fn pass_to(mut self, folder: DataFolder, former: Option<&Self>) -> Self {
        let predates = |since| former.is_some_and(|it| it.is_outdated || it.folder.since < since);
        self.untouched.take_if(|it| self.is_outdated || predates(it.since));
        let since = folder.since.max(self.folder.since.saturating_add(1));
        let is_outdated = predates(self.outdated_before);
        Self { folder: DataFolder { since, ..folder }, is_outdated, ..self }
    }

    /// Whether this folder may lack changes to `region` that were acknowledged under its name.
    pub fn is_outdated_in(&self, region: RegionId) -> bool {
        self.is_outdated && self.untouched.as_ref().is_none_or(|it| !it.regions.contains(&region))
    }

    /// Notes when this folder has caught up, and when regions have gone on without the earlier ones.
    pub fn handle_health(&mut self, health: &Health) {
        self.is_outdated &= !health.is_ready;
        // A folder that has had the name before brings copies of its own.
        if health.copies == 0 || self.is_outdated {
            return;
        }
        let lacking = BTreeSet::from_iter(health.lacking.iter().copied());
        if self.outdated_before < self.folder.since {
            let since = std::mem::replace(&mut self.outdated_before, self.folder.since);
            self.untouched.get_or_insert_with(|| Untouched { since, regions: lacking.clone() });
        }
        if let Some(untouched) = &mut self.untouched {
            untouched.regions.retain(|region| lacking.contains(region));
        }
        self.untouched.take_if(|it| it.regions.is_empty());
    }
}
