//! How the process's limit on open files is shared out. A log that can't open a file stops the
//! server, so whoever can connect without a secret must never get the last of them.

use rustix::process::{Resource, getrlimit};

const MIN_SPARE: usize = 256;
const MAX_STRANGERS: usize = 1024;

/// The most files that the process may have open.
#[derive(Clone, Copy)]
pub struct OpenFiles(pub usize);

impl OpenFiles {
    pub fn of_this_process() -> Self {
        Self(getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize))
    }

    pub fn for_clients(self) -> usize {
        self.0 - self.spare()
    }

    /// For connections to the peer port that have yet to prove who they are.
    pub fn for_strangers(self) -> usize {
        (self.spare() / 4).clamp(1, MAX_STRANGERS)
    }

    /// For the log, the admin port and the peer port.
    fn spare(self) -> usize {
        (self.0 / 10).max(MIN_SPARE).min(self.0 / 2)
    }
}
