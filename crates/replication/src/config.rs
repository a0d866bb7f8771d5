//! Timings and bounds.

use std::time::Duration;

use meridian_world::{ServerId, timing};

/// How one server runs its replicas.
#[derive(Clone, Debug)]
pub struct Config {
    /// This server.
    pub me: ServerId,
    /// Must be drawn afresh for each process: replica ids come from it, and none may be used twice.
    pub seed: u64,
    /// How often a leader speaks to its followers, even with nothing to say.
    pub heartbeat: Duration,
    /// How long a leader may be silent before the first follower stands for election, unless
    /// its whole server [falls silent](crate::Replicas::handle_silence).
    pub election_timeout: Duration,
    /// A process restarts no region until it has run this long. A shell whose links take time to
    /// open sets it, so that servers with a newer map can first tell it that its own is old.
    pub first_restart_after: Duration,
    /// A log shorter than this is never worth a snapshot.
    pub min_log_bytes: usize,
    /// How much a leader accepts for one region before some of it is committed.
    pub max_uncommitted_bytes: usize,
    /// How far the disk may fall behind before this server takes no more entries.
    pub max_unsaved_bytes: usize,
    /// A larger snapshot is sent in parts of this size.
    pub part_bytes: usize,
    /// About the most that is saved with one fsync.
    pub max_write_bytes: usize,
    /// A mistake to make on purpose. Has no effect without the feature `planted-bugs`.
    pub bug: Option<Bug>,
}

/// A mistake that a simulator should catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// Followers acknowledge entries that aren't on their disks yet.
    AckBeforeFsync,
    /// A restarted replica takes up its old id, and votes on whatever its disk says.
    VoteFromOldDisk,
    /// A leader reports an entry as committed as soon as it is proposed.
    PublishBeforeCommit,
}

impl Config {
    /// The defaults.
    pub fn new(me: ServerId, seed: u64) -> Self {
        Self {
            me,
            seed,
            heartbeat: timing::HEARTBEAT,
            election_timeout: timing::ELECTION_TIMEOUT,
            first_restart_after: Duration::ZERO,
            min_log_bytes: 32 << 10,
            max_uncommitted_bytes: 4 << 20,
            max_unsaved_bytes: 256 << 20,
            part_bytes: 128 << 10,
            max_write_bytes: 64 << 20,
            bug: None,
        }
    }

    /// How long after its last word a peer still counts as present. It ends before the election
    /// timeout, so that the first follower to stand finds the other willing to vote.
    pub(crate) fn lease(&self) -> Duration {
        self.election_timeout.saturating_sub(self.heartbeat)
    }

    /// How long a leader waits for a silent peer before it gives that peer up.
    pub(crate) fn patience(&self) -> Duration {
        self.election_timeout * 2
    }

    pub(crate) fn has_bug(&self, bug: Bug) -> bool {
        cfg!(any(test, feature = "planted-bugs")) && self.bug == Some(bug)
    }
}
