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
        // A writer that moves sends its whole backlog again. While most servers are overloaded every writer
        // has one, and all would go to the same few servers.
        if Load::median(heard.values().filter_map(Presence::working_load)) >= Load::OVERLOADED {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Where one of ten equal writers goes from a full front, if server 0 is idle and the others have these loads.
    fn refuge(loads: [u16; 3]) -> Option<ServerId> {
        let said = |load: u16| Presence {
            health: Health::Healthy,
            load: Load(load),
            front_busy: Load(load.min(100)),
            ..Presence::default()
        };
        let heard = (0..).map(ServerId).zip([5].into_iter().chain(loads).map(said)).collect();
        let mut writers = Writers { changes: 1000, ..Writers::default() };
        writers.shed(Moment(0), Load::FULL, 100, &heard, 0)
    }

    #[test]
    fn a_writer_leaves_a_full_front_unless_most_servers_are_overloaded() {
        assert_eq!(refuge([800, 95, 95]), Some(ServerId(0)));
        assert_eq!(refuge([800, 800, 800]), None);
    }
}
