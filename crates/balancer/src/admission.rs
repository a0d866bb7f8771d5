//! Whether there is a seat for one more player, in a crowd's team and in the whole cluster.
//!
//! It goes by the same [seats](crate::capacity) as the planner, which has asked for helpers well before a team has none
//! left. Servers that can get no more help take players beyond their seats, for as long as they are on time.
//!
//! A login to a crowd is also work for every fan that sees it come, and costs most in its first seconds. So a rush can
//! overload a team that has seats for all, and is let in only as fast as the team has time for.

use meridian_mesh::{Load, Presence};

/// Servers that have room overrun up to an eighth of their steps in a rush, and deadlines are missed
/// from about a half. journal/no-room.md has the measurements.
const MOST_OVERRUNS: Load = Load(25);
/// Fronts that are busier than this on average can't catch up after a late step.
const MOST_FRONT_BUSY: Load = Load(70);
/// A rating may be wrong either way. So a server has no room once it is as busy as its seats are planned to make it,
/// and has some below this load.
const HALF_IDLE: Load = Load(45);
/// The share of a rush that gets in falls from all to none between these mean loads. The front's step and the views' follow
/// each other, so from about the second most of them overrun.
const RUSH_LOADS: [f32; 2] = [50.0, 64.0];
/// A server whose views take under one part in so many of its rating, and whose front is no busier than that, is all but
/// idle. Refusing players would not cure its lateness.
const RATING_OVER_IDLE: f32 = 80.0;
const IDLE_FRONT: Load = Load(25);

/// What there is for one more player.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vacancy {
    /// A seat.
    Free,
    /// A seat, unless the player is one of a rush.
    Scarce,
    /// Those who are in are served well, but would not be if more came.
    Full,
}

/// What a `team` has for the player who has drawn this `lot`.
pub(crate) fn vacancy<'a>(team: impl Iterator<Item = &'a Presence> + Clone, lot: u64) -> Vacancy {
    let loads: f32 = team.clone().map(|it| f32::from(it.load.0)).sum();
    let [all, none] = RUSH_LOADS;
    let most = all + (none - all) * f32::from(lot as u8) / f32::from(u8::MAX);
    match loads > most * team.clone().count() as f32 {
        _ if are_full(team) => Vacancy::Full,
        true => Vacancy::Scarce,
        false => Vacancy::Free,
    }
}

/// Whether none of the `servers` has room, and those who are in would soon be late.
///
/// Neither sign is enough alone. Servers can be on time far beyond their seats, and one that overruns in a rush is
/// soon relieved if another has room.
pub(crate) fn are_full<'a>(servers: impl Iterator<Item = &'a Presence> + Clone) -> bool {
    let exceeds = |most: Load, of: fn(&Presence) -> Load| {
        servers.clone().map(|it| i32::from(of(it).0) - i32::from(most.0)).sum::<i32>() > 0
    };
    // This is asked at every step, and the first server usually settles it.
    !servers.clone().any(has_room)
        && (exceeds(MOST_OVERRUNS, |it| it.overruns)
            || exceeds(MOST_FRONT_BUSY, |it| it.front_busy))
}

fn has_room(said: &Presence) -> bool {
    let its = said.occupancy;
    its.taken() < its.seats as f32 && said.load < Load::SEATED
        || said.load < HALF_IDLE && said.overruns < MOST_OVERRUNS
        || RATING_OVER_IDLE * its.views.count() < its.rated as f32 && said.front_busy <= IDLE_FRONT
}

#[cfg(test)]
mod tests {
    use meridian_mesh::{Occupancy, Seats};

    use super::*;

    /// For each server of 4,000 seats: its views, its load, and the share of its steps that overrun.
    fn said(servers: [[u16; 3]; 3]) -> [Presence; 3] {
        servers.map(|[views, load, overruns]| {
            let views = Seats::from_count(views.into());
            let occupancy = Occupancy { rated: 4000, seats: 4000, views, ..Occupancy::default() };
            Presence { occupancy, load: Load(load), overruns: Load(overruns), ..<_>::default() }
        })
    }

    fn is_full(servers: [[u16; 3]; 3]) -> bool {
        are_full(said(servers).iter())
    }

    #[test]
    fn ever_less_of_a_rush_gets_in_as_a_team_runs_out_of_time_though_it_has_seats() {
        let percent_in = [45, 57, 70].map(|load| {
            let team = said([[2000, load, 5]; 3]);
            100 * (0..256).filter(|lot| vacancy(team.iter(), *lot) == Vacancy::Free).count() / 256
        });
        assert_eq!(percent_in, [100, 50, 0]);
    }

    #[test]
    fn servers_are_full_once_none_has_room_and_many_steps_overrun() {
        assert!(is_full([[4500, 80, 30], [4500, 80, 30], [4500, 80, 20]]));
        assert!(is_full([[4500, 95, 90], [4500, 55, 0], [4500, 55, 0]]), "nobody can relieve one");
        assert!(!is_full([[6000, 90, 10]; 3]), "they are beyond their seats, and on time");
        assert!(!is_full([[4500, 95, 100], [4500, 95, 100], [3000, 55, 40]]), "one has seats");
        assert!(!is_full([[3, 150, 60]; 3]), "they are all but idle, and are woken late");
    }

    #[test]
    fn a_wrong_rating_neither_keeps_players_out_nor_lets_them_all_in() {
        assert!(is_full([[2000, 90, 60]; 3]));
        assert!(!is_full([[4500, 95, 100], [4500, 95, 100], [4500, 30, 0]]));
    }
}
