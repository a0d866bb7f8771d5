//! Electing one coordinator among the servers.
//!
//! The coordinator rewrites one key in every round, and guards each edit with the revision that it
//! got. A rival that sees the key stand still takes it, after which the old guards all fail. So a
//! wrong guess about a silence costs a change of coordinator, and nothing else.

use std::time::Duration;

use meridian_world::Moment;
use serde::{Deserialize, Serialize};

use crate::{
    Directory, Error,
    compaction::Compaction,
    coordinator::{Coordinator, Restarts, Silences},
    directory::COORDINATOR,
    document,
    store::{Commit, Revision},
};

const TAKEOVER_AFTER: Duration = Duration::from_secs(3);

/// What the coordinator's key holds.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Notice {
    /// `None` once it has resigned.
    pub holder: Option<String>,
    silences: Silences,
    #[serde(default)]
    restarts: Restarts,
}

impl Notice {
    /// A notice that can't be read holds no office.
    pub fn read(directory: &Directory) -> Result<(Revision, Self), Error> {
        let entry = directory.read_key(COORDINATOR)?;
        let notice = entry.as_ref().and_then(|entry| document::decode("", &entry.value).ok());
        Ok((entry.map_or(Revision::ABSENT, |entry| entry.revision), notice.unwrap_or_default()))
    }
}

/// One server's bid to coordinate.
pub(crate) struct Candidate {
    directory: Directory,
    name: String,
    /// The key's revision, and since when it has been that.
    seen: (Revision, Moment),
    office: Option<Coordinator>,
    compaction: Compaction,
}

/// The name of the coordinators' note, which no server can have.
const DRAINED: &str = "/drained";

impl Candidate {
    pub fn new(directory: Directory, name: String) -> Self {
        Self {
            directory,
            name,
            seen: Default::default(),
            office: None,
            compaction: Compaction::default(),
        }
    }

    pub fn is_in_office(&self) -> bool {
        self.office.is_some()
    }

    /// Does one round of the coordinator's work, if this server is elected.
    pub fn take_turn(&mut self, now: Moment) -> Result<(), Error> {
        let (Some(fence), Some(coordinator)) = (self.stand(now)?, &mut self.office) else {
            return Ok(());
        };
        if let Some(before) = self.compaction.take_due() {
            // It fails if a predecessor, or another user of the store, has gone further already.
            _ = self.directory.store.compact(before);
        }
        let Some((ledger, read_at)) = self.directory.read_ledger()? else { return Ok(()) };
        let noted: std::collections::BTreeSet<_> = match ledger.empty.is_empty() {
            true => Default::default(),
            false => self.directory.read_note(DRAINED)?.unwrap_or_default(),
        };
        coordinator.surely_drained.clone_from(&noted);
        let next = coordinator.review(now, &ledger, &self.directory.read_reports()?);
        if coordinator.surely_drained != noted {
            self.directory.leave_note(DRAINED, || &coordinator.surely_drained)?;
        }
        if let Some(next) = next
            && self.directory.write_ledger(&next, read_at, Some(fence))?
        {
            tracing::info!(next.revision, "{}", next.changes_since(&ledger));
        }
        for (name, revision) in coordinator.litter(now, &ledger) {
            self.directory.delete_aftermath(name, revision)?;
            self.directory.write_report(name, None, revision)?;
        }
        Ok(())
    }

    /// Takes or keeps the office if it may, and returns the fence for this round's edits.
    pub fn stand(&mut self, now: Moment) -> Result<Option<Revision>, Error> {
        let (revision, Notice { holder, silences, restarts }) = Notice::read(&self.directory)?;
        if self.seen.0 != revision {
            self.seen = (revision, now);
        }
        self.compaction.note(now, revision);
        let is_mine = holder.as_ref() == Some(&self.name);
        let office = self.office.take().filter(|_| is_mine);
        if holder.is_some() && !is_mine && now - self.seen.1 < TAKEOVER_AFTER {
            return Ok(None);
        }
        let is_new = office.is_none();
        let office = self
            .office
            .insert(office.unwrap_or_else(|| Coordinator::succeeding(silences, restarts)));
        let (silences, restarts) = (office.silences(), office.restarts());
        let notice = Notice { holder: Some(self.name.clone()), silences, restarts };
        let fence = self.write(revision, &notice)?;
        if is_new && fence.is_some() {
            tracing::info!("this server is now the coordinator");
        }
        Ok(fence)
    }

    /// Spares the others the wait for a silence.
    pub fn resign(&self) -> Result<(), Error> {
        let (revision, notice) = Notice::read(&self.directory)?;
        if notice.holder.as_ref() == Some(&self.name) {
            self.write(revision, &Notice { holder: None, ..notice })?;
        }
        Ok(())
    }

    fn write(&self, guard: Revision, notice: &Notice) -> Result<Option<Revision>, Error> {
        let (key, value) = (COORDINATOR.to_owned(), Some(document::encode(notice)));
        let guards = vec![(key.clone(), guard)];
        self.directory.store.commit(Commit { guards, key, value, is_durable: false })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{
        Ledger, Report,
        coordinator::tests::{profile, town},
        store::Embedded,
    };

    #[test]
    fn a_deposed_coordinator_can_change_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let directory = Directory { store: Arc::new(Embedded::open(folder.path()).unwrap()) };
        let [mut old, mut new] =
            ["old", "new"].map(|n| Candidate::new(directory.clone(), n.into()));
        let ledger = Ledger::found(7, town(), &[Report::new(profile(0), 0)]);
        let write = |fence| directory.write_ledger(&ledger, Revision::ABSENT, fence).unwrap();

        let start = Moment::default();
        let old_fence = old.stand(start).unwrap();
        assert!(old_fence.is_some() && new.stand(start).unwrap().is_none());
        // The old one is paused between its election and its edit.
        let new_fence = new.stand(start + TAKEOVER_AFTER).unwrap();
        assert!(!write(old_fence));
        assert_eq!(old.stand(start + TAKEOVER_AFTER).unwrap(), None);
        assert!(new_fence.is_some() && write(new_fence));
    }
}
