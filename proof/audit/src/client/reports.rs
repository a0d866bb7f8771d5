//! One connection's count of frames, under "Keeping up" in `docs/reference/protocol.md`.

use crate::wire::Submit;

#[derive(Default)]
pub(super) struct Reports {
    /// Whether the Welcome has named the feature.
    pub is_on: bool,
    received: u64,
    /// The count that the server waits for.
    wanted: u64,
    reported: u64,
}

impl Reports {
    pub fn note_message(&mut self, has_frame: bool, wants_report: bool) {
        self.received += u64::from(has_frame);
        if wants_report {
            self.wanted = self.received;
        }
    }

    /// The game has taken every frame. Says so in the first Submit, which it adds if need be.
    pub fn add_to(&mut self, submits: &mut Vec<Submit>) {
        if !self.is_on {
            return;
        }
        if submits.is_empty() && self.wanted > self.reported {
            submits.push(Submit::default());
        }
        if let Some(first) = submits.first_mut() {
            (first.frames_taken, self.reported) = (self.received, self.received);
        }
    }
}
