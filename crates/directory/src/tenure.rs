//! Which data folder has a server's name and id.
//!
//! A name outlives a folder: a dead server is replaced by starting another under its name, with an
//! empty disk. If the first was only hung or switched off, the ledger must tell the two apart.

use meridian_placement::DataFolder;
use serde::{Deserialize, Serialize};

use crate::Health;

/// One folder's time under a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tenure {
    pub folder: DataFolder,
    /// When the last folder to have held copies was given the name. It may have acknowledged
    /// changes, which all that had the name before it lack.
    outdated_before: u64,
    /// Whether this is one of those, and has yet to catch up.
    pub is_outdated: bool,
}

impl Tenure {
    pub fn first(folder: DataFolder) -> Self {
        Self { folder, outdated_before: folder.since, is_outdated: false }
    }

    /// The next tenure. If `folder` has had the name before, `former` is what it remembers of that.
    pub fn pass_to(self, folder: DataFolder, former: Option<Self>) -> Self {
        let is_outdated =
            former.is_some_and(|it| it.is_outdated || it.folder.since < self.outdated_before);
        let since = folder.since.max(self.folder.since.saturating_add(1));
        Self { folder: DataFolder { since, ..folder }, is_outdated, ..self }
    }

    /// A recovery is forced on this folder, which then has the only copies that count. So it must
    /// keep its name against any replacement that a lost ledger has made, and this one knows nothing of.
    pub fn confirm(&mut self) {
        let since = self.folder.since.saturating_add(1 << 32);
        // If it was out of date it still is, in the regions that the recovery leaves alone.
        (self.folder.since, self.outdated_before) = (since, since);
    }

    /// Notes when this folder has caught up, and when regions have gone on without the earlier ones.
    pub fn handle_health(&mut self, health: &Health) {
        self.is_outdated &= !health.is_ready;
        // A folder that has had the name before brings copies of its own.
        if health.copies > 0 && !self.is_outdated {
            self.outdated_before = self.outdated_before.max(self.folder.since);
        }
    }
}
