//! Sending a client that only writes to another server, when writers have filled this one's front.

use meridian_mesh::{Health, Load, Presence};
use meridian_world::{Moment, ServerId, timing};

use crate::{
    busy::{NOISE, TARGET},
    routes::Heard,
};

#[derive(Default)]
pub(crate) struct Writers {
    /// The changes that all clients bring: as last counted, and being counted.
    changes: u64,
    tally: u64,
    /// The share of the front's time that has been sent away since this moment, and still shows as busy.
    sent_away: (Moment, i16),
}

impl Writers {
    /// Counts one client's changes. Each client is counted once between two reviews.
    pub fn count(&mut self, changes: u64) {
        self.tally += changes;
    }

    pub fn review(&mut self) {
        self.changes = std::mem::take(&mut self.tally);
    }

    /// The server for a writer that brings so many `changes` to a `front` that is so busy, if it
    /// should go. It goes only to a server that would then be no busier than this one, and `lot` chooses among those.
    pub fn shed(
        &mut self,
        now: Moment,
        front: Load,
        changes: u64,
        heard: &Heard,
        lot: u64,
    ) -> Option<ServerId> {
        if now - self.sent_away.0 > timing::WRITER_MOVE {
            self.sent_away = (now, 0);
        }
        let share = (u64::from(front.0) * changes).checked_div(self.changes.max(changes))? as i16;
        let busy = front.0 as i16 - self.sent_away.1;
        if busy <= TARGET + NOISE || share == 0 {
            return None;
        }
        let has_room = |said: &Presence| {
            said.health == Health::Healthy
                && said.front_busy.0 as i16 + share <= TARGET.max(busy - share)
                && said.host_busy.0 as i16 <= TARGET
        };
        let fit = Vec::from_iter(
            heard.iter().filter(|(_, said)| has_room(said)).map(|(server, _)| *server),
        );
        let server = fit[lot.checked_rem(fit.len() as u64)? as usize];
        self.sent_away = (now, self.sent_away.1 + share);
        Some(server)
    }
}
