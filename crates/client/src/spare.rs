//! A second connection, dialled after a short silence to ask whether the session's server is gone.
//!
//! A short silence is more often the client's own network, and leaving a server costs the cluster work.
//! So the client moves only on another server's word, which is a second Greeting.

use std::time::Duration;

use meridian_world::{Moment, timing::SPARE_AFTER};

/// Each spare that was needless doubles the wait for the next, until none has been for this long.
const MEMORY: Duration = Duration::from_secs(60);
/// After so many doublings, the search for any server comes first.
const MOST_DOUBLINGS: u32 = 3;

/// For one connection whose server has named itself.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Spare {
    server: u32,
    stage: Stage,
    doublings: u32,
    needless_at: Moment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Undialled,
    Dialled,
    Asked,
}

impl Spare {
    pub fn new(server: u32) -> Self {
        Self { server, stage: Stage::Undialled, doublings: 0, needless_at: Moment(0) }
    }

    /// When to dial it, if the server was last `heard` then. Each silence gets one spare.
    pub fn due(&self, heard: Moment) -> Option<Moment> {
        (self.stage == Stage::Undialled).then(|| heard + SPARE_AFTER * (1 << self.doublings))
    }

    pub fn note_dialled(&mut self) {
        self.stage = Stage::Dialled;
    }

    pub fn is_open(&self) -> bool {
        self.stage != Stage::Undialled
    }

    /// It has sent a Greeting. If that is its first, returns the server to ask it about.
    pub fn take_question(&mut self) -> Option<u32> {
        (std::mem::replace(&mut self.stage, Stage::Asked) == Stage::Dialled).then_some(self.server)
    }

    /// The session's server has spoken. Returns whether there is a spare to close.
    pub fn dismiss(&mut self, now: Moment) -> bool {
        let was_open = std::mem::replace(&mut self.stage, Stage::Undialled) != Stage::Undialled;
        if was_open {
            (self.doublings, self.needless_at) = (MOST_DOUBLINGS.min(self.doublings + 1), now);
        } else if now - self.needless_at > MEMORY {
            self.doublings = 0;
        }
        was_open
    }
}
