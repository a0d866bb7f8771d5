//! Whether a client has been told that what it sends is kept waiting.

use std::mem;

use meridian_protocol::wire::Notice;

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

    /// Ends the push-back if nothing has waited since the last review, and the client `is_read` now.
    pub fn review(&mut self, is_read: bool, notice: &mut Notice) {
        let has_waited = mem::take(&mut self.has_waited);
        self.tell(has_waited || !is_read, notice);
    }

    fn tell(&mut self, is_pushed_back: bool, notice: &mut Notice) {
        if mem::replace(&mut self.is_told, is_pushed_back) != is_pushed_back {
            notice.pushed_back = Some(is_pushed_back);
        }
    }
}
