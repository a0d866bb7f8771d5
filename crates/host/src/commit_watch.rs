//! Whether an owner gets anything committed.
//!
//! A leader keeps its term for as long as its heartbeats are answered, and a server whose disk hangs answers them.
//! No other leader could do better, so there is no election. The owner only stops claiming the region, which then
//! counts as stopped like any other that has no owner. Its next commit opens the region again.

use std::time::Duration;

use meridian_world::timing;

/// A commit may wait for two writes, and a disk that takes 2 s over each is declared lost.
const LONGEST_WAIT: Duration = timing::RECOVERY;

/// It counts the host's ticks, of which a server that is paused or short of CPU has fewer.
#[derive(Default)]
pub(crate) struct CommitWatch {
    waited: Duration,
}

impl CommitWatch {
    pub fn note_tick(&mut self, has_work: bool) {
        if has_work {
            self.waited += timing::STEP;
        }
    }

    pub fn note_commit(&mut self) {
        self.waited = Duration::ZERO;
    }

    pub fn is_stuck(&self) -> bool {
        self.waited >= LONGEST_WAIT
    }
}
