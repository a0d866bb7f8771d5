//! Sending a client that only writes to another server, when writers have filled this one's front.
//! A crowd's servers have [a rule of their own](crate::crowd_writers).

use meridian_mesh::{Health, Load, Presence};
use meridian_world::{Moment, ServerId, timing};

use crate::routes::Heard;

/// A server aims to have its front no busier than this, in percent.
const TARGET: i16 = 50;
/// Measures of time differ by about this much from moment to moment, so less is no reason to act.
const NOISE: i16 = 5;
/// A viewer's socket takes as much of a front's time as so many changes in each tick.
const CHANGES_FOR_A_VIEWER: usize = 12;
/// Writers are why a front is busy if they bring at least one part in so many of its work.
const WORK_OVER_WRITERS: u64 = 3;

/// Changes are averaged over so many reviews. Writers move by the first average, and have evened out before the second,
/// by which patches are cut, has followed a leap.
const REVIEWS_REMEMBERED: [f32; 2] = [3.0, 200.0];
/// A front that is this busy is as good as full.
const FULL_FRONT: Load = Load(85);

#[derive(Default)]
pub(crate) struct Writers {
    /// The changes that all clients bring: as last counted, and being counted.
    changes: u64,
    tally: u64,
    /// Their two averages.
    averages: [f32; 2],
    /// The changes that would be as much work as its viewers are.
    for_viewers: u64,
    /// The share of the front's time that has been sent away since this moment, and still shows as busy.
    sent_away: (Moment, i16),
    /// Since when the server's work has taken all of its time.
    full_since: Option<Moment>,
}

impl Writers {
    /// Counts one client's changes. Each client is counted once between two reviews.
    pub fn count(&mut self, changes: u64) {
        self.tally += changes;
    }

    /// Ends the count, and returns the two averages of the changes that clients bring in a tick. The server has so
    /// many `views`, and says `own` of itself.
    pub fn review(&mut self, now: Moment, views: u32, own: &Presence) -> [f32; 2] {
        self.changes = std::mem::take(&mut self.tally);
        self.for_viewers = CHANGES_FOR_A_VIEWER as u64 * u64::from(views);
        let is_full = own.load >= Load::FULL || own.front_busy >= FULL_FRONT;
        self.full_since = is_full.then(|| self.full_since.unwrap_or(now));
        for (average, reviews) in self.averages.iter_mut().zip(REVIEWS_REMEMBERED) {
            *average += (self.changes as f32 - *average) / reviews;
        }
        self.averages
    }

    /// Whether the server has been full for longer than a busy neighbour's hiccup lasts. Beside a
    /// resting peer, being full is no hiccup.
    pub fn is_server_full(&self, now: Moment, heard: &Heard) -> bool {
        let is_one_resting = || heard.values().any(|it| it.health == Health::Slow);
        self.full_since.is_some_and(|since| now - since >= timing::FULL_FOR || is_one_resting())
    }

    /// Whether they bring much of the front's work. If not, one that leaves relieves it little, and all
    /// of that one's changes cross the network from then on.
    pub fn are_much_of_the_work(&self) -> bool {
        WORK_OVER_WRITERS * self.changes >= self.changes + self.for_viewers
    }

    /// The server for a writer that brings so many `changes` to this server's `own` front, if it
    /// should go. It goes only to a server that would then be no busier than this one, and `lot` chooses among those.
    pub fn shed(
        &mut self,
        now: Moment,
        own: &Presence,
        changes: u64,
        heard: &Heard,
        lot: u64,
    ) -> Option<ServerId> {
        if now - self.sent_away.0 > timing::WRITER_MOVE {
            self.sent_away = (now, 0);
        }
        let share =
            (u64::from(own.front_busy.0) * changes).checked_div(self.changes.max(changes))? as i16;
        let busy = own.front_busy.0 as i16 - self.sent_away.1;
        if busy <= TARGET + NOISE || share == 0 || own.is_starved {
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

    /// A writer that moves sends its whole backlog again, and in a general squeeze every writer has one.
    #[test]
    fn a_writer_leaves_a_full_front_unless_that_is_only_short_of_cpu() {
        let idle = Presence { health: Health::Healthy, front_busy: Load(5), ..Presence::default() };
        let heard = Heard::from([(ServerId(0), idle.clone())]);
        let refuges = [false, true].map(|is_starved| {
            let own = Presence { front_busy: Load::FULL, is_starved, ..idle.clone() };
            Writers { changes: 1000, ..Writers::default() }.shed(Moment(0), &own, 100, &heard, 0)
        });
        assert_eq!(refuges, [Some(ServerId(0)), None]);
    }

    #[test]
    fn only_the_excess_goes_and_never_a_writer_that_would_only_move_the_problem() {
        let idle = Presence { health: Health::Healthy, front_busy: Load(5), ..Presence::default() };
        let own = Presence { front_busy: Load::FULL, ..idle.clone() };
        let heard = Heard::from([(ServerId(0), idle)]);
        let sent_away = [100, 900].map(|changes| {
            let mut writers = Writers { changes: 1000, ..Writers::default() };
            (0..10).filter_map(|_| writers.shed(Moment(0), &own, changes, &heard, 0)).count()
        });
        assert_eq!(sent_away, [5, 0]);
    }
}
