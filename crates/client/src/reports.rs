//! Telling a server how many frames the game has taken, so that it sends no more than that can take.

use meridian_protocol::wire::Notice;

/// One connection's frames. Reports ride on changes, and go alone only when the server asks.
#[derive(Debug, Default)]
pub(crate) struct Reports {
    /// Whether the server has said that it wants them.
    is_wanted: bool,
    applied: u64,
    reported: u64,
    /// The counts of frames that the oldest and the newest open request ask for.
    asked: Option<[u64; 2]>,
}

impl Reports {
    pub fn set_wanted(&mut self, is_wanted: bool) {
        self.is_wanted = is_wanted;
    }

    /// Counts a whole message. With `report`, the server wants to hear when all frames so far have been taken.
    pub fn note_message(&mut self, notice: &Notice, frame: &[u8]) {
        self.applied += u64::from(!frame.is_empty());
        if notice.report && self.applied > self.reported {
            self.asked =
                Some([self.asked.map_or(self.applied, |[oldest, _]| oldest), self.applied]);
        }
    }

    /// Whether a report can't wait for a change, if the newest frames are `untaken`.
    pub fn is_due(&self, untaken: u64) -> bool {
        let taken = self.applied.saturating_sub(untaken);
        self.asked.is_some_and(|[oldest, _]| oldest <= taken) && self.is_wanted
    }

    /// What the next Submit says: the count of frames taken, or 0 if that has not risen.
    pub fn take(&mut self, untaken: u64) -> u64 {
        let taken = self.applied.saturating_sub(untaken);
        if !self.is_wanted || taken <= self.reported {
            return 0;
        }
        let still_open = self.asked.filter(|&[_, newest]| newest > taken);
        self.asked = still_open.map(|[oldest, newest]| [oldest.max(taken + 1), newest]);
        self.reported = taken;
        taken
    }
}
