//! Whether a client has been told that what it sends is kept waiting.

use std::mem;

use meridian_protocol::wire::Notice;

/// How a server reads one client just now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reading {
    Prompt,
    /// The server's steps are so slow that whatever the client sends has a long wait.
    Slow,
    Stopped,
}

#[derive(Default)]
pub(crate) struct PushBack {
    /// What the client was last told.
    is_told: bool,
    /// Whether its input has been kept waiting since the last review.
    has_waited: bool,
}

impl PushBack {
    pub fn is_told(&self) -> bool {
        self.is_told
    }

    /// The client's input has been kept waiting. It is told at once, since a slow server's next
    /// review may be many seconds away.
    pub fn note_wait(&mut self, notice: &mut Notice) {
        self.has_waited = true;
        self.tell(true, notice);
    }

    /// Ends the push-back if nothing has waited since the last review, and nothing would now.
    pub fn review(&mut self, reading: Reading, notice: &mut Notice) {
        let would_wait = match reading {
            Reading::Prompt => false,
            Reading::Slow => self.is_told,
            Reading::Stopped => true,
        };
        let has_waited = mem::take(&mut self.has_waited);
        self.tell(has_waited || would_wait, notice);
    }

    fn tell(&mut self, is_pushed_back: bool, notice: &mut Notice) {
        if mem::replace(&mut self.is_told, is_pushed_back) != is_pushed_back {
            notice.pushed_back = Some(is_pushed_back);
        }
    }
}
