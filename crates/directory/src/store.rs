//! The seam between the directory and whatever keeps it: keys with revisions, and guarded writes.
//!
//! There are no leases. Whoever must notice a silence watches a revision stand still, on its own
//! steady clock.

mod alarm;
mod channel;
mod embedded;
mod etcd;
mod last_reports;
mod remote;

use std::{sync::mpsc::Receiver, time::Duration};

pub(crate) use embedded::Embedded;
pub(crate) use etcd::Etcd;
pub use etcd::EtcdTls;
pub use remote::EmbeddedService;
pub(crate) use remote::Remote;
#[cfg(test)]
pub(crate) use remote::Request;
use serde::{Deserialize, Serialize};

use crate::Error;

/// How long a store gets to answer.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long [`Store::wait`] waits.
const WAIT: Duration = Duration::from_secs(5);

/// A store that loses its reports in a restart has each one under this prefix, until it is written again.
pub(crate) const FORMER: &str = "former/";

/// The most that is read in one answer, such as all the reports of a thousand servers.
pub const MAX_ANSWER_BYTES: u64 = 64 << 20;

/// Names one write of one key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Revision(pub u64);

impl Revision {
    /// The revision of a key that isn't there.
    pub const ABSENT: Self = Self(0);
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub key: String,
    pub value: String,
    pub revision: Revision,
}

/// One write, made only if every guard's key is still at the revision given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Commit {
    pub guards: Vec<(String, Revision)>,
    pub key: String,
    /// `None` deletes the key.
    pub value: Option<String>,
    /// Whether it must outlive a restart of the store. Only such keys can be waited for.
    pub is_durable: bool,
}

/// One member of a store, as it answered a read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Witness {
    pub member: u64,
    /// While this stays the same, the member has forgotten nothing that it has ever shown.
    pub run: String,
    /// No write is undone within a term, unless the whole store is restored.
    pub term: u64,
}

/// A linearizable table. After an error, a commit may or may not have been made.
pub(crate) trait Store: Send + Sync {
    /// Every key that starts with `prefix`.
    fn read(&self, prefix: &str) -> Result<Vec<Entry>, Error>;

    /// The key's new revision, or `None` if a guard failed.
    fn commit(&self, commit: Commit) -> Result<Option<Revision>, Error>;

    /// Waits a few seconds at most for `key` to leave the revision `seen`, and says whether it did.
    fn wait(&self, key: &str, seen: Revision) -> Result<bool, Error>;

    /// The value of `key` at each member that answers, for a store that keeps every write over a
    /// restart, and so can be put back with them. `None` for the others.
    fn witnesses(&self, _key: &str) -> Option<Receiver<(Witness, String)>> {
        None
    }

    /// Lets a store that keeps old revisions drop those `before` this one, unless some are another program's.
    fn compact(&self, _before: Revision) -> Result<(), Error> {
        Ok(())
    }

    /// What to tell an operator, if the store is filling up.
    fn lack_of_room(&self) -> Option<String> {
        None
    }
}
