//! Evening out the clients that only write, while this server is in a crowd's team.
//!
//! Their changes take seats, so each one that moves has the patches cut again. They therefore go by their own counts alone,
//! which no cut changes, and stay once those are even.

use meridian_mesh::{Health, Occupancy, Presence};
use meridian_world::{Moment, ServerId, timing};

use crate::routes::Heard;

/// A writer goes only to a server that has this many of its size fewer, so that it never comes straight back.
const GAP_IN_WRITERS: f32 = 1.5;
/// Nor is a gap of less than this part of a server's seats worth a move.
const LEAST_GAP: f32 = 0.05;

#[derive(Default)]
pub(crate) struct CrowdWriters {
    /// The seats of the writers that have been sent away since this moment, and still show in the count.
    sent_away: (Moment, f32),
}

impl CrowdWriters {
    /// The server for a writer that takes so many `seats` on `me`, if it should go. `lot` chooses among those that would do.
    pub fn shed(
        &mut self,
        now: Moment,
        (me, seats): (ServerId, f32),
        heard: &Heard,
        lot: u64,
    ) -> Option<ServerId> {
        if now - self.sent_away.0 > timing::WRITER_MOVE + timing::LOAD_MEMORY {
            self.sent_away = (now, 0.0);
        }
        let share = |it: Occupancy, more: f32| (it.brought.count() + more) / it.seats.max(1) as f32;
        let own = heard.get(&me).filter(|it| seats > 0.0 && !it.is_starved)?;
        let own_share = share(own.occupancy, -self.sent_away.1);
        let would_do = |&Presence { health, occupancy: its, ref helping, .. }: &Presence| {
            // A member of a team makes room by passing views on.
            let has_room = !helping.is_empty() || its.taken() + seats <= its.seats as f32;
            health == Health::Healthy
                && has_room
                && share(its, GAP_IN_WRITERS * seats).max(share(its, 0.0) + LEAST_GAP) <= own_share
        };
        let fit = Vec::from_iter(heard.iter().filter(|(_, it)| would_do(it)).map(|(id, _)| *id));
        let server = fit[lot.checked_rem(fit.len() as u64)? as usize];
        self.sent_away = (now, self.sent_away.1 + seats);
        Some(server)
    }
}

#[cfg(test)]
mod tests {
    use meridian_mesh::{Load, Seats};
    use meridian_world::RegionId;

    use super::*;

    #[test]
    fn writers_leave_a_member_until_it_has_its_share_however_busy_its_front_is() {
        let member = |(id, (brought, front_busy)): (u32, (f32, Load))| {
            let brought = Seats::from_count(brought);
            let occupancy = Occupancy { seats: 4000, brought, ..Occupancy::default() };
            let (health, helping) = (Health::Healthy, vec![RegionId(0)]);
            (
                ServerId(id),
                Presence { health, helping, occupancy, front_busy, ..Presence::default() },
            )
        };
        let sent_away = [(1400.0, Load(20)), (600.0, Load::FULL)].map(|own| {
            let heard = Heard::from_iter((0..).zip([own, (400.0, Load(5))]).map(member));
            let mut writers = CrowdWriters::default();
            (0..10).filter_map(|_| writers.shed(Moment(0), (ServerId(0), 200.0), &heard, 0)).count()
        });
        assert_eq!(sent_away, [4, 0]);
    }
}
