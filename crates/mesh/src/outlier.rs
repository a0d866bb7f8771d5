//! Whether this server is slow in a way that the others could mend, by taking its work.
//!
//! Each server judges only itself, from its peers' heartbeats. When most are behind, none stands
//! out, and nothing moves. A server that rests counts as behind, so at most half ever rest.
//!
//! There are two ways to stand out. A server that is overloaded while it waits for something does so within three
//! heartbeats. One whose machine withholds far more CPU than most does so once it has *lagged* for longer: it stays
//! overloaded, or its host has no time left. A smaller want of CPU is no matter for a verdict. Such a server has fewer
//! seats, and gives up some views.
//!
//! A host with so little CPU that its heartbeats are late is [found out by its pacemaker](crate::starvation) instead.

use std::time::Duration;

use meridian_world::{Moment, timing};

use crate::{Condition, Load, Presence, Waiting, comparison::Comparison};

/// It must stand out at so many heartbeats in a row. If its peers have all become slow too, that
/// gives them time to say so, however slow the heartbeats are.
const HEARTBEATS_TO_CONFIRM: u32 = 3;
/// A server that only lags must stand out for this long without a break. Neighbours are busy in shorter bursts,
/// and its first views have left by then.
const LAG_TO_CONFIRM: Duration = timing::LOAD_MEMORY.saturating_mul(3);
/// A host that is this busy keeps its input waiting, though its turns may begin on time.
const ALL_THE_TIME: Load = Load(95);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// It has stood out at so many heartbeats in a row.
    Working {
        strikes: u32,
    },
    Resting {
        until: Moment,
    },
}

/// One server's judgement of itself.
pub struct Outlier {
    state: State,
    /// Since when it has stood out by lagging.
    lags_since: Option<Moment>,
    rest: Duration,
    returned_at: Option<Moment>,
    /// Until then the servers are still starting, or coming out of an overload at different speeds.
    /// To be the last of them is not to be slow.
    settles_at: Option<Moment>,
    /// Whether its rest ends as planned, even if it is behind meanwhile.
    is_returning: bool,
}

impl Default for Outlier {
    fn default() -> Self {
        Self {
            state: State::Working { strikes: 0 },
            lags_since: None,
            rest: timing::FIRST_REST_WHEN_SLOW,
            returned_at: None,
            settles_at: None,
            is_returning: false,
        }
    }
}

impl Outlier {
    /// Whether this server's work is to go to the others.
    pub fn is_slow(&self) -> bool {
        matches!(self.state, State::Resting { .. })
    }

    /// For how much longer it rests, unless it falls behind again.
    pub fn rest_left(&self, now: Moment) -> Duration {
        if let State::Resting { until } = self.state { until - now } else { Duration::ZERO }
    }

    /// Whether it is still taking its work back after a rest.
    pub fn is_just_back(&self, now: Moment) -> bool {
        self.returned_at.is_some_and(|then| now - then < timing::RECOVERY)
    }

    /// It spends what is left of its rest on catching up, so being behind doesn't prolong that.
    pub fn begin_return(&mut self) {
        self.is_returning = self.is_slow();
    }

    /// Compares this machine's `condition` with those of its `peers`, once a heartbeat.
    ///
    /// It stands out only if it is waiting for something or has a poor supply of CPU, rather than working. A crowd
    /// or a rush of logins would overload the next server just as well.
    pub fn review<'a>(
        &mut self,
        now: Moment,
        condition: Condition,
        peers: impl Iterator<Item = &'a Presence>,
    ) {
        let Condition { load: own, host_load, host_busy, supply, waiting } = condition;
        let peers = Comparison::new(condition, peers);
        let settles_at = self.settles_at.get_or_insert(now + timing::RECOVERY);
        if peers.are_mostly_overloaded() {
            *settles_at = (now + timing::SETTLING_AFTER_OVERLOAD).max(*settles_at);
        }
        let is_starved = own >= Load::OVERLOADED && waiting.is_some();
        let is_settled = now >= *settles_at;
        let is_worse_off = is_starved && is_settled && peers.are_better_off();
        let is_host_behind = host_load >= Load::BEHIND;
        // Peers that have no room for all of its work may have some for a part.
        let needs_only_seats = matches!(waiting, Some(Waiting::Cpu(_)))
            && own < Load::FAR_BEHIND
            && !(is_host_behind || peers.have_room());
        let stands_out = is_worse_off && !needs_only_seats;
        let is_robbed = !supply.is_used_up && peers.are_mostly_at_ease();
        let is_host_full = host_load >= Load::FULL || host_busy >= ALL_THE_TIME;
        let lags = is_worse_off || is_robbed && (own >= Load::OVERLOADED || is_host_full);
        self.lags_since = (lags && is_settled).then(|| self.lags_since.unwrap_or(now));
        let has_lagged = self.lags_since.is_some_and(|since| now - since >= LAG_TO_CONFIRM);
        self.is_returning &= self.is_slow();
        self.state = match self.state {
            State::Resting { .. } if own >= Load::BEHIND && !self.is_returning => {
                State::Resting { until: now + self.rest }
            }
            // It was only the first to feel what has now struck them all, and they need it back.
            State::Resting { .. } if peers.are_mostly_overloaded() => State::Working { strikes: 0 },
            State::Resting { until } if now < until => return,
            State::Resting { .. } => {
                self.returned_at = Some(now);
                State::Working { strikes: 0 }
            }
            _ if !(stands_out || has_lagged) => State::Working { strikes: 0 },
            State::Working { strikes } if !has_lagged && strikes + 1 < HEARTBEATS_TO_CONFIRM => {
                State::Working { strikes: strikes + 1 }
            }
            State::Working { .. } => return self.begin_rest(now),
        };
    }

    /// Whether it may be found slow just now.
    pub fn is_settled(&self, now: Moment) -> bool {
        self.settles_at.is_some_and(|then| now >= then)
    }

    /// It has been found slow.
    pub fn begin_rest(&mut self, now: Moment) {
        let is_relapse = self.returned_at.is_some_and(|then| now - then < self.rest);
        self.rest = if is_relapse {
            timing::LONGEST_REST_WHEN_SLOW.min(2 * self.rest)
        } else {
            timing::FIRST_REST_WHEN_SLOW
        };
        self.state = State::Resting { until: now + self.rest };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Health, Supply};

    const STARVED: Option<Waiting> = Some(Waiting::Cpu(cpu(100, 80)));
    /// A supply that plays no part.
    const AMPLE: Supply = cpu(1000, 0);

    const fn cpu(millicores: u16, withheld_percent: u16) -> Supply {
        Supply { millicores, withheld: Load(withheld_percent), is_used_up: false }
    }

    fn condition(load: u16, supply: Supply, waiting: Option<Waiting>) -> Condition {
        Condition { load: Load(load), host_load: Load(0), host_busy: Load(0), supply, waiting }
    }

    /// A peer at this load, which uses 400 thousandths of a core.
    fn busy(load: u16) -> Presence {
        Presence {
            health: Health::Healthy,
            load: Load(load),
            cpu: cpu(400, 0),
            ..Presence::default()
        }
    }

    /// A server that has been running for long enough to judge itself.
    fn settled() -> Outlier {
        Outlier { settles_at: Some(Moment(0)), ..Outlier::default() }
    }

    fn is_slow_after_a_while(
        outlier: &mut Outlier,
        own: (u16, Option<Waiting>),
        peers: &[Presence],
    ) -> bool {
        (0..10)
            .for_each(|_| outlier.review(Moment(0), condition(own.0, AMPLE, own.1), peers.iter()));
        outlier.is_slow()
    }

    fn is_slow(own: (u16, Option<Waiting>), peers: &[Presence]) -> bool {
        is_slow_after_a_while(&mut settled(), own, peers)
    }

    /// The seconds at which a server comes back, if it is starved whenever it has work, and has
    /// this load without.
    fn returns(idle_load: u16) -> Vec<u64> {
        let (mut outlier, mut returns) = (settled(), Vec::new());
        for second in 0..500 {
            let was_slow = outlier.is_slow();
            let own = if was_slow {
                condition(idle_load, AMPLE, None)
            } else {
                condition(900, AMPLE, STARVED)
            };
            outlier.review(Moment(second * 1_000_000), own, [busy(30)].iter());
            returns.extend((was_slow && !outlier.is_slow()).then_some(second));
        }
        returns
    }

    #[test]
    fn a_server_is_slow_only_if_it_stands_out() {
        assert!(is_slow((900, STARVED), &[30, 30, 900].map(busy)));
        assert!(!is_slow((200, STARVED), &[10; 3].map(busy)), "it keeps its deadlines");
        assert!(!is_slow((2000, STARVED), &[30, 200, 200].map(busy)), "most are behind");
        assert!(!is_slow((900, None), &[30; 3].map(busy)), "it has much to do");
        assert!(!is_slow((900, STARVED), &[]), "it is alone");
    }

    #[test]
    fn peers_that_keep_up_by_having_little_to_do_prove_nothing() {
        let idle = Presence { cpu: cpu(40, 0), ..busy(5) };
        let peers = [idle.clone(), idle, busy(400)];
        assert!(!is_slow((900, STARVED), &peers));
        assert!(is_slow((900, STARVED), &peers[..2]), "nobody else is in trouble");
        assert!(is_slow((900, Some(Waiting::Disk)), &peers), "their disks are at work");
        let resting = Presence { health: Health::Slow, ..busy(5) };
        assert!(!is_slow((900, Some(Waiting::Disk)), &[resting.clone(), resting, busy(30)]));
    }

    #[test]
    fn the_busiest_server_is_not_slow_while_its_idle_peers_are_kept_waiting_too() {
        let peers =
            |millicores| [(); 3].map(|()| Presence { cpu: cpu(millicores, 80), ..busy(20) });
        assert!(!is_slow((900, STARVED), &peers(40)));
        assert!(is_slow((900, STARVED), &peers(200)), "they get more all the same");
    }

    #[test]
    fn peers_that_are_behind_with_far_more_cpu_are_still_better_off() {
        let resting = Presence { health: Health::Slow, ..busy(5) };
        let peers = [resting, busy(400), busy(400), busy(30)];
        assert!(is_slow((2000, Some(Waiting::Cpu(cpu(20, 95)))), &peers));
        assert!(!is_slow((2000, STARVED), &peers));
    }

    /// After how many heartbeats a server with this `load`, `host_load` and `supply` is slow, among peers with such loads
    /// and so much withheld.
    fn lags_after(
        [load, host_load]: [u16; 2],
        supply: Supply,
        peers: [(u16, u16); 3],
    ) -> Option<u64> {
        let peers =
            peers.map(|(load, withheld)| Presence { cpu: cpu(1000, withheld), ..busy(load) });
        let own = Condition { host_load: Load(host_load), ..condition(load, supply, None) };
        let mut outlier = settled();
        (0..50).find(|beat| {
            outlier.review(Moment(beat * 100_000), own, peers.iter());
            outlier.is_slow()
        })
    }

    #[test]
    fn a_robbed_server_is_slow_only_if_it_stays_overloaded_or_its_host_is_behind() {
        let after = |loads| lags_after(loads, cpu(900, 60), [(40, 30), (75, 0), (50, 10)]);
        assert_eq!([[200, 50], [300, 50], [110, 110]].map(after), [None, Some(15), Some(15)]);
    }

    #[test]
    fn a_robbed_server_whose_host_never_rests_is_slow_though_its_load_is_low() {
        let own = Condition { host_busy: Load(99), ..condition(50, cpu(120, 93), None) };
        let mut outlier = settled();
        (0..20).for_each(|beat| outlier.review(Moment(beat * 100_000), own, [busy(30)].iter()));
        assert!(outlier.is_slow());
    }

    #[test]
    fn a_starved_server_is_given_time_to_do_with_fewer_views_if_its_peers_have_no_room_for_all() {
        let after = |[load, host_load, peers_load]: [u16; 3]| {
            let own = Condition { host_load: Load(host_load), ..condition(load, AMPLE, STARVED) };
            let mut outlier = settled();
            (0..50).find(|beat| {
                outlier.review(Moment(beat * 100_000), own, [busy(peers_load)].iter());
                outlier.is_slow()
            })
        };
        assert_eq!(after([300, 50, 70]), Some(15));
        assert_eq!([[300, 200, 70], [600, 50, 70], [300, 50, 30]].map(after), [Some(2); 3]);
    }

    #[test]
    fn a_server_that_lags_is_slow_only_if_its_machine_withholds_far_more_than_most() {
        let (robbed, after) = (cpu(900, 60), |supply, peers| lags_after([300, 0], supply, peers));
        assert_eq!(after(cpu(1800, 15), [(40, 0); 3]), None, "it has much to do");
        assert_eq!(after(robbed, [(40, 50), (40, 0), (40, 0)]), None, "another loses too");
        assert_eq!(after(robbed, [(100, 0), (40, 0), (40, 0)]), None, "another is full");
        let full = Supply { is_used_up: true, ..robbed };
        assert_eq!(after(full, [(40, 0); 3]), None, "its own threads fill its cores");
    }

    #[test]
    fn the_last_to_start_or_to_come_out_of_an_overload_is_not_slow() {
        let found_slow_at = |mut outlier: Outlier, peers_overloaded_until: u64| {
            (0..200).find(|&tenth| {
                let peer = busy(if tenth < peers_overloaded_until { 900 } else { 30 });
                outlier.review(
                    Moment(tenth * 100_000),
                    condition(900, AMPLE, STARVED),
                    [peer].iter(),
                );
                outlier.is_slow()
            })
        };
        assert_eq!(found_slow_at(settled(), 0), Some(2));
        assert_eq!(found_slow_at(Outlier::default(), 0), Some(52));
        assert_eq!(found_slow_at(settled(), 100), Some(131));
    }

    #[test]
    fn a_rest_ends_once_most_of_those_at_work_are_overloaded() {
        let outlier = &mut settled();
        assert!(is_slow_after_a_while(outlier, (900, STARVED), &[30, 30, 30].map(busy)));
        assert!(is_slow_after_a_while(outlier, (5, None), &[400, 30, 30].map(busy)));
        assert!(!is_slow_after_a_while(outlier, (5, None), &[400, 400, 30].map(busy)));
    }

    #[test]
    fn a_server_that_is_slow_whenever_it_has_work_comes_back_ever_less_often() {
        assert_eq!(returns(5), [32, 95, 218, 461]);
    }

    #[test]
    fn a_server_that_is_behind_even_without_work_stays_away() {
        assert_eq!(returns(200), [0; 0]);
    }
}
