//! How many [seats](crate::seats) this server has. That is the one measure of what it can take on.
//!
//! - **It measures** the server's rating, the share of its CPU that it really gets, and whether it keeps up.
//! - **It moves** the number of seats. A robbed server loses only those that are empty, so it is given less and gives nothing
//!   up. One that is *short* of time keeps those that it has shown it can serve, and the planner finds others for the rest.
//! - **It stops** since a cut is worked out afresh from the work that is still here, and seats come back only slowly.
//!   Nothing changes unless most other servers are well, so an overload of all of them moves nothing.
//!
//! journal/one-measure-of-capacity.md has the measurements.

use std::time::Duration;

use meridian_mesh::{Load, Presence, Shortfall, Supply};
use meridian_world::{Moment, timing};

/// A server is short from this load on, if that is so many times the usual one. Its steps are uneven, so some are late by then.
const SHORT: Load = Load(85);
const STANDS_OUT: f32 = 4.0 / 3.0;
/// A load wavers, so it has caught up only once that is under this part of the one at which it fell behind.
const CAUGHT_UP: f32 = 0.88;
/// A server that uses so many times as much CPU as another uses about as much. Its work costs more while it is robbed.
const ABOUT_AS_MUCH: f32 = 1.2;
/// A backlog makes a load rise faster than the work does, so no cut leaves less than this part of the work.
const DEEPEST_CUT: f32 = 0.4;
/// It must have been short for this long, since a neighbour's burst or a spell of arrivals ends by itself.
const PATIENCE: Duration = Duration::from_secs(3);
/// It has less if its machine withholds this much CPU, so that its viewers are on time within [`timing::RECOVERY`].
const ROBBED: f32 = 0.2;
const PATIENCE_WHEN_ROBBED: Duration = Duration::from_millis(1500);
/// The views that a cut has left without seats have gone within about this time.
const TIME_TO_GO: Duration = Duration::from_secs(2);
/// Fewer seats than this part of its rating would relieve no server.
const LEAST_SHARE: f32 = 1.0 / 16.0;
/// Every change of seats shifts a crowd's patches. So empty ones go only once no more than this part is left,
const WORTH_SAYING: f32 = 0.8;
/// and all come back once it gets this share of its CPU.
const WHOLE: f32 = 0.9;
/// Otherwise they come back in steps of this part of its rating, each after so long at ease.
const STEP_BACK: f32 = 1.0 / 8.0;
const CALM: Duration = timing::RECOVERY;
/// The part of its average load that each review leaves, and of its average share of CPU, which comes in bursts.
const KEPT_OF_LOAD: f32 = 0.8;
const KEPT_OF_SPEED: f32 = 0.95;

/// How a server stands at one review.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Signs {
    pub rated: u32,
    /// The seats that all its work takes.
    pub taken: f32,
    /// That of its front and its views. Fewer views would not relieve its host or its disk.
    pub load: Load,
    /// What it gets of its machine's CPU.
    pub cpu: Supply,
    /// How its peers stand, if most of them keep up.
    pub peers: Option<Peers>,
}

/// The other servers that are at work.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Peers {
    median_load: Load,
    /// The most CPU that one of them uses and keeps up with.
    most_millicores: u16,
}

impl Peers {
    /// `None` unless over two thirds keep up. A bare majority is not enough: when all lose a little, those with the least
    /// work still do.
    pub fn if_well<'a>(peers: impl Iterator<Item = &'a Presence>) -> Option<Self> {
        let working = Vec::from_iter(peers.filter(|it| it.working_load().is_some()));
        let well = || working.iter().filter(|it| it.load < Load::FULL && !it.is_starved);
        let most_millicores = well().map(|it| it.cpu.millicores).max()?;
        let median_load = Load::median(working.iter().map(|it| it.load));
        (3 * well().count() > 2 * working.len()).then_some(Self { median_load, most_millicores })
    }

    /// The load from which a server is short, if it is robbed and has this `supply`. It bears more if they all use far less
    /// than it gets, since they may have none to spare.
    fn short_from(self, supply: Option<Supply>) -> f32 {
        let proven = f32::from(self.most_millicores) * ABOUT_AS_MUCH;
        let is_ease_proven = supply.is_none_or(|it| f32::from(it.millicores) < proven);
        let least = if is_ease_proven { SHORT } else { Load::BEHIND };
        f32::from(least.0).max(STANDS_OUT * f32::from(self.median_load.0))
    }
}

#[derive(Clone, Copy, Debug)]
enum State {
    /// It has the seats that its rating and its CPU are good for.
    Rated,
    /// It last cut them then, and gets none back for long. A machine on a quota looks well once it has less to do.
    Short { cut_at: Moment },
    /// It is trying more again.
    Recovering,
}

pub(crate) struct Capacity {
    /// The part of its rated seats that it has.
    share: f32,
    state: State,
    /// How long a cut holds. It doubles whenever the seats that came back were too many.
    hold: Duration,
    /// Averages of its load, and of the share of CPU that it gets.
    load: f32,
    speed: f32,
    /// Since when it has been late, or since its last cut.
    late_since: Option<Moment>,
    calm_since: Moment,
}

impl Default for Capacity {
    fn default() -> Self {
        Self {
            share: 1.0,
            state: State::Rated,
            hold: timing::FIRST_REST_WHEN_SLOW,
            load: 0.0,
            speed: 1.0,
            late_since: None,
            calm_since: Moment(0),
        }
    }
}

impl Capacity {
    pub fn shortfall(&self) -> Option<Shortfall> {
        match self.is_cut() {
            true => Some(Shortfall::Short),
            false => (self.share < 1.0).then_some(Shortfall::Robbed),
        }
    }

    fn is_cut(&self) -> bool {
        !matches!(self.state, State::Rated)
    }

    /// Returns its seats. Call it once a tick.
    pub fn review(&mut self, now: Moment, signs: Signs) -> u32 {
        let withheld = f32::from(signs.cpu.withheld.0) / f32::from(Load::FULL.0);
        let average = |old: f32, new: f32, kept: f32| new + kept * (old - new);
        self.load = average(self.load, signs.load.0.into(), KEPT_OF_LOAD);
        self.speed = average(self.speed, 1.0 - withheld, KEPT_OF_SPEED);
        let filled = signs.taken / signs.rated.max(1) as f32;
        let served = filled * f32::from(Load::SEATED.0) / self.load.max(1.0);
        let supplied = self.speed.max(served).max(filled).min(1.0);

        let load = self.load.min(signs.load.0.into());
        let is_robbed = withheld >= ROBBED;
        // One that fills its own cores, as a stand-in may, has more to do than its peers, and not less CPU.
        let supply = (is_robbed && !signs.cpu.is_used_up).then_some(signs.cpu);
        let short_from = signs.peers.map(|it| it.short_from(supply));
        let part = if self.late_since.is_some() { CAUGHT_UP } else { 1.0 };
        let is_late = short_from.is_some_and(|it| load >= part * it);
        let is_shedding =
            matches!(self.state, State::Short { cut_at } if now - cut_at < TIME_TO_GO);
        let patience = if is_robbed { PATIENCE_WHEN_ROBBED } else { PATIENCE };
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        if self.load
            >= signs.peers.map_or(Load::SEATED, |it| it.median_load.max(Load::SEATED)).0.into()
        {
            self.calm_since = now;
        }
        if self.late_since.is_some_and(|since| now - since >= patience) && !is_shedding {
            self.cut(now, filled * DEEPEST_CUT.max(f32::from(Load::SEATED.0) / load));
        } else if is_shedding && signs.load < Load::SEATED {
            // It has caught up before all those views have gone, so the rest can stay.
            self.share = filled.clamp(self.share, 1.0);
        } else if self.speed >= WHOLE && !self.is_cut() {
            self.share = 1.0;
        } else if signs.peers.is_some() && supplied < WORTH_SAYING * self.share {
            (self.share, self.calm_since) = (supplied, now);
        } else if now - self.calm_since >= CALM {
            self.regain(now, supplied);
        }
        self.share = self.share.max(LEAST_SHARE);
        (self.share * signs.rated as f32).round() as u32
    }

    fn cut(&mut self, now: Moment, share: f32) {
        self.hold = match self.state {
            State::Rated => timing::FIRST_REST_WHEN_SLOW,
            State::Short { .. } => self.hold,
            State::Recovering => timing::LONGEST_REST_WHEN_SLOW.min(2 * self.hold),
        };
        self.share = self.share.min(share);
        self.state = State::Short { cut_at: now };
        self.late_since = Some(now);
    }

    /// Takes a step back toward the share that its machine is `supplied` for.
    fn regain(&mut self, now: Moment, supplied: f32) {
        if matches!(self.state, State::Short { cut_at } if now - cut_at < self.hold) {
            return;
        }
        let most = if supplied >= WORTH_SAYING { 1.0 } else { supplied };
        (self.share, self.calm_since) = (self.share.max(most.min(self.share + STEP_BACK)), now);
        self.state = match self.state {
            State::Short { .. } | State::Recovering if self.share < most => State::Recovering,
            _ => State::Rated,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WELL: Signs = Signs {
        rated: 4000,
        taken: 1600.0,
        load: Load(35),
        cpu: Supply { millicores: 900, withheld: Load(0), is_used_up: false },
        peers: Some(Peers { median_load: Load(35), most_millicores: 1000 }),
    };

    fn robbed(withheld: u16, load: u16) -> Signs {
        Signs { load: Load(load), cpu: Supply { withheld: Load(withheld), ..WELL.cpu }, ..WELL }
    }

    /// The seats, to the nearest hundred, after each stretch of so many tenths of a second.
    fn seats_after<const N: usize>(stretches: [(u32, Signs); N]) -> [u32; N] {
        let (mut capacity, mut now) = (Capacity::default(), Moment(0));
        stretches.map(|(tenths, signs)| {
            let seats = (0..tenths).map(|_| {
                now = now + timing::TICK;
                capacity.review(now, signs)
            });
            (seats.last().unwrap() + 50) / 100 * 100
        })
    }

    #[test]
    fn a_robbed_server_that_keeps_up_loses_only_empty_seats() {
        let seats = [(10, 40), (40, 58), (70, 80)]
            .map(|(withheld, load)| seats_after([(20, WELL), (100, robbed(withheld, load))])[1]);
        assert!(seats[0] == 4000 && (2400..=3000).contains(&seats[1]), "{seats:?}");
        assert!((1600..=2000).contains(&seats[2]), "{seats:?}");
    }

    #[test]
    fn one_that_is_short_keeps_the_seats_that_it_can_serve_and_no_fewer_if_no_view_leaves() {
        let [_, soon, later] =
            seats_after([(20, WELL), (25, robbed(60, 120)), (600, robbed(60, 120))]);
        assert!((800..=1000).contains(&soon) && later == 800, "{soon}, and later {later}");
    }

    #[test]
    fn a_burst_of_theft_costs_a_server_seats_that_are_taken_only_if_it_lasts() {
        let is_cut = |tenths, load| seats_after([(20, WELL), (tenths, robbed(60, load))])[1] < 1600;
        assert_eq!(
            [is_cut(15, 110), is_cut(25, 110), is_cut(12, 400), is_cut(18, 220)],
            [false, true, false, true]
        );
    }

    #[test]
    fn one_that_catches_up_before_its_views_have_gone_has_seats_for_the_rest() {
        let half_way = Signs { taken: 1300.0, ..WELL };
        assert_eq!(seats_after([(20, robbed(60, 200)), (1, half_way)]), [600, 1300]);
    }

    #[test]
    fn one_that_is_rated_too_high_finds_out_but_not_from_two_late_seconds() {
        let late = robbed(0, 120);
        assert_eq!(seats_after([(20, late), (5, WELL), (45, late)]), [4000, 4000, 800]);
    }

    #[test]
    fn no_seat_goes_while_most_servers_are_nearly_as_late_or_a_third_are_starved() {
        let peers = |[load, short]: [u16; 2]| {
            let mut peers = vec![Presence { load: Load(load), ..Presence::default() }; 6];
            peers[..short.into()].iter_mut().for_each(|it| it.is_starved = true);
            let signs = Signs { peers: Peers::if_well(peers.iter()), ..robbed(5, 110) };
            seats_after([(100, signs)])[0]
        };
        assert_eq!([[95, 0], [170, 0], [40, 2], [40, 1]].map(peers), [4000, 4000, 4000, 900]);
    }

    #[test]
    fn a_robbed_server_bears_more_if_no_other_has_shown_that_it_gets_as_much_cpu() {
        let peers = Some(Peers { median_load: Load(35), most_millicores: 700 });
        let seats = [110, 160].map(|load| seats_after([(50, Signs { peers, ..robbed(60, load) })]));
        assert!(seats[0][0] >= 1600 && seats[1][0] < 1000, "{seats:?}");
    }

    #[test]
    fn one_that_has_filled_its_own_cores_needs_no_such_proof() {
        let cpu = Supply { millicores: 2000, withheld: Load(60), is_used_up: true };
        assert_eq!(seats_after([(50, Signs { cpu, load: Load(112), ..WELL })]), [900]);
    }

    #[test]
    fn seats_come_back_in_steps_after_half_a_minute_and_twice_as_late_after_a_relapse() {
        let (short, eased) = ((40, robbed(60, 120)), Signs { taken: 800.0, ..WELL });
        let seats =
            seats_after([short, (270, eased), (60, eased), short, (550, eased), (450, eased)]);
        assert_eq!(seats, [800, 800, 1300, 800, 800, 4000]);
    }
}
