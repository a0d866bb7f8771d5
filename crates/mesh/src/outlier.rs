//! Whether this server is slow in a way that the others could mend, by taking its work.
//!
//! Each server judges only itself, from its peers' heartbeats. When most are behind, none stands
//! out, and nothing moves. A server that rests counts as behind, so at most half ever rest.

use std::time::Duration;

use meridian_world::{Moment, timing};

use crate::Load;

/// It must stand out at so many heartbeats in a row. If its peers have all become slow too, that
/// gives them time to say so, however slow the heartbeats are.
const HEARTBEATS_TO_CONFIRM: u32 = 3;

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
    rest: Duration,
    returned_at: Option<Moment>,
}

impl Default for Outlier {
    fn default() -> Self {
        Self {
            state: State::Working { strikes: 0 },
            rest: timing::FIRST_REST_WHEN_SLOW,
            returned_at: None,
        }
    }
}

impl Outlier {
    /// Whether this server's work is to go to the others.
    pub fn is_slow(&self) -> bool {
        matches!(self.state, State::Resting { .. })
    }

    /// Compares this machine's `own` load with those of its `peers`, once a heartbeat. A peer that
    /// rests has none.
    ///
    /// It stands out only if it `is_starved`: waiting for a CPU or for its disk, rather than working.
    /// A crowd or a rush of logins would overload the next server just as well.
    pub fn review(
        &mut self,
        now: Moment,
        (own, is_starved): (Load, bool),
        peers: impl Iterator<Item = Option<Load>>,
    ) {
        let (mut keeping_up_less_behind, mut overloaded_less_others) = (0, 0);
        for peer in peers {
            keeping_up_less_behind += if peer.is_some_and(|it| it < Load::BEHIND) { 1 } else { -1 };
            overloaded_less_others +=
                peer.map_or(0, |it| if it >= Load::OVERLOADED { 1 } else { -1 });
        }
        let stands_out = own >= Load::OVERLOADED && is_starved && keeping_up_less_behind > 0;
        self.state = match self.state {
            State::Resting { .. } if own >= Load::BEHIND => {
                State::Resting { until: now + self.rest }
            }
            // It was only the first to feel what has now struck them all, and they need it back.
            State::Resting { .. } if overloaded_less_others > 0 => State::Working { strikes: 0 },
            State::Resting { until } if now < until => return,
            State::Resting { .. } => {
                self.returned_at = Some(now);
                State::Working { strikes: 0 }
            }
            _ if !stands_out => State::Working { strikes: 0 },
            State::Working { strikes } if strikes + 1 < HEARTBEATS_TO_CONFIRM => {
                State::Working { strikes: strikes + 1 }
            }
            State::Working { .. } => {
                let is_relapse = self.returned_at.is_some_and(|then| now - then < self.rest);
                self.rest = if is_relapse {
                    timing::LONGEST_REST_WHEN_SLOW.min(2 * self.rest)
                } else {
                    timing::FIRST_REST_WHEN_SLOW
                };
                State::Resting { until: now + self.rest }
            }
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_slow_after_a_second(own: (Load, bool), peers: &[u16]) -> bool {
        let mut outlier = Outlier::default();
        for tenth in 0..10 {
            outlier.review(Moment(tenth * 100_000), own, peers.iter().map(|&it| Some(Load(it))));
        }
        outlier.is_slow()
    }

    /// The seconds at which a server comes back, if it is starved whenever it has work, and has
    /// this load without.
    fn returns(idle_load: u16) -> Vec<u64> {
        let (mut outlier, mut returns) = (Outlier::default(), Vec::new());
        for second in 0..500 {
            let was_slow = outlier.is_slow();
            let own = if was_slow { (Load(idle_load), false) } else { (Load(900), true) };
            outlier.review(Moment(second * 1_000_000), own, [Some(Load(30))].into_iter());
            returns.extend((was_slow && !outlier.is_slow()).then_some(second));
        }
        returns
    }

    #[test]
    fn a_server_is_slow_only_if_it_stands_out() {
        let is_slow = is_slow_after_a_second;
        assert!(is_slow((Load(900), true), &[30, 30, 900]));
        assert!(!is_slow((Load(200), true), &[10; 3]), "it keeps its deadlines");
        assert!(!is_slow((Load(2000), true), &[30, 200, 200]), "most are behind");
        assert!(!is_slow((Load(900), false), &[30; 3]), "it has much to do");
        assert!(!is_slow((Load(900), true), &[]), "it is alone");
    }

    #[test]
    fn peers_that_rest_are_not_taken_to_keep_up() {
        let mut outlier = Outlier::default();
        for tenth in 0..10 {
            let peers = [None, None, Some(Load(30))];
            outlier.review(Moment(tenth * 100_000), (Load(900), true), peers.into_iter());
        }
        assert!(!outlier.is_slow());
    }

    #[test]
    fn a_rest_ends_once_most_of_those_at_work_are_overloaded() {
        let mut outlier = Outlier::default();
        let mut is_slow_after = |own, peers: [u16; 3]| {
            let peers = peers.map(|it| Some(Load(it)));
            (0..5).for_each(|_| outlier.review(Moment(0), (Load(own), true), peers.into_iter()));
            outlier.is_slow()
        };
        assert!(is_slow_after(900, [30, 30, 30]));
        assert!(is_slow_after(5, [400, 30, 30]));
        assert!(!is_slow_after(5, [400, 400, 30]));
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
